//! The shim's ends of a command's pipes.
//!
//! A process that waits in `splice` or `sendfile` holds its pipe's lock in the kernel. Every call on that
//! pipe but `poll` then sleeps, even a `close` or one that is not to block. So those calls are made on
//! other threads, one at a time for each end, and never on the one that keeps the time limits.

use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::Arc;
use std::time::Duration;

use rustix::buffer::spare_capacity;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::{Errno, ioctl_fionbio, ioctl_fionread};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::task::{JoinHandle, spawn_blocking};
use tokio::time::timeout;

/// A call that has begun, and has not returned after this many looks, waits for the pipe's lock. Looks
/// are counted, and not time, so that a frozen machine loses no output.
const LOOKS_MAX: u32 = 20;
const LOOK_INTERVAL: Duration = Duration::from_millis(100);

/// One end of a pipe, which is closed on another thread.
struct End(Option<AsyncFd<OwnedFd>>);

impl End {
    fn new(end: OwnedFd, interest: Interest) -> io::Result<Arc<Self>> {
        ioctl_fionbio(&end, true)?;
        // SAFETY: an `OwnedFd` stays open and the same for as long as it is owned.
        let end = unsafe { AsyncFd::register_with_interest(end, interest) }?;
        Ok(Arc::new(Self(Some(end))))
    }

    fn polled(&self) -> &AsyncFd<OwnedFd> {
        self.0.as_ref().expect("only a drop takes it")
    }

    fn events(&self, wanted: PollFlags) -> PollFlags {
        let mut polled = [PollFd::new(self, wanted)];
        let _ = poll(&mut polled, Some(&Timespec::default()));
        polled[0].revents()
    }

    /// Waits for `wanted`, or for the other end to close.
    async fn ready(&self, interest: Interest, wanted: PollFlags) -> io::Result<PollFlags> {
        let look = |_: &OwnedFd| match self.events(wanted) {
            events if events.is_empty() => Err(io::ErrorKind::WouldBlock.into()),
            events => Ok(events),
        };
        self.polled().async_io(interest, look).await
    }
}

impl AsFd for End {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.polled().get_ref().as_fd()
    }
}

impl Drop for End {
    fn drop(&mut self) {
        let end = self.0.take().map(AsyncFd::into_inner);
        spawn_blocking(move || drop(end));
    }
}

/// A call on a pipe, on another thread.
struct Call<T> {
    task: JoinHandle<T>,
    begun: Arc<tokio::sync::SetOnce<()>>,
}

impl<T: Send + 'static> Call<T> {
    fn start(work: impl FnOnce() -> T + Send + 'static) -> Self {
        let begun = Arc::new(tokio::sync::SetOnce::new());
        let begin = begun.clone();
        let task = spawn_blocking(move || {
            let _ = begin.set(());
            work()
        });
        Self { task, begun }
    }

    /// `None` if a process keeps the pipe locked.
    async fn unless_locked(&mut self) -> Option<T> {
        self.begun.wait().await;
        unless_locked(&mut self.task).await?.ok()
    }
}

async fn unless_locked<T>(work: impl Future<Output = T>) -> Option<T> {
    let mut work = std::pin::pin!(work);
    for _ in 0..LOOKS_MAX {
        if let Ok(done) = timeout(LOOK_INTERVAL, &mut work).await {
            return Some(done);
        }
    }
    None
}

/// The end from which a command's output is read.
pub struct Reader {
    end: Arc<End>,
    /// A read whose future was dropped. The next one takes its bytes.
    unfinished: Option<Call<Vec<u8>>>,
    /// What has left the pipe, and nobody has had room for yet.
    rest: Vec<u8>,
}

impl Reader {
    pub fn new(end: OwnedFd) -> io::Result<Self> {
        Ok(Self { end: End::new(end, Interest::READABLE)?, unfinished: None, rest: Vec::new() })
    }

    pub fn has_writer(&self) -> bool {
        !self.end.events(PollFlags::empty()).contains(PollFlags::HUP)
    }

    /// Takes up to `len` bytes, or `None` at the end. Dropping the future loses nothing.
    pub async fn read(&mut self, len: usize) -> Option<Vec<u8>> {
        if self.rest.is_empty() {
            if self.unfinished.is_none() {
                let events = self.end.ready(Interest::READABLE, PollFlags::IN).await.ok()?;
                self.unfinished = events.contains(PollFlags::IN).then(|| self.start_read());
            }
            let data = (&mut self.unfinished.as_mut()?.task).await;
            self.unfinished = None;
            self.rest = data.ok()?;
        }
        let later = self.rest.split_off(len.min(self.rest.len()));
        Some(std::mem::replace(&mut self.rest, later))
    }

    /// Takes what is in the pipe now, since a background process may go on filling it for ever. Also
    /// returns whether one keeps it locked, so that some was left.
    pub async fn drain(&mut self) -> (Vec<u8>, bool) {
        let mut data = std::mem::take(&mut self.rest);
        for is_last in [false, true] {
            if is_last && self.end.events(PollFlags::IN).contains(PollFlags::IN) {
                self.unfinished = Some(self.start_read());
            }
            if let Some(read) = &mut self.unfinished {
                let Some(more) = read.unless_locked().await else { return (data, true) };
                data.extend(more);
                self.unfinished = None;
            }
        }
        (data, false)
    }

    /// Takes all that the pipe holds. A writer that sets `O_DIRECT` makes packets, of which a read takes
    /// one at most, and drops whatever it has no room for.
    fn start_read(&self) -> Call<Vec<u8>> {
        let end = self.end.clone();
        Call::start(move || {
            let mut data = Vec::with_capacity(ioctl_fionread(&end).unwrap_or(0) as usize);
            while data.len() < data.capacity()
                && rustix::io::read(&end, spare_capacity(&mut data)).is_ok_and(|len| len > 0)
            {
            }
            data
        })
    }
}

/// The end to which a command's input is written. Dropping it ends the input.
pub struct Writer(Arc<End>);

impl Writer {
    pub fn new(end: OwnedFd) -> io::Result<Self> {
        End::new(end, Interest::WRITABLE).map(Self)
    }

    /// Waits for room, and returns how much of `data` the pipe took, which may be nothing.
    pub async fn write(&self, data: Vec<u8>) -> io::Result<usize> {
        let end = self.0.clone();
        end.ready(Interest::WRITABLE, PollFlags::OUT).await?;
        let write = move || match rustix::io::write(&end, &data) {
            Err(Errno::AGAIN) => Ok(0),
            written => written,
        };
        Ok(spawn_blocking(write).await??)
    }
}
