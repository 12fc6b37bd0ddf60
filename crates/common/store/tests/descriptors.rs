//! A server with few descriptors, and a store that leaves its reads unanswered.

use forklog_core::flow::Progress;
use forklog_core::retry::FOREVER;
use forklog_core::{commit_threads, descriptors, membership_thread};
use forklog_store::{Keys, StoreArgs};
use tempfile::TempDir;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::net::TcpListener;
use tokio::task::JoinSet;

#[tokio::test]
async fn reads_past_their_share_are_refused_and_hold_up_neither_commits_nor_membership() {
    let shares = descriptors::divide(512).unwrap();
    commit_threads::start();
    membership_thread::start();
    let (dir, listener) =
        (TempDir::new().unwrap(), TcpListener::bind("127.0.0.1:0").await.unwrap());
    let keys = dir.path().join("keys");
    Keys::generate().write(&keys).unwrap();
    let url = format!("http://{}/lab", listener.local_addr().unwrap());
    let store = StoreArgs::new(url, Some(keys)).open().unwrap();
    let read = |key: &'static str| {
        let store = store.clone();
        Progress::allow_silence(FOREVER, async move { store.get(key).await })
    };
    let mut connections = Vec::new();
    let mut next_request = async || {
        let mut lines = BufReader::new(listener.accept().await.unwrap().0).lines();
        let line = lines.next_line().await.unwrap().unwrap();
        connections.push(lines);
        line
    };

    let mut reads = JoinSet::new();
    for _ in 0..shares.store.requests.size {
        reads.spawn(read("early"));
        assert_eq!(next_request().await, "GET /lab/early HTTP/1.1");
    }
    tokio::select! {
        line = next_request() => panic!("it also sent {line}"),
        late = read("late") => {
            assert!(late.unwrap_err().message.contains("descriptors for its store"));
        }
    }
    commit_threads::spawn(read("slot"));
    assert_eq!(next_request().await, "GET /lab/slot HTTP/1.1");
    membership_thread::spawn(read("roster"));
    assert_eq!(next_request().await, "GET /lab/roster HTTP/1.1");
}
