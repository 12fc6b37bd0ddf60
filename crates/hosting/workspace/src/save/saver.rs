//! Decides when to cut, answers those who wait for a save, and slows writers who outrun it.

use std::mem;
use std::pin::pin;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Weak};
use std::time::Duration;

use forklog_core::{Error, LeaseId, PackId, Position, Result, Snapshot, UploadId};
use forklog_protocol::api::Fsync;
use forklog_protocol::node::{ConfirmLease, Files, Grant, Ticket};
use forklog_tree::{Ino, PackWriter};
use parking_lot::Mutex;
use tokio::sync::{Notify, SetOnce, oneshot, watch};
use tokio::time::{Instant, sleep_until, timeout};

use super::gate::{Gate, Touches};
use super::last_record::LastRecord;
use super::log::{CALL_TIMEOUT, Log};
use super::output_gate::{Held, Output, OutputGate};
use super::record::data_fits_inline;
use super::rewrites::may_fit;
use super::rotation::Garbage;
use super::spill::spill;
use super::uploader::{AHEAD_BYTES, Uploader};
use crate::budget::{Account, Charge};
use crate::fault::{ensure, persist, persist_call};
use crate::view::{Step, View};
use crate::workspace::Shared;
use crate::{Errno, FsResult, LastSave, Mounted, Resources, WorkspaceState};

/// Bounds what a crash loses, together with the time that one save takes.
const SAVE_INTERVAL: Duration = Duration::from_secs(2);
/// About 15,000 new files. Saving them takes a fraction of a second.
const METADATA_BYTES_BEFORE_SAVE: usize = 16 << 20;
/// The data that a workspace may hold during a flush of mapped pages, whatever the budget says.
/// Uploading starts by itself well below this, so waiting for it never waits for a cut.
const FLUSHING_DATA_BYTES: u64 = 4 * AHEAD_BYTES as u64;
/// Frames wait for all the data of the save that a sync needs, while programs' own timeouts run. So in a
/// lease with a network, that save has at most about this much to upload.
const GATED_DATA_BYTES_MAX: u64 = 2 * AHEAD_BYTES as u64;
/// How long a change waits for orphans to be forgotten. The kernel does that right after a removal,
/// unless the file is open.
pub const ORPHAN_ROOM_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    Sync,
    Fork(Option<Ticket>),
    Close,
    HandOver,
}

/// How far a hand-over has come.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    Running,
    /// The cut for the hand-over is yet to be made.
    Freezing,
    /// That cut is made, and nothing may change.
    Frozen,
}

type Saved = Result<(Position, Snapshot)>;
type Waiters = Vec<(Purpose, oneshot::Sender<Saved>)>;

pub struct Saver {
    pub resources: Arc<Resources>,
    /// How far stores to mapped pages can make the workspace grow before they cannot be kept.
    pub stored_bytes_max: u64,
    pub lease: LeaseId,
    /// The grant's, which selects the ids of new inodes.
    pub upload: UploadId,
    pub fsync: Fsync,
    /// The files as the lease began.
    pub granted: Files,
    pub last_record: LastRecord,
    shared: Arc<Shared>,
    uploader: Arc<Uploader>,
    garbage: Garbage,
    account: Arc<Account>,
    metadata: Mutex<Charge>,
    orphan_account: Arc<Account>,
    orphans: Mutex<Charge>,
    /// How much of that charge was added while its account had no room.
    orphan_overdraft: AtomicU64,
    pub request_account: Arc<Account>,
    mount: SetOnce<Weak<dyn Mounted>>,
    expects_mount: AtomicBool,
    gate: Gate,
    /// Only a sealed lease has one.
    output_gate: Option<OutputGate>,
    /// Whether a container's frames pass that gate.
    has_network: AtomicBool,
    /// Whether mapped pages have been written back since the last cut.
    saw_mmap_writes: AtomicBool,
    /// Whether mapped pages have come too late for the last cut of all.
    lost_mmap_writes: AtomicBool,
    is_closing: AtomicBool,
    /// Whether the last cut of all is committed.
    is_last_save_made: AtomicBool,
    phase: watch::Sender<Phase>,
    /// Held by each flush that is not for a cut. None of those could end while frozen.
    query_flushing: Arc<tokio::sync::Mutex<()>>,
    query_flushes_begun: AtomicU64,
    agenda: Mutex<Agenda>,
    agenda_changed: Notify,
}

