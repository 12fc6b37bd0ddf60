//! Tells what a build has made from what an agent wrote, by name or else by its first bytes.

use std::collections::BTreeSet;

use forklog_core::{Result, Timestamp};
use forklog_tree::Chunks;

use crate::file::File;
use crate::files::Files;
use crate::git::Git;
use crate::globs::{Globs, Matcher};
use crate::makefiles::Makefiles;
use crate::path::{Path, split};
use crate::row::Rows;

/// The start of 2000: older than any edit, and still a date that every archive format can hold.
///
/// An output that the source built has not seen the target's edits. With the merge's time it would
/// look newer than they are, and the next build would keep it.
pub const OUTPUT_TIME: Timestamp = Timestamp { seconds: 946_684_800, nanos: 0 };

const OBJECTS: &[&str] = &["*.o", "*.lo", "*.gch"];
/// A bare `build/` or `target/` is not here, since people keep sources in those too.
const BUILT: &[&str] = &[
    "*.gcda",
    "*.gcno",
    "*.o.d",
    ".*.cmd",
    ".ninja_deps",
    ".ninja_log",
    "**/target/debug/",
    "**/target/release/",
    "**/target/doc/",
    "**/target/*-*-*/debug/",
    "**/target/*-*-*/release/",
    "**/target/.future-incompat-report.json",
    "**/target/.rustc_info.json",
    "**/target/.rustdoc_fingerprint.json",
    "*.pyc",
    "*.tsbuildinfo",
];
const CACHES: &[&str] = &[
    "__pycache__/",
    ".pytest_cache/",
    ".mypy_cache/",
    ".ruff_cache/",
    ".coverage",
    "**/node_modules/.cache/",
    "**/node_modules/.package-lock.json",
];
/// A package manager put these here, and no build would make them again.
const INSTALLED: &[&str] = &["node_modules/", "site-packages/"];
/// Telling a script by its name saves a merge the round trip that reading it would take.
const SCRIPTS: &[&str] = &[".sh", ".bash", ".py", ".pl", ".rb", ".js", ".mjs", ".ts", ".awk"];

const ELF: &[u8] = b"\x7fELF";
const JAVA_CLASS: &[u8] = b"\xca\xfe\xba\xbe";
const ARCHIVE: &[u8] = b"!<arch>\n";
/// It holds only the names of objects that are elsewhere.
const THIN_ARCHIVE: &[u8] = b"!<thin>\n";
/// How far into an archive its members are looked for.
const ARCHIVE_BYTES_MAX: u64 = 16 << 20;

pub struct Outputs {
    objects: Matcher,
    named: Matcher,
    caches: Matcher,
    installed: Matcher,
    makefiles: Makefiles,
    /// The last components of the objects' paths among the merge's rows.
    object_names: BTreeSet<Path>,
}

impl Outputs {
    pub fn among(rows: &Rows, source: &Files) -> Self {
        let globs = |lists: &[&[&str]]| Globs::new(lists.concat()).matcher();
        let names = rows.keys().filter_map(|path| Some(split(path)?.1));
        Self {
            objects: globs(&[OBJECTS]),
            named: globs(&[OBJECTS, BUILT, CACHES]),
            caches: globs(&[CACHES]),
            installed: globs(&[INSTALLED]),
            makefiles: Makefiles::new(source.clone()),
            object_names: names.filter(|it| it.ends_with(b".o")).map(Path::from).collect(),
        }
    }

    pub fn is_object(&self, path: &[u8]) -> bool {
        self.objects.matches(path, false)
    }

    /// Whether its name, or that of a directory above it, is one that tools give their outputs.
    pub fn is_named(&self, path: &[u8], is_dir: bool) -> bool {
        self.named.matches(path, is_dir)
    }

    /// The outermost such directory above it.
    pub fn named_directory<'a>(&self, path: &'a [u8]) -> Option<&'a [u8]> {
        self.named.directory_above(path)
    }

    pub fn is_installed(&self, path: &[u8], is_dir: bool) -> bool {
        self.installed.matches(path, is_dir) && !self.caches.matches(path, is_dir)
    }

    /// Whether a makefile says that it can make this file. A project that has ignore rules names
    /// its outputs there, so only its top makefile is read, which every merge finds in a cache.
    pub async fn is_target(&self, path: &[u8], git: &Git) -> Result<bool> {
        let (top, has_ignore_file) = git.project_of(path).await?;
        Ok(self.makefiles.has_rule_in(&top, path).await?
            || !has_ignore_file && self.makefiles.has_rule_near(path).await?)
    }

    /// Whether its name or its first bytes say that a build made this regular file.
    pub async fn looks_built(&self, path: &[u8], file: &File, chunks: &Chunks) -> Result<bool> {
        let is_program = file.inode.mode & 0o100 != 0 && !ends_with_any(path, SCRIPTS);
        if self.is_named(path, false) {
            Ok(true)
        } else if path.ends_with(b".a") {
            // One that an earlier merge brought may have come without its objects.
            Ok(file.inode.mtime == OUTPUT_TIME
                || starts_with_any(file, &[THIN_ARCHIVE], chunks).await?
                || !self.object_names.is_empty()
                    && self.has_objects_in(&file.read(chunks, ARCHIVE_BYTES_MAX).await?))
        } else if is_program || ends_with_any(path, &[".so", ".ko", ".class"]) {
            starts_with_any(file, &[ELF, JAVA_CLASS], chunks).await
        } else {
            Ok(false)
        }
    }

    /// Whether it is an archive of some of the merge's objects, and so not a prebuilt library.
    fn has_objects_in(&self, archive: &[u8]) -> bool {
        const HEADER_BYTES: usize = 60;
        let mut rest = archive.strip_prefix(ARCHIVE).unwrap_or_default();
        while let Some(header) = rest.split_off(..HEADER_BYTES) {
            let size =
                str::from_utf8(header[48..58].trim_ascii()).ok().and_then(|it| it.parse().ok());
            let size = size.unwrap_or(usize::MAX).min(rest.len());
            // The member `//` holds the names that are too long for a header.
            let names = if header.starts_with(b"//") { &rest[..size] } else { &header[..16] };
            if names
                .split(|byte| b"/\n ".contains(byte))
                .any(|name| self.object_names.contains(name))
            {
                return true;
            }
            rest = rest.get(size.next_multiple_of(2)..).unwrap_or_default();
        }
        false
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
