//! The life of one lease on its host.
//!
//! However a lease ends, it is first marked as ending, then its processes are killed and waited
//! for, and only then is it saved. The mark comes first so that no command takes what follows for a
//! failure of its own. The wait comes before the save so that no process outlives what is saved.

use std::num::NonZeroU32;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::time::Duration;

use forklog_core::retry::{FOREVER, retry_while};
use forklog_core::{DOUBT_AFTER, Error, ErrorKind, LeaseId, Outages, Position, Result, Service};
use forklog_protocol::api::{LeftBehind, Unnoticed};
use forklog_protocol::node::{
    AfterFlush, AwaitSignOfLife, CallBack, ConfirmLease, Grant, MountReport, Occasion, Release,
    Ticket,
};
use forklog_workspace::{Mounted, Output, Waits, Workspace};
use futures::FutureExt;
use futures::future::join_all;
use tokio::sync::{Mutex, watch};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::door::{Door, Shut};
use crate::endings;
use crate::hand_over::Frozen;
use crate::host::Shared;
use crate::sandboxes::Survey;
use crate::table::{Ending, Told};

const CONFIRM_TIMEOUT: Duration = Duration::from_secs(5);
/// A killed process can wait in the kernel for any length of time, and the save must not.
const KILL_TIMEOUT: Duration = Duration::from_secs(3);
/// The machine may be about to go, so the last save waits no longer than this for a survey.
const SURVEY_TIMEOUT: Duration = Duration::from_secs(1);
/// The lease's calls wait for the survey of a move.
const MOVE_SURVEY_TIMEOUT: Duration = Duration::from_secs(2);
/// The answers of commands that start together overtake each other by fewer ids than this. An id that is
/// further back has come round again.
const PIDS_OUT_OF_ORDER_MAX: u32 = 4096;

pub struct Lease {
    pub id: LeaseId,
    pub door: Door,
    grant: Grant,
    life: watch::Sender<Life>,
    /// Held while the lease's leader is being asked whether it is still current.
    confirming: Mutex<()>,
    /// Held while it is being asked for a sign of life.
    doubting: Mutex<()>,
    /// Each call that is waiting for a save holds a clone.
    flushes: Arc<()>,
    /// Whether a server is known to have committed its end.
    is_end_committed: AtomicBool,
    /// Cancelled once its last save has succeeded.
    all_saved: CancellationToken,
    /// The id of its latest background command, or 0.
    last_pid: AtomicU32,
}

/// A lease only ever moves down this list. Calls move it to `Pausing` or `Lost`, and its own task
/// does the rest.
enum Life {
    Mounting,
    Open(Open),
    /// It is ending, and its last writes are to be saved.
    Pausing(Open, Purpose),
    /// It is ending, and nothing more can be saved.
    Lost(Error),
    Ended(Ending),
}

#[derive(Clone)]
enum Purpose {
    Pause,
    /// An unnoticed move has the survey that has let it go ahead.
    Move(Option<LeftBehind>),
}

#[derive(Clone)]
struct Open {
    workspace: Workspace,
    mount: Arc<dyn Mounted>,
}

impl Open {
    fn thaw(&self) {
        self.mount.thaw();
        self.workspace.thaw();
    }

    fn failure(&self) -> Option<Error> {
        self.workspace.failed().now_or_never()
    }
}

impl Life {
    fn open(&self) -> Option<&Open> {
        match self {
            Self::Open(open) | Self::Pausing(open, _) => Some(open),
            Self::Mounting | Self::Lost(_) | Self::Ended(_) => None,
        }
    }

    fn ending(&self) -> Option<Ending> {
        if let Self::Ended(ending) = self { Some(ending.clone()) } else { None }
    }

    fn loss(&self) -> Option<Error> {
        if let Self::Lost(cause) = self { Some(cause.clone()) } else { None }
    }
}

impl Lease {
    pub fn start(host: &Arc<Shared>, grant: Grant, inherited: Option<Frozen>) -> Arc<Self> {
        let life = watch::Sender::new(Life::Mounting);
        let (id, (confirming, is_end_committed, all_saved)) = (grant.lease, Default::default());
        let (door, flushes) = Default::default();
        let lease = Arc::new(Self {
            id,
            door,
            grant,
            life,
            confirming,
            doubting: Mutex::default(),
            flushes,
            is_end_committed,
            all_saved,
            last_pid: AtomicU32::default(),
        });
        host.tenures.spawn(lease.clone().tenure(host.clone(), inherited));
        lease
    }

    pub fn asked_memory(&self) -> u64 {
        self.grant.files.given.memory.map_or(0, |it| it.bytes)
    }

