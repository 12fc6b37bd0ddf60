//! Gives git its hook in an overlay, whose lookups do not come to the lease's own mount.
//!
//! In each `.git` of the shared lower, the hook's file is a symlink that no listing shows. It leads to the
//! lease's own mount, which the container has at [`CONTROL_PATH`], and which has no other files.

use std::io;
use std::os::fd::BorrowedFd;
use std::os::unix::ffi::OsStrExt;
use std::sync::Arc;

use forklog_git::HOOK_FILE;
use forklog_git_hook::{Repository, Settings, Upper};
use forklog_tree::{Ino, Tree};
use parking_lot::Mutex;
use rustix::fs::{Dev, Mode, OFlags, fstat, openat};
use rustix::io::Errno;
use tokio::sync::OwnedMutexGuard;

use super::caller::{Caller, Top};
use super::{Call, OptionalLocks, Outcome, Shown, entry_of};
use crate::connection::Connection;
use crate::fuse::Answer;
use crate::fuse::abi::{InHeader, opcode};
use crate::layers::{Layers, number_in_tree};
use crate::mount::blocking;
use crate::self_calls::with_own_descriptors;

/// Where a container that works in an overlay has its lease's own mount.
pub const CONTROL_PATH: &str = "/dev/.forklog";

/// What the hook needs of one lease's overlay.
pub struct OverlayHook {
    layers: Arc<Layers>,
    upper: Arc<Upper>,
    /// The overlay's, once a shim has mounted it.
    device: Mutex<Option<Dev>>,
}

/// Where the symlink leads in the `.git` that has this inode number. The number tells the mount whose
/// settings are being read, which need not be those of the caller's working directory.
pub fn link_target(number: u32) -> String {
    format!("{CONTROL_PATH}/{HOOK_FILE}@{number}")
}

/// Answers a request that would show or change the files of a lease that is on an overlay. The mount
/// would have them as they were at the last cut, and a change there would not reach the overlay.
pub fn hide_files(header: InHeader) -> Option<Answer> {
    match header.opcode {
        opcode::READDIRPLUS => Some(Ok(Vec::new())),
        opcode::LOOKUP => Some(Err(Errno::NOENT)),
        opcode::SETATTR
        | opcode::SETXATTR
        | opcode::REMOVEXATTR
        | opcode::CREATE
        | opcode::TMPFILE
        | opcode::MKNOD
        | opcode::MKDIR
        | opcode::SYMLINK => Some(Err(Errno::ROFS)),
        _ => None,
    }
}

impl OverlayHook {
    /// Has the lease's own mount, `control`, answer for the overlay whose upper layer is on `disk`.
    pub fn new(
        control: &Connection,
        layers: Arc<Layers>,
        disk: BorrowedFd<'_>,
    ) -> io::Result<Arc<Self>> {
        fn apart(upper: BorrowedFd<'_>, work: &mut (dyn FnMut() + Send)) -> io::Result<()> {
            with_own_descriptors(&[upper], || {
                work();
                Ok(())
            })
        }
        let upper = openat(disk, "upper", OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?;
        let (upper, device) = (Upper::new(upper, apart), Mutex::default());
        let this = Arc::new(Self { layers, upper, device });
        let _ = control.git_hook.overlay.set(Arc::downgrade(&this));
        Ok(this)
    }

    /// Blocks.
    pub fn note_mounted(&self, overlay: BorrowedFd<'_>) -> io::Result<()> {
        let device = with_own_descriptors(&[overlay], || Ok(fstat(overlay)?.st_dev))?;
        *self.device.lock() = Some(device);
        Ok(())
    }

    /// Call it before a cut, and hold the guard until the upper has been read.
    pub async fn prepare_cut(&self) -> OwnedMutexGuard<()> {
        self.upper.mend_indexes().await
    }

    pub(super) fn optional_locks(&self) -> &OptionalLocks {
        self.layers.optional_locks()
    }

    /// The repository at whose top the caller works, with its work tree and the number of its `.git`.
    async fn repository_of(&self, caller: Caller) -> Option<(Repository<'_>, Top, u32)> {
        let (device, lower) = ((*self.device.lock())?, self.layers.files());
        let look = move || Some((caller.working_directory()?, caller.number_on(device)?));
        let (path, number) = blocking(look).await?;
        let path = path.as_os_str().as_bytes();
        let find = |files: forklog_workspace::LiveFiles| async move {
            git_dir_at(files.tree(), path, number_in_tree(number)).await
        };
        let (git_dir, git_number) = lower.inspect(find).await.ok()??;
        let repository = Repository::in_overlay(&self.upper, lower, git_dir, path).await?;
        Some((repository, Top { number, overlay: Some(device) }, git_number as u32))
    }
}

/// The `.git` of the directory at `path` and its number, if that directory has this `number`.
async fn git_dir_at(
    tree: &Tree,
    path: &[u8],
    number: u64,
) -> forklog_core::Result<Option<(Ino, u64)>> {
    let number_of = async |ino| Ok(tree.named_inode(ino).await?.shown_number(ino));
    let Some(top) = tree.resolve(path).await? else { return Ok(None) };
    match tree.lookup(top.ino, b".git").await? {
        Some(git_dir) if number_of(top.ino).await? == number => {
            number_of(git_dir.ino).await.map(|number| Some((git_dir.ino, number)))
        }
        _ => Ok(None),
    }
}

impl Call {
    pub(super) async fn look_up_for_overlay(self) -> Outcome {
        let hook = self.overlay();
        Outcome::Answer(match &self.name[HOOK_FILE.len()..] {
            [b'@', number @ ..] => {
                let settings = self.settings_in(hook.as_deref(), number).await;
                entry_of(settings.unwrap_or(Settings::Plain), Shown::InOverlay)
            }
            [b',', question @ ..] => self.ask_in(hook.as_deref(), question).await,
            _ => Err(Errno::NOENT),
        })
    }

    async fn settings_in(&self, hook: Option<&OverlayHook>, number: &[u8]) -> Option<Settings> {
        self.is_git().await?.then_some(())?;
        let caller = Caller(self.header.thread);
        let (repository, top, git_number) = hook?.repository_of(caller).await?;
        (git_number.to_string().as_bytes() == number).then_some(())?;
        let git = blocking(move || caller.as_git_in(top)).await?;
        Some(self.hook().settings(&repository, &git).await.ok()?.0)
    }

    async fn ask_in(&self, hook: Option<&OverlayHook>, question: &[u8]) -> Answer {
        let found = hook.ok_or(Errno::NOENT)?.repository_of(Caller(self.header.thread)).await;
        let (repository, top, _) = found.ok_or(Errno::NOENT)?;
        self.ask(&repository, top, question).await
    }
}
