//! Requests that arrive late or twice, under a lease or a name that is still in use.

use bytes::Bytes;
use forklog_core::ErrorKind::*;
use forklog_core::{Change, PackId, Position, Store};
use forklog_ledger::Writer;
use forklog_ledger::history::{self, Record, SnapshotRef};
use forklog_protocol::api::*;
use forklog_protocol::node::{Append, RotateUpload};

use crate::files::LARGE;
use crate::rig::Rig;

#[tokio::test(start_paused = true)]
async fn a_fold_from_before_a_rotation_changes_nothing() {
    let rig = Rig::start().await;
    let session = rig.session().await;
    let mut mount = rig.mount(session).await;
    mount.write("early", 10).await;
    let late = mount.folded().await;
    mount.write_folded(&[("later", 10)]).await;
    let (lease, position, root) = (mount.lease, mount.position, mount.folded().await.root);
    let upload = rig.host("a", |host| host.grants[&lease].upload);
    rig.ok(RotateUpload { lease, upload, position, root, unsaved: None }).await;

    let early = Point { session, position: late.position };
    let before = rig.snapshot(early).await;
    rig.ok(late).await;
    assert_eq!(rig.snapshot(early).await, before);
}

#[tokio::test(start_paused = true)]
async fn a_fold_shortens_the_head_although_the_collector_has_compacted_a_record_between() {
    let rig = Rig::start().await;
    let session = rig.session().await;
    let mut mount = rig.mount(session).await;
    mount.write("one", 10).await;
    let slow = mount.folded().await;
    mount.write("two", 10).await;
    let (between, root) = (rig.head(session).await, mount.folded().await.root);
    mount.write("three", 10).await;
    // This is what a pass does whose view of the shard is one record behind.
    let mut txn = forklog_ledger::begin_on(&rig.shard(session.shard()), session).await.unwrap();
    let record = history::record(&txn, between).await.unwrap();
    txn.set(between, &Record { snapshot_ref: SnapshotRef::of_root(root), ..record });
    txn.commit().await.unwrap();

    let before = rig.everything().await;
    rig.ok(slow).await;
    assert_eq!(rig.snapshot(rig.head(session).await).await.tail.len(), 2);
    assert_eq!(rig.everything().await, before);
}

#[tokio::test(start_paused = true)]
async fn an_append_is_taken_for_a_repeat_only_if_it_has_the_same_change() {
    for is_root_first in [false, true] {
        let rig = Rig::start().await;
        let mut mount = rig.mount(rig.session().await).await;
        let (lease, mut changes) = (mount.lease, Vec::new());
        for name in ["one", "two"] {
            changes.push(mount.upload(name, 10).await.change);
            changes.push(Change::Root(mount.folded().await.root));
        }
        let append = |change: &Change| Append::new(lease, Position(0), change.clone());
        let first = changes.remove(is_root_first.into());
        mount.append(first.clone()).await;
        for refusal in [Invalid, Fenced] {
            assert_eq!(rig.ok(append(&first)).await.position, Position(1));
            for other in &changes {
                assert_eq!(rig.refused(append(other)).await, refusal);
            }
            rig.ok(Pause { lease }).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_import_cannot_give_a_stored_pack_other_bytes() {
    let rig = Rig::start().await;
    let finish = rig.upload_base(rig.begin_import(None, None), &[("file", LARGE)]).await;
    let pack = finish.root.pack;
    let stored = rig.store.get(&pack.key()).await.unwrap().unwrap().bytes;
    let write = |bytes| WritePack { pack, bytes, key: finish.key.clone() };
    rig.ok(write(stored)).await;
    assert_eq!(rig.refused(write(Bytes::from_static(b"other"))).await, Invalid);
    let session = rig.create(rig.ok(finish).await.base).await;
    assert_eq!(rig.contents(session).await.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn an_import_does_not_finish_ahead_of_a_pack_of_its_data() {
    let rig = Rig::start().await;
    let finish = rig.upload_base(rig.begin_import(None, None), &[("file", 20 * LARGE)]).await;
    let pack = PackId { upload: finish.upload, index: 0 };
    assert_ne!(pack, finish.root.pack);
    let bytes = rig.store.get(&pack.key()).await.unwrap().unwrap().bytes;
    rig.store.delete(&[pack.key()]).await.unwrap();
    assert_eq!(rig.refused(finish.clone()).await, Invalid);
    rig.ok(WritePack { pack, bytes, key: finish.key.clone() }).await;
    rig.ok(finish).await;
}
