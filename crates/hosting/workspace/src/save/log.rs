//! The end of a session's log, as its holder sees it: appending cuts, and folding the tail.

use std::sync::Arc;
use std::time::Duration;

use forklog_core::limits::{TAIL_BYTES_MAX, TAIL_RECORDS_MAX};
use forklog_core::{Change, ChunkRef, Error, LeaseId, Position, Result, Snapshot, compute};
use forklog_protocol::Servers;
use forklog_protocol::node::{Append, Fold, RotateUpload, Ticket};
use forklog_tree::Tree;
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use super::last_record::LastRecord;
use super::record::{data_fits_inline, flatten, names_chunks, net_edits};
use super::rewrites::{self, Rewritten};
use super::rotation::list_unsaved;
use super::uploader::Uploader;
use crate::fault::{persist, persist_call};
use crate::pieces::Cut;
use crate::view::View;
use crate::workspace::Shared;

/// A longer tail costs more to send to every child than to fold once.
const FORK_TAIL_BYTES_MAX: usize = 64 << 10;
/// Below this much unsaved metadata, a rebase takes less time than waking another thread.
const REBASE_IN_PLACE_BYTES_MAX: usize = 64 << 10;
/// A new entry anywhere in a huge directory rewrites a whole leaf, so saving it often would cost
/// the square of its size. Resting in proportion to each fold keeps that a share of the time.
const REST_PER_FOLD: u32 = 10;
/// Bounds what resting adds to the loss in a crash.
const REST_MAX: Duration = Duration::from_secs(8);
/// How long a call goes unanswered before that is logged. It is then sent again.
pub const CALL_TIMEOUT: Duration = Duration::from_secs(10);

pub struct Log {
    lease: LeaseId,
    pub position: Position,
    /// The server's tail is never longer than this one, so what fits here fits there.
    pub snapshot: Snapshot,
    /// When a save that nobody waits for may next start.
    pub rested_at: Option<Instant>,
    folding: Option<Folding>,
    shared: Arc<Shared>,
    uploader: Arc<Uploader>,
    servers: Servers,
}

/// A fold that runs beside later appends.
struct Folding {
    records: usize,
    task: AbortOnDropHandle<Result<ChunkRef>>,
}

impl Log {
    pub fn new(
        lease: LeaseId,
        position: Position,
        snapshot: Snapshot,
        shared: Arc<Shared>,
        uploader: Arc<Uploader>,
        servers: Servers,
    ) -> Self {
        Self {
            lease,
            position,
            snapshot,
            rested_at: None,
            folding: None,
            shared,
            uploader,
            servers,
        }
    }

    /// Saves the live files of `cut` as one record, or as none if nothing differs. `forks` has an
    /// entry for each fork that asked for a save before the cut began. `last` is given if the lease
    /// has nothing to write after this record.
    pub async fn commit(
        &mut self,
        cut: Arc<View>,
        forks: &[Option<Ticket>],
        last: Option<&LastRecord>,
    ) -> Result<()> {
        let (saved, started) = (&cut.live.saved, Instant::now());
        let saved = match self.store_change(&cut, !forks.is_empty()).await? {
            None => saved.clone(),
            Some(change) => {
                let storing = started.elapsed();
                let tickets = forks.iter().flatten().copied().collect();
                self.append(change.clone(), tickets, last).await?;
                let (lease, position, appending) =
                    (self.lease, self.position, started.elapsed() - storing);
                tracing::debug!(%lease, %position, ?storing, ?appending, "saved");
                match change {
                    Change::Edits(edits) => saved.with(&edits),
                    Change::Root(_) => self.open_tree(),
                }
            }
        };
        let (earlier, number) = (cut.live.tree.clone(), cut.cut);
        drop(cut);
        self.rebase(saved, earlier, Some(number)).await;
        self.uploader.tidy();
        Ok(())
    }

    /// Starts folding a tail that is half full, so that small saves never find it full.
    pub fn fold_if_long(&mut self) {
        let Snapshot { tail, .. } = &self.snapshot;
        if tail.len() >= TAIL_RECORDS_MAX / 2 || self.snapshot.tail_bytes() >= TAIL_BYTES_MAX / 2 {
            self.start_fold();
        }
    }

    pub async fn shorten_for_fork(&mut self) -> Result<()> {
        while self.snapshot.tail_bytes() > FORK_TAIL_BYTES_MAX {
            self.start_fold();
            let root = self.folded().await?;
            self.finish_fold(root).await;
        }
        Ok(())
    }

    /// Returns once no fold is running or due.
    pub async fn come_to_rest(&mut self) -> Result<()> {
        loop {
            self.fold_if_long();
            if !self.is_folding() {
                return Ok(());
            }
            let root = self.folded().await?;
            self.finish_fold(root).await;
        }
    }

