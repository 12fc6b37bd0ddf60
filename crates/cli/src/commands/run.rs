//! `run`: one command in a mount that lasts as long as it does.

use std::ffi::OsString;
use std::path::Path;

use forklog_client::fresh_key;
use forklog_core::{Error, ErrorKind, Result};
use forklog_mount::Located;
use forklog_protocol::api::Resumed;
use serde_json::json;

use super::sessions::ResumeArgs;
use crate::context::Context;
use crate::launch::{Launcher, Purpose, ViewFlags};
use crate::report::Report;
use crate::signals::Signals;

#[derive(clap::Args)]
pub struct RunArgs {
    #[command(flatten)]
    resume: ResumeArgs,
    #[command(flatten)]
    view: ViewFlags,
    /// The command and its arguments
    #[arg(last = true, required = true, value_name = "CMD")]
    command: Vec<OsString>,
}

impl RunArgs {
    pub async fn run(self, cx: &Context) -> Result<Report> {
        let client = cx.client()?;
        // From here on a signal must not end this process, which would leave the session held.
        let mut signals = Signals::catch()?;
        let mount = self.resume.resume(&client, fresh_key(), || signals.caught().is_some()).await?;
        let exit = self.run_in(&mount, cx, &mut signals).await;
        // Losing the command's writes is worse news than any exit status of its own.
        let saved = match client.pause(mount.lease).await {
            // The command may have outlived the token, and the token's file may have a new one.
            Err(error) if error.kind == ErrorKind::Denied => cx.client()?.pause(mount.lease).await,
            outcome => outcome,
        }?;
        let exit = exit?;
        let json = json!({ "session": saved.session, "position": saved.position, "exit": exit });
        Ok(Report::new(&json, "").with_exit(exit))
    }

    async fn run_in(&self, mount: &Resumed, cx: &Context, signals: &mut Signals) -> Result<u8> {
        let located = Located::find(|path| path == Path::new(&mount.path))?.ok_or_else(|| {
            Error::invalid(format!("cannot enter {}: it is not mounted here", mount.path))
                .with_hint(format!("run this on the machine of {}", mount.host))
        })?;
        let launcher = Launcher::new(mount.lease, located, self.view, cx).await?;
        launcher.run(&self.command, Purpose::Run, cx, signals).await
    }
}
