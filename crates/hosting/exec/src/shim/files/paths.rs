//! Finds the file of the workspace that a command would find by a path.
//!
//! The kernel can resolve a path as if the workspace were the root, but commands may see it elsewhere,
//! and see other files in place of some of its own. So links are followed here, one at a time. The
//! result has none, and is opened in a way that refuses any that appear meanwhile.

use std::ffi::{OsStr, OsString};
use std::fs::File;
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use rustix::fs::{FileType, Mode, OFlags, ResolveFlags, fstat, openat2, readlinkat};
use rustix::io::Errno;

use crate::container::rooted::open_regular;

/// The kernel's limits on one path.
const LINKS_MAX: usize = 40;
const PATH_BYTES_MAX: usize = 4095;

pub struct Paths {
    /// Where this process sees the workspace.
    pub workspace: PathBuf,
    /// Where commands see it.
    pub seen_at: PathBuf,
    /// The parts of it in whose place commands see the container's own files.
    pub covered: Vec<&'static str>,
}

/// What to do with a link that is the last name of a path.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum LastLink {
    Follow,
    Keep,
}

pub struct Root<'a> {
    pub dir: File,
    pub seen_at: &'a Path,
    /// Both as they are named and where they lead, since the runtime follows links to mount them.
    covered: Vec<PathBuf>,
}

impl Paths {
    pub fn root(&self) -> io::Result<Root<'_>> {
        let dir = File::open(&self.workspace)?;
        let mut root = Root { dir, seen_at: &self.seen_at, covered: Vec::new() };
        let mut covered = Vec::new();
        for path in &self.covered {
            for last in [LastLink::Keep, LastLink::Follow] {
                // Nothing can be mounted at a path that leads nowhere.
                covered.extend(root.resolve(path.as_bytes(), last).ok());
            }
        }
        root.covered = covered;
        Ok(root)
    }
}

impl Root<'_> {
    /// Returns a path from the workspace's root, in which only the last name can be a link. It need
    /// not exist. As for any program, a `/` at the end makes a link before it count as a parent.
    pub fn resolve(&self, path: &[u8], last: LastLink) -> io::Result<PathBuf> {
        if path.len() > PATH_BYTES_MAX {
            return Err(Errno::NAMETOOLONG.into());
        }
        let (mut at, mut rest, mut links) = (self.seen_at.to_owned(), Vec::new(), 0);
        descend(path, &mut at, &mut rest);
        while let Some(name) = rest.pop() {
            match name.as_bytes() {
                b"" | b"." => continue,
                b".." => _ = at.pop(),
                _ => at.push(name),
            }
            if self.seen_at.starts_with(&at) {
                continue;
            }
            let inside = self.inside(&at)?;
            if (last == LastLink::Follow || !rest.is_empty())
                && let Some(target) = self.link_at(inside)?
            {
                links += 1;
                if links > LINKS_MAX {
                    return Err(Errno::LOOP.into());
                }
                at.pop();
                descend(&target, &mut at, &mut rest);
            }
        }
        self.inside(&at).map(Path::to_owned)
    }

    /// Opens what [`Self::resolve`] returned, and follows no link.
    pub fn open(&self, path: &Path, flags: OFlags) -> io::Result<OwnedFd> {
        let resolve = ResolveFlags::BENEATH | ResolveFlags::NO_SYMLINKS;
        let path = Path::new(".").join(path);
        Ok(openat2(&self.dir, path, flags | OFlags::CLOEXEC, Mode::empty(), resolve)?)
    }

    pub fn open_file(&self, path: &Path, flags: OFlags) -> io::Result<File> {
        open_regular(flags, |flags| self.open(path, flags))
    }

    fn link_at(&self, path: &Path) -> io::Result<Option<Vec<u8>>> {
        match self.open(path, OFlags::PATH | OFlags::NOFOLLOW) {
            Ok(found) if FileType::from_raw_mode(fstat(&found)?.st_mode).is_symlink() => {
                Ok(Some(readlinkat(found, "", Vec::new())?.into_bytes()))
            }
            Err(cause) if cause.kind() != io::ErrorKind::NotFound => Err(cause),
            _ => Ok(None),
        }
    }

    fn inside<'p>(&self, seen: &'p Path) -> io::Result<&'p Path> {
        let refuse = |why| io::Error::other(format!("it leads to {}, {why}", seen.display()));
        let outside = || refuse(format!("and the workspace is at {}", self.seen_at.display()));
        let inside = seen.strip_prefix(self.seen_at).map_err(|_| outside())?;
        match self.covered.iter().any(|it| inside.starts_with(it)) {
            true => Err(refuse("which is the container's; reach it with `exec`".into())),
            false => Ok(inside),
        }
    }
}

/// Makes the names of `path` the next to be taken from the end of `rest`.
fn descend(path: &[u8], at: &mut PathBuf, rest: &mut Vec<OsString>) {
    if path.starts_with(b"/") {
        *at = "/".into();
    }
    rest.extend(path.rsplit(|&byte| byte == b'/').map(|name| OsStr::from_bytes(name).to_owned()));
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::symlink;

    use super::*;

    /// Where each path leads, or `-`, in a workspace that has these links.
    fn resolve_all(seen_at: &str, covered: &[&'static str], links: &str, paths: &str) -> String {
        let dir = tempfile::tempdir().unwrap();
        for (name, target) in links.split(' ').filter_map(|link| link.split_once('=')) {
            let name = dir.path().join(name);
            std::fs::create_dir_all(name.parent().unwrap()).unwrap();
            symlink(target, name).unwrap();
        }
        let (workspace, covered) = (dir.path().into(), covered.to_vec());
        let files = Paths { workspace, seen_at: seen_at.into(), covered };
        let root = files.root().unwrap();
        let resolve = |path: &str| match root.resolve(path.as_bytes(), LastLink::Keep) {
            Ok(found) => found.display().to_string(),
            Err(_) => "-".into(),
        };
        Vec::from_iter(paths.split(' ').map(resolve)).join(" ")
    }

    #[test]
    fn links_lead_where_they_do_for_a_command() {
        let links = "own=/srv/app/d d/up=.. out=/tmp root=/d loop=loop";
        let inside = "own/f own own/ d/up/own/f ../app/f /srv/app/f";
        assert_eq!(resolve_all("/srv/app", &[], links, inside), "d/f own d d/f f f");
        let outside = "out/f root/f ../f /f /srv d/up/../f loop/f";
        assert_eq!(resolve_all("/srv/app", &[], links, outside), "- - - - - - -");
    }

    #[test]
    fn no_path_reaches_what_the_container_covers() {
        let (covered, links) =
            (["/dev", "/etc/hosts"], "shm=/dev/shm etc=conf conf/hosts=../names");
        let hidden = "/dev/f shm/f a/../dev/f ../dev/f /dev/../f etc/hosts conf/hosts names";
        assert_eq!(resolve_all("/", &covered, links, hidden), "- - - - - - - -");
        assert_eq!(resolve_all("/", &covered, links, "shm devices ../etc/f"), "shm devices conf/f");
    }
}
