//! The answers to calls about sessions, bases and hosts.

mod attempts;
pub(crate) mod bases;
pub(crate) mod hosts;
pub(crate) mod leases;
pub(crate) mod limits;
mod merges;
pub(crate) mod namespaces;
mod remote;
pub(crate) mod sessions;

use crate::Routes;

/// Families count from 1, so this lock delays none of them.
pub(crate) const NO_FAMILY_LOCK: u64 = 0;

pub fn register(routes: &mut Routes) {
    leases::activity::register(routes);
    leases::appends::register(routes);
    bases::builds::register(routes);
    bases::catalog::register(routes);
    bases::commits::register(routes);
    sessions::creates::register(routes);
    hosts::heartbeats::register(routes);
    bases::imports::register(routes);
    bases::sharing::register(routes);
    leases::lifetimes::register(routes);
    sessions::listings::register(routes);
    merges::register(routes);
    bases::mirrors::register(routes);
    namespaces::register(routes);
    bases::pins::register(routes);
    bases::pulls::register(routes);
    hosts::relayed::register(routes);
    sessions::family_tokens::register(routes);
    leases::own_mounts::register(routes);
    remote::register(routes);
    hosts::call_backs::register(routes);
    routes.on_any(leases::mounting::grants::receive);
    bases::repairs::register(routes);
    leases::resumes::register(routes);
    leases::roll_backs::register(routes);
    leases::saves::register(routes);
    sessions::forks::register(routes);
    sessions::labels::register(routes);
    sessions::usage::register(routes);
}
