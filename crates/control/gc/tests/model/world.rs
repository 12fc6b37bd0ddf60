//! One family in one real shard, and what can be done to it.

use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use forklog_core::memory::MemoryStore;
use forklog_core::{BaseId, Change, ChunkRef, Condition, Edits, Env, ErrorKind, FamilyId, Listed};
use forklog_core::{Object, PutOutcome, Reservation, Result, SessionId, ShardId, Snapshot, Store};
use forklog_core::{StorePacks, Timestamp, UploadId};
use forklog_gc::{Claims, Collector, Effort, Limits};
use forklog_ledger::keys::Digest;
use forklog_ledger::mirrors::Mirror;
use forklog_ledger::sessions::{self, Session};
use forklog_ledger::uploads::{self, Purpose};
use forklog_ledger::{begin, begin_on, families, history, leases, pins, private, rotation};
use forklog_log::{Backend, Shard, Txn};
use forklog_protocol::Address;
use forklog_protocol::api::{self, Labels, Point};
use forklog_protocol::node::{HostRun, RotateUpload};
use forklog_tree::{Chunks, Extent, Ino, Key, Map, PackWriter, Reached, Tree};
use tokio::task::yield_now;

pub const NOW: Timestamp = Timestamp { seconds: 0, nanos: 0 };
/// The last shard, whose number begins with the byte that marks a reference in a checkpoint.
const SHARD: ShardId = ShardId(1023);
pub const CACHE_BYTES: u64 = 1 << 20;

/// Each is done to the newest session, and those that name a file use one and the same.
#[derive(Clone, Copy, Debug)]
pub enum Action {
    Fork,
    Delete,
    DeleteParent,
    Trim,
    /// Holds the head under an upload, as a merge does.
    Hold,
    Acquire,
    /// Its holder can read the acquired state until it releases the lease.
    AcquireOnOverlay,
    /// Stores a pack that no record names yet.
    Upload,
    /// Names the last upload.
    Append,
    /// Names a chunk that the acquired state reached, if there was one.
    NameAcquired,
    Remove,
    Fold,
    /// Moves the lease to a new upload, which holds the last upload's pack if no record names it.
    Rotate,
    Release,
    /// These read their rows, and wait for `Commit`.
    BeginFork,
    BeginNamingOrphan,
    Commit,
    FailOver,
}

pub struct World {
    store: Arc<MemoryStore>,
    shard: Shard,
    limits: Limits,
    session: SessionId,
    writer: Option<PackWriter>,
    uploaded: Option<ChunkRef>,
    acquired: Option<ChunkRef>,
    lower: Option<Snapshot>,
    /// Whether the holder has yet to name `uploaded`, and so must be able to read it.
    is_unsaved: bool,
    begun: Option<Txn>,
}

impl World {
    pub async fn new(limits: Limits) -> Result<Self> {
        let store = Arc::<MemoryStore>::default();
        let shard = lead(&store).await?;
        let base = FamilyId { shard: ShardId(1), number: 1 };
        let writer = PackWriter::new(chunks(store.clone()), UploadId { family: base, number: 1 });
        let root = Map::empty(chunks(store.clone())).apply([], &writer).await?;
        writer.flush().await?;
        let mut txn = shard.begin(0).await?;
        let mirror = Mirror { base: BaseId(base), root, proxy: FamilyId { number: 99, ..base } };
        let session =
            sessions::create(&mut txn, mirror, &Labels::new(), Digest([0; 16]), NOW).await?;
        txn.commit().await?;
        let (writer, uploaded, acquired, lower, is_unsaved, begun) = Default::default();
        Ok(Self {
            store,
            shard,
            limits,
            session,
            writer,
            uploaded,
            acquired,
            lower,
            is_unsaved,
            begun,
        })
    }

    /// Every kind of pass, as the server runs them, by the leader of this moment and with no cache.
    pub fn collect(&self) -> impl Future<Output = Result<()>> + use<> {
        let (shard, store) = (self.shard.clone(), Arc::new(Stopping(self.store.clone())));
        let collector = Collector::new(shard.clone(), store.clone(), chunks(store), self.limits);
        async move {
            let job = Reservation::unlimited();
            let passes = async {
                for pending in private::pending(&shard, None, usize::MAX).await? {
                    collector.sweep_session(pending.session, Effort::Routine, &job).await?;
                }
                if let Some(family) = families::next_dirty(&shard, None).await? {
                    collector.sweep_family(family, Effort::Thorough, &job).await?.finish().await?;
                }
                collector.survey(Effort::Routine).await.map(drop)
            };
            shard.unless_deposed(passes).await
        }
    }

