//! A filter on what the helper sends into a container.
//!
//! The helper passes on a datagram from any address. Routes keep that from ordinary sockets, but a
//! packet socket sees a packet before routes or any classic filter do. Only an XDP program comes earlier.

use std::ffi::CStr;
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};

use forklog_fuse::bpf::{self, Instruction, step};
use ipnet::Ipv4Net;

/// These are offsets in an Ethernet frame.
const PROTOCOL_AT: i16 = 12;
const SOURCE_AT: i16 = 26;

/// Lets in only IPv4 packets from the `allowed` networks, and ARP, until the descriptor is closed.
/// The thread must be in the interface's namespace.
pub fn attach(interface: &CStr, allowed: &[Ipv4Net]) -> io::Result<OwnedFd> {
    const LINK_CREATE: u32 = 28;
    const PROG_TYPE_XDP: u32 = 6;
    const ATTACH_XDP: u32 = 37;
    /// The driver's own mode takes no large packets.
    const XDP_FLAGS_SKB_MODE: u32 = 2;
    let loaded = bpf::load(PROG_TYPE_XDP, &program(allowed))?;
    // SAFETY: the name is a C string, and the second call takes only numbers.
    unsafe {
        let index = libc::if_nametoindex(interface.as_ptr());
        bpf::open(LINK_CREATE, &[loaded.as_raw_fd() as u32, index, ATTACH_XDP, XDP_FLAGS_SKB_MODE])
    }
}

fn program(allowed: &[Ipv4Net]) -> Vec<Instruction> {
    const ADD: u8 = 0x07;
    const SKIP_UNLESS_ABOVE: u8 = 0xbd;
    const SKIP_IF: u8 = 0x16;
    const SKIP_UNLESS: u8 = 0x56;
    const AND: u8 = 0x54;
    const LOAD_WORD: u8 = 0x61;
    const LOAD_HALF: u8 = 0x69;
    const EXIT: u8 = 0x95;
    const SET: u8 = 0xb7;
    const COPY: u8 = 0xbf;
    const XDP_DROP: u32 = 1;
    const XDP_PASS: u32 = 2;
    let [verdict, context, frame, end, scratch] = [0, 1, 2, 3, 4];
    let exit = || step(EXIT, 0, 0, 0, 0);
    let mut program = vec![
        step(SET, verdict, 0, 0, XDP_PASS),
        step(LOAD_WORD, frame, context, 0, 0),
        step(LOAD_WORD, end, context, 4, 0),
        step(COPY, scratch, frame, 0, 0),
        step(ADD, scratch, 0, 0, SOURCE_AT as u32 + 4),
        step(SKIP_UNLESS_ABOVE, scratch, end, 1, 0),
        exit(),
        step(LOAD_HALF, scratch, frame, PROTOCOL_AT, 0),
        step(SKIP_IF, scratch, 0, 1, (libc::ETH_P_IP as u16).to_be().into()),
        exit(),
    ];
    for network in allowed {
        program.extend([
            step(LOAD_WORD, scratch, frame, SOURCE_AT, 0),
            step(AND, scratch, 0, 0, network.netmask().to_bits().to_be()),
            step(SKIP_UNLESS, scratch, 0, 1, network.network().to_bits().to_be()),
            exit(),
        ]);
    }
    program.extend([step(SET, verdict, 0, 0, XDP_DROP), exit()]);
    program
}
