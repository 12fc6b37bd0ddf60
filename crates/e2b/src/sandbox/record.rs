//! How a sandbox is kept in its session: in a few labels beside its metadata, and in one variable.
//!
//! The phase and the deadline have a label each, so that a queued resume outlasts a change of the deadline.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use forklog_client::latest;
use forklog_core::{Epoch, LeaseId, SessionId};
use forklog_protocol::api::{At, Condition, Labels, SessionInfo};
use serde::{Deserialize, Serialize};

use super::machine::{AutoPause, End, Phase};
use crate::front::Front;
use crate::http::now_ms;
use crate::refusal::{Refusal, Result};

/// Its value is `sandbox` or `snapshot`.
pub const KIND: &str = "e2b";
/// It is the same for the sandboxes of one request, and makes their ids hard to guess.
pub const SEED: &str = "e2b.seed";
pub const INFO: &str = "e2b.info";
pub const END: &str = "e2b.end";
const PHASE: &str = "e2b.pause";
/// A sandbox has it if some of its metadata is in its settings, for want of room in its labels.
pub const MORE: &str = "e2b.more";
/// Either [`TOLD`] and how many milliseconds of its stalls a caller has heard of, or when a failure broke off one of
/// its downloads.
const HARM: &str = "e2b.harm";
const TOLD: &str = "told ";
/// It stands there instead while a failure that no host has counted is untold.
const STALLED: &str = "stalled";
const OWN_LABELS: [&str; 7] = [KIND, SEED, INFO, END, PHASE, MORE, HARM];
/// An SDK asks why a download broke off as soon as it has read that far.
const BREAK_SPAN_MS: u64 = 30_000;
/// A session has 16 labels, of 1,024 bytes in all. These leave room for the sandbox's own.
const METADATA_MAX: usize = 9;
const METADATA_BYTES_MAX: usize = 440;
const TEMPLATE_BYTES_MAX: usize = 128;
/// The metadata by which a caller accepts that only files are kept.
pub const DROP_PROCESSES: &str = "forklog.drop_processes";
/// A queued fork's deadline is put off by its wait, which is known only to the second.
const CLOCK_SLACK_MS: u64 = 1000;
const WOKEN_SECONDS_MIN: u32 = 300;

/// A session's id with `x` for `-`, which a host's name needs to set the port apart, and then a tag.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SandboxId {
    pub session: SessionId,
    tag: u128,
}

impl SandboxId {
    pub fn new(session: SessionId, seed: &str) -> Self {
        let hash = blake3::hash(format!("{seed} {session}").as_bytes());
        let tag = u128::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash is longer"));
        Self { session, tag: tag >> 48 }
    }

    pub fn missing(&self) -> Refusal {
        Refusal::not_found(format!("sandbox {self} does not exist"))
    }
}

impl fmt::Display for SandboxId {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{}x{:020x}", self.session.to_string().replace('-', "x"), self.tag)
    }
}

impl FromStr for SandboxId {
    type Err = Refusal;

    fn from_str(text: &str) -> Result<Self> {
        let parse = || {
            let (session, tag) = text.rsplit_once('x')?;
            let session = session.replace('x', "-").parse().ok()?;
            Some(Self { session, tag: u128::from_str_radix(tag, 16).ok()? })
        };
        parse().ok_or_else(|| Refusal::not_found(format!("sandbox {text:?} does not exist")))
    }
}

/// What never changes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Info {
    pub template: String,
    /// In milliseconds since 1970, as all its times are.
    pub started: u64,
    /// A fork that `forklog fork` makes inherits the labels, and is told from a sandbox by this.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub parent: Option<SessionId>,
    /// Without it, the sandbox is killed at its deadline.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub pause: Option<AutoPause>,
    /// Whether a request for one of its ports, files or processes resumes it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub wakes: bool,
    /// The timeout with which it was made. Fronts before 0.9 did not record it.
    #[serde(default)]
    pub seconds: u32,
    /// Whether its ports need a token.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub private: bool,
}

impl Info {
    /// For how many seconds a request wakes it. E2B gives it its first timeout, but no less than five minutes.
    pub fn woken_seconds(&self) -> Option<u32> {
        self.wakes.then_some(self.seconds.max(WOKEN_SECONDS_MIN))
    }
}

