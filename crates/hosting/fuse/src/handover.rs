//! Carries a mount through an `exec` of its daemon. Programs wait meanwhile, and notice nothing.
//!
//! The workspace is frozen first, with an ordinary cut. Requests that come after that cut wait, and
//! are handed over as the kernel sent them, so the last save is a state that programs really saw.
//!
//! The device stays open in the one process throughout, so a crash at any step still aborts the
//! mount at once.

use std::os::fd::{AsFd, AsRawFd, BorrowedFd, FromRawFd, OwnedFd, RawFd};
use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
use forklog_core::{Error, LeaseId, Result};
use forklog_workspace::Workspace;
use futures::future::OptionFuture;
use rustix::io::{FdFlags, fcntl_setfd};
use serde::{Deserialize, Serialize};

use crate::attach::{Doorbell, FrozenDoorbell, LeaseDir};
use crate::connection::{Connection, Cookies, Lookups, Request};
use crate::context::MountContext;
use crate::fuse::Device;
use crate::git_hook::FrozenGitHook;
use crate::mount::{Mount, blocking, failed};
use crate::pages::{FrozenStalePages, OpenFiles};

/// It also stands for what the kernel was told: the features agreed, and how inodes get their ids.
pub const FROZEN_FORMAT: u8 = 5;
/// The device numbers of `/dev/fuse`.
const FUSE_DEVICE: (u32, u32) = (10, 229);
const FUSE_MAGIC: rustix::fs::FsWord = 0x6573_5546;

#[derive(Serialize, Deserialize)]
struct Frozen {
    device: RawFd,
    lookups: Lookups,
    requests: Vec<Request>,
    cookies: Cookies,
    stale: FrozenStalePages,
    open_files: OpenFiles,
    doorbell: Option<FrozenDoorbell>,
    git_hook: FrozenGitHook,
    /// Spares a successor the top directory, whose mode or lock could keep it out.
    aliases: RawFd,
}

impl Frozen {
    fn encode(&self) -> Bytes {
        postcard::to_extend(self, vec![FROZEN_FORMAT]).expect("a Vec has room").into()
    }

    fn decode(bytes: &[u8]) -> Result<Self> {
        let Some((&FROZEN_FORMAT, rest)) = bytes.split_first() else {
            return Err(Error::invalid("the mount was frozen by an incompatible version"));
        };
        postcard::from_bytes(rest)
            .map_err(|error| Error::corrupt(format!("a frozen mount: {error}")))
    }
}

impl Mount {
    /// `path` is where a successor will look for the mount.
    pub async fn quiesce(self: &Arc<Self>, path: PathBuf) -> Result<()> {
        let this = self.clone();
        blocking(move || this.check_is_mounted(path)).await?;
        self.connection.quiesce().await;
        Ok(())
    }

    pub async fn freeze(&self) -> Result<Bytes> {
        let connection = &self.connection;
        let doorbell = OptionFuture::from(self.doorbell.get().map(Doorbell::freeze)).await;
        self.reader.pause().await;
        let requests =
            connection.freeze().await.ok_or_else(|| Error::fenced("the mount is gone"))?;
        let device = connection.device.as_fd();
        fcntl_setfd(device, FdFlags::empty()).map_err(|errno| failed(errno.into()))?;
        let aliases =
            self.aliases.get().ok_or_else(|| Error::internal("the mount has no aliases"))?;
        let aliases = aliases.for_successor().map_err(failed)?;
        let frozen = Frozen {
            device: device.as_raw_fd(),
            lookups: connection.lookups.lock().clone(),
            requests,
            cookies: connection.cookies.lock().clone(),
            stale: connection.stale.freeze(),
            open_files: connection.open_files.lock().clone(),
            doorbell: doorbell.transpose()?,
            git_hook: connection.git_hook.freeze(),
            aliases: aliases.as_raw_fd(),
        };
        *self.handed_aliases.lock() = Some(aliases);
        Ok(frozen.encode())
    }

    pub fn thaw(&self) {
        let _ = fcntl_setfd(&self.connection.device, FdFlags::CLOEXEC);
        self.handed_aliases.lock().take();
        self.connection.thaw();
        self.reader.resume();
        if let Some(doorbell) = self.doorbell.get() {
            doorbell.thaw();
        }
    }

    /// Flushing the bare directory would succeed, and bring no mapped page. Blocks.
    fn check_is_mounted(&self, path: PathBuf) -> Result<()> {
        let called = path.clone();
        match self.root.call(move |_| Ok(rustix::fs::statfs(called)?.f_type)) {
            Ok(FUSE_MAGIC) => Ok(()),
            _ => Err(Error::invalid(format!("someone else has unmounted {}", path.display()))
                .with_hint("pause its lease, and upgrade again")),
        }
    }

