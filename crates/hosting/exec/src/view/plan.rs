//! Follows a view's rules through the machine's mounts, and takes a detached copy of each part.
//!
//! Root can copy a mount without those that stand on it. In a user namespace, which an ordinary user
//! needs, the kernel allows that only for a directory with no mount below it, and it has the same
//! rule for the lower directory of a layer. A directory on the way to a mount is then replaced by a
//! *stand-in*, which has a copy or a layer of each of its entries. A shared directory that the user
//! may write to has to stay the real one, so the leases below it can only be covered.

use std::collections::BTreeSet;
use std::fs::{self, DirEntry};
use std::io;
use std::os::fd::OwnedFd;
use std::path::{Path, PathBuf};

use forklog_fuse::{mount_dir_of, mount_table};
use rustix::fs::{FileType, mkdirat, mknodat, symlinkat};
use rustix::io::Errno;

use super::credentials::{Blank, blank_for};
use super::layers::{LATER_LAYERS, Layers};
use super::rules::{Rule, Rules, is_writable};
use super::{DIRECTORY_MODE, run_dir, unless_out_of_reach};
use crate::file_systems::{Access, Depth, FileSystem, clone_mount, isolate};

/// It gets no stand-in, since `ptmx` opens a terminal only where `pts` is beside it in one mount.
const DEV: &str = "/dev";
/// Each entry of a stand-in costs a mount, and a descriptor until the view is entered.
const STAND_IN_ENTRIES_MAX: usize = 400;

/// The machine's mounts.
pub struct Machine {
    /// The hosts' directories of mounts, and any other place where a workspace is bound.
    pub hidden: BTreeSet<PathBuf>,
    pub other_mounts: BTreeSet<PathBuf>,
}

impl Machine {
    /// `own` is the host's directory of mounts.
    pub fn read(own: &Path) -> io::Result<Self> {
        let (mut other_mounts, mut hidden) = (BTreeSet::new(), BTreeSet::new());
        hidden.insert(own.to_owned());
        for entry in mount_table("/proc/self")? {
            match (entry.is_workspace, mount_dir_of(&entry.path)) {
                (false, _) => _ = other_mounts.insert(entry.path),
                // Comparing bytes is much quicker than comparing paths, and there may be thousands.
                (true, Some(dir)) if dir.as_os_str() == own.as_os_str() => {}
                (true, Some(dir)) => _ = hidden.insert(dir.to_owned()),
                (true, None) => _ = hidden.insert(entry.path),
            }
        }
        Ok(Self { hidden, other_mounts })
    }

    fn has_leases_in(&self, dir: &Path) -> bool {
        self.hidden.range(dir.to_owned()..).next().is_some_and(|it| it.starts_with(dir))
    }

    /// The mounts that are below `dir`, and not below another such.
    fn mounts_on(&self, dir: &Path) -> Vec<&Path> {
        let within = self.other_mounts.range(dir.to_owned()..).take_while(|it| it.starts_with(dir));
        let mut found: Vec<_> = within.map(PathBuf::as_path).filter(|it| *it != dir).collect();
        found.dedup_by(|path, earlier| path.starts_with(earlier));
        found
    }
}

pub struct Step {
    pub source: Source,
    pub path: PathBuf,
    /// Whether a rule names the path, which is then made if a private directory lacks it.
    pub is_named: bool,
    /// Those of the credentials that it would show.
    pub blanks: Vec<Blank>,
    /// For the cover of a credential, the number of the step whose blank makes it needless.
    pub blank_in: Option<usize>,
}

impl Step {
    fn new(source: Source, path: &Path, is_named: bool) -> Self {
        Self { source, path: path.to_owned(), is_named, blanks: Vec::new(), blank_in: None }
    }
}

pub enum Source {
    Mount(OwnedFd),
    /// A read-only mount, and the directory of the [`Layers`] that will take its changes.
    Layer {
        lower: OwnedFd,
        dir: PathBuf,
    },
    /// A directory of the [`Layers`] itself.
    InLayers(PathBuf),
}

pub struct Plan<'a> {
    rules: &'a Rules,
    machine: &'a Machine,
    layers: Option<&'a mut Layers>,
    /// The path of the rule that is being followed.
    ruled: &'a Path,
    steps: Vec<Step>,
    stand_ins: Vec<FileSystem>,
}

