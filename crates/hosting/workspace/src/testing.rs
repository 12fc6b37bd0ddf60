//! One session's log and packs in memory, for the tests of this crate and of others.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use forklog_core::{
    Change, ChunkRef, Env, Epoch, Error, LeaseId, Position, Result, SessionId, Snapshot, UploadId,
};
use forklog_protocol::api::{Fsync, Owner};
use forklog_protocol::node::{
    Abandon, Append, Appended, ConfirmLease, Files, Fold, Grant, Release, RotateUpload, Ticket,
};
use forklog_protocol::{Address, Call, Net, Servers, Transport};
use forklog_tree::testing::{MemoryPacks, store_files, upload};
use forklog_tree::{Chunks, PackWriter, Reached, Tree};
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::{Limits, Resources, Workspace};

pub const OWNER: Owner = Owner { uid: 1000, gid: 1000 };

/// Answers a holder's calls as a server does, and panics at a record that breaks the rules.
pub struct FakeSession {
    pub packs: Arc<MemoryPacks>,
    base: ChunkRef,
    log: Mutex<Log>,
    stalled: watch::Sender<bool>,
    /// Each that a record has brought, with that record's position.
    pub tickets: Mutex<Vec<(Ticket, Position)>>,
    /// The leases that their host has ended without a release, each with whether it was mounted.
    pub abandoned: Mutex<Vec<(LeaseId, bool)>>,
    /// What it answers every call with, while it is set.
    pub refusal: Mutex<Option<Error>>,
    /// The name of each call that it has been sent.
    pub calls: Mutex<Vec<String>>,
    /// While it is set, the next record is committed, and its answer never comes.
    pub loses_answer: AtomicBool,
}

struct Log {
    epoch: Epoch,
    is_held: bool,
    /// The state at each position.
    states: Vec<Snapshot>,
    records: Vec<Change>,
    /// The holder's, with the states that it holds.
    upload: UploadId,
    holds: Vec<Snapshot>,
}

impl FakeSession {
    /// A session whose base has these paths and contents.
    pub async fn new(files: &[(&str, &[u8])]) -> Arc<Self> {
        let packs = MemoryPacks::new();
        let writer = PackWriter::new(packs.chunks(), upload(1));
        let base = store_files(&writer, files).await.expect("the store is up");
        let states = vec![Snapshot::of_root(base)];
        let (epoch, records, holds) = (Epoch(0), Vec::new(), Vec::new());
        let log =
            Mutex::new(Log { epoch, is_held: false, states, records, upload: upload(1), holds });
        Arc::new(Self {
            packs,
            base,
            log,
            stalled: watch::Sender::new(false),
            tickets: Mutex::default(),
            abandoned: Mutex::default(),
            refusal: Mutex::default(),
            calls: Mutex::default(),
            loses_answer: AtomicBool::default(),
        })
    }

    pub fn base(&self) -> ChunkRef {
        self.base
    }

    pub fn servers(self: &Arc<Self>) -> Servers {
        Servers::new(Net(self.clone()), vec![Address("server".into())])
    }

    /// Takes the lease, which fences the last holder.
    pub fn acquire(&self) -> Grant {
        let (position, snapshot) = (self.position(), self.snapshot());
        let log = &mut *self.log.lock();
        (log.epoch, log.is_held) = (log.epoch.next(), true);
        let upload = log.open_upload(vec![snapshot.clone()]);
        let session = SessionId { family: upload.family, number: 1 };
        let files = Files {
            snapshot,
            owner: None,
            fsync: Fsync::Wait,
            base: self.base,
            written_on: None,
            given: Box::default(),
        };
        Grant { lease: LeaseId { session, epoch: log.epoch }, upload, position, files }
    }

    /// Takes the lease on a host with an empty cache.
    pub fn resume(self: &Arc<Self>) -> Workspace {
        self.resume_with(Limits::default(), OWNER)
    }

    pub fn resume_with(self: &Arc<Self>, limits: Limits, owner: Owner) -> Workspace {
        Workspace::open(&self.host(limits), &self.acquire(), owner)
    }

    /// What a host with an empty cache gives its workspaces.
    pub fn host(self: &Arc<Self>, limits: Limits) -> Arc<Resources> {
        Resources::new(Env::real(), self.packs.chunks(), self.servers(), limits)
    }

    pub fn host_with_no_cache(self: &Arc<Self>, limits: Limits) -> Arc<Resources> {
        Resources::new(Env::real(), Chunks::new(self.packs.clone(), 0), self.servers(), limits)
    }

    pub fn is_held(&self) -> bool {
        self.log.lock().is_held
    }

    pub fn position(&self) -> Position {
        Position(self.log.lock().records.len() as u64)
    }

    pub fn records(&self) -> Vec<Change> {
        self.log.lock().records.clone()
    }

    pub fn snapshot(&self) -> Snapshot {
        self.log.lock().states.last().expect("there is always a base").clone()
    }

    /// The files at `position`, read with an empty cache.
    pub fn tree_at(&self, position: Position) -> Tree {
        Tree::open(self.packs.chunks(), &self.log.lock().states[position.0 as usize])
    }

    /// The files as last saved.
    pub fn saved(&self) -> Workspace {
        Workspace::read_only(self.tree_at(self.position()), OWNER)
    }

    /// While it is stalled, calls hang.
    pub fn stall(&self, stalled: bool) {
        self.stalled.send_replace(stalled);
    }

