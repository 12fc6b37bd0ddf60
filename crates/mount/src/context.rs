//! What all the mounts of a host share.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, OnceLock};

use forklog_core::{Error, LeaseId, Result};
use rustix::io::Errno;

use crate::attach::clear_mounts;
use crate::fuse::abi::ROOT;
use crate::mount::{Mount, failed};
use crate::pages::{queue_limit, write_back};
use crate::priority::start_minder;
use crate::self_calls::SelfCalls;

/// The ways to mount, of which each kernel lets at most some hear `syncfs`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    Plain,
    /// It stands on a loop device, so only root can make one.
    Block,
    /// Its loop device also tells it of the call, which the kernel need not pass on.
    Doorbell,
}

impl Kind {
    /// The cheapest comes first.
    pub const ALL: [Self; 3] = [Self::Plain, Self::Block, Self::Doorbell];
}

pub struct MountContext {
    pub dir: PathBuf,
    /// Empty if no kind of mount that this user can make hears `syncfs`.
    hears_syncfs: OnceLock<Kind>,
    pub self_calls: SelfCalls,
    /// How many background requests the kernel may queue for each mount.
    pub queue_limit: u16,
    mounts_made: AtomicU64,
}

impl MountContext {
    /// Clears every mount in `dir` but those of the leases to `keep`, and takes the first of
    /// `kinds` that hears `syncfs`. Blocks.
    pub fn start(
        dir: &Path,
        keep: &[LeaseId],
        kinds: &[Kind],
        queue_limit: u16,
    ) -> Result<Arc<Self>> {
        let dir =
            std::fs::create_dir_all(dir).and_then(|()| dir.canonicalize()).map_err(|error| {
                Error::invalid(format!("cannot keep mounts in {}: {error}", dir.display()))
            })?;
        clear_mounts(&dir, keep)?;
        start_minder();
        let context = Arc::new(Self {
            dir,
            hears_syncfs: OnceLock::new(),
            self_calls: SelfCalls::start().map_err(failed)?,
            queue_limit,
            mounts_made: AtomicU64::default(),
        });
        for &kind in kinds {
            match context.try_syncfs(kind) {
                Ok(true) => {
                    context.hears_syncfs.get_or_init(|| kind);
                    break;
                }
                Ok(false) => {}
                Err(error) if kind == Kind::Plain => return Err(error),
                Err(error) => tracing::debug!(%error, "cannot mount on a loop device"),
            }
        }
        Ok(context)
    }

    pub fn kind(&self) -> Kind {
        self.hears_syncfs.get().copied().unwrap_or(Kind::Plain)
    }

    pub fn saves_on_syncfs(&self) -> bool {
        self.hears_syncfs.get().is_some()
    }

    pub fn next_number(&self) -> u64 {
        self.mounts_made.fetch_add(1, SeqCst)
    }

    /// A mount that shows nothing fails a `syncfs` that reaches it. A version number would be only
    /// a guess, since distributions carry features back.
    fn try_syncfs(self: &Arc<Self>, kind: Kind) -> Result<bool> {
        let mount = Mount::of_kind(self, kind)?;
        let outcome = mount.root.call(|root| {
            // A self-call's own call would be taken for a flush, and succeed.
            let called =
                std::thread::scope(|scope| scope.spawn(|| rustix::fs::syncfs(root)).join());
            called.map_err(|_| io::Error::other("a thread panicked"))
        });
        let is_heard = match mount.doorbell.get() {
            Some(doorbell) => doorbell.has_rung(),
            None => outcome.map_err(failed)? == Err(Errno::IO),
        };
        // Flushes then have to open files by their handles, which a container may forbid even to root.
        Ok(is_heard && mount.root.call(|root| write_back(root, ROOT)).is_ok())
    }
}

/// Whether `syncfs` would save the mounts of a host that this user ran. It tries, in the empty
/// directory `scratch`, and must be called in a Tokio runtime.
pub fn would_save_on_syncfs(scratch: &Path) -> Result<bool> {
    Ok(MountContext::start(scratch, &[], &Kind::ALL, queue_limit())?.saves_on_syncfs())
}
