//! Unpacks the tar archive of a `put`, as it arrives.

use std::collections::HashMap;
use std::ffi::OsStr;
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::path::{Component, Path, PathBuf};

use forklog_core::{Result, Timestamp, WorkBudget};
use forklog_disk::{TarKind, TarMember, TarReader};
use forklog_protocol::api::{FilePath, PutFile};
use rustix::fs::{OFlags, fstat};
use tokio::io::AsyncRead;

use super::paths::LastLink;
use super::writing::{Status, Writer, set_directory_status, unwritable};

/// Bounds the memory for the maps of sparse files, which come before their data.
const MAP_BYTES_MAX: u64 = 64 << 20;
/// A directory has these until its files are in, since a host need not be root.
const OWNERS_BITS: u32 = 0o700;

struct Unpacker<'a> {
    writer: &'a Writer<'a>,
    /// Where commands see the top.
    top: PathBuf,
    keeps_times: bool,
    has_made_top: bool,
    /// The directories that the latest member is in. Each gets its status once the archive has left it.
    entered: Vec<(PathBuf, OwnedFd, Status)>,
    /// The times of those that it has left, by their inodes, since it may come back to any.
    dated: HashMap<u64, Timestamp>,
}

/// `top` is where the entry's path leads.
pub async fn unpack(
    writer: &Writer<'_>,
    entry: &PutFile,
    top: &Path,
    archive: impl AsyncRead + Unpin,
) -> Result<()> {
    let job = WorkBudget::new(MAP_BYTES_MAX).reserve(0).await?;
    let mut archive = TarReader::new(archive, &job);
    // What is no archive at all changes nothing.
    let mut next = archive.next().await?;
    let has_made_top = writer.root.open(top, OFlags::PATH | OFlags::DIRECTORY).is_err();
    writer.directory(top).map_err(|cause| unwritable(&entry.path, &cause))?;
    let (top, keeps_times) = (writer.root.seen_at.join(top), entry.keeps_times);
    let (entered, dated) = Default::default();
    let mut unpacker = Unpacker { writer, top, keeps_times, has_made_top, entered, dated };
    while let Some(member) = next {
        unpacker.add(&member, &mut archive).await.map_err(|cause| {
            let path = unpacker.top.join(OsStr::from_bytes(&member.path));
            unwritable(&FilePath::new(path.as_os_str().as_bytes()), &cause)
        })?;
        next = archive.next().await?;
    }
    unpacker.leave_all_but(None).map_err(|cause| unwritable(&entry.path, &cause))
}

impl Unpacker<'_> {
    async fn add(
        &mut self,
        member: &TarMember,
        archive: &mut TarReader<'_, impl AsyncRead + Unpin>,
    ) -> io::Result<()> {
        let (name, writer) = (relative(&member.path)?, self.writer);
        self.leave_all_but(Some(&name))?;
        self.come_back_for(&name)?;
        let is_top = name.file_name().is_none();
        let mtime = (self.keeps_times && !is_top).then_some(member.mtime);
        let (path, status) =
            (self.resolve(&name)?, Status { mode: Some(member.mode.into()), mtime });
        match member.kind {
            // The top may be the workspace's root or its `/tmp`, whose mode should stay.
            TarKind::Directory if is_top && !self.has_made_top => Ok(()),
            TarKind::Directory => {
                // It has its mode before its files, so that no user sees them who may not.
                let (dir, mode) =
                    (writer.directory(&path)?, status.mode.map(|it| it | OWNERS_BITS));
                set_directory_status(&dir, Status { mode, mtime: None })?;
                if mode != status.mode || mtime.is_some() {
                    self.entered.push((name, dir, status));
                }
                Ok(())
            }
            _ if is_top => Err(io::Error::other("the top of an archive must be a directory")),
            TarKind::Symlink => writer.symlink(&path, &member.link, status),
            TarKind::Link => writer.link(&path, &self.resolve(&relative(&member.link)?)?),
            TarKind::Regular | TarKind::Continuous | TarKind::GNUSparse => {
                let (draft, mut end) = (writer.new_file(&path)?, 0);
                for run in &member.data {
                    end = draft.fill(run.clone(), archive.data(run.end - run.start)).await?;
                    if end < run.end {
                        return Err(io::Error::other("the archive ends in the middle of it"));
                    }
                }
                if end < member.size {
                    draft.file.set_len(member.size)?;
                }
                draft.finish(status)
            }
            _ => Err(io::Error::other("it is not a file, a directory or a link")),
        }
    }

    fn resolve(&self, name: &Path) -> io::Result<PathBuf> {
        self.writer.root.resolve(self.top.join(name).as_os_str().as_bytes(), LastLink::Keep)
    }

    /// Finishes the directories that `name` is not below.
    fn leave_all_but(&mut self, name: Option<&Path>) -> io::Result<()> {
        let is_below = |dir: &Path| name.is_some_and(|name| name.starts_with(dir) && name != dir);
        while let Some((_, dir, status)) = self.entered.pop_if(|(dir, ..)| !is_below(dir)) {
            let inode = fstat(&dir)?.st_ino;
            self.dated.extend(status.mtime.map(|mtime| (inode, mtime)));
            set_directory_status(dir, status)?;
        }
        Ok(())
    }

    /// Enters the directories above `name` that have been dated, and are about to lose their times.
    fn come_back_for(&mut self, name: &Path) -> io::Result<()> {
        if self.dated.is_empty() {
            return Ok(());
        }
        let last = self.entered.last().map_or_else(PathBuf::new, |it| it.0.clone());
        let above = Vec::from_iter(name.ancestors().skip(1).take_while(|dir| *dir != last));
        for dir in above.into_iter().rev() {
            let Ok(opened) = self.writer.root.open(&self.resolve(dir)?, OFlags::DIRECTORY) else {
                continue;
            };
            if let Some(&mtime) = self.dated.get(&fstat(&opened)?.st_ino) {
                self.entered.push((dir.into(), opened, Status { mode: None, mtime: Some(mtime) }));
            }
        }
        Ok(())
    }
}

/// A member's path from the top. As for `tar`, a `/` at its start means nothing.
fn relative(name: &[u8]) -> io::Result<PathBuf> {
    let mut path = PathBuf::new();
    for part in Path::new(OsStr::from_bytes(name)).components() {
        match part {
            Component::Normal(name) => path.push(name),
            Component::ParentDir => return Err(io::Error::other("a member's path has `..` in it")),
            _ => {}
        }
    }
    Ok(path)
}
