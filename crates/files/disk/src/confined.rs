//! Opens a path that may have links and `..` in it, and must not lead out of its directory.

use std::os::fd::{AsFd, OwnedFd};
use std::path::Path;

use rustix::fs::{Mode, OFlags, ResolveFlags, openat2};
use rustix::io::{Errno, Result};

const ATTEMPTS_MAX: usize = 64;

/// It is `openat2`, repeated where the kernel gives up on a `..` that races with any rename or
/// mount on the machine.
pub fn open_confined(
    dir: impl AsFd,
    path: &Path,
    flags: OFlags,
    mode: Mode,
    resolve: ResolveFlags,
) -> Result<OwnedFd> {
    let open = || openat2(&dir, path, flags | OFlags::CLOEXEC, mode, resolve);
    let mut attempts = std::iter::repeat_with(open).take(ATTEMPTS_MAX);
    attempts.find(|it| !matches!(it, Err(Errno::AGAIN))).unwrap_or(Err(Errno::AGAIN))
}

#[cfg(test)]
mod tests {
    use std::fs::{self, File};

    use super::*;

    #[test]
    fn renames_elsewhere_fail_no_open() {
        let top = tempfile::tempdir().unwrap();
        let [dir, old, new] = ["dir", "old", "new"].map(|it| top.path().join(it));
        fs::create_dir(dir).unwrap();
        fs::write(&old, "").unwrap();
        let top = File::open(&top).unwrap();
        std::thread::scope(|scope| {
            let renames = scope.spawn(|| {
                for _ in 0..2000 {
                    fs::rename(&old, &new).and_then(|()| fs::rename(&new, &old)).unwrap();
                }
            });
            while !renames.is_finished() {
                let (path, flags) = (Path::new("dir/../dir"), OFlags::PATH);
                open_confined(&top, path, flags, Mode::empty(), ResolveFlags::BENEATH).unwrap();
            }
        });
    }
}
