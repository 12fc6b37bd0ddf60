//! The routing table of one network namespace.

use std::io;
use std::net::Ipv4Addr;
use std::os::fd::{AsRawFd, OwnedFd};

use ipnet::Ipv4Net;
use rustix::net::{AddressFamily, SocketFlags, SocketType, socket_with};

/// A socket stays in the namespace in which it was made, so any thread can use this.
pub struct Routes(OwnedFd);

impl Routes {
    pub fn of_this_thread() -> io::Result<Self> {
        Ok(Self(socket_with(AddressFamily::INET, SocketType::DGRAM, SocketFlags::CLOEXEC, None)?))
    }

    pub fn raise_loopback(&self) -> io::Result<()> {
        // SAFETY: zeroes are a valid `ifreq`.
        let mut request: libc::ifreq = unsafe { std::mem::zeroed() };
        request.ifr_name[..2].copy_from_slice(&[b'l' as _, b'o' as _]);
        request.ifr_ifru.ifru_flags = libc::IFF_UP as _;
        // SAFETY: the call takes an `ifreq`.
        unsafe { self.call(libc::SIOCSIFFLAGS as _, &request) }
    }

    /// Makes `network` unreachable, whatever wider route there is.
    pub fn refuse(&self, network: Ipv4Net) -> io::Result<()> {
        self.change(libc::SIOCADDRT as _, network, Ipv4Addr::UNSPECIFIED, libc::RTF_REJECT)
    }

    pub fn add(&self, network: Ipv4Net, gateway: Ipv4Addr) -> io::Result<()> {
        self.change(libc::SIOCADDRT as _, network, gateway, libc::RTF_GATEWAY)
    }

    pub fn remove_default(&self, gateway: Ipv4Addr) -> io::Result<()> {
        self.change(libc::SIOCDELRT as _, Ipv4Net::default(), gateway, libc::RTF_GATEWAY)
    }

    fn change(&self, call: libc::Ioctl, to: Ipv4Net, via: Ipv4Addr, flags: u16) -> io::Result<()> {
        // SAFETY: zeroes are a valid `rtentry`, which then names no device.
        let mut route: libc::rtentry = unsafe { std::mem::zeroed() };
        route.rt_dst = socket_address(to.network());
        route.rt_genmask = socket_address(to.netmask());
        route.rt_gateway = socket_address(via);
        route.rt_flags = libc::RTF_UP | flags;
        // SAFETY: both calls take an `rtentry`.
        unsafe { self.call(call, &route) }
    }

    /// # Safety
    ///
    /// The call must take a `T`, and only read it.
    unsafe fn call<T>(&self, call: libc::Ioctl, argument: &T) -> io::Result<()> {
        // SAFETY: the caller has promised it.
        match unsafe { libc::ioctl(self.0.as_raw_fd(), call, std::ptr::from_ref(argument)) } {
            0 => Ok(()),
            _ => Err(io::Error::last_os_error()),
        }
    }
}

fn socket_address(address: Ipv4Addr) -> libc::sockaddr {
    let mut sa_data = [0; 14];
    // The first two bytes are the port.
    sa_data[2..6].copy_from_slice(&address.octets().map(|byte| byte as _));
    libc::sockaddr { sa_family: libc::AF_INET as _, sa_data }
}