    /// Moves on to a new upload, as [`super::rotation`] describes.
    pub async fn rotate_upload(&mut self) -> Result<()> {
        self.come_to_rest().await?;
        let uploader = self.uploader.clone();
        let (writer, _paused) = (&uploader.writer, uploader.pause().await);
        // The server may have dropped the records of our tail, so it could not hold that.
        let earlier = self.shared.view().live.saved.clone();
        let root = persist(|| earlier.fold(writer)).await?;
        self.snapshot = Snapshot::of_root(root);
        self.rebase(self.open_tree(), earlier, None).await;
        let unsaved = list_unsaved(&self.shared, writer).await?;
        persist(|| writer.flush()).await?;
        let (lease, upload, position) = (self.lease, writer.upload(), self.position);
        let rotate = RotateUpload { lease, upload, position, root, unsaved };
        writer.move_to(persist_call(|| self.servers.call(&rotate, CALL_TIMEOUT)).await?);
        Ok(())
    }

    pub fn is_folding(&self) -> bool {
        self.folding.is_some()
    }

    /// Waits until the server has taken the fold that is running, or for ever if none is.
    pub async fn folded(&mut self) -> Result<ChunkRef> {
        let Some(folding) = &mut self.folding else { return std::future::pending().await };
        (&mut folding.task).await.map_err(|cause| Error::internal(format!("folding: {cause}")))?
    }

    pub async fn finish_fold(&mut self, root: ChunkRef) {
        let Some(Folding { records, .. }) = self.folding.take() else { return };
        self.snapshot.root = root;
        self.snapshot.tail.drain(..records);
        let earlier = self.shared.view().live.saved.clone();
        self.rebase(self.open_tree(), earlier, None).await;
    }

    /// Stores every pack that the record of `cut` needs, and returns what the record says.
    async fn store_change(&mut self, cut: &View, for_fork: bool) -> Result<Option<Change>> {
        let rewritten = self.place_data(cut, for_fork).await?;
        let next = persist(|| flatten(&cut.live, &rewritten)).await?;
        let writer = &self.uploader.writer;
        if !cut.has_spilled
            && let Some(edits) = persist(|| net_edits(&cut.live.saved, &next)).await?
        {
            if edits.0.is_empty() {
                return Ok(None);
            }
            let suits_fork = self.snapshot.tail_bytes() + edits.bytes() <= FORK_TAIL_BYTES_MAX;
            if self.snapshot.has_room_for(&edits) && (suits_fork || !for_fork) {
                if names_chunks(&edits) {
                    persist(|| writer.flush()).await?;
                }
                return Ok(Some(Change::Edits(edits)));
            }
        }
        let started = Instant::now();
        let root = persist(|| next.fold(writer)).await?;
        self.rested_at = Some(Instant::now() + REST_MAX.min(started.elapsed() * REST_PER_FOLD));
        persist(|| writer.flush()).await?;
        Ok(Some(Change::Root(root)))
    }

    /// Puts the data of `cut` in chunks, unless it can ride in the record.
    async fn place_data(&self, cut: &View, for_fork: bool) -> Result<Rewritten> {
        if !data_fits_inline(&cut.live) {
            if !for_fork && let Some(rewritten) = rewrites::describe(&cut.live).await {
                return Ok(rewritten);
            }
            self.uploader.chunk_through(cut.cut).await?;
        }
        Ok(Rewritten::new())
    }

    async fn append(
        &mut self,
        change: Change,
        tickets: Vec<Ticket>,
        last: Option<&LastRecord>,
    ) -> Result<()> {
        let callers = *self.shared.callers.lock();
        let mut append =
            Append { tickets, callers, ..Append::new(self.lease, self.position, change) };
        if let Some(last) = last {
            last.attach_to(&mut append);
        }
        let appended = persist_call(|| self.servers.call(&append, CALL_TIMEOUT)).await?;
        if let (Some(last), Some(_)) = (last, &append.release) {
            last.note_committed();
        }
        self.servers.outages().note_store_errors(appended.lost_to_store_errors);
        self.position = appended.position;
        if let Change::Root(_) = append.change {
            self.folding = None;
        }
        self.snapshot.apply(append.change);
        Ok(())
    }

    fn start_fold(&mut self) {
        if self.folding.is_some() {
            return;
        }
        let (lease, position, servers) = (self.lease, self.position, self.servers.clone());
        let (tree, writer) = (self.shared.view().live.saved.clone(), self.uploader.writer.clone());
        let task = tokio::spawn(async move {
            let fold = Fold { lease, position, root: persist(|| tree.fold(&writer)).await? };
            persist(|| writer.flush()).await?;
            persist_call(|| servers.call(&fold, CALL_TIMEOUT)).await?;
            Ok(fold.root)
        });
        let records = self.snapshot.tail.len();
        self.folding = Some(Folding { records, task: AbortOnDropHandle::new(task) });
    }

    fn open_tree(&self) -> Tree {
        Tree::open(self.uploader.writer.chunks().clone(), &self.snapshot)
    }

    /// Puts the unsaved changes over `saved`. Writers wait meanwhile, and readers do not.
    async fn rebase(&self, saved: Tree, earlier: Tree, cut: Option<Cut>) {
        let writing = self.shared.write_lock.lock().await;
        let shared = self.shared.clone();
        let replace = move || {
            let rebased = shared.view().rebased(saved, &earlier, cut);
            (shared.edit(|view| view.replace_live(rebased)), earlier)
        };
        if self.shared.view().metadata_bytes() <= REBASE_IN_PLACE_BYTES_MAX {
            return drop(replace());
        }
        let replaced = compute(replace).await;
        drop(writing);
        tokio::spawn(compute(move || drop(replaced)));
    }
}
