//! Keeps a server from serving a copy of its cluster's store.
//!
//! A copy has every byte of its original, so only its address tells it apart. Each bucket therefore
//! records the addresses at which a member or an operator has vouched for it.

use std::fmt;

use forklog_core::retry::retry;
use forklog_core::{Condition, Error, ErrorCode, ErrorKind, PutOutcome, Result, Store, Version};
use forklog_log::envelope::Envelope;
use forklog_log::read_object;
use forklog_protocol::same_store::Greet;
use forklog_protocol::{Address, Net};
use futures::StreamExt;
use futures::future::try_join_all;
use futures::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};

use super::log_bucket::LogBucket;
use super::{START_TIMEOUT, STORE_TIMEOUT};

/// A log's own bucket has it under this key too, since anything under `log/` counts as data.
const KEY: &str = "cluster/addresses";
const ENVELOPE: Envelope = Envelope { noun: "list of addresses", magic: *b"FLad", version: 1 };
/// One that is forgotten only needs a member's proof again.
const ADDRESSES_MAX: usize = 256;

/// The endpoint, bucket and prefix at which a server reaches each of its buckets.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoreAddress {
    pub main: String,
    pub log: Option<String>,
}

impl fmt::Display for StoreAddress {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.main)?;
        self.log.iter().try_for_each(|log| write!(f, " with its log at {log}"))
    }
}

/// A cluster's buckets, as one process reaches them.
pub(super) struct Buckets<'a> {
    pub address: &'a StoreAddress,
    pub main: &'a dyn Store,
    pub log: Option<&'a LogBucket>,
}

impl Buckets<'_> {
    /// Refuses an address that is not recorded, unless one of `members` uses these very buckets.
    pub async fn require_vouched_for(&self, members: Vec<Address>, net: &Net) -> Result<()> {
        let records = try_join_all(self.stores().into_iter().map(read)).await?;
        let Some((known, _)) = records.iter().find(|(known, _)| !known.contains(self.address))
        else {
            return Ok(());
        };
        let mut proofs = FuturesUnordered::from_iter(members.into_iter().map(|it| proves(net, it)));
        while let Some(has_passed) = proofs.next().await {
            if has_passed {
                return self.add_address().await;
            }
        }
        let address = self.address;
        let message = match known.first() {
            Some(home) => format!("{address} may be another copy of the cluster at {home}"),
            None => format!(
                "the cluster at {address} has no address on record, so it may be another copy"
            ),
        };
        Err(Error::invalid(message).with_hint(
            "correct the settings, or start beside a running server. After a move, a restore or an \
             upgrade from 0.6 or earlier, and for a drill, run `forklog init --adopt --store URL` \
             once, or `forklog cluster up --adopt` for a cluster on one machine",
        ))
    }

    /// `Corrupt` unless a server at this address could start with no other running.
    pub async fn require_recorded(&self) -> Result<()> {
        let records = try_join_all(self.stores().into_iter().map(read)).await?;
        if records.iter().all(|(known, _)| known.contains(self.address)) {
            return Ok(());
        }
        Err(Error::corrupt(format!("{KEY} lacks this server's address of the store"))
            .with_hint("`forklog init --adopt --store URL` writes it anew"))
    }

    pub async fn add_address(&self) -> Result<()> {
        for store in self.stores() {
            retry(START_TIMEOUT, || add(store, self.address)).await?;
        }
        Ok(())
    }

    /// The earlier addresses go, since they may now lead to the original of this copy.
    pub async fn replace_addresses(&self) -> Result<()> {
        let record = ENVELOPE.seal(&vec![self.address]);
        for store in self.stores() {
            retry(START_TIMEOUT, || store.put(KEY, record.clone(), Condition::Always)).await?;
        }
        Ok(())
    }

    fn stores(&self) -> Vec<&dyn Store> {
        [self.main].into_iter().chain(self.log.map(|log| &*log.store)).collect()
    }
}

/// The addresses that one bucket has on record. No release up to 0.6 recorded any.
pub(super) async fn read(store: &dyn Store) -> Result<(Vec<StoreAddress>, Option<Version>)> {
    match read_object(store, KEY, START_TIMEOUT, |bytes| ENVELOPE.open(bytes)).await {
        Ok(Some((known, version))) => Ok((known, Some(version))),
        Ok(None) => Ok((Vec::new(), None)),
        Err(damage) if damage.kind == ErrorKind::Corrupt => {
            Err(damage.with_hint("`forklog init --adopt --store URL` writes it anew"))
        }
        Err(error) => Err(error),
    }
}

async fn add(store: &dyn Store, address: &StoreAddress) -> Result<()> {
    let (mut known, version) = read(store).await?;
    if known.contains(address) {
        return Ok(());
    }
    if known.len() >= ADDRESSES_MAX {
        // The first is the operator's own.
        known.remove(1);
    }
    known.push(address.clone());
    let condition = version.map_or(Condition::Absent, Condition::Matches);
    match store.put(KEY, ENVELOPE.seal(&known), condition).await? {
        PutOutcome::Stored(_) => Ok(()),
        PutOutcome::Refused => Err(Error::unavailable(format!("the store does not take {KEY}"))),
    }
}

/// A node answers a greeting only once it has found a new object of the caller's in each bucket.
async fn proves(net: &Net, member: Address) -> bool {
    let greet = || async {
        match net.call(&member, &Greet {}).await {
            Err(verdict) if verdict.is(ErrorCode::OtherStore) => Ok(false),
            answer => answer.map(|()| true),
        }
    };
    retry(STORE_TIMEOUT, greet).await.unwrap_or(false)
}
