//! A slot does not wait behind the calls that keep a server's other threads busy.

use std::sync::{Arc, mpsc};

use forklog_core::memory::MemoryStore;
use forklog_core::{Env, ShardId, commit_threads};
use forklog_log::{Backend, Shard};

#[tokio::test]
async fn a_shard_commits_and_confirms_while_no_other_thread_runs() {
    commit_threads::start();
    let backend = Backend::new(Env::real(), Arc::new(MemoryStore::default()), 1 << 20);
    let shard = Shard::take_over(&backend, ShardId(0)).await.unwrap();
    let mut txn = shard.begin(0).await.unwrap();
    txn.put("key", "value");
    let (tell, told) = mpsc::channel();
    commit_threads::spawn(async move { tell.send(txn.commit().await.and(shard.confirm().await)) });
    // This blocks the thread that took the shard over.
    assert_eq!(told.recv().unwrap(), Ok(()));
}
