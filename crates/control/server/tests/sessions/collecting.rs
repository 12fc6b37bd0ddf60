//! What the collector keeps, and what it frees.

use std::time::Duration;

use forklog_core::ErrorKind::*;
use forklog_core::{Condition, Position, Snapshot, Store};
use forklog_protocol::api::*;
use forklog_protocol::node::Append;
use forklog_server::Collection;
use forklog_tree::Tree;
use tokio::time::sleep;

use crate::files::LARGE;
use crate::rig::Rig;

const FILE: u64 = LARGE as u64;
const MINUTE: Duration = Duration::from_secs(60);

#[tokio::test(start_paused = true)]
async fn a_fork_keeps_its_position_and_nothing_else_of_a_deleted_parent() {
    let rig = Rig::start().await;
    let parent = rig.session().await;
    let (bytes, rows) = (rig.store.pack_bytes().await, rig.rows().await);
    rig.write(parent, &[("file", LARGE); 5]).await;
    let child = rig.child(format!("{parent}@3")).await;
    let expected = rig.contents(child).await;
    rig.ok(Gc {}).await;
    assert_eq!(rig.everything().await.len(), 7);

    rig.delete(&[parent]).await;
    let collected = rig.ok(Gc {}).await;
    assert!(collected.bytes_freed > 4 * FILE, "{collected:?}");
    assert_eq!(collected.bytes_stored, rig.store.pack_bytes().await);
    assert!(collected.bytes_stored < collected.bytes_live * 4 / 3);
    assert_eq!(rig.contents(child).await, expected);

    rig.delete(&[child]).await;
    rig.ok(Gc {}).await;
    assert_eq!(rig.store.pack_bytes().await, bytes);
    assert!(rig.rows().await < rows);
}

#[tokio::test(start_paused = true)]
async fn a_server_caches_nothing_of_the_packs_that_it_has_deleted() {
    let rig = Rig::start().await;
    let session = rig.session().await;
    let base = rig.snapshot(rig.head(session).await).await;
    let mut mount = rig.mount(session).await;
    mount.write_folded(&[("file", LARGE)]).await;
    mount.pause().await;
    let written = rig.snapshot(rig.head(session).await).await;
    let read = async |snapshot: &Snapshot| {
        let chunks = rig.node().chunks.clone();
        let as_data = chunks.read(&snapshot.root).await.is_ok();
        (as_data, Tree::open(chunks, snapshot).resolve(b"readme").await.is_ok())
    };
    assert_eq!([read(&base).await, read(&written).await], [(true, true); 2]);

    rig.delete(&[session]).await;
    rig.ok(Gc {}).await;
    assert_eq!(read(&written).await, (false, false));
    rig.store.inner.delete(&[base.root.pack.key()]).await.unwrap();
    assert_eq!(read(&base).await, (true, true), "what is live stays cached");
}

#[tokio::test(start_paused = true)]
async fn a_trim_frees_a_file_that_a_small_edit_removed_from_a_shared_pack() {
    let rig = Rig::start().await;
    let session = rig.session().await;
    let mut mount = rig.mount(session).await;
    mount.write_folded(&[("kept", LARGE), ("removed", 4 * LARGE)]).await;
    mount.remove("removed").await;
    mount.write("later", 10).await;
    mount.pause().await;
    rig.ok(Trim { session, before: Position(2) }).await;
    let expected = rig.everything().await;

    rig.ok(Gc {}).await;
    assert!(rig.store.pack_bytes().await < FILE * 11 / 10);
    assert_eq!(rig.everything().await, expected);
}

#[tokio::test(start_paused = true)]
async fn an_open_lease_keeps_what_it_acquired_and_uploaded_however_long_it_sleeps() {
    let rig = Rig::start().await;
    let session = rig.session().await;
    let mut earlier = rig.mount(session).await;
    let old = earlier.upload("old", LARGE).await.change;
    earlier.append(old.clone()).await;
    earlier.pause().await;

    let mut mount = rig.mount(session).await;
    mount.remove("old").await;
    let pending = mount.upload("new", LARGE).await;
    rig.set_health("a", crate::rig::Health::Frozen);
    rig.trim_to_head(session).await;
    sleep(60 * MINUTE).await;
    rig.ok(Gc {}).await;

    mount.append(pending.change).await;
    mount.append(old).await;
    assert_eq!(rig.contents(session).await.len(), 3);
}

