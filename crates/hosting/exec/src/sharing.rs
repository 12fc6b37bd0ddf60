//! What a caller asks of a sandbox.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use forklog_core::{Error, LeaseId, Result};
use forklog_protocol::api::Network;
use serde::{Deserialize, Serialize};

use crate::secrets::real_name;

/// Where a sandbox departs from the default, in which the machine is read-only and the network is
/// the lease's own. Each path is a real name.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Sharing {
    /// These are the machine's own, and writable.
    pub paths: BTreeSet<PathBuf>,
    /// These get a writable layer that ends with the lease.
    #[serde(default)]
    pub private: BTreeSet<PathBuf>,
    pub net: bool,
    /// What the lease's own network reaches, if the session was given a limit. No command decides that.
    #[serde(skip)]
    pub network: Option<Network>,
    /// The first command's home, which gets a layer as its caller's does.
    #[serde(skip)]
    pub home: Option<PathBuf>,
}

impl Sharing {
    /// Refuses what no sandbox can give, if it is to have the workspace at `fixed_path`.
    pub fn check(&self, fixed_path: Option<&Path>) -> Result<()> {
        let workspace = fixed_path.map(real_name);
        let is_covered =
            |path: &&PathBuf| workspace.as_ref().is_some_and(|it| path.starts_with(it));
        if let Some(path) = self.paths.union(&self.private).find(is_covered) {
            let message = format!("{} is in the workspace, and so is saved", path.display());
            return Err(Error::invalid(message)
                .with_hint("--share and --private take only paths outside the fixed path"));
        }
        match self.paths.intersection(&self.private).next() {
            None => Ok(()),
            Some(path) => {
                Err(Error::invalid(format!("{} cannot be both shared and private", path.display())))
            }
        }
    }

    /// Refuses a later command that wants what the sandbox, which has `self`, was not made with.
    ///
    /// Parts of a shared directory can be the lease's own, as `~/.cache` is, so `shows_machines` has
    /// the last word on a path below one.
    pub(crate) fn check_gives(
        &self,
        wanted: &Self,
        lease: LeaseId,
        shows_machines: impl Fn(&Path) -> bool,
    ) -> Result<()> {
        let is_given = |path| self.is_shared(path) == Some(true) && shows_machines(path);
        let unshared = wanted.paths.difference(&self.paths).find(|path| !is_given(path));
        let unlayered = wanted.private.iter().find(|path| self.is_shared(path) != Some(false));
        let lack = match (unshared, unlayered) {
            (Some(path), _) => format!("does not share {}", path.display()),
            (_, Some(path)) => format!("was not made with --private {}", path.display()),
            _ if wanted.net && !self.net => "does not share the network".to_owned(),
            _ => return Ok(()),
        };
        Err(Error::invalid(format!("the sandbox of {lease} {lack}")).with_hint(
            "a lease's first command fixes what is shared or private; pause and resume to change it",
        ))
    }

    /// What the nearest named path at or above `path` says, if there is one.
    pub(crate) fn is_shared(&self, path: &Path) -> Option<bool> {
        let is_named = |it: &&Path| self.paths.contains(*it) || self.private.contains(*it);
        path.ancestors().find(is_named).map(|named| self.paths.contains(named))
    }
}
