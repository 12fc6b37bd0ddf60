//! What the runtime is given to make a lease's container from, and the container's network.

use std::fs;
use std::io::{self, PipeWriter};
use std::path::Path;

use forklog_protocol::api::Network;
use forklog_tree::ImageConfig;
use rustix::mount::{MountFlags, mount_remount};
use rustix::process::Pid;
use serde_json::Value;

use super::runtime::Runtime;
use super::shim::Settings;
use super::spec;
use crate::network;

/// These are in the shim's own `/tmp`.
pub const BUNDLE: &str = "/tmp";
pub const WORKSPACE: &str = "/tmp/workspace";

pub struct Layout<'a> {
    /// The container's root, as the shim sees it.
    pub root: &'static Path,
    pub image: &'a ImageConfig,
    /// The workspace's path in the container.
    pub seen_at: &'a Path,
}

/// Writes `config.json` and the files that it names. `init` is the container's first program.
pub fn write(
    settings: &Settings,
    runtime: &Runtime,
    id: &str,
    layout: &Layout,
    init: &Path,
) -> io::Result<()> {
    let limits = settings.container_limits().map_err(io::Error::other)?;
    let mut binds = name_service_files()?;
    match settings.image {
        // Only this bind of the workspace honours set-id bits, which `sudo` needs.
        Some(_) => mount_remount(layout.root, MountFlags::BIND | MountFlags::NODEV, "")?,
        None => binds.push(spec::bind(WORKSPACE, layout.seen_at, "rw")),
    }
    binds.push(spec::bind(init, spec::INIT, "ro"));
    let config = spec::container(runtime, &limits, id, layout.root, spec::init(), binds);
    fs::write(Path::new(BUNDLE).join("config.json"), config.to_string())
}

/// Gives the container of `init` its way out, which lasts until the result is dropped.
pub fn connect(settings: &Settings, _: &Runtime, init: Pid) -> io::Result<Option<PipeWriter>> {
    if settings.container_limits().map_err(io::Error::other)?.network != Network::Out {
        return Ok(None);
    }
    let (lifeline, held) = io::pipe()?;
    network::connect(init, lifeline).map_err(io::Error::other)?;
    Ok(Some(held))
}

/// Where a container has files of its own, on top of its root.
pub fn covered_paths(_: &Runtime) -> Vec<&'static str> {
    vec!["/dev", "/proc", "/sys", "/etc/hosts", network::RESOLVER_SETTINGS]
}

/// Images leave `/etc/hosts` and `/etc/resolv.conf` to whoever runs them.
fn name_service_files() -> io::Result<Vec<Value>> {
    let mut files =
        vec![("hosts", format!("127.0.0.1 localhost {}\n::1 localhost\n", spec::HOSTNAME))];
    let machines = fs::read_to_string(network::RESOLVER_SETTINGS).unwrap_or_default();
    files.push(("resolv.conf", network::resolver_settings(&machines).unwrap_or(machines)));
    let bind = |(name, text)| {
        let source = Path::new(BUNDLE).join(name);
        fs::write(&source, text).map(|()| spec::bind(source, Path::new("/etc").join(name), "rw"))
    };
    files.into_iter().map(bind).collect()
}
