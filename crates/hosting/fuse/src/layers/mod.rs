//! The lower layers of leases that work in an overlay.
//!
//! A host has one read-only FUSE mount, a *shared lower*, for each base and namespace. Its directory `base`
//! shows the base, and a numbered one shows the *delta* of each state that a live lease started from.
//! So the kernel caches the base's names and pages once, for every lease. All layers have to be in one
//! superblock, because overlayfs turns its index off for two lowers that it cannot tell apart by UUID.
//!
//! What leases share, they also suffer together. The kernel does not say for whom it reads a page, so a
//! wait in a lower counts for all its leases, and so does damage in a layer that they have.

mod base;
mod delta;
mod fill;
mod followers;
mod mount;
mod nodes;
mod pins;
mod requests;
mod survey;
mod xattrs;

use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::Arc;
use std::time::Duration;

use forklog_core::{ChunkRef, Error, LeaseId, Namespace, Result};
use forklog_protocol::node::Files;
use forklog_tree::Ino;
use forklog_workspace::{Waits, Workspace};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::OnceCell;

use self::base::{Base, Layer, Start};
use self::mount::LowerMount;
use self::nodes::Node;
pub use self::nodes::number_in_tree;
use self::pins::User;
use self::requests::BASE_NAME;
pub use self::requests::LowerFiles;
pub use self::survey::Unfit;
use crate::connection::{SummedWaits, Waiter};
use crate::context::MountContext;
use crate::fuse::abi;
use crate::git_hook::OptionalLocks;
use crate::mount::blocking;
use crate::self_calls::with_own_descriptors;

/// This many lowers that no lease uses are kept, since a task's image tends to come back. Each costs a
/// thread and three descriptors, and the kernel takes its caches back when it needs the memory.
pub const IDLE_LOWERS_MAX: usize = 16;

/// The shared lowers of one host.
pub struct SharedLowers {
    context: Arc<MountContext>,
    /// The one that was released last comes last.
    all: Mutex<Vec<Arc<Lower>>>,
}

struct Lower {
    key: (Namespace, ChunkRef),
    base: Arc<Base>,
    /// The one that has no extended attributes, and the one that serves them.
    mounts: [OnceCell<Arc<LowerMount>>; 2],
}

/// Keeps a lower from being taken for idle.
struct Use {
    lower: Option<Arc<Lower>>,
    lowers: Arc<SharedLowers>,
    runtime: Handle,
}

/// The layers under one lease's overlay. Keep it for as long as that is mounted.
pub struct Layers {
    start: Arc<Start>,
    mount: Arc<LowerMount>,
    user: User,
    waits: Mutex<SummedWaits>,
    used: Use,
}

impl SharedLowers {
    pub(crate) fn new(context: Arc<MountContext>) -> Arc<Self> {
        Arc::new(Self { context, all: Mutex::default() })
    }

    /// The layers that show what `lease` was `granted`, unless no overlay could. It waits for as long as
    /// the store is out of reach, and can be dropped meanwhile.
    pub async fn give(
        self: &Arc<Self>,
        lease: LeaseId,
        workspace: &Workspace,
        granted: &Files,
    ) -> Result<Result<Layers, Unfit>> {
        let used = self.use_lower((lease.session.family.namespace(), granted.base), workspace);
        let Lower { base, mounts, .. } = &**used.lower.as_ref().expect("it is in use");
        let start = base
            .start_at(&granted.snapshot)
            .ok_or_else(|| Error::unavailable("this host has served too many forks of one base"))?;
        let damaged = |_| Error::corrupt(format!("the files of {lease} are damaged in the store"));
        let serves_xattrs = match base.prepare(&start).await.map_err(damaged)? {
            Ok(layer) => layer.xattrs.are_served,
            Err(unfit) => return Ok(Err(unfit)),
        };
        let (context, shown) = (self.context.clone(), base.clone());
        let make = || blocking(move || LowerMount::new(&context, shown, serves_xattrs));
        let mount = mounts[usize::from(serves_xattrs)].get_or_try_init(make).await?.clone();
        base.files.report_damage_to(workspace);
        start.files.report_damage_to(workspace);
        let waits = Mutex::new(SummedWaits::new(mount.connection.waiting.waits()));
        let user = mount.pins.add_user();
        mount.start_filling(base);
        Ok(Ok(Layers { start, user, mount, waits, used }))
    }

