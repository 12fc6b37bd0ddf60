//! The calls between shards by which one family holds another's data.

use std::sync::Arc;

use forklog_core::{FamilyId, Result, Snapshot, UploadId};
use forklog_ledger::finish;
use forklog_ledger::pins::{self, Held, Standing};
use forklog_log::Txn;
use forklog_protocol::api::{At, Point};
use forklog_protocol::call;
use forklog_protocol::node::AfterFlush;
use forklog_tree::{PackWriter, Tree};
use serde::{Deserialize, Serialize};

use crate::soft_state::Work;
use crate::{Routes, ShardLeader};

/// Holds a retained position, after having the holder save if `at` asks for that.
#[derive(Serialize, Deserialize)]
struct HoldAt {
    at: At,
    user: UploadId,
}
call!(HoldAt => Held, "server/hold-at", Binary, Admin, |c| [c.at.session.family]);

/// Holds an ancestor, which need not be retained.
#[derive(Serialize, Deserialize)]
struct HoldPoint {
    point: Point,
    user: UploadId,
}
call!(HoldPoint => Held, "server/hold-point", Binary, Admin, |c| [c.point.session.family]);

/// From a pin's owner to its user.
#[derive(Serialize, Deserialize)]
pub struct AskPin {
    pub owner: FamilyId,
    pub user: UploadId,
}
call!(AskPin => PinReport, "server/ask-pin", Binary, Admin, |c| [c.user.family]);

#[derive(Serialize, Deserialize)]
pub struct PinReport {
    pub standing: Standing,
    /// A family whose sessions depend on the pin.
    pub used_by: Option<FamilyId>,
}

/// From a pin's user, which has committed that it is done, to its owner.
#[derive(Serialize, Deserialize)]
pub struct Unpin {
    pub owner: FamilyId,
    pub user: UploadId,
}
call!(Unpin => (), "server/unpin", Binary, Admin, |c| [c.owner]);

pub fn register(routes: &mut Routes) {
    routes.on_leader(hold_at).on_leader(hold_point).on_leader(ask_pin).on_leader(unpin);
}

impl ShardLeader {
    /// Pins `at`, which is in another family, for `work`, whose opening must be durable.
    pub(crate) async fn hold_at(&self, work: &Work, at: At) -> Result<Held> {
        self.node.call(at.session.shard(), &HoldAt { at, user: work.id }).await
    }

    /// As [`Self::hold_at`], for an ancestor of a point that `work` already holds.
    pub(crate) async fn hold_point(&self, work: &Work, point: Point) -> Result<Held> {
        self.node.call(point.session.shard(), &HoldPoint { point, user: work.id }).await
    }
}

async fn hold_at(leader: Arc<ShardLeader>, HoldAt { at, user }: HoldAt) -> Result<Held> {
    leader.settle(at, AfterFlush::CarryOn).await?;
    let txn = leader.begin_on(at.session).await?;
    match forklog_ledger::leases::resolve(&txn, at).await {
        Ok(point) => pin_point(&leader, txn, point, user).await,
        Err(refusal) => finish(txn, Err(refusal)).await,
    }
}

async fn hold_point(
    leader: Arc<ShardLeader>,
    HoldPoint { point, user }: HoldPoint,
) -> Result<Held> {
    pin_point(&leader, leader.begin_on(point.session).await?, point, user).await
}

/// A pin may last for good and can never be compacted, so any tail is folded first. Otherwise it
/// would keep every file that the tail had removed.
async fn pin_point(
    leader: &ShardLeader,
    mut txn: Txn,
    point: Point,
    user: UploadId,
) -> Result<Held> {
    let work = leader.open_work(&mut txn, point.session.family).await?;
    let mut held = pins::hold(&mut txn, work.id, point).await?;
    if !held.snapshot.tail.is_empty() {
        txn.commit().await?;
        let writer = PackWriter::new(leader.node.chunks.clone(), work.id);
        let root = Tree::open(leader.node.chunks.clone(), &held.snapshot).fold(&writer).await?;
        writer.flush().await?;
        held.snapshot = Snapshot::of_root(root);
        txn = leader.begin_on(point.session).await?;
    }
    pins::pass_on(&mut txn, work.id, user, point, held.snapshot.root).await?;
    finish(txn, Ok(held)).await
}

async fn ask_pin(leader: Arc<ShardLeader>, AskPin { owner, user }: AskPin) -> Result<PinReport> {
    let txn = leader.begin(user.family).await?;
    let standing = pins::standing(&txn, owner, user).await?;
    let used_by = pins::find_user(&leader.shard.view(), owner, user.family).await?;
    finish(txn, Ok(PinReport { standing, used_by })).await
}

async fn unpin(leader: Arc<ShardLeader>, Unpin { owner, user }: Unpin) -> Result<()> {
    let mut txn = leader.begin(owner).await?;
    let outcome = pins::remove(&mut txn, owner, user).await;
    finish(txn, outcome).await
}
