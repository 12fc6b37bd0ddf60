//! The client side: calls that are retried to a definite answer, checked, and recorded.

use std::fmt::Debug;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use forklog_core::retry::FOREVER;
use forklog_core::{ErrorKind, LeaseId, Position, Result, SessionId};
use forklog_protocol::api::{
    At, Delete, Fork, Forked, Fsync, Point, Resume, Resumed, Show, Spawn, Trim, When,
};
use forklog_protocol::{Call, Servers};
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::fleet::Fleet;
use crate::history::{History, Lease, Moment, Session};
use crate::world::{Process, World};

type Replay = Arc<dyn Fn(Arc<Lab>) -> BoxFuture<'static, ()> + Send + Sync>;

pub struct Lab {
    pub fleet: Arc<Fleet>,
    /// No node fails, so no lease lapses.
    pub is_calm: bool,
    pub history: Mutex<History>,
    /// Each repeats a keyed call, and checks that the answer is the first one.
    pub replays: Mutex<Vec<Replay>>,
    pub client: Process,
    servers: Servers,
    keys: AtomicU64,
}

impl Lab {
    pub fn new(fleet: &Arc<Fleet>) -> Arc<Self> {
        let client = Process::new(&fleet.world, "client");
        let (history, replays, keys) = Default::default();
        Arc::new(Self {
            fleet: fleet.clone(),
            is_calm: fleet.world.odds(0.1),
            servers: fleet.connect(&client),
            client,
            history,
            replays,
            keys,
        })
    }

    pub fn world(&self) -> &World {
        &self.fleet.world
    }

    pub fn now(&self) -> Moment {
        self.history.lock().now()
    }

    pub fn fresh_key(&self) -> String {
        format!("key-{}", self.keys.fetch_add(1, Ordering::Relaxed))
    }

    /// Sized to go inside a record, or into a pack.
    pub fn fresh_bytes(&self) -> Bytes {
        let world = self.world();
        let size = [8, 40, 40, 900, 5_000, 20_000, 70_000][world.below(7)];
        self.noise(size + world.below(size / 2))
    }

    pub fn noise(&self, len: usize) -> Bytes {
        let mut bytes = vec![0; len];
        blake3::Hasher::new()
            .update(&self.world().random().to_le_bytes())
            .finalize_xof()
            .fill(&mut bytes);
        bytes.into()
    }

    /// Retries until the answer is definite.
    pub async fn ask<C: Call + Debug>(&self, call: &C) -> Result<C::Reply> {
        self.world().note(format_args!("ASK {call:?}"));
        let reply = self.servers.call(call, FOREVER).await;
        let said = reply
            .as_ref()
            .map(|reply| String::from_utf8_lossy(&C::WIRE.encode(reply)).into_owned());
        self.world().note(format_args!("TOLD {said:?} of {call:?}"));
        reply
    }

    pub async fn must<C: Call + Debug>(&self, call: &C) -> C::Reply {
        self.ask(call).await.unwrap_or_else(|error| panic!("{call:?} was refused: {error:?}"))
    }

    /// `None` after one of the `allowed` refusals, or one that a delete or a trim explains.
    pub async fn call<C: Call + Debug>(
        &self,
        call: &C,
        about: SessionId,
        allowed: &[ErrorKind],
    ) -> Option<C::Reply> {
        let error = match self.ask(call).await {
            Ok(reply) => return Some(reply),
            Err(error) => error,
        };
        let is_explained = allowed.contains(&error.kind) || self.may_be_deleted(about, error.kind);
        assert!(is_explained, "{call:?} was refused: {error:?}");
        None
    }

    fn may_be_deleted(&self, session: SessionId, refusal: ErrorKind) -> bool {
        refusal == ErrorKind::NotFound && self.history.lock().session(session).deletes > 0
    }

    /// Remembers to send `call` again some time, whose key belongs to `owner`.
    pub fn replay_later<C: Call + Clone + Debug>(&self, call: C, owner: SessionId, first: C::Reply)
    where
        C::Reply: Clone + PartialEq + Debug + Sync,
    {
        self.replays.lock().push(Arc::new(move |lab| {
            let (call, first) = (call.clone(), first.clone());
            Box::pin(async move {
                if let Some(again) = lab.call(&call, owner, &[]).await {
                    assert_eq!(again, first, "applied twice: {call:?} had two outcomes");
                }
            })
        }));
    }

    pub async fn is_over(&self, lease: LeaseId) -> bool {
        let shown = self.call(&Show { session: lease.session }, lease.session, &[]).await;
        shown.and_then(|session| session.holder).is_none_or(|holder| holder.lease != lease)
    }