impl<'a> Plan<'a> {
    /// The steps, and the stand-ins that are to be read-only once they are taken.
    pub fn make(
        rules: &'a Rules,
        machine: &'a Machine,
        layers: Option<&'a mut Layers>,
    ) -> io::Result<(Vec<Step>, Vec<FileSystem>)> {
        let (ruled, steps, stand_ins) = (Path::new("/"), Vec::new(), Vec::new());
        let mut plan = Self { rules, machine, layers, ruled, steps, stand_ins };
        for (path, rule) in rules.iter() {
            plan.ruled = path;
            unless_out_of_reach(plan.follow(path, rule))?;
        }
        rules.credentials.iter().for_each(|path| _ = plan.add_blank(path));
        Ok((plan.steps, plan.stand_ins))
    }

    /// `None` if the credential at `path` is in no layer, so that only a mount can cover it.
    fn add_blank(&mut self, path: &Path) -> Option<()> {
        let cover = self.steps.iter().rposition(|it| it.path == path)?;
        let holder = self.steps[..cover].iter().rposition(|it| path.starts_with(&it.path))?;
        let Step { source, path: top, blanks, .. } = &mut self.steps[holder];
        if matches!(source, Source::Mount(_)) {
            return None;
        }
        blanks.push(Blank::of(path, top).ok()?);
        self.steps[cover].blank_in = Some(holder);
        Some(())
    }

    fn follow(&mut self, path: &Path, rule: Rule) -> io::Result<()> {
        match rule {
            Rule::ReadOnly => self.copy(path, Access::ReadOnly)?,
            Rule::Shared => self.copy(path, Access::Unchanged)?,
            Rule::Layered => self.layer(path)?,
            Rule::Empty if path.is_file() => {
                let like = path.metadata()?;
                let file = self.layers().make_file(blank_for(path), &like)?;
                self.add_source(Source::InLayers(file), path);
            }
            Rule::Empty => {
                // A home that has no `.cache` gets one like itself.
                let like = path.ancestors().find(|dir| dir.exists()).unwrap_or(path);
                self.add(FileSystem::empty_like(like)?.mount, path);
            }
            Rule::Hidden => self.stand_in(path, Vec::new(), Access::ReadOnly)?,
            Rule::Proc => self.add(FileSystem::new("proc", &[])?.mount, path),
            Rule::Run => {
                self.add(run_dir::fresh(self.machine)?, path);
                if let Some(layers) = &mut self.layers {
                    let source = Source::InLayers(layers.make_dir()?);
                    self.steps.push(Step::new(source, LATER_LAYERS.as_ref(), true));
                }
            }
            Rule::Sys => match FileSystem::new("sysfs", &[]) {
                Ok(sysfs) => {
                    isolate(&sysfs.mount, Access::ReadOnly)?;
                    self.add(sysfs.mount, path);
                    let mounts = self.machine.mounts_on(path);
                    self.each(mounts, |plan, mount| plan.copy(mount, Access::ReadOnly))?;
                }
                // Not every container allows a new one.
                Err(_) => self.copy(path, Access::ReadOnly)?,
            },
        }
        Ok(())
    }

    fn add(&mut self, mount: OwnedFd, path: &Path) {
        self.add_source(Source::Mount(mount), path);
    }

    fn add_source(&mut self, source: Source, path: &Path) {
        self.steps.push(Step::new(source, path, path == self.ruled));
    }

    /// Whether the rule that is being followed decides what `path` shows.
    fn is_ours(&self, path: &Path) -> bool {
        let is_secret = super::is_within(path, &self.rules.secrets);
        self.rules.nearest(path).0 == self.ruled
            && !is_secret
            && !self.machine.hidden.contains(path)
    }

    fn each(
        &mut self,
        paths: Vec<&Path>,
        take: impl Fn(&mut Self, &Path) -> io::Result<()>,
    ) -> io::Result<()> {
        let ours: Vec<_> = paths.into_iter().filter(|path| self.is_ours(path)).collect();
        ours.into_iter().try_for_each(|path| unless_out_of_reach(take(self, path)))
    }

    /// Shows `path` and all that is mounted below it, apart from workspaces.
    fn copy(&mut self, path: &Path, access: Access) -> io::Result<()> {
        if self.rules.stand_ins.contains(path) {
            return self.stand_in(path, path.read_dir()?.flatten().collect(), access);
        }
        if !self.machine.has_leases_in(path) {
            return self.copy_whole(path, access);
        }
        match clone_mount(path, Depth::Alone, access) {
            Ok(alone) => self.add(alone, path),
            // The kernel will not part it from the mounts below.
            Err(Errno::INVAL) => {
                let must_stay = path == DEV || (access == Access::Unchanged && is_writable(path));
                return match few_entries(path).filter(|_| !must_stay) {
                    Some(entries) => self.stand_in(path, entries, access),
                    None => self.copy_whole(path, access),
                };
            }
            Err(errno) => return Err(errno.into()),
        }
        let mut mounts = self.machine.mounts_on(path);
        if access == Access::ReadOnly {
            // One copy of a directory brings every mount in it, such as a container engine's. A
            // writable one is not copied so, since no file can be renamed from one copy to another.
            mounts.retain(|mount| self.is_ours(mount));
            for mount in &mut mounts {
                let above = mount.ancestors().take_while(|dir| !self.machine.has_leases_in(dir));
                *mount = above.last().unwrap_or(mount);
            }
            mounts.dedup();
        }
        self.each(mounts, |plan, mount| plan.copy(mount, access))
    }

