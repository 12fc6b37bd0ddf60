//! Creates that race collection and deletes, and stores in which such a race has been lost.

use std::pin::pin;
use std::time::Duration;

use forklog_core::ErrorKind::*;
use forklog_core::{BaseId, Namespace, Reservation, SessionId, ShardId, Timestamp, UploadId};
use forklog_gc::Claims;
use forklog_ledger::Writer;
use forklog_ledger::keys::Digest;
use forklog_ledger::mirrors::{self, Mirror};
use forklog_ledger::uploads::{self, Purpose};
use forklog_ledger::{Reader, bases, begin, repair, sessions};
use forklog_protocol::api::*;
use tokio::time::timeout;

use crate::files::LARGE;
use crate::rig::Rig;

const A_MOMENT: Duration = Duration::from_millis(100);

fn create(rig: &Rig, base: impl ToString) -> Create {
    Create {
        base: base.to_string(),
        labels: Labels::new(),
        startup: Default::default(),
        limits: Default::default(),
        key: rig.key(),
    }
}

/// The same request with another key that goes to the same shard.
fn beside(rig: &Rig, call: &Create) -> Create {
    let home = |call: &Create| rig.node().home_shard(call.key.as_bytes());
    std::iter::repeat_with(|| create(rig, &call.base)).find(|it| home(it) == home(call)).unwrap()
}

fn spelled(base: BaseId) -> bases::Spelling {
    bases::Spelling::new(Namespace::ROOT, &base.to_string()).unwrap()
}

fn delete(base: BaseId) -> DeleteBase {
    DeleteBase::of(base)
}

#[tokio::test(start_paused = true)]
async fn a_pass_leaves_alone_an_upload_that_has_become_a_mirror_since_its_view() {
    let rig = Rig::start().await;
    let (base, shard) = (spelled(rig.import(None, &[]).await), rig.shard(BASES_SHARD));
    let mut txn = shard.begin(0).await.unwrap();
    let proxy = mirrors::allocate_proxy(&mut txn).await.unwrap();
    let upload = uploads::open(&mut txn, proxy, Purpose::Work).await.unwrap();
    let abandoned = uploads::open(&mut txn, proxy, Purpose::Work).await.unwrap();
    txn.commit().await.unwrap();
    let job = Reservation::unlimited();
    let claims = Claims::read(&shard.view(), proxy, &job).await.unwrap();

    let mut txn = shard.begin(0).await.unwrap();
    let granted = mirrors::grant(&mut txn, &base, upload).await.unwrap();
    mirrors::establish(&mut txn, upload, &base, (granted.id, granted.root)).await.unwrap();
    txn.commit().await.unwrap();
    let closed = claims.close_abandoned(|_, purpose| *purpose == Purpose::Work).await;
    assert_eq!(closed, Ok(vec![abandoned]));
    assert!(mirrors::find(&shard, &base).await.unwrap().is_some());
}

#[tokio::test(start_paused = true)]
async fn a_delete_is_refused_for_a_session_that_is_made_while_it_runs() {
    let rig = Rig::start().await;
    let base = rig.import(None, &[]).await;
    let call = create(&rig, base);
    rig.delete(&[rig.ok(beside(&rig, &call)).await.session]).await;

    // The delete finds the base unused, and then waits for this lock.
    let locked = begin(&rig.shard(BASES_SHARD), base.0).await.unwrap();
    let mut deleting = pin!(rig.refused(delete(base)));
    assert!(timeout(A_MOMENT, &mut deleting).await.is_err());
    let session = rig.ok(call).await.session;
    drop(locked);
    assert_eq!(deleting.await, Held);

    rig.delete(&[session, rig.create(base).await]).await;
    rig.ok(delete(base)).await;
    rig.ok(Gc {}).await;
    assert_eq!((rig.store.pack_bytes().await, rig.rows().await), (0, 0));
}

#[tokio::test(start_paused = true)]
async fn a_key_may_be_any_spelling_of_its_base() {
    let rig = Rig::start().await;
    let base = rig.import(Some("task-42"), &[]).await;
    for spelling in ["task-42".to_owned(), base.to_string()] {
        let call = Create { key: spelling.clone(), ..create(&rig, spelling) };
        assert_eq!(rig.ok(call.clone()).await, rig.ok(call).await);
    }
}

