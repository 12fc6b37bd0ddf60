//! The signals that ask a process to stop.

use forklog_core::{Error, Result};
use rustix::process::Signal;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::watch;

/// While the process lives, SIGTERM, SIGINT and SIGHUP arrive here instead of ending it.
pub struct Signals(watch::Receiver<Option<Signal>>);

impl Signals {
    pub fn catch() -> Result<Self> {
        let (tell, told) = watch::channel(None);
        let hang_up = (!is_under_nohup()).then_some(Signal::HUP);
        for stop in [Signal::TERM, Signal::INT].into_iter().chain(hang_up) {
            let mut arrivals = signal(SignalKind::from_raw(stop.as_raw()))
                .map_err(|cause| Error::internal(format!("cannot catch signals: {cause}")))?;
            let tell = tell.clone();
            tokio::spawn(async move {
                while arrivals.recv().await.is_some() {
                    tell.send_replace(Some(stop));
                }
            });
        }
        Ok(Self(told))
    }

    /// The latest signal so far.
    pub fn caught(&self) -> Option<Signal> {
        *self.0.borrow()
    }

    /// `None` if a signal comes before `work` is done.
    pub async fn unless_stopped<T>(&mut self, work: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            done = work => Some(done),
            _ = self.next() => None,
        }
    }

    pub async fn next(&mut self) -> Signal {
        let _ = self.0.changed().await;
        self.caught().unwrap_or(Signal::TERM)
    }
}

/// Catching SIGHUP would undo what `nohup` asked for.
fn is_under_nohup() -> bool {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let ignored = status.lines().find_map(|line| line.strip_prefix("SigIgn:"));
    let ignored = ignored.and_then(|mask| u64::from_str_radix(mask.trim(), 16).ok());
    ignored.is_some_and(|mask| mask & (1 << (Signal::HUP.as_raw() - 1)) != 0)
}
