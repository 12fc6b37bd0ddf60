//! `put`, which replaces each name as `tar` does, once for each key.
//!
//! A save or a program can look at any moment. So each file and link is made as a private draft beside
//! its name, and is renamed once it has all of its bytes, its owner and its mode.

use std::collections::HashMap;
use std::ffi::{OsStr, OsString};
use std::fs::File;
use std::io::{self, ErrorKind as Io};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::fs::{FileExt, MetadataExt, fchown};
use std::path::Path;
use std::sync::Arc;

use blake3::Hash;
use forklog_core::{Error, ErrorCode, ErrorKind, Result};
use forklog_protocol::api::{
    Done, FilePath, GOES_ON, Owner, PIECE_BYTES_MAX, Put, PutFile, PutKind, TOP_PART, unmarked,
};
use forklog_protocol::node::Refusal;
use forklog_protocol::{Attempt, Attempted, Call};
use rustix::fs::{AtFlags, FileType, Gid, Mode, OFlags, Stat, Uid};
use rustix::fs::{chownat, fchmod, fstat, mkdirat, openat, renameat, statat, symlinkat, unlinkat};
use rustix::io::Errno;
use tokio::sync::{Mutex, Semaphore};

use super::paths::{LastLink, Paths, Root};
use super::{blocking, refusal};
use crate::shim::commands::{fingerprints, key_reused};
use crate::shim::refusals::Refusals;

/// Every key lasts as long as the lease. This many take some 80 MB, and can carry 500 GB.
const KEYS_MAX: usize = 1_000_000;
/// Bounds the calls that wait for a mount that is held up. Their callers may have given up long ago.
const WAITING_BYTES_MAX: usize = 32 << 20;
/// About what a call takes for each of its files, besides their text.
const FILE_OVERHEAD_BYTES: usize = 256;
const FILE_MODE: u32 = 0o644;
const DIRECTORY_MODE: u32 = 0o755;
const PERMISSION_BITS: u32 = 0o1777;

pub struct Puts {
    paths: Arc<Paths>,
    /// It has a permit for each byte.
    waiting: Semaphore,
    /// Its lock also keeps two copies of one `put` apart.
    done: Arc<Mutex<DonePuts>>,
}

#[derive(Default)]
struct DonePuts {
    /// The hash of each key's request, and how many times its series had been broken off by then.
    requests: HashMap<ShortHash, (ShortHash, u32)>,
    /// How many times a refusal has broken off each series. Its caller may then undo the earlier calls,
    /// so a repeat of those must not pass for done.
    breaks: HashMap<ShortHash, u32>,
    /// The file that each series of calls may be half way through.
    unfinished: HashMap<ShortHash, (ShortHash, Begun)>,
    refusals: Refusals,
}

type ShortHash = [u8; 16];

#[derive(Clone, Copy)]
struct Begun {
    ino: u64,
    /// It is `None` once the file has its own name.
    draft: Option<Draft>,
}

#[derive(Clone, Copy)]
struct Draft {
    /// The number in its temporary name.
    number: u64,
    /// The mode that it gets when it is whole.
    mode: u32,
}

impl Puts {
    pub fn new(paths: Arc<Paths>) -> Arc<Self> {
        Arc::new(Self { paths, waiting: Semaphore::new(WAITING_BYTES_MAX), done: Arc::default() })
    }

    pub async fn put(self: Arc<Self>, copy: Attempted<Put>) -> Result<Done> {
        let Attempted { call, attempt } = copy;
        let bytes = Put::WIRE.encode(&call).len() + (call.files.len() + 1) * FILE_OVERHEAD_BYTES;
        let bytes = bytes.min(WAITING_BYTES_MAX) as u32;
        let busy = |_| Error::unavailable(format!("too many puts wait for lease {}", call.lease));
        let _waiting = self.waiting.try_acquire_many(bytes).map_err(busy)?;
        let (paths, mut done) = (self.paths.clone(), self.done.clone().lock_owned().await);
        blocking(move || done.put(&paths, &call, attempt, KEYS_MAX)).await.map(|()| Done {})
    }

    pub async fn refuse(self: Arc<Self>, Refusal { key, attempt, error }: Refusal) -> Result<bool> {
        let bytes = (FILE_OVERHEAD_BYTES + key.len() + error.message.len()).min(WAITING_BYTES_MAX);
        let busy = |_| Error::unavailable("too many puts wait for the lease");
        let _waiting = self.waiting.try_acquire_many(bytes as u32).map_err(busy)?;
        Ok(self.done.lock().await.refuse(&key, Some(attempt), error))
    }
}

