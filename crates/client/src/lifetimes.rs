//! Keeping mounts alive, and deleting sessions by their labels.

use std::time::Duration;

use forklog_core::{Error, LeaseId, Result, SessionId};
use forklog_protocol::api::{Delete, Labels, ListSessions, Renew, Renewed, SessionInfo};
use futures::{StreamExt, TryStreamExt, stream};

use crate::Client;

/// Two renewals in a row may be lost or late.
const RENEWALS_PER_TTL: u32 = 3;
/// Enough for many deletions to share each commit.
const DELETES_AT_ONCE: usize = 384;

impl Client {
    pub async fn renew(&self, lease: LeaseId) -> Result<Renewed> {
        self.call(&Renew { lease }).await
    }

    /// Renews a lease whose time to live is `ttl`, until this is dropped. Ends only if the lease has.
    pub async fn keep_alive(&self, lease: LeaseId, ttl: Duration) -> Error {
        loop {
            let (renewed, ()) =
                tokio::join!(biased; self.renew(lease), tokio::time::sleep(ttl / RENEWALS_PER_TTL));
            match renewed {
                Err(error) if !error.is_retryable() => return error,
                _ => {}
            }
        }
    }

    /// Deletes every session that has all of `labels`, forks that are made meanwhile included.
    /// Without `force` it is `Held`, and deletes none, if one of them is mounted when it begins.
    pub async fn delete_labelled(&self, labels: &Labels, force: bool) -> Result<Vec<SessionId>> {
        if labels.is_empty() {
            return Err(Error::invalid("every session has all of no labels; give one at least"));
        }
        let mut deleted = Vec::new();
        loop {
            let found = self.labelled(labels).await?;
            if found.is_empty() {
                return Ok(deleted);
            }
            let held = |it: &SessionInfo| it.holder.clone().filter(|holder| holder.live && !force);
            if let Some(holder) = found.iter().find_map(held) {
                let session = holder.lease.session;
                return Err(Error::held(format!(
                    "session {session} is mounted on {}",
                    holder.host
                ))
                .with_hint("--force ends the leases first"));
            }
            let ids = Vec::from_iter(found.iter().map(|info| info.session));
            let delete = |session| async move { self.call(&Delete { session, force }).await };
            let deletes = stream::iter(ids.clone()).map(delete).buffered(DELETES_AT_ONCE);
            deletes.try_for_each(|_| async { Ok(()) }).await?;
            deleted.extend(ids);
        }
    }

    async fn labelled(&self, labels: &Labels) -> Result<Vec<SessionInfo>> {
        let mut call = ListSessions { labels: labels.clone(), ..ListSessions::default() };
        let mut sessions = Vec::new();
        loop {
            let page = self.call(&call).await?;
            sessions.extend(page.sessions);
            call.after = page.next;
            if call.after.is_none() {
                return Ok(sessions);
            }
        }
    }
}
