//! Commands in a mounted workspace, from any machine.
//!
//! Streams travel as pieces with offsets, and not over one long connection. So every call is safe to
//! repeat through any server, and a host buffers only what its caller has yet to take.

use std::collections::BTreeMap;
use std::time::Duration;

use forklog_core::{LeaseId, Position, SessionId};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{Base64, LeftBehind};
use crate::call;

/// The most bytes that one call carries of a stream or a file. In base64 they fit a JSON request.
pub const PIECE_BYTES_MAX: usize = 512 << 10;
/// The `timeout` of an `exec` that gives none.
pub const EXEC_TIMEOUT: Duration = Duration::from_secs(30);

/// Starts a command in the lease's container, once for each key, and waits up to 10 s for its
/// first output or its end.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Exec {
    pub lease: LeaseId,
    /// It lasts as long as the lease.
    pub key: String,
    /// The program and its arguments.
    pub command: Vec<String>,
    /// By default the session's or the image's, or the fixed path if the workspace is not an image. A first
    /// component of `~` stands for the user's home.
    pub cwd: Option<String>,
    /// Variables to add to the image's and the session's.
    #[serde(default)]
    pub env: BTreeMap<String, String>,
    /// `USER[:GROUP]`, by name or number. By default the session's, or the image's.
    pub user: Option<String>,
    /// In seconds. It runs by the wall clock until the command exits, less stalls of its lease.
    pub time_limit: Option<f64>,
    /// For how many seconds a command with a time limit may be stalled, before it is killed as
    /// `interrupted`. By default 30, and at least its time limit.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub timeout: Option<f64>,
    /// Whether the time limit kills only the command's process group, as `timeout` does.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub spares_daemons: bool,
    /// Whether that group gets SIGKILL at the limit, and no SIGTERM before.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub no_grace: bool,
    /// Whether it is killed once nobody has asked about it for 30 s.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub ends_with_caller: bool,
    /// Whether its readers ask every second, if only with a `notice`. A `background` command whose full
    /// output waits for one that has stopped then stalls its lease.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub keeps_asking: bool,
    /// Whether the command's other processes are killed when its first exits, as a build's are.
    /// Except under gVisor, that one is then process 1, and sees no other command.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub kills_daemons: bool,
    /// Whether it leaves the session's services, and the making of its image's volumes, to a later command.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub no_services: bool,
    /// Whether to save the workspace once the command has ended. The outcome waits for that, and has
    /// its `position`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub sync: bool,
    /// The base to use as the root, if the workspace is not an image. A lease's first command
    /// fixes it.
    pub image: Option<String>,
    /// The start of its input. With neither this nor `stdin_open`, its input is `/dev/null`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stdin_base64: Option<Base64>,
    /// Whether `exec/write` brings more input. The call then answers as soon as it has started.
    #[serde(default)]
    pub stdin_open: bool,
    /// Gives it a terminal of this size, whose output all comes as `stdout`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub terminal: Option<TerminalSize>,
    /// For a command that may outlive its caller. The call answers soon after it has started, and
    /// `exec/list` finds it. Once nobody has asked about it for 30 s, its oldest output is dropped to
    /// make room, where another command would wait.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub background: bool,
}
// An image is outside the family, so no token for one family can name it.
call!(Exec => ExecProgress, "exec", Json, Write, |c| c.image.is_none().then_some(c.lease.session.family));

/// In characters.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct TerminalSize {
    pub rows: u16,
    pub columns: u16,
}

/// What `exec/write` has given a command so far, unless a `writer` has had a part in that.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct EarlierInput {
    pub bytes: u64,
    pub sha256_base64: Base64,
    pub closed: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ExecProgress {
    /// If not, the host is still fetching the image or the working directory: send `exec` again.
    pub started: bool,
    /// The id of its first process, as commands in the container see it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub pid: Option<u32>,
    pub stdout: Piece,
    pub stderr: Piece,
    /// It comes with the last of the output.
    pub outcome: Option<ExecOutcome>,
    /// A repeated `exec` with `stdin_open` gets it, and it comes with the outcome after an `exact` write. A
    /// caller whose input differs has reused the key.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub earlier_input: Option<EarlierInput>,
    /// It comes with the outcome: the seconds from the command's start until that was ready.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ran_seconds: Option<f64>,
    /// It comes with an outcome that has a `position`, unless the container could not be surveyed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub left_behind: Option<LeftBehind>,
    /// The lease's host is draining, so move the session before the drain's deadline.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub draining: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Piece {
    /// It is past the offset that was asked for only if those bytes are no longer kept.
    pub offset: u64,
    pub data_base64: Base64,
}

