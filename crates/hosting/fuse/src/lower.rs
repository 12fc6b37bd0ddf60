//! A *lower*: a read-only mount of a base, which a lease has under its overlay.
//!
//! It fetches lazily and checks each chunk's hash, as a lease's mount does. It is in no mount table: the
//! lease's shim is given a mount of its own for the same superblock. So nobody can reach it by a path,
//! and a dead host leaves nothing to clear.
//!
//! The kernel does not say for whom it reads a page, so leases that shared a lower would share its waits
//! and its damage. Each lease therefore has its own.

use std::collections::HashMap;
use std::os::fd::{AsFd, AsRawFd, OwnedFd, RawFd};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use forklog_core::{ChunkRef, Error, LeaseId, Result, Snapshot};
use forklog_protocol::api::Owner;
use forklog_tree::{Chunks, Tree};
use forklog_workspace::{Waits, Workspace};
use parking_lot::Mutex;
use rustix::io::{FdFlags, fcntl_setfd};
use serde::{Deserialize, Serialize};

use crate::attach::{mount_read_only, open_device};
use crate::connection::{Connection, Cookies, Reader, Request, SummedWaits};
use crate::context::MountContext;
use crate::fuse::Device;
use crate::handover::{inherit, inherit_path};
use crate::mount::{blocking, check_descriptors, failed};

struct Lower {
    root: ChunkRef,
    files: Workspace,
    connection: Arc<Connection>,
    reader: Reader,
    /// A mount that keeps the superblock, while the lease has no shim.
    anchor: OwnedFd,
    /// The count of its errors for damage when the last hand-over began.
    damage_handed_over: AtomicU64,
}

#[derive(Serialize, Deserialize)]
struct FrozenLower {
    lease: LeaseId,
    root: ChunkRef,
    device: RawFd,
    anchor: RawFd,
    requests: Vec<Request>,
    cookies: Cookies,
}

impl Lower {
    fn new(context: &MountContext, chunks: &Chunks, root: ChunkRef) -> Result<Arc<Self>> {
        check_descriptors()?;
        let device = open_device()?;
        let anchor = mount_read_only(device.as_fd()).map_err(failed)?;
        let device = Device::greet(device, context.queue_limit)?;
        Self::serve(
            Connection::new(device, context.self_calls.clone(), false),
            anchor,
            chunks,
            root,
            &[],
        )
    }

    fn adopt(context: &MountContext, chunks: &Chunks, frozen: FrozenLower) -> Result<Arc<Self>> {
        let (anchor, device) = (inherit_path(frozen.anchor), Device(inherit(frozen.device)?));
        let anchor = anchor.ok_or_else(|| Error::invalid("an image came without its mount"))?;
        let connection = Connection::new(device, context.self_calls.clone(), false);
        *connection.cookies.lock() = frozen.cookies;
        Self::serve(connection, anchor, chunks, frozen.root, &frozen.requests)
    }

    fn serve(
        connection: Arc<Connection>,
        anchor: OwnedFd,
        chunks: &Chunks,
        root: ChunkRef,
        requests: &[Request],
    ) -> Result<Arc<Self>> {
        let tree = Tree::open(chunks.clone(), &Snapshot::of_root(root));
        let files = Workspace::read_only(tree, Owner { uid: 0, gid: 0 });
        let _ = connection.is_lower.set(());
        connection.inherit(files.clone(), requests);
        let reader = Reader::start(connection.clone()).map_err(failed)?;
        Ok(Arc::new(Self { root, files, connection, reader, anchor, damage_handed_over: 0.into() }))
    }

    async fn freeze(&self, lease: LeaseId) -> Result<FrozenLower> {
        self.reader.pause().await;
        let requests = self.connection.freeze().await.unwrap_or_default();
        // The lease was frozen earlier, and its successor would not know of the damage.
        if self.files.damage_count() != self.damage_handed_over.load(Relaxed) {
            return Err(Error::unavailable("a command met damaged data during the hand-over"));
        }
        self.set_flags(FdFlags::empty()).map_err(|errno| failed(errno.into()))?;
        Ok(FrozenLower {
            lease,
            root: self.root,
            device: self.connection.device.as_fd().as_raw_fd(),
            anchor: self.anchor.as_raw_fd(),
            requests,
            cookies: self.connection.cookies.lock().clone(),
        })
    }

    fn thaw(&self) {
        let _ = self.set_flags(FdFlags::CLOEXEC);
        self.connection.thaw();
        self.reader.resume();
    }

    fn set_flags(&self, flags: FdFlags) -> rustix::io::Result<()> {
        fcntl_setfd(&self.connection.device, flags).and(fcntl_setfd(&self.anchor, flags))
    }
}

impl Drop for Lower {
    fn drop(&mut self) {
        self.connection.close();
    }
}

/// A lease's lower, and what the lease has waited for it.
struct Use {
    lower: Arc<Lower>,
    waits: SummedWaits,
}

