//! Shares the cluster among teams: limits on their leases, and a queue for when it is full.
//!
//! No server is in charge. Each leader counts the `places` of its own shard, and keeps the `line` of
//! calls that wait for one there. Servers send both to each other in `reports`. So each can put
//! together a `view` of the whole cluster, and run the same `policy` on it. It then lets in those of
//! the chosen calls that are its own, through `admission`. An `arbiter` ends deadlocks. Only the `quotas` and an index of
//! the places are stored. A waiting caller remembers its own place, so a server's death loses none.

mod admission;
mod arbiter;
mod endings;
mod line;
mod overview;
mod places;
mod policy;
mod quotas;
mod reports;
mod tickets;
mod trials;
mod upkeep;
mod view;

use std::sync::Arc;

pub use admission::{Admission, Pass};
use parking_lot::Mutex;
pub use places::Places;
pub use tickets::Applicant;
pub use upkeep::keep_places;

use crate::{Node, Routes};

#[derive(Default)]
pub struct Sharing {
    view: Mutex<view::View>,
    endings: Mutex<endings::Endings>,
}

pub fn register(routes: &mut Routes) {
    quotas::register(routes);
    routes.on_leader(admission::leave).on_any(reports::receive).on_any(reports::count);
    routes.on_any(overview::show).on_any(endings::list);
    routes.on_any(arbiter::list).on_any(arbiter::enforce);
}

pub async fn run(node: Arc<Node>) {
    futures::future::join3(reports::send(&node), quotas::keep_fresh(&node), arbiter::run(&node))
        .await;
}
