//! Changes the mounts of a container that has started, and has run no command yet.
//!
//! runc and crun are given an empty root, and the lease's files move in afterwards. So the dear part of a
//! start needs no lease and can be done ahead, and those runtimes never see a root that commands have had.
//! Any other may do more to a root than its bundle says, and so is given the real one.

use std::fs::{self, File};
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::fs::symlink;
use std::path::Path;

use rustix::fs::{Mode, OFlags};
use rustix::io::Errno;
use rustix::mount::{
    MountFlags, MoveMountFlags, UnmountFlags, mount_move, mount_remount, move_mount, unmount,
};
use rustix::process::{Pid, PidfdFlags, pidfd_open};
use rustix::thread::{ThreadNameSpaceType, move_into_thread_name_spaces};

use super::bundle::{Bind, CONTROL, Contents, UNUSED};
use super::rooted::Root;
use crate::file_systems::{Access, Depth, NO_PRIVILEGE, attach, clone_mount, restrict};
use crate::view::{in_own_root, pivot_to};

/// What the runtime has mounted on an empty root. The covers and all else below them move along.
const RUNTIMES_MOUNTS: [&str; 3] = ["/proc", "/dev", "/sys"];
/// Programs log to `/proc/1/fd/1`, but the init's true descriptors must stay out of their reach.
const INITS_STREAMS: &str = "/proc/1/fd";
/// It is in the shim's own `/tmp`.
const NULL_STREAMS: &str = "/tmp/streams";

/// Puts the `contents` in place of an [empty](Contents::empty) container's. Blocks.
pub fn move_in(init: Pid, contents: &Contents) -> io::Result<()> {
    let root = clone_mount(contents.root, Depth::Alone, Access::Unchanged)?;
    let mut binds = vec![(null_streams()?, Path::new(INITS_STREAMS))];
    for Bind { source, destination, access } in &contents.binds {
        binds.push((copy(source, *access)?, destination));
    }
    among_mounts_of(init, || {
        if binds.iter().any(|(_, path)| *path == Path::new(CONTROL)) {
            // To unmount it would wait for every core. This way it goes with the old root.
            mount_move(CONTROL, UNUSED)?;
        }
        let open = |path: &'static str| Ok((File::open(path)?.into(), Path::new(path)));
        let kept = io::Result::<Vec<_>>::from_iter(RUNTIMES_MOUNTS.map(open))?;
        attach(&root, UNUSED.as_ref())?;
        let root = Root(root.into());
        for (mount, path) in kept.iter().chain(&binds) {
            // A `put` may be changing the root, so no name in it is looked up twice, or from outside.
            let place = root.open(path, OFlags::PATH | OFlags::NOFOLLOW, Mode::empty())?;
            let flags =
                MoveMountFlags::MOVE_MOUNT_F_EMPTY_PATH | MoveMountFlags::MOVE_MOUNT_T_EMPTY_PATH;
            move_mount(mount, "", place, "", flags)?;
        }
        pivot_to(root.0)
    })
}

/// For a container whose runtime was given the `contents`. Blocks.
pub fn finish(init: Pid, contents: &Contents) -> io::Result<()> {
    let streams = null_streams()?;
    among_mounts_of(init, || {
        attach(&streams, INITS_STREAMS.as_ref())?;
        for table in &contents.tables {
            match unmount(table, UnmountFlags::DETACH | UnmountFlags::NOFOLLOW) {
                // A `put` has replaced it meanwhile, and the cover has gone with the old file.
                Err(Errno::INVAL | Errno::NOENT) => {}
                uncovered => uncovered?,
            }
        }
        // crun mounts the root anew, without the flag that keeps a saved file from leading to a device.
        Ok(mount_remount("/", MountFlags::BIND | MountFlags::NODEV, "")?)
    })
}

fn among_mounts_of(init: Pid, work: impl FnOnce() -> io::Result<()> + Send) -> io::Result<()> {
    let init = pidfd_open(init, PidfdFlags::empty())?;
    in_own_root(|| {
        move_into_thread_name_spaces(init.as_fd(), ThreadNameSpaceType::MOUNT)?;
        work()
    })
}

fn copy(path: &Path, access: Access) -> io::Result<OwnedFd> {
    let mount = clone_mount(path, Depth::Alone, access)?;
    restrict(&mount, NO_PRIVILEGE)?;
    Ok(mount)
}

fn null_streams() -> io::Result<OwnedFd> {
    if !fs::exists(NULL_STREAMS)? {
        fs::create_dir(NULL_STREAMS)?;
        (0..3).try_for_each(|it| symlink("/dev/null", format!("{NULL_STREAMS}/{it}")))?;
    }
    copy(NULL_STREAMS.as_ref(), Access::ReadOnly)
}