    pub async fn path(&self) -> Result<String> {
        match self.opened().await {
            Ok(open) => Ok(self.path_of(&open).unwrap_or_default()),
            Err(Ok(_)) => Err(paused(self.id)),
            Err(Err(cause)) => Err(cause),
        }
    }

    pub async fn live_workspace(&self) -> Option<Workspace> {
        let workspace = self.opened().await.ok()?.workspace;
        self.is_live().then_some(workspace)
    }

    /// Whether it is mounted, and has not begun to end.
    pub fn is_live(&self) -> bool {
        matches!(&*self.life.borrow(), Life::Open(open) if open.failure().is_none())
    }

    pub fn waits(&self) -> Waits {
        self.open().map(|open| open.mount.health().waits).unwrap_or_default()
    }

    pub fn note_background_command(&self, pid: u32) {
        let is_later = |last: u32| !(1..PIDS_OUT_OF_ORDER_MAX).contains(&last.saturating_sub(pid));
        let _ = self.last_pid.fetch_update(SeqCst, SeqCst, |last| is_later(last).then_some(pid));
    }

    pub fn is_flushing(&self) -> bool {
        Arc::strong_count(&self.flushes) > 1
    }

    /// Returns once its processes have been killed and it has left the table.
    pub async fn ended(&self) -> Ending {
        self.until(Life::ending).await
    }

    /// Asks the leader whether the lease is still current, and whether it can call this host, unless
    /// that is being asked already.
    pub async fn confirm(self: Arc<Self>, host: Arc<Shared>) {
        tokio::join!(self.confirm_once(&host), self.await_sign_of_life(&host));
    }

    /// A confirmation waits for a commit, and so cannot tell a slow store from a silent leader.
    async fn await_sign_of_life(&self, host: &Shared) {
        let (servers, leader) =
            (host.resources.servers(), Service::Leader(Some(self.id.session.shard())));
        let silent_for = servers.outages().unheard_for(leader);
        let (Ok(_only), true) = (self.doubting.try_lock(), silent_for >= DOUBT_AFTER) else {
            return;
        };
        let unwatched = servers.clone().with_outages(Outages::default());
        let call = AwaitSignOfLife { lease: self.id, silent_for };
        match unwatched.call(&call, CONFIRM_TIMEOUT).await {
            Ok(true) => servers.outages().note_only_slow(leader),
            Ok(false) => {
                servers.outages().note_recanted(leader);
                sleep(DOUBT_AFTER).await;
            }
            Err(_) => {}
        }
    }

    async fn confirm_once(&self, host: &Shared) {
        let Ok(_only) = self.confirming.try_lock() else { return };
        let (servers, lease) = (host.resources.servers(), self.id);
        let confirm = async {
            let answer = servers.call(&ConfirmLease::new(lease), CONFIRM_TIMEOUT).await;
            if answer.is_err_and(|error| error.kind == ErrorKind::Fenced) {
                let _ = host.revoke(lease);
            }
        };
        let call_back = async {
            let unwatched = servers.clone().with_outages(Outages::default());
            match unwatched.call(&CallBack { lease }, CONFIRM_TIMEOUT).await? {
                false => Err(Error::unavailable("the leader cannot call this host")),
                true => Ok(()),
            }
        };
        let service = Service::CallsFrom(lease.session.shard());
        let _ = tokio::join!(confirm, servers.outages().watch(service, call_back));
    }

    pub async fn flush(
        &self,
        host: &Shared,
        then: AfterFlush,
        ticket: Option<Ticket>,
    ) -> Result<Position> {
        let _waiting = self.flushes.clone();
        let saved = match (self.opened().await, then) {
            (Err(_), _) => None,
            (Ok(open), AfterFlush::Fork) => open.workspace.save_for_fork(ticket).await.ok(),
            // A command may have reported `fenced` already, and no sync may succeed after that.
            (Ok(_), _) if !self.is_live() => None,
            (Ok(open), AfterFlush::CarryOn) => open.workspace.save().await.ok(),
            (Ok(open), AfterFlush::CheckMove { carry_on }) => {
                drop(self.clear_for_move(host, &open, carry_on).await?);
                open.workspace.save().await.ok()
            }
            (Ok(open), AfterFlush::MoveUnnoticed { carry_on }) => {
                let (found, _shut) = self.clear_for_move(host, &open, carry_on).await?;
                self.begin_pause(Purpose::Move(Some(found)));
                None
            }
            (Ok(_), AfterFlush::Move) => {
                self.begin_pause(Purpose::Move(None));
                None
            }
            (Ok(_), AfterFlush::Pause) => {
                self.begin_pause(Purpose::Pause);
                None
            }
        };
        // A save fails only when the lease is ending. Saying so at once would have the server end it
        // under a pause that is still saving.
        match saved {
            Some(position) => Ok(position),
            None => answer_after(self.id, self.ended().await, then),
        }
    }

