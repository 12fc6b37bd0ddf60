//! `run`: one command in a mount that lasts as long as it does.

use std::ffi::OsString;
use std::path::Path;

use forklog_client::fresh_key;
use forklog_core::{Error, ErrorKind, Result};
use forklog_exec::{LeaseMount, refusal_of_sealed};
use forklog_protocol::api::{ExecOutcome, Resumed};

use super::sessions::ResumeArgs;
use crate::context::Context;
use crate::launch::{LaunchFlags, Launcher, Purpose, Reporter, refuse_in_sandbox};
use crate::report::Report;
use crate::signals::Signals;

#[derive(clap::Args)]
pub struct RunArgs {
    #[command(flatten)]
    resume: ResumeArgs,
    #[command(flatten)]
    flags: LaunchFlags,
    /// The command and its arguments
    #[arg(last = true, required = true, value_name = "CMD")]
    command: Vec<OsString>,
}

impl RunArgs {
    pub async fn run(self, cx: &Context) -> Result<Report> {
        let mut reporter = Reporter::new(self.flags.outcome_fd, cx.json)?;
        let outcome = self.resume_and_run(cx, &mut reporter).await;
        Ok(reporter.finish(outcome))
    }

    async fn resume_and_run(&self, cx: &Context, reporter: &mut Reporter) -> Result<ExecOutcome> {
        refuse_in_sandbox("run")?;
        let client = cx.client()?;
        // From here on a signal must not end this process, which would leave the session held.
        let mut signals = Signals::catch_for_command()?;
        let mount = self.resume.resume(cx, &client, fresh_key()).await?;
        let run = async {
            let launcher = Launcher::new(locate(&mount)?, &self.flags, cx).await?;
            launcher.run(&self.command, Purpose::Run, &mut signals, reporter).await
        };
        let outcome = run.await;
        // Losing the command's writes is worse news than any exit status of its own.
        let saved = match client.pause(mount.lease).await {
            // The command may have outlived the token, and the token's file may have a new one.
            Err(error) if error.kind == ErrorKind::Denied => cx.client()?.pause(mount.lease).await,
            outcome => outcome,
        };
        let saved = match (saved, &outcome) {
            (Err(unsaved), Err(ended))
                if unsaved.is_retryable() && ended.kind == ErrorKind::Fenced =>
            {
                return outcome;
            }
            (saved, _) => saved?,
        };
        reporter.add("session", saved.session);
        reporter.add("position", saved.position);
        outcome
    }
}

fn locate(mount: &Resumed) -> Result<LeaseMount> {
    if mount.is_sealed() {
        return Err(refusal_of_sealed());
    }
    LeaseMount::at(Path::new(&mount.path)).ok_or_else(|| {
        Error::invalid(format!("cannot enter {}: it is not mounted here", mount.path))
            .with_hint(format!("run this on the machine of {}", mount.host))
    })
}