struct Agenda {
    position: Position,
    /// When the next cut is due, if anything needs one.
    due: Option<Instant>,
    /// Whether somebody waits for it, so that it is not put off.
    is_urgent: bool,
    waiters: Waiters,
    /// The saving task takes it, and puts it back when it has nothing left to do.
    idle_log: Option<Log>,
}

impl Agenda {
    fn add_waiter(&mut self, purpose: Purpose, answer: oneshot::Sender<Saved>) {
        // Programs that were killed while they waited would pile up during an outage. Sweeping only
        // a full vector keeps the cost constant.
        if self.waiters.len() == self.waiters.capacity() {
            self.waiters
                .retain(|(purpose, answer)| *purpose != Purpose::Sync || !answer.is_closed());
            self.waiters.reserve(self.waiters.len());
        }
        self.waiters.push((purpose, answer));
    }
}

impl Saver {
    pub fn new(
        shared: Arc<Shared>,
        resources: Arc<Resources>,
        grant: &Grant,
        state: WorkspaceState,
    ) -> Arc<Self> {
        let (account, is_sealed) = (resources.budget.account(), grant.files.given.is_sealed());
        let WorkspaceState { position, snapshot, next_pack, .. } = state;
        let first_pack = PackId { upload: grant.upload, index: next_pack };
        let writer =
            PackWriter::starting_at(resources.chunks().for_tenant(grant.upload), first_pack);
        let uploader = Uploader::new(shared.clone(), writer, account.clone());
        let servers = resources.servers().clone();
        let log =
            Log::new(grant.lease, position, snapshot, shared.clone(), uploader.clone(), servers);
        let orphan_account = resources.orphan_budget.account();
        // An upgrade can bring a quota that is far below what the workspace holds.
        let (limits, grown) = (resources.limits, shared.view().growth.bytes.max(0) as u64);
        Arc::new(Self {
            stored_bytes_max: limits.overdraft_end().max(grown) + limits.late_store_bytes,
            orphans: Mutex::new(orphan_account.charge(shared.view().orphan_bytes)),
            orphan_account,
            orphan_overdraft: AtomicU64::default(),
            request_account: resources.request_budget.account(),
            garbage: Garbage::new(-shared.view().growth.bytes, resources.limits.quota_bytes),
            resources,
            lease: grant.lease,
            upload: grant.upload,
            // A sealed lease's `fsync` that may not run ahead must wait, or its outputs would go ungated.
            fsync: if is_sealed { Fsync::Wait } else { grant.files.fsync },
            granted: grant.files.clone(),
            last_record: LastRecord::default(),
            shared,
            uploader,
            metadata: Mutex::new(account.charge(0)),
            account,
            mount: SetOnce::new(),
            expects_mount: AtomicBool::default(),
            gate: Gate::default(),
            output_gate: is_sealed.then(OutputGate::default),
            has_network: AtomicBool::default(),
            saw_mmap_writes: AtomicBool::default(),
            lost_mmap_writes: AtomicBool::default(),
            is_closing: AtomicBool::default(),
            is_last_save_made: AtomicBool::default(),
            phase: watch::Sender::new(Phase::Running),
            query_flushing: Arc::default(),
            query_flushes_begun: AtomicU64::default(),
            agenda: Mutex::new(Agenda {
                position,
                due: None,
                is_urgent: false,
                waiters: vec![],
                idle_log: Some(log),
            }),
            agenda_changed: Notify::new(),
        })
    }

    pub fn attach(&self, mount: &Arc<dyn Mounted>) {
        let _ = self.mount.set(Arc::downgrade(mount));
    }

    pub fn expect_mount(&self) {
        self.expects_mount.store(true, SeqCst);
    }

