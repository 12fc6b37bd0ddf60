//! Tells the kernel of the changes that it does not fully allow for, though it asked for them.
//!
//! After these it only marks an inode's attributes as old. An earlier answer that has yet to reach
//! its caller then puts them back, for good. A notice makes it ignore that answer.
//!
//! It also goes on filling a half-read listing after the directory has changed, and serves the
//! result to whoever has begun to list meanwhile. Dropping the listing's pages prevents that.
//!
//! A notice goes before the change's answer, while the kernel keeps the inode alive and lists none
//! of the directories. One fails only if the mount is gone.

use forklog_workspace::Attr;
use rustix::fs::FileType;

use crate::abi::{Args, InHeader, opcode, writes_mapped_pages};
use crate::device::Device;
use crate::nodes::ino_of;

/// For any request that succeeded. A rename needs [`tell_of_rename`].
pub fn tell_of_change(device: &Device, header: InHeader, args: Args<'_>) {
    let ino = ino_of(header.node);
    let _ = match header.opcode {
        opcode::CREATE
        | opcode::MKNOD
        | opcode::MKDIR
        | opcode::SYMLINK
        | opcode::LINK
        | opcode::UNLINK
        | opcode::RMDIR => device.invalidate_inode(ino),
        opcode::SETXATTR | opcode::REMOVEXATTR => device.invalidate_attributes(ino),
        _ if writes_mapped_pages(header, args) => device.invalidate_attributes(ino),
        _ => Ok(()),
    };
}

pub fn tell_of_rename(device: &Device, from: u64, to: u64, moved: impl Iterator<Item = Attr>) {
    let _ = device.invalidate_inode(from);
    if to != from {
        let _ = device.invalidate_inode(to);
    }
    for Attr { ino, mode, .. } in moved {
        // A directory's listing names its parent.
        let _ = match to != from && FileType::from_raw_mode(mode).is_dir() {
            true => device.invalidate_inode(ino),
            false => device.invalidate_attributes(ino),
        };
    }
}
