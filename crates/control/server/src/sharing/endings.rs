//! Tells operators why leases end: in the log, in a metric, and in a list of the latest.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use forklog_core::{EndCause, LeaseId, Namespace, Result};
use forklog_protocol::api::RecentEnding;
use forklog_protocol::{Wire, call};
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::Node;

const LISTED_MAX: usize = 100;
/// More are kept than are listed, so that one team's do not push out every other's at once.
const KEPT_MAX: usize = 4096;
const PEER_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Endings {
    totals: Vec<(EndCause, u64)>,
    /// Newest first.
    recent: VecDeque<RecentEnding>,
}

#[derive(Serialize, Deserialize)]
pub struct ListEndings(Namespace);
call!(ListEndings => Latest, "server/endings", Binary, Admin);

/// The default stands for a server that does not answer.
#[derive(Default, Serialize, Deserialize)]
pub struct Latest {
    pub endings: Vec<RecentEnding>,
    /// The time after which none has been forgotten, if there is one.
    pub since: Option<i64>,
}

impl Node {
    /// How many leases of this server's shards have ended of each cause.
    pub fn ending_totals(&self) -> Vec<(EndCause, u64)> {
        self.sharing.endings.lock().totals.clone()
    }

    pub(super) fn note_ending(&self, lease: LeaseId, cause: EndCause, host: String) {
        let mut endings = self.sharing.endings.lock();
        match endings.totals.iter_mut().find(|(counted, _)| *counted == cause) {
            Some((_, total)) => *total += 1,
            None => endings.totals.push((cause, 1)),
        }
        // A rollout step ends every lease in one of these ways, which would bury the others.
        if matches!(cause, EndCause::Paused | EndCause::Deleted) {
            return;
        }
        let time = self.env.now().seconds;
        endings.recent.truncate(KEPT_MAX - 1);
        endings.recent.push_front(RecentEnding {
            lease,
            namespace: None,
            host: host.clone(),
            cause,
            time,
        });
        drop(endings);
        let cause = Wire::Json.encode(&cause);
        tracing::info!(%lease, host, cause = %String::from_utf8_lossy(&cause), "a lease has ended");
    }

    fn endings_in(&self, namespace: Namespace) -> Latest {
        // A server that leaves or restarts takes its endings with it.
        let changed =
            self.same_members_for().map(|it| self.env.now().seconds - it.as_secs() as i64);
        let endings = self.sharing.endings.lock();
        let pushed_out = endings.recent.get(KEPT_MAX - 1).map(|oldest| oldest.time);
        let visible = endings.recent.iter().filter(|it| namespace.admits(it.lease.session.family));
        Latest {
            endings: visible.take(LISTED_MAX).cloned().collect(),
            since: changed.map(|changed| changed.max(pushed_out.unwrap_or(changed))),
        }
    }
}

pub async fn list(node: Arc<Node>, call: ListEndings) -> Result<Latest> {
    Ok(node.endings_in(call.0))
}

/// The latest of every server that answers.
pub async fn of_cluster(node: &Node, namespace: Namespace) -> Latest {
    let (peers, call) = (node.peers(), ListEndings(namespace));
    let asks = peers.iter().map(|peer| timeout(PEER_TIMEOUT, node.net.call(peer, &call)));
    let answers = join_all(asks).await;
    let mut all = node.endings_in(namespace);
    for answer in answers {
        let theirs = answer.ok().and_then(Result::ok).unwrap_or_default();
        all.endings.extend(theirs.endings);
        all.since = all.since.zip(theirs.since).map(|(ours, theirs)| ours.max(theirs));
    }
    all.endings.sort_by_key(|it| Reverse(it.time));
    all.endings.truncate(LISTED_MAX);
    all
}