impl DonePuts {
    /// Returns whether a call has taken the key.
    fn refuse(&mut self, key: &str, attempt: Option<Attempt>, error: Error) -> bool {
        let is_taken = self.requests.contains_key(&id_of(key));
        if let Some(series) = series_of(key)
            && !is_taken
            && !self.is_out_of_turn(key)
            && self.refusals.check_series(attempt).is_ok()
        {
            *self.breaks.entry(series).or_default() += 1;
        }
        self.refusals.record(blake3::hash(key.as_bytes()), attempt, error);
        is_taken
    }

    fn put(
        &mut self,
        paths: &Paths,
        call: &Put,
        attempt: Option<Attempt>,
        keys_max: usize,
    ) -> Result<()> {
        let (series, goes_on) = (series_of(&call.key), call.key.ends_with(GOES_ON));
        let (key, request) = (id_of(&call.key), shorten(fingerprints(&call.key, call)?.1));
        let breaks = series.and_then(|it| self.breaks.get(&it).copied()).unwrap_or(0);
        match self.requests.get(&key) {
            Some((first, _)) if *first != request => return Err(key_reused(&call.key)),
            Some((_, then)) if *then < breaks => {
                let message = format!("the put with the key {:?} was refused part way", call.key);
                return Err(Error::new(ErrorKind::KeyReused, message)
                    .with_hint("use a new key")
                    .with_code(ErrorCode::PartlyPut));
            }
            Some(_) => return Ok(()),
            None if self.is_out_of_turn(&call.key) => return Err(key_reused(&call.key)),
            None => {}
        }
        self.refusals.check(blake3::hash(call.key.as_bytes()), attempt)?;
        if self.requests.len() >= keys_max {
            return Err(Error::invalid(format!("a lease takes at most {keys_max} calls of put"))
                .with_hint("pause the session, and resume it"));
        }
        let decode = |file: &PutFile| Ok((file.path.bytes()?, file.data_base64.bytes()?));
        let decoded = call.files.iter().map(decode).collect::<Result<Vec<_>>>()?;
        let mut unfinished = series.and_then(|series| self.unfinished.get(&series).copied());
        let top = FilePath::new(b".");
        let writer = Writer::new(paths, call.owner).map_err(|it| refusal("open", &top, &it))?;
        for (at, (file, (path, data))) in call.files.iter().zip(decoded).enumerate() {
            let goes_on = call.files.get(at + 1).map_or(goes_on, |next| {
                next.offset > 0 && next.path.bytes().is_ok_and(|next| next == path)
            });
            let name = shorten(blake3::hash(&path));
            let begun = unfinished.filter(|it| it.0 == name).map(|it| it.1);
            let written = writer.write(&path, file, &data, begun, goes_on);
            // Whatever is missing is made, so only a program of the lease can have taken it away.
            let begun = written.map_err(|cause| match refusal("write", &file.path, &cause) {
                Error { kind: ErrorKind::NotFound, message, .. } => Error::invalid(message),
                refusal => refusal,
            })?;
            let may_go_on = goes_on || data.len() >= PIECE_BYTES_MAX;
            unfinished = begun.filter(|_| may_go_on).map(|begun| (name, begun));
        }
        match series.zip(unfinished) {
            Some((series, unfinished)) => _ = self.unfinished.insert(series, unfinished),
            None => _ = series.and_then(|series| self.unfinished.remove(&series)),
        }
        self.requests.insert(key, (request, breaks));
        Ok(())
    }

    /// Whether it would make the top directory of a `put` that has begun without one.
    fn is_out_of_turn(&self, key: &str) -> bool {
        key.rsplit_once('/').is_some_and(|(series, part)| {
            part == TOP_PART && self.requests.contains_key(&id_of(&format!("{series}/0")))
        })
    }
}

/// A mark belongs to the request, so the same key with another mark is a key that is reused.
fn id_of(key: &str) -> ShortHash {
    shorten(blake3::hash(unmarked(key).as_bytes()))
}

fn series_of(key: &str) -> Option<ShortHash> {
    key.rsplit_once('/').map(|it| shorten(blake3::hash(it.0.as_bytes())))
}

