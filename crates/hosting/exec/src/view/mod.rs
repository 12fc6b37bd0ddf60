//! A sandbox's mount namespace: the machine's files, read-only, with one workspace and no other.
//!
//! Unmounting the other leases one by one would wait for the kernel once for each. So the view is
//! planned as a list of detached copies of everything else, and put together as a new root. The
//! `rules` say what each directory becomes, and the `plan` follows them through the mount table.
//!
//! A copy is read-only before it is attached anywhere, unless a rule shares it. Whatever is writable
//! lies on top of such a copy, so a step that is passed over leaves its path read-only.

mod credentials;
mod home;
mod layer_disks;
mod layers;
mod plan;
mod rules;
mod run_dir;
mod runtime;
mod watch;

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::path::{Path, PathBuf};

use rustix::fs::{FileType, Mode, fstat};
use rustix::mount::{MountPropagationFlags, UnmountFlags, mount_change, unmount};
use rustix::process::{fchdir, getegid, geteuid, pivot_root, umask};
use rustix::thread::{LinkNameSpaceType, UnshareFlags, move_into_link_name_space, unshare_unsafe};

pub(crate) use self::home::make_home_private;
use self::layer_disks::DiskRequest;
pub use self::layer_disks::{LayerDisks, LayerQuota};
use self::layers::Layers;
use self::plan::{Machine, Plan, Source, Step};
pub(crate) use self::rules::hidden_paths;
use self::rules::{Rule, Rules};
pub(crate) use self::runtime::{HostMounts, RuntimeView, in_own_root};
use self::watch::Name;
pub(crate) use self::watch::{Inside, Watch};
use crate::file_systems::{Access, Depth, FileSystem, attach, clone_mount};
use crate::mount::LeaseMount;
use crate::network::{RESOLVER_SETTINGS, resolver_settings};
use crate::secrets::Secrets;
use crate::sharing::Sharing;
use crate::user_namespace::map_own_ids;

const DIRECTORY_MODE: u32 = 0o755;
/// Nothing that is mounted later, such as a new lease, arrives in the namespace or leaves it.
const ISOLATED: MountPropagationFlags =
    MountPropagationFlags::PRIVATE.union(MountPropagationFlags::REC);

pub fn leave_mount_namespace() -> io::Result<()> {
    // SAFETY: the flag does not take the process's descriptors away.
    Ok(unsafe { unshare_unsafe(UnshareFlags::NEWNS) }?)
}

/// Gives this thread a copy of its mount namespace, in which it can change what it likes.
pub fn isolate_mounts() -> io::Result<()> {
    leave_mount_namespace()?;
    Ok(mount_change("/", ISOLATED)?)
}

/// A mount namespace with nothing in it, or else this process's own. A new namespace can only start
/// as a copy of another, and copying thousands of leases would be most of the cost of a sandbox.
pub fn bare_namespace() -> io::Result<OwnedFd> {
    let make = || {
        isolate_mounts()?;
        let namespace = File::open("/proc/thread-self/ns/mnt")?;
        replace_root(&FileSystem::empty()?.mount).map(|()| namespace)
    };
    // The thread leaves the others' root and working directory along with their namespace.
    let made = std::thread::spawn(make).join().ok().and_then(Result::ok);
    made.map_or_else(|| File::open("/proc/self/ns/mnt"), Ok).map(Into::into)
}

/// The calling thread must have a mount namespace of its own, which is [`ISOLATED`].
fn replace_root(root: &OwnedFd) -> io::Result<()> {
    attach(root, Path::new("/"))?;
    pivot_to(root)
}

/// Makes a mount the root of this thread's namespace, and of every process that has the old one.
pub fn pivot_to(root: impl AsFd) -> io::Result<()> {
    fchdir(root)?;
    // The old root ends up on top of the new one, from where it is taken off.
    pivot_root(".", ".")?;
    Ok(unmount(".", UnmountFlags::DETACH)?)
}

/// The mounts of a new root, each to go on top of those before it.
pub struct View {
    steps: Vec<Step>,
    layers: Layers,
    /// They stay writable until every mount point in them is made.
    to_seal: Vec<FileSystem>,
    /// Files and directories that appear empty, wherever the steps would show them.
    secrets: BTreeSet<PathBuf>,
    /// Secrets under a layer that are missing so far. Each gets a name there, to be covered.
    awaited: Vec<PathBuf>,
    pub watch: Watch,
    workspace: (OwnedFd, PathBuf),
    resolver_settings: Option<String>,
}