    fn copy_whole(&mut self, path: &Path, access: Access) -> io::Result<()> {
        match clone_mount(path, Depth::WithMountsBelow, access) {
            Ok(whole) => self.add(whole, path),
            // It was unmounted just as it was found, or its owner has forbidden copies of it.
            Err(Errno::INVAL) => {}
            Err(errno) => return Err(errno.into()),
        }
        Ok(())
    }

    fn stand_in(&mut self, dir: &Path, entries: Vec<DirEntry>, access: Access) -> io::Result<()> {
        // Its mode may be all that keeps other users from its entries.
        let stand_in = FileSystem::empty_like(dir)?;
        self.add(stand_in.mount.try_clone()?, dir);
        let places = entries.iter().filter(|it| make_place(it, &stand_in.mount, Path::new("")));
        let places: Vec<_> = places.map(DirEntry::path).collect();
        self.stand_ins.push(stand_in);
        self.each(places.iter().map(PathBuf::as_path).collect(), |plan, it| plan.copy(it, access))
    }

    /// Puts a layer on `path` and on each mount below it, or else shows it read-only.
    fn layer(&mut self, path: &Path) -> io::Result<()> {
        let like = path.symlink_metadata()?;
        if !like.is_dir() {
            // A layer takes only directories, so a file that the caller named is copied.
            let is_named = path == self.ruled && like.is_file();
            let copy = is_named.then(|| self.layers().copy_file(path, &like).ok()).flatten();
            let Some(copy) = copy else { return self.copy(path, Access::ReadOnly) };
            self.add_source(Source::InLayers(copy), path);
            return Ok(());
        }
        match clone_mount(path, Depth::Alone, Access::ReadOnly) {
            Ok(lower) => {
                let source = match self.layers().make_dir() {
                    Ok(dir) => Source::Layer { lower, dir },
                    Err(_) => Source::Mount(lower),
                };
                self.add_source(source, path);
                self.each(self.machine.mounts_on(path), Self::layer)
            }
            Err(Errno::INVAL) => match (few_entries(path), self.layers().make_dir_like(&like)) {
                (Some(entries), Ok(dir)) => self.split_layer(path, entries, dir),
                _ => self.copy(path, Access::ReadOnly),
            },
            Err(errno) => Err(errno.into()),
        }
    }

    /// Makes `dir` of the layers a writable stand-in for `path`.
    fn split_layer(&mut self, path: &Path, entries: Vec<DirEntry>, dir: PathBuf) -> io::Result<()> {
        let mut places = Vec::new();
        for entry in entries {
            let is_copied =
                self.is_ours(&entry.path()) && self.layers().copy_small_file(&entry, &dir);
            if !is_copied && make_place(&entry, self.layers().root(), &dir) {
                places.push(entry.path());
            }
        }
        self.add_source(Source::InLayers(dir), path);
        self.each(places.iter().map(PathBuf::as_path).collect(), Self::layer)
    }

    fn layers(&mut self) -> &mut Layers {
        self.layers.as_mut().expect("only a view with layers has rules for them")
    }
}

pub fn can_stand_in(dir: &Path) -> bool {
    dir != DEV && few_entries(dir).is_some()
}

fn few_entries(dir: &Path) -> Option<Vec<DirEntry>> {
    let entries: Vec<_> = dir.read_dir().ok()?.flatten().take(STAND_IN_ENTRIES_MAX + 1).collect();
    (entries.len() <= STAND_IN_ENTRIES_MAX).then_some(entries)
}

/// Gives a stand-in, which is `dir` of `root`, its own `entry`. Returns whether that is a place to
/// mount the real one on.
fn make_place(entry: &DirEntry, root: &OwnedFd, dir: &Path) -> bool {
    let (name, mode) = (dir.join(entry.file_name()), DIRECTORY_MODE.into());
    match entry.file_type() {
        Ok(kind) if kind.is_symlink() => {
            let _ = fs::read_link(entry.path()).map(|target| symlinkat(target, root, name));
            false
        }
        Ok(kind) if kind.is_dir() => mkdirat(root, name, mode).is_ok(),
        Ok(_) => mknodat(root, name, FileType::RegularFile, mode, 0).is_ok(),
        Err(_) => false,
    }
}
