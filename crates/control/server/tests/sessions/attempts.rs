//! Copies of one call that arrive late, or whose answers are lost.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use forklog_client::Client;
use forklog_core::ErrorKind::*;
use forklog_core::limits::LEASE_TERM;
use forklog_core::{EndCause, ErrorKind, Position, Result, SessionId};
use forklog_protocol::api::*;
use forklog_protocol::{Address, Attempt, Attempted, Call, Net, Servers, Transport};
use forklog_server::Collection;
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::rig::{Health, Rig, Wires};

/// Delays the first copies that a client sends. `None` keeps one back until the test sends it.
struct SlowWire {
    wires: Arc<Wires>,
    delays: Mutex<Vec<Option<Duration>>>,
    kept: Mutex<Vec<(String, Bytes)>>,
}

#[async_trait]
impl Transport for SlowWire {
    async fn send(&self, to: &Address, name: &str, body: Bytes) -> Result<Bytes> {
        let delay = self.delays.lock().pop().unwrap_or(Some(Duration::ZERO));
        let Some(delay) = delay else {
            self.kept.lock().push((name.to_owned(), body));
            return std::future::pending().await;
        };
        sleep(delay).await;
        self.wires.send(to, name, body).await
    }
}

impl SlowWire {
    fn new(rig: &Rig, delays: &[Option<Duration>]) -> Arc<Self> {
        let delays = Mutex::new(delays.iter().rev().copied().collect());
        Arc::new(Self { wires: rig.wires.clone(), delays, kept: Mutex::default() })
    }

    fn client(self: &Arc<Self>) -> Client {
        Client::new(Servers::new(Net(self.clone()), vec![Address("server".into())]))
    }

    async fn refused<C: Call>(self: &Arc<Self>, call: &C) -> Option<ErrorKind> {
        self.client().call(call).await.err().map(|error| error.kind)
    }

    async fn late_copy_is_refused(&self) -> Option<ErrorKind> {
        let (name, body) = self.kept.lock().pop().expect("a copy was kept back");
        let answer = self.wires.send(&Address("server".into()), &name, body).await;
        answer.err().map(|error| error.kind)
    }
}

pub fn copy<C: Clone>(call: &C, series: u64, number: u32, oldest_awaited: u32) -> Attempted<C> {
    Attempted {
        call: call.clone(),
        attempt: Some(Attempt { series, number, oldest_awaited, last_refusal: None, caller: None }),
    }
}

#[tokio::test(start_paused = true)]
async fn no_late_copy_applies_once_its_client_was_refused() {
    // Either the first copy is the late one, or its hedge is.
    for delays in [&[None][..], &[Some(Duration::from_millis(1500)), None]] {
        let rig = Rig::start().await;
        let session = rig.session().await;
        let source = rig.child(session).await;
        rig.write(source, &[("new", 10)]).await;
        let lease = rig.ok(rig.resume(session, None)).await.lease;
        let wires = [(); 3].map(|()| SlowWire::new(&rig, delays));
        let resume = rig.resume(session, None);
        assert_eq!(wires[0].refused(&resume).await, Some(Held));
        assert_eq!(wires[1].refused(&rig.merge(source, session)).await, Some(Held));
        assert_eq!(wires[2].refused(&Delete::by_id(session, false)).await, Some(Held));

        rig.ok(Pause { lease }).await;
        rig.restart_server().await;
        for wire in &wires {
            assert_eq!(wire.late_copy_is_refused().await, Some(Held));
        }
        let shown = rig.ok(Show { session }).await;
        assert_eq!((shown.position, shown.holder), (Position(0), None));
        assert_eq!(wires[0].refused(&resume).await, None, "the key is still free");
    }
}