#[derive(Clone, Debug, Deserialize)]
#[serde(untagged)]
enum StoredPhase {
    Phase(Phase),
    /// Fronts before 0.9 kept only a note of the last pause, which counts until the next lease.
    Note(Option<PauseNote>),
}

#[derive(Clone, Debug, Deserialize)]
struct PauseNote {
    epoch: Epoch,
    full: bool,
    lost: Option<String>,
}

#[derive(Clone, Debug)]
pub struct Record {
    pub id: SandboxId,
    pub info: Info,
    pub end: End,
    pub session: SessionInfo,
    /// Its current lease, or else the last that a host has mounted.
    pub lease: LeaseId,
    phase: StoredPhase,
}

impl Record {
    /// `None` if the session is no sandbox.
    pub fn of(session: SessionInfo) -> Option<Self> {
        let label = |name| session.labels.get(name);
        let info: Info = serde_json::from_str(label(INFO)?).ok()?;
        let mut end: End = serde_json::from_str(label(END)?).ok()?;
        if std::mem::take(&mut end.floats) {
            end.at += (session.created as u64 * 1000).saturating_sub(info.started + CLOCK_SLACK_MS);
        }
        let is_own =
            label(KIND)? == "sandbox" && info.parent == session.parent.map(|it| it.session);
        let id = SandboxId::new(session.session, label(SEED)?);
        let phase = serde_json::from_str(label(PHASE)?).ok()?;
        let lease = LeaseId { session: session.session, epoch: session.epoch };
        is_own.then_some(Self { id, info, end, session, lease, phase })
    }

    /// Those of a new sandbox, beside its metadata.
    pub fn labels(seed: &str, info: &Info, phase: &Phase, end: &End) -> Labels {
        let template =
            info.template[..info.template.floor_char_boundary(TEMPLATE_BYTES_MAX)].into();
        let info = json(&Info { template, ..info.clone() });
        let own = [(KIND, "sandbox"), (SEED, seed), (INFO, &info)];
        own.into_iter()
            .map(|(name, value)| (name.into(), value.into()))
            .chain(Self::changes(Some(phase), Some(end)))
            // A fork inherits its parent's labels, but none of its stalls.
            .chain(Self::told_labels(Duration::ZERO))
            .collect()
    }

    pub fn changes(phase: Option<&Phase>, end: Option<&End>) -> Labels {
        let labels = [(PHASE, phase.map(json)), (END, end.map(json))];
        labels.into_iter().filter_map(|(name, value)| Some((name.into(), value?))).collect()
    }

    /// Takes in [`Self::changes`] that the cluster has confirmed.
    pub fn change(&mut self, phase: Option<&Phase>, end: Option<&End>) {
        self.session.labels.extend(Self::changes(phase, end));
        self.end = end.copied().unwrap_or(self.end);
        if let Some(phase) = phase {
            self.phase = StoredPhase::Phase(phase.clone());
        }
    }

    /// The labels of every sandbox that has all of `metadata` in its labels, if there can be one.
    pub fn query(metadata: &Labels) -> Option<Labels> {
        let (mut labels, rest) = Self::split_metadata(metadata.clone()).ok()?;
        labels.insert(KIND.into(), "sandbox".into());
        rest.is_empty().then_some(labels)
    }

    /// Gives the labels for as much of a new sandbox's metadata as they can hold, and the rest.
    pub fn split_metadata(metadata: Labels) -> Result<(Labels, Labels)> {
        if metadata.get(DROP_PROCESSES).is_some_and(|it| it != "true" && it != "false") {
            return Err(Refusal::invalid(format!("{DROP_PROCESSES} is \"true\" or \"false\"")));
        }
        let (mut labels, mut rest, mut bytes) = (Labels::new(), Labels::new(), 0);
        let mut entries = Vec::from_iter(metadata);
        entries.sort_by_key(|(name, value)| (name != DROP_PROCESSES, name.len() + value.len()));
        for (name, value) in entries {
            let more = bytes + name.len() + value.len();
            if labels.len() < METADATA_MAX && more <= METADATA_BYTES_MAX && is_label(&name, &value)
            {
                bytes = more;
                labels.insert(name, value);
            } else {
                rest.insert(name, value);
            }
        }
        labels.extend((!rest.is_empty()).then(|| (MORE.into(), "true".into())));
        Ok((labels, rest))
    }

