//! Keeps tokens and the bucket's keys from a workspace's code.

use std::os::fd::{BorrowedFd, RawFd};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::Stdio;

use rustix::io::{FdFlags, fcntl_setfd};
use tokio::process::Command;

use crate::context::Context;

/// A variable whose name starts with one of these holds a secret, or says where to get one.
const SECRET_PREFIXES: [&str; 4] = ["FORKLOG_TOKEN", "FORKLOG_AUTHORITY", "FORKLOG_STORE", "AWS_"];
const CLUSTER_VARIABLE: &str = "FORKLOG_CLUSTER";

/// Returns the directories that the command should not see into.
pub fn withhold(command: &mut Command, cx: &Context) -> Vec<PathBuf> {
    let is_secret = |name: &[u8]| SECRET_PREFIXES.iter().any(|it| name.starts_with(it.as_bytes()));
    let mut files = Vec::from_iter(cx.endpoint.token_file.clone());
    for (name, value) in std::env::vars_os().filter(|it| is_secret(it.0.as_encoded_bytes())) {
        command.env_remove(name);
        files.push(value.into());
    }
    close_descriptors_of(&files, command);
    // The user's settings may name a token's file.
    command.env("FORKLOG_CONFIG", "/dev/null");

    // A cluster on this machine trusts whoever can read its directory, as its owner's commands
    // can. Naming it lets them call `forklog`. A caller who shows a token is not that owner.
    let cluster = cx.local_cluster().ok();
    let has_token = cx.endpoint.token_file.is_some() || std::env::var_os("FORKLOG_TOKEN").is_some();
    match cluster.as_ref().filter(|_| !has_token && cx.endpoint.urls().is_none()) {
        Some(cluster) => command.env(CLUSTER_VARIABLE, cluster.dir()).env_remove("FORKLOG_URL"),
        None => command.env_remove(CLUSTER_VARIABLE),
    };
    Vec::from_iter(cluster.map(|cluster| cluster.secrets_dir()))
}

/// A secret may have come through a descriptor, as with `--token-file /dev/fd/3`. The command keeps
/// every other descriptor that this process was given.
fn close_descriptors_of(files: &[PathBuf], command: &mut Command) {
    let identity = |path: &Path| path.metadata().ok().map(|it| (it.dev(), it.ino()));
    let secrets: Vec<_> = files.iter().filter_map(|file| identity(file)).collect();
    for entry in std::fs::read_dir("/proc/self/fd").into_iter().flatten().flatten() {
        let is_secret = identity(&entry.path()).is_some_and(|it| secrets.contains(&it));
        match entry.file_name().to_str().and_then(|name| name.parse::<RawFd>().ok()) {
            Some(0) if is_secret => _ = command.stdin(Stdio::null()),
            Some(fd @ 3..) if is_secret => {
                // SAFETY: it was inherited, and nothing in this program closes such a descriptor.
                let _ = fcntl_setfd(unsafe { BorrowedFd::borrow_raw(fd) }, FdFlags::CLOEXEC);
            }
            _ => {}
        }
    }
}
