//! Tells a local cluster's directory from a copy of it, which names the original's addresses.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use forklog_core::{Error, Result};
use serde::{Deserialize, Serialize};

/// The file in a cluster's directory that describes it, with its [`Home`].
pub const LAYOUT: &str = "cluster.json";

/// The directory that a layout was saved in.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Home {
    pub path: PathBuf,
    device: u64,
    inode: u64,
}

impl Home {
    pub fn of(dir: &Path) -> Result<Self> {
        let failed = |cause| Error::invalid(format!("cannot open {}: {cause}", dir.display()));
        let path = dir.canonicalize().map_err(failed)?;
        let found = path.metadata().map_err(failed)?;
        Ok(Self { path, device: found.dev(), inode: found.ino() })
    }

    /// A move keeps the inode, and a copy does not.
    pub fn has_inode_of(&self, other: &Self) -> bool {
        (self.device, self.inode) == (other.device, other.inode)
    }

    /// A restart of the machine may give the device another number.
    pub fn is_same_as(&self, other: &Self) -> bool {
        self.has_inode_of(other) || (&self.path, self.inode) == (&other.path, other.inode)
    }
}

/// A directory that has only a URL and a token, or that an older release has made, names no home.
pub fn refuse_copy(dir: &Path) -> Result<()> {
    #[derive(Deserialize)]
    struct Layout {
        home: Home,
    }
    let json = std::fs::read(dir.join(LAYOUT)).unwrap_or_default();
    let Ok(Layout { home }) = serde_json::from_slice(&json) else { return Ok(()) };
    let here = Home::of(dir)?;
    if home.path == here.path || home.has_inode_of(&here) {
        return Ok(());
    }
    let (copy, original) = (dir.display(), home.path.display());
    Err(Error::unavailable(format!(
        "{copy} is a copy of the cluster in {original}, and is not running"
    ))
    .with_hint("start it with `forklog cluster up`"))
}
