//! Numbers the copies that a client sends of one call, by hedging or retrying.
//!
//! A key says which calls are the same. It cannot say whether the caller is still waiting, and a
//! leader needs that twice: to refuse a call for good while its key stays free for another try, and
//! to know that an answer which may have been sent was never heard.
//!
//! A new try looks just like a late copy of a call that was given up. So a refused key takes only
//! requests that quote the refusal's number, which a copy that was sent before it cannot know.

use std::collections::BTreeSet;

use bytes::Bytes;
use forklog_core::{Error, FamilyId, Result};
use parking_lot::Mutex;
use serde::de::Error as _;
use serde::{Deserialize, Deserializer, Serialize};
use serde_json::{Map, Value};

use crate::api::{
    Commit, Create, Delete, DeleteBase, DrainHost, Exec, Fork, Label, Merge, MergeMany, Pull, Put,
    Resume, RollBack, SetQuota, Spawn, Trim,
};
use crate::{Access, Call, Wire};

/// The second try quotes the key's last refusal. More are needed only beside other callers with the key.
const QUOTES_MAX: usize = 4;

/// Numbers the copies of a call that is sent more than once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Attempt {
    /// Random, and shared by all the copies that are sent for one answer.
    pub series: u64,
    /// From 0. A refusal of any copy also stops every other copy in the series.
    pub number: u32,
    /// The caller has taken no answer from the copies below this one, and never will.
    pub oldest_awaited: u32,
    /// At first 0, and then the `last_refusal` of an answer. With it, a refusal also stops all
    /// earlier calls that had the key, and not only this series.
    #[serde(default)]
    pub last_refusal: Option<u32>,
    /// Random, and the same on all of one client's calls. An `unnoticed` move undoes saved writes only
    /// if every `exec` and `put` of the lease has had the `caller` of that move.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub caller: Option<u64>,
}

impl Attempt {
    /// What later calls with the key must quote if this one is refused. It is `None` for a caller
    /// that could not quote it, and so could never try again.
    pub fn refusal_number(self) -> Option<u32> {
        self.last_refusal.map(|_| (self.series % u64::from(u32::MAX)) as u32 + 1)
    }

    /// The answer to a request that does not quote `number`, which is that of `refusal`.
    pub fn unquoted(number: u32, refusal: Error) -> Error {
        Error { last_refusal: Some(number), ..refusal }.with_hint(format!(
            "that was this key's last answer; to try again, take a new key or send {number} as `attempt.last_refusal`"
        ))
    }

    /// The calls that take one: those that a leader may refuse now and allow later, those that go
    /// by a base's name, and one that a later request undoes.
    pub const CALLS: [&str; 17] = [
        Create::NAME,
        Resume::NAME,
        Spawn::NAME,
        RollBack::NAME,
        Fork::NAME,
        Merge::NAME,
        MergeMany::NAME,
        Trim::NAME,
        Delete::NAME,
        DeleteBase::NAME,
        Commit::NAME,
        Exec::NAME,
        Put::NAME,
        Pull::NAME,
        DrainHost::NAME,
        Label::NAME,
        SetQuota::NAME,
    ];
}

/// A call with an optional `attempt` among its own members.
#[derive(Clone, Serialize)]
pub struct Attempted<C> {
    #[serde(flatten)]
    pub call: C,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub attempt: Option<Attempt>,
}

/// By hand, since a flattened call would accept members that it does not know.
impl<'de, C: Call> Deserialize<'de> for Attempted<C> {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let mut members = Map::deserialize(from)?;
        let attempt = members.remove("attempt").unwrap_or_default();
        Ok(Self {
            attempt: Option::deserialize(attempt).map_err(D::Error::custom)?,
            call: C::deserialize(Value::Object(members)).map_err(D::Error::custom)?,
        })
    }
}

impl<C: Call> Call for Attempted<C> {
    type Reply = C::Reply;
    const NAME: &'static str = C::NAME;
    const WIRE: Wire = Wire::Json;
    const ACCESS: Access = C::ACCESS;

    fn families(&self) -> Vec<FamilyId> {
        self.call.families()
    }

    fn import_key(&self) -> Option<&str> {
        self.call.import_key()
    }
}

/// A client's copies of one call. It ends with the first definite answer.
pub struct Series<'a, C> {
    pub(crate) call: &'a C,
    form: Form,
}

enum Form {
    Alike(Bytes),
    Numbered(u64, Mutex<Sent>),
}

#[derive(Default)]
struct Sent {
    count: u32,
    awaited: BTreeSet<u32>,
    last_refusal: u32,
}

impl<'a, C: Call> Series<'a, C> {
    pub(crate) fn new(call: &'a C, random: impl FnOnce() -> u64) -> Self {
        let form = match Attempt::CALLS.contains(&C::NAME) {
            true => Form::Numbered(random(), Mutex::default()),
            false => Form::Alike(C::WIRE.encode(call)),
        };
        Self { call, form }
    }

    /// Sends the next copy. A success must go to the caller before another is sent.
    pub(crate) async fn send<F>(&self, send: impl Fn(Bytes) -> F) -> Result<Bytes>
    where
        F: Future<Output = Result<Bytes>>,
    {
        let (series, sent) = match &self.form {
            Form::Alike(body) => return send(body.clone()).await,
            Form::Numbered(series, sent) => (*series, sent),
        };
        let (copy, oldest_awaited) = Awaited::next(sent);
        for _ in 0..QUOTES_MAX {
            let last_refusal = Some(sent.lock().last_refusal);
            let attempt = Some(Attempt {
                series,
                number: copy.number,
                oldest_awaited,
                last_refusal,
                caller: None,
            });
            match send(Wire::Json.encode(&Attempted { call: self.call, attempt })).await {
                Err(Error { last_refusal: Some(number), .. }) => sent.lock().last_refusal = number,
                reply => return reply,
            }
        }
        Err(Error::unavailable("other calls with this key keep being refused"))
    }
}

/// A copy whose answer the caller would still take.
struct Awaited<'a> {
    sent: &'a Mutex<Sent>,
    number: u32,
}

impl<'a> Awaited<'a> {
    /// Also gives the oldest copy that is awaited.
    fn next(sent: &'a Mutex<Sent>) -> (Self, u32) {
        let Sent { count, awaited, .. } = &mut *sent.lock();
        let number = std::mem::replace(count, *count + 1);
        awaited.insert(number);
        (Self { sent, number }, *awaited.first().expect("one was just added"))
    }
}

impl Drop for Awaited<'_> {
    fn drop(&mut self) {
        self.sent.lock().awaited.remove(&self.number);
    }
}
