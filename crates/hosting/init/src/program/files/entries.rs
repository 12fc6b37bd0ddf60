//! Describes a file, with the names that the container's own tables give its owners.
//!
//! An entry has these fields: the path; its mode; the mode of what it leads to, or 0 if that is missing;
//! its size; the seconds and nanoseconds of its last change; its owner; its group; where it leads, if it
//! is a link; a name and a value for each attribute; and an empty field.

use core::ffi::CStr;

use super::buffers::{Output, PATH_BYTES_MAX, Path, decimal};
use crate::program::process_tree::large_number;
use crate::program::sys::{self, Pages, Result};

/// Only the extended attributes that start with this are shown and replaced, and without it.
pub const ATTRIBUTE_PREFIX: &[u8] = b"user.e2b.";
/// Linux allows no longer value, and no longer list of names.
const ATTRIBUTE_BYTES_MAX: usize = 64 << 10;
const TABLE_BYTES_MAX: usize = 1 << 20;

pub struct User<'a> {
    pub uid: u32,
    pub gid: u32,
    pub home: &'a [u8],
}

pub struct Accounts {
    users: Table,
    groups: Table,
}

impl Accounts {
    pub fn read() -> Result<Self> {
        Ok(Self { users: Table::read(c"/etc/passwd")?, groups: Table::read(c"/etc/group")? })
    }

    /// `who` is `USER[:GROUP]`, each a name or a number, as for a command.
    pub fn user(&self, who: &[u8]) -> Option<User<'_>> {
        let id = |digits| large_number(digits)?.try_into().ok();
        let user = match column(who, 0) {
            b"" | b"root" => b"0",
            user => user,
        };
        let (uid, gid, home) = match self.users.find(user) {
            Some(row) => (id(column(row, 2))?, id(column(row, 3))?, column(row, 5)),
            None => (id(user)?, 0, &b"/"[..]),
        };
        let gid = match column(who, 1) {
            b"" => gid,
            group => id(self.groups.find(group).map_or(group, |row| column(row, 2)))?,
        };
        Some(User { uid, gid, home })
    }

    /// If the file is missing, it has written nothing.
    pub fn describe(&self, path: &Path, output: &mut Output) -> Result {
        let own = sys::status(path.c_str(), false)?;
        let target = if own.is_link() { sys::status(path.c_str(), true).ok() } else { Some(own) };
        output.field(path.bytes())?;
        let modes = [own.mode, target.map_or(0, |it| it.mode)].map(i64::from);
        let rest = [own.size as i64, own.modified.seconds, own.modified.nanoseconds.into()];
        modes.into_iter().chain(rest).try_for_each(|it| output.number(it))?;
        for (table, id) in [(&self.users, own.uid), (&self.groups, own.gid)] {
            let room = &mut [0; 20];
            let digits = decimal(id.into(), room);
            output.field(table.find(digits).map_or(digits, |row| column(row, 0)))?;
        }
        match own.is_link() {
            true => {
                output.field(real_path(path, &mut [0; PATH_BYTES_MAX]).unwrap_or(path.bytes()))?
            }
            false => output.field(b"")?,
        }
        each_attribute(path, |name| {
            // SAFETY: zeroes are valid bytes.
            let value = unsafe { Pages::new(ATTRIBUTE_BYTES_MAX, false) }?;
            let Ok(len) = sys::attribute(path.c_str(), name, value.0) else { return Ok(()) };
            output.field(&name.to_bytes()[ATTRIBUTE_PREFIX.len()..])?;
            output.field(&value.0[..len])
        })?;
        output.field(b"")
    }
}

fn real_path<'a>(path: &Path, room: &'a mut [u8]) -> Option<&'a [u8]> {
    let (file, mut link) =
        (sys::open(sys::AT_FDCWD, path.c_str(), sys::O_PATH).ok()?, Path::default());
    let named = link.push(b"/proc/self/fd/").and(link.push(decimal(file.into(), &mut [0; 20])));
    let len = named.and_then(|()| sys::read_link(link.c_str(), room));
    sys::close(file);
    room.get(..len.ok()?)
}

/// A file system that keeps no attributes has none.
pub fn each_attribute(path: &Path, visit: impl FnMut(&CStr) -> Result) -> Result {
    if sys::list_attributes(path.c_str(), &mut []).unwrap_or(0) == 0 {
        return Ok(());
    }
    // SAFETY: zeroes are valid bytes.
    let names = unsafe { Pages::new(ATTRIBUTE_BYTES_MAX, false) }?;
    let len = sys::list_attributes(path.c_str(), names.0).unwrap_or(0);
    let is_shown = |name: &&[u8]| {
        name.starts_with(ATTRIBUTE_PREFIX) && name.len() > ATTRIBUTE_PREFIX.len() + 1
    };
    let shown = names.0[..len].split_inclusive(|byte| *byte == 0).filter(is_shown);
    shown.filter_map(|name| CStr::from_bytes_with_nul(name).ok()).try_for_each(visit)
}

/// The text of `/etc/passwd` or `/etc/group`, and its length.
struct Table(Pages<u8>, usize);

impl Table {
    fn read(path: &CStr) -> Result<Self> {
        // SAFETY: zeroes are valid bytes.
        let mut table = Self(unsafe { Pages::new(TABLE_BYTES_MAX, false) }?, 0);
        // A command may have put a FIFO in its place.
        if let Ok(file) = sys::open(sys::AT_FDCWD, path, sys::O_NONBLOCK) {
            while let Ok(len @ 1..) = sys::read(file, &mut table.0.0[table.1..]) {
                table.1 += len;
            }
            sys::close(file);
        }
        Ok(table)
    }

    /// The row with this name or this number.
    fn find(&self, wanted: &[u8]) -> Option<&[u8]> {
        let mut rows = self.0.0[..self.1].split(|byte| *byte == b'\n').map(<[u8]>::trim_ascii_end);
        rows.find(|row| column(row, 0) == wanted || column(row, 2) == wanted)
    }
}

fn column(row: &[u8], index: usize) -> &[u8] {
    row.split(|byte| *byte == b':').nth(index).unwrap_or_default()
}
