//! Opens the streams of one transfer, through whichever server can, and decides when to give up.

use std::time::Duration;

use forklog_core::flow::Backoff;
use forklog_core::{Error, ErrorKind, Result};
use forklog_protocol::api::{Channel, ChannelQuery};
use forklog_protocol::stream::Stream;
use tokio::time::{Instant, sleep, timeout};

use crate::Client;

/// A frozen server looks like a host that is busy. So a stream that is silent for this long is replaced,
/// which loses nothing, and each that follows gets twice the time, until one has enough.
const FIRST_PATIENCE: Duration = Duration::from_secs(4);

pub struct Reconnects {
    client: Client,
    channel: Channel,
    query: String,
    /// It counts from the server that answered last.
    server: usize,
    pub patience: Duration,
    failing: Option<(Instant, Backoff)>,
    /// Whether the last try at a stream was let in.
    was_opened: bool,
}

/// Why a stream was given up.
pub enum Break {
    Silent,
    Failed(Error),
}

impl From<Error> for Break {
    fn from(error: Error) -> Self {
        Self::Failed(error)
    }
}

pub async fn unless_silent<T>(
    patience: Duration,
    work: impl Future<Output = Result<T>>,
) -> Result<T, Break> {
    Ok(timeout(patience, work).await.map_err(|_| Break::Silent)??)
}

impl Reconnects {
    pub fn new(client: &Client, channel: Channel, query: &ChannelQuery) -> Self {
        let (client, query) = (client.clone(), query.query());
        let patience = FIRST_PATIENCE;
        Self { client, channel, query, server: 0, patience, failing: None, was_opened: false }
    }

    pub async fn open(&mut self) -> Result<Stream, Break> {
        let (servers, began) = (self.client.servers.addresses(), Instant::now());
        let to = &servers[self.server % servers.len()];
        let opening = self.client.servers.net().0.open(to, self.channel.name(), &self.query);
        let opened = unless_silent(self.patience, opening).await;
        self.was_opened = opened.is_ok();
        // No work is done before a stream opens, so silence here is waiting.
        if let Err(Break::Silent) = opened {
            self.failing.get_or_insert((began, Backoff::default()));
            self.patience *= 2;
            return Err(Error::unavailable(format!("no answer from {to}")).into());
        }
        opened
    }

    /// Call it when bytes have moved.
    pub fn note_progress(&mut self) {
        (self.patience, self.failing) = (FIRST_PATIENCE, None);
    }

    /// Returns once another stream may be tried. The timeout counts from the first failure in a row.
    pub async fn recover(&mut self, cause: Break) -> Result<()> {
        self.server += 1;
        let Break::Failed(error) = cause else {
            self.patience *= 2;
            return Ok(());
        };
        let (since, backoff) = self.failing.get_or_insert((Instant::now(), Backoff::default()));
        // A stream lasts only as long as the token that opened it, and the next shows the newest.
        let has_lapsed = error.kind == ErrorKind::Denied && self.was_opened;
        if !(error.is_retryable() || has_lapsed) || since.elapsed() >= self.client.timeout {
            return Err(error);
        }
        sleep(backoff.next_pause(None)).await;
        Ok(())
    }
}
