//! Reaches whichever server can answer.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use forklog_core::retry::hedge;
use forklog_core::{Result, ShardId};
use parking_lot::RwLock;

use crate::{Address, Call, Net};

/// Far above a commit's usual time, and low enough to get round a frozen server in one failover.
const HEDGE_AFTER: Duration = Duration::from_secs(1);

/// The cluster's servers as a client or a host knows them. What it knows is only a hint, since
/// any server passes a call on to the right leader.
#[derive(Clone)]
pub struct Servers {
    net: Net,
    seeds: Arc<[Address]>,
    known: Arc<RwLock<Known>>,
}

struct Known {
    /// The one that answered last comes first.
    addresses: Vec<Address>,
    leaders: BTreeMap<ShardId, Address>,
}

impl Servers {
    pub fn new(net: Net, seeds: Vec<Address>) -> Self {
        assert!(!seeds.is_empty(), "no server to call");
        let known = Known { addresses: seeds.clone(), leaders: BTreeMap::new() };
        Self { net, seeds: seeds.into(), known: Arc::new(RwLock::new(known)) }
    }

    pub fn net(&self) -> &Net {
        &self.net
    }

    pub fn addresses(&self) -> Vec<Address> {
        self.known.read().addresses.clone()
    }

    /// Replaces the list of servers. The seeds always stay on it.
    pub fn learn_members(&self, members: &[Address]) {
        let addresses = &mut self.known.write().addresses;
        addresses.retain(|address| members.contains(address) || self.seeds.contains(address));
        for member in members {
            if !addresses.contains(member) {
                addresses.push(member.clone());
            }
        }
    }

    pub fn learn_leader(&self, leader: &Address, shards: &[ShardId]) {
        self.known.write().leaders.extend(shards.iter().map(|shard| (*shard, leader.clone())));
    }

    /// Tries the servers in turn until one gives a definite answer or `patience` runs out.
    pub async fn call<C: Call>(&self, call: &C, patience: Duration) -> Result<C::Reply> {
        let body = C::WIRE.encode(call);
        let shard = call.shard();
        let mut attempts = 0;
        let reply = hedge(patience, HEDGE_AFTER, || {
            let (to, body, is_first) =
                (self.candidate(shard, attempts), body.clone(), attempts == 0);
            attempts += 1;
            async move {
                let reply = self.net.0.send(&to, C::NAME, body).await?;
                if !is_first {
                    self.prefer(shard, to);
                }
                Ok(reply)
            }
        });
        C::WIRE.decode(&reply.await?)
    }

    fn candidate(&self, shard: Option<ShardId>, attempt: usize) -> Address {
        let known = self.known.read();
        let leader = shard.and_then(|shard| known.leaders.get(&shard));
        let first = known.addresses.iter().position(|address| Some(address) == leader);
        known.addresses[(first.unwrap_or(0) + attempt) % known.addresses.len()].clone()
    }

    fn prefer(&self, shard: Option<ShardId>, server: Address) {
        let mut known = self.known.write();
        if let Some(index) = known.addresses.iter().position(|address| *address == server) {
            known.addresses.swap(0, index);
        }
        known.leaders.extend(shard.map(|shard| (shard, server)));
    }
}
