//! How far a session's leases have got with the ids of their background commands.
//!
//! Callers name such a command by its id alone, so the next lease must not start from 1 again.

use std::num::NonZeroU32;

use forklog_core::{Result, SessionId};
use forklog_log::Txn;
use serde::{Deserialize, Serialize};

use crate::{Reader, Writer};

/// A session that has had no such command has no row, and nor has a new fork.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LastPid(NonZeroU32);

pub async fn last(from: &impl Reader, session: SessionId) -> Result<Option<NonZeroU32>> {
    Ok(from.row::<LastPid>(session).await?.map(|it| it.0))
}

pub fn record(txn: &mut Txn, session: SessionId, last: NonZeroU32) {
    txn.set(session, &LastPid(last));
}