    /// Deletes every pack that `trim` and `gc` could: all but those of the holder's upload, and those
    /// that it holds or that the last position reaches. Returns the size of the rest.
    pub async fn collect(&self) -> Result<usize> {
        let (open, mut states) = {
            let log = self.log.lock();
            (log.upload, log.holds.clone())
        };
        states.push(self.snapshot());
        let mut reached = Reached::default();
        for state in &states {
            Tree::open(self.packs.chunks(), state).reach(&mut reached, |_| true).await?;
        }
        let live = BTreeSet::from_iter(reached.chunks().map(|chunk| chunk.pack));
        let packs = &mut *self.packs.packs.lock();
        packs.retain(|pack, _| pack.upload.number >= open.number || live.contains(pack));
        Ok(packs.values().map(Bytes::len).sum())
    }

    async fn rotate_upload(&self, call: RotateUpload) -> Result<UploadId> {
        let RotateUpload { lease, upload, position, root, unsaved } = call;
        assert_eq!(position, self.position());
        assert_eq!(upload, self.log.lock().upload);
        self.fold(Fold { lease, position, root }).await?;
        let holds = Vec::from_iter([root].into_iter().chain(unsaved).map(Snapshot::of_root));
        for hold in &holds {
            self.check_stored(hold).await?;
        }
        Ok(self.log.lock().open_upload(holds))
    }

    async fn append(&self, call: Append) -> Result<Position> {
        let Append { lease, after, change, tickets, release, .. } = call;
        let mut next = self.log.lock().states[after.0 as usize].clone();
        let fits = !matches!(&change, Change::Edits(edits) if !next.has_room_for(edits));
        next.apply(change.clone());
        self.check_stored(&next).await?;
        let log = &mut *self.log.lock();
        if release.is_some() && log.records.get(after.0 as usize) == Some(&change) {
            return Ok(after.next());
        }
        log.check(lease)?;
        log.is_held = release.is_none();
        match log.records.get(after.0 as usize) {
            Some(earlier) => assert_eq!(*earlier, change, "two records after {after}"),
            None => {
                assert!(fits, "the tail has no room after {after}");
                let mut next = log.states[after.0 as usize].clone();
                next.apply(change.clone());
                log.states.push(next);
                log.records.push(change);
                self.tickets.lock().extend(tickets.into_iter().map(|it| (it, after.next())));
            }
        }
        Ok(after.next())
    }

    async fn fold(&self, Fold { lease, position, root }: Fold) -> Result<()> {
        self.check_stored(&Snapshot::of_root(root)).await?;
        let log = &mut *self.log.lock();
        log.check(lease)?;
        for (later, state) in log.states[position.0 as usize..].iter_mut().enumerate() {
            if let Some(folded) = state.tail.len().checked_sub(later) {
                state.tail.drain(..folded);
                state.root = root;
            }
        }
        Ok(())
    }

    fn release(&self, Release { lease, .. }: Release) -> Result<Position> {
        let log = &mut *self.log.lock();
        log.is_held &= lease.epoch != log.epoch;
        Ok(Position(log.records.len() as u64))
    }

    fn abandon(&self, Abandon { lease, was_mounted, .. }: Abandon) -> Result<()> {
        if self.log.lock().check(lease).is_ok() {
            self.abandoned.lock().push((lease, was_mounted));
        }
        self.release(Release::new(lease)).map(drop)
    }

    async fn check_stored(&self, state: &Snapshot) -> Result<()> {
        let mut reached = Reached::default();
        Tree::open(self.packs.chunks(), state).reach(&mut reached, |_| true).await?;
        let packs = self.packs.packs.lock();
        for chunk in reached.chunks() {
            assert!(packs.contains_key(&chunk.pack), "{} is named but not stored", chunk.pack);
        }
        Ok(())
    }
}

impl Log {
    fn open_upload(&mut self, holds: Vec<Snapshot>) -> UploadId {
        (self.upload.number, self.holds) = (self.upload.number + 1, holds);
        self.upload
    }

    fn check(&self, lease: LeaseId) -> Result<()> {
        match self.is_held && lease.epoch == self.epoch {
            true => Ok(()),
            false => Err(Error::fenced(format!("lease {lease} is over"))),
        }
    }
}

#[async_trait]
impl Transport for FakeSession {
    async fn send(&self, _: &Address, name: &str, body: Bytes) -> Result<Bytes> {
        let _ = self.stalled.subscribe().wait_for(|stalled| !stalled).await;
        self.refusal.lock().clone().map_or(Ok(()), Err)?;
        self.calls.lock().push(name.into());
        let wire = Append::WIRE;
        match name {
            Append::NAME => {
                let position = self.append(wire.decode(&body)?).await?;
                if self.loses_answer.swap(false, SeqCst) {
                    std::future::pending::<()>().await;
                }
                Ok(wire.encode(&Appended { position, lost_to_store_errors: Duration::ZERO }))
            }
            Fold::NAME => Ok(wire.encode(&self.fold(wire.decode(&body)?).await?)),
            RotateUpload::NAME => Ok(wire.encode(&self.rotate_upload(wire.decode(&body)?).await?)),
            ConfirmLease::NAME => {
                let ConfirmLease { lease, .. } = wire.decode(&body)?;
                self.log.lock().check(lease).map(|()| wire.encode(&()))
            }
            Abandon::NAME => Ok(wire.encode(&self.abandon(wire.decode(&body)?)?)),
            Release::NAME => Ok(wire.encode(&self.release(wire.decode(&body)?)?)),
            _ => Err(Error::invalid(format!("a fake session does not answer {name}"))),
        }
    }
}