fn shorten(hash: Hash) -> ShortHash {
    *hash.as_bytes().first_chunk().expect("a hash is longer")
}

struct Writer<'a> {
    root: Root<'a>,
    owner: Option<Owner>,
    root_owner: Owner,
}

/// A name in a directory that is held open, so that no link can come between the two.
struct Name<'a>(OwnedFd, &'a OsStr);

impl<'a> Writer<'a> {
    fn new(paths: &'a Paths, owner: Option<Owner>) -> io::Result<Self> {
        let root = paths.root()?;
        let top = root.dir.metadata()?;
        Ok(Self { root, owner, root_owner: Owner { uid: top.uid(), gid: top.gid() } })
    }

    /// Returns a regular file. `begun` is the one that its earlier pieces went to.
    fn write(
        &self,
        path: &[u8],
        entry: &PutFile,
        data: &[u8],
        begun: Option<Begun>,
        goes_on: bool,
    ) -> io::Result<Option<Begun>> {
        let last_name = path.rsplit(|&byte| byte == b'/').next();
        if entry.kind != PutKind::Directory && matches!(last_name, Some(b"" | b"." | b"..")) {
            return Err(io::Error::other("the path is a directory's; add the name of the file"));
        }
        let path = self.root.resolve(path, LastLink::Keep)?;
        let mode = entry.mode.map(|mode| mode & PERMISSION_BITS);
        let set_mode = |written: &File| mode.map_or(Ok(()), |mode| fchmod(written, mode.into()));
        let (file, draft) = match entry.kind {
            PutKind::Symlink => return self.symlink(&path, data).map(|()| None),
            PutKind::Directory => {
                let dir = self.directory(&path)?;
                return mode.map_or(Ok(()), |mode| set_directory_mode(dir, mode)).map(|()| None);
            }
            PutKind::File if entry.offset == 0 => {
                self.new_file(&path).map(|(file, draft)| (file, Some(draft)))?
            }
            PutKind::File => (self.begun_file(&path, begun)?, begun.and_then(|it| it.draft)),
        };
        let draft = draft.map(|it| Draft { mode: mode.unwrap_or(it.mode), ..it });
        let fill = || {
            file.write_all_at(data, entry.offset)?;
            match draft {
                None => set_mode(&file)?,
                Some(_) if goes_on => {}
                Some(Draft { number, mode }) => {
                    fchmod(&file, mode.into())?;
                    self.name(&path)?.take_from(&draft_name(number))?;
                }
            }
            Ok(Some(Begun { ino: file.metadata()?.ino(), draft: draft.filter(|_| goes_on) }))
        };
        let filled = fill();
        if filled.is_err()
            && let Some(draft) = draft
            && let Ok(name) = self.name(&path)
        {
            name.discard(&draft_name(draft.number));
        }
        filled
    }

    fn directory(&self, path: &Path) -> io::Result<OwnedFd> {
        if path.file_name().is_some() {
            let name = self.name(path)?;
            if name.status()?.is_some_and(|old| !kind_of(&old).is_dir()) {
                name.remove()?;
            }
        }
        self.make_directories(path)
    }

    /// What the call leaves out is taken from a file that it replaces, as an editor would do.
    fn owner_and_mode(&self, name: &Name) -> io::Result<(Owner, u32)> {
        let old = name.status()?.filter(|old| kind_of(old).is_file());
        let owner = old.map_or(self.root_owner, |old| Owner { uid: old.st_uid, gid: old.st_gid });
        let mode = old.map_or(FILE_MODE, |old| old.st_mode & PERMISSION_BITS);
        Ok((self.owner.unwrap_or(owner), mode))
    }

    fn new_file(&self, path: &Path) -> io::Result<(File, Draft)> {
        let (name, number) = (self.name(path)?, rand::random());
        let ((owner, mode), draft) = (self.owner_and_mode(&name)?, draft_name(number));
        let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL | OFlags::CLOEXEC;
        let new = openat(&name.0, &draft, flags, Mode::RUSR | Mode::WUSR)?;
        fchown(&new, Some(owner.uid), Some(owner.gid)).inspect_err(|_| name.discard(&draft))?;
        Ok((new.into(), Draft { number, mode }))
    }

