//! `enter`: a command in a mount that is already there.

use std::ffi::OsString;
use std::path::{Path, PathBuf};

use forklog_client::{Found, find_mount};
use forklog_core::{Error, LeaseId, Result};
use forklog_mount::{Located, MOUNT_POINT};
use serde_json::json;

use crate::context::Context;
use crate::launch::{Launcher, Purpose, ViewFlags};
use crate::report::Report;
use crate::signals::Signals;

#[derive(clap::Args)]
pub struct EnterArgs {
    /// A lease id, or a path in a mount
    mount: PathBuf,
    /// Run nothing, and print what another sandbox must do to give the same view
    #[arg(long, conflicts_with = "command")]
    spec: bool,
    #[command(flatten)]
    view: ViewFlags,
    /// The command and its arguments
    #[arg(last = true, required_unless_present = "spec", value_name = "CMD")]
    command: Vec<OsString>,
}

impl EnterArgs {
    pub async fn run(self, cx: &Context) -> Result<Report> {
        let (lease, mount) = locate(&self.mount, cx).await?;
        let launcher = Launcher::new(lease, mount, self.view, cx).await?;
        if self.spec {
            let spec = launcher.spec()?;
            return Ok(Report::new(&spec, format!("{spec:#}")));
        }
        let exit = launcher.run(&self.command, Purpose::Enter, cx, &mut Signals::catch()?).await?;
        Ok(Report::new(&json!({ "exit": exit }), "").with_exit(exit))
    }
}

/// It asks only the kernel and the mount, and so needs no token and no server.
async fn locate(given: &Path, cx: &Context) -> Result<(LeaseId, Located)> {
    let Found { lease, mount_dir } = find_mount(given, cx.timeout).await?;
    let own_path = Path::new(&lease.to_string()).join(MOUNT_POINT);
    let found = if let Some(dir) = mount_dir {
        let path = dir.canonicalize().unwrap_or(dir).join(own_path);
        Located::find(|mount| mount == path)
    } else if given.as_os_str() == lease.to_string().as_str() {
        // Every cluster counts its leases from 1, so another on this machine may have the same id.
        let own = cx.local_cluster().ok().filter(|_| cx.endpoint.urls().is_none());
        let is_foreign = |dir: &Path| own.as_ref().is_some_and(|own| own.is_foreign_mount_dir(dir));
        Located::find(|mount| {
            mount.ends_with(&own_path) && !mount.ancestors().nth(2).is_some_and(is_foreign)
        })
    } else {
        let bound = given.canonicalize().unwrap_or_default();
        Located::find(|mount| bound.starts_with(mount))
    };
    let absent = || {
        Error::not_found(format!("lease {lease} has no mount on this machine"))
            .with_hint(format!("`forklog show {}` says who holds the session", lease.session))
    };
    Ok((lease, found?.ok_or_else(absent)?))
}