    pub fn position(&self) -> Position {
        self.agenda.lock().position
    }

    pub fn unsaved_bytes(&self) -> u64 {
        self.account.held()
    }

    pub fn uploaded_bytes(&self) -> u64 {
        self.uploader.writer.sent_bytes()
    }

    pub fn current_upload(&self) -> UploadId {
        self.uploader.writer.upload()
    }

    pub async fn save(self: &Arc<Self>, purpose: Purpose) -> Saved {
        let (answer, answered) = oneshot::channel();
        if self.shared.failure.get().is_none() {
            // The data need not wait for an earlier save, or for mapped pages.
            let may_fit =
                if matches!(purpose, Purpose::Fork(_)) { data_fits_inline } else { may_fit };
            if !may_fit(&self.shared.view().live) {
                self.uploader.hurry();
            }
            self.agenda.lock().add_waiter(purpose, answer);
            self.cut_now();
        }
        tokio::select! {
            biased;
            Ok(saved) = answered => saved,
            cause = self.shared.failure.wait() => Err(cause.clone()),
        }
    }

    /// Whether a program's sync call may be answered at once. A successor would know of no such answer,
    /// so none is given in a hand-over. No save starts yet, since nobody may ever wait for it.
    pub fn runs_ahead(self: &Arc<Self>) -> bool {
        let admit = |gate: &OutputGate| {
            *self.phase.borrow() == Phase::Running
                && !self.is_closing.load(SeqCst)
                && self.shared.failure.get().is_none()
                && !self.would_hold_network_up()
                && gate.admit_sync()
        };
        let is_admitted = self.output_gate.as_ref().is_some_and(admit);
        if is_admitted {
            self.cut_within(SAVE_INTERVAL);
        }
        is_admitted
    }

    pub fn note_network(&self) {
        self.has_network.store(true, SeqCst);
    }

    fn would_hold_network_up(&self) -> bool {
        let has_many_names = || self.metadata.lock().bytes() > METADATA_BYTES_BEFORE_SAVE as u64;
        self.has_network.load(SeqCst)
            && (self.unsent_data_bytes() > GATED_DATA_BYTES_MAX || has_many_names())
    }

    fn unsent_data_bytes(&self) -> u64 {
        self.account.held().saturating_sub(self.metadata.lock().bytes())
    }

    pub async fn release(self: &Arc<Self>, output: Output) -> Result<()> {
        let Some(gate) = &self.output_gate else { return Ok(()) };
        let hold = async {
            match self.mount() {
                Some(mount) => mount.report_syncs().await?,
                // An overlay that has gone can no longer tell which syncs it had answered.
                None if self.granted.given.is_on_overlay() => {
                    return Err(Error::lease_ended(self.lease));
                }
                None => {}
            }
            gate.hold(output, || self.cut_now()).await;
            Ok(())
        };
        tokio::select! {
            biased;
            released = hold => released.inspect_err(|it| _ = self.shared.failure.set(it.clone()))?,
            cause = self.shared.failure.wait() => return Err(cause.clone()),
        }
        // Once a workspace has failed, the kernel fails sync calls that the gate never hears of. So
        // nothing leaves it, unless its last save was made and has every store.
        let is_all_saved =
            self.is_last_save_made.load(SeqCst) && !self.lost_mmap_writes.load(SeqCst);
        self.shared.failure.get().filter(|_| !is_all_saved).cloned().map_or(Ok(()), Err)
    }

    pub fn note_sync(self: &Arc<Self>) {
        if let Some(gate) = &self.output_gate {
            gate.count_sync();
            self.cut_within(SAVE_INTERVAL);
        }
    }

    /// A call is given up only as its caller dies or its mount goes, so no program takes it for a promise.
    /// It counts all the same where it could have run ahead, but it must not hold frames for longer.
    pub fn note_killed_sync(self: &Arc<Self>) {
        if !self.would_hold_network_up() || self.is_closing.load(SeqCst) {
            self.note_sync();
        }
    }

