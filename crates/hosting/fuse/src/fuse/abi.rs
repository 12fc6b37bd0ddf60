//! The messages of the kernel's FUSE protocol that a mount uses, laid out as in `<linux/fuse.h>`.

use std::ops::Range;

use rustix::io::Errno;
use zerocopy::{FromBytes, Immutable, IntoBytes};

pub const MAJOR: u32 = 7;
/// Linux 5.15 speaks this version.
pub const MINOR_MIN: u32 = 34;
/// The first version that can pass `syncfs` on to a plain FUSE daemon.
pub const MINOR: u32 = 47;

pub const ROOT: u64 = 1;

pub mod opcode {
    pub const LOOKUP: u32 = 1;
    pub const FORGET: u32 = 2;
    pub const GETATTR: u32 = 3;
    pub const SETATTR: u32 = 4;
    pub const READLINK: u32 = 5;
    pub const SYMLINK: u32 = 6;
    pub const MKNOD: u32 = 8;
    pub const MKDIR: u32 = 9;
    pub const UNLINK: u32 = 10;
    pub const RMDIR: u32 = 11;
    pub const RENAME: u32 = 12;
    pub const LINK: u32 = 13;
    pub const OPEN: u32 = 14;
    pub const READ: u32 = 15;
    pub const WRITE: u32 = 16;
    pub const STATFS: u32 = 17;
    pub const RELEASE: u32 = 18;
    pub const FSYNC: u32 = 20;
    pub const SETXATTR: u32 = 21;
    pub const GETXATTR: u32 = 22;
    pub const LISTXATTR: u32 = 23;
    pub const REMOVEXATTR: u32 = 24;
    pub const FLUSH: u32 = 25;
    pub const INIT: u32 = 26;
    pub const OPENDIR: u32 = 27;
    pub const FSYNCDIR: u32 = 30;
    pub const CREATE: u32 = 35;
    pub const INTERRUPT: u32 = 36;
    pub const IOCTL: u32 = 39;
    pub const BATCH_FORGET: u32 = 42;
    pub const FALLOCATE: u32 = 43;
    pub const READDIRPLUS: u32 = 44;
    pub const RENAME2: u32 = 45;
    pub const LSEEK: u32 = 46;
    pub const SYNCFS: u32 = 50;
    pub const TMPFILE: u32 = 51;
    pub const STATX: u32 = 52;
}

pub mod feature {
    pub const ASYNC_READ: u64 = 1 << 0;
    pub const BIG_WRITES: u64 = 1 << 5;
    pub const DONT_MASK: u64 = 1 << 6;
    pub const DO_READDIRPLUS: u64 = 1 << 13;
    pub const NO_OPEN_SUPPORT: u64 = 1 << 17;
    pub const PARALLEL_DIROPS: u64 = 1 << 18;
    pub const POSIX_ACL: u64 = 1 << 20;
    pub const MAX_PAGES: u64 = 1 << 22;
    pub const CACHE_SYMLINKS: u64 = 1 << 23;
    pub const NO_OPENDIR_SUPPORT: u64 = 1 << 24;
    pub const EXPLICIT_INVAL_DATA: u64 = 1 << 25;
    pub const HANDLE_KILLPRIV_V2: u64 = 1 << 28;
    pub const SETXATTR_EXT: u64 = 1 << 29;
    pub const INIT_EXT: u64 = 1 << 30;
    pub const HAS_SYNCFS: u64 = 1 << 44;
}

/// Which fields of a [`SetattrIn`] count.
pub mod set {
    pub const MODE: u32 = 1 << 0;
    pub const UID: u32 = 1 << 1;
    pub const GID: u32 = 1 << 2;
    pub const SIZE: u32 = 1 << 3;
    pub const ATIME: u32 = 1 << 4;
    pub const MTIME: u32 = 1 << 5;
    pub const ATIME_NOW: u32 = 1 << 7;
    pub const MTIME_NOW: u32 = 1 << 8;
    pub const KILL_SUIDGID: u32 = 1 << 11;
}

