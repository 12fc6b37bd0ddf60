//! Hearing from hosts. A heartbeat is noted and answered from memory, so neither the store nor a
//! lock can delay it.

use std::sync::Arc;

use forklog_core::limits::HEARTBEAT_INTERVAL;
use forklog_core::{Error, Result};
use forklog_ledger::hosts::{Heard, Name};
use forklog_ledger::{Reader, Writer};
use forklog_protocol::api::{BASES_SHARD, HostList, ListHosts, Notices, ShowNotices};
use forklog_protocol::node::{BaseHint, Heartbeat, HeartbeatReply, ServerList};
use forklog_protocol::{call, namespace};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::gossip;
use super::gossip::revocations::{self, Fate};
use crate::handlers::NO_FAMILY_LOCK;
use crate::soft_state::ANY_HOST;
use crate::{Node, Routes, ShardLeader};

const NAME_BYTES_MAX: usize = 255;

/// Whether a host or machine of any of these names has ever been heard from.
#[derive(Serialize, Deserialize)]
struct WasHeard(Vec<Name>);
call!(WasHeard => bool, "server/was-heard", Binary, Admin);

pub fn register(routes: &mut Routes) {
    routes.on_leader_of(|_, _| Ok(BASES_SHARD), was_heard);
    routes.on_any(heartbeat).on_any(gossip::receive).on_any(revocations::receive);
    routes.on_any(gossip::receive_for_another).on_any(list_hosts).on_any(show_notices);
}

async fn show_notices(node: Arc<Node>, ShowNotices { hosts }: ShowNotices) -> Result<Notices> {
    if hosts.len() > ShowNotices::HOSTS_MAX {
        return Err(Error::invalid(format!("name at most {} hosts", ShowNotices::HOSTS_MAX)));
    }
    Ok(Notices { time_ms: node.env.now().millis(), ..node.hosts.notices(hosts) })
}

async fn list_hosts(node: Arc<Node>, ListHosts {}: ListHosts) -> Result<HostList> {
    let (namespace, mut hosts) = (namespace()?, node.hosts.list());
    for host in &mut hosts {
        host.leases.retain(|lease| namespace.admits(lease.session.family));
    }
    Ok(HostList { hosts })
}

async fn heartbeat(node: Arc<Node>, beat: Heartbeat) -> Result<HeartbeatReply> {
    check(&beat)?;
    let (name, revision, known_peers) =
        (beat.host.name.clone(), beat.servers_revision, beat.peers_version);
    let is_news = hear(&node, &node.leaders(), beat.clone());
    let arrived = Instant::now();
    let reached = node.relay.pass_on(beat.clone(), is_news);
    let is_alone = node.cluster.roster().members.values().all(|it| *it == node.cluster.me);
    let reached = if is_alone && !is_news { Vec::new() } else { reached.await };
    // A server that cannot read the roster may have been replaced by some that it does not know.
    let is_heard_by_all = node.cluster.roster_within(HEARTBEAT_INTERVAL).is_some_and(|roster| {
        roster.members.values().all(|it| *it == node.cluster.me || reached.contains(&it.address))
    });
    if !is_heard_by_all {
        node.speak_for(&beat);
    }

    let (roster, cell) = (node.cluster.roster(), node.hosts.cell_of(&name));
    let members = roster.members.iter();
    let members = members.map(|(name, it)| (it.address.clone(), roster.shards_of(name).collect()));
    Ok(HeartbeatReply {
        // Batches also fail when servers are busy, and other servers would then do no better.
        is_cut_off: node.relay.is_cut_off()
            && roster.members.keys().any(|it| node.cluster.misses(it)),
        servers: (revision != roster.revision)
            .then(|| ServerList { revision: roster.revision, members: members.collect() }),
        peers_version: cell.as_ref().map_or(known_peers, |cell| cell.version),
        peers: cell.filter(|cell| cell.version != known_peers).map(|cell| cell.addresses.clone()),
        ended: node.relay.revocations.among(&beat.leases, Fate::Ended),
        expired: node.relay.revocations.among(&beat.leases, Fate::Expired),
        is_heard_by_all,
        relay_took: arrived.elapsed(),
        now: node.env.now(),
        hosts: node.hosts.count() as u32,
    })
}

