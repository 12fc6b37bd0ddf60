//! What a build has read and what it came to, kept for the leader that next hears of it.
//!
//! These rows are [answers](crate::answers), and a record goes by itself.

use std::collections::BTreeMap;

use forklog_core::{BaseId, Namespace, Result, Timestamp};
use forklog_log::Txn;
use forklog_protocol::Author;
use serde::{Deserialize, Serialize};

use crate::Reader;
use crate::answers::{Answer, shortened};
use crate::bases::shortest;
use crate::layout::CHANGE_COUNTER;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct BuildRecord {
    /// A build that began later has a larger one.
    order: u64,
    /// What the name of its context stood for when it began.
    pub context: Option<BaseId>,
    /// What the name of each image stood for when it was first needed, by a digest of that name.
    pub images: BTreeMap<[u8; 32], BaseId>,
    pub outcome: Option<Result<Made>>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Made {
    pub base: BaseId,
    /// Whether each step came from the cache.
    pub cached: Vec<bool>,
}

/// Stands for a key, a request and a caller.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct BuildId(pub Namespace, pub [u8; 32]);

impl BuildId {
    fn answer(self) -> Answer {
        Answer::of(self.0, 0, &["build", &blake3::Hash::from(self.1).to_hex()])
    }
}

/// A build that has begun and has not cleaned up. A later leader can do that without its caller.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct OpenBuild {
    pub id: BuildId,
    pub author: Author,
    pub owns_context: bool,
}

impl OpenBuild {
    pub fn store(&self, txn: &mut Txn, now: Timestamp) {
        self.id.answer().in_list().record(txn, self, now);
    }

    pub fn close(txn: &mut Txn, id: BuildId) {
        id.answer().in_list().forget(txn);
    }

    pub async fn some(from: &impl Reader) -> Result<Vec<Self>> {
        Answer::listed(from).await
    }
}

impl BuildRecord {
    pub async fn begin(txn: &mut Txn, context: Option<BaseId>) -> Result<Self> {
        let order = txn.next(CHANGE_COUNTER).await?;
        Ok(Self { order, context, images: BTreeMap::new(), outcome: None })
    }

    /// It is the same for every spelling of an image's name.
    pub fn digest_of_name(name: &str) -> [u8; 32] {
        blake3::hash(shortest(name).as_bytes()).into()
    }

    pub async fn of(from: &impl Reader, build: BuildId) -> Result<Option<Self>> {
        build.answer().lookup(from).await
    }

    pub fn store(&self, txn: &mut Txn, build: BuildId, now: Timestamp) {
        match &self.outcome {
            Some(Err(failure)) => {
                let short = Self { outcome: Some(Err(shortened(failure))), ..self.clone() };
                build.answer().record_briefly(txn, &short, now);
            }
            _ => build.answer().record(txn, self, now),
        }
    }

    /// Whether the build may give `name`, which it may not once one that began later has.
    pub async fn claim_name(
        &self,
        txn: &mut Txn,
        (namespace, name): (Namespace, &str),
        now: Timestamp,
    ) -> Result<bool> {
        let last = Answer::of(namespace, 0, &["last build of", shortest(name)]);
        let is_latest = last.lookup::<u64>(txn).await? <= Some(self.order);
        if is_latest {
            last.record(txn, &self.order, now);
        }
        Ok(is_latest)
    }
}
