//! Writes the archives that `put` and `get` carry, which have no owners, attributes or holes.

use std::io::{self, BufWriter, Read, Write};

use forklog_core::Timestamp;
use tar::{EntryType, Header};

use super::headers::{USTAR_NUMBER_MAX, block};
use super::{BLOCK_BYTES, padding, pax};

/// The most that a ustar header has of a name or a link.
const USTAR_NAME_BYTES: usize = 100;

pub struct PlainMember<'a> {
    pub path: &'a [u8],
    pub kind: EntryType,
    pub mode: u32,
    pub mtime: Timestamp,
    /// What a symlink or a hard link points to.
    pub link: &'a [u8],
    pub size: u64,
}

impl PlainMember<'_> {
    /// What follows the last member.
    pub const END: [u8; 2 * BLOCK_BYTES] = [0; _];

    /// Fails with `UnexpectedEof` if `data` has fewer bytes than the member's size. The buffer decides how
    /// much is read at once.
    pub fn write(&self, data: impl Read, archive: &mut BufWriter<impl Write>) -> io::Result<()> {
        let Self { path, kind, mode, mtime, link, size } = *self;
        let (seconds, mut records) = (mtime.seconds.clamp(0, USTAR_NUMBER_MAX as i64), Vec::new());
        for (key, name) in [("path", path), ("linkpath", link)] {
            if name.len() > USTAR_NAME_BYTES {
                pax::add_record(&mut records, key.as_bytes(), name);
            }
        }
        if mtime != (Timestamp { seconds, nanos: 0 }) {
            pax::add_record(&mut records, b"mtime", pax::format_time(mtime).as_bytes());
        }
        if size > USTAR_NUMBER_MAX {
            pax::add_record(&mut records, b"size", size.to_string().as_bytes());
        }
        if !records.is_empty() {
            let extension = block(Header::new_ustar(), EntryType::XHeader, b"PaxHeader");
            write_blocks(extension, records.len() as u64, &records[..], archive)?;
        }
        let mut header = block(Header::new_ustar(), kind, path);
        header.set_mode(mode);
        header.set_mtime(seconds as u64);
        header.as_old_mut().linkname.iter_mut().zip(link).for_each(|(to, from)| *to = *from);
        write_blocks(header, size, data, archive)
    }
}

fn write_blocks(
    mut header: Header,
    size: u64,
    data: impl Read,
    archive: &mut BufWriter<impl Write>,
) -> io::Result<()> {
    header.set_size(size);
    header.set_cksum();
    archive.write_all(header.as_bytes())?;
    if io::copy(&mut data.take(size), archive)? < size {
        return Err(io::ErrorKind::UnexpectedEof.into());
    }
    archive.write_all(&[0; BLOCK_BYTES][..padding(size)])
}
