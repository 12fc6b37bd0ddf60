//! What a host leaves in the store while some server does not hear its heartbeats.

use std::time::Duration;

use bytes::Bytes;
use forklog_core::retry::hedge;
use forklog_core::{Condition, Error, ErrorKind, Result, Store, overdue_after};
use serde::{Deserialize, Serialize};

use crate::call;

/// It is an empty object, whose key says everything. No key is used twice, so a write or a delete
/// that the store applies late cannot undo a newer sign.
///
/// A host that cannot store it sends it to the servers instead.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignOfLife {
    pub run: u64,
    /// From the same count as the sequence numbers of the run's heartbeats.
    pub sequence: u64,
    /// The host begins its next sign within this time, unless every server has heard it by then.
    pub next_within_seconds: u8,
}
call!(SignOfLife => (), "host/sign-of-life", Binary, Host);

impl SignOfLife {
    pub const PREFIX: &str = "cluster/alive/";

    pub fn next_within(&self) -> Duration {
        Duration::from_secs(self.next_within_seconds.into())
    }

    pub fn prefix_of(run: u64) -> String {
        format!("{}{run:x}/", Self::PREFIX)
    }

    /// A key that needs the same rights as a sign, and is none.
    pub fn trial_key(number: u64) -> String {
        format!("{}trials/{number:x}", Self::PREFIX)
    }

    /// Fails unless these keys may do all that a server needs to tell a dead host. Nothing else would
    /// show it before a host dies.
    pub async fn require_access(store: &dyn Store, nonce: u64, patience: Duration) -> Result<()> {
        let keys = [Self::trial_key(nonce)];
        let (put, prefix) =
            (|| store.put(&keys[0], Bytes::new(), Condition::Always), Self::prefix_of(nonce));
        let trial = async {
            hedge(patience, overdue_after(0), || store.list(&prefix)).await?;
            hedge(patience, overdue_after(0), put).await?;
            hedge(patience, overdue_after(0), || store.delete(&keys)).await
        };
        trial.await.map_err(Self::explain_refusal)
    }

    pub fn explain_refusal(error: Error) -> Error {
        if error.kind != ErrorKind::Denied {
            return error;
        }
        Error::denied(format!("the store's keys may not use {}: {error}", Self::PREFIX))
            .with_hint("let hosts write and delete there, and servers list there too")
    }

    /// A later sign has a later key, so a listing that misses a deleted one finds its successor.
    pub fn key(&self) -> String {
        let prefix = Self::prefix_of(self.run);
        format!("{prefix}{:016x}-{:x}", self.sequence, self.next_within_seconds)
    }

    pub fn from_key(key: &str) -> Option<Self> {
        let (run, rest) = key.strip_prefix(Self::PREFIX)?.split_once('/')?;
        let (sequence, next_within) = rest.split_once('-')?;
        Some(Self {
            run: u64::from_str_radix(run, 16).ok()?,
            sequence: u64::from_str_radix(sequence, 16).ok()?,
            next_within_seconds: u8::from_str_radix(next_within, 16).ok()?,
        })
    }
}
