//! What is saved, when, and at what cost.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use async_trait::async_trait;
use forklog_core::{Change, ErrorKind, Position, Result};
use forklog_protocol::node::Ticket;
use forklog_workspace::testing::FakeSession;
use forklog_workspace::{Errno, Health, Mounted, RenameMode, SetAttr};
use futures::future::join_all;
use parking_lot::Mutex;
use rand::RngExt;
use tokio::time::{sleep, timeout};

use crate::*;

fn packs(session: &FakeSession) -> usize {
    session.packs.packs.lock().len()
}

fn bytes_stored(session: &FakeSession) -> usize {
    session.packs.packs.lock().values().map(|pack| pack.len()).sum()
}

/// A mount whose one file has pages that the kernel has yet to write back.
pub struct MappedFile {
    workspace: Workspace,
    ino: u64,
    pub dirty: Mutex<Vec<u8>>,
}

impl MappedFile {
    pub async fn new(workspace: &Workspace) -> Arc<Self> {
        let ino = put(workspace, "mapped", b"").await;
        let file = Arc::new(Self { workspace: workspace.clone(), ino, dirty: Mutex::default() });
        workspace.attach(&(file.clone() as Arc<dyn Mounted>));
        file
    }
}

#[async_trait]
impl Mounted for MappedFile {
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
        let pages = std::mem::take(&mut *self.dirty.lock());
        for (index, page) in pages.chunks(4096).enumerate() {
            self.workspace.write_back(self.ino, index as u64 * 4096, page).await.unwrap();
        }
        Ok(())
    }

    async fn unmount(&self) {}
}

#[tokio::test(start_paused = true)]
async fn a_small_change_is_one_record_and_no_pack() {
    let session = FakeSession::new(&[]).await;
    let (workspace, before) = (session.resume(), packs(&session));
    put(&workspace, "file", &noise(4096)).await;
    assert_eq!(workspace.save().await, Ok(Position(1)));
    assert!(matches!(session.records()[..], [Change::Edits(_)]));
    assert_eq!(packs(&session), before);
}

