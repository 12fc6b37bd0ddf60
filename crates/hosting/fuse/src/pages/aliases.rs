//! Lets self-calls reach any file by its node.
//!
//! A file has an *alias* in a directory that only self-calls can find, and that they hold open. A real
//! directory would not do, since its lock may be held by a call that waits for the self-call, and its
//! mode may keep the host out. Root can also open a node by its handle, which is cheaper.

use std::collections::HashSet;
use std::io;
use std::os::fd::{AsRawFd, BorrowedFd, FromRawFd, OwnedFd};
use std::sync::Arc;

use forklog_core::Result;
use forklog_workspace::Workspace;
use parking_lot::Mutex;
use rustix::fs::{AtFlags, Mode, OFlags, StatxFlags, chownat, openat, statat, statx};
use rustix::io::Errno;
use rustix::thread::gettid;

use crate::connection::{Connection, blank_directory};
use crate::fuse::abi::{self, Args, InHeader, opcode};
use crate::fuse::{Answer, answer_with, entry_out, ino_of};
use crate::mount::{Mount, check_descriptors, failed};
use crate::self_calls::{PrivateFd, open_as_owner};

/// The name of the directory of aliases, in the root. It is too long for a real file.
const ALIASES_NAME: &[u8] = &[b'-'; 256];
/// No real inode's number leads to this id.
pub const ALIASES_NODE: u64 = u64::MAX;
/// The type of the file handles that FUSE makes.
const FILEID_INO64_GEN: i32 = 0x81;
const READING: OFlags = OFlags::RDONLY.union(OFlags::CLOEXEC);
const WRITING: OFlags = OFlags::WRONLY.union(OFlags::CLOEXEC);

/// The names that the directory has just now. Each is a file's number and a thread's.
pub type AliasNames = Arc<Mutex<HashSet<String>>>;

/// What a self-call reaches the files of one mount by.
#[derive(Clone, Copy)]
pub struct Reach<'a> {
    /// The directory of aliases. Until a new mount has that, it is the root and `names` is `None`.
    pub dir: BorrowedFd<'a>,
    names: Option<&'a AliasNames>,
}

/// The kernel's `file_handle`, with what FUSE keeps in one.
#[repr(C)]
struct Handle {
    bytes: u32,
    kind: i32,
    node_high: u32,
    node_low: u32,
    generation: u32,
}

/// Whether the host may open files of the mount that `dir` is in by their handles.
pub fn takes_handles(dir: BorrowedFd<'_>) -> bool {
    open_by_handle(dir, abi::ROOT, READING).is_ok()
}

fn open_by_handle(dir: BorrowedFd<'_>, node: u64, flags: OFlags) -> Result<OwnedFd, Errno> {
    let (node_high, node_low) = ((node >> 32) as u32, node as u32);
    let handle = Handle { bytes: 12, kind: FILEID_INO64_GEN, node_high, node_low, generation: 0 };
    let (dir, flags) = (dir.as_raw_fd(), flags.bits());
    // SAFETY: the call only reads the handle, which is as long as it says.
    let fd = unsafe { libc::syscall(libc::SYS_open_by_handle_at, dir, &raw const handle, flags) };
    if fd < 0 {
        return Err(Errno::from_io_error(&io::Error::last_os_error()).unwrap_or(Errno::IO));
    }
    // SAFETY: the descriptor is new, and nothing else has it.
    Ok(unsafe { OwnedFd::from_raw_fd(fd as i32) })
}

