//! Stores to mapped pages, which reach a workspace only when a flush brings them.

use std::sync::Arc;

use async_trait::async_trait;
use forklog_core::Result;
use forklog_workspace::testing::FakeSession;
use forklog_workspace::{Errno, Health, Limits, Mounted, SetAttr};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::saving::MappedFile;
use crate::*;

/// A mount whose flushes bring nothing, and end only while it lets them.
struct SlowFlush(watch::Sender<bool>);

#[async_trait]
impl Mounted for SlowFlush {
    fn path(&self) -> String {
        unreachable!()
    }

    fn health(&self) -> Health {
        Health::default()
    }

    async fn report_syncs(&self) -> Result<()> {
        Ok(())
    }

    async fn capture(&self) -> Result<()> {
        drop(self.0.subscribe().wait_for(|may_end| *may_end).await);
        Ok(())
    }

    async fn unmount(&self) {}
}

fn slow_flush(workspace: &Workspace) -> Arc<SlowFlush> {
    let mount = Arc::new(SlowFlush(watch::Sender::new(false)));
    workspace.attach(&(mount.clone() as Arc<dyn Mounted>));
    mount
}

#[tokio::test(start_paused = true)]
async fn a_change_that_comes_during_a_flush_is_left_for_the_next_cut() {
    let session = FakeSession::new(&[]).await;
    let workspace = session.resume();
    let mount = slow_flush(&workspace);
    put(&workspace, "before", b"").await;
    let change = async {
        sleep(Duration::from_millis(1)).await;
        put(&workspace, "during", b"").await;
    };
    let end_flush = async {
        sleep(Duration::from_millis(100)).await;
        mount.0.send_replace(true);
    };
    tokio::join!(workspace.save(), change, end_flush).0.unwrap();
    assert!(get(&session.saved(), "before").await.is_some());
    assert_eq!(get(&session.saved(), "during").await, None);
}

#[tokio::test(start_paused = true)]
async fn a_flush_that_is_stuck_does_not_stop_a_change_that_it_may_be_waiting_for() {
    let session = FakeSession::new(&[]).await;
    let workspace = session.resume();
    let ino = put(&workspace, "file", b"").await;
    let mount = slow_flush(&workspace);
    let changes = async {
        sleep(Duration::from_millis(1)).await;
        workspace.write(ino, 0, b"data", false).await.unwrap();
        workspace.setattr(ino, SetAttr { size: Some(1), ..SetAttr::default() }).await.unwrap();
        mount.0.send_replace(true);
    };
    timeout(OUTAGE, async { tokio::join!(workspace.save(), changes).0 }).await.unwrap().unwrap();
    assert_eq!(get(&session.saved(), "file").await.unwrap(), b"d");
}

#[tokio::test(start_paused = true)]
async fn a_program_that_keeps_storing_keeps_being_saved() {
    let session = FakeSession::new(&[]).await;
    let workspace = session.resume();
    let mapped = MappedFile::new(&workspace).await;
    sleep(Duration::from_millis(100)).await;
    for number in 1..5 {
        *mapped.dirty.lock() = vec![number];
        sleep(Duration::from_secs(2)).await;
        assert_eq!(get(&session.saved(), "mapped").await.unwrap(), [number]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_frozen_workspace_changes_only_once_it_is_thawed() {
    let session = FakeSession::new(&[]).await;
    let workspace = session.resume();
    let ino = put(&workspace, "file", b"old").await;
    workspace.freeze().await.unwrap();
    assert!(timeout(OUTAGE, workspace.write_back(ino, 0, b"new")).await.is_err());
    assert!(timeout(OUTAGE, workspace.fsync()).await.is_err());
    let thaw = async {
        sleep(OUTAGE).await;
        assert_eq!(read_all(&workspace, ino).await, b"old");
        workspace.thaw();
    };
    tokio::join!(workspace.write(ino, 0, b"new", false), thaw).0.unwrap();
    workspace.save().await.unwrap();
    assert_eq!(get(&session.saved(), "file").await.unwrap(), b"new");
}

#[tokio::test(start_paused = true)]
async fn a_save_waits_for_the_mount_that_it_must_flush() {
    let session = FakeSession::new(&[]).await;
    let workspace = session.resume();
    workspace.expect_mount();
    put(&workspace, "file", b"").await;
    assert!(timeout(OUTAGE, workspace.save()).await.is_err());
    let mount = slow_flush(&workspace);
    mount.0.send_replace(true);
    workspace.save().await.unwrap();
    assert!(get(&session.saved(), "file").await.is_some());
}

/// A write that was refused can leave its page in the kernel's cache for a moment.
#[tokio::test(start_paused = true)]
async fn no_save_after_the_last_succeeds_once_a_store_is_lost() {
    let workspace = FakeSession::new(&[]).await.resume();
    let ino = put(&workspace, "file", b"old").await;
    workspace.close().await.unwrap();
    workspace.fsync().await.unwrap();
    assert_eq!(workspace.write_back(ino, 0, b"new").await, Err(Errno::ROFS));
    for _ in 0..2 {
        assert!(workspace.fsync().await.is_err() && workspace.save().await.is_err());
    }
    assert!(workspace.close().await.is_ok());
}

/// A mount that takes a second to withdraw its pages, during which it would refuse every write.
struct SlowWithdrawal;

#[async_trait]
impl Mounted for SlowWithdrawal {
    fn path(&self) -> String {
        unreachable!()
    }

    fn health(&self) -> Health {
        Health::default()
    }

    async fn report_syncs(&self) -> Result<()> {
        Ok(())
    }

    async fn capture(&self) -> Result<()> {
        Ok(())
    }

    async fn withdraw_pages(&self) {
        sleep(Duration::from_secs(1)).await;
    }

    async fn unmount(&self) {}
}

#[tokio::test(start_paused = true)]
async fn while_its_pages_are_withdrawn_a_workspace_takes_only_their_stores() {
    let session = FakeSession::new(&[]).await;
    let workspace = session.resume();
    let mount: Arc<dyn Mounted> = Arc::new(SlowWithdrawal);
    workspace.attach(&mount);
    let ino = put(&workspace, "file", b"old").await;
    let program = async {
        sleep(Duration::from_millis(1)).await;
        let truncation = SetAttr { size: Some(0), ..SetAttr::default() };
        assert_eq!(workspace.setattr(ino, truncation).await.err(), Some(Errno::ROFS));
        workspace.write_back(ino, 0, b"new").await.unwrap();
    };
    tokio::join!(workspace.close(), program).0.unwrap();
    assert_eq!(get(&session.saved(), "file").await.unwrap(), &b"new"[..]);
}

#[tokio::test(start_paused = true)]
async fn a_store_is_kept_after_an_upgrade_to_a_far_lower_quota() {
    let session = FakeSession::new(&[]).await;
    let grant = session.acquire();
    let workspace = Workspace::open(&session.host(Limits::default()), &grant, OWNER);
    let ino = put(&workspace, "file", &[1; 10_000]).await;
    let state = workspace.hand_over(workspace.freeze().await.unwrap()).await.unwrap();
    let lower = Limits { quota_bytes: 100, late_store_bytes: 100, ..Limits::default() };
    let successor = Workspace::inherit(&session.host(lower), &grant, OWNER, state).unwrap();
    successor.write_back(ino, 10_000, b"new").await.unwrap();
    successor.save().await.unwrap();
    assert!(get(&session.saved(), "file").await.unwrap().ends_with(b"new"));
}