/// A base, and a session that an earlier release made from a mirror whose upload it had closed.
async fn orphaned(rig: &Rig) -> (BaseId, SessionId, Create) {
    let base = rig.import(None, &[("file", LARGE)]).await;
    let call = create(rig, base);
    let first = rig.ok(beside(rig, &call)).await.session;
    rig.delete(&[first]).await;
    let shard = rig.shard(first.shard());
    let spelling = mirrors::digest(&spelled(base));
    let mirror: Mirror = shard.row(spelling).await.unwrap().unwrap();
    let proxies = mirrors::proxies_of(&rig.shard(BASES_SHARD), base).await.unwrap();
    let [upload]: [UploadId; 1] = proxies.try_into().unwrap();

    let mut txn = begin(&shard, mirror.proxy).await.unwrap();
    uploads::close(&mut txn, upload).await.unwrap();
    txn.commit().await.unwrap();
    rig.ok(Gc {}).await;
    forget_repair(rig).await;

    let (mut txn, now) = (shard.begin(0).await.unwrap(), Timestamp::default());
    let session = sessions::create(&mut txn, mirror, &Labels::new(), Digest([1; 16]), now).await;
    txn.commit().await.unwrap();
    (base, session.unwrap(), call)
}

async fn forget_repair(rig: &Rig) {
    let mut txn = rig.shard(BASES_SHARD).begin(0).await.unwrap();
    txn.unset::<repair::Repaired>(());
    txn.commit().await.unwrap();
}

/// As the earlier release did, which saw no pin.
async fn delete_unchecked(rig: &Rig, base: BaseId) {
    let mut txn = begin(&rig.shard(ShardId(0)), base.0).await.unwrap();
    let row = bases::get(&txn, &spelled(base)).await.unwrap();
    mirrors::forget(&mut txn, base);
    bases::delete(&mut txn, &row).await.unwrap();
    txn.commit().await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_session_of_an_orphaned_mirror_keeps_its_base_from_being_deleted() {
    let rig = Rig::start().await;
    let (base, session, call) = orphaned(&rig).await;
    // This replaces the mirror, so the repair cannot go by that.
    rig.delete(&[rig.ok(call).await.session]).await;
    assert_eq!(rig.refused(delete(base)).await, Held);

    rig.delete(&[session]).await;
    rig.ok(delete(base)).await;
    rig.ok(Gc {}).await;
    assert_eq!((rig.store.pack_bytes().await, rig.rows().await), (0, 0));
}

#[tokio::test(start_paused = true)]
async fn a_base_that_was_deleted_under_a_session_is_pinned_before_it_is_collected() {
    let rig = Rig::start().await;
    let (base, session, call) = orphaned(&rig).await;
    let expected = rig.contents(session).await;
    delete_unchecked(&rig, base).await;
    rig.restart_server().await;

    assert_eq!(rig.refused(call).await, NotFound);
    rig.ok(Gc {}).await;
    assert_eq!(rig.contents(session).await, expected);
    rig.delete(&[session]).await;
    rig.ok(Gc {}).await;
    assert_eq!(rig.store.pack_bytes().await, 0);
}

#[tokio::test(start_paused = true)]
async fn a_base_that_was_collected_under_a_session_is_reported_and_stops_nothing() {
    let rig = Rig::start().await;
    let (base, session, call) = orphaned(&rig).await;
    delete_unchecked(&rig, base).await;
    let mut txn = rig.shard(BASES_SHARD).begin(0).await.unwrap();
    txn.set((), &repair::Repaired);
    txn.commit().await.unwrap();
    rig.ok(Gc {}).await;
    forget_repair(&rig).await;
    rig.restart_server().await;

    assert_eq!(rig.refused(call).await, NotFound);
    rig.ok(delete(rig.import(None, &[]).await)).await;
    rig.ok(Gc {}).await;
    let problems = rig.ok(Check::default()).await.problems;
    assert!(problems[0].at.starts_with(&session.to_string()), "{problems:?}");
}
