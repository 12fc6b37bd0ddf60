//! Lets a host see that another on its machine is holding up `sync(2)`, which waits for every mount.
//!
//! Each host keeps a small file in one directory, which it rewrites at every look. A file that has gone
//! stale is a frozen host's. Its lock tells that from a dead one's, whose mounts hold nothing up.

use std::fs::{self, File, TryLockError};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use forklog_core::Silence;
use serde::{Deserialize, Serialize};

use super::stalls::standstill;

/// Only root can write there, and only root's mounts hold up a `sync`.
const DIRECTORY: &str = "/run/forklog-hosts";
/// A hand-over lets go of the lock, and no successor takes this long to start.
const HAND_OVER_MAX: Duration = Duration::from_secs(60);
const RECORD_BYTES_MAX: usize = 64;

#[derive(Default, Serialize, Deserialize)]
pub struct Heartbeat {
    /// By the machine's monotonic clock.
    pub at: Duration,
    /// For how long a silence has kept a `syncfs` of one of its mounts waiting.
    pub sync_held: Duration,
    pub is_stall: bool,
    pub is_handing_over: bool,
}

pub struct Neighbours {
    own: PathBuf,
    file: File,
}

impl Neighbours {
    /// It replaces whatever file a predecessor has left.
    pub fn join(mount_dir: &Path, at: Duration) -> io::Result<Self> {
        Self::join_in(DIRECTORY.as_ref(), mount_dir, at)
    }

    fn join_in(dir: &Path, mount_dir: &Path, at: Duration) -> io::Result<Self> {
        let tag = blake3::hash(mount_dir.as_os_str().as_bytes()).to_hex()[..16].to_owned();
        // Anyone who could open the file could hold its lock, and so pass for a frozen host.
        std::os::unix::fs::DirBuilderExt::mode(fs::DirBuilder::new().recursive(true), 0o700)
            .create(dir)?;
        let own = dir.join(format!("{tag}-{:08x}", rand::random::<u32>()));
        // It gets its name only once it is locked, or a neighbour might take it for a dead host's.
        let draft = dir.join(format!(".{tag}"));
        let joined = Self { file: File::create(&draft)?, own };
        joined.file.try_lock()?;
        joined.say(&Heartbeat { at, ..Heartbeat::default() });
        fs::rename(draft, &joined.own)?;
        let is_old = |it: &PathBuf| name_of(it).starts_with(tag.as_bytes());
        joined.others().filter(is_old).try_for_each(fs::remove_file).or_else(|cause| {
            (cause.kind() == io::ErrorKind::NotFound).then_some(()).ok_or(cause)
        })?;
        joined.silence(at);
        Ok(joined)
    }

    pub fn say(&self, heartbeat: &Heartbeat) {
        let mut record = [0; RECORD_BYTES_MAX];
        postcard::to_slice(heartbeat, &mut record).expect("it has room");
        let _ = self.file.write_all_at(&record, 0);
    }

    /// The gravest in which a neighbour would hold up a `sync`. It clears dead hosts' files away.
    pub fn silence(&self, now: Duration) -> Silence {
        self.others().filter_map(|it| silence_of(&it, now)).max().unwrap_or_default()
    }

    fn others(&self) -> impl Iterator<Item = PathBuf> {
        let entries = self.own.parent().into_iter().flat_map(fs::read_dir).flatten().flatten();
        entries.map(|it| it.path()).filter(|it| *it != self.own && !name_of(it).starts_with(b"."))
    }
}

fn name_of(path: &Path) -> &[u8] {
    path.file_name().unwrap_or_default().as_bytes()
}

fn silence_of(path: &Path, now: Duration) -> Option<Silence> {
    let (file, mut record) = (File::open(path).ok()?, [0; RECORD_BYTES_MAX]);
    file.read_exact_at(&mut record, 0).ok()?;
    let heartbeat: Heartbeat = postcard::from_bytes(&record).ok()?;
    let stale = now.saturating_sub(heartbeat.at);
    let is_alive = matches!(file.try_lock_shared(), Err(TryLockError::WouldBlock))
        || heartbeat.is_handing_over && stale < HAND_OVER_MAX;
    if !is_alive {
        let _ = fs::remove_file(path);
        return None;
    }
    let held = Silence { is_stall: heartbeat.is_stall, age: heartbeat.sync_held, service: None };
    Some(held.max(standstill(stale)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_neighbour_is_silent_while_it_is_frozen_or_stalled_and_not_once_it_is_dead() {
        let (dir, seconds) = (tempfile::tempdir().unwrap(), Duration::from_secs);
        let join = |name: &str, at| Neighbours::join_in(dir.path(), name.as_ref(), at).unwrap();
        let (own, other) = (join("own", seconds(1)), join("other", seconds(9)));
        assert_eq!(own.silence(seconds(9)), Silence::default());
        assert_eq!(own.silence(seconds(12)), standstill(seconds(3)));

        let (at, sync_held) = (seconds(12), seconds(2));
        other.say(&Heartbeat { at, sync_held, is_stall: true, is_handing_over: false });
        assert_eq!(own.silence(at), standstill(sync_held));

        other.say(&Heartbeat { at, is_handing_over: true, ..Heartbeat::default() });
        drop(other);
        assert_eq!(own.silence(seconds(16)), standstill(seconds(4)));
        let successor = join("other", seconds(17));
        assert_eq!(own.silence(seconds(17)), Silence::default());

        // A process that another test is starting may have a copy of the descriptor for a moment.
        successor.file.unlock().unwrap();
        assert_eq!(own.silence(seconds(30)), Silence::default());
        assert_eq!(own.others().count(), 0);
    }
}