    /// Blocks.
    pub fn adopt(
        context: &Arc<MountContext>,
        lease: LeaseId,
        workspace: Workspace,
        frozen: &[u8],
    ) -> Result<Arc<Self>> {
        let Frozen {
            device,
            lookups,
            requests,
            cookies,
            stale,
            open_files,
            doorbell,
            git_hook,
            aliases,
        } = Frozen::decode(frozen)?;
        let aliases = inherit_path(aliases);
        let (device, self_calls) = (Device(inherit(device)?), context.self_calls.clone());
        let aliases =
            aliases.ok_or_else(|| Error::invalid("the mount came without its aliases"))?;
        let connection = Connection::new(device, self_calls, doorbell.is_some());
        *connection.open_files.lock() = open_files;
        *connection.lookups.lock() = lookups;
        *connection.cookies.lock() = cookies;
        connection.stale.inherit(stale);
        let _ = connection.has_pages.set(());
        connection.git_hook.inherit(git_hook, &workspace);
        let dir = LeaseDir::published(&context.batches, context.next_number(), lease);
        // These go first, since the kernel would repeat an interrupt for one until it was served.
        connection.inherit(workspace, &requests);
        let path = dir.path();
        let link = PathBuf::from(format!("/proc/self/fd/{}", aliases.as_raw_fd()));
        let mount = Self::serve(context, dir, Ok(connection), Some(&link))?;
        if let Some(it) = doorbell {
            let adopted =
                Doorbell::adopt(inherit(it.device)?, it, &mount.connection, &context.self_calls)?;
            mount.doorbell.get_or_init(|| adopted);
        }
        mount.check_is_mounted(path)?;
        Ok(mount)
    }

    /// Root's unmount aborts the mount, and anyone's closing of its device does. Blocks.
    pub fn disown(context: &MountContext, lease: LeaseId, frozen: &[u8]) {
        if let Ok(Frozen { device, doorbell, aliases, .. }) = Frozen::decode(frozen) {
            drop((inherit(device), doorbell.map(|it| inherit(it.device))));
            drop(inherit_path(aliases));
        }
        if let Err(error) =
            LeaseDir::published(&context.batches, context.next_number(), lease).unmount()
        {
            tracing::warn!(%error, "a mount was left behind");
        }
    }
}

/// Takes what [`PrivateFd::for_successor`](crate::self_calls::PrivateFd::for_successor) made.
pub fn inherit_path(fd: RawFd) -> Option<OwnedFd> {
    // SAFETY: neither call takes a pointer, and nothing else in the process holds a descriptor that
    // outlasts `exec`. Marking it keeps it from being inherited twice.
    let fd = unsafe {
        (libc::fcntl(fd, libc::F_GETFD) == 0 && libc::fcntl(fd, libc::F_GETFL) & libc::O_PATH != 0)
            .then(|| OwnedFd::from_raw_fd(fd))?
    };
    fcntl_setfd(&fd, FdFlags::CLOEXEC).ok().map(|()| fd)
}

pub fn inherit(fd: RawFd) -> Result<OwnedFd> {
    // SAFETY: the call takes no pointer, and only fails if the descriptor is not open.
    let is_inherited = unsafe { libc::fcntl(fd, libc::F_GETFD) } == 0;
    // SAFETY: it is open, and nothing else in the process holds a descriptor that outlasts `exec`.
    let stat = is_inherited.then(|| rustix::fs::fstat(unsafe { BorrowedFd::borrow_raw(fd) }));
    let device = stat.and_then(Result::ok).map(|stat| stat.st_rdev);
    if device != Some(rustix::fs::makedev(FUSE_DEVICE.0, FUSE_DEVICE.1)) {
        return Err(Error::invalid(format!("descriptor {fd} is not a frozen mount")));
    }
    // SAFETY: as above. Marking it keeps it from being inherited twice.
    let fd = unsafe { OwnedFd::from_raw_fd(fd) };
    fcntl_setfd(&fd, FdFlags::CLOEXEC).map_err(|errno| failed(errno.into()))?;
    Ok(fd)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn sample() -> Vec<u8> {
        let end = postcard::to_extend(&(FrozenGitHook::default(), 10), vec![0; 7]).unwrap();
        [&[5, 18, 1, 1, 0, 3][..], &[0; 30], &[1, 2, 7, 7], &[5, 1, 1, b'a'], &end].concat()
    }

    #[test]
    fn version_5_is_read_and_others_are_refused() {
        let mut frozen = Frozen::decode(&sample()).unwrap();
        assert_eq!((frozen.device, frozen.encode()), (9, sample().into()));
        assert!(frozen.lookups.remove(33, 3));
        assert_eq!(*frozen.requests[0].0, [7, 7]);
        for version in [4, 6] {
            assert!(Frozen::decode(&[&[version], &sample()[1..]].concat()).is_err());
        }
    }

    #[test]
    fn only_a_fuse_device_is_adopted() {
        assert!([-1, 2, 1 << 20].into_iter().all(|fd| inherit(fd).is_err()));
    }

    proptest! {
        #[test]
        fn damage_is_an_error_or_another_state(at in 0..49usize, junk: Vec<u8>) {
            let mut bytes = sample();
            bytes.splice(at..(at + junk.len()).min(bytes.len()), junk);
            if let Ok(frozen) = Frozen::decode(&bytes) {
                prop_assert_eq!(Frozen::decode(&frozen.encode()).unwrap().encode(), frozen.encode());
            }
        }
    }
}
