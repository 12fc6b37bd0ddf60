//! Whether a session may go on after its lease, and from where. Whatever is not known forbids it.

use std::time::Duration;

use forklog_core::{EndCause, Position};
use forklog_protocol::api::{LeftBehind, MoveCause, Moved, UnderWay, Unnoticed};
use forklog_protocol::node::Callers;

pub struct Ending {
    /// A lease that is still current has none.
    pub cause: Option<EndCause>,
    /// What the host found, if a drain or an unnoticed move has paused the lease.
    pub at_pause: Option<LeftBehind>,
}

impl Ending {
    /// Whether nobody has meant the session to stop.
    pub fn is_unintended(&self, carry_on: bool) -> bool {
        match self.cause {
            Some(EndCause::Drained | EndCause::HostLost) => true,
            Some(EndCause::RolledBack) => self.at_pause.is_some(),
            Some(EndCause::Failed) => carry_on,
            _ => false,
        }
    }

    /// The host's survey, if the pause has cut none of the caller's commands short.
    fn clean_pause(&self, asked: &Unnoticed) -> Option<&LeftBehind> {
        self.at_pause.as_ref().filter(|found| match asked.under_way {
            UnderWay::Nothing | UnderWay::Put => true,
            UnderWay::Command => {
                asked.left_behind.as_ref().is_some_and(|it| it.commands == found.commands)
            }
            UnderWay::Interrupted => false,
        })
    }
}

fn has_command(asked: &Unnoticed) -> bool {
    matches!(asked.under_way, UnderWay::Command | UnderWay::Interrupted)
}

/// The position to go back to, or `None` to keep every write. The error is the obstacle.
pub fn checkpoint(asked: &Unnoticed, ending: &Ending) -> Result<Option<Position>, String> {
    let check = |left: &LeftBehind| left.obstacle(asked.carry_on).map_or(Ok(()), Err);
    if let Some(found) = ending.clean_pause(asked) {
        return check(found).map(|()| None);
    }
    let Some(known) = &asked.left_behind else {
        // The caller knows nothing, but the host may be able to name what was running.
        ending.at_pause.iter().try_for_each(check)?;
        return Err(
            "its last command was not run with `sync`, so it may have left processes".into()
        );
    };
    check(known)?;
    let checkpoint = asked.checkpoint.ok_or("it has writes that are in no checkpoint")?;
    match has_command(asked) && !asked.carry_on {
        true => Err("a command was cut short, and runs again only with `carry_on`".into()),
        false => Ok(Some(checkpoint)),
    }
}

/// Whether the records after the checkpoint can only be the work of calls that the caller will send
/// again, or of services that will start again.
pub fn may_undo(asked: &Unnoticed, caller: Option<u64>, callers: Callers) -> bool {
    let has_services = asked.left_behind.as_ref().is_some_and(|it| !it.services.is_empty());
    match callers {
        Callers::Nobody => has_services,
        Callers::Only(only) => {
            Some(only) == caller && (has_services || asked.under_way != UnderWay::Nothing)
        }
        Callers::Unknown => false,
    }
}

/// `stalled` is what the lease's release has said.
pub fn describe(asked: &Unnoticed, ending: &Ending, stalled: Duration) -> Moved {
    let cause = match ending.cause {
        Some(EndCause::Failed) => MoveCause::Failed,
        Some(EndCause::Drained) => MoveCause::Drained,
        _ if ending.at_pause.is_some() => MoveCause::Drained,
        Some(EndCause::RolledBack) if asked.under_way == UnderWay::Interrupted => {
            MoveCause::Interrupted
        }
        _ => MoveCause::HostLost,
    };
    let (left_behind, repeats, stalled) = match ending.clean_pause(asked) {
        Some(found) => (found.clone(), false, stalled),
        None => (asked.left_behind.clone().unwrap_or_default(), has_command(asked), Duration::ZERO),
    };
    Moved { cause, left_behind, repeats, outage_seconds: stalled.as_secs_f64() }
}