    fn begun_file(&self, path: &Path, begun: Option<Begun>) -> io::Result<File> {
        let path = match begun.and_then(|it| it.draft) {
            Some(draft) => path.with_file_name(draft_name(draft.number)),
            None => path.to_owned(),
        };
        let file = self.root.open_file(&path, OFlags::WRONLY)?;
        let status = file.metadata()?;
        if status.nlink() != 1 || begun.is_some_and(|it| it.ino != status.ino()) {
            return Err(io::Error::other("it was replaced or linked between two of its pieces"));
        }
        Ok(file)
    }

    fn symlink(&self, path: &Path, target: &[u8]) -> io::Result<()> {
        let (name, draft) = (self.name(path)?, draft_name(rand::random()));
        let (Owner { uid, gid }, _) = self.owner_and_mode(&name)?;
        symlinkat(target, &name.0, &draft)?;
        let (uid, gid) = (Uid::from_raw(uid), Gid::from_raw(gid));
        let finish = || {
            chownat(&name.0, &draft, Some(uid), Some(gid), AtFlags::SYMLINK_NOFOLLOW)?;
            name.take_from(&draft)
        };
        finish().inspect_err(|_| name.discard(&draft))
    }

    fn name<'p>(&self, path: &'p Path) -> io::Result<Name<'p>> {
        let (parent, name) = path.parent().zip(path.file_name()).ok_or(Errno::ISDIR)?;
        Ok(Name(self.make_directories(parent)?, name))
    }

    /// Opens a directory, after making whatever is missing of it.
    fn make_directories(&self, path: &Path) -> io::Result<OwnedFd> {
        let open = |path: &Path| self.root.open(path, OFlags::DIRECTORY);
        let is_missing = |path: &&Path| open(path).is_err_and(|it| it.kind() == Io::NotFound);
        let missing: Vec<_> = path.ancestors().take_while(is_missing).collect();
        for dir in missing.into_iter().rev() {
            let (Some(parent), Some(name)) = (dir.parent(), dir.file_name()) else { continue };
            match mkdirat(open(parent)?, name, DIRECTORY_MODE.into()) {
                Ok(()) => adopt(open(dir)?, self.owner.unwrap_or(self.root_owner), DIRECTORY_MODE)?,
                Err(Errno::EXIST) => {}
                Err(errno) => return Err(errno.into()),
            }
        }
        open(path)
    }
}

impl Name<'_> {
    fn status(&self) -> io::Result<Option<Stat>> {
        match statat(&self.0, self.1, AtFlags::SYMLINK_NOFOLLOW) {
            Err(Errno::NOENT) => Ok(None),
            found => Ok(Some(found?)),
        }
    }

    /// Gives the name to a file beside it.
    fn take_from(&self, draft: &OsStr) -> io::Result<()> {
        if self.status()?.is_some_and(|old| kind_of(&old).is_dir()) {
            self.remove()?;
        }
        Ok(renameat(&self.0, draft, &self.0, self.1)?)
    }

    /// The failure that has made the draft useless is the one to report.
    fn discard(&self, draft: &OsStr) {
        let _ = unlinkat(&self.0, draft, AtFlags::empty());
    }

    /// Returns what had the name. A directory goes only if it is empty.
    fn remove(&self) -> io::Result<Option<Stat>> {
        let Some(old) = self.status()? else { return Ok(None) };
        let flags = if kind_of(&old).is_dir() { AtFlags::REMOVEDIR } else { AtFlags::empty() };
        match unlinkat(&self.0, self.1, flags) {
            Ok(()) | Err(Errno::NOENT) => Ok(Some(old)),
            Err(Errno::NOTEMPTY) => Err(Errno::ISDIR.into()),
            Err(errno) => Err(errno.into()),
        }
    }
}

fn draft_name(number: u64) -> OsString {
    format!(".forklog-put-{number:016x}").into()
}

fn kind_of(status: &Stat) -> FileType {
    FileType::from_raw_mode(status.st_mode)
}

/// Gives a new directory its owner, and a mode that does not depend on the host's umask.
fn adopt(new: impl AsFd, owner: Owner, mode: u32) -> io::Result<()> {
    fchown(&new, Some(owner.uid), Some(owner.gid))?;
    set_directory_mode(new, mode)
}

/// No call can give a set-id bit, so none takes that of a directory away. Nor does `chmod 755`.
fn set_directory_mode(dir: impl AsFd, mode: u32) -> io::Result<()> {
    let kept = Mode::from(fstat(&dir)?.st_mode) & (Mode::SUID | Mode::SGID);
    Ok(fchmod(dir, Mode::from(mode) | kept)?)
}

