//! Notices that the machine has changed under a view.
//!
//! Linux takes a mount away, in every namespace, when the name that it stands on is removed or
//! replaced. The machine's own files then show where the workspace was, or where a secret was covered.

use std::fs::{self, File, Metadata};
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use forklog_fuse::{mount_dir_of, mount_table};
use rustix::fs::{Mode, OFlags, ResolveFlags, major, minor, openat2};
use serde::{Deserialize, Serialize};

/// What must stay true of a view.
#[derive(Clone, Serialize, Deserialize)]
pub struct Watch {
    /// The real name of the fixed path.
    pub(super) workspace: Name,
    /// Whether the directory above that is the machine's. A command may rename one that is its own.
    pub(super) is_on_machine: bool,
    pub(super) secrets: Vec<Name>,
    /// The device of the file system that holds its layers.
    #[serde(default)]
    pub(super) layers: Option<u64>,
}

/// A path that need not be UTF-8, as JSON would have it.
#[derive(Clone, Serialize, Deserialize)]
#[serde(untagged)]
pub(super) enum Name {
    Text(String),
    Bytes(std::ffi::OsString),
}

impl Name {
    pub(super) fn of(path: &Path) -> Self {
        path.to_str().map_or_else(|| Self::Bytes(path.into()), |text| Self::Text(text.into()))
    }

    fn path(&self) -> &Path {
        match self {
            Self::Text(text) => Path::new(text),
            Self::Bytes(bytes) => Path::new(bytes),
        }
    }
}

impl Watch {
    /// Whether the host's disk has failed a write of the layers, as it does once it is full. That shows
    /// to commands only later, as a failed `fsync` or lost bytes.
    pub fn has_damaged_layers(&self) -> bool {
        let Some(device) = self.layers else { return false };
        let link = fs::read_link(format!("/sys/dev/block/{}:{}", major(device), minor(device)));
        let Some(name) = link.as_deref().ok().and_then(Path::file_name) else { return false };
        // A failed write of data is only a warning to ext4.
        let counts = ["warning_count", "errors_count"]
            .map(|it| Path::new("/sys/fs/ext4").join(name).join(it));
        counts.iter().flat_map(fs::read_to_string).any(|count| count.trim() != "0")
    }

    /// A path at which the view shows the machine's files, and should not.
    pub fn breach(&self, inside: &Inside) -> io::Result<Option<PathBuf>> {
        let workspace = self.workspace.path();
        let is_in_place =
            |path: &Path| path == workspace || !self.is_on_machine && mount_dir_of(path).is_none();
        let mounts = mount_table(&inside.process)?;
        // A process that is exiting has no mounts left.
        if !mounts.is_empty() && !mounts.iter().any(|it| it.is_workspace && is_in_place(&it.path)) {
            return Ok(Some(workspace.to_owned()));
        }
        // A layer gives files other numbers, but keeps these.
        let marks = |it: &Metadata| {
            (it.mode(), it.size(), it.mtime(), it.mtime_nsec(), it.ctime(), it.ctime_nsec())
        };
        let shows = |secret: &PathBuf| {
            let seen = (!secret.starts_with(workspace)).then(|| inside.status(secret)).flatten();
            seen.zip(secret.metadata().ok()).is_some_and(|(seen, real)| {
                (real.is_dir() || real.is_file()) && marks(&seen) == marks(&real)
            })
        };
        Ok(self.secrets.iter().filter_map(|it| it.path().canonicalize().ok()).find(shows))
    }
}

/// A sandbox's view, as a process outside it finds it.
pub struct Inside {
    process: PathBuf,
    root: File,
}

impl Inside {
    /// `init` is a pidfd.
    pub fn of(init: &OwnedFd) -> io::Result<Self> {
        let facts = fs::read_to_string(format!("/proc/self/fdinfo/{}", init.as_raw_fd()))?;
        let id = facts.lines().find_map(|line| line.strip_prefix("Pid:")).unwrap_or_default();
        let process = Path::new("/proc").join(id.trim());
        let root = rustix::fs::open(process.join("root"), OFlags::PATH | OFlags::CLOEXEC, 0.into());
        Ok(Self { root: root?.into(), process })
    }

    /// The mount namespace of root's commands. It keeps the workspace mounted, so drop it soon.
    pub fn common_mounts(&self) -> io::Result<File> {
        File::open(self.process.join(format!("fd/{}", forklog_init::COMMON_MOUNTS)))
    }

    /// Whether the real name `path` leads to the machine's own file.
    pub fn has_machines(&self, path: &Path) -> bool {
        let identity = |it: Metadata| (it.dev(), it.ino());
        self.status(path).is_some_and(|it| path.metadata().ok().map(identity) == Some(identity(it)))
    }

    fn status(&self, path: &Path) -> Option<Metadata> {
        let flags = OFlags::PATH | OFlags::CLOEXEC;
        let resolve = ResolveFlags::IN_ROOT | ResolveFlags::NO_SYMLINKS;
        let found = openat2(&self.root, path, flags, Mode::empty(), resolve).ok()?;
        File::from(found).metadata().ok()
    }
}
