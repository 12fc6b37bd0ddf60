//! A sandbox's own loopback, and its way out through slirp4netns.

use std::io::{self, PipeReader, Read};
use std::net::IpAddr;
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::process::CommandExt;
use std::process::Command;

use nix::sys::signal::SigSet;
use rustix::io::{FdFlags, fcntl_setfd};
use rustix::net::{AddressFamily, SocketType};
use rustix::process::Pid;

use crate::process::ErrorLog;

pub const HELPER: &str = "slirp4netns";
/// The sandbox cannot reach a real network with the same addresses, and the helper's default,
/// 10.0.2.0/24, is common in clouds. These are link-local, and away from those that clouds serve.
const SUBNET: &str = "169.254.77.0/25";
/// The helper passes what is sent to this address on to the machine's resolver.
const RESOLVER: &str = "169.254.77.3";
pub const RESOLVER_SETTINGS: &str = "/etc/resolv.conf";

pub fn raise_loopback() -> io::Result<()> {
    let socket = rustix::net::socket(AddressFamily::INET, SocketType::DGRAM, None)?;
    // SAFETY: zeroes are a valid `ifreq`, and the call only reads it.
    let outcome = unsafe {
        let mut request: libc::ifreq = std::mem::zeroed();
        request.ifr_name[..2].copy_from_slice(&[b'l' as _, b'o' as _]);
        request.ifr_ifru.ifru_flags = libc::IFF_UP as _;
        libc::ioctl(socket.as_raw_fd(), libc::SIOCSIFFLAGS as _, &request)
    };
    if outcome == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

/// Connects the network of `member` to the machine's, apart from its loopback, until the other end
/// of `lifeline` closes. The error says why it could not.
pub fn connect(member: Pid, lifeline: PipeReader) -> Result<(), String> {
    let start = || {
        let (mut ready, tell_ready) = io::pipe()?;
        let log = ErrorLog::new()?;
        for inherited in [tell_ready.as_fd(), lifeline.as_fd()] {
            fcntl_setfd(inherited, FdFlags::empty())?;
        }
        let mut helper = Command::new(HELPER);
        helper.args(["--configure", "--mtu=65520", "--disable-host-loopback", "--enable-seccomp"]);
        helper.arg(format!("--cidr={SUBNET}"));
        helper.arg(format!("--ready-fd={}", tell_ready.as_raw_fd()));
        helper.arg(format!("--exit-fd={}", lifeline.as_raw_fd()));
        helper.args([&member.as_raw_pid().to_string(), "tap0"]);
        helper.env_clear().envs(std::env::var_os("PATH").map(|path| ("PATH", path)));
        // SAFETY: it makes one system call.
        unsafe { helper.pre_exec(|| Ok(SigSet::empty().thread_set_mask()?)) };
        let mut helper = helper.current_dir("/").stderr(log.stream()?).spawn()?;
        drop(tell_ready);
        if ready.read(&mut [0])? == 1 {
            return Ok(());
        }
        helper.wait()?;
        Err(log.error())
    };
    start().map_err(|cause| match cause.kind() {
        io::ErrorKind::NotFound => format!("{HELPER} is not installed"),
        _ => format!("{HELPER} failed: {cause}"),
    })
}

/// The settings that a sandbox needs in place of the machine's, if those name its loopback.
pub fn resolver_settings(machines: &str) -> Option<String> {
    let is_local = |line: &str| {
        let mut words = line.split_whitespace();
        words.next() == Some("nameserver")
            && words
                .next()
                .and_then(|it| it.parse().ok())
                .is_some_and(|it: IpAddr| it.is_loopback())
    };
    let (local, rest): (Vec<_>, Vec<_>) = machines.lines().partition(|line| is_local(line));
    (!local.is_empty()).then(|| format!("nameserver {RESOLVER}\n{}\n", rest.join("\n")))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_resolver_on_the_loopback_is_replaced() {
        assert_eq!(resolver_settings("nameserver 192.0.2.1\n# nameserver 127.0.0.1\n"), None);
        assert_eq!(
            resolver_settings("nameserver\t127.0.0.53\r\nnameserver ::1\nsearch lab\n").unwrap(),
            "nameserver 169.254.77.3\nsearch lab\n"
        );
    }
}
