//! A store of version 1 keeps its keys and merge ancestors, wherever its migration is killed.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use forklog_core::memory::MemoryStore;
use forklog_core::{Condition, Env, Error, Listed, Object, PutOutcome, Result, Store};
use forklog_protocol::{Address, Caller, Incoming, Net, Transport};
use forklog_server::{Config, Server};
use serde_json::Value;
use tokio::time::{sleep, timeout};

use crate::answers::check_answers;
use crate::{KEPT, objects_in};

type Objects = BTreeMap<String, Bytes>;

fn kept() -> PathBuf {
    Path::new(KEPT).join("0.1.0-merges")
}

/// Takes a number of writes in a random order, and then none, as if their server had been killed.
struct Mortal {
    objects: MemoryStore,
    writes_left: AtomicI64,
    chance: Env,
}

impl Mortal {
    async fn admit(&self, key: &str) {
        sleep(Duration::from_millis(self.chance.random() % 50)).await;
        if !key.starts_with("cluster/checks/") && self.writes_left.fetch_sub(1, SeqCst) <= 0 {
            std::future::pending().await
        }
    }
}

#[async_trait]
impl Store for Mortal {
    async fn get(&self, key: &str) -> Result<Option<Object>> {
        self.objects.get(key).await
    }

    async fn get_range(&self, key: &str, range: Range<u64>) -> Result<Option<Bytes>> {
        self.objects.get_range(key, range).await
    }

    async fn put(&self, key: &str, bytes: Bytes, condition: Condition) -> Result<PutOutcome> {
        self.admit(key).await;
        self.objects.put(key, bytes, condition).await
    }

    async fn list(&self, prefix: &str) -> Result<Vec<Listed>> {
        self.objects.list(prefix).await
    }

    async fn delete(&self, keys: &[String]) -> Result<()> {
        self.admit(&keys[0]).await;
        self.objects.delete(keys).await
    }
}

#[async_trait]
impl Transport for Mortal {
    async fn send(&self, _: &Address, _: &str, _: Bytes) -> Result<Bytes> {
        Err(Error::unavailable("there is no other node"))
    }
}

/// Runs a server that opens the store, collects, checks and lists it, and is killed after `writes`.
/// Gives what it leaves behind, and its listing if it got that far.
fn run_server(objects: Objects, writes: i64, seed: u64) -> (Objects, Option<Value>) {
    let chance = Env::seeded(seed, Arc::new(Default::default));
    let (writes_left, env) = (writes.into(), chance.clone());
    let store = Arc::new(Mortal { objects: MemoryStore::default(), writes_left, chance });
    let work = async {
        let config = Config::new("server".into(), Address("server".into()));
        let server = Server::start(config, env, store.clone(), Net(store.clone())).await.ok()?;
        let ask = async |name| {
            let call = Incoming { caller: Caller::Admin, name, body: b"{}" };
            serde_json::from_slice::<Value>(&server.router().answer(call).await.ok()?).ok()
        };
        ask("gc").await?;
        assert_eq!(ask("check").await?["problems"], Value::Array(Vec::new()));
        ask("list").await
    };
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    runtime.enable_time().start_paused(true).build().unwrap().block_on(async {
        for (key, bytes) in objects {
            store.objects.put(&key, bytes, Condition::Absent).await.unwrap();
        }
        let listing = timeout(Duration::from_secs(20), work).await.ok().flatten();
        let mut left = Objects::new();
        for Listed { key, .. } in store.list("").await.unwrap() {
            let object = store.get(&key).await.unwrap();
            left.extend(object.map(|object| (key, object.bytes)));
        }
        (left, listing)
    })
}

/// Nothing new comes before the roster, and in a shard nothing comes before a fence.
fn check_order(original: &Objects, now: &Objects) {
    let is_new = |(key, bytes): &(&String, &Bytes)| original.get(*key) != Some(*bytes);
    for (key, _) in now.iter().filter(is_new).filter(|(key, _)| !key.starts_with("cluster/")) {
        assert!(now["cluster/roster"].starts_with(b"FLcl\x07"), "{key} came before the roster");
        let slots = format!("log/{}/slots/", key.split('/').nth(1).unwrap());
        let first = now.iter().filter(is_new).find(|(key, _)| key.starts_with(&slots));
        let is_fenced = first.is_some_and(|(_, it)| it.len() == 46 && it.starts_with(b"FLsl\x02"));
        assert!(is_fenced || key.ends_with("challenge"), "{key} came before a fence");
    }
}

#[test]
fn a_migration_that_is_killed_after_any_write_is_finished_by_the_next_server() {
    let original = Objects::from_iter(objects_in(&kept()));
    let expected = run_server(original.clone(), i64::MAX, 0).1.unwrap();
    assert_eq!(expected["sessions"].as_array().unwrap().len(), 9);
    for writes in 0.. {
        let (left, listing) = run_server(original.clone(), writes, writes as u64);
        check_order(&original, &left);
        assert_eq!(run_server(left, i64::MAX, 1000).1.as_ref(), Some(&expected), "{writes}");
        if listing.is_some() {
            return assert!(writes > 12, "four shards cannot be taken over in {writes} writes");
        }
    }
}

#[test]
fn every_answer_is_the_one_that_the_writer_gave() {
    check_answers(&kept(), objects_in(&kept()));
}

#[test]
fn the_answers_survive_a_run_of_killed_servers() {
    let chance = Env::seeded(7, Arc::new(Default::default));
    let mut objects = Objects::from_iter(objects_in(&kept()));
    for round in 1..12 {
        objects = run_server(objects, (chance.random() % (4 * round)) as i64, round).0;
    }
    check_answers(&kept(), objects);
}
