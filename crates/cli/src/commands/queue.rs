//! `--wait` in a full cluster: shows that a call is queued, and decides when to give up.

use std::time::{Duration, Instant};

use forklog_client::Client;
use forklog_core::{Error, Result};
use forklog_protocol::api::{Resume, Resumed};

use crate::context::Context;
use crate::report::note;
use crate::signals::{Signals, die_of, is_signalled};

/// A wait that is shorter than this is not worth a line.
const QUIET_FOR: Duration = Duration::from_secs(1);
const NOTE_INTERVAL: Duration = Duration::from_secs(10);
/// A server that does not answer must not keep a signal from ending the process.
const LEAVE_TIMEOUT: Duration = Duration::from_secs(2);

pub struct Waiting {
    began: Instant,
    timeout: Option<Duration>,
    next_note: Instant,
    last_note: String,
}

impl Waiting {
    pub fn new(cx: &Context) -> Self {
        let (began, timeout) = (Instant::now(), cx.is_timeout_given.then_some(cx.timeout));
        Self { began, timeout, next_note: began + QUIET_FOR, last_note: String::new() }
    }

    pub fn goes_on(&mut self, answer: &Error) -> bool {
        let ahead = answer.queued.as_ref().map_or(0, |it| it.ahead);
        let text = format!("waiting, with {ahead} of this namespace's calls ahead: {answer}");
        if text != self.last_note && Instant::now() >= self.next_note {
            note(&text);
            (self.last_note, self.next_note) = (text, Instant::now() + NOTE_INTERVAL);
        }
        !is_signalled() && self.timeout.is_none_or(|timeout| self.began.elapsed() < timeout)
    }
}

/// Runs a `wait` that gives up its place once [`is_signalled`]. The signal then ends the process, unless
/// the call has been let in, since its caller must hear of the mounts.
pub async fn until_signalled<T>(wait: impl Future<Output = Result<T>>) -> Result<T> {
    let (mut signals, mut wait) = (Signals::catch()?, std::pin::pin!(wait));
    let signal = tokio::select! {
        answer = &mut wait => match signals.arrived() {
            Some(signal) if answer.is_err() => die_of(signal),
            _ => return answer,
        },
        signal = signals.next() => signal,
    };
    match tokio::time::timeout(LEAVE_TIMEOUT, wait).await {
        Ok(Ok(mounts)) => Ok(mounts),
        _ => die_of(signal),
    }
}

/// Waits both for a holder to leave and for room.
pub async fn resume(cx: &Context, client: &Client, call: &Resume) -> Result<Resumed> {
    let in_turn = || {
        let mut waiting = Waiting::new(cx);
        client.resume_in_turn(call, move |answer| waiting.goes_on(answer))
    };
    client.when_free(in_turn, is_signalled).await
}
