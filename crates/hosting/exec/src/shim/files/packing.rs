//! Makes a tar archive of a live directory, as it was at one moment, and so needs no save.
//!
//! Files are read at different times, so a database and its log might not match. Two equal readings show
//! what the directory held between them. Sizes and times would not be enough to compare, since a write to
//! a mapped page moves neither. So only the hashes of the archive's pieces are kept, and each reading must
//! have them. A stream that resumes is one more reading, which gives nothing before its offset.

use std::collections::HashMap;
use std::ffi::OsStr;
use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Instant;

use blake3::Hash;
use bytes::Bytes;
use forklog_core::Timestamp;
use forklog_disk::{PlainMember, TarKind};
use parking_lot::Mutex;
use rustix::fs::{Dir, FileType, OFlags, readlinkat};

use super::paths::{LastLink, Paths, Root};
use super::reading::{CALL_TIME, PIECE_BYTES, change};

const PIECE_LEN: usize = PIECE_BYTES as usize;
/// Bounds the names that one reading holds: those that wait for their turn, and those of hard links.
const NAME_BYTES_MAX: usize = 64 << 20;
const NAME_OVERHEAD_BYTES: usize = 64;

pub struct Packing {
    top: PathBuf,
    /// The hashes of the archive's pieces. Only the last piece is short, and it may be empty.
    hashes: Mutex<Vec<Hash>>,
}

impl Packing {
    pub fn new(paths: &Paths, path: &[u8]) -> io::Result<Self> {
        let root = paths.root()?;
        let top = root.resolve(path, LastLink::Follow)?;
        root.open(&top, OFlags::PATH | OFlags::DIRECTORY)?;
        Ok(Self { top, hashes: Mutex::default() })
    }

    /// `None` if it does not fit in a call, or takes too long.
    pub fn whole_if_small(&self, paths: &Paths) -> io::Result<Option<Bytes>> {
        let (too_much, mut whole) = (io::ErrorKind::FileTooLarge, None);
        let deadline = Some(Instant::now() + CALL_TIME);
        let read = self.read(paths, deadline, |piece| {
            whole = Some(piece).filter(|it| it.len() < PIECE_LEN);
            whole.as_ref().map(drop).ok_or_else(|| too_much.into())
        });
        match read.and_then(|()| self.read(paths, deadline, |_| Ok(()))) {
            Err(cause) if [too_much, io::ErrorKind::TimedOut].contains(&cause.kind()) => Ok(None),
            read => read.map(|()| whole),
        }
    }

    /// Succeeds only if a second reading finds the same.
    pub fn read_from(
        &self,
        paths: &Paths,
        offset: u64,
        mut give: impl FnMut(Bytes) -> io::Result<()>,
    ) -> io::Result<()> {
        let mut skip = offset;
        self.read(paths, None, |piece| {
            let skipped = skip.min(piece.len() as u64);
            skip -= skipped;
            give(piece.slice(skipped as usize..))
        })?;
        if skip > 0 {
            return Err(io::Error::other(format!("its archive has only {} bytes", offset - skip)));
        }
        // An empty piece is sent to nobody, but fails once the caller has gone.
        self.read(paths, None, |_| give(Bytes::new()))
    }

    fn read(
        &self,
        paths: &Paths,
        deadline: Option<Instant>,
        mut give: impl FnMut(Bytes) -> io::Result<()>,
    ) -> io::Result<()> {
        let mut index = 0;
        let give = |piece: Bytes| {
            let (found, mut hashes) = (blake3::hash(&piece), self.hashes.lock());
            match hashes.get(index) {
                Some(known) if *known != found => return Err(change()),
                Some(_) => {}
                None => hashes.push(found),
            }
            drop(hashes);
            index += 1;
            give(piece)
        };
        let mut archive = BufWriter::with_capacity(PIECE_LEN, Pieces { piece: Vec::new(), give });
        let (root, top) = (paths.root()?, &self.top);
        let mut walker =
            Walker { root, top, waiting: vec![], firsts: HashMap::new(), name_bytes: 0 };
        let mut pack = || {
            walker.wait(PathBuf::new())?;
            while let Some(name) = walker.waiting.pop() {
                if deadline.is_some_and(|it| it < Instant::now()) {
                    return Err(io::ErrorKind::TimedOut.into());
                }
                walker.name_bytes -= cost_of(&name);
                walker.add(&name, &mut archive).map_err(change_if_gone)?;
            }
            archive.write_all(&PlainMember::END).and_then(|()| archive.flush())
        };
        let packed = pack();
        // Dropping the buffer would write it out after a failure too.
        let (Pieces { piece, mut give }, _) = archive.into_parts();
        packed.and_then(|()| give(piece.into()))
    }
}

