//! Lets a server that is cut off from the members tell them, through the store, which hosts it hears.
//!
//! Its doubts in the roster show that it is alive, and by themselves keep every lease from lapsing.
//! What it writes here only narrows that, so a word that is missing or unreadable costs no lease.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use forklog_core::limits::{HEARTBEAT_INTERVAL, LEASE_TERM};
use forklog_core::retry::retry;
use forklog_core::{Condition, Error, PutOutcome, Result, Version};
use forklog_log::envelope::Envelope;
use forklog_log::glimpse_object;
use futures::future::join;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use super::Cluster;
use crate::Node;

const KEY: &str = "cluster/outsiders";
const ENVELOPE: Envelope = Envelope { noun: "list of outsiders", magic: *b"FLos", version: 2 };
/// How often a word is written, and how long a read of them stands.
const INTERVAL: Duration = Duration::from_secs(1);
const STORE_TIMEOUT: Duration = Duration::from_secs(2);
/// A server that has stood still for longer may have missed heartbeats.
const GAP_MAX: Duration = Duration::from_secs(5);
/// A host is listed for this long after its last heartbeat, and for as long again as it takes to try
/// every member.
const HEARING_LASTS: Duration = Duration::from_secs(30);
/// Doubts move the roster on by up to eight revisions a second, so they date a word without a clock.
const WORD_LASTS_REVISIONS: u64 = 240;
const REVISIONS_KEPT: usize = 32;

#[derive(Serialize, Deserialize)]
pub struct Word {
    /// Of the roster, when this was written.
    revision: u64,
    /// For how long the server had listened. It can rule no host out for longer.
    listened: Duration,
    /// For how long each host had been silent.
    hosts: BTreeMap<String, Duration>,
}

impl Word {
    fn rules_out(&self, host: &str, span: Duration) -> bool {
        self.listened > span && self.hosts.get(host).is_none_or(|silence| *silence >= span)
    }
}

/// By the names of their servers.
pub type Words = BTreeMap<String, Word>;

/// What outsiders were last found to have written.
#[derive(Default)]
pub struct Reading {
    at: Option<Instant>,
    words: Words,
    /// Moments at which the roster was no newer than this, oldest first.
    revisions: VecDeque<(Instant, u64)>,
}

impl Reading {
    /// A moment after which every word was written.
    fn written_after(&self) -> Option<Instant> {
        let oldest = self.words.values().map(|word| word.revision).min()?;
        self.revisions.iter().rfind(|(_, revision)| *revision < oldest).map(|(at, _)| *at)
    }
}

pub async fn tell_members(node: Arc<Node>) {
    let (cluster, mut listening_since) = (&node.cluster, Instant::now());
    let mut last_round = listening_since;
    loop {
        sleep(INTERVAL).await;
        let (roster, now) = (cluster.roster(), Instant::now());
        let is_cut_off = cluster.detector.lock().is_cut_off_outsider(&roster);
        if now - std::mem::replace(&mut last_round, now) > GAP_MAX || !is_cut_off {
            listening_since = now;
        }
        if is_cut_off {
            // Members date a word by its revision, so nothing in it may be older than that.
            let word = || Word {
                revision: cluster.roster().revision,
                listened: now - listening_since,
                hosts: node.hosts.silences_within(cluster.hearing_span()),
            };
            let write = retry(STORE_TIMEOUT, || cluster.write_word(word));
            let _ = timeout(STORE_TIMEOUT, write).await;
        }
    }
}

impl Cluster {
    fn hearing_span(&self) -> Duration {
        HEARING_LASTS + HEARTBEAT_INTERVAL * self.roster().members.len() as u32
    }

    /// Whether a host that is silent here may be heard by a server that this one cannot reach.
    ///
    /// One whose port `is_vacant` is ruled out once no server has heard it for a lease's term. Any
    /// other is given time to find an outsider although every server is slow.
    pub async fn may_be_heard_elsewhere(
        &self,
        host: &str,
        silence: Duration,
        is_vacant: bool,
    ) -> bool {
        let asked = Instant::now();
        let doubts_since = {
            let detector = self.detector.lock();
            if detector.has_just_lost_peers() {
                return true;
            }
            detector.doubts_since()
        };
        let Some(doubts_since) = doubts_since else { return false };
        let span = self.hearing_span();
        if silence <= span && !is_vacant {
            return true;
        }
        let mut reading = self.outsiders.lock().await;
        if reading.at.is_none_or(|at| at.elapsed() > INTERVAL) {
            let began = Instant::now();
            let (words, roster) =
                join(self.read_words(), timeout(STORE_TIMEOUT, self.read())).await;
            if let Ok(Ok(Some((roster, _)))) = roster {
                if reading.revisions.len() == REVISIONS_KEPT {
                    reading.revisions.pop_front();
                }
                reading.revisions.push_back((began, roster.revision));
            }
            (reading.at, reading.words) = (Some(Instant::now()), words.unwrap_or_default().0);
        }
        let all_rule_out = |span| reading.words.values().all(|word| word.rules_out(host, span));
        let covers_a_term =
            |written: Instant| silence.saturating_sub(asked - written) >= LEASE_TERM;
        let is_dead = is_vacant
            && reading.written_after().is_some_and(covers_a_term)
            && all_rule_out(LEASE_TERM);
        // The outsider that raises the doubts may have written no word yet.
        reading.words.values().all(|word| word.revision < doubts_since)
            || !(is_dead || silence > span && all_rule_out(span))
    }

    /// Leaves out those of servers that have stopped writing.
    async fn read_words(&self) -> Result<(Words, Option<Version>)> {
        let open = |bytes: &[u8]| match ENVELOPE.version_of(bytes) {
            Some(1) => ENVELOPE.open(bytes).map(|()| Words::new()),
            _ => ENVELOPE.open(bytes),
        };
        let (words, version) =
            glimpse_object(&*self.store, KEY, STORE_TIMEOUT, open).await?.unzip();
        let (mut words, revision) = (words.unwrap_or_default(), self.roster().revision);
        words.retain(|_, word| word.revision.abs_diff(revision) <= WORD_LASTS_REVISIONS);
        Ok((words, version))
    }

    async fn write_word(&self, word: impl FnOnce() -> Word) -> Result<()> {
        let (mut words, version) = self.read_words().await?;
        words.insert(self.name.clone(), word());
        let condition = version.map_or(Condition::Absent, Condition::Matches);
        match self.store.put(KEY, ENVELOPE.seal(&words), condition).await? {
            PutOutcome::Stored(_) => Ok(()),
            PutOutcome::Refused => Err(Error::unavailable("another outsider has just written")),
        }
    }
}
