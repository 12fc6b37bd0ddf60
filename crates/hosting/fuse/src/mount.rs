//! One mount, from its making to its removal.

use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use forklog_core::{Error, LeaseId, Result};
use forklog_workspace::Workspace;
use parking_lot::Mutex;
use rustix::event::{EventfdFlags, eventfd};
use rustix::fs::fchown;
use rustix::process::{Resource, getrlimit};
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

use crate::attach::{Doorbell, LeaseDir, LoopDevice};
use crate::connection::{Connection, Reader};
use crate::context::{Kind, MountContext};
use crate::fuse::Device;
use crate::pages::{evict_stale_files, look_for_lone_stores};
use crate::self_calls::PrivateFd;

/// New mounts leave a quarter of the host's descriptors free, or this many if that is less.
const RESERVED_DESCRIPTORS_MAX: u64 = 4096;
/// The call that locks a new mount's top directory fails to arrive only if the mount was aborted.
const LOCK_TIMEOUT: Duration = Duration::from_secs(60);

pub struct Mount {
    pub connection: Arc<Connection>,
    pub reader: Reader,
    pub context: Arc<MountContext>,
    /// The top directory, or in an adopted mount any that the host could get into.
    pub root: PrivateFd,
    /// The directory through which self-calls reach files.
    pub aliases: OnceLock<PrivateFd>,
    /// A descriptor of it that outlasts an `exec`, while the mount is frozen.
    pub handed_aliases: Mutex<Option<OwnedFd>>,
    pub doorbell: OnceLock<Doorbell>,
    tasks: OnceLock<[AbortOnDropHandle<()>; 2]>,
    /// `None` once unmounted.
    dir: Mutex<Option<LeaseDir>>,
}

impl Mount {
    /// Makes a mount that is hidden and shows nothing. Blocks.
    pub fn new(context: &Arc<MountContext>) -> Result<Arc<Self>> {
        check_descriptors()?;
        Self::of_kind(context, context.kind()?)
    }

    pub fn of_kind(context: &Arc<MountContext>, kind: Kind) -> Result<Arc<Self>> {
        let empty = (kind == Kind::Block).then(LoopDevice::empty).transpose().map_err(failed)?;
        let doorbell =
            (kind == Kind::Doorbell).then(|| Doorbell::new(&context.self_calls)).transpose()?;
        let disk = empty.as_ref().map(|it| &it.path[..]).or(doorbell.as_ref().map(Doorbell::disk));
        let (dir, fd) = LeaseDir::mount(&context.batches, context.next_number(), disk)?;
        let connect =
            |device| Connection::new(device, context.self_calls.clone(), doorbell.is_some());
        let connection = Device::greet(fd, context.queue_limit).map(connect);
        let mount = Self::serve(context, dir, connection, None)?;
        if let Some(doorbell) = doorbell {
            mount.doorbell.get_or_init(|| doorbell).connect(&mount.connection)?;
        }
        mount.open_aliases()?;
        Ok(mount)
    }

    /// Unmounts `dir` if it cannot be served. `aliases` leads to a predecessor's directory of them. Blocks.
    pub fn serve(
        context: &Arc<MountContext>,
        dir: LeaseDir,
        connection: Result<Arc<Connection>>,
        aliases: Option<&Path>,
    ) -> Result<Arc<Self>> {
        let served = connection.and_then(|connection| {
            let reader = Reader::start(connection.clone()).map_err(failed)?;
            let open = |path: &Path| context.self_calls.open(path.to_owned());
            let root = open(aliases.unwrap_or(&dir.path())).map_err(failed)?;
            Ok((root, aliases.map(open).transpose().map_err(failed)?, reader, connection))
        });
        let (root, aliases, reader, connection) = match served {
            Ok(served) => served,
            Err(error) => return dir.unmount().and(Err(error)),
        };
        let mount = Arc::new(Self {
            connection,
            reader,
            context: context.clone(),
            root,
            aliases: aliases.map(OnceLock::from).unwrap_or_default(),
            handed_aliases: Mutex::default(),
            doorbell: OnceLock::new(),
            tasks: OnceLock::new(),
            dir: Mutex::new(Some(dir)),
        });
        let evict = evict_stale_files(mount.connection.stale.clone(), Arc::downgrade(&mount));
        let look = look_for_lone_stores(
            mount.connection.has_pages.clone(),
            Arc::downgrade(&mount.connection),
        );
        let _ = mount.connection.mount.set(Arc::downgrade(&mount));
        mount
            .tasks
            .get_or_init(|| [tokio::spawn(evict), tokio::spawn(look)].map(AbortOnDropHandle::new));
        Ok(mount)
    }

