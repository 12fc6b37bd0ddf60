//! The mount namespace of a shim and its runtime. They are trusted, and write to the machine.
//!
//! It has the machine's mounts without any workspace, so that a runtime need not copy or read thousands
//! of them. That part is the same for all shims, and so is put together once. Each shim takes a copy,
//! and adds what is its own.

use std::fs::{self, File};
use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::path::Path;

use rustix::fs::Mode;
use rustix::process::{chroot, fchdir, umask};
use rustix::thread::{LinkNameSpaceType, UnshareFlags, move_into_link_name_space, unshare_unsafe};

use super::plan::{Machine, Plan};
use super::rules::Rules;
use super::{DIRECTORY_MODE, build_root, lay, leave_mount_namespace, unless_out_of_reach};
use crate::container::runtime::Runtime;
use crate::file_systems::{Access, Depth, FileSystem, attach, clone_mount};
use crate::network::in_new_thread;

const TEMPORARY: &str = "/tmp";

pub struct RuntimeView {
    namespace: File,
}

/// The mount namespace that a shim has left, in which its host mounts the leases.
pub struct HostMounts {
    namespace: File,
    root: File,
}

impl RuntimeView {
    /// `bare` is from [`bare_namespace`](super::bare_namespace). Blocks.
    pub fn new(mount_dir: &Path, bare: &OwnedFd) -> io::Result<Self> {
        in_own_root(|| {
            let machine = Machine::read(mount_dir)?;
            let (steps, stand_ins) =
                Plan::make(&Rules::of_runtime(&machine.hidden), &machine, None)?;
            build_root(steps, None, Some(bare))?;
            stand_ins.into_iter().try_for_each(FileSystem::seal)?;
            Ok(Self { namespace: File::open("/proc/thread-self/ns/mnt")? })
        })
    }

    /// Moves into a copy that has a `/tmp` of its own, which takes the runtime's files and goes with
    /// the process. That must have one thread, and be in the PID namespace that `/proc` is to show.
    pub fn enter(&self, runtime: &Runtime) -> io::Result<HostMounts> {
        umask(Mode::from(0o777 & !DIRECTORY_MODE));
        let left =
            HostMounts { namespace: File::open("/proc/self/ns/mnt")?, root: File::open("/")? };
        let temporary = fs::canonicalize(TEMPORARY)?;
        let own = [
            (FileSystem::empty_like(&temporary)?.mount, &*temporary),
            (FileSystem::new("proc", &[])?.mount, "/proc".as_ref()),
        ];
        // It may lie in a temporary directory. crun starts itself again from a read-only mount, so that
        // no container can overwrite it, unless it is on one already.
        let program = clone_mount(runtime.program(), Depth::Alone, Access::ReadOnly);
        join(&self.namespace)?;
        leave_mount_namespace()?;
        own.iter().try_for_each(|(mount, path)| attach(mount, path))?;
        runtime.adapt_mounts(&temporary);
        let laid = program.map_err(Into::into).and_then(|it| lay(&it, runtime.program()));
        // Calls for files need no runtime, and a command is told that it is missing.
        unless_out_of_reach(laid).map(|()| left)
    }
}

impl HostMounts {
    pub fn descriptors(&self) -> [BorrowedFd<'_>; 2] {
        [self.namespace.as_fd(), self.root.as_fd()]
    }

    /// Runs `work` among them. Blocks.
    pub fn visit<T: Send>(&self, work: impl FnOnce() -> io::Result<T> + Send) -> io::Result<T> {
        in_own_root(|| {
            join(&self.namespace)?;
            fchdir(&self.root)?;
            chroot(".")?;
            work()
        })
    }
}

fn join(namespace: &File) -> io::Result<()> {
    Ok(move_into_link_name_space(namespace.as_fd(), Some(LinkNameSpaceType::Mount))?)
}

/// Runs `work` in a thread whose root and working directory are its own, as joining a mount namespace
/// requires.
pub fn in_own_root<T: Send>(work: impl FnOnce() -> io::Result<T> + Send) -> io::Result<T> {
    in_new_thread(|| {
        // SAFETY: the flag does not take the thread's descriptors away.
        unsafe { unshare_unsafe(UnshareFlags::FS) }?;
        work()
    })
}