    pub fn note_sync_in_cut(&self) {
        if let Some(gate) = &self.output_gate {
            gate.count_sync();
            gate.begin_save();
        }
    }

    pub fn is_sealed(&self) -> bool {
        self.output_gate.is_some()
    }

    pub fn held(&self) -> Held {
        self.output_gate.as_ref().map(OutputGate::held).unwrap_or_default()
    }

    pub async fn freeze(self: &Arc<Self>) -> Result<LastSave> {
        self.phase.send_replace(Phase::Freezing);
        drop(self.query_flushing.lock().await);
        let (position, snapshot) = self.save(Purpose::HandOver).await?;
        Ok(LastSave { position, snapshot })
    }

    pub fn thaw(&self) {
        self.phase.send_replace(Phase::Running);
    }

    pub fn is_frozen(&self) -> bool {
        *self.phase.borrow() == Phase::Frozen
    }

    /// Returns once the phase is a chosen one, or the workspace has failed.
    async fn reach(&self, is_chosen: fn(&Phase) -> bool) {
        let mut phase = self.phase.subscribe();
        tokio::select! {
            biased;
            _ = phase.wait_for(is_chosen) => {}
            _ = self.shared.failure.wait() => {}
        }
    }

    pub async fn hand_over(
        &self,
        LastSave { position, snapshot }: LastSave,
    ) -> Result<WorkspaceState> {
        let (view, writer) = (self.shared.view(), &self.uploader.writer);
        // Dropping this half way would leave blobs that nobody goes on to chunk.
        let (uploader, cut) = (self.uploader.clone(), view.cut);
        let chunked = tokio::spawn(async move { uploader.chunk_through(cut).await }).await;
        chunked.map_err(|cause| Error::internal(format!("uploading: {cause}")))??;
        persist(|| writer.flush()).await?;
        WorkspaceState::of(&view, position, snapshot, writer.next_pack().index).await
    }

    pub async fn confirm_lease(&self) -> Result<()> {
        let confirm = ConfirmLease { lease: self.lease, saved: self.position() };
        let servers = self.resources.servers();
        persist(|| servers.call(&confirm, CALL_TIMEOUT)).await
    }

    /// Applies the steps of one change. The caller holds the write lock.
    pub fn apply(self: &Arc<Self>, steps: Vec<Step<'_>>) -> FsResult<()> {
        let mut written = 0;
        let (became_dirty, metadata_bytes) = self.shared.edit(|view| {
            ensure(!view.closed, Errno::ROFS)?;
            let (was_dirty, before) = (view.dirty, view.metadata_bytes());
            for step in steps {
                if let Step::Write { data, .. } = step {
                    written += data.len();
                }
                view.apply(step, |data, cut| self.uploader.keep(data, cut));
            }
            self.metadata.lock().set(view.metadata_bytes());
            self.charge_orphans(view);
            Ok::<_, Errno>((view.dirty && !was_dirty, before..view.metadata_bytes()))
        })?;
        if metadata_bytes.start / METADATA_BYTES_BEFORE_SAVE
            < metadata_bytes.end / METADATA_BYTES_BEFORE_SAVE
        {
            self.cut_within(Duration::ZERO);
        } else if became_dirty {
            self.cut_within(SAVE_INTERVAL);
        }
        if written > 0 {
            self.uploader.wrote(written);
            self.look_at_garbage();
        }
        Ok(())
    }

    pub fn forget(self: &Arc<Self>, ino: Ino) {
        self.shared.edit(|view| {
            view.forget(ino);
            self.charge_orphans(view);
        });
        self.look_at_garbage();
    }

    /// Files that have no name make garbage, and yet cause no save that would notice it.
    fn look_at_garbage(self: &Arc<Self>) {
        if self.garbage.level(self.surplus()) > 0 {
            self.cut_within(SAVE_INTERVAL);
        }
    }

    fn surplus(&self) -> i64 {
        self.uploader.writer.stored_bytes() as i64 - self.shared.view().growth.bytes
    }

