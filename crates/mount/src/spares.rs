//! Keeps mounts with warm kernel caches ready for the bases that are in demand.
//!
//! A spare has shown nothing but a base, and to nobody but the crawler. It is handed out once, and
//! a mount that has served a lease never becomes one.

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use forklog_core::{ChunkRef, Error, Result, Snapshot};
use forklog_protocol::api::Owner;
use forklog_tree::Tree;
use forklog_workspace::Workspace;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};
use tokio_util::task::TaskTracker;

use crate::connection::Shown;
use crate::demand::{Calm, Claim, Demand, allot};
use crate::escort::crawl;
use crate::habits::Habits;
use crate::mount::{Mount, blocking};
use crate::retarget::Comparisons;
use crate::site::Site;
use crate::turns::{TURNS, Urgency};

/// What a spare is taken to cost until one has been made: a tree of 100,000 files.
const BYTES_EACH_GUESS: u64 = 128 << 20;
/// Each also takes a descriptor and a line of the mount table.
const BYTES_EACH_MIN: u64 = 32 << 20;

type StockId = (ChunkRef, (u32, u32));

/// How a host's mounts have come by warm kernel caches.
#[derive(Clone, Copy, Debug)]
pub struct Status {
    pub spares_ready: u64,
    pub spares_used: u64,
    /// Of mounts in which a program had started to walk.
    pub crawls: u64,
}

pub struct Spares {
    site: Arc<Site>,
    budget_bytes: u64,
    state: Mutex<State>,
    changed: Notify,
    makers: TaskTracker,
}

struct State {
    stocks: HashMap<StockId, Stock>,
    calm: Calm,
    closed: bool,
    spares_used: u64,
    crawls: u64,
}

/// The spares of one base, as one owner sees it.
struct Stock {
    base: Workspace,
    comparisons: Arc<Comparisons>,
    habits: Arc<Habits>,
    demand: Demand,
    bytes_each: u64,
    ready: Vec<Arc<Mount>>,
    /// One for each spare being made, which has a mount once it is far enough along.
    making: Vec<Weak<Mutex<Weak<Mount>>>>,
}

impl Spares {
    pub fn start(site: Arc<Site>, budget_bytes: u64) -> Arc<Self> {
        let state = State {
            stocks: HashMap::new(),
            calm: Calm { from: Instant::now() },
            closed: false,
            spares_used: 0,
            crawls: 0,
        };
        let spares = Arc::new(Self {
            site,
            budget_bytes,
            state: Mutex::new(state),
            changed: Notify::new(),
            makers: TaskTracker::new(),
        });
        tokio::spawn(spares.clone().keep());
        spares
    }

    /// Counts a mount of `workspace` as demand, and returns the habits of its base.
    pub fn note_mount(&self, workspace: &Workspace, base: ChunkRef) -> Arc<Habits> {
        let mut state = self.state.lock();
        state.calm.disturb(Instant::now());
        let stock = state.stocks.entry(stock_id(base, workspace.owner())).or_insert_with(|| {
            let tree = Tree::open(workspace.tree().chunks().clone(), &Snapshot::of_root(base));
            Stock {
                comparisons: Arc::new(Comparisons::new(tree.clone())),
                base: Workspace::read_only(tree, workspace.owner()),
                habits: Arc::default(),
                demand: Demand::default(),
                bytes_each: BYTES_EACH_GUESS.min(self.budget_bytes).max(1),
                ready: Vec::new(),
                making: Vec::new(),
            }
        });
        stock.demand.note_mount(Instant::now());
        self.changed.notify_one();
        stock.habits.clone()
    }

    /// A base's habits may have changed, and the host was busy until now.
    pub fn note_crawl(&self) {
        let mut state = self.state.lock();
        state.calm.disturb(Instant::now());
        state.crawls += 1;
        self.changed.notify_one();
    }

    pub fn status(&self) -> Status {
        let State { stocks, spares_used, crawls, .. } = &*self.state.lock();
        let spares_ready = stocks.values().map(|stock| stock.ready.len() as u64).sum();
        Status { spares_ready, spares_used: *spares_used, crawls: *crawls }
    }

    /// A hidden mount that shows nothing, and whose kernel caches hold only what is true of
    /// `workspace`.
    pub async fn take(&self, workspace: &Workspace, base: ChunkRef) -> Option<Arc<Mount>> {
        let id = stock_id(base, workspace.owner());
        let stale = self.comparisons(id)?.stale_for(&workspace.tree()).await?;
        let spare = self.state.lock().stocks.get_mut(&id)?.ready.pop()?;
        let spare = blocking(move || stale.forget(&spare.connection.device).ok().map(|()| spare));
        spare.await.inspect(|_| self.state.lock().spares_used += 1)
    }

    /// Starts the comparison that [`take`](Self::take) will need.
    pub fn prepare(&self, tree: Tree, base: ChunkRef, owner: Owner) {
        if let Some(comparisons) = self.comparisons(stock_id(base, owner)) {
            tokio::spawn(async move { comparisons.stale_for(&tree).await });
        }
    }

