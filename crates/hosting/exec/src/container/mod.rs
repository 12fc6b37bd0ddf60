//! A lease's OCI container: its bundle, image, cgroups and runtime.

pub(crate) mod accounts;
pub(crate) mod bundle;
pub(crate) mod cgroups;
pub(crate) mod children;
pub(crate) mod command_cgroups;
mod commons;
pub(crate) mod counters;
mod cpu_times;
pub(crate) mod first_process;
pub(crate) mod images;
pub(crate) mod launcher;
pub(crate) mod lifecycle;
pub(crate) mod limits;
pub mod losses;
mod mount_points;
mod mounts;
mod outer_files;
pub(crate) mod overlay;
pub(crate) mod processes;
mod refusals;
pub(crate) mod rooted;
pub(crate) mod runtime;
pub(crate) mod seccomp;
pub(crate) mod spec;
pub(crate) mod tenancy;
pub(crate) mod termination;
mod zombies;
