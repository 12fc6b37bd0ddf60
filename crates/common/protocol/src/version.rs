//! The version in a call's path, which keeps nodes that would misread each other apart.
//!
//! Calls between nodes are postcard, which names no fields, so a changed call could be decoded as
//! something else. The version is in the path because a node of any age refuses a path that it does
//! not serve, whereas an old node would ignore a header.

use forklog_core::{Error, ErrorCode};

/// The version of the calls that clients make. They change only in ways that old clients allow.
pub const API_VERSION: u8 = 1;
/// The version of the calls between nodes. Raise it with any change to one of them, or to a stored
/// format that hosts write.
pub const NODE_VERSION: u8 = 10;
/// The hint of every refusal between nodes of two versions, which never work together.
pub const UPGRADE_STEPS: &str = "upgrade the whole cluster: run `forklog cluster drain HOST --pause` \
    for each host under the earlier servers, stop the hosts and then all servers, install the new \
    release, and start the servers and then the hosts";

/// A node's answer to a path that it does not serve. Callers recognise it, so it never changes.
pub const NO_SUCH_CALL: &str = "this node has no such call";

/// Whether only servers answer this call, and only other servers make it.
pub fn is_between_servers(name: &str) -> bool {
    name.starts_with("server/")
}

/// The `N` of the call's path, `/vN/NAME`.
pub fn version_of(name: &str) -> u8 {
    let involves_host = ["host/", "mount/", "cache/"].iter().any(|kind| name.starts_with(kind));
    match involves_host || is_between_servers(name) {
        true => NODE_VERSION,
        false => API_VERSION,
    }
}

/// The answer to a node that made the call `name` in an earlier version. It can wait for its own
/// upgrade, or try another node.
pub fn refuse_older_caller(name: &str, version: u8) -> Error {
    let (message, current) = (format!("`{name}` came from an older forklog"), version_of(name));
    Error::unavailable(format!("{message}, which speaks version {version} and not {current}"))
        .with_hint(UPGRADE_STEPS)
        .with_code(ErrorCode::VersionMismatch)
}

/// What a caller makes of a refusal. It makes only calls that its own release has, so a node that
/// lacks one is waiting for its upgrade, and the call may still succeed later or elsewhere.
pub fn explain_refusal(node: &crate::Address, name: &str, refusal: Error) -> Error {
    if refusal.message != NO_SUCH_CALL {
        return refusal;
    }
    Error::unavailable(format!("{node} does not answer `{name}` in version {}", version_of(name)))
        .with_hint(UPGRADE_STEPS)
        .with_code(ErrorCode::VersionMismatch)
}

/// Whether a call failed because the two nodes speak different versions.
pub fn is_mismatch(error: &Error) -> bool {
    error.is(ErrorCode::VersionMismatch)
}
