//! Tests through real mounts. They need `/dev/fuse`, and root or `fusermount3`. Those in `syncfs`
//! need root and loop devices, and those in `layers` need root and overlayfs.

mod blanks;
mod coherence;
mod failures;
mod files;
mod layers;
mod mapped_pages;
mod mapping;
mod old_kernels;
mod permissions;
mod races;
mod rig;
mod saves;
mod stale_pages;
mod syncfs;
