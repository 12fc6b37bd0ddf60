//! Making, forking, trimming and deleting sessions.

use std::sync::Arc;

use forklog_core::{Position, Result, SessionId, Snapshot};
use forklog_ledger::keys::{Keyed, Scope};
use forklog_ledger::sessions::{self, Session};
use forklog_ledger::{Reader, families, finish, history};
use forklog_log::Txn;
use forklog_protocol::api::{At, BASES_SHARD, Create, Created, Delete, Deleted, Fork, Forked};
use forklog_protocol::api::{Labels, Point, Trim, Trimmed};
use forklog_protocol::node::AfterFlush;
use serde::{Deserialize, Serialize};

use super::limits;
use super::pins::PinBase;
use crate::{Led, Routes};

/// Families count from 1, so this lock delays none of them.
pub const NEW_FAMILY_LOCK: u64 = 0;

pub fn register(routes: &mut Routes) {
    routes.on_leader_of(|node, call: &Create| Ok(node.home_shard(call.key.as_bytes())), create);
    routes.on_leader(fork).on_leader(trim).on_leader(delete);
}

/// Three commits: open an upload here, pin the base under it in the bases' shard, then use it.
async fn create(led: Arc<Led>, call: Create) -> Result<Created> {
    limits::check_labels(&call.labels)?;
    let keyed = Keyed::new(Scope::Shard, &call.key, &call)?;
    let _flight = led.flights.enter(&keyed).await?;
    if let Some(first) = keyed.recall(&led.shard).await.transpose() {
        return led.confirmed(first).await;
    }
    let mut txn = led.shard.begin(NEW_FAMILY_LOCK).await?;
    let family = families::allocate(&mut txn).await?;
    let work = led.open_work(&mut txn, family).await?;
    txn.commit().await?;

    let base = led.node.call(BASES_SHARD, &PinBase { base: call.base, user: work.id }).await?;

    let mut txn = led.begin(family).await?;
    let now = led.node.env.now();
    let session = sessions::create(&mut txn, work.id, base, &call.labels, keyed.key, now).await?;
    keyed.remember(&mut txn, &Created { session });
    finish(txn, Ok(Created { session })).await
}

/// A fork's outcome, in a few bytes however many children it made.
#[derive(Serialize, Deserialize)]
struct Litter {
    position: Position,
    first: u64,
}

async fn fork(led: Arc<Led>, call: Fork) -> Result<Forked> {
    limits::check_fork(call.count, &call.labels)?;
    let parent = call.from.session;
    let keyed = Keyed::new(Scope::Session(parent), &call.key, &call)?;
    led.settle_unless_repeated(&keyed, call.from).await?;

    let mut txn = led.begin(parent.family).await?;
    let outcome = async {
        if let Some(first) = keyed.recall(&txn).await? {
            return Ok(first);
        }
        let (from, children) = led.fork(&mut txn, call.from, call.count, &call.labels).await?;
        let litter = Litter { position: from.position, first: children[0].id.number };
        keyed.remember(&mut txn, &litter);
        Ok(litter)
    }
    .await;
    let Litter { position, first } = finish(txn, outcome).await?;
    let children = (first..).map(|number| SessionId { family: parent.family, number });
    Ok(Forked { parent, position, children: children.take(call.count as usize).collect() })
}

async fn trim(led: Arc<Led>, call: Trim) -> Result<Trimmed> {
    let mut txn = led.begin(call.session.family).await?;
    let outcome = async {
        let mut session = sessions::get(&txn, call.session).await?;
        sessions::trim(&mut txn, &mut session, call.before).await?;
        Ok(Trimmed { session: session.id, oldest: session.oldest })
    }
    .await;
    finish(txn, outcome).await
}

async fn delete(led: Arc<Led>, Delete { session: id }: Delete) -> Result<Deleted> {
    let mut txn = led.begin(id.family).await?;
    let outcome = match txn.row::<Session>(id).await? {
        Some(session) => led.delete(&mut txn, session).await,
        None => sessions::check_deleted(&txn, id).await,
    };
    finish(txn, outcome.map(|()| Deleted { deleted: vec![id.to_string()] })).await
}

impl Led {
    /// The files at `at`, to look at. Nothing holds them, so a read may fail if they are deleted.
    pub(crate) async fn read(&self, at: At) -> Result<(Point, Snapshot)> {
        self.settle(at, AfterFlush::CarryOn).await?;
        let view = self.shard.view();
        let read = async {
            let point = sessions::get(&view, at.session).await?.resolve(at.when)?;
            Ok((point, history::snapshot(&view, point).await?))
        };
        self.confirmed(read.await).await
    }

    /// A key is checked before anything else, so a repeat does not depend on the holder.
    pub(super) async fn settle_unless_repeated(&self, keyed: &Keyed, from: At) -> Result<()> {
        match keyed.is_used(&self.shard).await? {
            true => Ok(()),
            false => self.settle(from, AfterFlush::Fork).await,
        }
    }

    pub(super) async fn fork(
        &self,
        txn: &mut Txn,
        from: At,
        count: u32,
        labels: &Labels,
    ) -> Result<(Point, Vec<Session>)> {
        let mut parent = sessions::get(txn, from.session).await?;
        let (from, now) = (parent.resolve(from.when)?, self.node.env.now());
        Ok((from, sessions::fork(txn, &mut parent, from, count, labels, now).await?))
    }

    pub(crate) async fn delete(&self, txn: &mut Txn, mut session: Session) -> Result<()> {
        self.vacate(txn, &mut session).await?;
        sessions::delete(txn, &session).await
    }
}