pub mod notice {
    pub const INVAL_INODE: i32 = 2;
    pub const INC_EPOCH: i32 = 8;
}

pub const FOPEN_KEEP_CACHE: u32 = 1 << 1;
pub const FOPEN_NOFLUSH: u32 = 1 << 5;
const WRITE_CACHE: u32 = 1 << 0;
const WRITE_LOCKOWNER: u32 = 1 << 1;
pub const WRITE_KILL_SUIDGID: u32 = 1 << 2;
/// The caller who sets an access control list is not in the file's group.
pub const SETXATTR_ACL_KILL_SGID: u32 = 1 << 0;

macro_rules! messages {
    ($($(#[$doc:meta])* $name:ident { $($field:ident: $type:ty),* $(,)? })*) => {$(
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, FromBytes, IntoBytes, Immutable)]
        #[repr(C)]
        pub struct $name { $(pub $field: $type),* }
    )*};
}

messages! {
    InHeader {
        len: u32, opcode: u32, unique: u64, node: u64, uid: u32, gid: u32, thread: u32, padding: u32,
    }
    /// With a `unique` of 0 it starts a notice, and `error` says which.
    OutHeader { len: u32, error: i32, unique: u64 }

    /// `flags2` follows if `INIT_EXT` is set.
    InitIn { major: u32, minor: u32, max_readahead: u32, flags: u32 }
    InitOut {
        major: u32, minor: u32, max_readahead: u32, flags: u32,
        max_background: u16, congestion_threshold: u16, max_write: u32, time_gran: u32,
        max_pages: u16, map_alignment: u16, flags2: u32, unused: [u32; 7],
    }

    Attr {
        ino: u64, size: u64, blocks: u64, atime: i64, mtime: i64, ctime: i64,
        atime_nanos: u32, mtime_nanos: u32, ctime_nanos: u32,
        mode: u32, nlink: u32, uid: u32, gid: u32, rdev: u32, blksize: u32, flags: u32,
    }
    AttrOut { valid: u64, valid_nanos: u32, padding: u32, attr: Attr }
    Time { seconds: i64, nanos: u32, padding: u32 }
    Statx {
        mask: u32, blksize: u32, attributes: u64, nlink: u32, uid: u32, gid: u32,
        mode: u16, padding: u16, ino: u64, size: u64, blocks: u64, attributes_mask: u64,
        atime: Time, btime: Time, ctime: Time, mtime: Time,
        rdev_major: u32, rdev_minor: u32, dev_major: u32, dev_minor: u32, spare: [u64; 14],
    }
    StatxOut { valid: u64, valid_nanos: u32, flags: u32, spare: [u64; 2], stat: Statx }
    /// A `node` of 0 says that there is no such name.
    EntryOut {
        node: u64, generation: u64, entry_valid: u64, attr_valid: u64,
        entry_valid_nanos: u32, attr_valid_nanos: u32, attr: Attr,
    }
    /// The name follows, padded to 8 bytes.
    DirentPlus { entry: EntryOut, ino: u64, cookie: u64, name_len: u32, kind: u32 }

    BatchForgetIn { count: u32, padding: u32 }
    ForgetOne { node: u64, lookups: u64 }
    SetattrIn {
        valid: u32, padding: u32, handle: u64, size: u64, lock_owner: u64,
        atime: i64, mtime: i64, ctime: i64, atime_nanos: u32, mtime_nanos: u32, ctime_nanos: u32,
        mode: u32, unused4: u32, uid: u32, gid: u32, unused5: u32,
    }
    MknodIn { mode: u32, rdev: u32, umask: u32, padding: u32 }
    MkdirIn { mode: u32, umask: u32 }
    CreateIn { flags: u32, mode: u32, umask: u32, open_flags: u32 }
    OpenIn { flags: u32, open_flags: u32 }
    ReleaseIn { handle: u64, flags: u32, release_flags: u32 }
    OpenOut { handle: u64, flags: u32, padding: u32 }
    Rename2In { new_dir: u64, flags: u32, padding: u32 }
    /// Starts a read, a write or a listing.
    TransferIn {
        handle: u64, offset: u64, size: u32, flags: u32, lock_owner: u64, open_flags: u32,
        padding: u32,
    }
    /// Answers a write, or a question about the size of extended attributes, and asks that too.
    Size { size: u32, padding: u32 }
    SetxattrIn { size: u32, flags: u32, acl_flags: u32, padding: u32 }
    FallocateIn { handle: u64, offset: u64, len: u64, mode: u32, padding: u32 }
    LseekIn { handle: u64, offset: u64, whence: i32, padding: u32 }
    StatfsOut {
        blocks: u64, blocks_free: u64, blocks_available: u64, files: u64, files_free: u64,
        block_size: u32, name_max: u32, fragment_size: u32, padding: u32, spare: [u32; 6],
    }

    /// A negative `offset` spares the pages, and a `len` of 0 reaches the end.
    InvalInode { node: u64, offset: i64, len: i64 }
}