impl View {
    /// The process must have one thread, and be in the sandbox's PID namespace.
    pub fn plan(
        mount: &LeaseMount,
        at: &Path,
        sharing: &Sharing,
        secrets: &Secrets,
    ) -> io::Result<Self> {
        // The host makes the disk while the mount table is read.
        let disk = DiskRequest::send(mount);
        let machine = Machine::read(&mount.mount_dir)?;
        let mut rules = Rules::of_sandbox(at, sharing, secrets, &machine.hidden)?;
        let is_watched = |it: &&PathBuf| {
            let is_covered = rules.secrets.contains(*it) || secrets.named.contains(it);
            // A name such as `/dev/stdin` leads elsewhere in each process.
            is_covered
                && !it.starts_with("/dev")
                && (rules.follows_machine(it) || rules.nearest(it) == (it, Rule::Hidden))
        };
        let watched = secrets.named.iter().chain(&secrets.own).filter(is_watched);
        let watched = watched.chain(&rules.credentials).map(|it| Name::of(it)).collect();
        let resolver = fs::read_to_string(RESOLVER_SETTINGS).ok().filter(|_| !sharing.net);
        let mut layers = Layers::new(disk)?;
        umask(Mode::from(0o777 & !DIRECTORY_MODE));
        let at = rules.make_room(at, &machine.hidden)?;
        let above = rules.nearest(at.parent().unwrap_or(&at)).1;
        let is_on_machine = matches!(above, Rule::ReadOnly | Rule::Shared);
        let device = Some(fstat(layers.root())?.st_dev);
        let watch =
            Watch { workspace: Name::of(&at), is_on_machine, secrets: watched, layers: device };
        let is_awaited = |it: &&PathBuf| rules.nearest(it).1 == Rule::Layered && !it.exists();
        let awaited = rules.secrets.iter().filter(is_awaited).cloned().collect();
        let workspace = (clone_mount(&mount.path(), Depth::Alone, Access::Unchanged)?, at);
        let (steps, to_seal) = Plan::make(&rules, &machine, Some(&mut layers))?;
        Ok(Self {
            steps,
            layers,
            to_seal,
            secrets: rules.secrets,
            awaited,
            watch,
            workspace,
            resolver_settings: resolver.as_deref().and_then(resolver_settings),
        })
    }

    /// Makes this the root of a new mount namespace, which starts as a copy of the `bare` one. With
    /// none, the process must already have a user namespace and a mount namespace of its own.
    pub fn enter(mut self, bare: Option<&OwnedFd>) -> io::Result<()> {
        build_root(self.steps, Some(self.layers), bare)?;
        for path in &self.awaited {
            // Where the layer is read-only, only the watch is left.
            let _ = fs::create_dir_all(path);
        }
        for path in &self.secrets {
            match path.metadata() {
                Ok(secret) if secret.is_dir() => {
                    let empty = FileSystem::empty()?;
                    cover(&empty.mount, path)?;
                    self.to_seal.push(empty);
                }
                Ok(secret) if secret.is_file() => cover(&read_only("/dev/null")?, path)?,
                _ => {}
            }
        }
        if let Some(settings) = self.resolver_settings {
            let file = tempfile::NamedTempFile::new_in("/dev/shm")?;
            fs::write(&file, settings)?;
            rustix::fs::fchmod(&file, Mode::from(0o644))?;
            attach(&read_only(file.path())?, Path::new(RESOLVER_SETTINGS))?;
        }
        let (workspace, at) = self.workspace;
        lay(&workspace, &at)?;
        self.to_seal.into_iter().try_for_each(FileSystem::seal)?;
        if geteuid().is_root() {
            protect_kernel_settings()?;
            if bare.is_none() {
                lock_in_nested_namespace()?;
            }
        }
        Ok(())
    }
}

