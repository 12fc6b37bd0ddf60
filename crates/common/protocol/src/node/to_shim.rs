//! A client's calls on their way from the lease's leader, through its host, to its shim.

use std::fmt;
use std::marker::PhantomData;

use bytes::Bytes;
use forklog_core::{Error, LeaseId, Result, Snapshot};
use serde::{Deserialize, Serialize};

use super::{Callers, RefuseExec, RefusePut, SessionStart};
use crate::api::{
    Channel, ControlCommand, Done, Exec, ExecProgress, ForwardPort, Get, KillCommand, Limits,
    ListBackground, ListProcesses, Put, ReadOutput, StartServices, WriteInput,
};
use crate::{Attempt, Attempted, Call, Wire, call};

/// A client's call, whose rights have been checked, for the lease's shim.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ToShim {
    pub lease: LeaseId,
    pub call: ShimCall,
    /// The files of the image that it names.
    pub image: Option<Snapshot>,
    /// The session's. They travel with each call, so a host's upgrade has none to hand over.
    #[serde(with = "super::containers::all_limits")]
    pub limits: Limits,
    pub start: SessionStart,
}
call!(ToShim => ShimReply, "mount/shim", Binary, Host);

/// Checks that a stream's lease is current, and has its shim.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct CheckStream {
    pub lease: LeaseId,
    /// Whether the stream has ended, so that the store must confirm the lease too.
    pub is_last: bool,
}
call!(CheckStream => Done, "check-stream", Json, Admin);

/// A server asks the leader this with the token of the stream's caller, and so checks its rights too.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct CheckReadingStream(pub CheckStream);
call!(CheckReadingStream => Done, "stream/check-reading", Binary, Read, |c| [c.0.lease.session.family]);

/// As [`CheckReadingStream`], for a caller that needs the right to write.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct CheckWritingStream(pub CheckStream);
call!(CheckWritingStream => Done, "stream/check-writing", Binary, Write, |c| [c.0.lease.session.family]);

/// What a server asks a host for, and the host its shim.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OpenChannel {
    pub lease: LeaseId,
    pub channel: Channel,
    pub key: String,
}

impl OpenChannel {
    pub fn query(&self) -> String {
        serde_urlencoded::to_string(self).expect("all fields are text")
    }
}

/// A call as JSON, which is what a shim reads. A host decodes it only if it needs to look inside.
#[derive(Serialize, Deserialize)]
#[serde(bound = "")]
pub struct Encoded<C>(Bytes, PhantomData<C>);

impl<C: Call> Encoded<C> {
    pub fn decode(&self) -> Result<C> {
        C::WIRE.decode(&self.0)
    }
}

impl<C> Clone for Encoded<C> {
    fn clone(&self) -> Self {
        Self(self.0.clone(), PhantomData)
    }
}

impl<C> fmt::Debug for Encoded<C> {
    /// The bytes are left out, since a command's variables may hold secrets.
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} bytes", self.0.len())
    }
}

/// A call that a shim answers.
pub trait ForShim: Call {
    fn to_shim(&self) -> ShimCall;

    fn reply_of(reply: ShimReply) -> Result<Self::Reply>;
}

/// Declares [`ShimCall`]. Each line has a variant, its call, and the method that reads its reply.
macro_rules! shim_calls {
    ($($variant:ident($call:ty) => $reply:ident,)*) => {
        #[derive(Clone, Debug, Serialize, Deserialize)]
        pub enum ShimCall {
            $($variant(Encoded<$call>),)*
        }

        impl ShimCall {
            pub fn name(&self) -> &'static str {
                match self {
                    $(Self::$variant(_) => <$call>::NAME,)*
                }
            }

            pub fn body(&self) -> &[u8] {
                match self {
                    $(Self::$variant(call) => &call.0,)*
                }
            }
        }

        $(impl ForShim for $call {
            fn to_shim(&self) -> ShimCall {
                ShimCall::$variant(Encoded(Self::WIRE.encode(self), PhantomData))
            }

            fn reply_of(reply: ShimReply) -> Result<Self::Reply> {
                reply.$reply()
            }
        })*
    };
}

/// The name of a shim's process, by which a mount knows the writers that remote calls have started.
pub const SHIM_NAME: &str = "forklog-shim";

