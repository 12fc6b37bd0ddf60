//! The vocabulary that every part of forklog shares: ids, errors, saved state, and the few
//! interfaces behind which a simulation can replace the outside world.

pub mod commit_threads;
pub mod descriptors;
mod duration;
mod encoding;
mod env;
mod error;
pub mod flow;
mod ids;
pub mod limits;
mod link_load;
mod loopback;
pub mod membership_thread;
pub mod memory;
mod namespace;
mod outages;
mod own_runtime;
mod packs;
mod rereads;
pub mod retry;
mod state;
mod store;
mod store_packs;
pub mod text;
mod work;

pub use duration::parse_duration;
pub use encoding::encode_exactly;
pub use env::{Clock, Env, Timestamp, compute};
pub use error::{EndCause, Error, ErrorCode, ErrorKind, Queued, Result};
pub use ids::{BaseId, Epoch, FamilyId, LeaseId, PackId, Position, SessionId, ShardId, UploadId};
pub use link_load::QUEUE_MIN;
pub use loopback::is_loopback;
pub use namespace::{Namespace, NamespaceName};
pub use outages::{DOUBT_AFTER, Outages, STALL_MIN, Service, Silence};
pub use packs::{ChunkHash, ChunkRef, Freshness, Packs};
pub use rereads::Rereads;
pub use state::{Change, Edits, Snapshot};
pub use store::{
    Condition, DAMAGE_TRIAL_SUFFIX, Listed, Object, PutOutcome, Store, TRIAL_PREFIX, Version,
    is_read_back, read_back,
};
pub use store_packs::{StorePacks, overdue_after, thin_key};
pub use work::{Reservation, WorkBudget, offload, start_work_threads};