    /// Fails unless the lease could move without its task noticing. That stays so while the door is shut.
    async fn clear_for_move(
        &self,
        host: &Shared,
        open: &Open,
        carry_on: bool,
    ) -> Result<(LeftBehind, Shut<'_>)> {
        let clear = async {
            if !*host.draining.borrow() {
                return Err("its host is not draining".into());
            }
            let shut = self.door.shut().await.ok_or("a call is under way")?;
            let surveys = join_all(host.sandboxes.iter().map(|it| it.survey_for_move(self.id)));
            let surveys = timeout(MOVE_SURVEY_TIMEOUT, surveys).await.unwrap_or_default();
            let survey = surveys.into_iter().flatten().next();
            let Survey { left_behind, unfinished } = survey.ok_or("it could not be surveyed")?;
            left_behind.obstacle(carry_on).or(unfinished).map_or(Ok((left_behind, shut)), Err)
        };
        let reason: String = match clear.await {
            Ok(cleared) => return Ok(cleared),
            Err(reason) => reason,
        };
        // The reason tells of the container, so it must pass a sealed lease's gate.
        open.workspace.release(Output::Piece).await.map_err(as_fenced)?;
        Err(Unnoticed::refusal(self.id.session, &reason))
    }

    fn begin_pause(&self, purpose: Purpose) {
        self.life.send_modify(|life| {
            if let Life::Open(open) = life {
                *life = Life::Pausing(open.clone(), purpose);
            }
        });
    }

    /// Pauses it, and gives whether that succeeded. The last save is waited for however long it takes,
    /// and the release for `patience`, since no write depends on that.
    pub async fn pause_to_stop(&self, host: &Shared, patience: Duration) -> bool {
        let overdue = async {
            self.all_saved.cancelled().await;
            sleep(patience).await;
        };
        tokio::select! {
            biased;
            paused = self.flush(host, AfterFlush::Pause, None) => paused.is_ok(),
            () = overdue => false,
        }
    }

    pub fn note_committed_end(&self) {
        self.is_end_committed.store(true, SeqCst);
    }

    pub fn revoke(&self, cause: Error) {
        self.life.send_modify(|life| {
            if let Some(open) = life.open() {
                open.workspace.fail(cause.clone());
            }
            if !matches!(life, Life::Lost(_) | Life::Ended(_)) {
                *life = Life::Lost(cause);
            }
        });
    }

    /// Does most of the saving for a hand-over while programs carry on. Returns how long it took.
    pub async fn save_ahead(&self) -> Duration {
        let started = Instant::now();
        if let Ok(open) = self.opened().await {
            // The freeze meets any failure again.
            let _ = open.workspace.save().await;
        }
        started.elapsed()
    }

    /// What a successor needs to carry on with it, unless it has ended.
    pub async fn freeze(&self) -> Result<Option<(Grant, Frozen)>> {
        // A lease that is marked as ending cannot carry on, so a pause is waited for.
        let settled = self.until(|life| match life {
            Life::Open(open) => Some(Some(open.clone())),
            life => life.ending().map(|_| None),
        });
        let Some(open) = settled.await else { return Ok(None) };
        let Open { workspace, mount } = &open;
        let freeze = async {
            mount.quiesce().await?;
            let last_save = workspace.freeze().await?;
            let mount = mount.freeze().await?;
            Ok(Frozen { mount, workspace: workspace.hand_over(last_save).await? })
        };
        let mut grant = self.grant.clone();
        grant.files.owner = Some(workspace.owner());
        let frozen = tokio::select! {
            biased;
            cause = workspace.failed() => Err(cause),
            frozen = freeze => frozen,
        };
        // A lease that ends for a cause of its own is no reason to give up.
        let is_fenced = |cause: &Error| cause.kind == ErrorKind::Fenced;
        match open.failure().or_else(|| frozen.as_ref().err().cloned().filter(is_fenced)) {
            Some(cause) => {
                self.revoke(cause);
                open.thaw();
                Ok(None)
            }
            None => Ok(Some((Grant { upload: workspace.upload()?, ..grant }, frozen?))),
        }
    }

    pub fn thaw(&self) {
        if let Some(open) = self.open() {
            open.thaw();
        }
    }

