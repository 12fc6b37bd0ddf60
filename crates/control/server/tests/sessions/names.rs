//! Calls that go by a base's name, which may move between their copies.

use std::sync::Arc;
use std::time::Duration;

use forklog_core::{BaseId, ErrorKind};
use forklog_protocol::api::*;
use forklog_protocol::{Attempt, Attempted};
use forklog_server::Collection;
use futures::FutureExt;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::rig::Rig;

const SECOND: Duration = Duration::from_secs(1);
const DAY: Duration = Duration::from_secs(24 * 3600);

fn copy<C: Clone>(call: &C, series: u64, number: u32) -> Attempted<C> {
    Attempted {
        call: call.clone(),
        attempt: Some(Attempt {
            series,
            number,
            oldest_awaited: 0,
            last_refusal: None,
            caller: None,
        }),
    }
}

async fn holder(rig: &Rig) -> BaseId {
    rig.ok(ShowBase { base: "best".into() }).await.base
}

fn pull(no_share: bool) -> Pull {
    let (reference, name) = ("task:1".into(), Some("best".into()));
    Pull {
        reference,
        name,
        platform: None,
        refresh_git_index: false,
        no_share,
        spares_name: false,
        login: None,
    }
}

/// Stands in for a registry. It has the import of the image that the tag names, and how long a pull
/// takes.
type Tag = Arc<Mutex<(BeginImport, Duration)>>;

fn serve_pulls(rig: &Arc<Rig>) -> Tag {
    let tag = Arc::new(Mutex::new((rig.begin_import(None, None), Duration::ZERO)));
    let (node, rig, served) = (rig.node(), rig.clone(), tag.clone());
    let puller = move |_, call: Pull| {
        let (rig, (import, takes), asked_at) = (rig.clone(), served.lock().clone(), Instant::now());
        let pull = async move {
            sleep(takes).await;
            let begin = if call.no_share { rig.begin_import(None, None) } else { import.clone() };
            let (base, is_new) = match rig.ok(begin.clone()).await {
                ImportBegun::Done(first) => (first.base, false),
                ImportBegun::Open { .. } => {
                    (rig.ok(rig.upload_base(begin, &[]).await).await.base, true)
                }
            };
            Ok(PulledImage {
                pulled: Pulled { base, digest: String::new() },
                import,
                is_new,
                asked_at,
            })
        };
        pull.boxed()
    };
    node.puller.get_or_init(|| Box::new(puller));
    tag
}

#[tokio::test(start_paused = true)]
async fn a_copy_of_a_delete_by_name_spares_the_next_base_of_that_name() {
    let rig = Rig::start().await;
    let delete = DeleteBase::of("best");
    rig.import(Some("best"), &[]).await;
    // The second finds the base deleted already.
    let firsts = [rig.ok(copy(&delete, 1, 0)).await, rig.ok(copy(&delete, 2, 1)).await];
    let next = rig.import(Some("best"), &[]).await;
    rig.restart_server().await;
    assert_eq!([rig.ok(copy(&delete, 1, 1)).await, rig.ok(copy(&delete, 2, 0)).await], firsts);
    assert_eq!(holder(&rig).await, next);
    assert_eq!(rig.ok(copy(&delete, 3, 0)).await.deleted, [next.to_string()]);
}

#[tokio::test(start_paused = true)]
async fn a_late_copy_of_a_pull_leaves_the_name_where_it_is() {
    let rig = Arc::new(Rig::start().await);
    serve_pulls(&rig);
    // The second finds the name as it should be.
    let first = rig.ok(copy(&pull(false), 1, 1)).await;
    assert_eq!(rig.ok(copy(&pull(false), 2, 1)).await, first);
    rig.ok(DeleteBase { key: Some(rig.key()), ..DeleteBase::of("best") }).await;
    let next = rig.import(Some("best"), &[]).await;
    for series in [1, 2] {
        assert_eq!(rig.ok(copy(&pull(false), series, 0)).await, first);
    }
    assert_eq!(holder(&rig).await, next);
}

#[tokio::test(start_paused = true)]
async fn a_late_copy_of_a_commit_does_not_make_its_deleted_base_again() {
    let rig = Rig::start().await;
    let session = rig.session().await;
    let commit = rig.commit(session, "best");
    // The second finds the key used already.
    let first = rig.ok(copy(&commit, 1, 1)).await.base;
    assert_eq!(rig.ok(copy(&commit, 2, 1)).await.base, first);
    rig.ok(DeleteBase { key: Some(rig.key()), ..DeleteBase::of("best") }).await;
    rig.write(session, &[("newer", 10)]).await;
    for series in [1, 2] {
        assert_eq!(rig.ok(copy(&commit, series, 0)).await.base, first);
    }
    assert_eq!(rig.refused(ShowBase { base: "best".into() }).await, ErrorKind::NotFound);
}

#[tokio::test(start_paused = true)]
async fn a_slow_pull_does_not_take_the_name_from_one_that_saw_the_tag_later() {
    let rig = Arc::new(Rig::start().await);
    let tag = serve_pulls(&rig);
    tag.lock().1 = 3 * SECOND;
    let later = async {
        sleep(SECOND).await;
        *tag.lock() = (rig.begin_import(None, None), Duration::ZERO);
        rig.ok(pull(false)).await
    };
    let (old, new) = tokio::join!(rig.ok(pull(false)), later);
    assert_ne!(old.base, new.base);
    assert_eq!(holder(&rig).await, new.base);
}

#[tokio::test(start_paused = true)]
async fn plain_pulls_give_the_base_that_was_last_stored_afresh() {
    let rig = Arc::new(Rig::start().await);
    serve_pulls(&rig);
    let (damaged, repaired) = (rig.ok(pull(false)).await.base, rig.ok(pull(true)).await.base);
    assert_eq!(rig.ok(pull(false)).await.base, repaired);
    rig.ok(DeleteBase::of(damaged)).await;
    assert_eq!((rig.ok(pull(false)).await.base, holder(&rig).await), (repaired, repaired));
    rig.ok(DeleteBase::of(repaired)).await;
    assert!(![damaged, repaired].contains(&rig.ok(pull(false)).await.base));
}

#[tokio::test(start_paused = true)]
async fn an_answer_is_kept_for_a_week() {
    let rig = Rig::collecting(Collection::default()).await;
    rig.import(Some("best"), &[]).await;
    rig.ok(DeleteBase { key: Some(rig.key()), ..DeleteBase::of("best") }).await;
    for (days, answers) in [(6, 1), (2, 0)] {
        tokio::time::advance(days * DAY).await;
        sleep(60 * SECOND).await;
        rig.ok(Gc {}).await;
        assert_eq!((rig.rows().await, rig.answers().await), (0, answers));
    }
}

#[tokio::test(start_paused = true)]
async fn the_key_of_a_create_outlasts_its_session_by_a_day() {
    let rig = Rig::collecting(Collection::default()).await;
    let base = rig.import(None, &[]).await.to_string();
    let call = Create {
        base,
        labels: Labels::new(),
        startup: Default::default(),
        limits: Default::default(),
        key: rig.key(),
    };
    let first = rig.ok(call.clone()).await.session;
    rig.delete(&[first]).await;
    for is_kept in [true, false] {
        tokio::time::advance(DAY * 3 / 4).await;
        // The hourly survey drops old answers.
        sleep(3700 * SECOND).await;
        assert_eq!(rig.ok(call.clone()).await.session == first, is_kept);
        assert_eq!(rig.ok(ListSessions::default()).await.sessions.is_empty(), is_kept);
    }
}
