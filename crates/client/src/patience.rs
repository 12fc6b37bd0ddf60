//! Calls that may outlast the timeout, which bounds waiting and not work that is making progress.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use forklog_core::retry::{FOREVER, retry_while};
use forklog_core::{Error, ErrorCode, ErrorKind, LeaseId, Result, SessionId};
use forklog_protocol::api::{
    ListBases, Merge, MergeMany, Merged, MergedMany, Pause, Saved, Show, ShowUnsaved,
};
use forklog_protocol::{Call, Series};
use futures::FutureExt;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::Client;
use crate::delays::Attempts;

/// Every refusal costs a commit, so a waiter does not ask much more often than one finishes.
const POLL: Duration = Duration::from_millis(100);
/// A call that takes its usual time is over before the first look.
const LOOKS_PER_TIMEOUT: u32 = 5;
/// A call waits for the save under way and then its own. Each waits for all that is queued as it begins,
/// and for all that is being sent as it ends, later writes included. Uploads past that are no progress,
/// or a busy writer could keep the call of a stuck save waiting for ever.
const BACKLOGS_PER_CALL: u64 = 4;
/// A merge that keeps failing reads the same things again, which is no progress.
const MERGE_RESTARTS_MAX: u32 = 2;

/// A host that says that it is saving has answered, and its caller's timeout starts afresh.
fn is_failure(error: &Error) -> bool {
    error.is_retryable() && !error.is(ErrorCode::Saving)
}

impl Client {
    /// How often a failing server or a stall of the cluster has kept a long call waiting.
    pub fn silences(&self) -> u64 {
        self.delays.lock().silences
    }

    /// For how long its long calls have been failing, and for how long held up in all.
    pub(crate) fn time_lost(&self) -> [Duration; 2] {
        let delays = self.delays.lock();
        [delays.failing.total(), delays.held.total()]
    }

    /// For work of any length. An attempt gets no rival, and lasts for as long as the cluster can
    /// still answer other calls within the timeout.
    pub async fn call_long<C: Call>(&self, call: &C) -> Result<C::Reply> {
        self.call_long_until(call, |_| true).await
    }

    /// As [`Self::call_long`], but repeats the call until its answer `is_final`. A refusal covers every
    /// copy that was sent meanwhile.
    pub async fn call_long_until<C: Call>(
        &self,
        call: &C,
        is_final: impl Fn(&C::Reply) -> bool,
    ) -> Result<C::Reply> {
        let series = self.servers.series(call);
        loop {
            let reply = tokio::select! {
                answer = self.take_turns(&series) => match answer {
                    Err(error) if error.is(ErrorCode::Saving) => continue,
                    answer => answer?,
                },
                error = self.stalled() => return Err(error),
            };
            if is_final(&reply) {
                return Ok(reply);
            }
        }
    }

    /// A server waits for its store longer than a caller may want to. Any read needs the store too.
    pub(crate) async fn stalled(&self) -> Error {
        loop {
            sleep(self.timeout / LOOKS_PER_TIMEOUT).await;
            match self.call(&ListBases { after: None, limit: Some(1) }).await {
                Err(error) if error.is_retryable() => return error,
                _ => {}
            }
        }
    }

    /// Tries the servers one at a time. The timeout counts from the first failure.
    async fn take_turns<C: Call>(&self, series: &Series<'_, C>) -> Result<C::Reply> {
        let (attempts, mut first_failure) = (&Mutex::new(Attempts::default()), None);
        let mut servers = self.servers.addresses().into_iter().cycle();
        let attempt = || {
            let server = servers.next().expect("there is always a server");
            let began = Instant::now();
            attempts.lock().begin(&mut self.delays.lock(), began);
            self.servers.ask(server, series).inspect(move |answer| {
                let stalled = self.servers.net().0.stalled_in(began.elapsed());
                let (delays, has_failed) =
                    (&mut self.delays.lock(), answer.as_ref().is_err_and(is_failure));
                attempts.lock().end(delays, Instant::now(), has_failed, stalled);
            })
        };
        let should_repeat = |error: &Error| {
            is_failure(error)
                && first_failure.get_or_insert_with(Instant::now).elapsed() < self.timeout
        };
        retry_while(attempt, should_repeat).await
    }

    /// Repeats `call` until a live holder has left. `Held` if it stays for
    /// the whole timeout, or until the caller `gives_up`.
    pub async fn when_free<T, F: Future<Output = Result<T>>>(
        &self,
        call: impl Fn() -> F,
        gives_up: impl Fn() -> bool,
    ) -> Result<T> {
        let started = Instant::now();
        loop {
            match call().await {
                Err(error) if error.kind == ErrorKind::Held && started.elapsed() < self.timeout => {
                    if gives_up() {
                        return Err(error);
                    }
                    sleep(POLL).await;
                }
                answer => return answer,
            }
        }
    }

