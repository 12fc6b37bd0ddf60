//! Learns when the kernel has finished an `fallocate`, of which FUSE says nothing.
//!
//! The call fires the file's inotify watches after it has zeroed the cached pages, and before it
//! returns. A one-shot watch is therefore there for no longer than the call lasts.

use std::collections::VecDeque;
use std::os::fd::{AsRawFd, BorrowedFd, FromRawFd, IntoRawFd, OwnedFd, RawFd};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};
use std::{fs, io};

use forklog_workspace::{FsResult, HoleWatch};
use parking_lot::Mutex;
use rustix::fs::inotify::{self, CreateFlags, WatchFlags};
use rustix::io::Errno;

use crate::mount::{Mount, blocking, poll_until};
use crate::nodes::node_of;

/// No watch is trusted for longer, so none can hold up a hand-over for good.
const PATIENCE: Duration = Duration::from_secs(10);
/// The kernel's `FILEID_INO64_GEN`, the kind of file handle that FUSE uses.
const HANDLE_KIND: u32 = 0x81;

/// A user may have few inotify instances, so a host makes one, when it first needs it. The
/// descriptor is valid only in a visitor, and closes with their table.
#[derive(Default)]
pub struct Inotify(Mutex<Option<RawFd>>);

struct Watch {
    /// The file that lists its instance's watches. Any thread may read it.
    listing: String,
    number: i32,
    since: Instant,
    has_fired: AtomicBool,
}

/// A mount's watches, for as long as its workspace has them.
#[derive(Default)]
pub struct HoleWatches(Mutex<VecDeque<Weak<Watch>>>);

impl HoleWatches {
    pub async fn all_finished(&self) {
        let watches = Vec::from_iter(self.0.lock().iter().filter_map(Weak::upgrade));
        poll_until(|| !watches.iter().any(|watch| watch.is_unfinished())).await;
    }

    fn add(&self, watch: &Arc<Watch>) {
        let mut watches = self.0.lock();
        let is_over = |it: &mut Weak<Watch>| it.upgrade().is_none_or(|it| it.is_surely_over());
        while watches.pop_front_if(is_over).is_some() {}
        watches.push_back(Arc::downgrade(watch));
    }
}

impl Mount {
    pub async fn watch_hole(self: &Arc<Self>, ino: u64) -> FsResult<Option<Arc<dyn HoleWatch>>> {
        let (this, visiting) = (self.clone(), self.visits.clone().read_owned().await);
        if self.connection.is_frozen() {
            return Ok(None);
        }
        let add = move || {
            let (_visiting, inotify) = (visiting, this.site.inotify.clone());
            this.root.visit(move |root| inotify.watch_once(&open_by_handle(root, ino)?))
        };
        match blocking(add).await {
            Ok((instance, number)) => {
                let listing = format!(
                    "/proc/self/task/{}/fdinfo/{instance}",
                    self.site.visitors.first_thread
                );
                let (since, has_fired) = (Instant::now(), AtomicBool::new(false));
                let watch = Arc::new(Watch { listing, number, since, has_fired });
                self.hole_watches.add(&watch);
                Ok(Some(watch))
            }
            // This host may not open handles.
            Err(error) if error.raw_os_error() == Some(libc::EPERM) => Ok(None),
            Err(error) => {
                tracing::warn!(%error, "refused to punch a hole, for want of an inotify watch");
                Err(Errno::OPNOTSUPP)
            }
        }
    }
}

impl Watch {
    fn is_surely_over(&self) -> bool {
        self.has_fired.load(SeqCst) || self.since.elapsed() > PATIENCE
    }
}

impl HoleWatch for Watch {
    fn is_unfinished(&self) -> bool {
        let line = format!("inotify wd:{:x} ", self.number);
        let exists = !self.is_surely_over()
            && fs::read_to_string(&self.listing).is_ok_and(|watches| watches.contains(&line));
        self.has_fired.fetch_or(!exists, SeqCst);
        exists
    }
}

/// A kernel thread's call, such as a loop device's, may fire none. Those have no program, and nor
/// does a thread that this process cannot see.
pub fn fires_watches(thread: u32) -> bool {
    let program = fs::read_link(format!("/proc/{thread}/exe"));
    !program.is_err_and(|error| error.kind() == io::ErrorKind::NotFound)
}

impl Inotify {
    /// Gives the instance, and the watch's number in it.
    fn watch_once(&self, file: &OwnedFd) -> io::Result<(RawFd, i32)> {
        let instance = self.instance()?;
        // SAFETY: this is a visitor, and none of them closes it.
        let fd = unsafe { BorrowedFd::borrow_raw(instance) };
        // The events themselves are of no use, and would pile up.
        let _ = rustix::io::read(fd, &mut [0; 1024]);
        let path = format!("/proc/thread-self/fd/{}", file.as_raw_fd());
        let number = inotify::add_watch(fd, path, WatchFlags::MODIFY | WatchFlags::ONESHOT)?;
        Ok((instance, number))
    }

    fn instance(&self) -> io::Result<RawFd> {
        match &mut *self.0.lock() {
            Some(instance) => Ok(*instance),
            none => {
                let instance = inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK)?;
                Ok(*none.insert(instance.into_raw_fd()))
            }
        }
    }
}

/// Takes no lock of an inode, which the call that is waiting for us holds. A path's lookups could,
/// and so would closing anything but an `O_PATH` descriptor.
fn open_by_handle(root: BorrowedFd<'_>, ino: u64) -> io::Result<OwnedFd> {
    let (node, generation) = (node_of(ino), 0);
    // A `struct file_handle`, which starts with the length of what follows its kind.
    let handle = [12, HANDLE_KIND, (node >> 32) as u32, node as u32, generation];
    let flags = libc::O_PATH | libc::O_CLOEXEC;
    // SAFETY: the handle is as long as it says, and a descriptor that the call returns is new.
    unsafe {
        match libc::syscall(libc::SYS_open_by_handle_at, root.as_raw_fd(), &handle, flags) {
            -1 => Err(io::Error::last_os_error()),
            fd => Ok(OwnedFd::from_raw_fd(fd as RawFd)),
        }
    }
}
