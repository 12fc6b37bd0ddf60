//! A store that has lost objects of its cluster is refused, and nothing in it is deleted.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use forklog_core::memory::MemoryStore;
use forklog_core::{Condition, Env, Error, ErrorKind, Listed, Result, ShardId, Store};
use forklog_log::envelope::Envelope;
use forklog_log::{Backend, Shard};
use forklog_protocol::{Address, Net, Transport};
use forklog_server::{Adoption, Collection, Config, LogBucket, Server, StoreAddress, adopt, init};
use tokio::time::sleep;

const PACK: &str = "packs/0/1/p-0-1-1-0";

struct Alone;

#[async_trait]
impl Transport for Alone {
    async fn send(&self, _: &Address, _: &str, _: Bytes) -> Result<Bytes> {
        Err(Error::unavailable("there is no other node"))
    }
}

/// Runs a server of two shards for long enough to survey its packs, and gives those that it led.
async fn run(store: &Arc<MemoryStore>) -> Result<Vec<u16>> {
    run_with(store, None).await
}

/// It makes the cluster first if the store is empty.
async fn run_with(store: &Arc<MemoryStore>, log_bucket: Option<LogBucket>) -> Result<Vec<u16>> {
    if !store.has_any("").await? {
        init(store.clone(), log_bucket.as_ref(), None, 2, &Env::real()).await?;
    }
    serve(store, log_bucket).await
}

async fn serve(store: &Arc<MemoryStore>, log_bucket: Option<LogBucket>) -> Result<Vec<u16>> {
    serve_at(None, store, log_bucket).await
}

async fn serve_at(
    store_address: Option<StoreAddress>,
    store: &Arc<MemoryStore>,
    log_bucket: Option<LogBucket>,
) -> Result<Vec<u16>> {
    let config = Config {
        log_bucket,
        store_address,
        collection: Collection { delay: Duration::from_secs(1), ..Collection::default() },
        ..Config::new("server".into(), Address("server".into()))
    };
    let server = Server::start(config, Env::real(), store.clone(), Net(Arc::new(Alone))).await?;
    sleep(Duration::from_secs(300)).await;
    let shards = server.node().cluster_state().shards.into_iter();
    let leader =
        shards.inspect(|it| assert_eq!(it.leader.is_none(), it.damage.is_some(), "{it:?}"));
    Ok(leader.filter(|it| it.leader.is_some()).map(|it| it.shard.0).collect())
}

/// Two shards with a row each. Shard 0 also has a pack, and shard 1 has none.
async fn used_store(version: u8) -> Arc<MemoryStore> {
    let store = Arc::<MemoryStore>::default();
    assert_eq!(run(&store).await, Ok(vec![0, 1]));
    for id in [0, 1].map(ShardId) {
        let backend = Backend::new(Env::real(), store.clone(), 1 << 20);
        let shard = Shard::take_over(&backend, id).await.unwrap();
        let mut txn = shard.begin(0).await.unwrap();
        txn.put("~row", "");
        // The pack's upload was given out, and has no row since it is condemned.
        assert_eq!(txn.next(b"cu").await, Ok(1));
        txn.commit().await.unwrap();
        shard.resign();
    }
    store.put(PACK, "data".into(), Condition::Absent).await.unwrap();
    if version == 1 {
        let envelope = Envelope { noun: "cluster", magic: *b"FLcl", version };
        // Revision 9 and two shards, with no members, leaders or doubt.
        let roster = envelope.seal(&[9u8, 2, 0, 2, 0, 0, 0]);
        store.put("cluster/roster", roster, Condition::Always).await.unwrap();
    }
    store
}

/// Deletes every object under the prefixes, and gives those that remain.
async fn lose(store: &MemoryStore, prefixes: &[&str]) -> Vec<Listed> {
    for prefix in prefixes {
        let keys = Vec::from_iter(store.list(prefix).await.unwrap().into_iter().map(|it| it.key));
        assert!(!keys.is_empty(), "{prefix}");
        store.delete(&keys).await.unwrap();
    }
    store.list("").await.unwrap()
}

