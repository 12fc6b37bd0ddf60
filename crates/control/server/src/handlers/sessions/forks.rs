//! Forking, trimming and deleting sessions.

use std::sync::Arc;

use forklog_core::{Error, ErrorCode, Position, Result, SessionId, Snapshot};
use forklog_ledger::keys::{IdempotencyKey, Scope};
use forklog_ledger::sessions::{self, Session};
use forklog_ledger::{Reader, answers, finish, history, leases};
use forklog_log::Txn;
use forklog_protocol::api::{At, Delete, Deleted, Fork, Forked};
use forklog_protocol::api::{Labels, Limits, Point, Startup, Trim, Trimmed};
use forklog_protocol::node::AfterFlush;
use serde::{Deserialize, Serialize};

use crate::handlers::leases::liveness;
use crate::handlers::limits;
use crate::{Routes, ShardLeader};

/// The most rows that a fork makes for each child, beside one for each label, and their usual size.
const CHILD_ROWS: usize = 8;
const SMALL_ROW_BYTES: usize = 64;

pub fn register(routes: &mut Routes) {
    let parent = |it: &Fork| Scope::Session(it.from.session);
    routes.on_keyed(parent, |it| &it.key, |leader, it, _| fork(leader, it));
    routes.on_attempt(|it: &Trim| Scope::Session(it.session), |leader, it, _| trim(leader, it));
    routes.on_attempt(|it: &Delete| Scope::Session(it.session), |leader, it, _| delete(leader, it));
}

/// A fork's outcome, in a few bytes however many children it made.
#[derive(Serialize, Deserialize)]
struct ForkResult {
    position: Position,
    first: u64,
}

/// What the children of a valid fork start with.
pub(crate) struct Inheritance {
    parent: Session,
    from: Point,
    labels: Labels,
    changes: Limits,
    startup: Startup,
}

impl Inheritance {
    pub(crate) async fn of(
        reader: &impl Reader,
        from: At,
        count: u32,
        labels: &Labels,
        changes: &Limits,
        startup: &Startup,
    ) -> Result<Self> {
        let parent = sessions::get(reader, from.session).await?;
        let from = leases::resolve(reader, from).await?;
        let labels = Labels::from_iter(parent.labels.clone().into_iter().chain(labels.clone()));
        limits::check_fork(count, &labels)?;
        let changes = super::defaults::as_stored(changes)?;
        let inherited = forklog_ledger::startup::of(reader, parent.id).await?;
        let startup = super::startup::derive(inherited, startup, count)?;
        Ok(Self { parent, from, labels, changes, startup })
    }
}

async fn fork(leader: Arc<ShardLeader>, call: Fork) -> Result<Forked> {
    limits::check_fork(call.count, &call.labels)?;
    let parent = call.from.session;
    let call_key = IdempotencyKey::new(Scope::Session(parent), &call.key, &call)?;
    // A merge reads its key long before it stores its answer, so no other call may use it between.
    let _flight = leader.in_flight.enter(&call_key).await?;
    leader.settle_unless_repeated(&call_key, call.from).await?;

    let mut txn = leader.begin_on(parent).await?;
    let outcome = async {
        if let Some(first) = call_key.lookup(&txn).await? {
            return Ok(first);
        }
        let (from, children) = leader
            .fork(&mut txn, call.from, call.count, &call.labels, &call.limits, &call.startup)
            .await?;
        let result = ForkResult { position: from.position, first: children[0].id.number };
        call_key.record(&mut txn, &result);
        Ok(result)
    }
    .await;
    let ForkResult { position, first } = finish(txn, outcome).await?;
    let children = (first..).map(|number| SessionId { family: parent.family, number });
    Ok(Forked { parent, position, children: children.take(call.count as usize).collect() })
}

