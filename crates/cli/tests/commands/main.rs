//! Commands under `enter` and `run`, as root and as an ordinary user.

#[path = "../common/mod.rs"]
mod common;
mod credentials;
mod endings;
mod layers;
mod machine_changes;
mod named_paths;
mod network;
mod read_only;
mod services;
mod siblings;
mod time_limits;
mod view;

use std::os::unix::fs::PermissionsExt;
use std::process::{Child, Stdio};

use common::{Cluster, Mount, eventually};
use serde_json::Value;

const SMALL: &str = "--servers 1 --hosts 2";

fn is_root() -> bool {
    rustix::process::geteuid().is_root()
}

/// Starts a line that runs with no privilege, and the owner to give its mounts.
fn ordinary_user(cluster: &Cluster) -> (&'static str, &'static str) {
    // The build directory may be closed to others.
    cluster.sh("cp -n $(command -v forklog) .; mkdir -pm 777 .cache");
    match is_root() {
        true => {
            ("setpriv --reuid 65534 --regid 65534 --clear-groups ./forklog", "--owner 65534:65534")
        }
        false => ("./forklog", ""),
    }
}

/// As [`ordinary_user`], for this user and then for that one.
fn both_users(cluster: &Cluster) -> [(&'static str, &'static str); 2] {
    [("forklog", ""), ordinary_user(cluster)]
}

/// A directory of the machine's that every user may write to, and that is neither in the home nor
/// a temporary one. Only root can make one where every user can reach it.
fn machine_dir() -> tempfile::TempDir {
    let parent = if is_root() { "/var/lib" } else { env!("CARGO_TARGET_TMPDIR") };
    let dir = tempfile::Builder::new().prefix("forklog-test-").tempdir_in(parent).unwrap();
    std::fs::set_permissions(&dir, PermissionsExt::from_mode(0o777)).unwrap();
    dir
}

/// An `enter` that is under way, and writes its outcome to a pipe.
struct Entered(Child);

impl Entered {
    fn spawn(cluster: &Cluster, forklog: &str, mount: &Mount, flags: &str, script: &str) -> Self {
        let path = mount.path.display();
        let line = format!(
            "exec {forklog} enter {path} {flags} --outcome-fd 3 3>&1 >/dev/null -- sh -c '{script}'"
        );
        Self(cluster.command(&line).stdout(Stdio::piped()).spawn().unwrap())
    }

    /// Returns once `script` has made the file `started`.
    fn start(cluster: &Cluster, forklog: &str, mount: &Mount, flags: &str, script: &str) -> Self {
        let entered = Self::spawn(cluster, forklog, mount, flags, script);
        eventually("it has started", || std::fs::remove_file(mount.path.join("started")).ok());
        entered
    }

    /// The exit code of `enter`, and the outcome that it wrote.
    fn outcome(self) -> (i32, Value) {
        let output = self.0.wait_with_output().unwrap();
        (
            output.status.code().unwrap(),
            common::unmeasured(serde_json::from_slice(&output.stdout).unwrap()),
        )
    }

    #[track_caller]
    fn expect_error(self, kind: &str) {
        let (code, outcome) = self.outcome();
        assert!(code == 125 && outcome["error"]["kind"] == kind, "{code} {outcome}");
        assert_eq!(outcome.get("exit"), None);
    }
}
