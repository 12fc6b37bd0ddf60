//! Finds and holds a merge's ancestors, in whichever shards they are.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use forklog_core::{Position, Result, SessionId, Snapshot};
use forklog_ledger::history;
use forklog_ledger::pins::{self, Held};
use forklog_log::View;
use forklog_merge::{Ancestry, Exclusion, Graph, Link, State, newest_common_ancestors};
use forklog_protocol::api::Point;
use forklog_protocol::call;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::attempt::Attempt;
use crate::Led;

type LinksBySession = BTreeMap<SessionId, Vec<history::Link>>;

/// The links of a session and of all in its family that it descends from. They come in one answer
/// because the collector may move a link from one session to another between two reads.
#[derive(Serialize, Deserialize)]
pub struct LinksBelow(SessionId);
call!(LinksBelow => LinksBySession, "server/links-below", Binary, Admin, |c| [c.0.family]);

pub async fn links_below(led: Arc<Led>, LinksBelow(tip): LinksBelow) -> Result<LinksBySession> {
    let view = led.shard.view();
    let (mut found, mut unread) = (LinksBySession::new(), vec![tip]);
    while let Some(session) = unread.pop() {
        if session.family == tip.family && !found.contains_key(&session) {
            let links = history::links(&view, session).await?;
            unread.extend(links.iter().map(|link| link.to.session));
            found.insert(session, links);
        }
    }
    led.confirmed(Ok(found)).await
}

/// The graph as one search sees it.
struct Ledgers<'a> {
    led: &'a Led,
    own: View,
    others: Mutex<LinksBySession>,
}

impl Graph for Ledgers<'_> {
    async fn links(&self, session: SessionId) -> Result<Vec<Link>> {
        let links = if session.shard() == self.led.shard.id() {
            history::links(&self.own, session).await?
        } else {
            if !self.others.lock().contains_key(&session) {
                let below = self.led.node.call(session.shard(), &LinksBelow(session)).await?;
                let mut others = self.others.lock();
                for (session, links) in below {
                    others.entry(session).or_insert(links);
                }
            }
            self.others.lock().get(&session).cloned().unwrap_or_default()
        };
        let link = |history::Link { at, depth, to, policies, .. }| Link { at, depth, to, policies };
        Ok(links.into_iter().map(link).collect())
    }
}

impl Ancestry for Attempt<'_> {
    async fn ancestors(
        &self,
        ignored: &BTreeSet<Exclusion>,
        met: &mut BTreeSet<Exclusion>,
    ) -> Result<Vec<State>> {
        let graph = Ledgers { led: self.led, own: self.led.shard.view(), others: Mutex::default() };
        let tips = [self.source.point, self.target.point];
        let mut states = Vec::new();
        for point in newest_common_ancestors(&graph, tips, ignored, met).await? {
            if !self.ancestors.lock().contains_key(&point) {
                let state = self.hold(point).await?;
                self.ancestors.lock().insert(point, state);
            }
            states.push(self.ancestors.lock()[&point].clone());
        }
        if states.is_empty() {
            let snapshot = Snapshot::of_root(self.target.base_root);
            states.push(State { position: Position(0), snapshot });
        }
        Ok(states)
    }
}

impl Attempt<'_> {
    async fn hold(&self, point: Point) -> Result<State> {
        if let Some(tip) = [&self.source, &self.target].into_iter().find(|tip| tip.point == point) {
            return Ok(state(tip));
        }
        if point.session.family != self.work.id.family {
            self.led.shard.settled().await?;
            return Ok(state(&self.led.hold_point(&self.work, point).await?));
        }
        let mut txn = self.led.begin_on(point.session).await?;
        let held = pins::hold(&mut txn, self.work.id, point).await?;
        drop(txn.stage_unsent()?);
        Ok(state(&held))
    }
}

pub fn state(held: &Held) -> State {
    State { position: held.point.position, snapshot: held.snapshot.clone() }
}
