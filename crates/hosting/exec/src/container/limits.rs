//! What a host offers its containers, and what one lease's gets.

use std::num::NonZero;
use std::path::Path;

use forklog_core::{Error, Result};
use forklog_protocol::api::{Cpus, Limits, Memory, Network};
use forklog_protocol::node::Offer;
use rustix::thread::{CpuSet, sched_setaffinity};

use super::commons;

/// These are the same on any host that is large enough, so a task does not depend on its host's size.
const USUAL_CPUS: Cpus = Cpus::whole(4);
const USUAL_MEMORY: Memory = Memory::mebibytes(4096);

#[derive(Clone, Debug, clap::Args)]
pub struct OfferArgs {
    /// Take sessions whose containers have a network. It needs slirp4netns
    #[arg(long)]
    pub(crate) container_network: bool,
    /// The most cores that one lease's container may use [default: all]
    #[arg(long, value_name = "N")]
    container_cpus: Option<Cpus>,
    /// The most memory that one lease's container may use [default: all]
    #[arg(long, value_name = "MIB", value_parser = clap::value_parser!(u32).range(16..))]
    container_memory_mib: Option<u32>,
}

impl OfferArgs {
    pub fn offer(&self, runtime: &Path, processes: u32) -> Offer {
        let mebibytes = commons::most_for_one(commons::own_memory()) >> 20;
        let (all_cpus, all_memory) = (all_cpus(), Memory::mebibytes(mebibytes as _));
        let given = Limits {
            cpus: self.container_cpus,
            memory: self.container_memory_mib.map(|it| all_memory.min(Memory::mebibytes(it))),
            network: Some(if self.container_network { Network::Out } else { Network::None }),
            runtime: runtime.file_name().map(|name| name.to_string_lossy().into_owned()),
            architecture: Some(forklog_tree::native_architecture().to_owned()),
            sealed: None,
            file_system: None,
            processes: Some(processes),
        };
        let or = |cpus, memory| {
            given.clone().or(&Limits { cpus: Some(cpus), memory: Some(memory), ..given.clone() })
        };
        let usual = or(all_cpus.min(USUAL_CPUS), all_memory.min(USUAL_MEMORY));
        Offer { most: or(all_cpus, all_memory), usual }
    }
}

/// What the host's cgroup allows. The cores to which the host itself is pinned do not count.
pub fn all_cpus() -> Cpus {
    let unpinned = || {
        let mut all = CpuSet::new();
        (0..CpuSet::MAX_CPU).for_each(|core| all.set(core));
        let _ = sched_setaffinity(None, &all);
        std::thread::available_parallelism().map_or(1, NonZero::get)
    };
    Cpus::whole(std::thread::spawn(unpinned).join().unwrap_or(1) as u32)
}

/// The limits of one lease's container.
#[derive(Clone, Debug)]
pub struct ContainerLimits {
    pub cpus: Cpus,
    pub memory: Memory,
    pub network: Network,
}

impl ContainerLimits {
    /// A lease that began before sessions had limits has none recorded, and gets the host's. Servers
    /// place no session where it does not fit, but an upgrade can change a host's flags under it.
    pub fn new(session: &Limits, offer: &Offer) -> Result<Self> {
        let lacking = session.beyond(&offer.most);
        if !lacking.is_empty() {
            return Err(Error::invalid(format!("the lease's host no longer offers {lacking}"))
                .with_hint("pause the session, and resume it on a host that does"));
        }
        let Limits { cpus, memory, network, .. } = session.clone().or(&offer.usual);
        Ok(Self {
            cpus: cpus.unwrap_or(USUAL_CPUS),
            memory: memory.unwrap_or(USUAL_MEMORY),
            network: network.unwrap_or(Network::None),
        })
    }
}
