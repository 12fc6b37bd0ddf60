//! Keeps the network's helper from the machine's own addresses.
//!
//! The helper makes a command's connections from the machine's namespace, so it can reach the machine
//! itself. A list of addresses to refuse would go stale. So a filter holds each call in which the helper
//! names a destination, while a *guard* asks the kernel where that address leads just now.
//!
//! The guard relies neither on the helper's refusals nor on a command's routes, since a socket that is
//! bound to the interface passes both.

use core::net::Ipv4Addr;

use super::confinement::{ALLOW, IF_EQUAL, LOAD, NUMBER_AT, argument, jump, step};
use super::confinement::{FLAG_NEW_LISTENER, FLAG_SPEC_ALLOW, HOLD, RETURN};
use super::datagrams::Ports;
use super::sys::{self, Fd, HeldCall, Polled, Result};

const AF_INET: u8 = 2;
/// libslirp frees a packet twice if `connect` fails at once with `ECONNREFUSED`, so refusals use this.
const EHOSTUNREACH: sys::Errno = 113;
const EXCEPTION_BYTES: usize = 21;
pub const DNS_PORT: u16 = 53;

/// Destinations whose route does not matter. The first exception that covers one decides, and a port of
/// 0 stands for every port.
#[derive(Clone)]
pub struct Exception {
    pub is_allowed: bool,
    pub first: u32,
    pub last: u32,
    pub port: u16,
}

impl Exception {
    pub(super) fn all(texts: &[u8]) -> impl Iterator<Item = Self> + Clone {
        let digit = |it: &u8| char::from(*it).to_digit(16).unwrap_or(0);
        let value = move |part: &[u8]| part.iter().fold(0, |sum, it| sum << 4 | digit(it));
        texts.as_chunks::<EXCEPTION_BYTES>().0.iter().map(move |text| Self {
            first: value(&text[..8]),
            last: value(&text[8..16]),
            port: value(&text[16..20]) as u16,
            is_allowed: value(&text[20..]) == 1,
        })
    }
}

/// A guard takes these texts one after another, since that fits in a program's argument.
impl core::fmt::Display for Exception {
    fn fmt(&self, out: &mut core::fmt::Formatter<'_>) -> core::fmt::Result {
        let Self { is_allowed, first, last, port } = *self;
        write!(out, "{first:08x}{last:08x}{port:04x}{}", u8::from(is_allowed))
    }
}

/// Holds those calls of this thread, and of whatever it starts. Returns the descriptor for a [`Guard`].
pub fn hold_calls() -> Result<Fd> {
    const PR_SET_NO_NEW_PRIVS: usize = 38;
    let [connect, sendto] = if cfg!(target_arch = "x86_64") { [42, 44] } else { [203, 206] };
    let filter = [
        step(LOAD, NUMBER_AT),
        jump(IF_EQUAL, connect, 0, 2),
        // A sandbox's guard is under this filter too, and must be able to take a socket's port away.
        argument(2, 0),
        jump(IF_EQUAL, sys::NO_ADDRESS_BYTES, 4, 3),
        jump(IF_EQUAL, sendto, 0, 3),
        // A stream's data goes with an address of no length.
        argument(5, 0),
        jump(IF_EQUAL, 0, 1, 0),
        step(RETURN, HOLD),
        step(RETURN, ALLOW),
    ];
    sys::prctl(PR_SET_NO_NEW_PRIVS, 1)?;
    sys::add_call_filter(&filter, FLAG_NEW_LISTENER | FLAG_SPEC_ALLOW)
}

/// Is given the helper's id, and whether its call makes a connection. It says if there is room for that.
type Admit<'a> = &'a mut dyn FnMut(sys::Pid, bool) -> bool;

pub struct Guard<'a> {
    calls: Fd,
    exceptions: &'a [u8],
    admit: Admit<'a>,
    ports: Ports,
}

impl<'a> Guard<'a> {
    pub fn new(calls: Fd, exceptions: &'a [u8], admit: Admit<'a>) -> Self {
        Self { calls, exceptions, admit, ports: Ports::new() }
    }