#[tokio::test(start_paused = true)]
async fn a_zombies_packs_go_even_if_they_land_after_the_family() {
    let rig = Rig::start().await;
    let session = rig.session().await;
    let bytes = rig.store.pack_bytes().await;
    let mut zombie = rig.mount(session).await;
    let orphaned = zombie.upload("early", LARGE).await.change;
    let successor = rig.ok(Resume { takeover: true, ..rig.resume(session, Some("b")) }).await;
    rig.ok(Gc {}).await;
    assert_eq!(rig.store.pack_bytes().await, bytes);
    let condemned = Append::new(successor.lease, Position(0), orphaned);
    assert_eq!(rig.refused(condemned).await, Invalid);

    rig.ok(Pause { lease: successor.lease }).await;
    rig.delete(&[session]).await;
    rig.ok(Gc {}).await;
    zombie.upload("late", LARGE).await;
    let foreign = format!("{}notes.txt", session.family.pack_prefix());
    rig.store.put(&foreign, "mine".into(), Condition::Always).await.unwrap();
    assert!(rig.ok(Gc {}).await.bytes_freed > FILE);
    assert_eq!(rig.store.pack_bytes().await, bytes + "mine".len() as u64);
}

#[tokio::test(start_paused = true)]
async fn cousins_merge_after_their_ancestors_are_collected() {
    let rig = Rig::start().await;
    let root = rig.session().await;
    rig.write(root, &[("left", LARGE), ("right", LARGE)]).await;
    let mut cousins = Vec::new();
    for name in ["left", "right"] {
        let mut session = rig.child(root).await;
        for _ in 0..10 {
            rig.write(session, &[(name, LARGE)]).await;
            let child = rig.child(session).await;
            rig.delete(&[std::mem::replace(&mut session, child)]).await;
        }
        cousins.push(session);
    }
    rig.delete(&[root]).await;
    rig.ok(Gc {}).await;
    assert!(rig.store.pack_bytes().await < 5 * FILE, "the two tips and their ancestor");

    let right = rig.contents(cousins[1]).await["right"];
    assert_eq!(rig.ok(rig.merge(cousins[1], cousins[0])).await.conflicts, []);
    assert_eq!(rig.contents(cousins[0]).await["right"], right);
}

#[tokio::test(start_paused = true)]
async fn families_that_merged_each_other_keep_each_others_data_and_then_all_goes() {
    let rig = Rig::start().await;
    let base = rig.import(None, &[("readme", 10)]).await;
    let mut sessions = Vec::new();
    for name in ["one", "two", "three"] {
        sessions.push(rig.create(base).await);
        let mut mount = rig.mount(sessions[sessions.len() - 1]).await;
        mount.write_folded(&[(name, LARGE)]).await;
        mount.pause().await;
    }
    for (from, into) in [(0, 1), (1, 0), (0, 2), (2, 1), (1, 2)] {
        assert!(rig.ok(rig.merge(sessions[from], sessions[into])).await.applied);
    }
    let expected = rig.contents(sessions[2]).await;
    assert_eq!(expected.len(), 4);
    rig.delete(&sessions[..2]).await;
    rig.ok(Gc {}).await;
    assert_eq!(rig.contents(sessions[2]).await, expected);

    rig.delete(&sessions[2..]).await;
    rig.ok(DeleteBase::of(base)).await;
    rig.ok(Gc {}).await;
    assert_eq!((rig.store.pack_bytes().await, rig.rows().await), (0, 0));
}

#[tokio::test(start_paused = true)]
async fn a_search_that_runs_on_levels_off_with_nobody_asking() {
    let rig = Rig::collecting(Collection::default()).await;
    let mut parent = rig.session().await;
    let mut levels = Vec::new();
    for _ in 0..3 {
        for _ in 0..8 {
            let children = rig.ok(rig.fork(parent, 3)).await.children;
            for child in &children {
                rig.write(*child, &[("work", LARGE)]).await;
            }
            rig.ok(rig.merge(children[0], parent)).await;
            let next = rig.child(parent).await;
            rig.delete(&[&children[..], &[std::mem::replace(&mut parent, next)]].concat()).await;
        }
        sleep(2 * MINUTE).await;
        levels.push((rig.store.pack_bytes().await / FILE, rig.rows().await));
    }
    assert_eq!(levels, [levels[0]; 3]);
    assert_eq!(levels[0].0, 1);
}

#[tokio::test(start_paused = true)]
async fn a_leaf_is_collected_without_reading_anything_of_its_relatives() {
    let rig = Rig::collecting(Collection::default()).await;
    let parent = rig.session().await;
    let (leaf, sibling) = (rig.child(parent).await, rig.child(parent).await);
    let mut mount = rig.mount(sibling).await;
    mount.write_folded(&[("file", 9000)]).await;
    mount.pause().await;
    // Any pass over the whole family now fails.
    let lost = rig.snapshot(rig.head(sibling).await).await.root.pack.key();
    sleep(2 * MINUTE).await;
    rig.store.inner.delete(&[lost]).await.unwrap();
    rig.restart_server().await;
    let (bytes, rows) = (rig.store.pack_bytes().await, rig.rows().await);

    let mut mount = rig.mount(leaf).await;
    mount.write_folded(&[("kept", 4 * LARGE), ("kept", LARGE)]).await;
    mount.upload("never saved", LARGE).await;
    mount.pause().await;
    let expected = rig.contents(leaf).await;
    sleep(MINUTE).await;
    assert_eq!((rig.store.pack_bytes().await - bytes) / FILE, 1);
    assert_eq!(rig.contents(leaf).await, expected);

    rig.delete(&[leaf]).await;
    sleep(MINUTE).await;
    assert_eq!(rig.store.pack_bytes().await, bytes);
    assert!(rig.rows().await < rows);
}

