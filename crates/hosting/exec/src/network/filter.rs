//! A packet filter on the helper's end of a container's interface.
//!
//! Routes do not hold a command that writes its own packets, or that binds a socket to the interface
//! and sends to a multicast group. Every packet does pass this filter, in the kernel, and it can be
//! changed only through the helper's descriptor, which no container sees.

use std::io;
use std::os::fd::{AsRawFd, OwnedFd};

use libc::{
    BPF_ABS, BPF_ALU, BPF_AND, BPF_H, BPF_JEQ, BPF_JMP, BPF_LD, BPF_RET, BPF_W, sock_filter,
};

use super::reach::{METADATA, NEVER, Reach};

/// These are offsets in an Ethernet frame.
const PROTOCOL_AT: u32 = 12;
const DESTINATION_AT: u32 = 30;
/// A filter answers with the number of bytes to keep.
const PASS: u32 = u32::MAX;
const DROP: u32 = 0;

/// Lets through only ARP, and IPv4 packets to what is within `reach`.
pub fn attach(tap: &OwnedFd, reach: &Reach) -> io::Result<()> {
    let mut program = program(reach);
    let program = libc::sock_fprog { len: program.len() as u16, filter: program.as_mut_ptr() };
    // SAFETY: the call takes a `sock_fprog`, and copies the instructions before it returns.
    match unsafe { libc::ioctl(tap.as_raw_fd(), libc::TUNATTACHFILTER, &raw const program) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

fn program(Reach { allowed }: &Reach) -> Vec<sock_filter> {
    let step = |code: u32, k| sock_filter { code: code as u16, jt: 0, jf: 0, k };
    let skip_next_unless = |value| sock_filter { jf: 1, ..step(BPF_JMP | BPF_JEQ, value) };
    let skip_next_if = |value| sock_filter { jt: 1, ..step(BPF_JMP | BPF_JEQ, value) };
    let mut program = vec![
        step(BPF_LD | BPF_H | BPF_ABS, PROTOCOL_AT),
        skip_next_unless(libc::ETH_P_ARP as u32),
        step(BPF_RET, PASS),
        skip_next_if(libc::ETH_P_IP as u32),
        step(BPF_RET, DROP),
    ];
    let dropped = NEVER.iter().chain(&METADATA);
    let rules = dropped.map(|it| (it, DROP)).chain(allowed.iter().map(|it| (it, PASS)));
    for (network, verdict) in rules {
        program.extend([
            step(BPF_LD | BPF_W | BPF_ABS, DESTINATION_AT),
            step(BPF_ALU | BPF_AND, network.netmask().to_bits()),
            skip_next_unless(network.network().to_bits()),
            step(BPF_RET, verdict),
        ]);
    }
    program.push(step(BPF_RET, DROP));
    program
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;
    use std::os::unix::net::UnixDatagram;

    use super::*;

    /// The kernel runs the filter on a pair of local sockets, so no packet goes to any network.
    fn passes(allowed: &str, protocol: libc::c_int, destination: &str) -> bool {
        let (sender, receiver) = UnixDatagram::pair().unwrap();
        let allowed = vec![allowed.parse().unwrap()];
        let mut program = program(&Reach { allowed });
        let program = libc::sock_fprog { len: program.len() as u16, filter: program.as_mut_ptr() };
        let (fd, size) = (receiver.as_raw_fd(), size_of_val(&program) as u32);
        let program = (&raw const program).cast();
        // SAFETY: the option takes a `sock_fprog`, and copies the instructions.
        let set = unsafe {
            libc::setsockopt(fd, libc::SOL_SOCKET, libc::SO_ATTACH_FILTER, program, size)
        };
        assert_eq!(set, 0);
        let mut frame = [0; 60];
        frame[12..14].copy_from_slice(&(protocol as u16).to_be_bytes());
        frame[30..34].copy_from_slice(&destination.parse::<Ipv4Addr>().unwrap().octets());
        sender.send(&frame).unwrap();
        receiver.set_nonblocking(true).unwrap();
        receiver.recv(&mut frame).is_ok()
    }

    #[test]
    fn only_arp_and_packets_to_allowed_networks_pass() {
        let (listed, all) = ("198.51.100.0/25", "0.0.0.0/0");
        assert!(passes(listed, libc::ETH_P_IP, "198.51.100.127"));
        assert!(!passes(listed, libc::ETH_P_IP, "198.51.100.128"));
        assert!(passes(listed, libc::ETH_P_ARP, "0.0.0.0"));
        assert!(passes(all, libc::ETH_P_IP, "169.255.0.1"));
        for never in ["169.254.0.1", "169.254.255.255", "127.0.0.1", "0.0.0.0", "224.0.0.251"] {
            assert!(!passes(all, libc::ETH_P_IP, never), "{never}");
        }
        for refused in ["100.100.100.200", "168.63.129.16", "192.0.0.192"] {
            assert!(!passes(all, libc::ETH_P_IP, refused), "{refused}");
        }
        for other in [libc::ETH_P_IPV6, libc::ETH_P_8021Q] {
            assert!(!passes(all, other, "198.51.100.1"));
        }
    }
}