    /// Rotates the upload if its garbage has reached `level`, unless the lease is leaving this process.
    async fn shed_garbage(&self, log: &mut Log, level: i64) -> Result<()> {
        let is_staying = !self.shared.view().closed && *self.phase.borrow() == Phase::Running;
        if is_staying && self.garbage.level(self.surplus()) >= level {
            // What is deleted from here on may be held by the next upload, and so counts there.
            let growth = self.shared.view().growth.bytes;
            log.rotate_upload().await?;
            self.garbage.restart(self.uploader.writer.stored_bytes() as i64 - growth);
        }
        Ok(())
    }

    fn charge_orphans(&self, view: &View) {
        let charge = &mut *self.orphans.lock();
        let overdraft = self.orphan_overdraft() + view.orphan_bytes as u64;
        let overdraft = overdraft.saturating_sub(charge.bytes());
        self.orphan_overdraft
            .store(if self.has_room_for_orphans() { 0 } else { overdraft }, SeqCst);
        charge.set(view.orphan_bytes);
    }

    pub fn has_room_for_orphans(&self) -> bool {
        self.orphan_account.has_room()
    }

    /// How far stores to mapped pages have taken its orphans past their share. Neighbours can shrink
    /// that share, which does not count, since they must not make its reads fail.
    pub fn orphan_overdraft(&self) -> u64 {
        if self.has_room_for_orphans() { 0 } else { self.orphan_overdraft.load(SeqCst) }
    }

    /// No save makes room for orphans, so this fails unless some are forgotten soon.
    pub async fn await_room_for_orphans(&self) -> FsResult<()> {
        let room = async {
            loop {
                let budget_changed = pin!(self.resources.orphan_budget.changed.notified());
                if self.has_room_for_orphans() {
                    return;
                }
                budget_changed.await;
            }
        };
        timeout(ORPHAN_ROOM_TIMEOUT, room).await.or(Err(Errno::NOSPC))
    }

    /// Returns once a change may go ahead, or the workspace has failed.
    pub async fn admit(self: &Arc<Self>, touches: Touches) {
        if touches == Touches::MappedPages {
            self.saw_mmap_writes.store(true, SeqCst);
        }
        self.pass_gate(touches).await;
        if self.is_frozen() {
            Box::pin(self.reach(|phase| *phase != Phase::Frozen)).await;
        }
        if !self.has_room(touches) {
            Box::pin(self.make_room(touches)).await;
        }
    }

    pub async fn pass_gate(&self, touches: Touches) {
        if self.gate.is_shut() {
            Box::pin(self.gate.pass(touches)).await;
        }
    }

    /// From now on only the stores that programs have already made can change the workspace.
    pub fn begin_to_close(&self) {
        self.is_closing.store(true, SeqCst);
    }

    pub fn check_takes(&self, touches: Touches) -> FsResult<()> {
        ensure(touches == Touches::MappedPages || !self.is_closing.load(SeqCst), Errno::ROFS)
    }

    pub fn note_lost_mmap_writes(&self) {
        self.lost_mmap_writes.store(true, SeqCst);
    }

    async fn make_room(self: &Arc<Self>, touches: Touches) {
        self.uploader.hurry();
        self.cut_now();
        loop {
            let budget_changed = pin!(self.resources.budget.changed.notified());
            if self.has_room(touches) {
                return;
            }
            tokio::select! {
                biased;
                _ = self.shared.failure.wait() => return,
                () = budget_changed => {}
            }
        }
    }

    fn has_room(&self, touches: Touches) -> bool {
        // A large write after a small sync must get neither into that sync's save nor ahead of it.
        let swells_owed_save = self.output_gate.as_ref().is_some_and(OutputGate::owes_save)
            && self.would_hold_network_up();
        if self.account.has_room() && !swells_owed_save {
            return true;
        }
        // A cut waits for the flush, and the flush for these, so they cannot wait for the cut.
        let is_needed = touches != Touches::Metadata && self.gate.is_shut();
        is_needed && self.unsent_data_bytes() < FLUSHING_DATA_BYTES
    }

