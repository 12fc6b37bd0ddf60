//! `put` and `get`. They go through the mount, so the kernel's caches and watches stay right.

use std::collections::{HashMap, VecDeque};
use std::ffi::OsString;
use std::fs::File;
use std::io::{self, ErrorKind as Io, Read, Seek, SeekFrom};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::ffi::OsStringExt;
use std::os::unix::fs::{FileExt, MetadataExt, fchown};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use blake3::Hash;
use forklog_core::{Error, Result};
use forklog_protocol::Router;
use forklog_protocol::api::{
    Base64, Done, FilePath, Get, Got, Owner, PIECE_BYTES_MAX, Put, PutFile, PutKind,
};
use parking_lot::Mutex;
use rustix::fs::{AtFlags, Gid, Mode, OFlags, Uid, chownat, fchmod, mkdirat, symlinkat, unlinkat};
use rustix::io::Errno;

use super::commands::{fingerprints, key_reused};
use super::rooted::Root;

/// A copy of a `put` that is delayed past this many later ones would be written again.
const KEYS_MAX: usize = 1 << 14;
const FILE_MODE: u32 = 0o644;
const DIRECTORY_MODE: u32 = 0o755;
const PERMISSION_BITS: u32 = 0o1777;

pub struct Files {
    workspace: PathBuf,
    /// Where commands see the workspace.
    seen_at: PathBuf,
    /// The parts of the workspace in whose place commands see the container's own files.
    covered: Vec<&'static str>,
    /// Its lock also keeps two copies of one `put` apart.
    done: Mutex<DonePuts>,
}

#[derive(Default)]
struct DonePuts {
    requests: HashMap<Hash, Hash>,
    /// The keys of `requests`, oldest first.
    order: VecDeque<Hash>,
}

impl Files {
    pub fn new(workspace: PathBuf, seen_at: PathBuf, covered: Vec<&'static str>) -> Self {
        Self { workspace, seen_at, covered, done: Mutex::default() }
    }

    pub fn register(self, router: &mut Router) {
        let files = Arc::new(self);
        let writer = files.clone();
        router.on(move |call| writer.clone().blocking(Self::put, call));
        router.on(move |call| files.clone().blocking(Self::get, call));
    }

    async fn blocking<C: Send + 'static, T: Send + 'static>(
        self: Arc<Self>,
        handler: fn(&Self, C) -> Result<T>,
        call: C,
    ) -> Result<T> {
        let handled = tokio::task::spawn_blocking(move || handler(&self, call)).await;
        handled.map_err(|panic| Error::internal(panic.to_string()))?
    }

    fn get(&self, Get { path, offset, .. }: Get) -> Result<Got> {
        let inside = self.inside(&path)?;
        let read = || {
            let mut file = self.root()?.open_file(&inside, OFlags::RDONLY, Mode::empty())?;
            let mut data = Vec::new();
            file.seek(SeekFrom::Start(offset))?;
            (&file).take(PIECE_BYTES_MAX as u64).read_to_end(&mut data)?;
            Ok(Got { size: file.metadata()?.len(), data_base64: Base64::new(&data) })
        };
        read().map_err(|cause| refusal("read", &path, &cause))
    }

    fn put(&self, call: Put) -> Result<Done> {
        let (key, request) = fingerprints(&call.key, &call)?;
        let mut done = self.done.lock();
        if let Some(first) = done.requests.get(&key) {
            return if *first == request { Ok(Done {}) } else { Err(key_reused(&call.key)) };
        }
        let decode = |file: &PutFile| Ok((self.inside(&file.path)?, file.data_base64.bytes()?));
        let decoded = call.files.iter().map(decode).collect::<Result<Vec<_>>>()?;
        for (file, (path, data)) in call.files.iter().zip(decoded) {
            let write = || Writer::new(self.root()?, call.owner)?.write(&path, file, &data);
            write().map_err(|cause| refusal("write", &file.path, &cause))?;
        }
        done.requests.insert(key, request);
        done.order.push_back(key);
        if done.order.len() > KEYS_MAX
            && let Some(oldest) = done.order.pop_front()
        {
            done.requests.remove(&oldest);
        }
        Ok(Done {})
    }

    fn root(&self) -> io::Result<Root> {
        File::open(&self.workspace).map(Root)
    }

