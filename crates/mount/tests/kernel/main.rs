//! Tests through real mounts. They need `/dev/fuse`, and root or `fusermount3`.

mod failures;
mod files;
mod rig;
mod saves;
mod warm_caches;
