//! Readers that hold nothing, when what they read is collected under them.

use std::pin::pin;
use std::time::Duration;

use forklog_core::ErrorKind::{self, *};
use forklog_core::{Position, Result, SessionId, Snapshot, Store};
use forklog_protocol::api::*;
use forklog_tree::{PackWriter, Tree};
use tokio::time::{sleep, timeout};

use crate::files::LARGE;
use crate::rig::Rig;
use crate::store::Trap;

/// Position 1 has a version of `file` that position 2 replaces.
async fn rewritten(rig: &Rig) -> SessionId {
    let session = rig.session().await;
    let mut mount = rig.mount(session).await;
    mount.write_folded(&[("file", LARGE)]).await;
    mount.pause().await;
    let mut mount = rig.mount(session).await;
    mount.write_folded(&[("file", LARGE)]).await;
    mount.pause().await;
    session
}

fn first(session: SessionId) -> Subject {
    Subject::Session(At { session, when: When::Exactly(Position(1)) })
}

async fn read(tree: &Tree, name: &str) -> Result<usize> {
    let entry = tree.resolve(name.as_bytes()).await?.expect("the file was there");
    Ok(tree.read(entry.ino, 0, LARGE).await?.len())
}

/// Takes position 1 away in the manner that a reader should then report.
async fn take_away(rig: &Rig, session: SessionId, kind: ErrorKind) {
    match kind {
        NotFound => rig.delete(&[session]).await,
        Trimmed => rig.trim_to_head(session).await,
        _ => {
            let keys = Vec::from_iter(rig.store.packs().await.into_iter().map(|pack| pack.key));
            return rig.store.inner.delete(&keys).await.unwrap();
        }
    }
    rig.ok(Gc {}).await;
}

#[tokio::test(start_paused = true)]
async fn an_export_reports_damage_only_to_a_position_that_is_retained() {
    for kind in [NotFound, Trimmed, Corrupt] {
        let rig = Rig::start().await;
        let session = rewritten(&rig).await;
        let (_, tree) = rig.client().open_files(first(session)).await.unwrap();
        take_away(&rig, session, kind).await;
        assert_eq!(read(&tree, "file").await.unwrap_err().kind, kind);
    }
}

#[tokio::test(start_paused = true)]
async fn an_export_of_a_base_that_is_deleted_meanwhile_is_not_found() {
    let rig = Rig::start().await;
    let base = rig.import(None, &[("file", LARGE)]).await.to_string();
    let (_, tree) = rig.client().open_files(Subject::Base(base.clone())).await.unwrap();
    rig.ok(DeleteBase::of(base)).await;
    rig.ok(Gc {}).await;
    assert_eq!(read(&tree, "file").await.unwrap_err().kind, NotFound);
}

#[tokio::test(start_paused = true)]
async fn an_export_whose_root_is_compacted_away_can_be_run_again() {
    let rig = Rig::start().await;
    let session = rig.session().await;
    let mut mount = rig.mount(session).await;
    mount.write_folded(&[("removed", 4 * LARGE)]).await;
    mount.remove("removed").await;
    mount.write("kept", LARGE).await;
    mount.pause().await;
    let at = Subject::Session(At { session, when: When::Saved });
    let (at, tree) = rig.client().open_files(at).await.unwrap();
    rig.trim_to_head(session).await;
    rig.ok(Gc {}).await;

    assert_eq!(read(&tree, "readme").await.unwrap_err().kind, Unavailable);
    let (_, tree) = rig.client().open_files(at).await.unwrap();
    assert_eq!(read(&tree, "kept").await, Ok(LARGE));
}

/// Runs `reader` with empty caches, and takes its position away during its first read of a pack.
async fn racing<T>(kind: ErrorKind, reader: impl AsyncFnOnce(&Rig, SessionId) -> T) -> T {
    let rig = Rig::start().await;
    let session = rewritten(&rig).await;
    rig.restart_server().await;
    rig.store.arm(Trap::Freeze, 0);
    let meddle = async {
        rig.store.sprung().await;
        take_away(&rig, session, kind).await;
        rig.store.disarm();
    };
    tokio::join!(reader(&rig, session), meddle).0
}

#[tokio::test(start_paused = true)]
async fn ls_cat_and_diff_report_damage_only_to_a_position_that_is_retained() {
    for kind in [NotFound, Trimmed, Corrupt] {
        let ls = racing(kind, async |rig, session| {
            let path = FilePath::new(b"");
            rig.refused(ListFiles { at: first(session), path, after: None, limit: None }).await
        });
        assert_eq!(ls.await, kind);
        let cat = racing(kind, async |rig, session| {
            let path = FilePath::new(b"file");
            rig.refused(ReadFile { at: first(session), path, offset: 0, length: None }).await
        });
        assert_eq!(cat.await, kind);
        let diff = racing(kind, async |rig, session| {
            let to = Subject::Session(At { session, when: When::Saved });
            let (from, paths) = (Some(first(session)), Vec::new());
            rig.refused(DiffFiles { from, to, paths, patch: true, after: None, limit: None }).await
        });
        assert_eq!(diff.await, kind);
    }
}