    fn inside(&self, path: &FilePath) -> Result<PathBuf> {
        let given = PathBuf::from(OsString::from_vec(path.bytes()?));
        let whole = self.seen_at.join(given);
        let below = whole.strip_prefix(&self.seen_at).map_err(|_| {
            Error::invalid(format!("{path} is outside the workspace"))
                .with_hint(format!("the workspace is at {}", self.seen_at.display()))
        })?;
        if self.covered.iter().any(|it| whole.starts_with(it)) {
            return Err(Error::invalid(format!("{path} is the container's, not the workspace's"))
                .with_hint("reach it with `exec`"));
        }
        Ok(below.to_owned())
    }
}

struct Writer {
    root: Root,
    owner: Owner,
}

impl Writer {
    fn new(root: Root, owner: Option<Owner>) -> io::Result<Self> {
        let top = root.0.metadata()?;
        Ok(Self { root, owner: owner.unwrap_or(Owner { uid: top.uid(), gid: top.gid() }) })
    }

    fn write(&self, path: &Path, file: &PutFile, data: &[u8]) -> io::Result<()> {
        let mode = file.mode.map(|mode| Mode::from(mode & PERMISSION_BITS));
        let written = match file.kind {
            PutKind::Directory => self.directory(path)?,
            PutKind::File => self.file(path, file.offset, data)?.into(),
            PutKind::Symlink => return self.symlink(path, data),
        };
        Ok(mode.map_or(Ok(()), |mode| fchmod(written, mode))?)
    }

    /// Opens a directory, after making whatever is missing of it.
    fn directory(&self, path: &Path) -> io::Result<OwnedFd> {
        let open = |path: &Path| self.root.open(path, OFlags::DIRECTORY, Mode::empty());
        let is_missing = |path: &&Path| open(path).is_err_and(|it| it.kind() == Io::NotFound);
        let missing: Vec<_> = path.ancestors().take_while(is_missing).collect();
        for dir in missing.into_iter().rev() {
            let (Some(parent), Some(name)) = (dir.parent(), dir.file_name()) else { continue };
            match mkdirat(open(parent)?, name, DIRECTORY_MODE.into()) {
                Err(Errno::EXIST) => {}
                made => made
                    .map_err(Into::into)
                    .and_then(|()| self.adopt(open(dir)?, DIRECTORY_MODE))?,
            }
        }
        open(path)
    }

    fn file(&self, path: &Path, offset: u64, data: &[u8]) -> io::Result<File> {
        let file = match self.root.open_file(path, OFlags::WRONLY, Mode::empty()) {
            Err(cause) if cause.kind() == Io::NotFound && offset == 0 => {
                self.directory(path.parent().unwrap_or(path))?;
                let new =
                    self.root.open_file(path, OFlags::WRONLY | OFlags::CREATE, FILE_MODE.into())?;
                self.adopt(&new, FILE_MODE)?;
                new
            }
            Ok(file) if offset == 0 => file.set_len(0).map(|()| file)?,
            opened => opened?,
        };
        file.write_all_at(data, offset).map(|()| file)
    }

    fn symlink(&self, path: &Path, target: &[u8]) -> io::Result<()> {
        let (parent, name) = path.parent().zip(path.file_name()).ok_or(Errno::ISDIR)?;
        let dir = self.directory(parent)?;
        match unlinkat(&dir, name, AtFlags::empty()) {
            Ok(()) | Err(Errno::NOENT) => symlinkat(target, &dir, name)?,
            Err(errno) => return Err(errno.into()),
        }
        let (uid, gid) = (Uid::from_raw(self.owner.uid), Gid::from_raw(self.owner.gid));
        Ok(chownat(&dir, name, Some(uid), Some(gid), AtFlags::SYMLINK_NOFOLLOW)?)
    }

    /// Gives something new its owner, and a mode that does not depend on the host's umask.
    fn adopt(&self, new: impl AsFd, mode: u32) -> io::Result<()> {
        fchown(&new, Some(self.owner.uid), Some(self.owner.gid))?;
        Ok(fchmod(new, mode.into())?)
    }
}

fn refusal(verb: &str, path: &FilePath, cause: &io::Error) -> Error {
    let message = format!("cannot {verb} {path}: {cause}");
    match cause.raw_os_error() {
        Some(libc::ENOENT) => Error::not_found(message),
        Some(libc::EIO | libc::EAGAIN | libc::ENOTCONN) => Error::unavailable(message),
        _ => Error::invalid(message),
    }
}
