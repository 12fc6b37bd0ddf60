//! The answers to calls about sessions, bases and hosts.

mod appends;
mod attempts;
mod bases;
mod call_backs;
mod commits;
mod creates;
mod defaults;
mod family_tokens;
mod heartbeats;
mod imports;
pub(crate) mod lifetimes;
pub(crate) mod limits;
pub(crate) mod listings;
pub(crate) mod liveness;
mod merges;
mod mirrors;
pub(crate) mod mounting;
pub(crate) mod namespaces;
mod own_mounts;
pub(crate) mod pins;
pub(crate) mod pulls;
pub(crate) mod relay;
mod relayed;
mod remote;
mod repairs;
mod resumes;
mod saves;
mod sessions;
mod settling;
mod sharing;
mod usage;

use crate::Routes;

/// Families count from 1, so this lock delays none of them.
pub(crate) const NO_FAMILY_LOCK: u64 = 0;

pub fn register(routes: &mut Routes) {
    appends::register(routes);
    bases::register(routes);
    commits::register(routes);
    creates::register(routes);
    heartbeats::register(routes);
    imports::register(routes);
    sharing::register(routes);
    lifetimes::register(routes);
    listings::register(routes);
    merges::register(routes);
    mirrors::register(routes);
    namespaces::register(routes);
    pins::register(routes);
    pulls::register(routes);
    relayed::register(routes);
    family_tokens::register(routes);
    own_mounts::register(routes);
    remote::register(routes);
    call_backs::register(routes);
    routes.on_any(mounting::grants::receive);
    repairs::register(routes);
    resumes::register(routes);
    saves::register(routes);
    sessions::register(routes);
    usage::register(routes);
}