    pub fn has_more_metadata(&self) -> bool {
        self.session.labels.contains_key(MORE)
    }

    /// If it has more than its labels hold, its session must come from `show`, and not from a listing.
    pub async fn metadata(&self, front: &Front) -> Result<Labels> {
        let mut labels = self.session.labels.clone();
        labels.retain(|name, _| !OWN_LABELS.contains(&name.as_str()));
        if self.has_more_metadata() {
            labels.extend(front.settings_of(&self.session).await?.metadata);
        }
        Ok(labels)
    }

    /// `None` if a stall is untold, however short the others have been.
    pub fn told_stalls(&self) -> Option<Duration> {
        let label = self.session.labels.get(HARM).map_or("", String::as_str);
        let told = label.strip_prefix(TOLD).and_then(|it| it.parse().ok());
        (label != STALLED).then(|| Duration::from_millis(told.unwrap_or_default()))
    }

    pub fn told_labels(told: Duration) -> Labels {
        Labels::from([(HARM.into(), format!("{TOLD}{}", told.as_millis()))])
    }

    pub fn untold_labels() -> Labels {
        Labels::from([(HARM.into(), STALLED.into())])
    }

    pub fn break_labels() -> Labels {
        Labels::from([(HARM.into(), now_ms().to_string())])
    }

    pub fn has_just_broken_off(&self) -> bool {
        let at = self.session.labels.get(HARM).and_then(|it| it.parse().ok());
        at.is_some_and(|at| now_ms().saturating_sub(at) < BREAK_SPAN_MS)
    }

    pub fn waives_processes(&self) -> bool {
        self.session.labels.get(DROP_PROCESSES).is_some_and(|it| it == "true")
    }

    /// The label of its phase as it was read, and perhaps that of its deadline.
    pub fn as_read(&self, with_end: bool) -> Labels {
        let names = [PHASE].into_iter().chain(with_end.then_some(END));
        names.map(|name| (name.into(), self.session.labels[name].clone())).collect()
    }

    pub fn unchanged(&self, with_end: bool) -> Option<Condition> {
        let labels = self.as_read(with_end).into_iter().map(|(name, it)| (name, Some(it)));
        Some(Condition { labels: labels.collect(), epoch: Some(self.session.epoch) })
    }

    pub fn phase(&self) -> Phase {
        match &self.phase {
            StoredPhase::Phase(phase) => phase.clone(),
            StoredPhase::Note(Some(note)) if note.epoch == self.lease.epoch => {
                Phase::Paused { full: note.full, lost: note.lost.clone() }
            }
            StoredPhase::Note(_) => Phase::Running,
        }
    }

    /// Whether it was a front that paused this lease, as far as can still be told.
    pub fn has_paused(&self, lease: LeaseId) -> bool {
        self.lease != lease || !matches!(self.phase(), Phase::Running | Phase::Kept)
    }

    /// The files of which a fork or a snapshot is made. Naming the lease makes that fail if it has lost writes.
    pub fn files(&self) -> At {
        match self.phase() {
            Phase::Waking(_) | Phase::Unwoken => latest(self.id.session),
            _ => self.lease.into(),
        }
    }

    /// When a sweeper must look at it. A pause that has left it a lease is due at once.
    pub fn due(&self) -> Option<u64> {
        match self.phase().is_at_rest() {
            true => self.session.holder.as_ref().map(|_| 0),
            false => Some(self.end.at),
        }
    }
}

/// Whether an entry of metadata can be a label.
fn is_label(name: &str, value: &str) -> bool {
    let is_plain = [name, value].iter().all(|it| !it.contains(char::is_control));
    is_plain && !name.is_empty() && !name.contains('=') && !OWN_LABELS.contains(&name)
}

fn json(value: &impl Serialize) -> String {
    serde_json::to_string(value).expect("it is plain data")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_longest_id_fits_a_hosts_name_and_reads_back() {
        let id = SandboxId::new("s-3ff-ffffffffffff-ffffffffffff".parse().unwrap(), "seed");
        assert!(format!("49983-{id}").len() <= 63, "{id}");
        assert_eq!(id.to_string().parse::<SandboxId>().unwrap(), id);
        assert_ne!(SandboxId::new(id.session, "another"), id);
    }
}