#[cfg(test)]
mod tests {
    use std::fs;

    use forklog_core::ErrorKind;
    use forklog_protocol::api::Base64;

    use super::*;

    fn paths(dir: &Path) -> Paths {
        Paths { workspace: dir.into(), seen_at: "/".into(), covered: Vec::new() }
    }

    /// A call that writes one whole piece of the file `f`.
    fn call(key: &str, piece: u64, byte: u8) -> Put {
        let (path, kind, offset) = (FilePath::new(b"f"), PutKind::File, piece << 19);
        let data_base64 = Base64::new(&vec![byte; PIECE_BYTES_MAX]);
        let files = vec![PutFile { path, kind, mode: None, offset, data_base64 }];
        Put { lease: "l-0-1-1-1".parse().unwrap(), key: key.into(), owner: None, files }
    }

    #[test]
    fn past_the_limit_a_new_key_is_refused_and_none_is_forgotten() {
        let (dir, mut done) = (tempfile::tempdir().unwrap(), DonePuts::default());
        let mut put = |key, byte| done.put(&paths(dir.path()), &call(key, 0, byte), None, 2);
        put("first", 1).and(put("second", 2)).unwrap();
        assert_eq!(put("third", 3).unwrap_err().kind, ErrorKind::Invalid);
        assert_eq!(put("first", 3).unwrap_err().kind, ErrorKind::KeyReused);
        put("first", 1).unwrap();
        assert_eq!(fs::read(dir.path().join("f")).unwrap()[0], 2);
    }

    #[test]
    fn a_later_piece_goes_only_to_the_file_that_the_first_one_made() {
        let dir = tempfile::tempdir().unwrap();
        let [file, other, aside] = ["f", "other", "aside"].map(|name| dir.path().join(name));
        fs::write(&other, "other").unwrap();
        let replacements: [&dyn Fn() -> io::Result<()>; 3] = [
            &|| std::os::unix::fs::symlink("other", &file),
            &|| fs::hard_link(&other, &file),
            &|| fs::write(&file, "other"),
        ];
        for replace in replacements {
            let mut done = DonePuts::default();
            done.put(&paths(dir.path()), &call("k/0", 0, 1), None, 9).unwrap();
            fs::rename(&file, &aside).and_then(|()| replace()).unwrap();
            assert!(done.put(&paths(dir.path()), &call("k/1", 1, 1), None, 9).is_err());
            assert_eq!(fs::read(&file).unwrap(), b"other");
        }
    }

    #[test]
    fn a_draft_is_private_and_gets_its_mode_when_it_is_whole() {
        let (dir, mut done) = (tempfile::tempdir().unwrap(), DonePuts::default());
        let modes = || {
            let entries = fs::read_dir(dir.path()).unwrap().flatten();
            Vec::from_iter(entries.map(|it| it.metadata().unwrap().mode() & PERMISSION_BITS))
        };
        let mut first = call(&format!("k/0{GOES_ON}"), 0, 1);
        first.files[0].mode = Some(0o444);
        done.put(&paths(dir.path()), &first, None, 9).unwrap();
        assert_eq!(modes(), [0o600]);
        done.put(&paths(dir.path()), &call("k/1", 1, 1), None, 9).unwrap();
        assert_eq!(modes(), [0o444]);
    }

    #[tokio::test]
    async fn calls_that_wait_for_the_mount_are_bounded() {
        let dir = tempfile::tempdir().unwrap();
        let puts = Puts::new(paths(dir.path()).into());
        let held_up = puts.done.lock().await;
        let mut calls = Vec::from_iter((0..64).map(|n| {
            let copy = Attempted { call: call(&n.to_string(), 0, 1), attempt: None };
            Box::pin(futures::future::maybe_done(puts.clone().put(copy)))
        }));
        for call in &mut calls {
            _ = futures::poll!(call);
        }
        drop(held_up);
        futures::future::join_all(&mut calls).await;
        let outcomes = calls.iter_mut().map(|call| call.as_mut().take_output().unwrap());
        let (written, refused): (Vec<_>, Vec<_>) = outcomes.partition(Result::is_ok);
        assert!((32..64).contains(&written.len()), "{} waited", written.len());
        assert!(refused.into_iter().all(|it| it.unwrap_err().is_retryable()));
    }
}
