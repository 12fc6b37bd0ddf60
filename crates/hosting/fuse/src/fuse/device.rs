//! One open `/dev/fuse`: requests come out of it, and answers and notices go in.

use std::io::IoSlice;
use std::ops::{Deref, DerefMut};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::time::Duration;

use bytes::Bytes;
use forklog_core::{Error, Result};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::OFlags;
use rustix::io::Errno;
use rustix::mm::{Advice, madvise};
use zerocopy::{Immutable, IntoBytes};

use super::abi::{self, Args, InHeader, feature, notice, opcode};
use super::nodes::node_of;

/// Caps one read or write. The kernel allows no more by default.
const TRANSFER_BYTES_MAX: usize = 1 << 20;
/// The kernel refuses to put any request in a buffer that the largest write would not fit.
pub const REQUEST_BYTES_MAX: usize = TRANSFER_BYTES_MAX + 4096;
/// Keeps an answer well within the number of pieces that one `writev` takes.
const PIECES_MAX: usize = 256;

/// Without these the kernel would send messages that a mount does not answer.
const FEATURES_NEEDED: u64 = feature::DO_READDIRPLUS
    | feature::NO_OPEN_SUPPORT
    | feature::NO_OPENDIR_SUPPORT
    | feature::HANDLE_KILLPRIV_V2
    | feature::POSIX_ACL
    | feature::DONT_MASK
    | feature::SETXATTR_EXT;
/// Leaves out the write-back cache, which reorders writes between files, and locks, which the
/// kernel then keeps by itself.
const FEATURES_WANTED: u64 = FEATURES_NEEDED
    | feature::ASYNC_READ
    | feature::BIG_WRITES
    | feature::PARALLEL_DIROPS
    | feature::MAX_PAGES
    | feature::CACHE_SYMLINKS
    | feature::EXPLICIT_INVAL_DATA
    | feature::INIT_EXT
    | feature::HAS_SYNCFS;

/// The body of an answer, in pieces.
pub type Answer = Result<Vec<Bytes>, Errno>;

pub fn answer_with(message: impl IntoBytes + Immutable) -> Answer {
    Ok(vec![Bytes::copy_from_slice(message.as_bytes())])
}

/// Room for any request. Its pages take memory only once a request has reached them.
pub struct RequestBuffer(Box<[u8]>);

impl Default for RequestBuffer {
    fn default() -> Self {
        let mut buffer = Self(vec![0; REQUEST_BYTES_MAX].into());
        buffer.release_pages();
        buffer
    }
}

impl RequestBuffer {
    pub fn release_pages(&mut self) {
        let page = rustix::param::page_size();
        let skipped = self.0.as_ptr().align_offset(page);
        let pages = &mut self.0[skipped..];
        let len = pages.len() / page * page;
        // SAFETY: the pages lie wholly within the buffer, and only become zeroes.
        let _ = unsafe { madvise(pages.as_mut_ptr().cast(), len, Advice::LinuxDontNeed) };
    }
}

impl Deref for RequestBuffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.0
    }
}

impl DerefMut for RequestBuffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.0
    }
}

pub struct Device(pub OwnedFd);

impl AsFd for Device {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

impl Device {
    /// Agrees on features with the kernel, whose first request to a new mount asks for that. It
    /// may then queue `queue_limit` background requests.
    pub fn greet(fd: OwnedFd, queue_limit: u16) -> Result<Self> {
        let device = Self(fd);
        let failed = |errno| Error::internal(format!("the FUSE handshake failed: {errno}"));
        let mut buffer = vec![0; 8192];
        let (header, mut args) = device.receive(&mut buffer).map_err(failed)?;
        let init: abi::InitIn = args.take().map_err(failed)?;
        let mut offered = u64::from(init.flags);
        if offered & feature::INIT_EXT != 0 {
            offered |= u64::from(args.take::<u32>().map_err(failed)?) << 32;
        }
        let usable = (header.opcode, init.major) == (opcode::INIT, abi::MAJOR)
            && init.minor >= abi::MINOR_MIN
            && offered & FEATURES_NEEDED == FEATURES_NEEDED;
        if !usable {
            let message = format!("this kernel's FUSE {}.{} is too old", init.major, init.minor);
            return Err(Error::invalid(message).with_hint("use Linux 5.15 or later"));
        }
        let agreed = offered & FEATURES_WANTED;
        let terms = abi::InitOut {
            major: abi::MAJOR,
            minor: abi::MINOR.min(init.minor),
            max_readahead: init.max_readahead,
            flags: agreed as u32,
            flags2: (agreed >> 32) as u32,
            max_background: queue_limit,
            congestion_threshold: queue_limit,
            max_write: TRANSFER_BYTES_MAX as u32,
            max_pages: (TRANSFER_BYTES_MAX / 4096) as u16,
            time_gran: 1,
            ..Default::default()
        };
        device.send(0, header.unique, &[terms.as_bytes()]).map_err(failed)?;
        device.set_blocking(false);
        Ok(device)
    }

