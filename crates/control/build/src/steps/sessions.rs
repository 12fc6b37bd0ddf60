//! The sessions in which a build runs its commands.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use forklog_client::Client;
use forklog_core::{Error, LeaseId, Result, SessionId};
use forklog_protocol::api::{BuildEventKind, Create, Delete, Fsync, Labels, ListSessions, Wait};
use forklog_protocol::api::{Limits, Resume, Show};
use forklog_server::BaseFiles;
use parking_lot::Mutex;
use tokio::task::JoinSet;

use crate::Digest;
use crate::builder::Builder;

const LABEL: &str = "forklog-build";
/// If the server dies, this ends the command.
pub const TTL: Duration = Duration::from_secs(60);

pub struct Sessions {
    labels: Labels,
    /// It is `None` until a session is asked for.
    deletions: Mutex<Option<JoinSet<()>>>,
    has_sweep_failed: AtomicBool,
}

impl Sessions {
    pub fn of_build(id: Digest) -> Self {
        let labels = Labels::from([(LABEL.into(), blake3::Hash::from(id).to_hex()[..32].into())]);
        Self { labels, deletions: Mutex::default(), has_sweep_failed: false.into() }
    }

    /// Says whether this run has asked for any session.
    pub async fn finish_deleting(&self) -> bool {
        let Some(deletions) = self.deletions.lock().take() else { return false };
        deletions.join_all().await;
        true
    }

    /// Deletes those whose ids were lost, with a server or with the answer to their `create`.
    pub async fn sweep(&self, builder: &Builder<'_>) {
        let outcome = self.try_to_sweep(builder).await;
        self.has_sweep_failed.store(outcome.is_err(), Relaxed);
        if let Err(error) = outcome {
            tracing::warn!(%error, "a build may have left sessions behind");
        }
    }

    pub fn may_be_left(&self) -> bool {
        self.has_sweep_failed.load(Relaxed)
    }

    async fn try_to_sweep(&self, builder: &Builder<'_>) -> Result<()> {
        let mut list = ListSessions { labels: self.labels.clone(), ..ListSessions::default() };
        loop {
            let page = builder.client.call(&list).await?;
            // Only now is it sure that none of them is a later leader's.
            builder.bases.confirm().await?;
            // A fork has the label too, but it is whoever forked that made it.
            for made in page.sessions.iter().filter(|it| it.parent.is_none()) {
                builder.client.call(&Delete::by_id(made.session, true)).await?;
            }
            list.after = page.next;
            if list.after.is_none() {
                return Ok(());
            }
        }
    }
}

async fn delete(client: Client, session: SessionId) {
    if let Err(error) = client.call(&Delete::by_id(session, true)).await {
        tracing::warn!(%error, %session, "a build could not delete its session");
    }
}

/// It is deleted however its step ends, while the next step goes ahead.
pub struct Session<'a> {
    pub id: SessionId,
    builder: &'a Builder<'a>,
}

impl<'a> Session<'a> {
    pub async fn create(builder: &'a Builder<'a>, base: &BaseFiles) -> Result<Self> {
        // Nobody needs a step's path, and in a sealed session not even `syncfs` waits for the store.
        let sealed = Limits { sealed: Some(true), ..Limits::default() };
        let (labels, limits) = (builder.sessions.labels.clone(), builder.limits().or(&sealed));
        let create = Create { labels, limits, ..Client::create_call(base.id) };
        builder.sessions.deletions.lock().get_or_insert_default();
        Ok(Self { id: builder.client.call(&create).await?.session, builder })
    }

    /// In a full cluster it waits its turn, for as long as the build's caller does.
    pub async fn mount(&self) -> Result<LeaseId> {
        let resume = Resume {
            // A step that loses its host starts afresh, so even in an open session no `fsync` is worth a wait.
            fsync: Fsync::Background,
            // A trial may be waiting for its verifier's image. A step waits for no other lease, so it
            // always gives a kept place back.
            wait: Some(Wait { for_running_trial: true, ..Wait::default() }),
            ttl_ms: Some(TTL.as_millis() as u64),
            host_timeout_ms: None,
            ..Client::resume_call(self.id, Some("any"))
        };
        let mut has_told = false;
        let goes_on = |queued: &Error| {
            if !std::mem::replace(&mut has_told, true) {
                self.builder.go_on();
                self.builder.tell(BuildEventKind::Note, format!("waiting: {}", queued.message));
            }
            true
        };
        Ok(self.builder.client.resume_in_turn(&resume, goes_on).await?.lease)
    }

    pub async fn limits(&self) -> Result<Limits> {
        Ok(self.builder.client.call(&Show { session: self.id }).await?.limits)
    }
}

impl Drop for Session<'_> {
    fn drop(&mut self) {
        let deletions = &mut *self.builder.sessions.deletions.lock();
        let deletions = deletions.get_or_insert_default();
        while deletions.try_join_next().is_some() {}
        deletions.spawn(delete(self.builder.client.clone(), self.id));
    }
}
