//! A mount's place in the machine: its directory, the calls that mount and unmount it, and the loop
//! device through which it hears `syncfs`.

mod batches;
mod clearing;
mod disk_image;
mod doorbell;
mod lease_dir;
mod loop_device;
mod mount_table;
mod syscalls;
mod tombstones;

pub use batches::{Batches, place_of};
pub use clearing::{clear_dead_mounts, clear_mounts};
pub use disk_image::{BLOCK_BYTES, DISK_FILE_PREFIX, DiskImage, unnamed_file};
pub use doorbell::{Doorbell, FrozenDoorbell};
pub use lease_dir::{LeaseDir, MOUNT_POINT, mount_dir_of};
pub use loop_device::LoopDevice;
pub use mount_table::mount_table;
pub use syscalls::{check, may_mount, mount_read_only, open_device};