#[tokio::test(start_paused = true)]
async fn a_refusal_stops_the_earlier_calls_with_its_key() {
    async fn check<C: Call + Clone>(rig: &Rig, session: SessionId, call: C)
    where
        C::Reply: PartialEq + std::fmt::Debug,
    {
        let lease = rig.ok(rig.resume(session, None)).await.lease;
        let refusal = async || rig.client().call(&call).await.unwrap_err();
        assert_eq!(refusal().await.kind, Held);
        // This one was sent with the first refusal's number, and given up before the second.
        let last_refusal = rig.call(call.clone()).await.unwrap_err().last_refusal;
        let attempt =
            Some(Attempt { series: 7, number: 0, oldest_awaited: 0, last_refusal, caller: None });
        let quoting = Attempted { call: call.clone(), attempt };
        assert!(refusal().await.is_final());

        rig.ok(Pause { lease }).await;
        rig.restart_server().await;
        for late in [Attempted { attempt: None, ..quoting.clone() }, copy(&call, 8, 3, 3), quoting]
        {
            assert_eq!(rig.refused(late).await, Held);
        }
        let first = rig.client().call(&call).await.unwrap();
        assert_eq!(rig.ok(call).await, first);
    }

    let rig = Rig::start().await;
    let session = rig.session().await;
    let source = rig.child(session).await;
    rig.write(source, &[("new", 10)]).await;
    check(&rig, session, rig.merge(source, session)).await;
    check(&rig, session, rig.resume(session, None)).await;
}

#[tokio::test(start_paused = true)]
async fn a_refused_trim_or_delete_of_a_base_stays_refused() {
    let rig = Rig::start().await;
    let base = rig.import(None, &[]).await.to_string();
    let session = rig.create(&base).await;
    let [trim, delete] = [(); 2].map(|()| SlowWire::new(&rig, &[None]));
    assert_eq!(trim.refused(&Trim { session, before: Position(1) }).await, Some(NotFound));
    assert_eq!(delete.refused(&DeleteBase::of(&base)).await, Some(Held));

    rig.write(session, &[("file", 10)]).await;
    assert_eq!(trim.late_copy_is_refused().await, Some(NotFound));
    rig.delete(&[session]).await;
    assert_eq!(delete.late_copy_is_refused().await, Some(Held));
    rig.create(&base).await;
}

#[tokio::test(start_paused = true)]
async fn only_a_caller_that_heard_nothing_gets_a_dead_leaders_mount_moved() {
    let rig = Rig::start().await;
    let call = rig.resume(rig.session().await, None);
    let first = rig.ok(copy(&call, 7, 0, 0)).await;
    rig.restart_server().await;
    rig.set_health(&first.host, Health::Killed);
    sleep(2 * LEASE_TERM).await;

    assert_eq!(rig.refused(copy(&call, 7, 1, 0)).await, Unavailable, "a hedge of the first");
    assert_eq!(rig.refused(copy(&call, 8, 2, 2)).await, Unavailable, "another caller");
    let moved = rig.ok(copy(&call, 7, 2, 1)).await;
    assert_ne!(moved.host, first.host);
    assert_eq!(rig.ok(call).await, moved);
}

/// A program may have taken the lease from a listing, and may be writing in its mount.
#[tokio::test(start_paused = true)]
async fn a_lease_that_a_new_leader_has_listed_moves_only_once_it_has_lapsed() {
    let rig = Rig::start().await;
    let session = rig.session().await;
    let call = rig.resume(session, None);
    let unheard = rig.ok(copy(&call, 7, 0, 0)).await;
    rig.restart_server().await;
    assert_eq!(rig.ok(Show { session }).await.holder.unwrap().lease, unheard.lease);

    rig.set_health(&unheard.host, Health::Firewalled);
    assert_eq!(rig.refused(copy(&call, 7, 1, 1)).await, Unavailable);
    assert_eq!(rig.ok(Show { session }).await.holder.unwrap().lease, unheard.lease);

    rig.set_health(&unheard.host, Health::Killed);
    sleep(2 * LEASE_TERM).await;
    assert_ne!(rig.ok(copy(&call, 7, 2, 2)).await.host, unheard.host);
    let ended = rig.call(Pause { lease: unheard.lease }).await.unwrap_err();
    assert_eq!(ended.cause, Some(EndCause::HostLost));
}

