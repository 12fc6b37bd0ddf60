//! A fleet's start on a slow store, under a virtual clock.

use std::ops::Range;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;

use async_trait::async_trait;
use bytes::Bytes;
use forklog_core::memory::MemoryStore;
use forklog_core::retry::FOREVER;
use forklog_core::{Condition, Listed, Object, PutOutcome};
use futures::future::{join_all, select_ok};
use tokio::time::sleep_until;

use super::*;

const SECOND: Duration = Duration::from_secs(1);
/// A host that no server takes repeats its heartbeats this often.
const HEARTBEAT_RETRY: Duration = Duration::from_millis(500);

/// Serves its requests in turn, and carries out those whose callers have left too.
struct QueueingStore {
    objects: Arc<MemoryStore>,
    write_takes: Duration,
    /// Reads pass the queue if this is `None`.
    read_takes: Option<Duration>,
    free_at: Mutex<Instant>,
    /// A request that comes before this is lost.
    down_until: Instant,
    writes: AtomicUsize,
}

impl QueueingStore {
    fn new(writes_per_second: u32) -> Self {
        Self {
            objects: Arc::default(),
            write_takes: SECOND / writes_per_second,
            read_takes: None,
            free_at: Instant::now().into(),
            down_until: Instant::now(),
            writes: 0.into(),
        }
    }

    async fn serve<T: Send + 'static>(
        &self,
        takes: Option<Duration>,
        work: impl Future<Output = T> + Send + 'static,
    ) -> T {
        if Instant::now() < self.down_until {
            return std::future::pending().await;
        }
        let due = takes.map_or(Instant::now(), |takes| {
            let mut free_at = self.free_at.lock();
            *free_at = Instant::now().max(*free_at) + takes;
            *free_at
        });
        tokio::spawn(sleep_until(due).then(|()| work)).await.unwrap()
    }
}

#[async_trait]
impl Store for QueueingStore {
    async fn get(&self, key: &str) -> Result<Option<Object>> {
        let (objects, key) = (self.objects.clone(), key.to_owned());
        self.serve(self.read_takes, async move { objects.get(&key).await }).await
    }

    async fn get_range(&self, key: &str, range: Range<u64>) -> Result<Option<Bytes>> {
        self.objects.get_range(key, range).await
    }

    async fn put(&self, key: &str, bytes: Bytes, condition: Condition) -> Result<PutOutcome> {
        self.writes.fetch_add(1, SeqCst);
        let (objects, key) = (self.objects.clone(), key.to_owned());
        let put = async move { objects.put(&key, bytes, condition).await };
        self.serve(Some(self.write_takes), put).await
    }

    async fn list(&self, prefix: &str) -> Result<Vec<Listed>> {
        self.objects.list(prefix).await
    }

    async fn delete(&self, keys: &[String]) -> Result<()> {
        let (objects, keys) = (self.objects.clone(), keys.to_vec());
        self.serve(Some(self.write_takes), async move { objects.delete(&keys).await }).await
    }
}

/// Leads from one host straight to one server.
#[derive(Clone)]
struct Direct {
    host: SameStore,
    server: SameStore,
    /// The server refuses to look at proofs before this.
    busy_until: Instant,
}

#[async_trait]
impl Transport for Direct {
    async fn send(&self, _: &Address, name: &str, body: Bytes) -> Result<Bytes> {
        if name != ProveStore::NAME || Instant::now() < self.busy_until {
            return Err(Error::unavailable("busy"));
        }
        let verdict = self.server.clone().examine(ProveStore::WIRE.decode(&body)?).await?;
        Ok(ProveStore::WIRE.encode(&verdict))
    }
}

impl Route for Direct {
    async fn is_known_to(&self, _: &Address) -> bool {
        !self.host.0.servers.lock().is_empty()
    }
}

impl Direct {
    async fn prove(&self) -> Result<()> {
        self.host.prove(self, &Address("server".into()), self.server.0.process).await
    }
}

