//! A sandbox for each lease, in which `enter` and `run` start their commands.
//!
//! Every fork has its workspace at the same path, so a daemon or a cache that siblings shared would
//! take one for another. A sandbox gives a lease its own home, temporary directories,
//! loopback and processes, and shows the rest of the machine read-only.
//!
//! A lease's first command makes the namespaces, with its caller's rights, and leaves an *init*
//! in them. Later commands find that through the host's [`Registry`] and join it. Each command
//! runs under a *supervisor*, which adopts its orphans and so can kill all that it started.
//!
//! Callers on other machines get a container in place of a sandbox, which `shim` describes.
//!
//! The host keeps no state about sandboxes but the registry, which is a directory, so an upgrade
//! has nothing to hand over. A sandbox ends when its lease leaves the registry or its host dies.

mod clock;
mod command;
mod container;
mod file_systems;
mod given_limits;
mod greeting;
mod init;
mod mount;
mod network;
mod process;
mod registry;
mod sandbox;
mod secrets;
mod sharing;
mod shim;
mod supervisor;
mod user;
mod user_namespace;
mod verdict;
mod view;

pub use clock::{Limits, StallWatch};
pub use command::{Invocation, Running};
pub use container::cgroups::CgroupSweeper;
pub use container::runtime::{Runtime, RuntimeArgs};
pub use forklog_workspace::Output;
pub use given_limits::refusal_of_sealed;
pub use init::is_inside;
pub use mount::{LeaseMount, save};
pub use registry::Registry;
pub use sandbox::{Sandbox, to_cover, try_out};
pub use secrets::Secrets;
pub use sharing::Sharing;
pub use shim::metrics::ContainerMetrics;
pub use shim::output_gate::{OutputGate, Ungated};
pub use shim::relay::Relay;
pub use shim::zygote::serve_if_shim;
pub use supervisor::Ending;
pub use user::User;
pub use verdict::Evidence;
pub use view::{LayerDisks, LayerQuota};
