//! Keeping mounts alive, and deleting sessions by their labels.

use std::time::Duration;

use forklog_core::{Error, ErrorCode, ErrorKind, LeaseId, Result, SessionId};
use forklog_protocol::api::{Delete, Labels, ListSessions, Renew, Renewed, SessionInfo};
use futures::StreamExt;
use futures::stream::FuturesOrdered;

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
                Err(error) if matches!(error.kind, ErrorKind::Fenced | ErrorKind::NotFound) => {
                    return error;
                }
                _ => {}
            }
        }
    }

    /// Deletes every session that has all of `labels`, forks that are made meanwhile included.
    /// Without `force` it is `Held`, and deletes none, if one of them is mounted when it begins. A
    /// refusal that comes after the first deletion is `Unavailable`.
    pub async fn delete_labelled(&self, labels: &Labels, force: bool) -> Result<Vec<SessionId>> {
        if labels.is_empty() {
            return Err(Error::invalid("every session has all of no labels; give one at least"));
        }
        let mut deleted = Vec::new();
        match self.delete_until_none(labels, force, &mut deleted).await {
            Ok(()) => Ok(deleted),
            Err(error) => Err(stopped_after(deleted.len(), error)),
        }
    }

    async fn delete_until_none(
        &self,
        labels: &Labels,
        force: bool,
        deleted: &mut Vec<SessionId>,
    ) -> Result<()> {
        loop {
            let mut found = self.labelled(labels).await?;
            if found.is_empty() {
                return Ok(());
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
            // A host that shows as lapsed may yet wake and refuse, so every such lease is ended before
            // anything is deleted.
            let prepare = !force && found.iter().any(|it| it.holder.is_some());
            if prepare {
                found.retain(|it| it.holder.is_some());
            }
            let delete = |&SessionInfo { session, .. }| async move {
                match self.call(&Delete { session, force, labels: labels.clone(), prepare }).await {
                    Err(error) if error.is(ErrorCode::OtherLabels) => Ok(None),
                    answer => answer.map(|_| (!prepare).then_some(session)),
                }
            };
            let mut answers = Vec::new();
            let outcome = delete_each(&found, delete, &mut answers).await;
            deleted.extend(answers.into_iter().flatten());
            outcome?;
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

/// Runs many deletions at once, and adds their results to `deleted` in order. After an error it
/// begins no more, but waits for those that have begun, so that none happens unseen.
pub async fn delete_each<'a, I, T, F: Future<Output = Result<T>>>(
    items: &'a [I],
    mut delete: impl FnMut(&'a I) -> F,
    deleted: &mut Vec<T>,
) -> Result<()> {
    let (mut waiting, mut running, mut outcome) = (items.iter(), FuturesOrdered::new(), Ok(()));
    loop {
        let room = if outcome.is_ok() { DELETES_AT_ONCE - running.len() } else { 0 };
        for item in waiting.by_ref().take(room) {
            running.push_back(delete(item));
        }
        match running.next().await {
            Some(Ok(done)) => deleted.push(done),
            // A deletion whose outcome is unknown outweighs any refusal.
            Some(Err(error)) if outcome.is_ok() || error.is_retryable() => outcome = Err(error),
            Some(Err(_)) => {}
            None => return outcome,
        }
    }
}

/// The error of a request that had made `count` deletions. A refusal would say that nothing changed.
pub fn stopped_after(count: usize, error: Error) -> Error {
    if count == 0 {
        return error;
    }
    Error::unavailable(format!("{count} were deleted, and then: {error}"))
        .with_hint(error.hint.unwrap_or_else(|| "run it again for the rest".into()))
}