#[tokio::test(start_paused = true)]
async fn a_large_family_is_swept_once_enough_has_changed_or_enough_time_has_passed() {
    let rig = Rig::collecting(Collection::default()).await;
    let root = rig.session().await;
    let children = rig.ok(rig.fork(root, 10_000)).await.children;
    let bytes = rig.store.pack_bytes().await;
    let files_stored = async || (rig.store.pack_bytes().await - bytes) / FILE;
    let leave_garbage = async || {
        rig.write(root, &[("file", LARGE)]).await;
        rig.trim_to_head(root).await;
        sleep(2 * MINUTE).await;
    };
    rig.write(root, &[("file", LARGE)]).await;
    leave_garbage().await;
    assert_eq!(files_stored().await, 2);
    sleep(4 * MINUTE).await;
    assert_eq!(files_stored().await, 1);

    // These are forks of a trimmed position, so each might have been the last to need it.
    rig.delete(&children[..1200]).await;
    leave_garbage().await;
    assert_eq!(files_stored().await, 1);
}

#[tokio::test(start_paused = true)]
async fn retention_deletes_only_what_is_neither_used_nor_held() {
    let retention = Some(60 * MINUTE);
    let rig = Rig::collecting(Collection { retention, ..Collection::default() }).await;
    let base = rig.import(None, &[]).await;
    let [forgotten, held, used] =
        [rig.create(base).await, rig.create(base).await, rig.create(base).await];
    rig.mount(held).await;
    sleep(50 * MINUTE).await;
    rig.ok(Show { session: forgotten }).await;
    rig.write(used, &[]).await;
    sleep(30 * MINUTE).await;
    assert_eq!(rig.refused(Show { session: forgotten }).await, NotFound);
    assert_eq!(rig.ok(ListSessions::default()).await.sessions.len(), 2);
}

#[tokio::test(start_paused = true)]
async fn retention_counts_only_the_time_in_which_a_server_ran() {
    let retention = Some(60 * MINUTE);
    let rig = Rig::collecting(Collection { retention, ..Collection::default() }).await;
    let session = rig.session().await;
    for _ in 0..2 {
        sleep(25 * MINUTE).await;
        rig.stop_server();
        sleep(90 * MINUTE).await;
        rig.restart_server().await;
    }
    sleep(8 * MINUTE).await;
    rig.ok(Show { session }).await;
    // No run was as long as the retention, so this shows that they add up.
    sleep(22 * MINUTE).await;
    assert_eq!(rig.refused(Show { session }).await, NotFound);
}

#[tokio::test(start_paused = true)]
async fn retention_keeps_the_target_of_a_merge_that_brought_nothing() {
    let retention = Some(60 * MINUTE);
    let rig = Rig::collecting(Collection { retention, ..Collection::default() }).await;
    let into = rig.session().await;
    let source = rig.child(into).await;
    sleep(50 * MINUTE).await;
    let (from, policy) =
        (At { session: source, when: When::Exactly(Position(0)) }, Default::default());
    let merged = rig.ok(Merge { from, into, policy, dry_run: false, key: "k".into() }).await;
    assert_eq!((merged.applied, merged.position), (true, Position(0)));
    sleep(30 * MINUTE).await;
    assert_eq!(rig.refused(Show { session: source }).await, NotFound);
    rig.ok(Show { session: into }).await;
}

#[tokio::test(start_paused = true)]
async fn the_last_leaf_of_a_deleted_or_trimmed_parent_takes_its_files_along() {
    for (is_trimmed, is_under_root) in [(false, false), (false, true), (true, false), (true, true)]
    {
        let rig = Rig::collecting(Collection::default()).await;
        let root = rig.session().await;
        let (bystander, bytes) = (rig.child(root).await, rig.store.pack_bytes().await);
        let parent = if is_under_root { root } else { rig.child(bystander).await };
        let mut mount = rig.mount(parent).await;
        mount.write_folded(&[("file", 4 * LARGE)]).await;
        let leaf = rig.child(parent).await;
        mount.write_folded(&[("file", 10)]).await;
        mount.pause().await;
        match is_trimmed {
            true => rig.trim_to_head(parent).await,
            false => rig.delete(&[parent]).await,
        }
        sleep(2 * MINUTE).await;
        assert!(rig.store.pack_bytes().await > 4 * FILE);

        rig.delete(&[leaf]).await;
        sleep(3 * MINUTE).await;
        assert!(rig.store.pack_bytes().await < bytes + FILE, "{is_trimmed} {is_under_root}");
    }
}
