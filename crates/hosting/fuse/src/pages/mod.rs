//! Keeps the kernel's cached pages of a mount and its workspace alike.
//!
//! Programs read the pages and forks read the workspace, so after a save the two must not differ.
//! `writes` and `write_order` take bytes in the kernel's order. `flush` fetches what was written through
//! `mmap` before each save. `stale` finds the pages whose bytes never reached us, and `eviction` has the
//! kernel drop them. `ending` takes all pages away when a lease ends. `reads` refuses the pages that would
//! do harm, and `lone_stores` finds the stores that no other change brings to a save. `truncations` keeps a
//! read from getting ahead of the kernel. They know the files that may be mapped from `open_files`, and
//! reach them by `aliases`. `mapped_times` has such a file dated before a program sees its times.

mod aliases;
mod background;
mod ending;
mod eviction;
mod flush;
mod held_pages;
mod invalidator;
mod lone_stores;
mod mapped_times;
mod open_files;
mod reads;
mod stale;
mod truncations;
mod write_order;
mod writes;

pub use aliases::{AliasNames, takes_handles};
pub use background::{BackgroundRequests, queue_limit};
pub use eviction::{Evictors, evict_stale_files};
pub use lone_stores::look_for_lone_stores;
pub use mapped_times::MappedTimes;
pub use open_files::OpenFiles;
pub use reads::BlockedWriteBacks;
pub use stale::{FrozenStalePages, StalePages};
pub use truncations::Truncations;
pub use write_order::WriteOrder;