    pub fn cut_now(self: &Arc<Self>) {
        self.agenda.lock().is_urgent = true;
        self.cut_within(Duration::ZERO);
    }

    pub fn cut_within(self: &Arc<Self>, delay: Duration) {
        let due = Instant::now() + delay;
        let agenda = &mut *self.agenda.lock();
        agenda.due = Some(agenda.due.map_or(due, |earlier| earlier.min(due)));
        match agenda.idle_log.take() {
            Some(log) => self.shared.spawn(self.clone().run(log)),
            None => self.agenda_changed.notify_one(),
        }
    }

    async fn run(self: Arc<Self>, mut log: Log) -> Result<()> {
        loop {
            let due = {
                let agenda = &mut *self.agenda.lock();
                if agenda.due.is_none() && !log.is_folding() {
                    agenda.idle_log = Some(log);
                    return Ok(());
                }
                let earliest = log.rested_at.filter(|_| !agenda.is_urgent);
                agenda.due.map(|due| due.max(earliest.unwrap_or(due)))
            };
            tokio::select! {
                biased;
                root = log.folded() => log.finish_fold(root?).await,
                () = until(due) => self.save_once(&mut log).await?,
                () = self.agenda_changed.notified() => {}
            }
            self.charge_metadata();
        }
    }

    #[tracing::instrument(name = "save", skip_all, fields(lease = %self.lease))]
    async fn save_once(self: &Arc<Self>, log: &mut Log) -> Result<()> {
        self.reach(|phase| *phase != Phase::Frozen).await;
        let waiters = {
            let agenda = &mut *self.agenda.lock();
            (agenda.due, agenda.is_urgent) = (None, false);
            mem::take(&mut agenda.waiters)
        };
        let is_for = |purpose| waiters.iter().any(|waiter| waiter.0 == purpose);
        let forks = Vec::from_iter(waiters.iter().filter_map(|waiter| match waiter.0 {
            Purpose::Fork(ticket) => Some(ticket),
            _ => None,
        }));
        if self.shared.view().closed {
            return self.answer_after_close(waiters, log).await;
        }
        let gate = self.output_gate.as_ref().inspect(|gate| gate.begin_save());
        let before = log.position;
        let cut = self.cut(is_for(Purpose::Close), is_for(Purpose::HandOver)).await?;
        let mut syncs = gate.and_then(|gate| Some((gate, gate.covered()?)));
        // Nothing tells of further stores, and a program that has made some is likely to make more.
        if self.saw_mmap_writes.swap(false, SeqCst) && !self.granted.given.is_on_overlay() {
            self.cut_within(SAVE_INTERVAL);
        }
        if let Some(cut) = cut {
            // A fork may need a fold after the record, which takes a lease.
            let is_last = is_for(Purpose::Close) && forks.is_empty();
            log.commit(cut, &forks, is_last.then_some(&self.last_record)).await?;
        }
        self.charge_metadata();
        self.agenda.lock().position = log.position;
        self.is_last_save_made.store(is_for(Purpose::Close), SeqCst);
        if let Some((gate, count)) = syncs.take_if(|_| log.position != before) {
            gate.note_saved(count);
        }
        if !forks.is_empty() {
            log.shorten_for_fork().await?;
        } else {
            // A `trim` and a `gc` that follow this save then find little that they cannot free.
            self.shed_garbage(log, 2).await?;
        }
        if is_for(Purpose::HandOver) {
            log.come_to_rest().await?;
        } else if !self.shared.view().closed {
            log.fold_if_long();
        }
        for (_, answer) in waiters {
            let _ = answer.send(Ok((log.position, log.snapshot.clone())));
        }
        if let Some((gate, count)) = syncs {
            // A save that makes no record has asked no server, so the lease may have been lost.
            persist_call(|| self.confirm_lease()).await?;
            gate.note_saved(count);
        }
        self.shed_garbage(log, 1).await
    }