/// Takes the `steps` in the namespace that [`View::enter`] describes.
fn build_root(steps: Vec<Step>, layers: Option<Layers>, bare: Option<&OwnedFd>) -> io::Result<()> {
    if let Some(bare) = bare {
        // Root of another user namespace may not, and copies the one that it is in.
        let _ = move_into_link_name_space(bare.as_fd(), Some(LinkNameSpaceType::Mount));
        leave_mount_namespace()?;
    }
    mount_change("/", ISOLATED)?;
    let staged = layers.map(Layers::stage).transpose()?;
    let mut mounts = Vec::with_capacity(steps.len());
    for (number, Step { source, path, is_named, blanks, blank_in }) in steps.into_iter().enumerate()
    {
        let layers = || staged.as_ref().expect("only a view with layers plans them");
        let made = match source {
            Source::Mount(mount) => Ok((mount, false)),
            Source::Layer { lower, dir } => layers().overlay(&lower, &dir, &blanks),
            Source::InLayers(dir) => {
                layers().part(&dir).map(|it| (it, layers().blank_out(&dir, &blanks)))
            }
        };
        unless_out_of_reach(made.map(|(mount, has_blanks)| {
            mounts.push((mount, path, is_named, has_blanks.then_some(number), blank_in))
        }))?;
    }
    let mut mounts = mounts.into_iter();
    let root = mounts.next().filter(|(_, path, ..)| path == Path::new("/"));
    replace_root(&root.ok_or_else(|| io::Error::other("the root cannot be copied"))?.0)?;
    // A credential does without its cover only once its blank is known to be in place.
    let mut blanked = BTreeSet::new();
    for (mount, path, is_named, with_blanks, blank_in) in mounts {
        if blank_in.is_none_or(|step| !blanked.contains(&step)) {
            let attached = if is_named { lay(&mount, &path) } else { attach(&mount, &path) };
            unless_out_of_reach(attached.map(|()| blanked.extend(with_blanks)))?;
        }
    }
    Ok(())
}

fn read_only(path: impl AsRef<Path>) -> io::Result<OwnedFd> {
    Ok(clone_mount(path.as_ref(), Depth::Alone, Access::ReadOnly)?)
}

/// The kernel lets user 0 of any namespace write these, and most are the whole machine's.
fn protect_kernel_settings() -> io::Result<()> {
    let whole = clone_mount(Path::new("/proc"), Depth::Alone, Access::Unchanged)?;
    let settings = read_only("/proc/sys")?;
    // A sandbox inside this one, such as bubblewrap's, may mount its `/proc` only if the namespace
    // has one with nothing on it. That one can be out of sight.
    attach(&whole, Path::new("/proc/sys/fs"))?;
    attach(&settings, Path::new("/proc/sys"))?;
    ["/proc/sysrq-trigger", "/proc/irq"].into_iter().try_for_each(|path| {
        unless_out_of_reach(read_only(path).and_then(|it| attach(&it, Path::new(path))))
    })
}

/// A root that may not mount makes its sandbox as an ordinary user does, but its commands would have
/// every right over the mounts. The kernel locks those of a namespace copied for another owner.
fn lock_in_nested_namespace() -> io::Result<()> {
    let (uid, gid) = (geteuid(), getegid());
    // SAFETY: the flags do not take the process's descriptors away.
    unsafe { unshare_unsafe(UnshareFlags::NEWUSER | UnshareFlags::NEWNS) }?;
    map_own_ids(uid, gid)
}

/// Attaches `mount` at `path`, which a private directory may lack.
pub fn lay(mount: &OwnedFd, path: &Path) -> io::Result<()> {
    match attach(mount, path) {
        Err(cause) if cause.kind() == io::ErrorKind::NotFound => {}
        attached => return attached,
    }
    if FileType::from_raw_mode(fstat(mount)?.st_mode).is_dir() {
        fs::create_dir_all(path)?;
    } else {
        fs::create_dir_all(path.parent().unwrap_or(path))?;
        File::create_new(path)?;
    }
    attach(mount, path)
}

/// A secret may belong to another cluster, which can be removed at any moment. One that is still
/// there must never stay uncovered.
fn cover(mount: &OwnedFd, secret: &Path) -> io::Result<()> {
    attach(mount, secret).or_else(|cause| if secret.exists() { Err(cause) } else { Ok(()) })
}

fn is_within(path: &Path, dirs: &BTreeSet<PathBuf>) -> bool {
    path.ancestors().any(|dir| dirs.contains(dir))
}

/// The view is planned from the machine's mounts, and any may go before it is copied. What has gone,
/// has lost its server or is closed to this user is not missed in the new root.
fn unless_out_of_reach(outcome: io::Result<()>) -> io::Result<()> {
    outcome.or_else(|cause| if is_out_of_reach(&cause) { Ok(()) } else { Err(cause) })
}

fn is_out_of_reach(cause: &io::Error) -> bool {
    use libc::{EACCES, ENOENT, ENOTCONN, ENOTDIR, EROFS, ESTALE};
    matches!(cause.raw_os_error(), Some(ENOENT | ENOTDIR | EACCES | EROFS | ENOTCONN | ESTALE))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_secret_that_is_gone_may_stay_uncovered() {
        let dir = tempfile::tempdir().unwrap();
        let (no_mount, secret) = (File::open(&dir).unwrap().into(), dir.path().join("secret"));
        fs::create_dir(&secret).unwrap();
        cover(&no_mount, &secret).unwrap_err();
        fs::remove_dir(&secret).unwrap();
        cover(&no_mount, &secret).unwrap();
    }
}