#[tokio::test(start_paused = true)]
async fn a_mount_that_a_repeat_handed_out_is_never_moved() {
    for repeat in [(8, 0), (7, 1)] {
        let rig = Rig::start().await;
        let call = rig.resume(rig.session().await, None);
        let first = rig.ok(copy(&call, 7, 0, 0)).await;
        assert_eq!(rig.ok(copy(&call, repeat.0, repeat.1, repeat.1)).await, first);
        rig.restart_server().await;
        rig.set_health(&first.host, Health::Killed);
        assert_eq!(rig.refused(copy(&call, 7, 2, 1)).await, Unavailable);
    }
}

#[tokio::test(start_paused = true)]
async fn a_spawn_outlives_its_leader_and_a_host() {
    let rig = Rig::start().await;
    let call = rig.spawn(rig.session().await, 4, &["a", "b"]);
    rig.host("a", |host| host.mount_time = Duration::from_millis(300));
    let crash = async {
        sleep(Duration::from_millis(100)).await;
        rig.set_health("a", Health::Killed);
        rig.restart_server().await;
    };
    let client = rig.client();
    let (spawned, ()) = tokio::join!(client.call(&call), crash);
    let children = spawned.unwrap().children;
    assert_eq!(Vec::from_iter(children.iter().map(|child| &child.host[..])), ["b"; 4]);
}

#[tokio::test(start_paused = true)]
async fn a_create_that_found_no_base_is_not_applied_once_the_name_has_one() {
    let rig = Rig::start().await;
    rig.ok(AddShards { total: 6 }).await;
    let copy = |series, number| Attempted {
        call: Create {
            base: "repo".into(),
            labels: Labels::new(),
            startup: Default::default(),
            limits: Default::default(),
            key: format!("k{series}"),
        },
        attempt: Some(Attempt {
            series,
            number,
            oldest_awaited: number,
            last_refusal: None,
            caller: None,
        }),
    };
    for series in 0..12 {
        assert_eq!(rig.refused(copy(series, 1)).await, NotFound);
    }
    rig.import(Some("repo"), &[]).await;
    rig.restart_server().await;
    for series in 0..12 {
        assert_eq!(rig.refused(copy(series, 0)).await, NotFound);
        rig.ok(copy(series, 0).call).await;
    }
}

#[tokio::test(start_paused = true)]
async fn an_import_that_found_its_name_taken_is_not_applied_once_that_is_free() {
    let rig = Rig::start().await;
    let finish = rig.upload_base(rig.begin_import(Some("repo"), None), &[]).await;
    rig.import(Some("repo"), &[]).await;
    assert_eq!(rig.refused(finish.clone()).await, Invalid);
    rig.ok(DeleteBase { key: Some(rig.key()), ..DeleteBase::of("repo") }).await;
    assert_eq!(rig.refused(finish).await, Fenced);
}

#[tokio::test(start_paused = true)]
async fn a_first_copy_that_is_sent_again_is_refused_for_a_day() {
    const HOUR: Duration = Duration::from_secs(3600);
    let rig = Rig::collecting(Collection::default()).await;
    let session = rig.session().await;
    let lease = rig.ok(rig.resume(session, None)).await.lease;
    // One session is held, and the other is yet to be made.
    let sessions = [session, SessionId { number: session.number + 1, ..session }];
    let copies = sessions.map(|session| copy(&Delete::by_id(session, false), 7, 0, 0));
    let refusals =
        async || (rig.refused(copies[0].clone()).await, rig.refused(copies[1].clone()).await);
    assert_eq!(refusals().await, (Held, NotFound));

    rig.ok(Pause { lease }).await;
    assert_eq!(rig.child(session).await, sessions[1]);
    rig.restart_server().await;
    tokio::time::advance(22 * HOUR).await;
    // The hourly survey drops old answers.
    sleep(HOUR * 5 / 4).await;
    assert_eq!(refusals().await, (Held, NotFound));

    sleep(2 * HOUR).await;
    for copy in copies {
        rig.ok(copy).await;
    }
}
