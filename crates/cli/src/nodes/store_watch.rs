//! Has a host try its store with the write that its proofs use.

use std::sync::Arc;

use forklog_core::Store;
use forklog_core::retry::FOREVER;
use forklog_host::Host;
use forklog_net::SameStore;

pub async fn watch_store(host: Host, store: Arc<dyn Store>, same_store: SameStore) {
    forklog_host::watch_store(host, &*store, || same_store.try_store(FOREVER)).await;
}
