//! The blocks that come before a member's data.

use std::ops::Range;

use rustix::fs::{major, minor};
use tar::{EntryType, GnuExtSparseHeader, GnuSparseHeader, Header};

use super::{BLOCK_BYTES, pax};
use crate::Attributes;
use crate::walk::Name;
use forklog_tree::{Acl, Kind};

// The most that a ustar header can say.
pub(super) const USTAR_NUMBER_MAX: u64 = (1 << 33) - 1;
const USTAR_ID_MAX: u32 = (1 << 21) - 1;
const USTAR_NAME_BYTES: usize = 100;

/// What is stored of a member's contents.
pub(super) struct Layout {
    /// The parts of the file that follow the header, end to end.
    pub runs: Vec<Range<u64>>,
    pub is_sparse: bool,
}

impl Layout {
    pub fn stored_bytes(&self) -> u64 {
        self.runs.iter().map(|run| run.end - run.start).sum()
    }
}

/// The member's header, after a pax header if it needs one. `owner` has the ids for the workspace's owner.
pub(super) fn encode(name: &Name, layout: &Layout, owner: (u32, u32)) -> Vec<u8> {
    let Attributes { inode, xattrs, target } = &name.attributes;
    let path = if name.location.depth() == 0 { b".".to_vec() } else { name.location.path() };
    let (kind, link) = match (&name.first, inode.kind) {
        (Some(first), _) => (EntryType::Link, first.path()),
        (None, Kind::Symlink) => (EntryType::Symlink, target.clone().unwrap_or_default().into()),
        (None, Kind::Directory) => (EntryType::Directory, Vec::new()),
        (None, Kind::Fifo) => (EntryType::Fifo, Vec::new()),
        (None, Kind::CharDevice) => (EntryType::Char, Vec::new()),
        (None, Kind::BlockDevice) => (EntryType::Block, Vec::new()),
        (None, _) if layout.is_sparse => (EntryType::GNUSparse, Vec::new()),
        (None, _) => (EntryType::Regular, Vec::new()),
    };
    let (uid, gid) = (inode.uid.unwrap_or(owner.0), inode.gid.unwrap_or(owner.1));
    let size = layout.stored_bytes();

    let mut records = Vec::new();
    let mut put = |key: &[u8], value: &[u8]| pax::add_record(&mut records, key, value);
    // Python takes over twice as long for a member with a pax header, and most in an image need none.
    let fits = |name: &[u8]| name.len() < USTAR_NAME_BYTES && name.is_ascii();
    if layout.is_sparse || !fits(&path) {
        put(b"path", &path);
    }
    if inode.mtime.nanos > 0 || !(0..=USTAR_NUMBER_MAX as i64).contains(&inode.mtime.seconds) {
        put(b"mtime", pax::format_time(inode.mtime).as_bytes());
    }
    if !fits(&link) {
        put(b"linkpath", &link);
    }
    if size > USTAR_NUMBER_MAX && !layout.is_sparse {
        put(b"size", size.to_string().as_bytes());
    }
    for (key, id) in [(b"uid", uid), (b"gid", gid)].into_iter().filter(|it| it.1 > USTAR_ID_MAX) {
        put(key, id.to_string().as_bytes());
    }
    for (xattr, value) in xattrs {
        put(&pax::xattr_key(xattr), value);
        // `tar --acls` restores only the text.
        let key = pax::ACL_KEYS.iter().find(|(_, name)| xattr == name);
        if let Some(((key, _), acl)) = key.and_then(|key| Some((key, Acl::decode(value)?))) {
            put(key.as_bytes(), pax::format_acl(&acl).as_bytes());
        }
    }
    let mut extension = block(Header::new_ustar(), EntryType::XHeader, b"PaxHeader");
    extension.set_size(records.len() as u64);
    extension.set_cksum();
    records.resize(records.len().next_multiple_of(BLOCK_BYTES), 0);

    // A reader that knows neither pax nor sparse files must not put the runs under the file's name.
    let mut header = match layout.is_sparse {
        true => block(Header::new_gnu(), kind, &[b"GNUSparseFile.0/", &path[..]].concat()),
        false => block(Header::new_ustar(), kind, &path),
    };
    header.set_mode(inode.mode.into());
    header.set_uid(uid.into());
    header.set_gid(gid.into());
    header.set_size(size);
    header.set_mtime(inode.mtime.seconds.clamp(0, USTAR_NUMBER_MAX as i64) as u64);
    header.as_old_mut().linkname.iter_mut().zip(&link).for_each(|(to, from)| *to = *from);
    if let (Some(ustar), true) = (header.as_ustar_mut(), name.is_device()) {
        ustar.set_device_major(major(inode.rdev.into()));
        ustar.set_device_minor(minor(inode.rdev.into()));
    }
    let map = add_sparse_map(&mut header, &layout.runs, inode.size);
    header.set_cksum();
    let extension = if records.is_empty() { &[][..] } else { extension.as_bytes() };
    [extension, &records, header.as_bytes(), &map].concat()
}

/// The name is cut to fit. The pax header has it whole.
pub(super) fn block(mut header: Header, kind: EntryType, path: &[u8]) -> Header {
    header.set_entry_type(kind);
    header.set_mode(0o644);
    header.set_uid(0);
    header.set_gid(0);
    header.as_old_mut().name.iter_mut().zip(path).for_each(|(to, from)| *to = *from);
    header
}

/// Starts the map in a GNU header, and returns the blocks that hold the rest of it.
///
/// This is GNU tar's own type of member, which a reader without support for holes refuses. The
/// pax form looks like a regular file to such a reader, and it would unpack the map as contents.
fn add_sparse_map(header: &mut Header, runs: &[Range<u64>], size: u64) -> Vec<u8> {
    let Some(header) = header.as_gnu_mut() else { return Vec::new() };
    // GNU tar takes the file's size from where the last run ends.
    let last = runs.last().is_none_or(|run| run.end < size).then_some(size..size);
    let mut runs = runs.iter().cloned().chain(last).peekable();
    let mut fill = |slots: &mut [GnuSparseHeader]| {
        for (slot, run) in slots.iter_mut().zip(runs.by_ref()) {
            slot.set_offset(run.start);
            slot.set_length(run.end - run.start);
        }
        runs.peek().is_some()
    };
    let (mut has_more, mut blocks) = (fill(&mut header.sparse), Vec::new());
    header.set_real_size(size);
    header.set_is_extended(has_more);
    while has_more {
        let mut block = GnuExtSparseHeader::new();
        has_more = fill(block.sparse_mut());
        block.set_is_extended(has_more);
        blocks.extend(block.as_bytes());
    }
    blocks
}
