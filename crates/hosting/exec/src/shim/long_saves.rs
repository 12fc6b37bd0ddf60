//! Keeps a caller from taking a sealed lease's long save for an outage.
//!
//! Every answer waits at the output gate for the lease's saves, and a program chooses how long those
//! take. If a caller's timeout could run out meanwhile, an agent could void its own score. So while
//! the store and the servers are sound, a call that the gate holds is told to ask again. Only a real
//! outage leaves it unanswered, or fails it, and so only that uses up a timeout.

use std::future::pending;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use forklog_core::{Error, ErrorCode, LeaseId, Result, Service};
use forklog_host::Host;
use forklog_protocol::Wire;
use forklog_protocol::api::{
    ExecProgress, Piece, ProcessList, ReadOutput, ServiceList, StartServices,
};
use forklog_protocol::node::{ShimCall, ShimReply};
use tokio::time::sleep;

use super::WAIT_MAX;

/// Well within any caller's timeout. It is longer than a turn of the gate, so that the gate drains
/// for the repeat, which newer syncs then cannot hold up.
pub const HOLD_MAX: Duration = Duration::from_secs(2);

pub fn still_saving() -> Error {
    Error::unavailable("the answer is waiting for the lease's own save")
        .with_code(ErrorCode::Saving)
}

/// What a call is told if the gate holds its real answer for long.
pub struct AskAgain {
    answer: Result<ShimReply>,
    /// Whether the shim may itself keep the call for up to [`WAIT_MAX`], until there is news.
    is_poll: bool,
    is_at_gate: AtomicBool,
    /// What the lease had uploaded when the latest wait began.
    uploaded: AtomicU64,
}

impl AskAgain {
    pub fn for_call(call: &ShimCall) -> Result<Self> {
        let (answer, is_poll) = match call {
            ShimCall::Exec(_) => (Ok(ExecProgress::default().into()), true),
            ShimCall::ReadOutput(read) => {
                let ReadOutput { stdout_offset, stderr_offset, .. } = read.decode()?;
                let [stdout, stderr] = [stdout_offset, stderr_offset]
                    .map(|offset| Piece { offset, ..Piece::default() });
                let idle = ExecProgress { started: true, stdout, stderr, ..Default::default() };
                (Ok(idle.into()), true)
            }
            ShimCall::StartServices(start) => {
                let StartServices { after, .. } = start.decode()?;
                (Ok(ShimReply::Json(Wire::Json.encode(&ServiceList::pending()))), after.is_some())
            }
            ShimCall::ListProcesses(_) => {
                let list = ProcessList { pending: true, ..ProcessList::default() };
                (Ok(ShimReply::Json(Wire::Json.encode(&list))), false)
            }
            other => (Err(still_saving()), matches!(other, ShimCall::WriteInput(_))),
        };
        Ok(Self { answer, is_poll, is_at_gate: AtomicBool::new(false), uploaded: 0.into() })
    }

    /// Whether the call only looks at the container, and moves no piece of a transfer.
    pub fn is_look(&self) -> bool {
        self.answer.is_ok()
    }

    /// Says that the shim has answered.
    pub fn note_at_gate(&self) {
        self.is_at_gate.store(true, Ordering::Relaxed);
    }

    /// The time counts from the call's arrival, and so does not show when a command had something to say.
    pub async fn when_due(&self, host: &Host, lease: LeaseId) -> Result<ShimReply> {
        // The gate answers a call on a lease that has ended.
        let Ok(workspace) = host.live_workspace(lease).await else { return pending().await };
        let mut pause = HOLD_MAX + WAIT_MAX * u32::from(self.is_poll);
        loop {
            self.uploaded.store(workspace.uploaded_bytes(), Ordering::Relaxed);
            sleep(std::mem::replace(&mut pause, HOLD_MAX)).await;
            match self.check_sound(host, lease, workspace.uploaded_bytes()) {
                Ok(()) if self.is_at_gate.load(Ordering::Relaxed) => return self.answer.clone(),
                // A poll has no deadline of its own while the servers answer, and they may not share
                // the outage.
                Err(outage) if self.is_poll => return Err(outage),
                _ => {}
            }
        }
    }

    /// A shim knows that a command's save is taking long, but not whether that is an outage.
    pub async fn judge(
        &self,
        answer: Result<ShimReply>,
        host: &Host,
        lease: LeaseId,
    ) -> Result<ShimReply> {
        if !answer.as_ref().is_err_and(|it| it.is(ErrorCode::Saving)) {
            return answer;
        }
        self.check_sound(host, lease, host.live_workspace(lease).await?.uploaded_bytes())?;
        self.answer.clone()
    }

    fn check_sound(&self, host: &Host, lease: LeaseId, uploaded: u64) -> Result<()> {
        let is_needed = |service| match service {
            Service::Leader(of) => of == Some(lease.session.shard()),
            Service::CallsFrom(_) => false,
            _ => true,
        };
        // A pack shows no progress while it drains from a link's buffers, or waits for its turn.
        match uploaded > self.uploaded.load(Ordering::Relaxed)
            || !host.outages().is_failing(is_needed)
        {
            true => Ok(()),
            false => Err(Error::unavailable("an outage keeps the lease's host from saving")),
        }
    }
}