fn servers(count: usize, store: &Arc<QueueingStore>) -> Vec<SameStore> {
    (0..count).map(|_| SameStore::of_server("s", store.clone(), None)).collect()
}

/// Starts a host that calls all servers until one takes it.
async fn join(store: Arc<QueueingStore>, servers: Vec<SameStore>, busy_until: Instant) {
    let host = SameStore::of_host("h", store);
    let calls = servers.into_iter().map(|server| {
        let route = Direct { host: host.clone(), server, busy_until };
        Box::pin(async move {
            while route.prove().await.is_err() {
                sleep(HEARTBEAT_RETRY).await;
            }
            Ok::<_, Error>(())
        })
    });
    select_ok(calls).await.map(drop).unwrap();
}

/// Each host needs two writes and two deletes. The fleet gets three times as long as those take.
async fn start_fleet(hosts: u32, server_count: usize, store: QueueingStore) {
    let limit = 3 * 4 * hosts * store.write_takes;
    let store = Arc::new(store);
    let servers = servers(server_count, &store);
    let start = |_| tokio::spawn(join(store.clone(), servers.clone(), Instant::now()));
    let (began, fleet) = (Instant::now(), join_all((0..hosts).map(start)));
    let started = timeout(limit, fleet).await;
    let writes = store.writes.load(SeqCst);
    println!("{hosts} hosts made {writes} writes in {:.0?}", began.elapsed());
    assert!(started.expect("the fleet starts").iter().all(Result::is_ok));
    assert!(writes < 6 * hosts as usize);
}

#[tokio::test(start_paused = true)]
async fn a_fleet_starts_on_a_store_that_queues_writes() {
    start_fleet(3000, 3, QueueingStore::new(300)).await;
}

#[tokio::test(start_paused = true)]
async fn a_fleet_starts_on_a_store_that_queues_reads_too() {
    let store = QueueingStore { read_takes: Some(SECOND / 300), ..QueueingStore::new(30) };
    start_fleet(300, 3, store).await;
}

#[tokio::test(start_paused = true)]
async fn many_servers_cost_a_starting_fleet_no_more_writes() {
    start_fleet(300, 16, QueueingStore::new(30)).await;
}

#[tokio::test(start_paused = true)]
async fn a_host_joins_soon_after_a_long_outage_and_writes_once_during_it() {
    let down_until = Instant::now() + 600 * SECOND;
    let store = Arc::new(QueueingStore { down_until, ..QueueingStore::new(100) });
    join(store.clone(), servers(3, &store), Instant::now()).await;
    // The read that was in flight when the store came back is lost too.
    assert!(down_until.elapsed() < STORE_TIMEOUT + 2 * SECOND);
    assert_eq!(store.writes.load(SeqCst), 3);
}

#[tokio::test(start_paused = true)]
async fn busy_servers_are_shown_one_object_which_is_then_deleted() {
    let store = Arc::new(QueueingStore::new(100));
    join(store.clone(), servers(8, &store), Instant::now() + 30 * SECOND).await;
    assert_eq!(store.writes.load(SeqCst), 2);
    sleep(SECOND).await;
    assert!(store.list("").await.unwrap().is_empty());
}

#[tokio::test(start_paused = true)]
async fn an_object_from_before_a_challenge_does_not_meet_it() {
    let [store, copy] = [(); 2].map(|()| Arc::new(QueueingStore::new(100)));
    let host = SameStore::of_host("h", store.clone());
    let route = |store, busy_for| {
        let (server, busy_until) = (servers(1, store).remove(0), Instant::now() + busy_for);
        Direct { host: host.clone(), server, busy_until }
    };
    route(&store, FOREVER).prove().await.unwrap_err();
    let kept = store.list("cluster/proofs/").await.unwrap();
    copy.put(&kept[0].key, Bytes::new(), Condition::Always).await.unwrap();
    assert!(SameStore::is_failure(&route(&copy, Duration::ZERO).prove().await.unwrap_err()));
}