    pub fn report(&self) -> Option<MountReport> {
        let open = self.open()?;
        let workspace = &open.workspace;
        Some(MountReport {
            lease: self.id,
            path: self.path_of(&open),
            position: workspace.position(),
            unsaved_bytes: workspace.unsaved_bytes(),
            uploaded_bytes: workspace.uploaded_bytes(),
        })
    }

    /// No gate could keep a reader of the mount from seeing what is not saved.
    fn path_of(&self, open: &Open) -> Option<String> {
        (!self.grant.files.given.is_sealed()).then(|| open.mount.path())
    }

    fn open(&self) -> Option<Open> {
        self.life.borrow().open().cloned()
    }

    async fn opened(&self) -> Result<Open, Ending> {
        self.until(|life| life.open().cloned().map(Ok).or_else(|| life.ending().map(Err))).await
    }

    /// Waits for a stage of which `look` makes something.
    async fn until<T>(&self, look: impl Fn(&Life) -> Option<T>) -> T {
        let mut life = self.life.subscribe();
        loop {
            if let Some(found) = look(&life.borrow_and_update()) {
                return found;
            }
            life.changed().await.expect("the lease holds the sender");
        }
    }

    async fn tenure(self: Arc<Self>, host: Arc<Shared>, inherited: Option<Frozen>) {
        // Programs may have stored to an inherited mount's pages since its last save.
        let was_mounted = inherited.is_some();
        let open = match self.mount(&host, inherited).await {
            Ok(open) => open,
            Err(cause) => {
                tracing::warn!(lease = %self.id, %cause, "could not mount; giving the lease back");
                self.stop_commands(&host).await;
                if endings::tell(&host, self.id, was_mounted).await.is_ok() {
                    self.note_committed_end();
                }
                return self.end(&host, Err(cause), was_mounted);
            }
        };
        self.life.send_modify(|life| match life {
            Life::Lost(cause) => open.workspace.fail(cause.clone()),
            _ => *life = Life::Open(open.clone()),
        });
        tokio::select! {
            biased;
            cause = open.workspace.failed() => {
                self.revoke(cause);
                // A process that waits in a frozen mount could not finish dying.
                open.thaw();
            }
            () = self.until(|life| matches!(life, Life::Pausing(..)).then_some(())) => {}
        }
        let release = self.describe_end(&host).await;
        self.stop_commands(&host).await;
        let ending = self.save_and_release(&host, &open.workspace, release).await;
        match &ending {
            // Every trial ends so when its session is deleted, and only a server knows the cause.
            Err(cause) if cause.kind == ErrorKind::Fenced => {
                tracing::info!(lease = %self.id, %cause, "ended without a last save");
            }
            Err(cause) => {
                tracing::warn!(lease = %self.id, %cause, "ended with its last writes unsaved");
            }
            Ok(_) => {}
        }
        open.workspace.fail(ending.clone().err().unwrap_or_else(|| paused(self.id)));
        self.end(&host, ending, true);
        open.mount.unmount().await;
    }

    async fn mount(&self, host: &Shared, inherited: Option<Frozen>) -> Result<Open> {
        let (grant, files) = (&self.grant, &self.grant.files);
        let (owner, is_inherited) = (host.owner_of(files), inherited.is_some());
        let (workspace, mount) = if let Some(Frozen { workspace, mount }) = inherited {
            let adopt = async {
                // An upgrade that lowers the capacity ends no mount.
                host.table.seat(self.id, u32::MAX)?;
                host.sandboxes.iter().try_for_each(|it| it.admit(self.id, &files.given))?;
                let workspace = Workspace::inherit(&host.resources, grant, owner, workspace)?;
                // Its programs are served before it is attached.
                workspace.expect_mount();
                let adopted = host.mounter.adopt(self.id, workspace.clone(), mount.clone()).await;
                let mount = adopted.inspect_err(|cause| workspace.fail(cause.clone()))?;
                Ok((workspace, mount))
            };
            let adopted: Result<_> = adopt.await;
            if adopted.is_err() {
                host.mounter.disown(self.id, mount).await;
            }
            adopted?
        } else {
            if host.table.may_have_forgotten(grant) {
                let servers = host.resources.servers();
                servers.call(&ConfirmLease::new(self.id), CONFIRM_TIMEOUT).await?;
            }
            // The lease is in the table by now, so a drain either lists it or is seen here.
            host.let_in(self.id, files)?;
            host.hints.mounting(self.id.session.family, files);
            let workspace = Workspace::open(&host.resources, grant, owner);
            host.check_owner(files).await?;
            (workspace.clone(), host.mounter.mount(self.id, workspace).await?)
        };
        workspace.attach(&mount);
        if is_inherited {
            // Programs may have stored to mapped pages since the last flush before the freeze.
            let workspace = workspace.clone();
            tokio::spawn(async move { workspace.save().await });
        }
        Ok(Open { workspace, mount })
    }

