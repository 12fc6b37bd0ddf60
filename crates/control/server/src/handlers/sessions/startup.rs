//! How a new session's commands will start, and what its host is told of that.

use forklog_core::{Error, Position, Result, SessionId};
use forklog_ledger::sessions::Session;
use forklog_ledger::{Reader, process_ids, startup};
use forklog_protocol::api::Startup;
use forklog_protocol::node::SessionStart;

/// Keeps the largest fork from delaying the other calls in its commit.
const FORK_BYTES_MAX: usize = 4 << 20;

/// What each of `count` new sessions is to record.
pub fn derive(inherited: Startup, changes: &Startup, count: u32) -> Result<Startup> {
    changes.check()?;
    let startup = inherited.changed_by(changes);
    startup.check_to_record()?;
    if count as usize * startup.bytes() > FORK_BYTES_MAX {
        return Err(Error::invalid(format!(
            "these variables and services are too large for {count} children"
        ))
        .with_hint("fork in several calls"));
    }
    Ok(startup)
}

pub async fn for_host(from: &impl Reader, session: SessionId) -> Result<SessionStart> {
    let startup = startup::of(from, session).await?;
    let is_first = !startup.services.is_empty()
        && from.row::<Session>(session).await?.is_some_and(|it| it.head == Position(0));
    Ok(SessionStart { startup, is_first, last_pid: process_ids::last(from, session).await? })
}
