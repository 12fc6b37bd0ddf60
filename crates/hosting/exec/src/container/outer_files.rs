//! Notices writes to those files of a container that are outside its workspace, and that the shim can
//! see: the layer over an `--image`, and its three files in `/etc`. The init looks at the rest.

use std::fs;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use rustix::fs::llistxattr;
use rustix::io::Errno;

use super::bundle::NAME_SERVICE;

type Looks = Vec<(PathBuf, Option<Look>)>;
type NameFile = (&'static str, Vec<u8>, Option<Rights>);

#[derive(Default)]
pub struct OuterFiles {
    /// The layer outlasts a container, so this is how it was before the first. Only these paths are
    /// looked at again, so no command can make a look take long.
    layer: Mutex<Option<Looks>>,
    /// Each container has its own. A fork is given its parent's `hosts`, so their times do not count.
    name_service: Mutex<Vec<NameFile>>,
}

#[derive(PartialEq)]
enum Look {
    /// A temporary file that is gone again has moved its times, so those are left out.
    Directory {
        rights: Rights,
        entries: usize,
    },
    Other {
        inode: u64,
        changed: (i64, i64),
    },
}

/// All that can change a file's ctime, apart from its contents and its times.
#[derive(PartialEq)]
struct Rights {
    mode_and_owners: [u32; 3],
    /// The names of its extended attributes, such as an ACL, but for overlayfs's own.
    attributes: Vec<Vec<u8>>,
}

impl Rights {
    fn of(path: &Path) -> io::Result<Self> {
        let (found, mut names) = (fs::symlink_metadata(path)?, [0; 1024]);
        let len = match llistxattr(path, &mut names) {
            Err(Errno::NOTSUP) => 0,
            listed => listed?,
        };
        let is_users = |name: &&[u8]| !name.is_empty() && !name.starts_with(b"trusted.");
        let names = names[..len].split(|byte| *byte == 0).filter(is_users);
        let mode_and_owners = [found.mode(), found.uid(), found.gid()];
        Ok(Self { mode_and_owners, attributes: names.map(Vec::from).collect() })
    }
}

impl OuterFiles {
    /// Call it once a container has started, and before it runs anything. All of these are in memory.
    pub fn note_start(&self, layer: &Path) {
        let read = |name| {
            let path = Path::new(NAME_SERVICE).join(name);
            (name, fs::read(&path).unwrap_or_default(), Rights::of(&path).ok())
        };
        *self.name_service.lock() = ["hostname", "hosts", "resolv.conf"].map(read).into();
        self.layer.lock().get_or_insert_with(|| look_below(layer));
    }

    /// The lease has given its image up, on which nothing had run.
    pub fn forget_layer(&self) {
        *self.layer.lock() = None;
    }

    pub fn changes(&self) -> Vec<String> {
        let mut changed = Vec::new();
        for (name, first, rights) in &*self.name_service.lock() {
            let path = Path::new(NAME_SERVICE).join(name);
            let is_same = fs::metadata(&path).is_ok_and(|it| it.len() == first.len() as u64)
                && Rights::of(&path).ok() == *rights
                && fs::read(path).is_ok_and(|now| now == *first);
            changed.extend((!is_same).then(|| format!("/etc/{name}")));
        }
        // Parents come first, so this stops before it could follow a link that a command has made.
        let layer = self.layer.lock();
        let layer = layer.as_deref().unwrap_or_default();
        if layer.iter().any(|(path, first)| look_at(path, layer.len()).ok() != *first) {
            changed.push("the layer over its image".into());
        }
        changed
    }
}

fn look_below(top: &Path) -> Looks {
    let (mut left, mut found) = (vec![top.to_owned()], Vec::new());
    while let Some(path) = left.pop() {
        let look = look_at(&path, usize::MAX).ok();
        if let Some(Look::Directory { .. }) = look {
            left.extend(fs::read_dir(&path).into_iter().flatten().flatten().map(|it| it.path()));
        }
        found.push((path, look));
    }
    found
}

fn look_at(path: &Path, entries_max: usize) -> io::Result<Look> {
    let found = fs::symlink_metadata(path)?;
    Ok(match found.is_dir() {
        true => Look::Directory {
            rights: Rights::of(path)?,
            entries: fs::read_dir(path)?.take(entries_max).count(),
        },
        false => Look::Other { inode: found.ino(), changed: (found.ctime(), found.ctime_nsec()) },
    })
}