fn check(beat: &Heartbeat) -> Result<()> {
    if beat.capacity == 0 || beat.bases.len() > BaseHint::PER_HOST_MAX {
        return Err(Error::invalid("a heartbeat states no capacity, or too many bases"));
    }
    check_host_names(&beat.host.name, &beat.machine, &beat.zone)
}

/// `Invalid` if no server would take the heartbeats of such a host.
pub fn check_host_names(host: &str, machine: &str, zone: &str) -> Result<()> {
    let problem = if [host, machine, zone].iter().any(|name| name.len() > NAME_BYTES_MAX) {
        format!("the name of a host, a machine or a zone has at most {NAME_BYTES_MAX} bytes")
    } else if host == ANY_HOST {
        format!("no host may be named {ANY_HOST:?}, which lets the cluster choose")
    } else {
        return Ok(());
    };
    Err(Error::invalid(problem))
}

/// Notes a heartbeat, however it came. Returns whether it changes where sessions may go.
pub fn hear(node: &Arc<Node>, leader: &[Arc<ShardLeader>], beat: Heartbeat) -> bool {
    if !node.liveness.with(|detector, _| detector.is_news(beat.as_sign())) {
        return false;
    }
    let leader_of = |shard| leader.iter().find(|leader| leader.shard.id() == shard);
    for &lease in &beat.leases {
        if let Some(leader) = leader_of(lease.session.shard()) {
            leader.holders.claim(lease, &beat.host.address);
        }
    }
    node.liveness.with(|detector, now| detector.on_heartbeat(now, beat.as_sign()));
    let keeper = leader_of(BASES_SHARD);
    let heard = node.hosts.hear(beat, keeper.is_some(), tie_break_offset(node));
    if let Some((keeper, (host, machine))) = keeper.zip(heard.names_to_record) {
        let keeper = keeper.clone();
        tokio::spawn(async move {
            let names = [Name::Host(host.clone()), Name::Machine(machine)];
            if record_names(&keeper, names).await.is_err() {
                keeper.node.hosts.record_again(&host);
            }
        });
    }
    heard.is_news
}

/// Servers that place sessions at the same moment do not see each other's. So each starts at its own
/// part of the ring of equally good hosts, and together they load it evenly.
fn tie_break_offset(node: &Node) -> u64 {
    let roster = node.cluster.roster();
    let index = roster.members.keys().position(|name| name == node.name()).unwrap_or(0);
    u64::MAX / roster.members.len().max(1) as u64 * index as u64
}

async fn record_names(leader: &ShardLeader, names: [Name; 2]) -> Result<()> {
    let mut unknown = Vec::new();
    for name in names {
        if leader.shard.row::<Heard>(name.clone()).await?.is_none() {
            unknown.push(name);
        }
    }
    if unknown.is_empty() {
        return Ok(());
    }
    let mut txn = leader.shard.begin(NO_FAMILY_LOCK).await?;
    for name in unknown {
        txn.set(name, &Heard);
    }
    txn.commit().await
}

/// False only if no host or machine of these names has ever been heard from, by any server.
pub async fn may_exist(node: &Node, names: Vec<Name>) -> bool {
    node.call(BASES_SHARD, &WasHeard(names)).await != Ok(false)
}

async fn was_heard(leader: Arc<ShardLeader>, WasHeard(names): WasHeard) -> Result<bool> {
    for name in names {
        if leader.shard.row::<Heard>(name).await?.is_some() {
            return Ok(true);
        }
    }
    leader.confirmed(Ok(false)).await
}