    /// Gives a blank its files. The kernel decides who may change the top directory by the owner that
    /// it last heard of, which is the blank's. So a `chown` that changes nothing fetches the real
    /// one, and keeps the directory locked for as long as the store takes.
    pub async fn show(&self, workspace: Workspace) -> Result<()> {
        self.connection.show(workspace);
        self.root.start_call(|root| _ = fchown(root, None, None));
        let locked = timeout(LOCK_TIMEOUT, self.connection.has_locked_top.wait()).await;
        locked.map(drop).map_err(|elapsed| failed(elapsed.into()))
    }

    /// Moves the mount to its lease's path, unless it is there, and returns that.
    pub fn publish(&self, lease: LeaseId) -> Result<PathBuf> {
        let mut dir = self.dir.lock();
        let dir = dir.as_mut().ok_or_else(|| Error::internal("the mount is gone"))?;
        let is_sealed = self.connection.workspace().is_some_and(|it| it.is_sealed());
        dir.publish(lease, is_sealed).map(|()| dir.path())
    }

    /// Removes the mount from the file system, and fails whatever still uses it. Blocks.
    pub fn unmount(&self) {
        self.remove(|| {
            if !self.connection.takes_no_pages.is_cancelled()
                && let Err(error) = self.connection.try_to_withdraw_pages()
            {
                tracing::warn!(%error, "programs can still read a removed mount's cached pages");
            }
        });
    }

    /// `once_closed` runs while the mount fails every request.
    fn remove(&self, once_closed: impl FnOnce()) {
        let Some(mut dir) = self.dir.lock().take() else { return };
        dir.hide();
        let loses_writes = self.connection.workspace().is_some_and(|it| it.unsaved_bytes() > 0);
        self.connection.close();
        self.connection.device.invalidate_all_entries();
        self.thaw();
        once_closed();
        if let Some(doorbell) = self.doorbell.get().filter(|_| !loses_writes) {
            doorbell.silence();
        }
        if let Err(error) = dir.unmount() {
            tracing::warn!(%error, "a mount was left behind");
        }
    }
}

impl Drop for Mount {
    /// The device closes with the connection, and the kernel then fails all calls by itself.
    fn drop(&mut self) {
        self.remove(|| {});
    }
}

/// Mounts keep to the lower numbers, so that the descriptors above are left for the connections by
/// which they save, and for removing them. A new descriptor has the lowest number that is free.
pub fn check_descriptors() -> Result<()> {
    let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    let end = limit - (limit / 4).min(RESERVED_DESCRIPTORS_MAX);
    if eventfd(0, EventfdFlags::CLOEXEC).is_ok_and(|probe| (probe.as_raw_fd() as u64) < end) {
        return Ok(());
    }
    Err(Error::unavailable(format!("the host is near its limit of {limit} open files")).with_hint(
        "pause some of its sessions, or raise its limit with `ulimit -Hn` or LimitNOFILE",
    ))
}

/// Runs a call that waits for the kernel off the async threads.
pub async fn blocking<T: Send + 'static>(call: impl FnOnce() -> T + Send + 'static) -> T {
    match tokio::task::spawn_blocking(call).await.map_err(|error| error.try_into_panic()) {
        Ok(value) => value,
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        // The runtime is shutting down, and is about to drop this task too.
        Err(Err(_)) => std::future::pending().await,
    }
}

/// For what self-calls bring about, since they cannot wake a task.
pub async fn poll_until(is_so: impl Fn() -> bool) {
    while !is_so() {
        tokio::time::sleep(Duration::from_millis(2)).await;
    }
}

pub fn failed(error: io::Error) -> Error {
    Error::unavailable(format!("cannot serve a mount: {error}"))
}
