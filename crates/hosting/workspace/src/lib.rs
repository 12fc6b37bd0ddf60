//! The mutable file system of one lease, and saving it.
//!
//! A [`Workspace`] holds one immutable *view*: the saved tree, with unsaved edits and written data
//! laid over it. Reads work on whichever view is current, with no lock held. A change is planned
//! against a view and then applied whole. A *cut* is a view too, and the saver turns the difference
//! between two cuts into one record of the session's log.

mod blob;
mod budget;
mod extents;
mod fault;
mod files;
mod live;
mod mounter;
mod ops;
mod orphan;
mod pieces;
mod read_ahead;
mod resources;
mod save;
mod state;
pub mod testing;
mod txn;
mod types;
mod upper;
mod view;
mod workspace;

pub use budget::Charge;
pub use live::LiveFiles;
pub use mounter::{Health, Mounted, Mounter, Waits};
pub use ops::COOKIES_END;
pub use resources::{Limits, Resources};
pub use save::{Held, Output, Touches};
pub use state::{Damage, LastSave, WorkspaceState};
pub use types::*;
pub use upper::{Applied, Changes, Look, Mapped, Origins, Upper};
pub use workspace::Workspace;