/// How a command ended. It has either `exit` or `timed_out`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(default)]
pub struct ExecOutcome {
    /// The command's own status, as a shell would give it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub exit: Option<u8>,
    /// The signal that killed its first process. `exit` is then 128 more.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub signal: Option<u8>,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub timed_out: bool,
    /// `exec/kill` ended it, so its `exit` is not its own.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub killed: bool,
    /// It failed, and one of its processes was killed for the lease's memory.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub out_of_memory: bool,
    /// How many processes of the lease were killed for its memory while it ran, if any were. They may be
    /// its own, another command's or a service's.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub memory_kills: Option<u64>,
    /// The service that was the lease's process 1 had ended by the time that it did, and may have taken
    /// it along. `services` says how.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub first_ended: bool,
    /// A background process still had its streams 2 s after its exit. Later output is dropped.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub output_open: bool,
    /// For how long stalls stopped its clock. It can outlast its time limit by no more.
    pub waited_seconds: f64,
    /// The same, if there was any. A client raises it to the time for which its calls were failing.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub outage_seconds: Option<f64>,
    /// For how long its lease has been stalled since it began, between commands too, if it has.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub lease_outage_seconds: Option<f64>,
    /// The CPU time of its processes, apart from those that outlive it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cpu_seconds: Option<f64>,
    /// For how long the limit on cores held its lease's container back while it ran.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub throttled_seconds: Option<f64>,
    /// For how long any program of its lease waited for data that the host did not have at hand.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub read_seconds: Option<f64>,
    /// For how long any program of its lease waited for a save, in `fsync` or for room to write.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub save_seconds: Option<f64>,
    /// The most memory that the lease's container has used so far, with its cached files.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub peak_memory_bytes: Option<u64>,
    /// With `sync`, the session of `position`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub session: Option<SessionId>,
    /// With `sync`, a saved position that has every write of the command.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub position: Option<Position>,
    /// With `sync`, how many of the container's processes were still running. None of them is saved.
    /// It is absent if they could not be counted.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub processes: Option<u32>,
    /// With `sync`, for how long the outcome waited for that.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub sync_seconds: Option<f64>,
    /// The lease's host is draining, so move the session before the drain's deadline.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub draining: bool,
}

impl ExecOutcome {
    pub fn of_exit(status: u8) -> Self {
        Self { exit: Some(status), ..Self::default() }
    }

    pub fn of_signal(signal: u8) -> Self {
        Self { signal: Some(signal), ..Self::of_exit(128 + signal) }
    }

    pub fn of_kill() -> Self {
        const SIGKILL: u8 = 9;
        Self { killed: true, ..Self::of_signal(SIGKILL) }
    }

    pub fn at_time_limit() -> Self {
        Self { timed_out: true, ..Self::default() }
    }
}

/// Lets the host free a command's output before these offsets, and waits up to 10 s for more of it
/// or for its end.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ReadOutput {
    pub lease: LeaseId,
    pub key: String,
    pub stdout_offset: u64,
    pub stderr_offset: u64,
    /// Says that nobody may ever look at the answer, so a loss in it stays due to the next command.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub peek: bool,
    /// A background command keeps its output until each of up to 64 readers has it. Its starter is reader 0. One is
    /// forgotten after a silence of 30 s, or of 5 s if it holds another up.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reader: Option<u32>,
    /// Only says this of the reader. The answer comes at once, and has nothing.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub notice: Option<ReaderNotice>,
}
call!(ReadOutput => ExecProgress, "exec/read", Json, Write, |c| [c.lease.session.family]);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ReaderNotice {
    Stays,
    Leaves,
}

/// Gives a command this input, unless its host still holds too much. With no input, it waits up to 10 s
/// for room. What the command can no longer read is dropped.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct WriteInput {
    pub lease: LeaseId,
    pub key: String,
    pub offset: u64,
    #[serde(default)]
    pub data_base64: Base64,
    /// Ends the input after these bytes.
    #[serde(default)]
    pub close: bool,
    /// With a name that is its own, the offsets count only this caller's bytes, so several can write.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub writer: Option<String>,
    /// For a key that another caller may be using too. Nothing is then taken unless the input is open and
    /// ends just at `offset`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub exact: bool,
}
call!(WriteInput => InputWritten, "exec/write", Json, Write, |c| [c.lease.session.family]);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct InputWritten {
    /// How much of the input has been taken. Send the rest from here.
    pub offset: u64,
    /// There was no room. Send no input until an answer lacks this.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub full: bool,
    /// An `exact` call that came too late gets it. If your input agrees, send the rest from its end.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub earlier_input: Option<EarlierInput>,
}

/// Signals a command's first process, or resizes its terminal. It does nothing once that has exited.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ControlCommand {
    pub lease: LeaseId,
    pub key: String,
    /// Of the caller's choosing. A call with the id of one of the command's last 64 does nothing.
    pub id: String,
    /// Its number on Linux.
    pub signal: Option<u8>,
    pub terminal: Option<TerminalSize>,
}
call!(ControlCommand => Done, "exec/control", Json, Write, |c| [c.lease.session.family]);

/// Lists the lease's `background` commands that are running, and up to 64 that have ended and were asked
/// about in the last 30 s. The answer does not wait for the store, so it does not prove that the lease is live.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ListBackground {
    pub lease: LeaseId,
    /// Lists only the command with this process id, and counts as asking about it. None has 0.
    pub pid: Option<u32>,
    /// Asks for `lease_outage_seconds` too, which takes a little longer.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub outages: bool,
}
call!(ListBackground => BackgroundList, "exec/list", Json, Write, |c| [c.lease.session.family]);

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct BackgroundList {
    /// Oldest first.
    pub commands: Vec<BackgroundCommand>,
    /// For how long the lease has been stalled since it began.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub lease_outage_seconds: Option<f64>,
    /// How many commands of any kind the lease has been given, as a survey counts them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub given: Option<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct BackgroundCommand {
    /// The call that started it, without its input.
    pub exec: Exec,
    pub pid: u32,
    pub ended: bool,
    /// Whether some caller has been sent its outcome.
    pub answered: bool,
    /// Whether more input would be dropped.
    pub input_closed: bool,
    /// The offsets in `stdout` and `stderr` before which its output has been taken or dropped.
    pub taken: [u64; 2],
    /// How much it has written to each.
    pub written: [u64; 2],
}

/// Kills a command's processes, and answers once none of them runs. If its `exec` has not arrived, it will never start.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct KillCommand {
    pub lease: LeaseId,
    pub key: String,
}
call!(KillCommand => Done, "exec/kill", Json, Write, |c| [c.lease.session.family]);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Done {}
