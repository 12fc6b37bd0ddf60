//! Which servers there are, and which of them should lead each shard.
//!
//! All of this is advice. The log's fences keep a shard safe even when two servers both believe
//! that it is theirs, so this module only has to make that brief and rare.

mod addresses;
mod adoption;
mod balance;
mod departures;
pub(crate) mod earlier_servers;
mod failure_detector;
pub(crate) mod later_packs;
mod leadership;
pub(crate) mod log_bucket;
mod log_health;
mod membership;
mod opening;
mod roster;
mod status;
pub(crate) mod store_check;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

pub use addresses::StoreAddress;
pub use adoption::{Adoption, adopt};
use balance::{Balance, Delays};
use departures::Departures;
use failure_detector::{FailureDetector, TICK};
use forklog_core::retry::{FOREVER, retry};
use forklog_core::{Condition, Env, Error, ErrorKind, PutOutcome, Result, ShardId, Store, Version};
use forklog_log::read_object;
use forklog_protocol::Net;
use forklog_protocol::node::SignOfLife;
use futures::future::try_join3;
pub use leadership::lead_assigned_shards;
pub use log_health::WatchedStore;
pub use membership::{keep_membership, leave};
pub use opening::init;
use parking_lot::Mutex;
pub use roster::KEY as ROSTER_KEY;
pub(crate) use roster::Member;
use roster::Roster;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use crate::{Config, Routes, ShardLeader};

/// How long a server waits for its store before it gives up starting.
const START_TIMEOUT: Duration = Duration::from_secs(30);
const STORE_TIMEOUT: Duration = Duration::from_secs(5);
/// A call waits this long for a takeover in progress, which is quicker than being sent again.
const TAKEOVER_TIMEOUT: Duration = Duration::from_secs(2);

pub struct Cluster {
    pub name: String,
    pub me: Member,
    /// When this server started, in milliseconds since 1970.
    pub opened_ms: u64,
    /// The same moment, by the clock that never jumps.
    pub opened: Instant,
    store: Arc<dyn Store>,
    /// The same store.
    pub(crate) watched: Arc<WatchedStore>,
    roster: watch::Sender<Arc<Roster>>,
    log_bucket: Option<log_bucket::LogBucket>,
    /// Held by the one read that is fetching a revision that a peer mentioned.
    catching_up: tokio::sync::Mutex<()>,
    /// The shards that are known here to have started, which the roster may not list yet.
    started: Mutex<BTreeSet<ShardId>>,
    /// Held by the one write that is listing them.
    listing_started: tokio::sync::Mutex<()>,
    /// The shards that this server has led, or has heard another say that it leads. Any other may
    /// come from a copy of the bucket.
    seen_led: Mutex<BTreeSet<ShardId>>,
    checkpoint_turns: forklog_log::CheckpointTurns,
    tails: forklog_log::TailBudget,
    /// The shards led now, and those that cannot be opened.
    pub terms: watch::Sender<BTreeMap<ShardId, Result<Arc<ShardLeader>>>>,
    detector: Mutex<FailureDetector>,
    balance: Mutex<Balance>,
    pub(crate) delays: Delays,
    departures: Mutex<Departures>,
    /// When the newest read of the roster that has succeeded was sent.
    roster_read: Mutex<Instant>,
    /// It has lost the store, and the others have changed the roster since, probably to drop it.
    is_left_behind: AtomicBool,
}

pub fn register(routes: &mut Routes) {
    routes.on_any(membership::answer_ping).on_any(status::status).on_any(status::add_shards);
    routes.on_any(adoption::find_proofs);
}

