//! A sandbox's way out. Its helper starts at the first packet, since starting and ending that costs a
//! quarter of a sandbox, and most never send one.

use std::fs;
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

/// The first packets wait for the gateway's address while the helper starts, for so many seconds.
const QUERIES_MAX: &str = "30";

pub struct Link(pub OwnedFd);

impl Link {
    /// Makes it in this process's network namespace.
    pub fn make() -> io::Result<Self> {
        let routes = Routes::of_this_thread()?;
        let interface = routes.add_tap(SANDBOX_INTERFACE, OWN_ADDRESS, SUBNET.netmask(), MTU)?;
        routes.add(Default::default(), GATEWAY)?;
        let queries = format!("/proc/sys/net/ipv4/neigh/{SANDBOX_INTERFACE}/mcast_solicit");
        let _ = fs::write(queries, QUERIES_MAX);
        Ok(Self(interface))
    }

    /// Connects it to what the machine can reach, and to those of its own addresses that `reached` names,
    /// until the other end of `lifeline` closes. The process must have one thread, and be in the machine's
    /// namespaces. It must make no connection of its own afterwards.
    pub fn connect(
        self,
        helper: PathBuf,
        reached: &Network,
        lifeline: PipeReader,
    ) -> io::Result<()> {
        let Self(interface) = self;
        let calls = guard::hold_calls()?;
        for fd in [interface.as_fd(), lifeline.as_fd(), calls.as_fd()] {
            fcntl_setfd(fd, FdFlags::empty())?;
        }
        // The helper takes a descriptor for each of the sandbox's connections.
        let most = getrlimit(Resource::Nofile).maximum;
        setrlimit(Resource::Nofile, Rlimit { current: most, maximum: most })?;
        let (mut standby, _program) = init::command("standby")?;
        let fds = [interface.as_raw_fd(), lifeline.as_raw_fd(), calls.as_raw_fd()];
        standby.args(fds.map(|fd| fd.to_string())).arg(guard::exceptions(reached));
        standby.arg(helper).args(helper_arguments(&lifeline));
        standby.current_dir("/").spawn().map(drop)
    }
}

pub fn find_helper() -> Result<PathBuf, String> {
    let dirs = std::env::var_os("PATH").unwrap_or_else(|| "/bin:/usr/bin".into());
    let mut paths = std::env::split_paths(&dirs).map(|dir| dir.join(HELPER));
    let found = paths.find(|path| path.is_absolute() && path.is_file());
    found.ok_or_else(|| format!("{HELPER} is not installed"))
}
