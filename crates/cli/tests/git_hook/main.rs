//! The mount as git's `core.fsmonitor`. The tests use whichever git is first on the `PATH`.

mod answers;
#[path = "../common/mod.rs"]
mod common;
mod differential;