    /// How many lowers the host has, and how many of their files are pinned.
    pub fn counts(&self) -> (usize, usize) {
        let all = self.all.lock();
        let mounts = all.iter().flat_map(|lower| &lower.mounts).filter_map(OnceCell::get);
        (all.len(), mounts.map(|mount| mount.pins.count()).sum())
    }

    fn use_lower(self: &Arc<Self>, key: (Namespace, ChunkRef), workspace: &Workspace) -> Use {
        let all = &mut *self.all.lock();
        let lower = all.iter().find(|lower| lower.key == key).cloned().unwrap_or_else(|| {
            let base = Base::new(workspace.tree().chunks().clone(), key.1);
            all.push(Arc::new(Lower { key, base, mounts: Default::default() }));
            all[all.len() - 1].clone()
        });
        Use { lower: Some(lower), lowers: self.clone(), runtime: Handle::current() }
    }
}

impl Drop for Use {
    fn drop(&mut self) {
        let all = &mut *self.lowers.all.lock();
        let key = self.lower.take().map(|lower| lower.key);
        all.sort_by_key(|lower| Some(lower.key) == key);
        let is_idle = |lower: &Arc<Lower>| Arc::strong_count(lower) == 1;
        let surplus = all.iter().filter(|it| is_idle(it)).count().saturating_sub(IDLE_LOWERS_MAX);
        let evicted = Vec::from_iter(all.extract_if(.., |it| is_idle(it)).take(surplus));
        if !evicted.is_empty() {
            self.runtime.spawn_blocking(move || drop(evicted));
        }
    }
}

impl Layers {
    /// A new mount of the lower, which is not yet attached anywhere. Blocks.
    pub fn mount(&self) -> io::Result<OwnedFd> {
        self.mount.mount_again()
    }

    /// The layers' names in that mount, topmost first.
    pub fn dirs(&self) -> [String; 2] {
        [self.start.serial.to_string(), BASE_NAME.into()]
    }

    /// Gives a new overlay the extended attributes that its lower cannot show. It copies a few files up,
    /// so call it before the upper is first read, and before any program runs. Blocks.
    pub fn restore_xattrs(&self, overlay: BorrowedFd<'_>) -> io::Result<()> {
        let xattrs = &self.layer().xattrs;
        match xattrs.restores_any() {
            true => with_own_descriptors(&[overlay], || xattrs.restore(overlay)),
            false => Ok(()),
        }
    }

    /// What the layers show together.
    pub fn files(&self) -> &Workspace {
        &self.start.files
    }

    pub(crate) fn optional_locks(&self) -> &OptionalLocks {
        &self.used.lower.as_ref().expect("it is in use").base.optional_locks
    }

    /// The tree's inode for the node that a copy's origin names.
    pub fn ino_of_node(&self, node: u64) -> Option<Ino> {
        match Node::of(node) {
            Node::Base(ino) => Some(ino),
            Node::Delta { serial, index } if serial == self.start.serial => {
                self.layer().delta.ino_at(index)
            }
            _ => None,
        }
    }

    /// Adds the waits in the lower to those in the lease's `own` mount.
    pub fn waits(&self, own: Waits) -> Waits {
        self.waits.lock().add(own, self.mount.connection.waiting.waits())
    }

    /// The age of the oldest request that is waiting in the lower, for any of its leases.
    pub fn longest_wait(&self) -> Option<Duration> {
        self.mount.connection.waiting.waits().longest
    }

    /// Whether the lower may have a direct read to answer, for any of its leases. Blocks, and must run with a
    /// table of descriptors of its own, which has [`Self::descriptor`].
    pub fn may_be_read_directly(&self) -> bool {
        let is_direct = |it: &Waiter| abi::reads_directly(it.header, it.request.args());
        // The lower takes its requests in order, so by this answer it has seen all the earlier ones.
        rustix::fs::fstatfs(self.descriptor()).is_err()
            || self.mount.connection.waiting.any(is_direct)
    }

    pub fn descriptor(&self) -> BorrowedFd<'_> {
        self.mount.anchor.as_fd()
    }

    fn layer(&self) -> &Layer {
        self.start.layer().expect("it was prepared")
    }
}

impl Drop for Layers {
    fn drop(&mut self) {
        let (pins, user) = (self.mount.pins.clone(), self.user);
        self.used.runtime.spawn(async move { pins.remove_user(user).await });
    }
}