/// Gives on what is written to it, in whole pieces.
struct Pieces<F> {
    piece: Vec<u8>,
    give: F,
}

impl<F: FnMut(Bytes) -> io::Result<()>> Write for Pieces<F> {
    fn write(&mut self, data: &[u8]) -> io::Result<usize> {
        let len = data.len().min(PIECE_LEN - self.piece.len());
        self.piece.extend_from_slice(&data[..len]);
        if self.piece.len() == PIECE_LEN {
            (self.give)(std::mem::take(&mut self.piece).into())?;
        }
        Ok(len)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

struct Walker<'a> {
    root: Root<'a>,
    top: &'a Path,
    /// The paths from `top` that are still to come, the next one last.
    waiting: Vec<PathBuf>,
    /// The first name of each file that has several.
    firsts: HashMap<u64, PathBuf>,
    name_bytes: usize,
}

impl Walker<'_> {
    fn add(&mut self, name: &Path, archive: &mut BufWriter<impl Write>) -> io::Result<()> {
        let full = self.top.join(name);
        let mut file = File::from(self.root.open(&full, OFlags::PATH | OFlags::NOFOLLOW)?);
        let (mut found, mut link, mut size) = (file.metadata()?, Vec::new(), 0);
        let kind = match FileType::from_raw_mode(found.mode()) {
            FileType::RegularFile if let Some(first) = self.firsts.get(&found.ino()) => {
                link = first.as_os_str().as_bytes().to_vec();
                TarKind::Link
            }
            FileType::RegularFile => {
                file = self.root.open_file(&full, OFlags::RDONLY)?;
                found = file.metadata()?;
                size = found.len();
                if found.nlink() > 1 {
                    self.count(name)?;
                    self.firsts.insert(found.ino(), name.to_owned());
                }
                TarKind::Regular
            }
            FileType::Directory => self.list(name).map(|()| TarKind::Directory)?,
            FileType::Symlink => {
                link = readlinkat(&file, "", Vec::new())?.into_bytes();
                TarKind::Symlink
            }
            FileType::Fifo => TarKind::Fifo,
            _ => return Ok(()),
        };
        let path = if name.file_name().is_some() { name.as_os_str().as_bytes() } else { b"." };
        let mtime = Timestamp { seconds: found.mtime(), nanos: found.mtime_nsec() as u32 };
        let mode = found.mode() & 0o1777;
        PlainMember { path, kind, mode, mtime, link: &link, size }.write(file, archive)
    }

    fn list(&mut self, directory: &Path) -> io::Result<()> {
        let first = self.waiting.len();
        for entry in Dir::new(self.root.open(&self.top.join(directory), OFlags::DIRECTORY)?)? {
            let entry = entry?;
            let name = OsStr::from_bytes(entry.file_name().to_bytes());
            if name != "." && name != ".." {
                self.wait(directory.join(name))?;
            }
        }
        self.waiting[first..].sort_unstable_by(|a, b| b.as_os_str().cmp(a.as_os_str()));
        Ok(())
    }

    fn wait(&mut self, name: PathBuf) -> io::Result<()> {
        self.count(&name).map(|()| self.waiting.push(name))
    }

    fn count(&mut self, name: &Path) -> io::Result<()> {
        self.name_bytes += cost_of(name);
        match self.name_bytes > NAME_BYTES_MAX {
            true => Err(io::Error::other("it has too many names; `export` a saved position")),
            false => Ok(()),
        }
    }
}

fn cost_of(name: &Path) -> usize {
    NAME_OVERHEAD_BYTES + name.as_os_str().len()
}

/// Programs run meanwhile, and may remove a name or replace one of its directories.
fn change_if_gone(cause: io::Error) -> io::Error {
    match cause.raw_os_error() {
        Some(libc::ENOENT | libc::ENOTDIR | libc::ELOOP) => change(),
        _ => cause,
    }
}