impl Cluster {
    /// Reads the roster, and takes the place of an earlier run.
    pub async fn open(
        config: &Config,
        env: &Env,
        store: Arc<WatchedStore>,
        net: &Net,
    ) -> Result<Self> {
        let me = Member { address: config.address.clone(), run: env.random() };
        // It only carries the log's bucket until the stored roster has been read.
        let mut first_roster = Roster::new(1)?;
        first_roster.log_bucket = config.log_bucket.as_ref().map(|bucket| bucket.name.clone());
        let cluster = Self {
            name: config.name.clone(),
            detector: Mutex::new(FailureDetector::new(config.name.clone(), me.clone())),
            me,
            opened: Instant::now(),
            opened_ms: env.now().millis(),
            store: store.clone(),
            watched: store,
            roster: watch::Sender::new(Arc::new(first_roster)),
            log_bucket: config.log_bucket.clone(),
            catching_up: Default::default(),
            started: Default::default(),
            listing_started: Default::default(),
            seen_led: Default::default(),
            checkpoint_turns: Default::default(),
            tails: Default::default(),
            terms: Default::default(),
            balance: Default::default(),
            delays: Default::default(),
            departures: Default::default(),
            roster_read: Mutex::new(Instant::now()),
            is_left_behind: Default::default(),
        };
        // Reading first means that a damaged store, or one in a newer format, is not written to.
        retry(START_TIMEOUT, || cluster.inspect_store()).await?;
        cluster.require_address(config, net).await?;
        try_join3(
            cluster.require_no_namesake(net),
            store_check::require_sound_store(&*cluster.store, env),
            SignOfLife::require_access(&*cluster.store, cluster.me.run, START_TIMEOUT),
        )
        .await?;
        if let Some(bucket) = &config.log_bucket {
            store_check::require_sound_store(&*bucket.store, env).await?;
            cluster.require_paired_buckets().await?;
        }
        let arrive = |roster: &mut Roster| {
            let is_earlier_run = |name: &String, member: &mut Member| {
                *name == cluster.name || member.address == cluster.me.address
            };
            let earlier = roster.members.extract_if(.., is_earlier_run).count();
            if earlier > 0 || roster.members.is_empty() {
                roster.members.insert(cluster.name.clone(), cluster.me.clone());
            }
        };
        retry(START_TIMEOUT, || cluster.amend(arrive)).await?;
        // A log with no roster is taken for damage, so this has to wait for the roster.
        if let Some(bucket) = &config.log_bucket {
            bucket.record_owner().await?;
            bucket.record_mark(&*cluster.store, env.random()).await?;
        }
        Ok(cluster)
    }

    pub fn roster(&self) -> Arc<Roster> {
        self.roster.borrow().clone()
    }

    /// The roster, unless it may have changed longer than `age` ago without this server's knowing.
    pub fn roster_within(&self, age: Duration) -> Option<Arc<Roster>> {
        (self.roster_read.lock().elapsed() <= age).then(|| self.roster())
    }

    pub fn is_member(&self) -> bool {
        self.roster.borrow().members.get(&self.name) == Some(&self.me)
    }

    /// The roster, at least as new as this call.
    pub async fn refresh(&self) -> Result<Arc<Roster>> {
        self.read().await?;
        Ok(self.roster())
    }

    /// Tries to fetch a revision that a peer has seen.
    pub async fn catch_up(&self, revision: u64) {
        let is_behind = || self.roster.borrow().revision < revision;
        if !is_behind() {
            return;
        }
        if self.detector.lock().has_lost_store() {
            self.set_left_behind(true);
        }
        let fetch = async {
            let _turn = self.catching_up.lock().await;
            if is_behind() {
                let _ = self.read().await;
            }
        };
        let _ = timeout(STORE_TIMEOUT, fetch).await;
    }

    /// Callers would otherwise wait here for the store, while other servers could answer them.
    pub fn check_is_not_left_behind(&self) -> Result<()> {
        match self.is_left_behind.load(SeqCst) {
            true => Err(Error::unavailable(format!("{} cannot reach the store", self.name))),
            false => Ok(()),
        }
    }

    /// Whether a member has stopped answering this server.
    pub fn misses(&self, name: &str) -> bool {
        self.detector.lock().misses(name)
    }

    /// Returns once this server cannot call `leader`, and its shards will not move for that. A caller
    /// would take this server's other answers for a sign that it is only busy.
    pub async fn parting_from(&self, leader: &str) -> Error {
        while !self.detector.lock().is_parted_from(leader, &self.roster()) {
            sleep(TICK).await;
        }
        Error::unavailable(format!("{} cannot reach {leader}", self.name))
    }

    fn set_left_behind(&self, is_so: bool) {
        // Those who watch the roster also wait for a shard to come or go for this reason.
        self.roster.send_if_modified(|_| self.is_left_behind.swap(is_so, SeqCst) != is_so);
    }

    pub async fn until(&self, is_wanted: impl Fn(&Roster) -> bool) {
        // It cannot fail while `self` holds the sender.
        let _ = self.roster.subscribe().wait_for(|roster| is_wanted(roster)).await;
    }