impl Reach<'_> {
    /// Opens a regular file for reading. It is `None` if the kernel has forgotten the file, and so has
    /// none of its pages, and `ACCESS` if its mode keeps the host out.
    pub fn open(self, node: u64, flags: OFlags) -> Result<Option<OwnedFd>, Errno> {
        let flags = READING | flags;
        let opened = match open_by_handle(self.dir, node, flags) {
            Err(Errno::PERM | Errno::NOSYS) => {
                self.by_alias(node, |alias| openat(self.dir, alias, flags, Mode::empty()))
            }
            opened => opened,
        };
        match opened {
            Err(Errno::STALE) => Ok(None),
            opened => opened.map(Some),
        }
    }

    /// Opens a file for a write-back, which any descriptor can ask for. It gets past the mode of one that
    /// is the host's own, at a process's cost. Opening for writing comes last, since watchers hear of it.
    pub fn open_past_mode(self, node: u64) -> Result<Option<OwnedFd>, Errno> {
        let as_owner = |alias: &str| match open_as_owner(self.dir, alias, READING) {
            Some(file) => Ok(file),
            None => openat(self.dir, alias, WRITING, Mode::empty()).or(Err(Errno::ACCESS)),
        };
        match self.open(node, OFlags::empty()) {
            Err(Errno::ACCESS) => self.by_alias(node, as_owner).map(Some),
            opened => opened,
        }
    }

    /// Makes a `chown` that changes nothing. It takes the file's lock, whatever the file's mode.
    pub fn lock(self, node: u64) -> Result<(), Errno> {
        self.by_alias(node, |alias| chownat(self.dir, alias, None, None, AtFlags::SYMLINK_NOFOLLOW))
    }

    /// The size that the kernel takes a file to have. A lookup leaves that alone during a truncation.
    pub fn cached_size(self, node: u64) -> Result<u64, Errno> {
        let flags = AtFlags::SYMLINK_NOFOLLOW | AtFlags::STATX_DONT_SYNC;
        Ok(self.by_alias(node, |alias| statx(self.dir, alias, flags, StatxFlags::SIZE))?.stx_size)
    }

    fn by_alias<T>(
        self,
        node: u64,
        call: impl FnOnce(&str) -> Result<T, Errno>,
    ) -> Result<T, Errno> {
        let names = self.names.ok_or(Errno::ACCESS)?;
        let alias = format!("{}.{}", ino_of(node), gettid().as_raw_pid());
        names.lock().insert(alias.clone());
        let outcome = call(&alias);
        names.lock().remove(&alias);
        // This finds nothing, so the kernel drops the alias, which would keep the file alive.
        let _ = statat(self.dir, &alias, AtFlags::SYMLINK_NOFOLLOW);
        outcome
    }
}

impl Mount {
    /// Makes a self-call. Blocks.
    pub fn reach<T: Send + 'static>(
        &self,
        call: impl FnOnce(Reach<'_>) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let aliases = self.aliases.get();
        let names = aliases.map(|_| self.connection.alias_names.clone());
        aliases.unwrap_or(&self.root).call(move |dir| call(Reach { dir, names: names.as_ref() }))
    }

    /// Opens the directory of aliases in a new mount. Blocks.
    pub fn open_aliases(&self) -> Result<()> {
        self.aliases().and_then(|it| it.call(|_| Ok(check_descriptors()))).map_err(failed)?
    }

    /// Blocks.
    pub(super) fn aliases(&self) -> io::Result<&PrivateFd> {
        if let Some(aliases) = self.aliases.get() {
            return Ok(aliases);
        }
        let open =
            move |root: BorrowedFd<'_>| Ok(openat(root, ALIASES_NAME, READING, Mode::empty())?);
        let opened = self.root.hold(open)?;
        Ok(self.aliases.get_or_init(|| opened))
    }
}

impl Connection {
    /// Answers for the directory of aliases, which is there whatever the mount shows.
    pub fn answer_aliases(&self, header: InHeader, mut args: Args<'_>) -> Option<Answer> {
        let attr = blank_directory();
        match (header.opcode, header.node) {
            (opcode::LOOKUP, abi::ROOT)
                if args.name().ok()? == ALIASES_NAME && self.is_self_call(header) =>
            {
                let attr_valid = u32::MAX.into();
                Some(answer_with(abi::EntryOut {
                    node: ALIASES_NODE,
                    attr_valid,
                    attr,
                    ..Default::default()
                }))
            }
            (opcode::GETATTR, ALIASES_NODE) => {
                Some(answer_with(abi::AttrOut { attr, ..Default::default() }))
            }
            _ => None,
        }
    }

    pub(super) async fn look_up_alias(&self, name: &[u8], files: &Workspace) -> Answer {
        let name = str::from_utf8(name).ok().filter(|it| self.alias_names.lock().contains(*it));
        let ino = name.and_then(|it| it.split_once('.')?.0.parse().ok()).ok_or(Errno::NOENT)?;
        let attr = files.getattr(ino).await?;
        self.lookups.lock().add(ino);
        self.removals.guard_answer(&self.device, attr.ino);
        answer_with(abi::EntryOut { entry_valid: 0, ..entry_out(attr) })
    }
}
