//! The calls by which nodes find out whether they use the same store.

use serde::{Deserialize, Serialize};

use crate::call;

/// Asks whether the callee's store has an object that the caller has just written to its own.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ProveStore {
    /// Names the object.
    pub nonce: u128,
    /// The caller wrote it to the log's own bucket too.
    pub has_log_store: bool,
    /// Names the calling process.
    pub caller: u64,
    /// Such as `host sandbox-3`.
    pub title: String,
    pub is_server: bool,
}
// The reply is `None` if the object is missing.
call!(ProveStore => Option<Partner>, "host/prove-store", Binary, Host);

/// The process that found the object.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Partner {
    pub process: u64,
    pub is_server: bool,
}

/// Says that the object which the callee missed was in the caller's store all along. The callee
/// cannot know that, since a caller that has given up deletes it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ConfirmStranger {
    pub title: String,
    /// The caller is a host that has passed the proof with another server.
    pub is_host_of_another: bool,
}
call!(ConfirmStranger => (), "host/confirm-stranger", Binary, Host);

/// Does nothing, but like any call it is answered only after the proof.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Greet {}
call!(Greet => (), "host/greet", Binary, Host);

/// Asks a server in which of its two buckets it finds the objects that `init --adopt` has just written.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindProofs {
    /// Names the objects.
    pub nonce: u64,
}
call!(FindProofs => FoundProofs, "server/find-proofs", Binary, Admin);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct FoundProofs {
    pub in_main: bool,
    pub in_log: bool,
}

/// The nodes that have lately failed the proof with this server.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListStrangers {}
call!(ListStrangers => Vec<String>, "cluster/strangers", Binary, Read);