    /// Answers the held calls until one of `ends` is ready, no call has come for so many `milliseconds`,
    /// or none can come any more. With a time given, it answers one call at most.
    pub fn answer(&mut self, ends: [Fd; 2], milliseconds: Option<u32>) {
        loop {
            let mut polled = [self.calls, ends[0], ends[1]].map(Polled::readable);
            sys::poll(&mut polled, milliseconds);
            if !polled[0].has_input() || polled[1].is_ready() || polled[2].is_ready() {
                return;
            }
            // The caller may have been killed meanwhile.
            if let Ok(call) = sys::take_held_call(self.calls) {
                let errno = if self.lets_through(&call) == Ok(true) { 0 } else { EHOSTUNREACH };
                sys::release_held_call(self.calls, &call, errno);
            }
            if milliseconds.is_some() {
                return;
            }
        }
    }

    /// The helper has one thread and is trusted, so the address does not change after it is read.
    fn lets_through(&mut self, call: &HeldCall) -> Result<bool> {
        let mut name = [0; 8];
        let place = call.arguments[if call.is_sendto() { 4 } else { 1 }];
        sys::read_memory(call.thread, place, &mut name)?;
        let [family, _, high, low, address @ ..] = name;
        if family != AF_INET {
            return Ok(false);
        }
        let (port, is_away) = (u16::from_be_bytes([high, low]), leads_away(address)?);
        let is_allowed = exception_for(address, port, self.exceptions).unwrap_or(is_away)
            || (port == DNS_PORT && is_resolver_now(address));
        let is_allowed = is_allowed && (self.admit)(call.thread, !call.is_sendto());
        if is_allowed && call.is_sendto() {
            let (helper, socket) = (sys::pidfd_of(call.thread)?, call.arguments[0] as Fd);
            let prepared = self.ports.prepare(helper, socket, !is_away, self.exceptions);
            sys::close(helper);
            prepared?;
        }
        Ok(is_allowed)
    }
}

/// Whether the first of the `exceptions` that covers a destination allows it.
pub fn exception_for(address: [u8; 4], port: u16, exceptions: &[u8]) -> Option<bool> {
    let covers = |it: &Exception| {
        (it.first..=it.last).contains(&u32::from_be_bytes(address)) && [0, port].contains(&it.port)
    };
    Exception::all(exceptions).find(covers).map(|it| it.is_allowed)
}

/// The address in one line of a `resolv.conf`.
pub fn name_server_in<A: core::str::FromStr>(line: &str) -> Option<A> {
    let mut words = line.split_ascii_whitespace();
    words.next().filter(|it| *it == "nameserver").and(words.next())?.parse().ok()
}

/// The helper follows the machine's settings as they change.
fn is_resolver_now(address: [u8; 4]) -> bool {
    let mut settings = [0; 16 << 10];
    let mut lines = sys::read_text(c"/etc/resolv.conf", &mut settings).lines();
    lines.any(|line| name_server_in(line) == Some(Ipv4Addr::from(address)))
}

/// Asks what `ip route get` does. A broadcast or a multicast would reach the machine too.
fn leads_away(address: [u8; 4]) -> Result<bool> {
    const RTM_NEWROUTE: u8 = 24;
    const RTM_GETROUTE: u8 = 26;
    const NLM_F_REQUEST: u8 = 1;
    const RTA_DST: u8 = 1;
    const RTN_UNICAST: u8 = 1;
    /// These are the places of a message's type and of its route's. Both architectures are little-endian.
    const TYPES_AT: [usize; 2] = [4, 23];
    // It is a header of four words, a route of three, and one attribute.
    let request = [
        [36, 0, 0, 0],
        [RTM_GETROUTE, 0, NLM_F_REQUEST, 0],
        [0; 4],
        [0; 4],
        [AF_INET, 32, 0, 0],
        [0; 4],
        [0; 4],
        [8, 0, RTA_DST, 0],
        address,
    ];
    let (socket, mut reply) = (sys::routing_socket()?, [0; 32]);
    let asked =
        sys::write(socket, request.as_flattened()).and_then(|_| sys::read(socket, &mut reply));
    sys::close(socket);
    asked.map(|_| TYPES_AT.map(|at| reply[at]) == [RTM_NEWROUTE, RTN_UNICAST])
}
