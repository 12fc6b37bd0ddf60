//! The interfaces and the routing table of one network namespace.

use std::fs::File;
use std::io;
use std::net::Ipv4Addr;
use std::os::fd::{AsRawFd, OwnedFd};

use ipnet::Ipv4Net;
use libc::__c_anonymous_ifr_ifru as Setting;
use rustix::net::{AddressFamily, SocketFlags, SocketType, socket_with};

/// A socket stays in the namespace in which it was made, so any thread can use this.
pub struct Routes(OwnedFd);

impl Routes {
    pub fn of_this_thread() -> io::Result<Self> {
        Ok(Self(socket_with(AddressFamily::INET, SocketType::DGRAM, SocketFlags::CLOEXEC, None)?))
    }

    pub fn raise_loopback(&self) -> io::Result<()> {
        self.set(libc::SIOCSIFFLAGS, "lo", Setting { ifru_flags: libc::IFF_UP as _ })
    }

    /// Makes an interface in this thread's namespace, which outlasts the descriptor that it returns.
    pub fn add_tap(
        &self,
        name: &str,
        address: Ipv4Addr,
        mask: Ipv4Addr,
        mtu: u16,
    ) -> io::Result<OwnedFd> {
        let tap = File::options().read(true).write(true).open("/dev/net/tun")?;
        let mut kind =
            request(name, Setting { ifru_flags: (libc::IFF_TAP | libc::IFF_NO_PI) as _ });
        // SAFETY: the first call takes an `ifreq`, and the second a number.
        if unsafe {
            libc::ioctl(tap.as_raw_fd(), libc::TUNSETIFF, &raw mut kind) != 0
                || libc::ioctl(tap.as_raw_fd(), libc::TUNSETPERSIST, 1usize) != 0
        } {
            return Err(io::Error::last_os_error());
        }
        self.set(libc::SIOCSIFMTU, name, Setting { ifru_mtu: mtu.into() })?;
        self.set(libc::SIOCSIFADDR, name, Setting { ifru_addr: socket_address(address) })?;
        self.set(libc::SIOCSIFNETMASK, name, Setting { ifru_addr: socket_address(mask) })?;
        self.set(libc::SIOCSIFFLAGS, name, Setting { ifru_flags: libc::IFF_UP as _ })?;
        Ok(tap.into())
    }

    fn set(&self, call: libc::c_ulong, interface: &str, setting: Setting) -> io::Result<()> {
        // SAFETY: every call that is passed here takes an `ifreq`.
        unsafe { self.call(call as _, &request(interface, setting)) }
    }

    /// Makes it needless to ask for one of the helper's addresses, whose hardware address follows from it.
    pub fn know_helper(&self, address: Ipv4Addr) -> io::Result<()> {
        // SAFETY: zeroes are a valid `arpreq`, whose device is then found by the routes.
        let mut entry: libc::arpreq = unsafe { std::mem::zeroed() };
        let [a, b, c, d] = address.octets();
        entry.arp_pa = socket_address(address);
        entry.arp_ha.sa_family = libc::ARPHRD_ETHER;
        entry.arp_ha.sa_data[..6].copy_from_slice(&[0x52, 0x55, a, b, c, d].map(|byte| byte as _));
        entry.arp_flags = libc::ATF_PERM | libc::ATF_COM;
        // SAFETY: the call takes an `arpreq`.
        unsafe { self.call(libc::SIOCSARP as _, &entry) }
    }

    /// Makes `network` unreachable, whatever wider route there is.
    pub fn refuse(&self, network: Ipv4Net) -> io::Result<()> {
        self.change(libc::SIOCADDRT as _, network, Ipv4Addr::UNSPECIFIED, libc::RTF_REJECT)
    }

    pub fn add(&self, network: Ipv4Net, gateway: Ipv4Addr) -> io::Result<()> {
        self.change(libc::SIOCADDRT as _, network, gateway, libc::RTF_GATEWAY)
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

fn request(interface: &str, setting: Setting) -> libc::ifreq {
    let byte = |at| interface.as_bytes().get(at).map_or(0, |byte: &u8| *byte as _);
    libc::ifreq { ifr_name: std::array::from_fn(byte), ifr_ifru: setting }
}

fn socket_address(address: Ipv4Addr) -> libc::sockaddr {
    let mut sa_data = [0; 14];
    // The first two bytes are the port.
    sa_data[2..6].copy_from_slice(&address.octets().map(|byte| byte as _));
    libc::sockaddr { sa_family: libc::AF_INET as _, sa_data }
}