    /// This server's term as `shard`'s leader, or `None` if the shard is another's.
    pub async fn term_of(&self, shard: ShardId) -> Result<Option<Arc<ShardLeader>>> {
        if let Some(term) = self.terms.borrow().get(&shard) {
            return term.clone().map(Some);
        }
        if !self.roster().has(shard) && !self.refresh().await?.has(shard) {
            return Err(Error::not_found(format!(
                "no such session or base: its id names shard {shard}, which this cluster lacks"
            )));
        }
        let mut terms = self.terms.subscribe();
        let started = async {
            let terms = terms.wait_for(|terms| terms.contains_key(&shard)).await.ok()?;
            terms.get(&shard).cloned()
        };
        tokio::select! {
            biased;
            () = self.until(|roster| !self.is_assigned(roster, shard)) => Ok(None),
            term = timeout(TAKEOVER_TIMEOUT, started) => term
                .map_err(|_| Error::unavailable(format!("shard {shard} is being taken over")))?
                .transpose(),
        }
    }

    /// Returns once the roster says that `shard` has started. Shards that start together share a write.
    async fn list_as_started(&self, shard: ShardId) -> Result<()> {
        let is_listed = || self.roster.borrow().started.contains(&shard);
        if is_listed() {
            return Ok(());
        }
        self.started.lock().insert(shard);
        let _turn = self.listing_started.lock().await;
        if is_listed() {
            return Ok(());
        }
        retry(FOREVER, || self.amend(|_| ())).await
    }

    /// `Corrupt` if the store has lost the roster, without which no server starts.
    pub async fn require_roster(&self) -> Result<()> {
        let missing = || forklog_log::lost(format_args!("{} is missing", roster::KEY));
        self.read().await?.map(drop).ok_or_else(missing)
    }

    /// `Invalid` if a server that started now would not take the two buckets for a pair.
    pub async fn require_paired_buckets(&self) -> Result<()> {
        let Some(bucket) = &self.log_bucket else { return Ok(()) };
        bucket.require_owner().await?;
        bucket.require_mark(&*self.store).await
    }

    /// The shards that this server has found damaged, each with the cause.
    pub(crate) fn damaged(&self) -> BTreeMap<ShardId, String> {
        let terms = self.terms.borrow();
        let errors = terms.iter().filter_map(|(shard, term)| Some((*shard, term.as_ref().err()?)));
        let damage = errors.filter(|(_, error)| error.kind == ErrorKind::Corrupt);
        damage.map(|(shard, error)| (shard, error.message.clone())).collect()
    }

    fn is_assigned(&self, roster: &Roster, shard: ShardId) -> bool {
        roster.leader_of(shard) == Some(&self.me) && !self.is_left_behind.load(SeqCst)
    }

    async fn read(&self) -> Result<Option<(Roster, Version)>> {
        let sent = Instant::now();
        let found = read_object(&*self.store, roster::KEY, STORE_TIMEOUT, Roster::decode).await?;
        if let Some((roster, _)) = &found {
            roster.require_log_bucket(self.roster().log_bucket.as_deref())?;
            self.adopt(roster);
            self.set_left_behind(false);
            let read = &mut *self.roster_read.lock();
            *read = sent.max(*read);
        }
        Ok(found)
    }

    /// Makes one attempt to change the stored roster, sharing the shards out again if members or
    /// shards have come or gone. It also brings the roster to this release's version, and lists the shards
    /// that are known to have started.
    async fn amend(&self, change: impl FnOnce(&mut Roster)) -> Result<()> {
        let (before, condition) = match self.read().await? {
            Some((roster, version)) => (roster, Condition::Matches(version)),
            None => (Roster::clone(&self.roster()), Condition::Absent),
        };
        let mut after = before.clone();
        after.version = roster::VERSION;
        change(&mut after);
        after.started.extend(&*self.started.lock());
        if after.is_out_of_balance(&before) {
            after.share_out();
        }
        if after == before {
            return Ok(());
        }
        after.revision += 1;
        let put = self.store.put(roster::KEY, after.encode(), condition);
        match timeout(STORE_TIMEOUT, put).await.unwrap_or(Ok(PutOutcome::Refused))? {
            PutOutcome::Stored(_) => self.adopt(&after),
            PutOutcome::Refused => return Err(Error::unavailable("the cluster is changing")),
        }
        Ok(())
    }

    fn adopt(&self, roster: &Roster) {
        self.roster.send_if_modified(|known| {
            let is_newer = roster.revision > known.revision;
            if is_newer {
                if roster.members != known.members {
                    tracing::info!(members = ?roster.members.keys(), "the cluster changed");
                    self.departures.lock().note(known, roster);
                }
                *known = Arc::new(roster.clone());
            }
            is_newer
        });
    }
}
