//! What a server tells a host about its containers.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use forklog_core::{Error, LeaseId};
use serde::{Deserialize, Serialize};

use crate::api::{Limits, Startup};
use crate::{Address, Attempt, call};

/// A hint that these leases are mounted, so their containers can start before their first commands.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StartContainers {
    pub leases: Vec<LeaseId>,
    #[serde(with = "all_limits")]
    pub limits: Limits,
    pub start: SessionStart,
}
call!(StartContainers => (), "mount/start-containers", Binary, Host);

/// How a session's commands start.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SessionStart {
    #[serde(with = "as_json")]
    pub startup: Startup,
    /// Whether its files are still its base's, so that no agent can have broken a service.
    pub is_first: bool,
    /// The id of the latest background command of its earlier leases.
    #[serde(default)]
    pub last_pid: Option<std::num::NonZeroU32>,
}

/// A startup leaves some fields out when they are empty, which only an encoding with names can bear.
mod as_json {
    use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser};

    use crate::api::Startup;

    pub fn serialize<S: Serializer>(startup: &Startup, to: S) -> Result<S::Ok, S::Error> {
        serde_json::to_string(startup).map_err(ser::Error::custom)?.serialize(to)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Startup, D::Error> {
        serde_json::from_str(&String::deserialize(from)?).map_err(de::Error::custom)
    }
}

/// Gives the address of a lease's host. It is not confirmed, so it is only a hint.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindHolder {
    pub lease: LeaseId,
}
call!(FindHolder => Address, "server/holder", Binary, Admin, |c| [c.lease.session.family]);

/// Limits with their `processes`, which clients neither give nor see.
pub(super) mod all_limits {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    use crate::api::Limits;

    pub fn serialize<S: Serializer>(limits: &Limits, to: S) -> Result<S::Ok, S::Error> {
        (limits, limits.processes).serialize(to)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Limits, D::Error> {
        let (limits, processes) = Deserialize::deserialize(from)?;
        Ok(Limits { processes, ..limits })
    }
}

/// Answered once the store of a lease's leader has taken a write since the host last heard from that leader.
/// True if its commits may be only slow, and false if the store has failed a write of the slot on its way.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AwaitSignOfLife {
    pub lease: LeaseId,
    pub silent_for: std::time::Duration,
}
call!(AwaitSignOfLife => bool, "host/await-sign-of-life", Binary, Host, |c| [c.lease.session.family]);

/// Asks whether the leader of a lease can call its host, as it must to move a command's streams.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CallBack {
    pub lease: LeaseId,
}
call!(CallBack => bool, "host/call-back", Binary, Host, |c| [c.lease.session.family]);

/// Says that the host answered nothing while these calls were on their way to or from its shims. The
/// reply has each lease's new total of stalls, if the host takes that for one. A repeat adds nothing.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HeldCalls {
    /// How long ago each ceased to be held, and how long ago that began.
    pub calls: Vec<(LeaseId, Range<Duration>)>,
}
call!(HeldCalls => BTreeMap<LeaseId, Duration>, "mount/held-calls", Binary, Host);

/// Has a lease's shim stop every copy of a call that its caller is about to be refused. It travels in a
/// [`ToShim`](super::ToShim).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Refusal {
    pub key: String,
    pub attempt: Attempt,
    pub error: Error,
}

/// Answers whether a copy, or another call, has taken the key. The refusal may then be out of date.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RefuseExec(pub Refusal);
call!(RefuseExec => bool, "refuse-exec", Json, Admin);

/// As [`RefuseExec`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RefusePut(pub Refusal);
call!(RefusePut => bool, "refuse-put", Json, Admin);
