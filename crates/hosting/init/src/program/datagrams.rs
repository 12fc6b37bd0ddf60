//! Looks after the helper's UDP sockets, as the [guard](super::egress) sees each one send.
//!
//! The helper keeps a socket for minutes after the command has closed its own, and passes on whatever
//! reaches it. So, as in a router's table of translations, only the latest senders keep their ports, and
//! each port has a filter.

use super::confinement::{IF_EQUAL, LOAD, RETURN, jump, step};
use super::egress::{DNS_PORT, Exception};
use super::sys::{self, Fd, Instruction, Pages, Result};

/// One helper gets this fraction of the machine's ephemeral ports.
const SHARES: usize = 32;
const PORTS_MAX: usize = (1 << 16) / SHARES;
/// A helper's datagrams to its own machine have this time to live, by which other helpers know them.
const HELPERS_TTL: u32 = 251;

pub struct Ports {
    /// The helper's descriptors, with the latest sender first.
    senders: [Fd; PORTS_MAX],
}

impl Ports {
    pub fn new() -> Self {
        Self { senders: [-1; PORTS_MAX] }
    }

    /// Call it while the `helper`, a pidfd, is held as it sends from `theirs`.
    pub fn prepare(&mut self, helper: Fd, theirs: Fd, is_local: bool, exceptions: &[u8]) -> Result {
        with_udp_socket(helper, theirs, |socket| {
            if !sys::has_port(socket)? {
                filter_arrivals(socket, exceptions)?;
            }
            // The helper sets the time to live anew for each datagram.
            if is_local { sys::set_time_to_live(socket, HELPERS_TTL) } else { Ok(()) }
        })?;
        let senders = &mut self.senders[..share()];
        let at = senders.iter().position(|it| *it == theirs).unwrap_or(senders.len() - 1);
        let displaced = senders[at];
        senders.copy_within(..at, 1);
        senders[0] = theirs;
        if displaced != theirs {
            // It may have been closed long ago.
            let _ = with_udp_socket(helper, displaced, sys::give_up_port);
        }
        Ok(())
    }
}

/// The range can change while a helper runs.
fn share() -> usize {
    const USUAL_COUNT: usize = 28_232;
    let mut text = [0; 16];
    let text = sys::read_text(c"/proc/sys/net/ipv4/ip_local_port_range", &mut text);
    let mut ends = text.split_ascii_whitespace().flat_map(str::parse::<usize>);
    let count = ends.next().zip(ends.next()).map_or(USUAL_COUNT, |(low, high)| high + 1 - low);
    (count / SHARES).clamp(1, PORTS_MAX)
}

/// Does nothing to a socket of another kind.
fn with_udp_socket(helper: Fd, theirs: Fd, work: impl FnOnce(Fd) -> Result) -> Result {
    let copy = sys::copy_descriptor(helper, theirs)?;
    let done = if sys::is_udp(copy) { work(copy) } else { Ok(()) };
    sys::close(copy);
    done
}

/// Whatever address the machine sends from, its datagram arrives through the loopback. Of those, only
/// a resolver's and a listed address's pass, and none of another helper's.
fn filter_arrivals(socket: Fd, exceptions: &[u8]) -> Result {
    const LOAD_HALF: u16 = 0x28;
    const LOAD_BYTE: u16 = 0x30;
    const IF_ABOVE: u16 = 0x25;
    const IF_AT_LEAST: u16 = 0x35;
    const DEVICE_KIND_AT: u32 = (-0x1000 + 28i32) as u32;
    const IP_HEADER_AT: u32 = -0x10_0000i32 as u32;
    const SOURCE_PORT_AT: u32 = 0;
    const ARPHRD_LOOPBACK: u32 = 772;
    let [pass, drop] = [u32::MAX, 0].map(|kept_bytes| step(RETURN, kept_bytes));
    let start = [
        step(LOAD, DEVICE_KIND_AT),
        jump(IF_EQUAL, ARPHRD_LOOPBACK, 1, 0),
        pass,
        step(LOAD_BYTE, IP_HEADER_AT + 8),
        jump(IF_EQUAL, HELPERS_TTL, 0, 1),
        drop,
        step(LOAD_HALF, SOURCE_PORT_AT),
        jump(IF_EQUAL, DNS_PORT.into(), 0, 1),
        pass,
        step(LOAD, IP_HEADER_AT + 12),
    ];
    let listed = Exception::all(exceptions).filter(|it| it.port == 0).flat_map(|it| {
        let verdict = if it.is_allowed { pass } else { drop };
        [jump(IF_AT_LEAST, it.first, 0, 2), jump(IF_ABOVE, it.last, 1, 0), verdict]
    });
    let steps = start.into_iter().chain(listed).chain([drop]);
    // SAFETY: zeroes are a valid instruction.
    let program = unsafe { Pages::<Instruction>::new(steps.clone().count(), false) }?;
    program.0.iter_mut().zip(steps).for_each(|(place, step)| *place = step);
    sys::filter_socket(socket, program.0)
}
