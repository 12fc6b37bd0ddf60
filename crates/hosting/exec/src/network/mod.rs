//! The network of a sandbox or a container: a loopback, and a way out through slirp4netns.
//!
//! Routes say where a command may connect, and no command has the capability to change them. A
//! container's root has raw sockets, which ignore routes, so its packets also pass a [`filter`]. The
//! machine's own addresses can change, so a [`guard`] checks each destination for those.

mod arrivals;
mod budget;
mod container;
mod departures;
mod filter;
pub mod frames;
mod guard;
mod reach;
mod routes;
mod sandbox;
mod sockets;

use std::io::{self, PipeReader, Read};
use std::net::{IpAddr, Ipv4Addr};
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::unix::process::CommandExt;
use std::process::Command;

pub use container::{ContainerNetwork, in_new_thread};
use forklog_init::egress::name_server_in;
use ipnet::Ipv4Net;
use nix::sys::signal::SigSet;
use reach::{METADATA, is_metadata};
use routes::Routes;
use rustix::io::{FdFlags, fcntl_setfd};
use rustix::process::Pid;
pub use sandbox::{Link, find_helper};

use crate::process::ErrorLog;

pub const HELPER: &str = "slirp4netns";
/// A real network with the same addresses would be out of reach, and the helper's default,
/// 10.0.2.0/24, is common in clouds. These belonged to 6to4 relays, which RFC 7526 retired.
const SUBNET: Ipv4Net = Ipv4Net::new_assert(Ipv4Addr::new(192, 88, 99, 0), 25);
const GATEWAY: Ipv4Addr = Ipv4Addr::new(192, 88, 99, 2);
/// The helper passes what is sent to port 53 of this address on to the machine's resolver.
const RESOLVER: Ipv4Addr = Ipv4Addr::new(192, 88, 99, 3);
pub const OWN_ADDRESS: Ipv4Addr = Ipv4Addr::new(192, 88, 99, 100);
pub const RESOLVER_SETTINGS: &str = "/etc/resolv.conf";
const SANDBOX_INTERFACE: &str = "tap0";
const MTU: u16 = 65520;

/// Sets up the new network namespace that this thread is in, before it has an interface.
pub fn prepare_namespace() -> io::Result<()> {
    // The helper carries no IPv6, but its interface would still get a link-local route. A kernel may
    // have no IPv6.
    let _ = std::fs::write("/proc/sys/net/ipv6/conf/default/disable_ipv6", "1");
    let routes = Routes::of_this_thread()?;
    routes.raise_loopback()?;
    METADATA.into_iter().try_for_each(|network| routes.refuse(network))
}

/// The helper connects a network to the machine's, apart from its loopback, until the other end of
/// `lifeline` closes.
fn helper_arguments(lifeline: &PipeReader) -> [String; 8] {
    [
        "--disable-host-loopback".into(),
        "--enable-seccomp".into(),
        format!("--mtu={MTU}"),
        format!("--cidr={SUBNET}"),
        format!("--exit-fd={}", lifeline.as_raw_fd()),
        // It is given its interface, so these need name no real namespace.
        "--netns-type=path".into(),
        "/".into(),
        SANDBOX_INTERFACE.into(),
    ]
}

fn start_helper(interface: OwnedFd, lifeline: PipeReader) -> Result<Pid, String> {
    let start = || {
        let (mut ready, tell_ready) = io::pipe()?;
        let log = ErrorLog::new()?;
        let mut helper = Command::new(HELPER);
        helper.arg(format!("--ready-fd={}", tell_ready.as_raw_fd()));
        helper.args(helper_arguments(&lifeline));
        helper.env_clear().envs(std::env::var_os("PATH").map(|path| ("PATH", path)));
        // glibc then maps each buffer of a connection apart, so an unused one takes no memory.
        helper.env("MALLOC_MMAP_THRESHOLD_", "131072");
        let prepare = move || {
            for fd in [tell_ready.as_fd(), lifeline.as_fd()] {
                fcntl_setfd(fd, FdFlags::empty())?;
            }
            forklog_init::helper::prepare(interface.as_raw_fd())
                .map_err(io::Error::from_raw_os_error)?;
            Ok(SigSet::empty().thread_set_mask()?)
        };
        // SAFETY: it only makes system calls.
        unsafe { helper.pre_exec(prepare) };
        let mut child = helper.current_dir("/").stderr(log.stream()?).spawn()?;
        drop(helper);
        if ready.read(&mut [0])? == 1 {
            return Ok(Pid::from_child(&child));
        }
        // In a shim, another thread may have reaped it.
        let _ = child.wait();
        Err(log.error())
    };
    start().map_err(|cause| match cause.kind() {
        io::ErrorKind::NotFound => format!("{HELPER} is not installed"),
        _ => format!("{HELPER} failed: {cause}"),
    })
}

/// The settings that a sandbox needs in place of the machine's, if those name a server that it cannot
/// reach: one on the machine's loopback, as systemd's is, or at a metadata address, as some clouds' are.
pub fn resolver_settings(machines: &str) -> Option<String> {
    let is_out_of_reach = |server: IpAddr| match server {
        IpAddr::V4(server) => server.is_loopback() || is_metadata(server.into()),
        IpAddr::V6(server) => server.is_loopback(),
    };
    let is_replaced = |line: &str| name_server_in(line).is_some_and(is_out_of_reach);
    machines.lines().any(is_replaced).then(|| through_helper(machines, is_replaced))
}

fn through_helper(machines: &str, is_replaced: impl Fn(&str) -> bool) -> String {
    let rest = Vec::from_iter(machines.lines().filter(|line| !is_replaced(line)));
    format!("nameserver {RESOLVER}\n{}\n", rest.join("\n"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_resolver_that_is_out_of_reach_is_replaced() {
        assert_eq!(resolver_settings("nameserver 192.0.2.1\n# nameserver 127.0.0.1\n"), None);
        for servers in [
            "nameserver\t127.0.0.53\r\nnameserver ::1",
            "nameserver 169.254.20.10",
            "nameserver 168.63.129.16",
        ] {
            assert_eq!(
                resolver_settings(&format!("{servers}\nsearch lab\n")).unwrap(),
                "nameserver 192.88.99.3\nsearch lab\n"
            );
        }
    }
}
