//! `walk`, which lists what is below a live directory, and so needs no save.
//!
//! It keeps nothing between two pages. Paths come in order, so the last one says where to go on.

use std::collections::BTreeSet;
use std::ffi::{OsStr, OsString};
use std::fs::File;
use std::io;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use forklog_core::Timestamp;
use forklog_protocol::api::{
    Base64, FileInfo, FileKind, FilePath, PIECE_BYTES_MAX, Walk, WalkPage, WalkedFile,
};
use rustix::fs::{Dir, FileType, OFlags, readlinkat};

use super::paths::{LastLink, Paths, Root};
use super::reading::read_small;

const FILES_MAX: usize = 1000;
/// With one more file, a page is then no larger than the answer to a `get`.
const PAGE_BYTES: usize = PIECE_BYTES_MAX - 2 * SMALL_BYTES as usize;
const SMALL_BYTES: u64 = 64 << 10;
/// Each file may have to be fetched.
const PAGE_TIME: Duration = Duration::from_secs(2);

struct Walker<'a> {
    paths: &'a Paths,
    root: Root<'a>,
    top: PathBuf,
    last: PathBuf,
    /// The first paths after `last` that are known, from `top`. It holds one more than a page can.
    waiting: BTreeSet<PathBuf>,
}

pub fn page(paths: &Paths, call: &Walk) -> io::Result<WalkPage> {
    let root = paths.root()?;
    let top = root.resolve(&call.path.bytes().map_err(io::Error::other)?, LastLink::Follow)?;
    root.open(&top, OFlags::PATH | OFlags::DIRECTORY)?;
    let after = call.after.as_ref().map(Base64::bytes).transpose().map_err(io::Error::other)?;
    let after = PathBuf::from(OsString::from_vec(after.unwrap_or_default()));
    if !after.components().all(|it| matches!(it, std::path::Component::Normal(_))) {
        return Err(io::Error::other("`after` is not the `next` of a page"));
    }
    let mut walker = Walker { paths, root, top, last: after.clone(), waiting: BTreeSet::new() };
    after.ancestors().try_for_each(|directory| walker.list(directory))?;

    // Every page lists these again, so in a crowded directory that would leave no time for its files.
    let (mut files, mut bytes, began) = (Vec::new(), 0, Instant::now());
    for _ in 0..FILES_MAX {
        let Some(path) = walker.waiting.pop_first() else { break };
        if let Some(file) = unless_gone(walker.visit(path))? {
            bytes += serde_json::to_vec(&file)?.len();
            files.push(file);
        }
        if bytes >= PAGE_BYTES || began.elapsed() >= PAGE_TIME {
            break;
        }
    }
    let next = walker.waiting.first().map(|_| Base64::new(walker.last.as_os_str().as_bytes()));
    Ok(WalkPage { files, next })
}

impl Walker<'_> {
    fn list(&mut self, directory: &Path) -> io::Result<()> {
        let opened = self.root.open(&self.top.join(directory), OFlags::DIRECTORY);
        let Some(opened) = unless_gone(opened)? else { return Ok(()) };
        for entry in Dir::new(opened)? {
            let entry = entry?;
            let name = OsStr::from_bytes(entry.file_name().to_bytes());
            if name != "." && name != ".." && directory.join(name) > self.last {
                self.waiting.insert(directory.join(name));
            }
            if self.waiting.len() > FILES_MAX + 1 {
                self.waiting.pop_last();
            }
        }
        Ok(())
    }

    fn visit(&mut self, path: PathBuf) -> io::Result<WalkedFile> {
        self.last.clone_from(&path);
        let full = self.top.join(&path);
        let file = File::from(self.root.open(&full, OFlags::PATH | OFlags::NOFOLLOW)?);
        let (mut found, mut target, mut data) = (file.metadata()?, None, None);
        let kind = match FileType::from_raw_mode(found.mode()) {
            FileType::RegularFile if found.len() <= SMALL_BYTES => {
                if let Some(read) = read_small(self.paths, &self.root, full, SMALL_BYTES)? {
                    (found, data) = (read.0, Some(read.1));
                }
                FileKind::File
            }
            FileType::RegularFile => FileKind::File,
            FileType::Directory => self.list(&path).map(|()| FileKind::Directory)?,
            FileType::Symlink => {
                target = Some(FilePath::new(readlinkat(&file, "", Vec::new())?.as_bytes()));
                FileKind::Symlink
            }
            FileType::Fifo => FileKind::Fifo,
            FileType::CharacterDevice => FileKind::CharDevice,
            FileType::BlockDevice => FileKind::BlockDevice,
            FileType::Socket | FileType::Unknown => FileKind::Socket,
        };
        let info = FileInfo {
            path: FilePath::new(path.as_os_str().as_bytes()),
            kind,
            mode: (found.mode() & 0o7777) as u16,
            size: data.as_ref().map_or(found.len(), |it| it.size),
            links: found.nlink() as u32,
            mtime: Timestamp { seconds: found.mtime(), nanos: found.mtime_nsec() as u32 },
            target,
        };
        Ok(WalkedFile { info, inode: found.ino(), data_base64: data.map(|it| it.data_base64) })
    }
}

/// Programs run meanwhile, and may remove a name or replace one of its directories.
fn unless_gone<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome.as_ref().err().and_then(io::Error::raw_os_error) {
        Some(libc::ENOENT | libc::ENOTDIR | libc::ELOOP) => Ok(None),
        _ => outcome.map(Some),
    }
}
