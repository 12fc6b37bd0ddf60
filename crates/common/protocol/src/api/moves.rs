//! What a client needs in order to move a session between its turns.

use std::collections::BTreeMap;

use forklog_core::{Error, ErrorCode, Position, SessionId};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::call;

/// What a lease has that no save keeps, and that its session would therefore lack on another host.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LeftBehind {
    /// The names of the live processes that commands have started, each once, and 16 at most.
    pub processes: Vec<String>,
    /// The services that have been started, apart from those that only idle, as `sleep` does.
    pub services: Vec<String>,
    /// The places outside the workspace that have been written to, such as `/dev/shm`.
    pub files: Vec<String>,
    /// A failure that the lease's processes have met, of which a new lease would not tell.
    pub interrupted: Option<String>,
    /// How many commands the lease has been given. If two surveys agree, none has started between them.
    pub commands: u64,
}

impl LeftBehind {
    pub const NAMES_MAX: usize = 16;

    /// How the lease's task could tell that the lease had been replaced. With `carry_on` it has accepted
    /// that its services start again.
    pub fn obstacle(&self, carry_on: bool) -> Option<String> {
        let Self { processes, services, files, interrupted, commands: _ } = self;
        let quoted = Vec::from_iter(processes.iter().map(|name| format!("'{name}'")));
        if !processes.is_empty() {
            Some(format!("it has live processes: {}", quoted.join(", ")))
        } else if !files.is_empty() {
            Some(format!("it has written outside its workspace, to {}", files.join(", ")))
        } else if interrupted.is_some() || services.is_empty() || carry_on {
            interrupted.clone()
        } else {
            let names = services.join(", ");
            Some(format!("its services would start again ({names}), which needs `carry_on`"))
        }
    }
}

/// Asks for a move only if the session's task could not tell, and says what the caller knows.
///
/// A healthy lease moves only off a draining host, which judges it while it holds new calls back. One
/// that a drain has paused is judged by what its host found then. One whose host is lost goes on from
/// `checkpoint`. A refusal is `held` with the code `obstacle` or `no_room`, and leaves a healthy lease
/// working. A lease that has ended as it was meant to is `fenced`.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Unnoticed {
    /// Accepts that services start again, and that a command that was cut short is undone.
    pub carry_on: bool,
    pub under_way: UnderWay,
    /// The caller's newest survey of the lease, since which it has begun only what is `under_way`.
    pub left_behind: Option<LeftBehind>,
    /// A saved position of the lease that has every command and `put` that has returned to the caller.
    pub checkpoint: Option<Position>,
}

/// The gravest of the caller's calls that have been sent and have no outcome. It sends them again after
/// the move.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum UnderWay {
    #[default]
    Nothing,
    Put,
    Command,
    /// A command that was answered `interrupted`. It is undone even if the lease is healthy.
    Interrupted,
}

impl Unnoticed {
    /// A reason may quote the caller's own survey, and refusals are stored.
    const REASON_BYTES_MAX: usize = 2048;

    pub fn refusal(session: SessionId, reason: &str) -> Error {
        let reason = &reason[..reason.floor_char_boundary(Self::REASON_BYTES_MAX)];
        Error::held(format!("{session} cannot move: {reason}")).with_code(ErrorCode::Obstacle)
    }
}

/// How an `unnoticed` move has gone.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Moved {
    pub cause: MoveCause,
    /// The survey by which it was judged. Its services start again.
    pub left_behind: LeftBehind,
    /// Whether the commands that were under way may have begun, and have been undone.
    pub repeats: bool,
    /// For how long the old lease was stalled in all. It is 0 after a move from a checkpoint.
    pub outage_seconds: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum MoveCause {
    Drained,
    HostLost,
    Failed,
    Interrupted,
}

/// Says which of up to 10,000 hosts their leases should leave. Any server answers from what it has heard.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ShowNotices {
    pub hosts: Vec<String>,
}
call!(ShowNotices => Notices, "notices", Json, Read);

impl ShowNotices {
    pub const HOSTS_MAX: usize = 10_000;
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Notices {
    pub draining: Vec<String>,
    /// This server has not heard of them lately. That proves nothing, so ask `show-lease` before acting.
    pub unheard: Vec<String>,
    /// The run of each of the others. A host whose run has changed has lost its earlier leases.
    pub runs: BTreeMap<String, String>,
    /// This server's time in milliseconds since 1970, for a caller that enforces deadlines.
    pub time_ms: u64,
}