    /// Sets whether [`Self::receive`] sleeps until there is a request.
    pub fn set_blocking(&self, blocks: bool) {
        let flags = if blocks { OFlags::empty() } else { OFlags::NONBLOCK };
        rustix::fs::fcntl_setfl(self, flags).expect("any open file takes this flag");
    }

    /// Whether there is a request, or the mount is gone, within `timeout`.
    pub fn await_request(&self, timeout: Duration) -> bool {
        let timeout = Timespec::try_from(timeout).ok();
        poll(&mut [PollFd::new(self, PollFlags::IN)], timeout.as_ref()).is_ok_and(|ready| ready > 0)
    }

    /// Whether the kernel has ended the connection, and so fails every call by itself.
    pub fn is_aborted(&self) -> bool {
        let mut polled = [PollFd::new(self, PollFlags::empty())];
        poll(&mut polled, Some(&Timespec::default())) == Ok(1)
    }

    /// `AGAIN` if no request waits, and `NODEV` once the mount is gone.
    pub fn receive<'a>(&self, buffer: &'a mut [u8]) -> Result<(InHeader, Args<'a>), Errno> {
        let len = rustix::io::retry_on_intr(|| rustix::io::read(self, &mut *buffer))?;
        let mut args = Args(&buffer[..len]);
        Ok((args.take()?, args))
    }

    pub fn answer(&self, unique: u64, answer: Answer) {
        let sent = match answer {
            Ok(pieces) if pieces.len() > PIECES_MAX => self.send(0, unique, &[pieces.concat()]),
            Ok(pieces) => self.send(0, unique, &pieces),
            Err(errno) => self.send::<Bytes>(-errno.raw_os_error(), unique, &[]),
        };
        match sent {
            // The mount was aborted meanwhile.
            Ok(()) | Err(Errno::NOENT | Errno::NODEV) => {}
            Err(errno) => tracing::error!(%errno, "the kernel refused an answer"),
        }
    }

    /// Drops a directory's attributes and listing. A file's pages can keep this notice waiting for
    /// us, so they are left to `invalidate_pages`.
    pub fn invalidate_directory(&self, ino: u64) -> Result<(), Errno> {
        let inode = abi::InvalInode { node: node_of(ino), offset: 0, len: 0 };
        self.notify(notice::INVAL_INODE, &[inode.as_bytes()])
    }

    /// Has the kernel ask for an inode's attributes again, and ignore those that are on their way.
    pub fn invalidate_attributes(&self, ino: u64) -> Result<(), Errno> {
        let inode = abi::InvalInode { node: node_of(ino), offset: -1, len: 0 };
        self.notify(notice::INVAL_INODE, &[inode.as_bytes()])
    }

    /// Drops every name at once. Kernels before 6.16 cannot, and keep them.
    pub fn invalidate_all_entries(&self) {
        let _ = self.notify(notice::INC_EPOCH, &[]);
    }

    fn notify(&self, notice: i32, pieces: &[&[u8]]) -> Result<(), Errno> {
        match self.send(notice, 0, pieces) {
            // The kernel remembered nothing of it.
            Err(Errno::NOENT) => Ok(()),
            sent => sent,
        }
    }

    fn send<T: AsRef<[u8]>>(&self, error: i32, unique: u64, pieces: &[T]) -> Result<(), Errno> {
        let body: usize = pieces.iter().map(|piece| piece.as_ref().len()).sum();
        let len = (size_of::<abi::OutHeader>() + body) as u32;
        let header = abi::OutHeader { len, error, unique };
        let mut slices = Vec::with_capacity(1 + pieces.len());
        slices.push(IoSlice::new(header.as_bytes()));
        slices.extend(pieces.iter().map(|piece| IoSlice::new(piece.as_ref())));
        rustix::io::writev(self, &slices).map(drop)
    }
}
