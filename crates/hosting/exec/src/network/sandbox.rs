//! A sandbox's way out. Its helper starts at the first packet, since starting and ending that costs a
//! quarter of a sandbox, and most never send one.

use std::fs::{self, File};
use std::io::{self, PipeReader};
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::path::PathBuf;

use forklog_protocol::api::Network;
use rustix::io::{FdFlags, fcntl_setfd};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use super::guard;
use super::routes::Routes;
use super::{GATEWAY, HELPER, MTU, OWN_ADDRESS, SANDBOX_INTERFACE, SUBNET, helper_arguments};
use crate::init;

/// The interface loses its link for a moment as the helper takes it over. These keep the packets that
/// wait for the gateway's address, and repeat the query every 10 ms for 30 s.
const SETTINGS: [(&str, &str, &str); 3] = [
    ("conf", "arp_evict_nocarrier", "0"),
    ("neigh", "retrans_time_ms", "10"),
    ("neigh", "mcast_solicit", "3000"),
];

/// The interface, its network namespace, and the user namespace that its maker was in.
pub struct Link(pub [OwnedFd; 3]);

impl Link {
    /// Makes it in this process's network namespace.
    pub fn make() -> io::Result<Self> {
        let routes = Routes::of_this_thread()?;
        let interface = routes.add_tap(SANDBOX_INTERFACE, OWN_ADDRESS, SUBNET.netmask(), MTU)?;
        routes.add(Default::default(), GATEWAY)?;
        for (table, name, value) in SETTINGS {
            // Linux has had the first only since 5.16. Without it a first packet may be sent twice.
            let _ =
                fs::write(format!("/proc/sys/net/ipv4/{table}/{SANDBOX_INTERFACE}/{name}"), value);
        }
        let namespace = |kind| File::open(format!("/proc/self/ns/{kind}")).map(OwnedFd::from);
        Ok(Self([interface, namespace("net")?, namespace("user")?]))
    }

    /// Connects it to what the machine can reach, and to those of its own addresses that `reached` names,
    /// until the other end of `lifeline` closes. The process must have one thread, and be in the machine's
    /// namespaces. It must make no connection of its own afterwards.
    pub fn connect(
        self,
        helper: PathBuf,
        reached: &Network,
        is_roots: bool,
        lifeline: PipeReader,
    ) -> io::Result<()> {
        let [interface, network, user] = &self.0;
        let path = |fd: &OwnedFd| format!("/proc/self/fd/{}", fd.as_raw_fd());
        let calls = guard::hold_calls()?;
        for fd in self.0.iter().map(AsFd::as_fd).chain([lifeline.as_fd(), calls.as_fd()]) {
            fcntl_setfd(fd, FdFlags::empty())?;
        }
        // The helper takes a descriptor for each of the sandbox's connections.
        let most = getrlimit(Resource::Nofile).maximum;
        setrlimit(Resource::Nofile, Rlimit { current: most, maximum: most })?;
        let (mut standby, _program) = init::command("standby")?;
        let fds = [interface.as_raw_fd(), lifeline.as_raw_fd(), calls.as_raw_fd()];
        standby.args(fds.map(|fd| fd.to_string())).arg(guard::exceptions(reached));
        standby.arg(helper).args(helper_arguments(&lifeline));
        standby.args((!is_roots).then(|| format!("--userns-path={}", path(user))));
        standby.args(["--netns-type=path", &path(network), SANDBOX_INTERFACE]);
        standby.current_dir("/").spawn().map(drop)
    }
}

pub fn find_helper() -> Result<PathBuf, String> {
    let dirs = std::env::var_os("PATH").unwrap_or_else(|| "/bin:/usr/bin".into());
    let mut paths = std::env::split_paths(&dirs).map(|dir| dir.join(HELPER));
    let found = paths.find(|path| path.is_absolute() && path.is_file());
    found.ok_or_else(|| format!("{HELPER} is not installed"))
}
