//! Tells a cluster's directory from a copy of it, such as a backup.
//!
//! A copy names the original's processes, addresses and mounts. It must touch none of them.

use std::path::Path;

use forklog_client::Home;
use forklog_core::{Error, Result};

use crate::layout::Layout;
use crate::{LAYOUT, LocalCluster, files};

impl LocalCluster {
    /// If its directory is a copy, gives it an address and a place for mounts of its own.
    pub(crate) fn apart_from_original(mut self) -> Result<Self> {
        let here = Home::of(self.dir())?;
        // An older release recorded no home, but most often kept the mounts in it.
        let by_mounts = || {
            let dir = self.layout.mounts.parent().filter(|dir| dir.join(LAYOUT).exists())?;
            Home::of(dir).ok()
        };
        let Some(home) = self.layout.home.clone().or_else(by_mounts) else { return Ok(self) };
        if home.path == here.path {
            return Ok(self);
        }
        // Another cluster, or a backup of this one, may have taken its old place. So a directory that
        // was moved keeps nothing outside itself, but for what its own nodes still use.
        let is_running = self.layout.nodes().into_iter().any(|node| self.process(node).is_some());
        let is_linked = home.path.canonicalize().is_ok_and(|it| it == here.path);
        self.is_copy = !(is_linked || home.has_inode_of(&here) && is_running);
        if self.layout.mounts.ends_with(files::MOUNTS) {
            self.layout.mounts = self.dir().join(files::MOUNTS);
        }
        if self.is_copy {
            self.layout.home = Some(home);
            self.layout.relocate(files::mount_root(self.dir()));
        }
        Ok(self)
    }

    /// Makes a copy a cluster of its own for good.
    pub(crate) fn stop_being_a_copy(&mut self, adopts: bool) -> Result<()> {
        if !std::mem::take(&mut self.is_copy) {
            return self.check_own_store(adopts);
        }
        // Even if it is refused, no later command for the copy may reach the original.
        forklog_net::write_private(&self.dir.url_file(), self.layout.server_urls())?;
        self.check_own_store(adopts)?;
        self.layout.nodes().into_iter().try_for_each(|node| self.forget_process(node))?;
        self.save()
    }

    /// A bucket of the user's is not copied with the directory, and nodes on one bucket are one cluster.
    /// An original that is not where it was may run anywhere, so only the user can say that it is gone.
    pub(crate) fn check_own_store(&self, adopts: bool) -> Result<()> {
        let (Some(store), Some(home)) = (&self.layout.store, &self.layout.home) else {
            return Ok(());
        };
        let here = Home::of(self.dir())?;
        let hint =
            "copy the bucket too, and give that to `cluster up --adopt --store` in a new directory";
        let original = home.path.display();
        if self.has_twin_at(&home.path, &here)? {
            let message = format!("the cluster in {original} also keeps its data in {store}");
            return Err(Error::invalid(message).with_hint(hint));
        }
        if adopts || home.is_same_as(&here) {
            return Ok(());
        }
        let message = format!(
            "this directory is a copy of a cluster that was in {original}, and that also keeps its \
             data in {store}"
        );
        Err(Error::invalid(message).with_hint(format!(
            "{hint}; or, if the original is gone for good, run `forklog cluster up --adopt`"
        )))
    }

    /// Whether another directory with this one's store lies at `path`.
    fn has_twin_at(&self, path: &Path, here: &Home) -> Result<bool> {
        if path.canonicalize().is_ok_and(|it| it == here.path) {
            return Ok(false);
        }
        let layout = files::read(&path.join(LAYOUT))?.and_then(|json| Layout::decode(&json).ok());
        Ok(layout.is_some_and(|it| it.store == self.layout.store))
    }
}
