//! A container's network. It is whole before the runtime starts, so no process of the container sees
//! it unfiltered, and gVisor, which copies it once, finds it.

use std::ffi::CStr;
use std::fs::{self, File};
use std::io::{self, PipeWriter};
use std::net::IpAddr;
use std::os::fd::{AsFd, OwnedFd};
use std::path::Path;

use forklog_protocol::api::{Memory, Network};
use ipnet::Ipv4Net;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::mount::{UnmountFlags, mount_bind, unmount};
use rustix::process::{Pid, PidfdFlags, pidfd_open};
use rustix::thread::{UnshareFlags, move_into_link_name_space, unshare_unsafe};

use super::frames::FrameGate;
use super::reach::{Reach, is_metadata};
use super::routes::Routes;
use super::{GATEWAY, MTU, OWN_ADDRESS, RESOLVER, RESOLVER_SETTINGS, SUBNET};
use super::{arrivals, departures, filter, guard};
use super::{name_server_in, prepare_namespace, resolver_settings, start_helper, through_helper};
use crate::process::exited;

const INTERFACE: &CStr = c"eth0";

/// The way out lasts until this is dropped.
pub struct ContainerNetwork {
    _lifeline: PipeWriter,
    /// A pidfd.
    helper: OwnedFd,
    pub helpers_id: Pid,
    _filter_of_arrivals: Option<OwnedFd>,
}

impl ContainerNetwork {
    /// Makes a namespace that reaches `network`, and mounts it at `path` in place of any earlier one.
    /// `None` if it would reach nothing. Blocks.
    pub fn open(
        network: &Network,
        memory: Memory,
        path: &Path,
        gate: Option<FrameGate>,
    ) -> io::Result<Option<Self>> {
        if *network == Network::None {
            return Ok(None);
        }
        let reach = Reach::of(network);
        let (routes, mut interface) = make_namespace(path)?;
        filter::attach(&interface, &reach)?;
        if let Some(gate) = gate {
            // An ARP request that the gate held for 3 s would fail every connection with `EHOSTUNREACH`.
            [GATEWAY, RESOLVER].into_iter().try_for_each(|address| routes.know_helper(address))?;
            interface = gate.interpose(interface)?;
        }
        let (lifeline, held) = io::pipe()?;
        let become_guarded = guard::start(network, memory)?;
        let helper = in_new_thread(|| {
            become_guarded()?;
            start_helper(interface, lifeline).map_err(io::Error::other)
        })?;
        let arrivals =
            (!reach.is_open()).then(|| filter_arrivals(path, &reach.allowed)).transpose()?;
        // With these a refused connection fails at once, where the filter would let it time out.
        for network in reach.allowed.into_iter().filter(|it| !is_metadata(*it)) {
            routes.add(network, GATEWAY)?;
        }
        let (helpers_id, helper) = (helper, pidfd_open(helper, PidfdFlags::empty())?);
        Ok(Some(Self { _lifeline: held, helper, helpers_id, _filter_of_arrivals: arrivals }))
    }

    pub fn is_alive(&self) -> bool {
        poll(&mut [PollFd::new(&self.helper, PollFlags::IN)], Some(&Timespec::default())) != Ok(1)
    }

    /// Passes on what the container had sent. All of its processes must be gone.
    pub async fn flush(&self) {
        departures::flush(self.helpers_id, &self.helper).await;
    }

    /// It returns once the helper has exited.
    pub fn closed(&self) -> io::Result<impl Future<Output = io::Result<()>> + use<>> {
        self.helper.try_clone().map(exited)
    }

    /// The container's `resolv.conf`. A query can carry data to anywhere, so under a list of networks
    /// it names a server only if the list has the helper's.
    pub fn resolver_settings(network: &Network) -> io::Result<String> {
        let machines = fs::read_to_string(RESOLVER_SETTINGS).unwrap_or_default();
        let reach = Reach::of(network);
        if reach.is_open() {
            return Ok(resolver_settings(&machines).unwrap_or(machines));
        }
        Ok(match reach.allowed.iter().any(|it| it.contains(&RESOLVER)) {
            true => through_helper(&machines, |line| name_server_in::<IpAddr>(line).is_some()),
            false => String::new(),
        })
    }
}

fn make_namespace(path: &Path) -> io::Result<(Routes, OwnedFd)> {
    let _ = unmount(path, UnmountFlags::DETACH);
    File::create(path)?;
    in_new_thread(|| {
        // SAFETY: the flag does not take the thread's descriptors away.
        unsafe { unshare_unsafe(UnshareFlags::NEWNET) }?;
        mount_bind("/proc/thread-self/ns/net", path)?;
        prepare_namespace()?;
        // The helper lets any address answer a datagram. This drops what comes from one with no route.
        fs::write("/proc/sys/net/ipv4/conf/all/rp_filter", "1")?;
        let (routes, name) = (Routes::of_this_thread()?, INTERFACE.to_string_lossy());
        routes.add_tap(&name, OWN_ADDRESS, SUBNET.netmask(), MTU).map(|tap| (routes, tap))
    })
}

fn filter_arrivals(namespace: &Path, allowed: &[Ipv4Net]) -> io::Result<OwnedFd> {
    in_new_thread(|| {
        move_into_link_name_space(File::open(namespace)?.as_fd(), None)?;
        // The helper reports errors from an address of its own.
        arrivals::attach(INTERFACE, &[allowed, &[SUBNET]].concat())
    })
    .map_err(|cause| io::Error::other(format!("a list of networks needs XDP: {cause}")))
}

/// For work that enters a namespace, from which a thread cannot come back.
pub fn in_new_thread<T: Send>(work: impl FnOnce() -> io::Result<T> + Send) -> io::Result<T> {
    std::thread::scope(|scope| {
        let thread = std::thread::Builder::new().spawn_scoped(scope, work)?;
        thread.join().map_err(|_| io::Error::other("making a network panicked"))?
    })
}
