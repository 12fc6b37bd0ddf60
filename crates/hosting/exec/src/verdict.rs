//! Decides whose doing a command's ending was, for sandboxes and containers alike.
//!
//! Each of those only gathers [`Evidence`]. Whatever is not the command's own doing is an error, and is
//! not scored.

use forklog_core::{Error, ErrorKind, Result};
use forklog_protocol::api::ExecOutcome;

use crate::supervisor::Ending;

const KILLED: u8 = libc::SIGKILL as u8;

pub struct Evidence {
    /// What its supervisor and its clock said.
    pub ending: Result<Ending>,
    /// What the machine did to its sandbox or container meanwhile. For [`Ending::Unknown`], that includes
    /// a death of either which the command did not cause.
    pub surroundings: Result<()>,
    /// Whether a kill that was not confirmed has been made certain, by ending all its surroundings.
    pub is_kill_certain: bool,
    pub memory_kills: MemoryKills,
    /// Whether the service that was its lease's process 1 had ended by the time that it did.
    pub first_ended: bool,
    /// Whether its lease was live after its end.
    pub lease: Result<()>,
    /// Whether the mount, and any image, vouched for the files after its end.
    pub files: Result<()>,
}

/// Which processes the kernel killed for the lease's memory while the command ran.
#[derive(Clone, Copy, Default)]
pub struct MemoryKills {
    /// One that the command had started, or the whole container.
    pub has_own: bool,
    /// How many there were in the whole container.
    pub in_lease: u64,
}

impl Evidence {
    /// With nothing else known against it.
    pub fn of(ending: Result<Ending>) -> Self {
        Self {
            ending,
            surroundings: Ok(()),
            is_kill_certain: false,
            memory_kills: MemoryKills::default(),
            first_ended: false,
            lease: Ok(()),
            files: Ok(()),
        }
    }

    pub fn verdict(&self) -> Result<ExecOutcome> {
        // The end of a lease can make a command, or its start, fail in any way at all.
        if let Err(ended @ Error { kind: ErrorKind::Fenced, .. }) = &self.lease {
            return Err(ended.clone());
        }
        let ending = self.ending.as_ref().map_err(Error::clone)?;
        self.surroundings.clone()?;
        let MemoryKills { has_own, in_lease } = self.memory_kills;
        let outcome = match ending {
            Ending::Killed(outcome) | Ending::NotStarted(outcome, _) => *outcome,
            Ending::Exited(outcome) if outcome.exit == Some(0) => *outcome,
            Ending::Exited(outcome) => ExecOutcome { out_of_memory: has_own, ..*outcome },
            Ending::Unconfirmed(outcome) if self.is_kill_certain => outcome.clone()?,
            Ending::Unconfirmed(_) => {
                return Err(Error::unavailable(
                    "the command was to be killed, but may still be running",
                )
                .with_hint("do not score it; pause the session to take its files away"));
            }
            // A command may kill its own supervisor, as `kill -9 -1` does, and then dies with it.
            Ending::Unknown => {
                ExecOutcome { out_of_memory: has_own, ..ExecOutcome::of_signal(KILLED) }
            }
        };
        let memory_kills = Some(in_lease).filter(|it| *it > 0);
        let outcome = ExecOutcome { memory_kills, first_ended: self.first_ended, ..outcome };
        match &self.lease {
            Ok(()) => self.files.clone().map(|()| outcome),
            // The clock has heard from the host up to the limit.
            Err(_) if outcome.timed_out => Ok(outcome),
            Err(silent) => Err(silent
                .clone()
                .with_hint("the command has ended, but its lease may have ended first")),
        }
    }
}

#[cfg(test)]
mod tests {
    use ErrorKind::{Fenced, Interrupted, Invalid, Unavailable};

    use super::*;

    #[test]
    fn each_ending_has_one_verdict_for_each_finding() {
        let (exit, limit) = (ExecOutcome::of_exit, ExecOutcome::at_time_limit());
        let killed = ExecOutcome::of_signal(KILLED);
        let endings = || {
            [
                Ok(Ending::Exited(exit(0))),
                Ok(Ending::Exited(exit(137))),
                Ok(Ending::Exited(killed)),
                Ok(Ending::NotStarted(exit(127), String::new())),
                Ok(Ending::Killed(limit)),
                Ok(Ending::Unconfirmed(Ok(limit))),
                Ok(Ending::Unknown),
                Err(Error::invalid("it has no such directory")),
            ]
        };
        let [zero, e137, kill, e127, limit] =
            [exit(0), exit(137), killed, exit(127), limit].map(Ok);
        let [oom_137, oom] =
            [exit(137), killed].map(|it| Ok(ExecOutcome { out_of_memory: true, ..it }));
        let [unsure, void, bad] = [Unavailable, Interrupted, Invalid].map(Err);
        let check = |name: &str, find: fn(&mut Evidence), expected: [_; 8]| {
            let found = endings().map(|ending| {
                let mut evidence = Evidence::of(ending);
                find(&mut evidence);
                evidence.verdict().map_err(|error| error.kind)
            });
            assert_eq!(found, expected, "{name}");
        };
        check("nothing", |_| {}, [zero, e137, kill, e127, limit, unsure, kill, bad]);
        check(
            "a certain kill",
            |it| it.is_kill_certain = true,
            [zero, e137, kill, e127, limit, limit, kill, bad],
        );
        check(
            "its own memory",
            |it| it.memory_kills.has_own = true,
            [zero, oom_137, oom, e127, limit, unsure, oom, bad],
        );
        check(
            "another process's memory",
            |it| it.memory_kills.in_lease = 2,
            [zero, e137, kill, e127, limit, unsure, kill, bad]
                .map(|it| it.map(|outcome| ExecOutcome { memory_kills: Some(2), ..outcome })),
        );
        check(
            "the machine",
            |it| it.surroundings = Err(Error::interrupted("")),
            [void, void, void, void, void, void, void, bad],
        );
        check(
            "damage",
            |it| it.files = Err(Error::interrupted("")),
            [void, void, void, void, void, unsure, void, bad],
        );
        check(
            "a silent host",
            |it| it.lease = Err(Error::unavailable("")),
            [unsure, unsure, unsure, unsure, limit, unsure, unsure, bad],
        );
        check("an ended lease", |it| it.lease = Err(Error::fenced("")), [Err(Fenced); 8]);
    }
}
