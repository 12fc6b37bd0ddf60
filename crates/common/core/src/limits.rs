//! Limits that more than one crate depends on.

use std::time::Duration;

/// Inode numbers give the shard 10 bits.
pub const SHARDS_MAX: u16 = 1 << 10;

/// Caps what one record adds to a slot, which every session of the shard waits for.
pub const RECORD_BYTES_MAX: usize = 64 << 10;
/// Caps what a resume applies on top of a root, records inherited from ancestors included.
pub const TAIL_BYTES_MAX: usize = 256 << 10;
/// Caps the records that a server gathers to answer one resume.
pub const TAIL_RECORDS_MAX: usize = 64;
const _: () = assert!(RECORD_BYTES_MAX <= TAIL_BYTES_MAX);

/// Caps the bytes resent after one failed upload.
pub const PACK_BYTES_MAX: usize = 16 << 20;
/// Caps what a peer can make a node buffer for one call. The largest call carries a pack.
pub const MESSAGE_BYTES_MAX: usize = 2 * PACK_BYTES_MAX;

/// Keeps one fork call's record within what a slot can take without delaying its neighbours.
pub const FORK_COUNT_MAX: u32 = 10_000;

/// How often a host tells the servers which leases it holds.
pub const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(2);
/// A host that some server has not heard for this long shows through the store that it is alive.
pub const SIGN_OF_LIFE_AFTER: Duration = Duration::from_secs(3);
/// How long a live host may leave a lease out of its heartbeats, and how long a host gets new sessions
/// after its last one.
pub const LEASE_TERM: Duration = Duration::from_secs(7);
/// For how long a lease's host may be silent, unless its caller has asked for more.
pub const HOST_TIMEOUT_MIN: Duration = Duration::from_secs(8);
/// Every server writes to the store once a second for as long as a dead host's timeout runs.
pub const HOST_TIMEOUT_MAX: Duration = Duration::from_secs(3600);
const _: () = assert!(LEASE_TERM.as_secs() > 3 * HEARTBEAT_INTERVAL.as_secs());
