//! An index of the current leases, from which a new leader counts them without hearing their hosts.
//!
//! It also has the ended leases whose places are kept for a move. It lacks the leases that an earlier
//! release granted, and those that were silent for long.

use forklog_core::{FamilyId, LeaseId, Result, SessionId};
use forklog_log::{Shard, Txn};
use serde::{Deserialize, Deserializer, Serialize};

use crate::families::Trailing;
use crate::layout::{FAMILIES, Key, PLACES, Parts, SESSIONS};
use crate::sessions::Session;
use crate::{Reader, Row, Writer, endings};

const ROWS_AT_ONCE: usize = 1024;

/// What a lease does for its trial. These are stored by their order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    #[default]
    Start,
    /// Earlier releases gave it to a start that had asked for more headroom than the cluster keeps.
    WideStart,
    Continuation,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placed {
    pub lease: LeaseId,
    pub role: Role,
    #[serde(deserialize_with = "trailing")]
    pub binding: Option<Binding>,
    /// The number of the session that the lease's own was forked from.
    #[serde(deserialize_with = "trailing")]
    pub parent: Option<u64>,
    /// The lease has ended, and its session may still move with its place.
    #[serde(with = "crate::stored::added")]
    pub is_kept: bool,
    /// It is `None` for a verifier of another family, and in the rows of earlier releases.
    #[serde(with = "crate::stored::added")]
    pub trial: Option<Trial>,
}

/// The trial that a lease belongs to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trial {
    /// It tells the trials of a family apart. The leases that one call starts are one trial.
    pub id: u64,
    /// The number of the session that was the start from which the lease descends.
    pub origin: u64,
    pub headroom: u32,
}

/// Where a lease is that was granted to a waiting call which only some hosts could take.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Binding {
    /// The hash of the host's name.
    pub host: u64,
    /// Only earlier releases set it. [`Trial::headroom`] has taken its place.
    pub is_wide: bool,
}

fn trailing<'de, D: Deserializer<'de>, T: Deserialize<'de>>(
    from: D,
) -> Result<Option<T>, D::Error> {
    Ok(Trailing::<Option<T>>::deserialize(from)?.0.flatten())
}

pub fn record(txn: &mut Txn, placed: &Placed) {
    txn.set(placed.lease.session, placed);
}

/// Call it as a lease ends, once its cause is recorded.
pub(crate) async fn note_end(txn: &mut Txn, lease: LeaseId) -> Result<()> {
    if endings::keeps_place(txn, lease).await?
        && let Some(placed) = txn.row::<Placed>(lease.session).await?
    {
        record(txn, &Placed { is_kept: true, ..placed });
    } else {
        txn.unset::<Placed>(lease.session);
    }
    Ok(())
}

/// Takes out a lease whose place is no longer counted.
pub async fn forget(txn: &mut Txn, lease: LeaseId) -> Result<()> {
    if txn.row::<Placed>(lease.session).await?.is_some_and(|it| it.lease == lease) {
        txn.unset::<Placed>(lease.session);
    }
    Ok(())
}

/// Adds to `found` what the index would have, from the sessions' own rows. It reads them one by one, in
/// order and through no index, so that it gets all that lie before a damaged leaf.
pub async fn rebuild(shard: &Shard, found: &mut Vec<Placed>) -> Result<()> {
    let mut rest = Key::new(FAMILIES).range();
    while let Some((key, value)) = shard.scan(rest.clone(), 1).await?.pop() {
        let mut parts = Parts(&key[1..]);
        let family = FamilyId { shard: shard.id(), number: parts.number()? };
        rest.start = match parts.tag()? {
            SESSIONS => {
                let id = SessionId { family, number: parts.number()? };
                let session = (*key == *Session::key(id)).then(|| Session::decode(&value));
                if let Some(held) = session.transpose()?.filter(|it| it.holder.is_some()) {
                    let (lease, role) = (held.lease(), Role::Start);
                    let (binding, parent, trial) = (None, None, None);
                    found.push(Placed { lease, role, binding, parent, is_kept: false, trial });
                }
                Key::of_session(id).range().end
            }
            tag => Key::of_family(family).tag(tag).range().end,
        };
    }
    Ok(())
}

pub async fn all(from: &impl Reader) -> Result<Vec<Placed>> {
    let mut all = Vec::<Placed>::new();
    loop {
        let last = all.last().map(|it| Placed::key(it.lease.session));
        let page = from.rows::<Placed>(Key::new(PLACES).range_after(last), ROWS_AT_ONCE).await?;
        all.extend(&page);
        if page.len() < ROWS_AT_ONCE {
            return Ok(all);
        }
    }
}