    pub async fn act(&mut self, action: Action) -> Result<()> {
        match action {
            Action::Commit => match self.begun.take() {
                Some(txn) => refusable(txn.commit().await, ErrorKind::Unavailable),
                None => Ok(()),
            },
            Action::FailOver => lead(&self.store).await.map(|shard| self.shard = shard),
            Action::Upload => {
                let writer = self.writer.as_ref().unwrap();
                let data = format!("{}", writer.next_pack());
                self.uploaded = Some(writer.put(vec![data.into()]).await?[0]);
                self.is_unsaved = true;
                writer.flush().await
            }
            _ => {
                let session = sessions::get(&self.shard, self.session).await?;
                let id = match action {
                    Action::DeleteParent => session.parent.unwrap().session,
                    _ => session.id,
                };
                let mut txn = begin_on(&self.shard, id).await?;
                let session = sessions::get(&txn, id).await?;
                let outcome = self.change(action, &mut txn, session).await;
                match action {
                    Action::BeginFork | Action::BeginNamingOrphan => {
                        self.begun = outcome.is_ok().then_some(txn);
                        refusable(outcome, ErrorKind::Invalid)
                    }
                    _ => outcome.and(txn.commit().await),
                }
            }
        }
    }

    async fn change(&mut self, action: Action, txn: &mut Txn, mut session: Session) -> Result<()> {
        let (head, lease) = (session.at_head(), session.lease());
        let mut append = async |chunk: Option<ChunkRef>| {
            let edits = Edits::from_iter([file_of(chunk)]);
            leases::append(txn, lease, head.position, Change::Edits(edits), NOW).await.map(drop)
        };
        self.is_unsaved &= !matches!(action, Action::Append | Action::Release);
        match action {
            Action::Append | Action::BeginNamingOrphan => append(self.uploaded).await?,
            Action::NameAcquired => append(self.acquired).await?,
            Action::Remove => append(None).await?,
            Action::Fork | Action::BeginFork => {
                let children =
                    sessions::fork(txn, &mut session, head, 1, &Labels::new(), NOW).await?;
                self.session = children[0].id;
            }
            Action::Delete | Action::DeleteParent => sessions::delete(txn, &session).await?,
            Action::Trim => sessions::trim(txn, &mut session, head.position).await?,
            Action::Hold => {
                let upload = uploads::open(txn, session.id.family, Purpose::Work).await?;
                pins::hold(txn, upload, head).await?;
            }
            Action::Acquire | Action::AcquireOnOverlay => {
                if let Action::AcquireOnOverlay = action {
                    let (sealed, file_system) = (Some(true), Some(api::FileSystem::Overlay));
                    let asked = api::Limits { sealed, file_system, ..Default::default() };
                    forklog_ledger::limits::ask(txn, &[session.id], asked).await?;
                    self.lower = Some(history::snapshot(txn, head).await?);
                }
                let snapshot_ref = history::record(txn, head).await?.snapshot_ref;
                let host = HostRun { name: "host".into(), run: 1, address: Address("host".into()) };
                let holder = leases::acquire(txn, &mut session, &snapshot_ref, host, NOW).await?;
                self.writer = Some(PackWriter::new(chunks(self.store.clone()), holder.upload));
                self.acquired =
                    self.read(history::snapshot(txn, head).await?).await?.data.pop_first();
            }
            Action::Fold => {
                let root = self.fold(&history::snapshot(txn, head).await?).await?;
                leases::fold(txn, lease, head.position, root).await?;
            }
            Action::Rotate => {
                let root = self.fold(&history::snapshot(txn, head).await?).await?;
                let (writer, mut unsaved) = (self.writer.as_ref().unwrap(), None);
                if self.is_unsaved {
                    let list = Map::empty(writer.chunks().clone());
                    unsaved = Some(list.apply([file_of(self.uploaded)], writer).await?);
                    writer.flush().await?;
                }
                let (upload, position) = (writer.upload(), head.position);
                let call = RotateUpload { lease, upload, position, root, unsaved };
                writer.move_to(rotation::rotate_upload(txn, &call).await?);
                assert_eq!(rotation::rotate_upload(txn, &call).await?, writer.upload(), "a repeat");
                self.acquired = self.read(Snapshot::of_root(root)).await?.data.pop_first();
            }
            Action::Release => {
                leases::release(txn, lease, NOW).await?;
                self.lower = None;
            }
            Action::Commit | Action::FailOver | Action::Upload => unreachable!(),
        }
        Ok(())
    }

    async fn fold(&self, snapshot: &Snapshot) -> Result<ChunkRef> {
        let writer = self.writer.as_ref().unwrap();
        let root = Tree::open(writer.chunks().clone(), snapshot).fold(writer).await?;
        writer.flush().await.map(|()| root)
    }