    /// What the release will say, if there is one. Call it while the lease's processes still run.
    async fn describe_end(&self, host: &Shared) -> Release {
        let purpose = match &*self.life.borrow() {
            Life::Pausing(_, purpose) => Some(purpose.clone()),
            _ => None,
        };
        // No start is confirmed once the lease is ending, so this has every command that a caller knows of.
        let last_pid = NonZeroU32::new(self.last_pid.load(SeqCst));
        let (occasion, left_behind) = match purpose {
            Some(Purpose::Move(found)) => (Occasion::Move, found),
            Some(Purpose::Pause) if host.is_past_notice() => {
                (Occasion::Drain, self.last_survey(host).await)
            }
            // Such a command may have been started since whoever pauses the lease last looked.
            Some(Purpose::Pause) if last_pid.is_some() => {
                (Occasion::Pause, self.last_survey(host).await)
            }
            Some(Purpose::Pause) | None => (Occasion::Pause, None),
        };
        let stalled = host.stalled(self.id).await;
        Release { occasion, left_behind, stalled, last_pid, ..Release::new(self.id) }
    }

    /// A session goes on elsewhere by itself only if the pause is known to have ended nothing.
    async fn last_survey(&self, host: &Shared) -> Option<LeftBehind> {
        let surveys = join_all(host.sandboxes.iter().map(|sandboxes| sandboxes.survey(self.id)));
        timeout(SURVEY_TIMEOUT, surveys).await.ok()?.into_iter().flatten().next()
    }

    async fn stop_commands(&self, host: &Shared) {
        for sandboxes in &host.sandboxes {
            sandboxes.mark_ending(self.id);
        }
        let kills = join_all(host.sandboxes.iter().map(|sandboxes| sandboxes.kill(self.id)));
        if timeout(KILL_TIMEOUT, kills).await.is_err() {
            tracing::warn!(lease = %self.id, "ending while some of its processes are not yet gone");
        }
    }

    async fn save_and_release(
        &self,
        host: &Shared,
        workspace: &Workspace,
        release: Release,
    ) -> Ending {
        if let Some(cause) = self.life.borrow().loss() {
            return Err(cause);
        }
        workspace.offer_release(release.clone());
        // After a revocation, this may still be asking whether its last record came first.
        let position = tokio::select! {
            biased;
            closed = workspace.close() => closed?,
            () = host.stopped.cancelled() => return Err(Error::lease_ended(self.id)),
        };
        self.all_saved.cancel();
        if workspace.has_released() {
            self.note_committed_end();
            return Ok(position);
        }
        // Every write is saved, so the pause has succeeded however the lease now ends.
        tokio::select! {
            biased;
            () = self.release(host, Release { saved: position, ..release }) => {}
            _ = self.until(Life::loss) => {}
        }
        Ok(position)
    }

    /// This says that every write is saved, so only a lease whose last save has succeeded sends it.
    async fn release(&self, host: &Shared, call: Release) {
        let servers = host.resources.servers();
        // An expired token passes, and without a release the session would count as having lost writes.
        let is_denied = |error: &Error| error.kind == ErrorKind::Denied;
        let answer = retry_while(|| servers.call(&call, FOREVER), is_denied).await;
        if answer.err().is_none_or(|error| error.kind == ErrorKind::Fenced) {
            self.note_committed_end();
        }
    }

    fn end(&self, host: &Shared, ending: Ending, was_mounted: bool) {
        let is_told = self.is_end_committed.load(SeqCst);
        let told = if is_told { Told::Yes } else { Told::No { was_mounted } };
        host.table.end(self.id, ending.clone().map_err(as_fenced), told);
        self.life.send_replace(Life::Ended(ending));
    }
}

/// A pause's last save does not vouch for what programs have stored to mapped pages since.
pub fn answer_after(id: LeaseId, ending: Ending, then: AfterFlush) -> Result<Position> {
    match (ending, then) {
        (Ok(_), AfterFlush::CarryOn) => Err(paused(id)),
        (ending, _) => ending.map_err(as_fenced),
    }
}

pub fn paused(id: LeaseId) -> Error {
    Error::fenced(format!("lease {id} was paused"))
}

/// Whatever ended a lease, it is `Fenced` to those who ask about it later.
fn as_fenced(cause: Error) -> Error {
    Error { kind: ErrorKind::Fenced, ..cause }
}