    /// `None` if it is held, gone, or taken over before the answer came.
    pub async fn resume(&self, session: SessionId, takeover: bool) -> Option<Resumed> {
        let resume = Resume {
            session,
            host: None,
            machine: None,
            takeover,
            owner: None,
            fsync: Fsync::Wait,
            // Nobody renews it, so the mount is paused under its agent or after that has left.
            wait: None,
            ttl_ms: self.world().odds(0.1).then(|| 5000 + self.world().below(20_000) as u64),
            host_timeout_ms: None,
            only_if: None,
            key: self.fresh_key(),
        };
        let began = self.now();
        let allowed =
            [ErrorKind::Fenced, if takeover { ErrorKind::Fenced } else { ErrorKind::Held }];
        let resumed = self.call(&resume, session, &allowed).await?;
        self.add_lease(&resumed, began);
        Some(resumed)
    }

    pub async fn fork(&self, from: At, count: u32, is_private: bool) -> Option<Forked> {
        let fork = Fork {
            from,
            count,
            labels: Default::default(),
            startup: Default::default(),
            limits: Default::default(),
            key: self.fresh_key(),
        };
        let began = self.now();
        let forked = self.call_at(&fork, from, count).await?;
        self.add_forks(from, began, forked.position, &forked.children, is_private);
        self.replay_later(fork, from.session, forked.clone());
        Some(forked)
    }

    pub async fn spawn(&self, from: At, count: u32) -> Vec<Resumed> {
        let (hosts, labels) = Default::default();
        let spawn = Spawn {
            from,
            count,
            hosts,
            owner: None,
            fsync: Fsync::Wait,
            wait: None,
            ttl_ms: None,
            host_timeout_ms: None,
            labels,
            startup: Default::default(),
            limits: Default::default(),
            key: self.fresh_key(),
        };
        let began = self.now();
        let Some(spawned) = self.call_at(&spawn, from, count).await else { return Vec::new() };
        let children = Vec::from_iter(spawned.children.iter().map(|child| child.session));
        self.add_forks(from, began, spawned.position, &children, false);
        // The first answer may have been lost, and then a child's mount too.
        let (ended, mounts): (Vec<_>, _) = spawned.children.into_iter().partition(|it| it.ended);
        assert!(ended.is_empty() || !self.is_calm, "{ended:?}");
        mounts.iter().for_each(|child| self.add_lease(child, began));
        mounts
    }

    pub async fn delete(&self, session: SessionId) -> bool {
        self.history.lock().session(session).deletes += 1;
        let force = self.world().odds(0.2);
        let refusal = self.ask(&Delete::by_id(session, force)).await.err().map(|error| error.kind);
        assert!(refusal.is_none_or(|it| it == ErrorKind::Held && !force), "{session}: {refusal:?}");
        let is_deleted = refusal.is_none();
        if is_deleted {
            let now = self.now();
            self.history.lock().session(session).deleted.get_or_insert(now);
        } else {
            self.history.lock().session(session).deletes -= 1;
        }
        is_deleted
    }

    pub async fn trim(&self, Point { session, position }: Point) {
        {
            let mut history = self.history.lock();
            let asked = &mut history.session(session).trim_asked;
            *asked = position.max(*asked);
        }
        self.call(&Trim { session, before: position }, session, &[]).await;
    }

    pub async fn think(&self, longest: Duration) {
        sleep(self.world().while_up_to(longest)).await;
    }

    async fn call_at<C: Call + Debug>(&self, call: &C, at: At, count: u32) -> Option<C::Reply> {
        let error = match self.ask(call).await {
            Ok(reply) => return Some(reply),
            Err(error) => error,
        };
        // The holder could not be asked to save, so nothing was forked.
        if error.kind == ErrorKind::Held && at.when == When::Latest && !self.is_calm {
            return None;
        }
        let trimmed = self.history.lock().session(at.session).trim_asked;
        if error.kind == ErrorKind::Trimmed
            && matches!(at.when, When::Exactly(position) if position < trimmed)
        {
            return None;
        }
        // The first answer may have been lost, and then the parent or a child's mount too.
        self.history.lock().session(at.session).children_refused += count;
        let is_explained = self.may_be_deleted(at.session, error.kind)
            || (error.kind == ErrorKind::Fenced && C::NAME == Spawn::NAME && !self.is_calm);
        assert!(is_explained, "{call:?} was refused: {error:?}");
        None
    }

    fn add_forks(
        &self,
        from: At,
        began: Moment,
        position: Position,
        children: &[SessionId],
        is_private: bool,
    ) {
        let parent = Point { session: from.session, position };
        match from.when {
            When::Exactly(asked) => assert_eq!(asked, position, "a fork of {from} moved"),
            When::Latest | When::Lease(_) | When::Saved => {
                self.history.lock().saw_head(parent, began);
            }
        }
        for child in children {
            let session = Session {
                parent: Some(parent),
                reached: position,
                is_private,
                ..Session::default()
            };
            self.history.lock().add_session(*child, session);
        }
    }

    fn add_lease(&self, &Resumed { session, lease, position, .. }: &Resumed, began: Moment) {
        let mut history = self.history.lock();
        let resumed = history.saw_head(Point { session, position }, began);
        let (states, saves, forks, uses) = Default::default();
        let granted = Lease { start: position, resumed, states, saves, forks, uses };
        assert!(
            history.leases.insert(lease, granted).is_none(),
            "two tails: two resumes got {lease}"
        );
    }
}
