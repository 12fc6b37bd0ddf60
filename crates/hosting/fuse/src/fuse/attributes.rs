//! An inode's attributes, to and from the forms that they have in the kernel's messages.

use std::sync::LazyLock;
use std::time::Duration;

use forklog_core::Timestamp;
use forklog_workspace::{Attr, SetAttr, SetTime};
use rustix::fs::{StatxFlags, major, minor};

use super::abi::{self, set};
use super::device::{Answer, answer_with};
use super::nodes::node_of;

/// Only this mount changes its workspace, so what the kernel caches never expires.
pub const FOREVER_SECONDS: u64 = 1 << 31;
/// Programs size their buffers by it, and each write is a round trip.
const PREFERRED_IO_BYTES: u32 = 32 << 10;
/// The earliest kernel in which we have found `evict_ctr`, by which it knows such an answer.
const SEES_LATE_ANSWERS: [u32; 3] = [6, 12, 124];

fn attr_out(attr: Attr) -> abi::Attr {
    let Attr { number, mode, nlink, uid, gid, rdev, size, blocks, atime, mtime, ctime, .. } = attr;
    // `tar --sparse` takes a file with no blocks for one hole, whatever is in its mapped pages.
    let may_have_data = mode & libc::S_IFMT == libc::S_IFREG && size > 0;
    let blocks = blocks.max(may_have_data.into());
    abi::Attr {
        ino: number,
        size,
        blocks,
        atime: atime.seconds,
        mtime: mtime.seconds,
        ctime: ctime.seconds,
        atime_nanos: atime.nanos,
        mtime_nanos: mtime.nanos,
        ctime_nanos: ctime.nanos,
        mode,
        nlink,
        uid,
        gid,
        rdev,
        blksize: PREFERRED_IO_BYTES,
        flags: 0,
    }
}

pub fn entry_out(attr: Attr) -> abi::EntryOut {
    abi::EntryOut {
        node: node_of(attr.ino),
        entry_valid: FOREVER_SECONDS,
        attr_valid: FOREVER_SECONDS,
        attr: attr_out(attr),
        ..Default::default()
    }
}

/// Says that there is no such name.
pub fn absent() -> Answer {
    answer_with(abi::EntryOut { entry_valid: FOREVER_SECONDS, ..Default::default() })
}

/// As [`entry_out`], for an answer that may reach its caller only after a program has changed the
/// inode by another way in. An older kernel that has dropped the inode by then takes the answer for
/// true, so it is told to ask again.
pub fn slow_entry_out(attr: Attr) -> abi::EntryOut {
    static IS_TRUSTING: LazyLock<bool> = LazyLock::new(|| is_kernel_before(&SEES_LATE_ANSWERS));
    let attr_valid = if *IS_TRUSTING { 0 } else { FOREVER_SECONDS };
    abi::EntryOut { attr_valid, ..entry_out(attr) }
}

pub fn is_kernel_before(release: &[u32]) -> bool {
    let own = rustix::system::uname().release().to_string_lossy().into_owned();
    own.split(['.', '-', '+']).map_while(|it| it.parse::<u32>().ok()).lt(release.iter().copied())
}

pub fn attributes(attr: Attr, validity: Duration) -> Answer {
    let (valid, valid_nanos) = (validity.as_secs(), validity.subsec_nanos());
    answer_with(abi::AttrOut { valid, valid_nanos, attr: attr_out(attr), ..Default::default() })
}

/// As [`attributes`], with the birth time if it is known.
pub fn extended_attributes(attr: Attr, validity: Duration) -> Answer {
    let abi::Attr { ino, size, blocks, mode, nlink, uid, gid, rdev, blksize, .. } = attr_out(attr);
    let time = |Timestamp { seconds, nanos }| abi::Time { seconds, nanos, padding: 0 };
    let mut known = StatxFlags::BASIC_STATS;
    known.set(StatxFlags::BTIME, attr.btime.is_some());
    let stat = abi::Statx {
        mask: known.bits(),
        blksize,
        nlink,
        uid,
        gid,
        mode: mode as u16,
        ino,
        size,
        blocks,
        atime: time(attr.atime),
        btime: time(attr.btime.unwrap_or_default()),
        ctime: time(attr.ctime),
        mtime: time(attr.mtime),
        rdev_major: major(rdev.into()),
        rdev_minor: minor(rdev.into()),
        ..Default::default()
    };
    let (valid, valid_nanos) = (validity.as_secs(), validity.subsec_nanos());
    answer_with(abi::StatxOut { valid, valid_nanos, stat, ..Default::default() })
}

pub fn change(request: abi::SetattrIn) -> SetAttr {
    let has = |field| request.valid & field != 0;
    let time = |field, now, seconds, nanos| {
        let time = if has(now) { SetTime::Now } else { SetTime::To(Timestamp { seconds, nanos }) };
        has(field).then_some(time)
    };
    SetAttr {
        mode: has(set::MODE).then_some(request.mode),
        uid: has(set::UID).then_some(request.uid),
        gid: has(set::GID).then_some(request.gid),
        size: has(set::SIZE).then_some(request.size),
        atime: time(set::ATIME, set::ATIME_NOW, request.atime, request.atime_nanos),
        mtime: time(set::MTIME, set::MTIME_NOW, request.mtime, request.mtime_nanos),
        drop_privileges: has(set::KILL_SUIDGID),
    }
}
