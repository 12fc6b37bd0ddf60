//! What a caller asks of a sandbox.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use forklog_core::{Error, LeaseId, Result};
use serde::{Deserialize, Serialize};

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
    /// The first command's home, which gets a layer as its caller's does.
    #[serde(skip)]
    pub home: Option<PathBuf>,
}

impl Sharing {
    /// Refuses what no sandbox can give.
    pub fn check(&self) -> Result<()> {
        match self.paths.intersection(&self.private).next() {
            None => Ok(()),
            Some(path) => {
                Err(Error::invalid(format!("{} cannot be both shared and private", path.display())))
            }
        }
    }

    /// Refuses a later command that wants what the sandbox, which has `self`, was not made with.
    pub(crate) fn check_gives(&self, wanted: &Self, lease: LeaseId) -> Result<()> {
        let unshared = wanted.paths.iter().find(|path| self.is_shared(path) != Some(true));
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
