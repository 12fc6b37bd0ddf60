//! Shows workspaces to programs: one write-through FUSE mount for each lease.
//!
//! | module | its job |
//! |---|---|
//! | `mounter`, `mount`, `blanks`, `stock`, `handover` | making a mount, carrying it through an upgrade, and removing it |
//! | `lower` | the read-only mount of a lease's `--image` |
//! | `layers` | the read-only mounts that overlays share: bases, and the deltas of forks |
//! | `overlay` | the other data path, on which programs work in the kernel's overlayfs |
//! | `attach` | a mount's place in the machine: its directory, its loop device and the mount table |
//! | `fuse` | the kernel's messages, and the device that carries them |
//! | `connection` | serving one mount's requests |
//! | `priority` | letting a mount's thread share a core with its caller |
//! | `pages` | keeping the kernel's cached pages and the workspace alike |
//! | `bpf` | loading small programs into the kernel |
//! | `self_calls` | the host's own calls into its mounts |

mod attach;
mod blanks;
pub mod bpf;
mod connection;
mod context;
mod fuse;
mod git_hook;
mod handover;
mod layers;
mod lower;
mod mount;
mod mounter;
mod overlay;
mod pages;
mod priority;
mod procfs;
mod self_calls;
mod stock;

pub use attach::{
    DiskImage, LoopDevice, MOUNT_POINT, check, clear_dead_mounts, may_mount, mount_dir_of,
    mount_table, place_of,
};
pub use context::would_save_on_syncfs;
pub use git_hook::CONTROL_PATH;
pub use handover::FROZEN_FORMAT;
pub use layers::{IDLE_LOWERS_MAX, Layers, SharedLowers, Unfit};
pub use lower::Lowers;
pub use mounter::{Fuse, MountArgs};
pub use overlay::{Assembly, Overlay, Overlays, Parts, abandon_disk, try_out_overlays};
pub use priority::reset_new_thread;