// The sizes that the kernel's header gives.
const _: () = {
    assert!(size_of::<InHeader>() == 40 && size_of::<InitOut>() == 64);
    assert!(size_of::<AttrOut>() == 104 && size_of::<DirentPlus>() == 152);
    assert!(size_of::<SetattrIn>() == 88 && size_of::<TransferIn>() == 40);
    assert!(size_of::<StatfsOut>() == 80 && size_of::<StatxOut>() == 288);
};

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum WriteKind {
    /// The kernel has copied a program's bytes to its pages, and sends them from there.
    Cached,
    /// It sends a program's bytes and leaves its pages out, as `O_DIRECT` asks.
    Direct,
    /// It sends pages that were dirtied through `mmap`.
    WriteBack,
}

impl TransferIn {
    pub fn range(self) -> Range<u64> {
        self.offset..self.offset.saturating_add(self.size.into())
    }

    /// The file's flags cannot tell, since a direct write may go on as a cached one.
    pub fn write_kind(self) -> WriteKind {
        match self.flags & (WRITE_CACHE | WRITE_LOCKOWNER) {
            0 => WriteKind::Cached,
            WRITE_LOCKOWNER => WriteKind::Direct,
            _ => WriteKind::WriteBack,
        }
    }
}

pub fn write_of_kind(header: InHeader, mut args: Args<'_>, kind: WriteKind) -> Option<TransferIn> {
    let write: TransferIn = (header.opcode == opcode::WRITE).then(|| args.take().ok())??;
    (write.write_kind() == kind).then_some(write)
}

pub fn reads_directly(header: InHeader, mut args: Args<'_>) -> bool {
    header.opcode == opcode::READ
        && args.take().is_ok_and(|it: TransferIn| it.open_flags & libc::O_DIRECT as u32 != 0)
}

pub fn writes_mapped_pages(header: InHeader, args: Args<'_>) -> bool {
    write_of_kind(header, args, WriteKind::WriteBack).is_some()
}

/// The kernel asks this before it writes to a file or truncates it, unless it has written to the
/// file since it was last given the file's attributes.
pub fn asks_for_capabilities(header: InHeader, mut args: Args<'_>) -> bool {
    header.opcode == opcode::GETXATTR
        && args.take::<Size>().and_then(|_| args.name()) == Ok(b"security.capability")
}

/// What is left of a request.
#[derive(Clone, Copy)]
pub struct Args<'a>(pub &'a [u8]);

impl<'a> Args<'a> {
    pub fn take<T: FromBytes>(&mut self) -> Result<T, Errno> {
        let (value, rest) = T::read_from_prefix(self.0).map_err(|_| Errno::INVAL)?;
        self.0 = rest;
        Ok(value)
    }

    /// Takes the bytes before the next NUL.
    pub fn name(&mut self) -> Result<&'a [u8], Errno> {
        let end = self.0.iter().position(|&byte| byte == 0).ok_or(Errno::INVAL)?;
        let name = &self.0[..end];
        self.0 = &self.0[end + 1..];
        Ok(name)
    }

    pub fn bytes(self, len: u32) -> Result<&'a [u8], Errno> {
        self.0.get(..len as usize).ok_or(Errno::INVAL)
    }
}