    /// For a call that first has the holder of `session` save. It gets the timeout afresh for as
    /// long as the holder keeps uploading its backlog.
    pub async fn call_saving<C: Call>(&self, call: &C, session: SessionId) -> Result<C::Reply> {
        self.call_advancing(call, &[session], &AtomicU64::new(0)).await
    }

    /// Pauses leases of one host. Their uploads take turns, so the progress of any counts for all.
    pub async fn pause_together(&self, leases: &[LeaseId]) -> Vec<Result<Saved>> {
        let advances = &AtomicU64::new(0);
        let pause = |lease: LeaseId| async move {
            let saved = self.call_advancing(&Pause { lease }, &[lease.session], advances).await;
            advances.fetch_add(saved.is_ok().into(), Ordering::Relaxed);
            saved
        };
        join_all(leases.iter().copied().map(pause)).await
    }

    /// As [`Self::call_saving`]. It also gets the timeout afresh for as long as it goes on reading,
    /// or the merges whose turns come first do, or they keep moving the target.
    pub async fn call_merging(&self, call: &Merge) -> Result<Merged> {
        self.call_into(call, &[call.from.session], call.into).await
    }

    /// As [`Self::call_merging`], for several sources.
    pub async fn call_merging_many(&self, call: &MergeMany) -> Result<MergedMany> {
        let sources = Vec::from_iter(call.from.iter().map(|at| at.session));
        self.call_into(call, &sources, call.into).await
    }

    async fn call_into<C: Call>(
        &self,
        call: &C,
        sources: &[SessionId],
        session: SessionId,
    ) -> Result<C::Reply> {
        let advances = AtomicU64::new(0);
        let watch = async {
            let (mut last, mut reads, mut restarts) = (None, 0, 0);
            loop {
                sleep(self.timeout / LOOKS_PER_TIMEOUT).await;
                let (show, unsaved) = (Show { session }, ShowUnsaved { session });
                if let Ok((now, work)) = tokio::try_join!(self.call(&show), self.call(&unsaved)) {
                    let has_moved = last.replace(now.position).is_some_and(|it| it < now.position);
                    restarts += u32::from(work.merge_reads < reads);
                    let has_read = work.merge_reads > reads && restarts <= MERGE_RESTARTS_MAX;
                    reads = work.merge_reads;
                    let is_merging = (has_moved || has_read) && now.holder.is_none();
                    advances.fetch_add(is_merging.into(), Ordering::Relaxed);
                }
            }
        };
        tokio::select! {
            answer = self.call_advancing(call, sources, &advances) => answer,
            never = watch => never,
        }
    }

    async fn call_advancing<C: Call>(
        &self,
        call: &C,
        saved: &[SessionId],
        advances: &AtomicU64,
    ) -> Result<C::Reply> {
        let series = self.servers.series(call);
        let answer = async {
            let failure = match self.servers.pursue(&series, self.timeout).await {
                Err(error) if error.is_retryable() => error,
                answer => return answer,
            };
            let standstill = async {
                let mut seen = 0;
                while advances.load(Ordering::Relaxed) > seen {
                    seen = advances.load(Ordering::Relaxed);
                    sleep(self.timeout).await;
                }
            };
            // A server drops the work of a caller that leaves, so this try has no deadline of its own.
            tokio::select! {
                biased;
                () = standstill => Err(failure),
                answer = self.servers.pursue(&series, FOREVER) => answer,
            }
        };
        let watch = |session: SessionId| async move {
            let look = async || loop {
                sleep(self.timeout / LOOKS_PER_TIMEOUT).await;
                if let Ok(unsaved) = self.call(&ShowUnsaved { session }).await {
                    return unsaved;
                }
            };
            let mut last = look().await;
            let (uploaded_before, mut backlog) = (last.uploaded_bytes, last.bytes);
            loop {
                let now = look().await;
                backlog = backlog.max(now.bytes);
                let end = uploaded_before.saturating_add(backlog.saturating_mul(BACKLOGS_PER_CALL));
                let has_sent = now.uploaded_bytes.min(end) > last.uploaded_bytes;
                advances.fetch_add(has_sent.into(), Ordering::Relaxed);
                last = now;
            }
        };
        tokio::select! {
            answer = answer => answer,
            Some(never) = join_all(saved.iter().copied().map(watch)).map(|mut all| all.pop()) => never,
        }
    }
}
