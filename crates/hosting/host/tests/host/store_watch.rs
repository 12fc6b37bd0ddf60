//! A host finds out that it has lost the store, although none of its saves needs it.

use std::future::ready;
use std::ops::Range;

use forklog_core::{Condition, Listed, Object, PutOutcome, Store};
use forklog_host::watch_store;

use crate::*;

/// It has no objects, and counts its reads.
#[derive(Default)]
struct Watched {
    is_away: AtomicBool,
    reads: Mutex<usize>,
}

#[async_trait]
impl Store for Watched {
    async fn get_range(&self, _: &str, _: Range<u64>) -> Result<Option<Bytes>> {
        *self.reads.lock() += 1;
        if self.is_away.load(SeqCst) { Err(Error::unavailable("it is away")) } else { Ok(None) }
    }

    async fn get(&self, _: &str) -> Result<Option<Object>> {
        unreachable!()
    }

    async fn put(&self, _: &str, _: Bytes, _: Condition) -> Result<PutOutcome> {
        unreachable!()
    }

    async fn list(&self, _: &str) -> Result<Vec<Listed>> {
        unreachable!()
    }

    async fn delete(&self, _: &[String]) -> Result<()> {
        unreachable!()
    }
}

fn watch(rig: &Rig) -> Arc<Watched> {
    let (host, store) = (rig.host.clone(), Arc::new(Watched::default()));
    let watched = store.clone();
    tokio::spawn(async move { watch_store(host, &*watched, || ready(Ok(()))).await });
    store
}

#[tokio::test(start_paused = true)]
async fn a_host_in_use_tells_the_servers_within_five_seconds() {
    let rig = Rig::start().await;
    rig.resume_and_write().await;
    let store = watch(&rig);
    for phase in 0..30 {
        sleep(5 * HEARTBEAT_INTERVAL + phase * MOMENT).await;
        assert!(!rig.last_beat().has_lost_store);
        store.is_away.store(true, SeqCst);
        sleep(Duration::from_secs(5)).await;
        assert!(rig.last_beat().has_lost_store);
        store.is_away.store(false, SeqCst);
    }
}

#[tokio::test(start_paused = true)]
async fn a_host_reads_less_often_when_it_is_idle_or_one_of_very_many() {
    for (is_in_use, hosts, reads) in [(true, 3000, 24), (false, 3000, 6), (true, 24_000, 3)] {
        let rig = Rig::start().await;
        *rig.cluster.hosts.lock() = hosts;
        if is_in_use {
            rig.resume_and_write().await;
        }
        sleep(2 * HEARTBEAT_INTERVAL).await;
        let store = watch(&rig);
        sleep(Duration::from_secs(61)).await;
        assert_eq!(*store.reads.lock(), reads, "{hosts} hosts");
    }
}
