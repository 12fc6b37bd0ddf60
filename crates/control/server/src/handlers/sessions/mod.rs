//! Calls that make, list and delete sessions.

pub(crate) mod creates;
pub(crate) mod defaults;
pub(crate) mod family_tokens;
pub(crate) mod forks;
pub(crate) mod labels;
pub(crate) mod listings;
pub(crate) mod startup;
pub(crate) mod usage;