#[tokio::test(start_paused = true)]
async fn a_sound_store_opens_and_its_stray_pack_is_collected() {
    for version in [1, 2] {
        let store = used_store(version).await;
        assert_eq!(run(&store).await, Ok(vec![0, 1]));
        assert!(store.get(PACK).await.unwrap().is_none());
    }
}

#[tokio::test(start_paused = true)]
async fn a_server_does_not_start_without_the_roster_or_the_log() {
    let cases: [(u8, &[&str]); 7] = [
        (2, &["log/"]),
        (2, &["log/", "packs/"]),
        (2, &["cluster/"]),
        (2, &["cluster/", "packs/"]),
        (2, &["cluster/", "log/"]),
        (1, &["log/"]),
        (1, &["log/1/"]),
    ];
    for (version, lost) in cases {
        let store = used_store(version).await;
        let left = lose(&store, lost).await;
        assert_eq!(run(&store).await.map_err(|it| it.kind), Err(ErrorKind::Corrupt), "{lost:?}");
        let made = init(store.clone(), None, None, 2, &Env::real()).await;
        let expected = if lost[0] == "cluster/" { Err(ErrorKind::Corrupt) } else { Ok(false) };
        assert_eq!(made.map_err(|it| it.kind), expected, "{lost:?}");
        assert_eq!(store.list("").await.unwrap(), left, "{lost:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_shard_that_has_lost_objects_stays_closed_and_the_other_serves() {
    for (version, shard, lost) in [
        (2, 0, ""),
        (2, 1, ""),
        (2, 0, "head"),
        (2, 0, "slots/"),
        (1, 0, "slots/"),
        (2, 1, "slots/0000000000000001"),
    ] {
        let (store, lost) = (used_store(version).await, format!("log/{shard}/{lost}"));
        lose(&store, &[&lost]).await;
        let owned = async || {
            let (slots, packs) = (format!("log/{shard}/slots/"), format!("packs/{shard}/"));
            (store.list(&slots).await, store.list(&packs).await)
        };
        let left = owned().await;
        assert_eq!(run(&store).await, Ok(vec![1 - shard]), "{lost}");
        assert_eq!(owned().await, left, "{lost}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_log_in_its_own_bucket_opens_only_from_there() {
    let [main, log, other] = [(); 3].map(|()| Arc::<MemoryStore>::default());
    let bucket = |name: &str, store: &Arc<MemoryStore>| {
        Some(LogBucket {
            name: name.into(),
            owner: "main".into(),
            route: Default::default(),
            store: store.clone(),
        })
    };
    for _ in 0..2 {
        assert_eq!(run_with(&main, bucket("fast", &log)).await, Ok(vec![0, 1]));
    }
    assert!(!main.has_any("log/").await.unwrap());
    assert_eq!(log.list("").await.unwrap(), log.list("log/").await.unwrap());

    for (store, log_bucket, kind) in [
        (&main, None, ErrorKind::Invalid),
        (&main, bucket("slow", &other), ErrorKind::Invalid),
        // A bucket of the same name has lost the log, and a new cluster finds another's.
        (&main, bucket("fast", &other), ErrorKind::Corrupt),
        (&other, bucket("fast", &log), ErrorKind::Corrupt),
        (&used_store(2).await, bucket("slow", &other), ErrorKind::Invalid),
    ] {
        assert_eq!(run_with(store, log_bucket).await.unwrap_err().kind, kind);
        assert_eq!(other.list("").await.unwrap(), []);
    }
}

/// The shard must stay closed, with nothing of it written or deleted, and the other must serve.
async fn assert_refused(store: &Arc<MemoryStore>) {
    let owned = async || (store.list("log/0/slots/").await, store.list("packs/0/").await);
    let before = owned().await;
    assert_eq!(run(store).await, Ok(vec![1]));
    assert_eq!(owned().await, before);
}

#[tokio::test(start_paused = true)]
async fn a_log_that_is_older_than_a_pack_stays_closed_until_the_pack_is_gone() {
    for later in ["packs/0/1/p-0-1-2-0", "packs/0/9/p-0-9-10-3", "packs/0/0/p-0-0-9-0"] {
        let store = used_store(2).await;
        store.put(later, "data".into(), Condition::Absent).await.unwrap();
        assert_refused(&store).await;
        store.delete(&[later.into()]).await.unwrap();
        assert_eq!(run(&store).await, Ok(vec![0, 1]));
    }
}

#[tokio::test(start_paused = true)]
async fn a_log_that_has_lost_its_newest_slot_stays_closed_until_that_is_back() {
    let store = used_store(2).await;
    let backend = Backend::new(Env::real(), store.clone(), 1 << 20);
    let shard = Shard::take_over(&backend, ShardId(0)).await.unwrap();
    shard.spawn(shard.clone().keep_recording_end());
    let mut txn = shard.begin(0).await.unwrap();
    txn.put("~newest", "");
    txn.commit().await.unwrap();
    sleep(Duration::from_secs(2)).await;
    shard.resign();

    let newest = store.list("log/0/slots/").await.unwrap().pop().unwrap().key;
    let bytes = store.get(&newest).await.unwrap().unwrap().bytes;
    store.delete(std::slice::from_ref(&newest)).await.unwrap();
    lose(&store, &["log/0/spares/"]).await;
    assert_refused(&store).await;
    store.put(&newest, bytes, Condition::Absent).await.unwrap();
    assert_eq!(run(&store).await, Ok(vec![0, 1]));
}

async fn copy_all(from: &MemoryStore, to: &MemoryStore) {
    for Listed { key, .. } in from.list("").await.unwrap() {
        let bytes = from.get(&key).await.unwrap().unwrap().bytes;
        to.put(&key, bytes, Condition::Absent).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_backup_with_the_originals_name_cannot_take_its_log() {
    let [main, log, main_copy, log_copy] = [(); 4].map(|()| Arc::<MemoryStore>::default());
    let bucket = |store: &Arc<MemoryStore>| {
        Some(LogBucket {
            name: "fast".into(),
            owner: "main".into(),
            route: Default::default(),
            store: store.clone(),
        })
    };
    assert_eq!(run_with(&main, bucket(&log)).await, Ok(vec![0, 1]));
    copy_all(&main, &main_copy).await;
    copy_all(&log, &log_copy).await;
    assert_eq!(run_with(&main, bucket(&log)).await, Ok(vec![0, 1]));
    let before = log.list("").await.unwrap();
    assert_eq!(run_with(&main_copy, bucket(&log)).await.unwrap_err().kind, ErrorKind::Invalid);
    assert_eq!(log.list("").await.unwrap(), before);
    assert_eq!(run_with(&main_copy, bucket(&log_copy)).await, Ok(vec![0, 1]));
    assert_eq!(run_with(&main, bucket(&log)).await, Ok(vec![0, 1]));
}

#[tokio::test(start_paused = true)]
async fn an_older_copy_of_a_log_in_its_own_bucket_stays_closed() {
    let [main, log, copy] = [(); 3].map(|()| Arc::<MemoryStore>::default());
    let bucket = |store: &Arc<MemoryStore>| {
        Some(LogBucket {
            name: "fast".into(),
            owner: "main".into(),
            route: Default::default(),
            store: store.clone(),
        })
    };
    assert_eq!(run_with(&main, bucket(&log)).await, Ok(vec![0, 1]));
    copy_all(&log, &copy).await;
    assert_eq!(run_with(&main, bucket(&log)).await, Ok(vec![0, 1]));
    assert_eq!(run_with(&main, bucket(&copy)).await, Ok(vec![]));
    assert_eq!(run_with(&main, bucket(&log)).await, Ok(vec![0, 1]));
}

#[tokio::test(start_paused = true)]
async fn a_copy_of_the_main_bucket_cannot_take_the_originals_log() {
    let [main, log] = [(); 2].map(|()| Arc::<MemoryStore>::default());
    let bucket = |owner: &str| LogBucket {
        name: "fast".into(),
        owner: owner.into(),
        route: Default::default(),
        store: log.clone(),
    };
    init(main.clone(), Some(&bucket("live")), None, 2, &Env::real()).await.unwrap();
    let start = async |owner: &str| {
        let config = Config {
            log_bucket: Some(bucket(owner)),
            ..Config::new("server".into(), Address("server".into()))
        };
        let started = Server::start(config, Env::real(), main.clone(), Net(Arc::new(Alone))).await;
        started.map(drop).map_err(|error| error.kind)
    };
    assert_eq!(start("live").await, Ok(()));
    assert_eq!(start("copy").await, Err(ErrorKind::Invalid));
    assert_eq!(start("live").await, Ok(()));
}

#[tokio::test(start_paused = true)]
async fn only_init_makes_a_cluster_and_a_repeat_changes_nothing() {
    let store = Arc::<MemoryStore>::default();
    assert_eq!(serve(&store, None).await.unwrap_err().kind, ErrorKind::Invalid);
    let address = StoreAddress { main: "main".into(), log: None };
    let adoption = Adoption { address, net: None, is_original_retired: true };
    let adopted = adopt(store.clone(), None, &adoption, &Env::real()).await;
    assert_eq!(adopted.unwrap_err().kind, ErrorKind::Invalid);
    assert_eq!(store.list("").await.unwrap(), []);
    assert_eq!(init(store.clone(), None, None, 3, &Env::real()).await, Ok(true));
    assert_eq!(init(store.clone(), None, None, 5, &Env::real()).await, Ok(false));
    assert_eq!(serve(&store, None).await, Ok(vec![0, 1, 2]));
}

/// A cluster's two buckets, which are reached by a route: the log's address and the main one's.
#[derive(Default)]
struct Pair {
    main: Arc<MemoryStore>,
    log: Arc<MemoryStore>,
}

impl Pair {
    async fn init(route: [&str; 2]) -> Self {
        let pair = Self::default();
        let (address, log) = pair.by(route);
        init(pair.main.clone(), Some(&log), Some(&address), 2, &Env::real()).await.unwrap();
        assert_eq!(pair.serve(route).await, Ok(vec![0, 1]));
        pair
    }

    fn by(&self, route: [&str; 2]) -> (StoreAddress, LogBucket) {
        let address = StoreAddress { main: route[1].into(), log: Some(route[0].into()) };
        let (route, store) = (route.map(String::from), self.log.clone());
        (address, LogBucket { name: "fast".into(), owner: "main".into(), route, store })
    }

    async fn serve(&self, route: [&str; 2]) -> Result<Vec<u16>, ErrorKind> {
        let (address, log) = self.by(route);
        serve_at(Some(address), &self.main, Some(log)).await.map_err(|error| error.kind)
    }

    async fn adopt(&self, route: [&str; 2], is_original_retired: bool) -> Result<(), ErrorKind> {
        let (address, log) = self.by(route);
        let adoption = Adoption { address, net: Some(Net(Arc::new(Alone))), is_original_retired };
        adopt(self.main.clone(), Some(&log), &adoption, &Env::real()).await.map_err(|it| it.kind)
    }

    async fn objects(&self) -> [Vec<Listed>; 2] {
        [self.main.list("").await.unwrap(), self.log.list("").await.unwrap()]
    }
}

#[tokio::test(start_paused = true)]
async fn every_new_pair_of_addresses_has_to_be_adopted() {
    let mut last = ["old", "old"];
    let pair = Pair::init(last).await;
    for route in [["new", "new"], ["other", "old"], ["old", "new"]] {
        let before = pair.objects().await;
        assert_eq!(pair.serve(route).await, Err(ErrorKind::Invalid));
        assert_eq!(pair.objects().await, before);
        pair.adopt(route, false).await.unwrap();
        assert_eq!(pair.serve(route).await, Ok(vec![0, 1]));
        assert_eq!(pair.serve(last).await, Err(ErrorKind::Invalid));
        last = route;
    }
}

#[tokio::test(start_paused = true)]
async fn the_routes_of_an_earlier_release_start_no_server_and_still_guard_their_pair() {
    for (route, is_retired) in [(["a", "b"], false), (["a", "c"], true), (["c", "b"], true)] {
        let pair = Pair::init(["a", "b"]).await;
        for store in [&pair.main, &pair.log] {
            lose(store, &["cluster/addresses"]).await;
        }
        pair.log.put("log/routes/to-a/from-b", Bytes::new(), Condition::Absent).await.unwrap();
        assert_eq!(pair.serve(route).await, Err(ErrorKind::Invalid));
        if is_retired {
            assert_eq!(pair.adopt(route, false).await, Err(ErrorKind::Invalid));
        }
        pair.adopt(route, is_retired).await.unwrap();
        assert_eq!(pair.serve(route).await, Ok(vec![0, 1]));
    }
}

/// Commits these rows one by one, and ends with no record of how far the log came.
async fn commit_and_crash(store: &Arc<MemoryStore>, rows: &[&'static str]) {
    let backend = Backend::new(Env::real(), store.clone(), 1 << 20);
    let shard = Shard::take_over(&backend, ShardId(0)).await.unwrap();
    for row in rows {
        let mut txn = shard.begin(0).await.unwrap();
        txn.put(*row, "");
        txn.commit().await.unwrap();
    }
    shard.resign();
}

#[tokio::test(start_paused = true)]
async fn slots_that_nothing_else_records_come_back_from_their_spares() {
    let (store, rows) = (used_store(2).await, ["~first", "~second"]);
    commit_and_crash(&store, &rows).await;
    let slots = store.list("log/0/slots/").await.unwrap();
    let newest = Vec::from_iter(slots.into_iter().rev().take(rows.len()).map(|it| it.key));
    store.delete(&newest).await.unwrap();
    assert_eq!(run(&store).await, Ok(vec![0, 1]));

    let backend = Backend::new(Env::real(), store.clone(), 1 << 20);
    let shard = Shard::take_over(&backend, ShardId(0)).await.unwrap();
    for row in rows {
        assert!(shard.get(row.as_bytes()).await.unwrap().is_some(), "{row}");
    }
    shard.checkpoint().await.unwrap();
    assert_eq!(store.list("log/0/spares/").await.unwrap(), []);
}

#[tokio::test(start_paused = true)]
async fn the_spare_of_a_deposed_leaders_write_does_not_replace_a_lost_fence() {
    let store = used_store(2).await;
    let backend = Backend::new(Env::real(), store.clone(), 1 << 20);
    let deposed = Shard::take_over(&backend, ShardId(0)).await.unwrap();
    commit_and_crash(&store, &["~committed"]).await;
    let mut txn = deposed.begin(0).await.unwrap();
    txn.put("~refused", "");
    txn.commit().await.unwrap_err();
    let fence = store.list("log/0/slots/").await.unwrap().into_iter().nth_back(1).unwrap().key;
    assert!(store.get(&fence.replace("slots", "spares")).await.unwrap().is_some());
    store.delete(&[fence]).await.unwrap();
    assert_refused(&store).await;
}

#[tokio::test(start_paused = true)]
async fn spares_that_cannot_mend_a_log_keep_it_closed_until_they_are_given_up() {
    for case in ["the fence is lost", "a spare is lost", "the last spare is damaged"] {
        let store = used_store(2).await;
        commit_and_crash(&store, &["~first", "~second"]).await;
        let slots = store.list("log/0/slots/").await.unwrap();
        let newest = Vec::from_iter(slots.into_iter().rev().map(|it| it.key));
        let spare = |index: usize| newest[index].replace("slots", "spares");
        match case {
            "the fence is lost" => {
                // The floor then lies above the first slot, so nothing counts the fences.
                let backend = Backend::new(Env::real(), store.clone(), 1 << 20);
                let shard = Shard::take_over(&backend, ShardId(0)).await.unwrap();
                shard.checkpoint().await.unwrap();
                shard.resign();
                commit_and_crash(&store, &["~third"]).await;
                let slots = store.list("log/0/slots/").await.unwrap().into_iter();
                store.delete(&Vec::from_iter(slots.rev().take(2).map(|it| it.key))).await.unwrap();
            }
            "a spare is lost" => {
                store.delete(&[newest[0].clone(), newest[1].clone(), spare(1)]).await.unwrap();
            }
            _ => {
                store.delete(&newest[..1]).await.unwrap();
                store.put(&spare(0), "damaged".into(), Condition::Always).await.unwrap();
            }
        }
        assert_refused(&store).await;
        lose(&store, &["log/0/spares/"]).await;
        assert_eq!(run(&store).await, Ok(vec![0, 1]), "{case}");
    }
}
