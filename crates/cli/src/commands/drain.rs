//! `cluster drain`.

use std::collections::BTreeSet;
use std::time::Duration;

use forklog_core::{EndCause, Error, ErrorCode, ErrorKind, LeaseId, Result};
use forklog_protocol::api::{DrainHost, Saved, ShowDraining};
use futures::future::join_all;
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
    /// Return only when it has no sessions left
    #[arg(long)]
    wait: bool,
    /// Pause its sessions now, and return when it has none
    #[arg(long, conflicts_with_all = ["wait", "deadline"])]
    pause: bool,
    /// Let it take new sessions again
    #[arg(long, conflicts_with_all = ["wait", "pause", "deadline"])]
    undo: bool,
}

impl DrainArgs {
    pub async fn run(self, cx: &Context) -> Result<Report> {
        let client = cx.client()?;
        let (host, draining) = (self.host, !self.undo);
        let deadline_ms = self.deadline.map(|it| it.as_millis().try_into().unwrap_or(u64::MAX));
        let mut state =
            client.call(&DrainHost { host: host.clone(), draining, deadline_ms }).await?;
        if !(self.wait || self.pause) {
            return Ok(Report::lines(&state, &state.leases));
        }
        // The first pauses have a timeout of their own, which leaves out saves that advance.
        let (mut lost, mut waiting_since) = (BTreeSet::new(), None::<Instant>);
        let emptied = async {
            loop {
                if !state.draining {
                    return Err(Error::unavailable(format!("{host} is no longer draining"))
                        .with_hint("it has restarted, or its drain was undone"));
                } else if state.leases.is_empty() {
                    return Ok(Report::lines(&state, &state.leases));
                } else if waiting_since.is_some_and(|it| it.elapsed() > cx.timeout) {
                    let left = state.leases.len();
                    return Err(Error::unavailable(format!("{host} still has {left} mounts"))
                        .with_hint("it keeps draining; wait again, or add --pause"));
                }
                let mut listed = std::mem::take(&mut state.leases);
                if self.pause {
                    note_losses(&listed, client.pause_together(&listed).await, &mut lost)?;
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
                let noted = note_losses(&listed, answers, &mut lost);
                state = now?;
                noted?;
            }
        }
        .await;
        if lost.is_empty() {
            return emptied;
        }
        let lost = Vec::from_iter(lost.iter().map(LeaseId::to_string)).join(", ");
        Err(Error::fenced(format!("these leases of {host} ended with no last save: {lost}"))
            .with_hint("their sessions lack whatever was written after their last syncs"))
    }
}

/// Adds each lease that ended with no last save, and at nobody's wish, to `lost`.
fn note_losses(
    leases: &[LeaseId],
    answers: Vec<Result<Saved>>,
    lost: &mut BTreeSet<LeaseId>,
) -> Result<()> {
    let mut outcome = Ok(());
    for (lease, error) in leases.iter().zip(answers).filter_map(|(it, end)| Some((it, end.err()?)))
    {
        match (error.kind, error.cause) {
            (ErrorKind::Fenced, Some(EndCause::HostLost | EndCause::Failed))
                if !error.is(ErrorCode::NeverMounted) =>
            {
                lost.insert(*lease);
            }
            (ErrorKind::Fenced | ErrorKind::NotFound, _) => {}
            _ => outcome = outcome.and(Err(error)),
        }
    }
    outcome
}
