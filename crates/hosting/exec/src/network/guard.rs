//! Sets up the [guard](forklog_init::egress) that keeps a helper from the machine's own addresses.

use std::fs;
use std::io;
use std::net::IpAddr;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
use std::sync::mpsc;

use forklog_init::egress::{self, Exception};
use forklog_protocol::api::Network;

use super::{RESOLVER_SETTINGS, name_server_in};

/// The machine's addresses that `network` names, and the port of its resolver.
pub fn exceptions(network: &Network) -> String {
    let listed = if let Network::Only(list) = network { &list[..] } else { &[] };
    let named = listed.iter().filter(|it| it.prefix_len() > 0).map(|it| Exception {
        first: it.network().to_bits(),
        last: it.broadcast().to_bits(),
        port: 0,
    });
    let settings = fs::read_to_string(RESOLVER_SETTINGS).unwrap_or_default();
    let resolvers = settings.lines().filter_map(name_server_in).filter_map(|server| match server {
        IpAddr::V4(it) => Some(Exception { first: it.to_bits(), last: it.to_bits(), port: 53 }),
        IpAddr::V6(_) => None,
    });
    named.chain(resolvers).map(|it| it.to_string()).collect()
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
pub fn start(network: &Network) -> io::Result<impl FnOnce() -> io::Result<()> + use<>> {
    let (exceptions, (give, take)) = (exceptions(network), mpsc::channel::<OwnedFd>());
    std::thread::Builder::new().name("network-guard".into()).spawn(move || {
        if let Ok(calls) = take.recv() {
            egress::guard(calls.as_raw_fd(), exceptions.as_bytes(), [-1; 2], None);
        }
    })?;
    Ok(move || give.send(hold_calls()?).map_err(io::Error::other))
}
