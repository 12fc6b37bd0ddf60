//! Tells what a build has made from what an agent wrote, by name or else by its first bytes.

use std::collections::BTreeSet;
use std::sync::LazyLock;

use forklog_core::{Result, Timestamp};
use forklog_tree::Chunks;

use crate::file::File;
use crate::inodes::Placed;
use crate::path::split;
use crate::policy::Globs;
use crate::row::Rows;

/// The start of 2000: older than any edit, and still a date that every archive format can hold.
///
/// An output that the source built has not seen the target's edits. With the merge's time it would
/// look newer than they are, and the next build would keep it.
pub const OUTPUT_TIME: Timestamp = Timestamp { seconds: 946_684_800, nanos: 0 };

/// Those of the preset's exclusions whose times decide what a build skips.
const OUTPUTS: &[&str] = &[
    "*.o",
    "*.lo",
    "*.gch",
    "**/target/debug/",
    "**/target/release/",
    "**/target/*-*-*/debug/",
    "**/target/*-*-*/release/",
];
/// Telling a script by its name saves a merge the round trip that reading it would take.
const SCRIPTS: &[&str] = &[".sh", ".bash", ".py", ".pl", ".rb", ".js", ".mjs", ".ts", ".awk"];

const ELF: &[u8] = b"\x7fELF";
const JAVA_CLASS: &[u8] = b"\xca\xfe\xba\xbe";
const ARCHIVE: &[u8] = b"!<arch>\n";
/// It holds only the names of objects that are elsewhere.
const THIN_ARCHIVE: &[u8] = b"!<thin>\n";
/// How far into an archive its members are looked for.
const ARCHIVE_BYTES_MAX: u64 = 16 << 20;

/// The last components of the objects' paths among some rows.
pub struct Objects<'a>(BTreeSet<&'a [u8]>);

impl<'a> Objects<'a> {
    pub fn among(rows: &'a Rows) -> Self {
        let names = rows.keys().filter_map(|path| Some(split(path)?.1));
        Self(names.filter(|name| name.ends_with(b".o")).collect())
    }

    /// Whether it is an archive of some of these, and so not a prebuilt library.
    fn are_archived_in(&self, archive: &[u8]) -> bool {
        const HEADER_BYTES: usize = 60;
        let mut rest = archive.strip_prefix(ARCHIVE).unwrap_or_default();
        while let Some(header) = rest.split_off(..HEADER_BYTES) {
            let size =
                str::from_utf8(header[48..58].trim_ascii()).ok().and_then(|it| it.parse().ok());
            let size = size.unwrap_or(usize::MAX).min(rest.len());
            // The member `//` holds the names that are too long for a header.
            let names = if header.starts_with(b"//") { &rest[..size] } else { &header[..16] };
            if names.split(|byte| b"/\n ".contains(byte)).any(|name| self.0.contains(name)) {
                return true;
            }
            rest = rest.get(size.next_multiple_of(2)..).unwrap_or_default();
        }
        false
    }
}

/// Whether it comes from the source, and a build would make it again if it were out of date.
pub async fn is_brought(placed: &Placed, objects: &Objects<'_>, chunks: &Chunks) -> Result<bool> {
    static GLOBS: LazyLock<Globs> = LazyLock::new(|| Globs::new(OUTPUTS.iter().copied()));
    let Placed { file, paths, is_changed, .. } = placed;
    let is_named = |endings| paths.iter().any(|path| ends_with_any(path, endings));
    if !is_changed || !file.is_regular() {
        Ok(false)
    } else if paths.iter().all(|path| GLOBS.matches(path, false)) {
        Ok(true)
    } else if is_named(&[".a"]) {
        // One that an earlier merge brought has come without its objects.
        Ok(file.inode.mtime == OUTPUT_TIME
            || starts_with_any(file, &[THIN_ARCHIVE], chunks).await?
            || !objects.0.is_empty()
                && objects.are_archived_in(&file.read(chunks, ARCHIVE_BYTES_MAX).await?))
    } else if is_named(&[".so", ".ko"]) || (file.inode.mode & 0o100 != 0 && !is_named(SCRIPTS)) {
        starts_with_any(file, &[ELF], chunks).await
    } else {
        Ok(false)
    }
}

pub async fn is_compiled(file: &File, chunks: &Chunks) -> Result<bool> {
    starts_with_any(file, &[ELF, JAVA_CLASS, ARCHIVE, THIN_ARCHIVE], chunks).await
}

/// What `cc -MD` writes. Its name alone could as well be that of a program in D.
pub async fn lists_dependencies(path: &[u8], file: &File, chunks: &Chunks) -> Result<bool> {
    if !ends_with_any(path, &[".d", ".Po", ".Plo"]) {
        return Ok(false);
    }
    let start = file.read(chunks, 1 << 10).await?;
    let first_word = start.split(u8::is_ascii_whitespace).next().unwrap_or_default();
    Ok(ends_with_any(first_word, &[".o", ".o:", ".lo", ".lo:"]))
}

fn ends_with_any(text: &[u8], endings: &[&str]) -> bool {
    endings.iter().any(|ending| text.ends_with(ending.as_bytes()))
}

async fn starts_with_any(file: &File, magics: &[&[u8]], chunks: &Chunks) -> Result<bool> {
    let start = file.read(chunks, ARCHIVE.len() as u64).await?;
    Ok(magics.iter().any(|magic| start.starts_with(magic)))
}