/// Replaces a file as an editor does, as `ar` does, or in place.
async fn rewrite(workspace: &Workspace, name: &str, data: &[u8], way: usize) {
    match way % 3 {
        0 => {
            put(workspace, "draft", data).await;
            let (from, to) = ((ROOT, &b"draft"[..]), (ROOT, name.as_bytes()));
            workspace.rename(from, to, RenameMode::Replace).await.unwrap();
        }
        1 => {
            workspace.unlink(ROOT, name.as_bytes()).await.unwrap();
            put(workspace, name, data).await;
        }
        _ => {
            let ino = ino_of(workspace, name).await.unwrap();
            workspace.setattr(ino, SetAttr { size: Some(0), ..SetAttr::default() }).await.unwrap();
            workspace.write(ino, 0, data, false).await.unwrap();
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_large_file_rewritten_with_small_changes_is_one_record_and_no_pack() {
    let mut data = noise(MIB + MIB / 2);
    let session = FakeSession::new(&[("index", &data)]).await;
    let (workspace, before) = (session.resume(), packs(&session));
    for way in 0..3 {
        for at in [0, 300_000, MIB, data.len() - 10] {
            data.splice(at + way..at + way + 5, *b"a small change");
        }
        rewrite(&workspace, "index", &data, way).await;
        workspace.save().await.unwrap();
        assert_eq!(get(&session.saved(), "index").await.as_ref(), Some(&data));
    }
    assert_eq!(packs(&session), before);
}

#[tokio::test(start_paused = true)]
async fn a_file_rewritten_again_and_again_stays_right_and_in_few_extents() {
    let (mut data, mut chance) = (noise(400_000), SmallRng::seed_from_u64(7));
    let session = FakeSession::new(&[("index", &data)]).await;
    let (workspace, mut history) = (session.resume(), Vec::new());
    for way in 0..120 {
        for _ in 0..10 {
            let at = chance.random_range(0..data.len() - 300);
            let removed = at..at + chance.random_range(0..300);
            data.splice(removed, noise(chance.random_range(0..300)));
        }
        rewrite(&workspace, "index", &data, way).await;
        history.push((workspace.save().await.unwrap(), data.clone()));
    }
    for (position, data) in history {
        let tree = session.tree_at(position);
        let ino = tree.resolve(b"index").await.unwrap().unwrap().ino;
        assert_eq!(tree.read(ino, 0, usize::MAX).await.unwrap(), data);
        assert!(tree.extents(ino, 0..data.len() as u64).await.unwrap().len() < 700);
    }
}

#[tokio::test(start_paused = true)]
async fn a_rewritten_file_is_saved_even_if_the_old_one_cannot_be_read() {
    let mut data = noise(MIB);
    let session = FakeSession::new(&[("index", &data)]).await;
    let workspace = session.resume();
    data[0] ^= 1;
    rewrite(&workspace, "index", &data, 0).await;
    for pack in session.packs.packs.lock().values_mut().filter(|pack| pack.len() > MIB) {
        let mut damaged = pack.to_vec();
        damaged[MIB / 2] ^= 1;
        *pack = damaged.into();
    }
    workspace.save().await.unwrap();
    assert_eq!(get(&session.saved(), "index").await, Some(data));
}

#[tokio::test(start_paused = true)]
async fn small_saves_never_find_the_tail_full() {
    let session = FakeSession::new(&[]).await;
    let workspace = session.resume();
    let ino = put(&workspace, "log", b"").await;
    for (index, page) in noise(MIB).chunks(4096).enumerate() {
        workspace.write(ino, index as u64 * 4096, page, false).await.unwrap();
        workspace.save().await.unwrap();
    }
    assert!(session.records().iter().all(|record| matches!(record, Change::Edits(_))));
    assert_eq!(get(&session.saved(), "log").await, Some(noise(MIB)));
}

#[tokio::test(start_paused = true)]
async fn a_fork_gets_a_short_tail() {
    let session = FakeSession::new(&[]).await;
    let workspace = session.resume();
    for name in ["a", "b", "c"] {
        put(&workspace, name, &noise(30_000)).await;
        workspace.save().await.unwrap();
    }
    assert_eq!(session.snapshot().tail.len(), 3);
    assert_eq!(workspace.save_for_fork(None).await, Ok(Position(3)));
    assert_eq!(session.snapshot().tail.len(), 0);
}

#[tokio::test(start_paused = true)]
async fn a_ticket_goes_only_with_a_record_that_has_every_earlier_write() {
    let session = FakeSession::new(&[]).await;
    let workspace = session.resume();
    let fork = |ticket| workspace.save_for_fork(Some(Ticket(ticket)));
    put(&workspace, "a", b"a").await;
    session.stall(true);
    let later = async {
        tokio::time::sleep(Duration::from_millis(10)).await;
        put(&workspace, "b", b"b").await;
        tokio::join!(fork(2), fork(3), async { session.stall(false) })
    };
    let (first, (second, third, ())) = tokio::join!(fork(1), later);
    assert_eq!([first, second, third], [1, 2, 2].map(|it| Ok(Position(it))));
    // A fork that finds nothing to save leaves no ticket behind.
    fork(4).await.unwrap();
    put(&workspace, "c", b"c").await;
    workspace.save().await.unwrap();
    let expected = [(1, 1), (2, 2), (3, 2)].map(|(ticket, at)| (Ticket(ticket), Position(at)));
    assert_eq!(*session.tickets.lock(), expected);
}

#[tokio::test(start_paused = true)]
async fn nothing_to_save_needs_no_server_but_waits_for_what_is_on_its_way() {
    let session = FakeSession::new(&[]).await;
    let workspace = session.resume();
    session.stall(true);
    assert_eq!(workspace.save().await, Ok(Position(0)));

    put(&workspace, "file", b"x").await;
    sleep(OUTAGE).await;
    assert!(timeout(OUTAGE, workspace.save()).await.is_err());
    session.stall(false);
    assert_eq!(workspace.save().await, Ok(Position(1)));
}

#[tokio::test(start_paused = true)]
async fn concurrent_saves_share_commits() {
    let session = FakeSession::new(&[]).await;
    let workspace = &session.resume();
    let saves = (0..50).map(|n| async move {
        put(workspace, &format!("file-{n}"), b"x").await;
        workspace.save().await.unwrap()
    });
    assert!(join_all(saves).await.iter().all(|position| position.0 <= 2));
}

#[tokio::test(start_paused = true)]
async fn changes_are_saved_unasked() {
    let session = FakeSession::new(&[]).await;
    put(&session.resume(), "file", b"x").await;
    sleep(Duration::from_secs(3)).await;
    assert_eq!(get(&session.saved(), "file").await.unwrap(), b"x");
}

#[tokio::test(start_paused = true)]
async fn large_data_goes_ahead_of_the_save() {
    let session = FakeSession::new(&[]).await;
    let (workspace, data) = (session.resume(), noise(20 * MIB));
    put(&workspace, "file", &data).await;
    sleep(Duration::from_millis(100)).await;
    assert!(bytes_stored(&session) > 17 * MIB && session.position().0 == 0);

    workspace.save().await.unwrap();
    assert!(bytes_stored(&session) < 21 * MIB);
    assert!(get(&session.saved(), "file").await.unwrap() == data);
}

#[tokio::test(start_paused = true)]
async fn a_temporary_file_leaves_no_trace() {
    let session = FakeSession::new(&[]).await;
    let (workspace, before) = (session.resume(), packs(&session));
    let ino = put(&workspace, "scratch", &noise(MIB)).await;
    workspace.unlink(ROOT, b"scratch").await.unwrap();
    workspace.save().await.unwrap();
    assert!(read_all(&workspace, ino).await == noise(MIB));

    let [Change::Edits(edits)] = &session.records()[..] else { panic!("not one small record") };
    assert_eq!(
        (edits.0.len(), packs(&session)),
        (2, before),
        "the directory's times and the count of inodes"
    );
}

#[tokio::test(start_paused = true)]
async fn mapped_pages_are_in_every_cut() {
    let session = FakeSession::new(&[]).await;
    let workspace = session.resume();
    let mapped = MappedFile::new(&workspace).await;
    *mapped.dirty.lock() = b"background".to_vec();
    sleep(Duration::from_secs(3)).await;
    assert_eq!(get(&session.saved(), "mapped").await.unwrap(), b"background");

    *mapped.dirty.lock() = b"seems clean".to_vec();
    workspace.save().await.unwrap();
    assert_eq!(get(&session.saved(), "mapped").await.unwrap(), b"seems clean");
}

#[tokio::test(start_paused = true)]
async fn an_outage_is_a_pause_that_holds_up_only_what_needs_the_store() {
    let session = FakeSession::new(&[("cold", &noise(5000))]).await;
    let workspace = session.resume();
    let cold = ino_of(&workspace, "cold").await.unwrap();
    session.packs.down.store(true, SeqCst);
    let blocked = async { tokio::join!(read_all(&workspace, cold), workspace.save()) };
    put(&workspace, "large", &noise(5 * MIB)).await;
    let meanwhile = async {
        sleep(OUTAGE).await;
        put(&workspace, "small", b"x").await;
        assert!(get(&workspace, "large").await.unwrap() == noise(5 * MIB));
        assert_eq!(session.position(), Position(0));
        session.packs.down.store(false, SeqCst);
    };
    let ((read, saved), ()) = tokio::join!(blocked, meanwhile);
    assert_eq!((read, saved), (noise(5000), Ok(Position(1))));
    assert!(get(&session.saved(), "large").await.unwrap() == noise(5 * MIB));
}

#[tokio::test(start_paused = true)]
async fn a_lost_pack_is_an_error_and_not_an_empty_file() {
    let session = FakeSession::new(&[("file", &noise(5000))]).await;
    let workspace = session.resume();
    let ino = ino_of(&workspace, "file").await.unwrap();
    session.packs.packs.lock().clear();
    assert_eq!(workspace.read(ino, 0, 10).await, Err(Errno::IO));
}

#[tokio::test(start_paused = true)]
async fn a_zombie_that_misses_a_collected_pack_learns_that_it_is_fenced() {
    let session = FakeSession::new(&[("file", &noise(5000))]).await;
    let zombie = session.resume();
    let ino = ino_of(&zombie, "file").await.unwrap();
    session.packs.packs.lock().clear();
    assert_eq!(zombie.read(ino, 0, 10).await, Err(Errno::IO));
    assert!(zombie.getattr(ino).await.is_ok(), "damage alone ends no lease");

    session.acquire();
    assert_eq!(zombie.read(ino, 0, 10).await, Err(Errno::IO));
    assert_eq!(zombie.write(ino, 0, b"x", false).await, Err(Errno::IO));
    assert_eq!(zombie.failed().await.kind, ErrorKind::Fenced);
}

#[tokio::test(start_paused = true)]
async fn fenced_is_for_good() {
    let session = FakeSession::new(&[]).await;
    let zombie = session.resume();
    session.acquire();
    let ino = put(&zombie, "file", b"x").await;
    for _ in 0..2 {
        assert_eq!(zombie.save().await.unwrap_err().kind, ErrorKind::Fenced);
        assert_eq!(zombie.write(ino, 0, b"y", false).await, Err(Errno::IO));
        assert_eq!(zombie.getattr(ino).await, Err(Errno::IO));
    }
    assert_eq!(session.position(), Position(0));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn closing_saves_exactly_the_writes_that_were_accepted() {
    let session = FakeSession::new(&[]).await;
    let workspace = session.resume();
    let mut writers = Vec::new();
    for n in 0..3 {
        let (workspace, ino) = (workspace.clone(), put(&workspace, &format!("{n}"), b"").await);
        writers.push(tokio::spawn(async move {
            let mut size = 0;
            loop {
                match workspace.write(ino, size, b"line\n", false).await {
                    Ok(()) => size += 5,
                    Err(errno) => return (ino, size, errno),
                }
            }
        }));
    }
    for _ in 0..5 {
        workspace.save().await.unwrap();
    }
    workspace.close().await.unwrap();
    for writer in writers {
        let (ino, size, errno) = writer.await.unwrap();
        assert_eq!(errno, Errno::ROFS);
        assert!(read_all(&session.saved(), ino).await == b"line\n".repeat(size as usize / 5));
    }
}
