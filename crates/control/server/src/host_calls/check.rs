//! Finds out by which route a host answers, if it does.

use std::sync::Arc;
use std::time::Duration;

use forklog_core::limits::LEASE_TERM;
use forklog_core::{Error, Result};
use forklog_protocol::node::{Heartbeat, Probe};
use forklog_protocol::{Address, Call};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, timeout, timeout_at};

use super::Dialer;
use super::cuts::{Cuts, settle};
use super::patience::Patience;

/// A caller that is the first to ask about a frozen host waits this long for the verdict.
const CHECK_TIMEOUT: Duration = Duration::from_millis(1500);

#[derive(Clone)]
pub enum Finding {
    Answered(Arc<Heartbeat>),
    /// Every route failed.
    Failed,
    /// Some route was still silent when the time was up.
    Silent,
}

pub struct Link {
    pub(super) host: Address,
    pub(super) cuts: Cuts,
    patience: Arc<Patience>,
    /// The server that passes calls on, if they do not go directly.
    route: watch::Sender<Option<Address>>,
    /// The last check, with the time at which it ended.
    checked: watch::Sender<Option<(Finding, Instant)>>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    is_checking: bool,
    answered: Option<Instant>,
}

impl Link {
    pub fn new(host: Address, patience: Arc<Patience>) -> Arc<Self> {
        let (route, checked, state) = Default::default();
        Arc::new(Self { host, cuts: Cuts::default(), patience, route, checked, state })
    }

    pub fn route(&self) -> watch::Receiver<Option<Address>> {
        self.route.subscribe()
    }

    pub(super) fn note_answer(self: &Arc<Self>, dialer: &Dialer) {
        self.state.lock().answered = Some(Instant::now());
        self.end_silence(dialer);
    }

    /// A probe waits behind a large answer, and a host whose answer is arriving is not cut off.
    fn look_for_bulk(self: &Arc<Self>, dialer: &Dialer) {
        if dialer.net.0.last_bulk_from(&self.host).is_some_and(|at| self.cuts.was_silent_at(at)) {
            self.end_silence(dialer);
        }
    }

    fn end_silence(self: &Arc<Self>, dialer: &Dialer) {
        if let Some(silence) = self.cuts.note_answer() {
            tokio::spawn(settle(self.clone(), dialer.clone(), silence));
        }
    }

    /// When a call was last answered, or a check ended.
    pub fn last_news(&self) -> Option<Instant> {
        let checked = self.checked.borrow().as_ref().map(|(_, ended)| *ended);
        self.state.lock().answered.max(checked)
    }

    pub fn has_answered_within(&self, age: Duration) -> bool {
        self.state.lock().answered.is_some_and(|at| at.elapsed() < age)
    }

    pub fn has_news_within(&self, age: Duration) -> bool {
        self.last_news().is_some_and(|news| news.elapsed() < age)
    }

    pub fn was_checked_within(&self, age: Duration) -> bool {
        self.finding_within(age).is_some()
    }

    /// Gives the finding of a check that ended within `age`, or else of the next one to end.
    pub(super) async fn check(
        self: &Arc<Self>,
        age: Duration,
        dialer: &Dialer,
        witnesses: impl FnOnce() -> Vec<Address>,
    ) -> Finding {
        if let Some(finding) = self.finding_within(age) {
            return finding;
        }
        let mut checked = self.checked.subscribe();
        self.start_check(dialer, witnesses);
        checked.changed().await.expect("the link holds the sender");
        checked.borrow().clone().expect("a check has ended").0
    }

    /// The check runs on a task of its own, since those who wait for it come and go.
    pub(super) fn start_check(
        self: &Arc<Self>,
        dialer: &Dialer,
        witnesses: impl FnOnce() -> Vec<Address>,
    ) {
        if std::mem::replace(&mut self.state.lock().is_checking, true) {
            return;
        }
        let (link, dialer, witnesses) = (self.clone(), dialer.clone(), witnesses());
        tokio::spawn(async move {
            let began = Instant::now();
            let (route, finding) = link.try_routes(&dialer, witnesses, began).await;
            if route.is_some() {
                link.patience.note_detour();
            }
            link.route.send_if_modified(|old| std::mem::replace(old, route.clone()) != route);
            link.state.lock().is_checking = false;
            link.checked.send_replace(Some((finding, Instant::now())));
        });
    }

    fn finding_within(&self, age: Duration) -> Option<Finding> {
        let checked = self.checked.borrow();
        checked.as_ref().filter(|(_, ended)| ended.elapsed() < age).map(|it| it.0.clone())
    }

    /// It outlasts its check, since a late answer still tells an overloaded host from a frozen one.
    async fn probe(self: Arc<Self>, dialer: Dialer, via: Option<Address>) -> Result<Heartbeat> {
        let (body, sent) = (Probe::WIRE.encode(&Probe {}), Instant::now());
        let reply = dialer.send(via.as_ref(), &self.host, Probe::NAME, body);
        let reply = self.cuts.time_probe(reply, || self.look_for_bulk(&dialer));
        let reply = timeout(LEASE_TERM, reply).await;
        let reply = reply.map_err(|_| Error::unavailable("no answer"))??;
        self.note_answer(&dialer);
        self.cuts.note_round_trip(sent.elapsed());
        if via.is_none() {
            self.patience.note_round_trip(sent.elapsed());
        }
        Probe::WIRE.decode(&reply)
    }

    /// Prefers the direct route, and then the one in use, since a change sends every call again.
    async fn try_routes(
        self: &Arc<Self>,
        dialer: &Dialer,
        mut witnesses: Vec<Address>,
        began: Instant,
    ) -> (Option<Address>, Finding) {
        let ask = |via: Option<Address>| async move {
            let beat = tokio::spawn(self.clone().probe(dialer.clone(), via.clone())).await;
            (via, beat.unwrap_or_else(|_| Err(Error::unavailable("the server is shutting down"))))
        };
        let mut asked = FuturesUnordered::from_iter([ask(None)]);
        let (in_use, mut route, mut finding) = (self.route.borrow().clone(), None, None);
        loop {
            // The direct route is tried alone at first, so that a healthy host costs other servers nothing.
            let head_start = self.patience.get();
            let patience = match finding {
                None if !witnesses.is_empty() => head_start.min(CHECK_TIMEOUT),
                None => CHECK_TIMEOUT,
                // A better route gets as long again.
                Some(_) => 2 * head_start,
            };
            match timeout_at(began + patience, asked.next()).await {
                Ok(Some((None, Ok(beat)))) => return (None, Finding::Answered(beat.into())),
                Ok(Some((via, Ok(beat)))) if route.is_none() || via == in_use => {
                    (route, finding) = (via, Some(Finding::Answered(beat.into())));
                }
                // Other hosts' answers have shown meanwhile that every route is slow.
                Err(_) if self.patience.get() > head_start => continue,
                Ok(None) => return (route, finding.unwrap_or(Finding::Failed)),
                Err(_) if witnesses.is_empty() || patience == CHECK_TIMEOUT => {
                    return finding.map_or((in_use, Finding::Silent), |finding| (route, finding));
                }
                Ok(Some(_)) | Err(_) => {}
            }
            asked.extend(witnesses.drain(..).map(Some).map(ask));
        }
    }
}