    /// `None` if there is no spare to compare for.
    fn comparisons(&self, id: StockId) -> Option<Arc<Comparisons>> {
        let mut state = self.state.lock();
        state.calm.disturb(Instant::now());
        let stock = state.stocks.get(&id).filter(|stock| !stock.ready.is_empty())?;
        Some(stock.comparisons.clone())
    }

    /// Unmounts every spare, and makes no more. Blocks.
    pub fn close(&self) {
        self.state.lock().closed = true;
        self.clear();
    }

    /// Unmounts every spare, and forgets all demand. Blocks.
    pub fn clear(&self) {
        let stocks = std::mem::take(&mut self.state.lock().stocks);
        self.changed.notify_one();
        stocks.into_values().flat_map(Stock::into_mounts).for_each(|mount| mount.unmount());
    }

    pub fn is_making(&self) -> bool {
        !self.makers.is_empty()
    }

    async fn keep(self: Arc<Self>) {
        while !self.state.lock().closed {
            let (surplus, next) = self.restock();
            if !surplus.is_empty() {
                blocking(move || surplus.iter().for_each(|mount| mount.unmount())).await;
            }
            match next {
                Some(next) => drop(timeout_at(next, self.changed.notified()).await),
                None => self.changed.notified().await,
            }
        }
    }

    /// Starts on spares that are lacking. Returns those to unmount, and when to look again.
    fn restock(self: &Arc<Self>) -> (Vec<Arc<Mount>>, Option<Instant>) {
        let (now, mut state) = (Instant::now(), self.state.lock());
        let unwanted = state.stocks.extract_if(|_, stock| stock.demand.peak(now).is_none());
        let mut surplus: Vec<_> = unwanted.flat_map(|(_, stock)| stock.into_mounts()).collect();
        if now < state.calm.from {
            return (surplus, Some(state.calm.from));
        }

        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let mut makers = cores.min(TURNS - 1);
        for stock in state.stocks.values_mut() {
            stock.comparisons.clear();
            stock.making.retain(|making| making.strong_count() > 0);
            makers = makers.saturating_sub(stock.making.len());
        }
        let claims: Vec<_> = state.stocks.values().map(|stock| stock.claim(now)).collect();
        for ((&id, stock), allotted) in
            state.stocks.iter_mut().zip(allot(&claims, self.budget_bytes))
        {
            surplus.extend(stock.ready.drain(allotted.min(stock.ready.len())..));
            while makers > 0 && stock.ready.len() + stock.making.len() < allotted {
                makers -= 1;
                let making = Arc::default();
                stock.making.push(Arc::downgrade(&making));
                let (base, probes) = (stock.base.clone(), stock.habits.probes());
                self.makers.spawn(self.clone().add_spare(id, base, probes, making));
            }
        }
        let expiries = state.stocks.values().filter_map(|stock| stock.demand.peak(now));
        (surplus, expiries.map(|(until, _)| until).min())
    }

    async fn add_spare(
        self: Arc<Self>,
        id: StockId,
        base: Workspace,
        probes: Vec<Vec<u8>>,
        making: Arc<Mutex<Weak<Mount>>>,
    ) {
        let made = self.make(base, probes, &making).await;
        blocking(move || {
            let mut state = self.state.lock();
            drop(making);
            self.changed.notify_one();
            match (state.stocks.get_mut(&id), &made) {
                (Some(stock), Ok((spare, bytes))) => {
                    stock.bytes_each = BYTES_EACH_MIN.max(*bytes);
                    stock.ready.push(spare.clone());
                }
                // The base may have been collected. Another mount of it will say that it was not.
                (Some(stock), Err(error)) => {
                    tracing::debug!(%error, "could not make a spare mount");
                    stock.demand = Demand::default();
                }
                (None, _) => {}
            }
        })
        .await;
    }

    async fn make(
        &self,
        base: Workspace,
        probes: Vec<Vec<u8>>,
        making: &Mutex<Weak<Mount>>,
    ) -> Result<(Arc<Mount>, u64)> {
        base.tree().prefetch().await?;
        let site = self.site.clone();
        let spare = blocking(move || Mount::new(&site)).await?;
        *making.lock() = Arc::downgrade(&spare);
        spare.connection.show(Shown::ToVisitors(base));
        let crawled = crawl(spare.clone(), probes, Urgency::WhenIdle).await;
        // The crawler has had all its answers, and no more come from the base.
        spare.connection.show(Shown::Nothing);
        let crawled =
            crawled.map_err(|error| Error::unavailable(format!("crawl failed: {error}")))?;
        Ok((spare, crawled.kernel_bytes()))
    }
}

impl Stock {
    fn claim(&self, now: Instant) -> Claim {
        let peak =
            self.demand.peak(now).filter(|_| self.habits.walks()).map_or(0, |(_, size)| size);
        // A host's share of a burst varies by about its square root.
        Claim { wanted: peak + peak.min((9 * peak).isqrt()), bytes_each: self.bytes_each }
    }

    fn into_mounts(self) -> impl Iterator<Item = Arc<Mount>> {
        let making =
            self.making.into_iter().filter_map(|making| making.upgrade()?.lock().upgrade());
        self.ready.into_iter().chain(making)
    }
}

fn stock_id(base: ChunkRef, owner: Owner) -> StockId {
    (base, (owner.uid, owner.gid))
}
