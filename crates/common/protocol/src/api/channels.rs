//! The streams that carry files and commands' bytes past the lease's leader.
//!
//! A stream starts nothing. It belongs to a `put`, a `get` or an `exec` that a call has begun, and whose
//! answer has confirmed the lease. All its bytes have offsets, so after any failure its caller opens
//! another, through any server, and carries on. An offset in a message has eight bytes, the highest first.

use bytes::{Buf, Bytes};
use forklog_core::{Error, LeaseId, Result};
use serde::{Deserialize, Serialize};
use utoipa::IntoParams;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Channel {
    Put,
    Get,
    Output,
    Input,
}

impl Channel {
    pub const ALL: [Self; 4] = [Self::Put, Self::Get, Self::Output, Self::Input];
    /// The name of the stream from a server to the host, and from there to the shim.
    pub const TO_HOST: &str = "mount/stream";

    /// It is served at `GET /v1/{name}`.
    pub fn name(self) -> &'static str {
        match self {
            Self::Put => "put/stream",
            Self::Get => "get/stream",
            Self::Output => "exec/output",
            Self::Input => "exec/input",
        }
    }

    /// What its messages are.
    pub fn description(self) -> &'static str {
        match self {
            Self::Put => {
                "Takes the bytes of a `streamed` put. Its first message is JSON, with the `bytes` \
                that the host has, their `sha256_base64`, and whether they are `closed`. If yours \
                agree, send the rest and end your direction. Each later message is the offset up to \
                which the host has them. The end of its direction says that all is written."
            }
            Self::Get => {
                "Gives the rest of a `get`, whose `version` is the key. Send the offset to go on \
                from. The end of its direction says that all the bytes are of one version. End yours \
                after that, and the host forgets the version."
            }
            Self::Output => {
                "Gives a command's output for as long as it flows. Send how much you have of `stdout` \
                and of `stderr`, as two offsets in one message, at first and after every 128 KiB. \
                Each message starts with the byte 1 for `stdout` or 2 for `stderr`. Go on with \
                `exec/read` once it has ended."
            }
            Self::Input => {
                "Takes a command's input for as long as it flows. Send the `writer` and `exact` of \
                `exec/write` as JSON, and then messages that each start with their offset. Each is \
                answered with the offset that the input has reached. Go on with `exec/write` once it \
                has ended."
            }
        }
    }

    /// Whether the end of the stream is an outcome, which the lease must still be live to give.
    pub fn ends_with_outcome(self) -> bool {
        matches!(self, Self::Put | Self::Get)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ChannelQuery {
    pub lease: LeaseId,
    /// That of the call which the stream belongs to.
    pub key: String,
}

impl ChannelQuery {
    pub fn query(&self) -> String {
        serde_urlencoded::to_string(self).expect("both fields are text")
    }
}

/// The first message on [`Channel::Input`]. Its fields are those of [`super::WriteInput`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct InputSource {
    pub writer: Option<String>,
    pub exact: bool,
}

pub fn offset_message(offsets: &[u64]) -> Bytes {
    offsets.iter().flat_map(|offset| offset.to_be_bytes()).collect()
}

/// Takes an offset off the start of a message.
pub fn take_offset(message: &mut Bytes) -> Result<u64> {
    message.try_get_u64().map_err(|_| Error::invalid("a message of the stream lacks its offset"))
}