    /// Nothing more can be saved. A store to a mapped page is the one change that could not be
    /// refused, so a save may succeed only if a flush finds that there has been none.
    async fn answer_after_close(&self, waiters: Waiters, log: &Log) -> Result<()> {
        for (purpose, answer) in waiters {
            let vouch = async {
                if matches!(purpose, Purpose::Sync | Purpose::Fork(_)) {
                    self.capture().await?;
                    if self.lost_mmap_writes.load(SeqCst) {
                        return Err(Error::fenced("a mapped file changed after the last save"));
                    }
                }
                Ok((log.position, log.snapshot.clone()))
            };
            let _ = answer.send(vouch.await);
        }
        Ok(())
    }

    /// Each flush takes two of the host's threads, so queries that overlap share one.
    pub async fn flush_for_query(self: &Arc<Self>) -> Result<()> {
        let begun = self.query_flushes_begun.load(SeqCst);
        let flushing = loop {
            let flushing = self.query_flushing.clone().lock_owned().await;
            if self.query_flushes_begun.load(SeqCst) > begun {
                return Ok(());
            }
            if *self.phase.borrow() == Phase::Running {
                break flushing;
            }
            drop(flushing);
            self.reach(|phase| *phase == Phase::Running).await;
            self.shared.failure.get().cloned().map_or(Ok(()), Err)?;
        };
        self.query_flushes_begun.fetch_add(1, SeqCst);
        // The flush goes on if the query is dropped, so its guard must too.
        let saver = self.clone();
        let flush = tokio::spawn(async move { (saver.capture().await, flushing).0 });
        flush.await.map_err(|cause| Error::internal(format!("flushing: {cause}")))?
    }

    async fn capture(&self) -> Result<()> {
        if self.expects_mount.load(SeqCst) {
            self.mount.wait().await;
        }
        let Some(mount) = self.mount() else { return Ok(()) };
        persist(|| mount.capture()).await
    }

    pub fn mount(&self) -> Option<Arc<dyn Mounted>> {
        self.mount.get().and_then(Weak::upgrade)
    }

    /// The view that ends the current cut, unless nothing has changed since the last one.
    async fn cut(&self, is_last: bool, freezes: bool) -> Result<Option<Arc<View>>> {
        let shut = self.gate.shut();
        self.resources.budget.changed.notify_waiters();
        let _writing = loop {
            self.capture().await?;
            let writing = self.shared.write_lock.lock().await;
            if !shut.needs_another_flush() {
                break writing;
            }
        };
        // A page that was refused has failed the workspace, perhaps only just now.
        self.shared.failure.get().cloned().map_or(Ok(()), Err)?;
        let cut = Some(self.shared.view()).filter(|view| view.dirty);
        if cut.is_some() || is_last {
            self.shared.edit(|view| {
                view.end_cut();
                view.closed |= is_last;
            });
        }
        if freezes {
            // A hand-over that has been given up may have left its waiter behind.
            self.phase.send_modify(|phase| {
                if *phase == Phase::Freezing {
                    *phase = Phase::Frozen;
                }
            });
        }
        Ok(cut)
    }

    /// A capture that brings many changes calls this between them, since no cut can make room for it.
    pub async fn spill_if_full(&self) -> Result<()> {
        // Spilling little would free little, and each time rewrites some of the tree's nodes.
        let is_large = self.metadata.lock().bytes() > self.resources.limits.memory_bytes / 32;
        if is_large && !self.account.has_room() && self.gate.is_shut() {
            tokio::select! {
                biased;
                cause = self.shared.failure.wait() => return Err(cause.clone()),
                spilled = Box::pin(spill(&self.shared, &self.uploader)) => spilled?,
            }
            self.charge_metadata();
        }
        Ok(())
    }

    fn charge_metadata(&self) {
        self.shared.edit(|view| self.metadata.lock().set(view.metadata_bytes()));
    }
}

/// A timer rounds up to a millisecond, which a save that is already due should not pay.
async fn until(due: Option<Instant>) {
    match due {
        Some(due) if due <= Instant::now() => {}
        Some(due) => sleep_until(due).await,
        None => std::future::pending().await,
    }
}