    /// Has the holder save a file that has a pack for each of its bytes.
    pub async fn save_packs(&self, count: u64) -> Result<()> {
        let (writer, mut extents) = (self.writer.as_ref().unwrap(), Vec::new());
        for offset in 0..count {
            let chunk = writer.put(vec![Bytes::from_static(b"x")]).await?[0];
            writer.seal();
            let key = Key::Extent { ino: Ino(2), offset };
            extents.push((key.encode(), Some(Extent::whole(chunk).encode())));
        }
        let root = Map::empty(writer.chunks().clone()).apply(extents, writer).await?;
        writer.flush().await?;
        let mut txn = begin_on(&self.shard, self.session).await?;
        let session = sessions::get(&txn, self.session).await?;
        leases::append(&mut txn, session.lease(), session.head, Change::Root(root), NOW).await?;
        txn.commit().await
    }

    pub async fn has_pack_of_last_upload(&self) -> Result<bool> {
        Ok(self.store.get(&self.uploaded.unwrap().pack.key()).await?.is_some())
    }

    /// Reads from the store every chunk that is retained or held, or that the holder has yet to name.
    pub async fn verify(&self) -> Result<()> {
        if let Some(unsaved) = self.uploaded.filter(|_| self.is_unsaved) {
            chunks(self.store.clone()).read(&unsaved).await?;
        }
        if let Some(lower) = &self.lower {
            self.read(lower.clone()).await?;
        }
        let (view, job) = (self.shard.view(), Reservation::unlimited());
        for session in self.sessions().await? {
            for position in (session.oldest.0..=session.head.0).map(forklog_core::Position) {
                let point = Point { session: session.id, position };
                self.read(history::snapshot(&view, point).await?).await?;
            }
        }
        for hold in Claims::read(&view, self.session.family, &job).await?.holds() {
            self.read(hold.snapshot_ref.snapshot(&view, self.session.family).await?).await?;
        }
        Ok(())
    }

    pub async fn delete_everything(&self) -> Result<()> {
        let (family, job) = (self.session.family, Reservation::unlimited());
        let mut txn = begin(&self.shard, family).await?;
        for mut session in self.sessions().await? {
            leases::end(&mut txn, &mut session).await?;
            sessions::delete(&mut txn, &session).await?;
        }
        for upload in Claims::read(&self.shard.view(), family, &job).await?.open.keys() {
            uploads::close(&mut txn, *upload).await?;
        }
        txn.commit().await?;
        self.collect().await?;
        assert_eq!(self.store.list(&family.pack_prefix()).await?, []);
        self.shard.resign();
        Ok(())
    }

    async fn sessions(&self) -> Result<Vec<Session>> {
        sessions::of_family(&self.shard, self.session.family, None, usize::MAX).await
    }

    async fn read(&self, snapshot: Snapshot) -> Result<Reached> {
        let (chunks, mut reached) = (chunks(self.store.clone()), Reached::default());
        Tree::open(chunks.clone(), &snapshot).reach(&mut reached, |_| true).await?;
        for chunk in &reached.data {
            chunks.read(chunk).await?;
        }
        Ok(reached)
    }
}

/// The edit that gives the one file these contents.
fn file_of(chunk: Option<ChunkRef>) -> (Bytes, Option<Bytes>) {
    (Key::Extent { ino: Ino(2), offset: 0 }.encode(), chunk.map(|it| Extent::whole(it).encode()))
}

fn refusable(outcome: Result<()>, kind: ErrorKind) -> Result<()> {
    outcome.or_else(|error| if error.kind == kind { Ok(()) } else { Err(error) })
}

async fn lead(store: &Arc<MemoryStore>) -> Result<Shard> {
    Shard::take_over(&Backend::new(Env::real(), store.clone(), CACHE_BYTES), SHARD).await
}

pub fn chunks(store: Arc<dyn Store>) -> Chunks {
    Chunks::new(Arc::new(StorePacks::new(store)), CACHE_BYTES)
}

/// Stops its caller before each request takes effect.
pub struct Stopping(pub Arc<MemoryStore>);

#[async_trait]
impl Store for Stopping {
    async fn get(&self, key: &str) -> Result<Option<Object>> {
        yield_now().await;
        self.0.get(key).await
    }

    async fn get_range(&self, key: &str, range: Range<u64>) -> Result<Option<Bytes>> {
        yield_now().await;
        self.0.get_range(key, range).await
    }

    async fn put(&self, key: &str, bytes: Bytes, condition: Condition) -> Result<PutOutcome> {
        yield_now().await;
        self.0.put(key, bytes, condition).await
    }

    async fn list(&self, prefix: &str) -> Result<Vec<Listed>> {
        yield_now().await;
        self.0.list(prefix).await
    }

    async fn delete(&self, keys: &[String]) -> Result<()> {
        yield_now().await;
        self.0.delete(keys).await
    }
}
