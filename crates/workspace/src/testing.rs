//! One session's log and packs in memory, for the tests of this crate and of others.

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use forklog_core::{
    Change, ChunkRef, Env, Epoch, Error, LeaseId, Position, Result, SessionId, Snapshot,
};
use forklog_protocol::api::{Fsync, Owner};
use forklog_protocol::node::{Append, ConfirmLease, Files, Fold, Grant, Release};
use forklog_protocol::{Address, Call, Net, Servers, Transport};
use forklog_tree::testing::{MemoryPacks, store_files, upload};
use forklog_tree::{PackWriter, Reached, Tree};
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
}

struct Log {
    epoch: Epoch,
    is_held: bool,
    /// The state at each position.
    states: Vec<Snapshot>,
    records: Vec<Change>,
}

impl FakeSession {
    /// A session whose base has these paths and contents.
    pub async fn new(files: &[(&str, &[u8])]) -> Arc<Self> {
        let packs = MemoryPacks::new();
        let writer = PackWriter::new(packs.chunks(), upload(1));
        let base = store_files(&writer, files).await.expect("the store is up");
        let states = vec![Snapshot::of_root(base)];
        let log = Mutex::new(Log { epoch: Epoch(0), is_held: false, states, records: Vec::new() });
        Arc::new(Self { packs, base, log, stalled: watch::Sender::new(false) })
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
        let upload = upload(log.epoch.0 as u32 + 1);
        let session = SessionId { family: upload.family, number: 1 };
        let files =
            Files { snapshot, owner: None, fsync: Fsync::Wait, base: self.base, written_on: None };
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

    async fn append(&self, Append { lease, after, change }: Append) -> Result<Position> {
        let mut next = self.log.lock().states[after.0 as usize].clone();
        let fits = !matches!(&change, Change::Edits(edits) if !next.has_room_for(edits));
        next.apply(change.clone());
        self.check_stored(&next).await?;
        let log = &mut *self.log.lock();
        log.check(lease)?;
        match log.records.get(after.0 as usize) {
            Some(earlier) => assert_eq!(*earlier, change, "two records after {after}"),
            None => {
                assert!(fits, "the tail has no room after {after}");
                let mut next = log.states[after.0 as usize].clone();
                next.apply(change.clone());
                log.states.push(next);
                log.records.push(change);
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

    fn release(&self, Release { lease }: Release) -> Result<Position> {
        let log = &mut *self.log.lock();
        log.is_held &= lease.epoch != log.epoch;
        Ok(Position(log.records.len() as u64))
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
        let wire = Append::WIRE;
        match name {
            Append::NAME => Ok(wire.encode(&self.append(wire.decode(&body)?).await?)),
            Fold::NAME => Ok(wire.encode(&self.fold(wire.decode(&body)?).await?)),
            ConfirmLease::NAME => {
                let ConfirmLease { lease } = wire.decode(&body)?;
                Ok(wire.encode(&self.log.lock().check(lease)?))
            }
            Release::NAME => Ok(wire.encode(&self.release(wire.decode(&body)?)?)),
            _ => Err(Error::invalid(format!("a fake session does not answer {name}"))),
        }
    }
}
