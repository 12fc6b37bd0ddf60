//! `cluster drain`.

use std::collections::BTreeSet;
use std::time::Duration;

use forklog_client::Client;
use forklog_core::{EndCause, Error, ErrorCode, ErrorKind, LeaseId, Result};
use forklog_protocol::api::{DrainHost, Draining, Saved, ShowDraining, ShowLease};
use futures::future::join_all;
use serde::Serialize;
use tokio::time::Instant;

use crate::context::Context;
use crate::report::Report;

const POLL: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
pub struct DrainArgs {
    /// The host's name
    host: String,
    /// Pause the sessions that are left after this long, such as 90s. Until then commands run, and their
    /// replies say `draining`, so that clients can move between turns
    #[arg(long, value_name = "DURATION", value_parser = forklog_core::parse_duration)]
    deadline: Option<Duration>,
    /// Return only when it has no sessions left, and list the leases whose processes it has ended
    #[arg(long)]
    wait: bool,
    /// Pause its sessions now, and return when it has none
    #[arg(long, conflicts_with_all = ["wait", "deadline"])]
    pause: bool,
    /// Let it take new sessions again
    #[arg(long, conflicts_with_all = ["wait", "pause", "deadline"])]
    undo: bool,
}

/// The answer of a drain that has waited.
#[derive(Serialize)]
struct Emptied {
    #[serde(flatten)]
    state: Draining,
    /// These leases still had processes when the drain paused them, or could not be surveyed.
    cut_short: BTreeSet<LeaseId>,
}

/// What has become of the leases that have left the host.
#[derive(Default)]
struct Costs {
    /// These ended with no last save, and at nobody's wish.
    lost: BTreeSet<LeaseId>,
    /// Some of them are only presumed lost.
    is_unsure: bool,
    cut_short: BTreeSet<LeaseId>,
}

impl DrainArgs {
    pub async fn run(self, cx: &Context) -> Result<Report> {
        let client = cx.client()?;
        let (host, draining) = (self.host, !self.undo);
        let deadline_ms = self.deadline.map(|it| it.as_millis().try_into().unwrap_or(u64::MAX));
        // A host takes a pause for the drain's own only once the deadline has passed.
        let deadline_ms = deadline_ms.or(self.pause.then_some(0));
        let mut state =
            client.call(&DrainHost { host: host.clone(), draining, deadline_ms }).await?;
        if !(self.wait || self.pause) {
            return Ok(Report::lines(&state, &state.leases));
        }
        // The first pauses have a timeout of their own, which leaves out saves that advance.
        let (mut costs, mut waiting_since) = (Costs::default(), None::<Instant>);
        let emptied = async {
            loop {
                if !state.draining {
                    return Err(Error::unavailable(format!("{host} is no longer draining"))
                        .with_hint("it has restarted, or its drain was undone"));
                } else if state.leases.is_empty() {
                    return Ok(());
                } else if waiting_since.is_some_and(|it| it.elapsed() > cx.timeout) {
                    let left = state.leases.len();
                    return Err(Error::unavailable(format!("{host} still has {left} mounts"))
                        .with_hint("it keeps draining; wait again, or add --pause"));
                }
                let mut listed = std::mem::take(&mut state.leases);
                if self.pause {
                    let answers = client.pause_together(&listed).await;
                    costs.note(&client, &listed, answers, false).await?;
                    listed.clear();
                }
                // The timeout is for what follows a deadline.
                if state.deadline_ms.is_none_or(|left| left == 0) {
                    waiting_since.get_or_insert_with(Instant::now);
                }
                tokio::time::sleep(POLL).await;
                let now = client.call(&ShowDraining { host: host.clone() }).await;
                // A lease leaves the list however it ends, and the refusal of a sync says how.
                listed.retain(|lease| !now.as_ref().is_ok_and(|it| it.leases.contains(lease)));
                let answers = join_all(listed.iter().map(|lease| client.sync(*lease))).await;
                let is_host_gone = !now.as_ref().is_ok_and(|it| it.draining);
                let noted = costs.note(&client, &listed, answers, is_host_gone).await;
                state = now?;
                noted?;
            }
        }
        .await;
        let Costs { lost, is_unsure, cut_short } = costs;
        if lost.is_empty() {
            let answer = emptied.map(|()| Emptied { state, cut_short })?;
            let lines = answer.cut_short.iter().map(|it| format!("{it} was cut short"));
            return Ok(Report::lines(&answer, lines));
        }
        let lost = Vec::from_iter(lost.iter().map(LeaseId::to_string)).join(", ");
        let hint = match is_unsure {
            true => "of those whose sessions have been deleted since, that is only presumed",
            false => "their sessions lack whatever was written after their last syncs",
        };
        Err(Error::fenced(format!("these leases of {host} ended with no last save: {lost}"))
            .with_hint(hint))
    }
}

impl Costs {
    /// Takes the answers to a pause or a sync of each lease.
    async fn note(
        &mut self,
        client: &Client,
        leases: &[LeaseId],
        answers: Vec<Result<Saved>>,
        is_host_gone: bool,
    ) -> Result<()> {
        let (mut paused, mut outcome) = (Vec::new(), Ok(()));
        for (&lease, answer) in leases.iter().zip(answers) {
            let Err(error) = answer else {
                paused.push(lease);
                continue;
            };
            match (error.kind, error.cause) {
                (ErrorKind::Fenced, Some(EndCause::HostLost | EndCause::Failed))
                    if !error.is(ErrorCode::NeverMounted) =>
                {
                    self.lost.insert(lease);
                }
                (ErrorKind::Fenced, Some(EndCause::Drained)) => paused.push(lease),
                // A deleted session keeps no causes, so nothing shows that the lease left before its host.
                (ErrorKind::Fenced, Some(EndCause::Deleted)) if is_host_gone => {
                    self.lost.insert(lease);
                    self.is_unsure = true;
                }
                (ErrorKind::Fenced | ErrorKind::NotFound, _) => {}
                _ => outcome = outcome.and(Err(error)),
            }
        }
        let show = async |lease| client.call(&ShowLease { lease }).await;
        for shown in join_all(paused.into_iter().map(show)).await {
            let shown = shown?;
            let is_drained = shown.ended.is_some_and(|it| it.cause == Some(EndCause::Drained));
            if is_drained && shown.left_behind.is_none_or(|it| !it.processes.is_empty()) {
                self.cut_short.insert(shown.lease);
            }
        }
        outcome
    }
}
