//! What a call is, who may make it, and how it travels.

use std::fmt;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use forklog_core::{Error, FamilyId, NamespaceName, Result, ShardId};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// A request. Every call must be safe to repeat, even while an earlier copy is still running.
pub trait Call: Serialize + DeserializeOwned + Send + Sync + 'static {
    type Reply: Serialize + DeserializeOwned + Send + 'static;
    /// It is served at `POST /vN/{NAME}`, where [`crate::version`] gives `N`.
    const NAME: &'static str;
    const WIRE: Wire;
    const ACCESS: Access;

    /// Every family that it touches, first the one whose shard must answer. Empty if it is not
    /// confined to families, which a token for one family then cannot ask.
    fn families(&self) -> Vec<FamilyId> {
        Vec::new()
    }

    /// The shard whose leader must answer, or `None` if any server can.
    fn shard(&self) -> Option<ShardId> {
        self.families().first().map(|family| family.shard)
    }

    /// The key of the import that it is a step of, or its own if that is kept among those of imports.
    fn import_key(&self) -> Option<&str> {
        None
    }
}

/// Declares a [`Call`]: `call!(Trim => Trimmed, "trim", Json, Write, |c| [c.session.family]);`
#[macro_export]
macro_rules! call {
    ($call:ty => $reply:ty, $name:expr, $wire:ident, $access:ident
        $(, |$this:ident| $families:expr)? $(; import by $key:ident)?) => {
        impl $crate::Call for $call {
            type Reply = $reply;
            const NAME: &'static str = $name;
            const WIRE: $crate::Wire = $crate::Wire::$wire;
            const ACCESS: $crate::Access = $crate::Access::$access;
            $(fn families(&self) -> Vec<forklog_core::FamilyId> {
                let $this = self;
                $families.into_iter().collect()
            })?
            $(fn import_key(&self) -> Option<&str> {
                Some(&self.$key)
            })?
        }
    };
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Wire {
    Json,
    Binary,
}

impl Wire {
    pub fn encode<T: Serialize>(self, value: &T) -> Bytes {
        match self {
            Self::Json => serde_json::to_vec(value).expect("calls have string keys").into(),
            Self::Binary => postcard::to_stdvec(value).expect("calls have known lengths").into(),
        }
    }

    pub fn decode<T: DeserializeOwned>(self, bytes: &[u8]) -> Result<T> {
        match self {
            Self::Json => serde_json::from_slice(bytes).map_err(|error| error.to_string()),
            Self::Binary => postcard::from_bytes(bytes).map_err(|error| error.to_string()),
        }
        .map_err(|cause| Error::invalid(format!("malformed message: {cause}")))
    }
}

/// What a call needs of its caller.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Access {
    /// Look at sessions and files.
    Read,
    /// Create, resume, fork, merge and delete.
    Write,
    /// Act as a host: heartbeat, append, and fetch from peers.
    Host,
    /// Operate the cluster, or act as a server.
    Admin,
}

/// What a verified token allows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Caller {
    Admin,
    Host,
    Client,
    ReadOnly,
    Family(FamilyToken),
    /// A client within one namespace. A release that knows no namespaces cannot read this scope, and
    /// so refuses the token.
    Team {
        namespace: NamespaceName,
        is_read_only: bool,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct FamilyToken {
    pub family: FamilyId,
    /// When it was signed, in milliseconds since 1970. Whoever verifies the token fills this in.
    #[serde(skip)]
    pub issued_ms: Option<u64>,
}

impl From<FamilyId> for Caller {
    fn from(family: FamilyId) -> Self {
        Self::Family(FamilyToken { family, issued_ms: None })
    }
}

impl Caller {
    /// A team may do nothing by this test. Only a [`Router`](crate::Router) knows what is a team's.
    pub fn may(self, access: Access, families: &[FamilyId]) -> bool {
        self.has(access)
            && match self {
                Self::Family(own) => {
                    !families.is_empty() && families.iter().all(|it| *it == own.family)
                }
                Self::Team { .. } => false,
                _ => true,
            }
    }

    /// Whether it may make any call of this kind, which is known before the call is read.
    pub fn has(self, access: Access) -> bool {
        match self {
            Self::Admin => true,
            Self::Host => access == Access::Host,
            Self::Client | Self::Family(_) | Self::Team { is_read_only: false, .. } => {
                matches!(access, Access::Read | Access::Write)
            }
            Self::ReadOnly | Self::Team { .. } => access == Access::Read,
        }
    }
}

/// Where a node listens, as a URL such as `https://server-0:7400`.
#[derive(
    Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, utoipa::ToSchema,
)]
#[schema(value_type = String)]
pub struct Address(pub Arc<str>);

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// Carries one attempt at a call. It fails with `Unavailable` within a few seconds of the other
/// node going silent, but waits for as long as a live node takes to answer.
#[async_trait]
pub trait Transport: Send + Sync + 'static {
    async fn send(&self, to: &Address, name: &str, body: Bytes) -> Result<Bytes>;

    /// For how long of the `last` so much time the cluster was stalled, as its latest answer said.
    fn stalled_in(&self, _last: std::time::Duration) -> std::time::Duration {
        std::time::Duration::ZERO
    }

    /// When part of a large answer last arrived from `node`. Its other answers wait behind that one.
    fn last_bulk_from(&self, _node: &Address) -> Option<tokio::time::Instant> {
        None
    }

    /// How much of large answers has arrived from `node` since this was last asked. A call hears of its
    /// answer only in frames, each of which takes seconds on a narrow link.
    fn take_bulk_bytes_from(&self, _node: &Address) -> usize {
        0
    }

    /// Closes the connection to `node` once its calls have ended or been dropped. Only that stops the
    /// answers that the node's kernel already has.
    fn hang_up(&self, _node: &Address) {}

    /// The leader that an answer has named for `shard` since this was last asked.
    fn take_referral(&self, _shard: ShardId) -> Option<Address> {
        None
    }

    /// Whether the node has just refused a call of this name for want of room.
    fn is_busy(&self, _node: &Address, _name: &str) -> bool {
        false
    }

    /// Opens the stream at `GET /vN/{name}?{query}`.
    async fn open(&self, to: &Address, name: &str, query: &str) -> Result<crate::stream::Stream> {
        Err(Error::invalid(format!("this transport cannot carry the stream {to}/{name}?{query}")))
    }
}

/// A [`Transport`] for typed calls.
#[derive(Clone)]
pub struct Net(pub Arc<dyn Transport>);

impl Net {
    pub async fn call<C: Call>(&self, to: &Address, call: &C) -> Result<C::Reply> {
        let mut reply = self.0.send(to, C::NAME, C::WIRE.encode(call)).await?;
        if crate::HostAnswer::is_used_for(C::NAME) {
            reply = crate::HostAnswer::decode(&reply)?.reply?;
        }
        C::WIRE.decode(&reply)
    }
}
