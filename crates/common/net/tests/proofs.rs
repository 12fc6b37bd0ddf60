//! What the proof of a common store costs, and whom it keeps apart.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use bytes::Bytes;
use forklog_core::memory::MemoryStore;
use forklog_core::{Condition, Listed, Object, PutOutcome, Result, Store};
use forklog_net::{
    Authority, ListenArgs, Listener, Role, SameStore, Throttle, connect_node, routes,
};
use forklog_protocol::same_store::{Greet, ListStrangers, ProveStore};
use forklog_protocol::{Address, Call, Caller, Incoming, Net, Router, call};
use serde::{Deserialize, Serialize};
use tempfile::TempDir;

#[derive(Serialize, Deserialize)]
struct ToHost;
call!(ToHost => (), "mount/anything", Binary, Host);

#[derive(Default)]
struct Bucket {
    objects: MemoryStore,
    writes: AtomicUsize,
    misses_next_read: AtomicBool,
}

#[async_trait::async_trait]
impl Store for Bucket {
    async fn get(&self, key: &str) -> Result<Option<Object>> {
        if self.misses_next_read.swap(false, SeqCst) {
            return Ok(None);
        }
        self.objects.get(key).await
    }

    async fn get_range(&self, key: &str, range: Range<u64>) -> Result<Option<Bytes>> {
        self.objects.get_range(key, range).await
    }

    async fn put(&self, key: &str, bytes: Bytes, condition: Condition) -> Result<PutOutcome> {
        self.writes.fetch_add(1, SeqCst);
        self.objects.put(key, bytes, condition).await
    }

    async fn list(&self, prefix: &str) -> Result<Vec<Listed>> {
        self.objects.list(prefix).await
    }

    async fn delete(&self, keys: &[String]) -> Result<()> {
        self.objects.delete(keys).await
    }
}

struct Node {
    address: Address,
    net: Net,
    router: Arc<Router>,
}

struct Cluster(TempDir, Authority);

impl Cluster {
    fn new() -> Self {
        let dir = TempDir::new().unwrap();
        let authority = Authority::open_or_create(&dir.path().join("authority")).unwrap();
        Self(dir, authority)
    }

    fn server(&self, store: &Arc<Bucket>, log_store: Option<Arc<dyn Store>>) -> Node {
        self.start(Role::Server, SameStore::of_server("s", store.clone(), log_store))
    }

    fn host(&self, store: &Arc<Bucket>) -> Node {
        self.start(Role::Host, SameStore::of_host("h", store.clone()))
    }

    fn start(&self, role: Role, same_store: SameStore) -> Node {
        let credentials = self.0.path().join(rand::random::<u64>().to_string());
        self.1.issue(role, &[], &credentials).unwrap();
        let listen = ([127, 0, 0, 1], 0).into();
        let listener =
            Listener::bind(&ListenArgs { listen, advertise: None, credentials }).unwrap();
        let (mut router, throttle) = (Router::default(), Throttle::default());
        same_store.register(&mut router);
        router.on(async |ToHost| Ok(())).answer_as_run(1);
        let (router, address) = (Arc::new(router), listener.address().clone());
        let net = connect_node(&same_store, listener.credentials(), &throttle);
        let routes = same_store.guard(routes(router.clone(), listener.credentials(), &throttle));
        tokio::spawn(listener.serve(routes));
        Node { address, net, router }
    }
}

impl Node {
    async fn greet(&self, server: &Self) -> Result<()> {
        self.net.call(&server.address, &Greet {}).await
    }

    async fn call(&self, host: &Self) -> Result<()> {
        self.net.call(&host.address, &ToHost).await
    }

    async fn strangers(&self) -> Vec<String> {
        let call = Incoming { caller: Caller::Admin, name: ListStrangers::NAME, body: &[] };
        ListStrangers::WIRE.decode(&self.router.answer(call).await.unwrap()).unwrap()
    }
}

fn is_refused(answer: Result<()>) -> bool {
    answer.is_err_and(|error| SameStore::is_failure(&error))
}

#[tokio::test]
async fn a_host_proves_itself_once_for_all_servers_in_both_directions() {
    let (cluster, store) = (Cluster::new(), Arc::default());
    let servers = [(); 4].map(|()| cluster.server(&store, None));
    for server in &servers[1..] {
        server.greet(&servers[0]).await.unwrap();
    }
    let (host, before) = (cluster.host(&store), store.writes.load(SeqCst));
    for server in &servers {
        host.greet(server).await.unwrap();
        server.call(&host).await.unwrap();
    }
    // One is the proof, and the other the trial of a sign of life.
    assert_eq!(store.writes.load(SeqCst) - before, 2);
}

#[tokio::test]
async fn nodes_that_have_passed_on_two_stores_refuse_each_other() {
    let cluster = Cluster::new();
    let start = async || {
        let store = Arc::default();
        let ([server, peer], host) =
            ([(); 2].map(|()| cluster.server(&store, None)), cluster.host(&store));
        server.greet(&peer).await.unwrap();
        host.greet(&peer).await.unwrap();
        (server, host)
    };
    let ((server, _), (other_server, other_host)) = (start().await, start().await);
    assert!(is_refused(other_host.greet(&server).await));
    assert_eq!(server.strangers().await, ["host h"]);
    assert!(is_refused(server.call(&other_host).await));
    assert!(is_refused(other_server.greet(&server).await));
}

#[tokio::test]
async fn no_third_server_speaks_for_two_with_different_log_buckets() {
    let (cluster, store) = (Cluster::new(), Arc::default());
    let [one, other] = [(); 2].map(|()| cluster.server(&store, Some(Arc::new(Bucket::default()))));
    let third = cluster.server(&store, None);
    one.greet(&third).await.unwrap();
    other.greet(&third).await.unwrap();
    assert!(is_refused(one.greet(&other).await));
}

#[tokio::test]
async fn a_proof_that_its_caller_has_given_up_and_deleted_blames_nobody() {
    let (cluster, store) = (Cluster::new(), Arc::default());
    let (server, host) = (cluster.server(&store, None), cluster.host(&store));
    let title = "host h".into();
    let late = ProveStore { nonce: 1, has_log_store: false, caller: 1, title, is_server: false };
    assert!(host.net.call(&server.address, &late).await.unwrap().is_none());
    assert!(server.strangers().await.is_empty());
}

#[tokio::test]
async fn a_store_that_misses_a_new_object_once_fails_no_proof() {
    let (cluster, store) = (Cluster::new(), Arc::default());
    let (server, host) = (cluster.server(&store, None), cluster.host(&store));
    store.misses_next_read.store(true, SeqCst);
    assert_eq!(host.greet(&server).await, Ok(()));
}