#[tokio::test(start_paused = true)]
async fn a_check_reports_damage_only_to_a_position_that_is_retained() {
    for kind in [NotFound, Trimmed, Corrupt] {
        let check = async |rig: &Rig, session| rig.ok(Check { session: Some(session) }).await;
        let problems = racing(kind, check).await.problems;
        assert_eq!(problems.is_empty(), kind != Corrupt, "{problems:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_dry_run_holds_a_source_that_is_deleted_meanwhile() {
    let rig = Rig::start().await;
    let target = rig.session().await;
    let source = rig.child(target).await;
    for (session, name) in [(target, "ours"), (source, "theirs")] {
        let mut mount = rig.mount(session).await;
        mount.write_folded(&[(name, LARGE), ("both", LARGE)]).await;
        mount.pause().await;
    }
    rig.restart_server().await;
    rig.store.arm(Trap::Freeze, 0);
    let meddle = async {
        rig.store.sprung().await;
        rig.delete(&[source]).await;
        let disarm = async {
            sleep(Duration::from_secs(1)).await;
            rig.store.disarm();
        };
        tokio::join!(rig.ok(Gc {}), disarm);
    };
    let dry_run = Merge { dry_run: true, ..rig.merge(source, target) };
    assert_eq!(tokio::join!(rig.ok(dry_run), meddle).0.conflicts.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn an_import_that_was_given_up_does_not_call_its_collected_base_damaged() {
    let rig = Rig::start().await;
    let base = rig.import(None, &[("file", LARGE)]).await;
    let build = async |writer: PackWriter, options: forklog_disk::ImportOptions| {
        sleep(Duration::from_secs(2)).await;
        let root = options.from.unwrap();
        read(&Tree::open(writer.chunks().clone(), &Snapshot::of_root(root)), "file").await?;
        Ok(root)
    };
    let client = rig.client();
    let mut import = pin!(client.import_with(rig.begin_import(None, Some(base)), None, build));
    assert!(timeout(Duration::from_secs(1), &mut import).await.is_err());
    // The client is stopped for longer than a server waits for it.
    sleep(Duration::from_secs(120)).await;
    rig.ok(DeleteBase::of(base)).await;
    rig.ok(Gc {}).await;
    assert_eq!(import.await.unwrap_err().kind, Fenced);
}

/// The forks' records fill more than one page, and their tails all start in the first.
#[tokio::test(start_paused = true)]
async fn a_check_goes_through_a_large_family_in_pages() {
    let rig = Rig::start().await;
    let parent = rig.session().await;
    rig.write(parent, &[("inherited", 10)]).await;
    let last = *rig.ok(rig.fork(parent, 10_000)).await.children.last().unwrap();
    let before = rig.store.packs().await;
    rig.write(last, &[("own", LARGE)]).await;
    let sound = rig.ok(Check { session: Some(parent) }).await;
    assert_eq!((sound.families, sound.problems), (1, Vec::new()));

    let new =
        rig.store.packs().await.into_iter().filter(|it| before.iter().all(|old| old.key != it.key));
    rig.store.inner.delete(&Vec::from_iter(new.map(|pack| pack.key))).await.unwrap();
    let problems = rig.ok(Check { session: Some(parent) }).await.problems;
    assert!(
        !problems.is_empty() && problems.iter().all(|it| it.at.starts_with(&format!("{last}@"))),
        "{problems:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn reads_wait_for_the_budget_while_saves_go_on_and_stop_with_their_callers() {
    let rig = Rig::start().await;
    let (at, work) = (first(rewritten(&rig).await), rig.node().work.clone());
    let other = rig.session().await;
    let mut held = Vec::new();
    while let Ok(job) = timeout(Duration::from_secs(1), work.reserve(64 << 10)).await {
        held.push(job);
    }
    let path = FilePath::new(b"file");
    let reads = async || {
        let ls = ListFiles { at: at.clone(), path: path.clone(), after: None, limit: None };
        let cat = ReadFile { at: at.clone(), path: path.clone(), offset: 0, length: None };
        let to = at.clone();
        let diff =
            DiffFiles { from: None, to, paths: vec![], patch: true, after: None, limit: None };
        tokio::join!(rig.ok(ls), rig.ok(cat), rig.ok(diff))
    };
    let mut abandoned = Box::pin(reads());
    assert!(timeout(Duration::from_secs(1), &mut abandoned).await.is_err());
    assert_eq!(work.waiting(), 3);
    rig.write(other, &[("saved", 10)]).await;
    drop(abandoned);
    sleep(Duration::from_millis(1)).await;
    assert_eq!(work.waiting(), 0);

    let release = async {
        sleep(Duration::from_secs(1)).await;
        drop(held);
    };
    let ((ls, cat, diff), ()) = tokio::join!(reads(), release);
    assert_eq!((ls.files.len(), cat.size, diff.changes.len()), (1, LARGE as u64, 1));
}

#[tokio::test(start_paused = true)]
async fn a_small_read_does_not_wait_behind_diffs() {
    let rig = Rig::start().await;
    let (at, work) = (first(rewritten(&rig).await), rig.node().work.clone());
    let mut held = Vec::new();
    while let Ok(job) = timeout(Duration::from_secs(1), work.reserve_shared(1 << 20)).await {
        held.push(job);
    }
    let diff = DiffFiles {
        from: None,
        to: at.clone(),
        paths: vec![],
        patch: false,
        after: None,
        limit: None,
    };
    let mut diffs = pin!(futures::future::join_all((0..50).map(|_| rig.ok(diff.clone()))));
    assert!(timeout(Duration::from_secs(1), &mut diffs).await.is_err());
    assert_eq!(work.waiting(), 1);
    rig.ok(ReadFile { at, path: FilePath::new(b"file"), offset: 0, length: Some(10) }).await;
    drop(held);
    assert!(diffs.await.iter().all(|page| !page.changes.is_empty()));
}
