//! How a sandbox is kept in its session: in four labels beside its metadata, and in one variable.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;

use forklog_core::{Epoch, LeaseId, SessionId};
use forklog_protocol::api::{Labels, SessionInfo};
use serde::{Deserialize, Serialize};

use crate::refusal::{Refusal, Result};
use crate::secret::Secret;

/// Its value is `sandbox` or `snapshot`.
pub const KIND: &str = "e2b";
/// It is the same for the sandboxes of one request, and makes their ids hard to guess.
pub const SEED: &str = "e2b.seed";
pub const INFO: &str = "e2b.info";
pub const END: &str = "e2b.end";
const OWN_LABELS: [&str; 4] = [KIND, SEED, INFO, END];
/// The variable that holds the [`Settings`].
pub const SETTINGS: &str = "FORKLOG_E2B";
/// A session has 16 labels, of 1,024 bytes in all. These leave room for the sandbox's own.
const METADATA_MAX: usize = 12;
const METADATA_BYTES_MAX: usize = 560;
const TEMPLATE_CHARACTERS_MAX: usize = 128;
/// The metadata by which a caller accepts that only files are kept.
pub const DROP_PROCESSES: &str = "forklog.drop_processes";
/// A queued fork's deadline is put off by its wait, which is known only to the second.
const CLOCK_SLACK_MS: u64 = 1000;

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
    /// Whether its ports need a token.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub private: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AutoPause {
    Full,
    Files,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct End {
    pub at: u64,
    /// Whether `at` is put off by however long the session's making waited in the queue.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub floats: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub pause: Option<PauseNote>,
}

/// It is written before a pause, which could otherwise not be told from a drain's.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PauseNote {
    pub epoch: Epoch,
    /// Whether the caller expects its processes back.
    pub full: bool,
    /// What a pause at the deadline has lost, when there was nobody to refuse.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub lost: Option<String>,
}

impl End {
    pub fn labels(&self) -> Labels {
        Labels::from([(END.into(), json(self))])
    }
}

/// What only the fronts can read, since variables are often secrets.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Settings {
    pub env: BTreeMap<String, String>,
    pub user: String,
    /// Without one, each command starts in its user's home.
    pub workdir: Option<String>,
    /// A script that succeeds once the template's service is ready.
    pub ready: Option<String>,
}

impl Settings {
    pub fn of(session: &SessionInfo, secret: &Secret) -> Result<Self> {
        let text = session.startup.as_ref().and_then(|it| it.env.get(SETTINGS));
        text.and_then(|it| secret.decrypt(SETTINGS, it)).ok_or_else(|| {
            Refusal::internal(format!(
                "{} was made by a front with another --secret-file",
                session.session
            ))
        })
    }
}

#[derive(Clone, Debug)]
pub struct Record {
    pub id: SandboxId,
    pub info: Info,
    pub end: End,
    pub session: SessionInfo,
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
        is_own.then_some(Self { id, info, end, session })
    }

    /// Those of a new sandbox. A fork inherits its metadata.
    pub fn labels(seed: &str, info: &Info, end: &End, metadata: Labels) -> Result<Labels> {
        let bytes: usize = metadata.iter().map(|(name, value)| name.len() + value.len()).sum();
        if metadata.len() > METADATA_MAX || bytes > METADATA_BYTES_MAX {
            return Err(Refusal::not_served(format!(
                "metadata of more than {METADATA_MAX} entries or {METADATA_BYTES_MAX} bytes"
            )));
        } else if let Some(name) = OWN_LABELS.iter().find(|name| metadata.contains_key(**name)) {
            return Err(Refusal::not_served(format!("metadata with the key {name:?}")));
        } else if metadata.get(DROP_PROCESSES).is_some_and(|it| it != "true" && it != "false") {
            return Err(Refusal::invalid(format!("{DROP_PROCESSES} is \"true\" or \"false\"")));
        }
        let template = info.template.chars().take(TEMPLATE_CHARACTERS_MAX).collect();
        let own = [
            (KIND, "sandbox".into()),
            (SEED, seed.into()),
            (INFO, json(&Info { template, ..info.clone() })),
        ];
        Ok(own
            .into_iter()
            .map(|(name, value)| (name.into(), value))
            .chain(end.labels())
            .chain(metadata)
            .collect())
    }

    pub fn metadata(&self) -> Labels {
        let mut labels = self.session.labels.clone();
        labels.retain(|name, _| !OWN_LABELS.contains(&name.as_str()));
        labels
    }

    pub fn waives_processes(&self) -> bool {
        self.session.labels.get(DROP_PROCESSES).is_some_and(|it| it == "true")
    }

    /// The label that has its deadline, as it was read.
    pub fn end_label(&self) -> Labels {
        Labels::from([(END.into(), self.session.labels[END].clone())])
    }

    /// Its current lease, or else its last.
    pub fn lease(&self) -> LeaseId {
        LeaseId { session: self.session.session, epoch: self.session.epoch }
    }

    /// The note of the pause that has ended, or was to end, its last lease.
    pub fn pause_note(&self) -> Option<&PauseNote> {
        self.end.pause.as_ref().filter(|it| it.epoch == self.session.epoch)
    }

    /// A paused sandbox has none.
    pub fn deadline(&self) -> Option<u64> {
        (self.session.holder.is_some() || self.pause_note().is_none()).then_some(self.end.at)
    }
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