impl Use {
    fn new(lower: Arc<Lower>) -> Self {
        Self { waits: SummedWaits::new(lower.connection.waiting.waits()), lower }
    }
}

/// The lowers of one host.
pub struct Lowers {
    context: Arc<MountContext>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    uses: HashMap<LeaseId, Use>,
    /// During a hand-over, the lowers whose descriptors a successor is promised. They must stay open
    /// even if their leases end.
    frozen: Option<Vec<Arc<Lower>>>,
}

impl Lowers {
    pub(crate) fn new(context: Arc<MountContext>) -> Arc<Self> {
        Arc::new(Self { context, state: Mutex::default() })
    }

    /// Gives a lease a lower of the base with this `root` until its `workspace` ends. The lease's
    /// family must have pinned the base. It returns false if the lease has another lower. Blocks.
    pub fn give(
        self: &Arc<Self>,
        lease: LeaseId,
        workspace: &Workspace,
        chunks: &Chunks,
        root: ChunkRef,
    ) -> Result<bool> {
        let state = &mut *self.state.lock();
        if let Some(first) = state.uses.get(&lease) {
            return Ok(first.lower.root == root);
        }
        if state.frozen.is_some() {
            return Err(Error::unavailable("the host is being upgraded"));
        }
        let lower = Lower::new(&self.context, chunks, root)?;
        self.follow(lease, workspace, &lower);
        state.uses.insert(lease, Use::new(lower));
        Ok(true)
    }

    /// A new mount of the lease's lower, which is not yet attached anywhere. Blocks.
    pub fn mount_for(&self, lease: LeaseId) -> Result<OwnedFd> {
        let lower = self.of(lease).ok_or_else(|| Error::lease_ended(lease))?;
        mount_read_only(lower.connection.device.as_fd()).map_err(failed)
    }

    /// Carries on with the lowers that this process froze before its `exec`. Blocks.
    pub fn inherit(&self, frozen: &[u8], chunks: &Chunks) -> Result<()> {
        let frozen: Vec<FrozenLower> = postcard::from_bytes(frozen)
            .map_err(|error| Error::corrupt(format!("the frozen images: {error}")))?;
        let state = &mut *self.state.lock();
        for frozen in frozen {
            state.uses.insert(frozen.lease, Use::new(Lower::adopt(&self.context, chunks, frozen)?));
        }
        Ok(())
    }

    /// Connects an inherited lease to the lower that it had, which is being served already.
    pub(crate) fn adopt(self: &Arc<Self>, lease: LeaseId, workspace: &Workspace) {
        if let Some(lower) = self.of(lease) {
            self.follow(lease, workspace, &lower);
            if lower.files.damage_count() > 0 {
                workspace.note_damage();
            }
        }
    }

    /// Adds the waits in a lease's lower, if it has one, to those in its `own` mount.
    pub(crate) fn waits(&self, lease: LeaseId, own: impl FnOnce() -> Waits) -> Waits {
        match self.state.lock().uses.get_mut(&lease) {
            Some(used) => used.waits.add(own(), used.lower.connection.waiting.waits()),
            None => own(),
        }
    }

    /// Call it before any lease is frozen.
    pub(crate) fn begin_hand_over(&self) {
        for Use { lower, .. } in self.state.lock().uses.values() {
            lower.damage_handed_over.store(lower.files.damage_count(), Relaxed);
        }
    }

    pub(crate) async fn freeze(&self) -> Result<Bytes> {
        let all = {
            let state = &mut *self.state.lock();
            state.frozen = Some(state.uses.values().map(|it| it.lower.clone()).collect());
            Vec::from_iter(state.uses.iter().map(|(lease, it)| (*lease, it.lower.clone())))
        };
        let mut frozen = Vec::new();
        for (lease, lower) in all {
            frozen.push(lower.freeze(lease).await?);
        }
        Ok(postcard::to_stdvec(&frozen).expect("a Vec has room").into())
    }

    pub(crate) fn thaw(&self) {
        let Some(frozen) = self.state.lock().frozen.take() else { return };
        for lower in &frozen {
            lower.thaw();
        }
        // Some of their leases may have ended, and freeing a superblock blocks.
        tokio::task::spawn_blocking(move || drop(frozen));
    }

    pub async fn release(&self, lease: LeaseId) {
        let evicted = self.state.lock().uses.remove(&lease);
        // The last reference to a superblock frees all that the kernel has cached of it.
        blocking(move || drop(evicted)).await;
    }

    fn of(&self, lease: LeaseId) -> Option<Arc<Lower>> {
        self.state.lock().uses.get(&lease).map(|it| it.lower.clone())
    }

    fn follow(self: &Arc<Self>, lease: LeaseId, workspace: &Workspace, lower: &Lower) {
        lower.files.report_damage_to(workspace);
        let (lowers, workspace) = (self.clone(), workspace.clone());
        tokio::spawn(async move {
            workspace.failed().await;
            lowers.release(lease).await;
        });
    }
}
