//! Why each lease ended. Most are paused, which [`leases::released`] shows, and those have no row.

use forklog_core::{EndCause, LeaseId, Result};
use forklog_log::Txn;
use forklog_protocol::api::LeftBehind;
use serde::{Deserialize, Serialize};

use crate::sessions::Session;
use crate::{Reader, Writer, leases};

/// These are stored by their order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Cause {
    Expired,
    Drained,
    TakenOver,
    HostLost,
    Failed,
    /// Nobody was given its mount, so a repeat of its key may acquire another.
    NeverMounted,
    RolledBack,
    /// Only a pause that has made a survey has a row.
    Paused,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Ending {
    cause: Cause,
    host: String,
    #[serde(with = "crate::stored::added")]
    left_behind: Option<StoredLeftBehind>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct StoredLeftBehind {
    processes: Vec<String>,
    services: Vec<String>,
    files: Vec<String>,
    interrupted: Option<String>,
    commands: u64,
}

/// Call it before the lease ends. It does nothing if nobody holds the session.
pub fn record(txn: &mut Txn, session: &Session, cause: Cause) {
    record_with(txn, session, cause, None);
}

/// As [`record`], with what the host found as it paused the lease.
pub fn record_with(txn: &mut Txn, session: &Session, cause: Cause, found: Option<LeftBehind>) {
    let left_behind =
        found.map(|LeftBehind { processes, services, files, interrupted, commands }| {
            StoredLeftBehind { processes, services, files, interrupted, commands }
        });
    if let Some(holder) = &session.holder {
        txn.set(session.lease(), &Ending { cause, host: holder.host.name.clone(), left_behind });
    }
}

pub async fn left_behind(from: &impl Reader, lease: LeaseId) -> Result<Option<LeftBehind>> {
    let stored = from.row::<Ending>(lease).await?.and_then(|it| it.left_behind);
    Ok(stored.map(|StoredLeftBehind { processes, services, files, interrupted, commands }| {
        LeftBehind { processes, services, files, interrupted, commands }
    }))
}

pub async fn was_never_mounted(from: &impl Reader, lease: LeaseId) -> Result<bool> {
    Ok(from.row::<Ending>(lease).await?.is_some_and(|it| it.cause == Cause::NeverMounted))
}

/// Whether the lease has ended in a way that lets its session keep its place for a move.
pub async fn keeps_place(from: &impl Reader, lease: LeaseId) -> Result<bool> {
    let cause = from.row::<Ending>(lease).await?.map(|it| it.cause);
    Ok(matches!(cause, Some(Cause::Drained | Cause::HostLost | Cause::RolledBack)))
}

/// Keeps the key of a lease that has ended from acquiring another, before it is answered `Fenced`.
pub async fn make_final(txn: &mut Txn, lease: LeaseId) -> Result<()> {
    if let Some(ending @ Ending { cause: Cause::NeverMounted, .. }) = txn.row(lease).await? {
        txn.set(lease, &Ending { cause: Cause::Failed, ..ending });
    }
    Ok(())
}

/// Why a lease ended, and the name of its host. Before format 4 neither was stored.
pub async fn of(from: &impl Reader, lease: LeaseId) -> Result<(Option<EndCause>, Option<String>)> {
    // The other rows of a deleted session go at any time, and the answer should not change then.
    if from.row::<Session>(lease.session).await?.is_none() {
        return Ok((Some(EndCause::Deleted), None));
    }
    let Some(Ending { cause, host, .. }) = from.row(lease).await? else {
        return Ok((leases::released(from, lease).await?.map(|_| EndCause::Paused), None));
    };
    Ok((Some(cause.into()), Some(host)))
}

/// As [`of`], but `None` for a lease that is current, and the same after its session is deleted for as
/// long as the rows last. The host of a paused lease has an empty name.
pub async fn as_recorded(from: &impl Reader, lease: LeaseId) -> Result<Option<(EndCause, String)>> {
    Ok(match from.row(lease).await? {
        Some(Ending { cause, host, .. }) => Some((cause.into(), host)),
        None => leases::released(from, lease).await?.map(|_| (EndCause::Paused, String::new())),
    })
}

impl From<Cause> for EndCause {
    fn from(cause: Cause) -> Self {
        match cause {
            Cause::Paused => Self::Paused,
            Cause::Expired => Self::Expired,
            Cause::Drained => Self::Drained,
            Cause::TakenOver => Self::TakenOver,
            Cause::HostLost => Self::HostLost,
            Cause::RolledBack => Self::RolledBack,
            Cause::Failed | Cause::NeverMounted => Self::Failed,
        }
    }
}
