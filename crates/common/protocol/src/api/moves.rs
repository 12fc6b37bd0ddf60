//! What a client needs in order to move a session between its turns.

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
    /// This server's time in milliseconds since 1970, for a caller that enforces deadlines.
    pub time_ms: u64,
}