async fn trim(leader: Arc<ShardLeader>, call: Trim) -> Result<Trimmed> {
    let mut txn = leader.begin_on(call.session).await?;
    let outcome = async {
        let mut session = sessions::get(&txn, call.session).await?;
        sessions::trim(&mut txn, &mut session, call.before).await?;
        Ok(Trimmed { session: session.id, oldest: session.oldest })
    }
    .await;
    finish(txn, outcome).await
}

async fn delete(
    leader: Arc<ShardLeader>,
    Delete { session: id, force, labels, prepare }: Delete,
) -> Result<Deleted> {
    limits::check_labels(&labels)?;
    let mut txn = leader.begin_on(id).await?;
    let outcome = async {
        let Some(mut session) = txn.row::<Session>(id).await? else {
            return sessions::check_deleted(&txn, id).await.map(|()| None);
        };
        // The caller chose the session from a listing, and its labels may have changed since.
        if !session.has_labels(&labels) {
            let refusal = Error::not_found(format!("session {id} does not have those labels"));
            return Err(refusal.with_code(ErrorCode::OtherLabels));
        }
        let fenced = session.holder.clone().filter(|_| force).map(|it| (session.lease(), it.host));
        if force {
            leader.end_lease(&mut txn, &mut session).await?;
            fenced.as_ref().inspect(|(lease, _)| leader.holders.places.note_forced_delete(*lease));
        } else {
            leader.vacate(&mut txn, &mut session).await?;
        }
        if !prepare {
            leader.delete_vacant(&mut txn, session).await?;
        }
        Ok(fenced)
    }
    .await;
    let fenced = finish(txn, outcome).await?;
    let deleted = Vec::from_iter((!prepare).then(|| id.to_string()));
    if !prepare {
        leader.holders.places.give_up(id);
    }
    if let Some((lease, host)) = fenced {
        liveness::revoke(leader, lease, host.address).await;
    }
    Ok(Deleted { deleted })
}

impl ShardLeader {
    /// The files at `at`, to look at. Nothing holds them, so a read may fail if they are deleted.
    pub(crate) async fn read(&self, at: At) -> Result<(Point, Snapshot)> {
        self.settle(at, AfterFlush::CarryOn).await?;
        let view = self.shard.view();
        let read = async {
            let point = leases::resolve(&view, at).await?;
            Ok((point, history::snapshot(&view, point).await?))
        };
        self.confirmed(read.await).await
    }

    pub(crate) async fn fork(
        &self,
        txn: &mut Txn,
        from: At,
        count: u32,
        labels: &Labels,
        changes: &Limits,
        startup: &Startup,
    ) -> Result<(Point, Vec<Session>)> {
        let Inheritance { mut parent, from, labels, changes, startup } =
            Inheritance::of(txn, from, count, labels, changes, startup).await?;
        let label_bytes: usize = labels.iter().map(|(name, value)| name.len() + value.len()).sum();
        let rows = CHILD_ROWS + labels.len();
        let bytes = rows * SMALL_ROW_BYTES + label_bytes + startup.bytes();
        txn.reserve(count as usize * rows, count as usize * bytes)?;
        let now = self.node.env.now();
        let children = sessions::fork(txn, &mut parent, from, count, &labels, now).await?;
        let asked = changes.clone().or(&forklog_ledger::limits::of(txn, parent.id).await?.asked);
        let ids = Vec::from_iter(children.iter().map(|child| child.id));
        forklog_ledger::limits::ask(txn, &ids, asked).await?;
        self.check_file_system(txn, ids[0], &changes).await?;
        forklog_ledger::startup::record(txn, ids, startup);
        Ok((from, children))
    }

    pub(crate) async fn delete(&self, txn: &mut Txn, mut session: Session) -> Result<()> {
        self.vacate(txn, &mut session).await?;
        self.delete_vacant(txn, session).await
    }

    async fn delete_vacant(&self, txn: &mut Txn, session: Session) -> Result<()> {
        answers::keep_create(txn, session.id, self.node.env.now()).await?;
        sessions::delete(txn, &session).await
    }
}
