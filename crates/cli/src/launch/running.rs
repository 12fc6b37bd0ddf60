//! Follows a command of `enter` or `run`, and gathers the evidence for its outcome.

use std::ffi::OsString;
use std::io::Write;
use std::sync::Arc;
use std::time::{Duration, Instant};

use forklog_core::{Error, ErrorKind, Result};
use forklog_exec::{Ending, Evidence, Invocation, LeaseMount, Limits, Running, Sandbox};
use forklog_protocol::api::ExecOutcome;
use futures::future::OptionFuture;
use rustix::process::{Signal, getpgrp};
use rustix::termios::tcgetpgrp;
use tokio::sync::SetOnce;
use tokio::time::{sleep, timeout};

use super::{Launcher, Purpose, Reporter};
use crate::signals::Signals;

/// How long the command may take to stop. Schedulers commonly kill 10 s or more after SIGTERM,
/// and the pause has to fit in as well.
const GRACE: Duration = Duration::from_secs(5);
/// A scheduler may signal each process in turn, and the command before `run`.
const SIGNAL_SPREAD: Duration = Duration::from_millis(250);
const WATCH_INTERVAL: Duration = Duration::from_millis(250);

impl Launcher<'_> {
    pub async fn run(
        &self,
        words: &[OsString],
        purpose: Purpose,
        signals: &mut Signals,
        reporter: &mut Reporter,
    ) -> Result<ExecOutcome> {
        let started = Instant::now();
        let evidence = self.run_unchecked(words, purpose, signals, reporter).await;
        let mut evidence = evidence.unwrap_or_else(|error| Evidence::of(Err(error)));
        evidence.lease = self.ask(LeaseMount::check_live).await;
        // Damage is told only once, so a command that has no score anyway leaves it for the next.
        if evidence.lease.is_ok() && evidence.verdict().is_ok() {
            evidence.files = self.ask(move |mount| mount.check_undamaged(started)).await;
        }
        evidence.verdict()
    }

    async fn run_unchecked(
        &self,
        words: &[OsString],
        purpose: Purpose,
        signals: &mut Signals,
        reporter: &mut Reporter,
    ) -> Result<Evidence> {
        let sandbox = OptionFuture::from((!self.flags.in_place).then(|| self.open_sandbox()));
        let sandbox = sandbox.await.transpose()?;
        if let Some(warning) = sandbox.as_deref().and_then(Sandbox::warning) {
            reporter.warn(warning);
        }
        self.ask(LeaseMount::take_in_stores).await?;
        match signals.caught() {
            Some(signal) if is_preemption(signal, purpose) => return Err(self.preempted()),
            Some(signal) => return Ok(Evidence::of(Ok(Ending::Killed(killed_by(signal))))),
            None => {}
        }
        reporter.note_start();
        let invocation = Invocation {
            command: self.command(words),
            cwd: self.cwd(),
            user: self.flags.user.clone(),
            prints_to_stderr: self.cx.json,
            limits: Limits {
                time_limit: self.flags.time_limit,
                timeout: self.cx.timeout,
                spares_daemons: false,
                no_grace: false,
            },
        };
        let running = invocation.start(&self.mount, sandbox.as_deref())?;
        let ending = tokio::select! {
            ending = self.wait(&running, purpose, signals) => ending?,
            breach = watch(sandbox.clone()) => return Err(breach),
        };
        let mut surroundings = Ok(());
        let is_kill_certain = sandbox.is_some() && matches!(ending, Ending::Unconfirmed(_));
        if let Some(sandbox) = sandbox.clone() {
            let is_unexplained = matches!(ending, Ending::Unknown);
            let check = move |_: &LeaseMount| {
                sandbox.check_view()?;
                if is_kill_certain {
                    sandbox.end();
                }
                if is_unexplained { sandbox.check_alive() } else { Ok(()) }
            };
            surroundings = self.ask(check).await;
        }
        match &ending {
            _ if surroundings.is_err() => {}
            Ending::Exited(outcome) if outcome.exit != Some(0) && outcome.signal.is_none() => {
                self.mention_read_only(sandbox.as_deref());
            }
            Ending::NotStarted(_, line) => _ = std::io::stderr().write_all(line.as_bytes()),
            _ => {}
        }
        Ok(Evidence { surroundings, is_kill_certain, ..Evidence::of(Ok(ending)) })
    }

    async fn wait(
        &self,
        running: &Running,
        purpose: Purpose,
        signals: &mut Signals,
    ) -> Result<Ending> {
        let preempted = SetOnce::new();
        let pass_signals_on = async {
            loop {
                let signal = signals.next().await;
                // A terminal's Ctrl-C reaches the command too, and a second often means "hurry".
                if signal != Signal::INT || !is_in_foreground() {
                    running.signal(signal);
                }
                if is_preemption(signal, purpose) {
                    let _ = preempted.set(());
                }
            }
        };
        let grace_is_over = async {
            preempted.wait().await;
            sleep(GRACE).await;
        };
        let ending = tokio::select! {
            ending = running.wait(grace_is_over) => ending,
            never = pass_signals_on => never,
        };
        let is_preempted = |signals: &Signals| {
            preempted.initialized()
                || signals.arrived().is_some_and(|it| is_preemption(it, purpose))
        };
        let stops = [Signal::TERM, Signal::HUP].map(|signal| killed_by(signal).exit);
        if matches!(&ending, Ok(Ending::Exited(outcome)) if stops.contains(&outcome.exit))
            && purpose == Purpose::Run
            && !is_preempted(signals)
        {
            let _ = timeout(SIGNAL_SPREAD, signals.next()).await;
        }
        if is_preempted(signals) { Err(self.preempted()) } else { ending }
    }

    fn preempted(&self) -> Error {
        let lease = self.mount.lease;
        Error::fenced(format!("a signal ended lease {lease} under the command"))
            .with_hint(format!("resume {} again for what it had written", lease.session))
    }
}

/// Returns once the sandbox has been ended for what it came to show.
async fn watch(sandbox: Option<Arc<Sandbox>>) -> Error {
    let Some(sandbox) = sandbox else { return std::future::pending().await };
    loop {
        sleep(WATCH_INTERVAL).await;
        let sandbox = sandbox.clone();
        match super::in_thread(move || sandbox.check_view()).await {
            Err(error) if error.kind == ErrorKind::Interrupted => return error,
            _ => {}
        }
    }
}

fn killed_by(signal: Signal) -> ExecOutcome {
    ExecOutcome::of_signal(signal.as_raw() as u8)
}

/// An interactive program may take Ctrl-C and carry on. Preemption is not a request.
fn is_preemption(signal: Signal, purpose: Purpose) -> bool {
    purpose == Purpose::Run && signal != Signal::INT
}

fn is_in_foreground() -> bool {
    let terminal = std::fs::File::open("/dev/tty");
    terminal.is_ok_and(|terminal| tcgetpgrp(terminal) == Ok(getpgrp()))
}
