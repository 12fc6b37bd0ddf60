//! Bases, sessions, leases and their history, as rows in a shard's map.
//!
//! Every change is a function over a transaction that holds its session's lock. Nothing here knows
//! of hosts' health, networks or clocks: the server decides *when*, and the ledger says *what*.

pub mod answers;
pub mod bases;
pub mod build_records;
pub mod builds;
pub mod callers;
pub mod contents;
pub mod endings;
pub mod families;
pub mod history;
pub mod hosts;
pub mod keys;
mod layout;
pub mod leases;
pub mod limits;
pub mod mirrors;
pub mod moves;
pub mod namespaces;
pub mod origins;
pub mod pins;
pub mod places;
pub mod private;
pub mod process_ids;
pub mod quotas;
pub mod repair;
pub mod roll_backs;
pub mod rotation;
pub mod scan;
pub mod sessions;
pub mod stalls;
pub mod startup;
pub mod stored;
mod table;
pub mod unrenewed;
pub mod uploads;
pub mod uptime;

pub use table::{Reader, Row, Writer, begin, begin_on, finish, lock};