shim_calls! {
    Exec(Attempted<Exec>) => into_progress,
    ReadOutput(ReadOutput) => into_progress,
    WriteInput(WriteInput) => into_decoded,
    ControlCommand(ControlCommand) => into_decoded,
    KillCommand(KillCommand) => into_decoded,
    RefuseExec(RefuseExec) => into_decoded,
    Put(Attempted<Put>) => into_decoded,
    RefusePut(RefusePut) => into_decoded,
    Get(Get) => into_decoded,
    CheckStream(CheckStream) => into_decoded,
    StartServices(StartServices) => into_decoded,
    ListProcesses(ListProcesses) => into_decoded,
    ForwardPort(ForwardPort) => into_decoded,
    ListBackground(ListBackground) => into_decoded,
}

impl ShimCall {
    /// On whose behalf it changes the lease's files.
    pub fn callers(&self) -> Result<Callers> {
        #[derive(Deserialize)]
        struct Numbered {
            attempt: Option<Attempt>,
        }
        if !matches!(self, Self::Exec(_) | Self::Put(_)) {
            return Ok(Callers::Nobody);
        }
        let Numbered { attempt } = Wire::Json.decode(self.body())?;
        Ok(attempt.and_then(|it| it.caller).map_or(Callers::Unknown, Callers::Only))
    }

    /// Whether its caller would notice if the lease moved before it had its answer.
    pub fn is_turn(&self) -> bool {
        matches!(self, Self::Exec(_) | Self::ReadOutput(_) | Self::Put(_) | Self::Get(_))
    }

    /// Makes a reply of the JSON with which a shim has answered this call.
    pub fn reply(&self, json: Bytes) -> Result<ShimReply> {
        match self {
            Self::Exec(_) | Self::ReadOutput(_) => {
                Wire::Json.decode::<ExecProgress>(&json).map(ShimReply::from)
            }
            _ => Ok(ShimReply::Json(json)),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ShimReply {
    /// The answer to `exec` and `exec/read`, on whose outcome the host and the leader both act.
    Progress(#[serde(with = "output_apart")] Box<ExecProgress>),
    /// Any other answer, as the shim gave it.
    Json(Bytes),
}

impl From<ExecProgress> for ShimReply {
    fn from(progress: ExecProgress) -> Self {
        Self::Progress(Box::new(progress))
    }
}

impl ShimReply {
    pub fn progress(&self) -> Option<&ExecProgress> {
        if let Self::Progress(progress) = self { Some(progress) } else { None }
    }

    /// About how much memory it holds.
    pub fn bytes(&self) -> usize {
        match self {
            Self::Progress(it) => {
                it.stdout.data_base64.as_str().len() + it.stderr.data_base64.as_str().len()
            }
            Self::Json(json) => json.len(),
        }
    }

    fn into_progress(self) -> Result<ExecProgress> {
        match self {
            Self::Progress(progress) => Ok(*progress),
            Self::Json(_) => Err(mismatch()),
        }
    }

    fn into_decoded<T: serde::de::DeserializeOwned>(self) -> Result<T> {
        match self {
            Self::Json(json) => Wire::Json.decode(&json),
            Self::Progress(_) => Err(mismatch()),
        }
    }
}

fn mismatch() -> Error {
    Error::internal("a host has answered another kind of call")
}

/// Only JSON can carry the optional members of a progress. Its output travels beside that, so that
/// nobody scans it to find the outcome.
mod output_apart {
    use bytes::Bytes;
    use serde::de::Error as _;
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    use crate::Wire;
    use crate::api::{ExecProgress, Piece};

    pub fn serialize<S: Serializer>(progress: &ExecProgress, to: S) -> Result<S::Ok, S::Error> {
        let mut rest = progress.clone();
        let output = [&mut rest.stdout, &mut rest.stderr].map(std::mem::take);
        (output, Wire::Json.encode(&rest)).serialize(to)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Box<ExecProgress>, D::Error> {
        let ([stdout, stderr], rest): ([Piece; 2], Bytes) = Deserialize::deserialize(from)?;
        let rest = Wire::Json.decode(&rest).map_err(D::Error::custom)?;
        Ok(Box::new(ExecProgress { stdout, stderr, ..rest }))
    }
}
