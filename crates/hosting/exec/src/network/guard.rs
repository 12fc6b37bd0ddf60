//! Sets up the [guard](forklog_init::egress) that keeps a helper from the machine's own addresses.

use std::fs;
use std::io;
use std::net::IpAddr;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
use std::sync::mpsc;

use forklog_init::egress::{self, DNS_PORT, Exception, Guard, name_server_in};
use forklog_protocol::api::{Memory, Network};
use ipnet::Ipv4Net;

use super::RESOLVER_SETTINGS;
use super::budget::Budget;
use super::reach::{METADATA, NEVER};

/// Opens the port of the machine's resolver, closes what no list may open, and then opens the machine's
/// addresses that `network` names.
pub fn exceptions(network: &Network) -> String {
    exceptions_with(&fs::read_to_string(RESOLVER_SETTINGS).unwrap_or_default(), network)
}

fn exceptions_with(resolver_settings: &str, network: &Network) -> String {
    let exception = |is_allowed, port| {
        move |it: Ipv4Net| {
            let (first, last) = (it.network().to_bits(), it.broadcast().to_bits());
            Exception { is_allowed, first, last, port }.to_string()
        }
    };
    let resolvers = resolver_settings.lines().filter_map(|line| match name_server_in(line)? {
        IpAddr::V4(it) => Some(it.into()),
        IpAddr::V6(_) => None,
    });
    let closed = NEVER.into_iter().chain(METADATA).map(exception(false, 0));
    let listed = if let Network::Only(list) = network { &list[..] } else { &[] };
    let named = listed.iter().copied().filter(|it| it.prefix_len() > 0).map(exception(true, 0));
    resolvers.map(exception(true, DNS_PORT)).chain(closed).chain(named).collect()
}

/// From now on, this thread and whatever it starts can connect only while a guard answers.
pub fn hold_calls() -> io::Result<OwnedFd> {
    let calls = egress::hold_calls().map_err(|errno| {
        let cause = io::Error::from_raw_os_error(errno);
        io::Error::other(format!("its connections cannot be checked through seccomp: {cause}"))
    })?;
    // SAFETY: the descriptor is new, and nothing else has it.
    Ok(unsafe { OwnedFd::from_raw_fd(calls) })
}

/// Starts a thread, which guards whatever thread calls the result, and all that this starts. It ends
/// with the last of those.
pub fn start(
    network: &Network,
    memory: Memory,
) -> io::Result<impl FnOnce() -> io::Result<()> + use<>> {
    let (exceptions, (give, take)) = (exceptions(network), mpsc::channel::<OwnedFd>());
    std::thread::Builder::new().name("network-guard".into()).spawn(move || {
        if let Ok(calls) = take.recv() {
            let mut budget = Budget::of(memory);
            let admit = &mut |helper, is_connection| budget.admit(helper, is_connection);
            Guard::new(calls.as_raw_fd(), exceptions.as_bytes(), admit).answer([-1; 2], None);
        }
    })?;
    Ok(move || give.send(hold_calls()?).map_err(io::Error::other))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// It only reads the rules, so no packet goes to any of these addresses.
    #[test]
    fn no_list_opens_the_loopback_or_metadata_beyond_the_resolvers_port() {
        let halves = ["0.0.0.0/1", "128.0.0.0/1"].map(|it| it.parse().unwrap());
        let settings = "nameserver 127.0.0.53\nnameserver 169.254.20.10\n";
        let exceptions = exceptions_with(settings, &Network::Only(halves.into()));
        let allows = |address, port| egress::exception_for(address, port, exceptions.as_bytes());
        for resolver in [[127, 0, 0, 53], [169, 254, 20, 10]] {
            assert_eq!([allows(resolver, 53), allows(resolver, 80)], [Some(true), Some(false)]);
        }
        for closed in NEVER.into_iter().chain(METADATA) {
            assert_eq!(allows(closed.addr().octets(), 53), Some(false), "{closed}");
        }
        assert_eq!(allows([198, 51, 100, 1], 80), Some(true));
    }
}
