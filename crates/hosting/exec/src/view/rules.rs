//! What each directory of the machine becomes in a view. The nearest rule above a path decides.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::{fs, io};

use rustix::io::Errno;

use super::credentials::credentials_in;
use super::home::{cache_of, make_cache, real_home};
use super::plan::can_stand_in;
use super::run_dir::RUN;
use super::{is_out_of_reach, is_within};
use crate::network::RESOLVER_SETTINGS;
use crate::secrets::{Secrets, real_name};
use crate::sharing::Sharing;

const TEMPORARY: [&str; 3] = ["/tmp", "/var/tmp", "/dev/shm"];
/// No file can be made in it, and `sudo` must be able to give a terminal away.
const TERMINALS: &str = "/dev/pts";
/// The C library's modules look up hosts and users through sockets in these. A socket works on a
/// read-only mount, and not under a layer.
const NAME_SERVICES: [&str; 7] = [
    "/run/avahi-daemon",
    "/run/nscd",
    "/run/nslcd",
    "/run/samba/winbindd",
    "/run/systemd/resolve",
    "/run/systemd/userdb",
    "/var/lib/sss",
];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    ReadOnly,
    /// The machine's own files, as writable as they are there.
    Shared,
    /// The machine's files, under a writable layer that ends with the lease.
    Layered,
    /// A directory or a file of the lease's own, which has nothing of the machine's.
    Empty,
    /// A secret, which is empty but for what the rules below it put there.
    Hidden,
    /// The machine's directories with nothing in them.
    Run,
    /// The sandbox's own processes.
    Proc,
    /// The machine's, read-only, but with the sandbox's own network devices.
    Sys,
}

#[derive(Default)]
pub struct Rules {
    by_path: BTreeMap<PathBuf, Rule>,
    pub secrets: BTreeSet<PathBuf>,
    /// Those of the homes that nobody has asked for. Each has the rule [`Rule::Empty`].
    pub credentials: Vec<PathBuf>,
    /// Directories whose names must be the view's own: to gain the fixed path, where this user cannot
    /// make that, or so that nothing can take the place of a secret or the fixed path.
    pub stand_ins: BTreeSet<PathBuf>,
}

/// What a sandbox hides of the `secrets`, which must have been resolved.
pub fn hidden_paths(at: &Path, sharing: &Sharing, secrets: &Secrets) -> io::Result<Vec<PathBuf>> {
    // Another's sandbox has only plain binds, and a root of its own.
    let keeps_names = |dir: &Path| dir.parent().is_none();
    let Rules { by_path, secrets, credentials, .. } =
        Rules::with(at, sharing, secrets, &BTreeSet::new(), keeps_names)?;
    let holders = by_path.into_iter().filter(|it| it.1 == Rule::Hidden).map(|it| it.0);
    Ok(secrets.into_iter().chain(holders).chain(credentials).filter(|it| it.exists()).collect())
}

impl Rules {
    /// The workspace is to be `at` this path. The `secrets` must have been resolved.
    pub fn of_sandbox(
        at: &Path,
        sharing: &Sharing,
        secrets: &Secrets,
        workspaces: &BTreeSet<PathBuf>,
    ) -> io::Result<Self> {
        let rules = Self::with(at, sharing, secrets, workspaces, can_stand_in)?;
        secrets.named.iter().try_for_each(|secret| rules.check_cover_lasts(secret))?;
        Ok(rules)
    }

    /// `keeps_names` says whether a shared directory can be a stand-in.
    fn with(
        at: &Path,
        sharing: &Sharing,
        secrets: &Secrets,
        workspaces: &BTreeSet<PathBuf>,
        keeps_names: fn(&Path) -> bool,
    ) -> io::Result<Self> {
        let mut rules = Self::over(Rule::ReadOnly);
        let sys = if sharing.net { Rule::ReadOnly } else { Rule::Sys };
        let system = [("/sys", sys), ("/dev", Rule::ReadOnly), (TERMINALS, Rule::Shared)];
        rules.by_path.extend(system.map(|(path, rule)| (path.into(), rule)));
        rules.by_path.extend(Path::new(RUN).is_dir().then(|| (RUN.into(), Rule::Run)));

        // The command's home may be anything, so only the caller's can keep a directory in sight.
        let callers_home = std::env::home_dir().as_deref().and_then(real_home);
        let home = callers_home.as_deref();
        rules.hide(secrets.own.iter().chain(workspaces), home);
        for path in secrets.named.iter().filter(|it| real_name(it) == **it) {
            rules.hide_named(path, home)?;
        }
        let is_hidden = |rules: &Self, path: &Path| {
            let is_above = |dir: &Path| rules.by_path.get(dir) == Some(&Rule::Hidden);
            let mut above = path.ancestors().take_while(|dir| Some(*dir) != home);
            is_within(path, &rules.secrets) || above.any(is_above)
        };
        for (paths, rule) in [(&sharing.paths, Rule::Shared), (&sharing.private, Rule::Layered)] {
            for path in paths {
                if is_hidden(&rules, path) {
                    let why = format!("{} is the cluster's, and cannot be shown", path.display());
                    return Err(io::Error::other(why));
                }
                rules.by_path.insert(path.clone(), rule);
            }
        }
        let commands_home = sharing.home.as_deref().and_then(real_home);
        let homes = BTreeSet::from_iter(callers_home.iter().chain(&commands_home));
        for &home in &homes {
            if !is_hidden(&rules, home) {
                rules.add_home(home.clone(), sharing);
            }
        }
        for path in homes.iter().flat_map(|home| credentials_in(home)) {
            // A link may lead anywhere, even to a home or to the root.
            let is_needed = homes.iter().any(|home| home.starts_with(&path));
            let is_shown = rules.follows_machine(&path) && !is_hidden(&rules, &path);
            if is_shown && !is_needed && !rules.by_path.contains_key(&path) {
                rules.by_path.insert(path.clone(), Rule::Empty);
                rules.credentials.push(path);
            }
        }
        let resolver = fs::canonicalize(RESOLVER_SETTINGS).ok().filter(|it| it.starts_with(RUN));
        for path in NAME_SERVICES.iter().map(PathBuf::from).chain(resolver) {
            if matches!(rules.nearest(&path).1, Rule::Run | Rule::Layered) && path.exists() {
                rules.by_path.entry(path).or_insert(Rule::ReadOnly);
            }
        }
        // A directory that starts empty has nothing to hide, and must stay writable.
        let starts_empty =
            |it: &PathBuf| matches!(rules.by_path.get(it), Some(Rule::Empty | Rule::Run));
        rules.secrets.retain(|it| !starts_empty(it));
        // Programs make names in a home and in a directory that was asked for, but not in the root.
        let may_stand_in = |dir: &Path| {
            let takes_names = homes.iter().copied().chain(&sharing.paths).any(|it| it == dir);
            dir.parent().is_none() || !takes_names && keeps_names(dir)
        };
        for path in &secrets.named {
            if let Some(dir) = rules.keep_name_covered(path) {
                rules.own_names(dir, may_stand_in, "the secret", path)?;
            }
        }
        // Its writes would reach the machine if any directory on the way there were replaced.
        let ends =
            at.ancestors().skip(1).map(real_name).chain(real_name(at).parent().map(Into::into));
        for end in ends {
            for dir in end.ancestors().filter(|dir| dir.is_dir()) {
                rules.own_names(dir, may_stand_in, "the fixed path", at)?;
            }
        }
        Ok(rules)
    }

    pub fn of_runtime(hidden: &BTreeSet<PathBuf>) -> Self {
        let mut rules = Self::over(Rule::Shared);
        rules.hide(hidden.iter(), None);
        rules
    }

    fn over(root: Rule) -> Self {
        let temporary = TEMPORARY.iter().filter_map(|dir| fs::canonicalize(dir).ok());
        let fixed = [("/".into(), root), ("/proc".into(), Rule::Proc)];
        let by_path = temporary.map(|dir| (dir, Rule::Empty)).chain(fixed).collect();
        Self { by_path, ..Self::default() }
    }

    /// Passes over a directory that commands need. See [`Secrets::own`].
    fn hide<'a>(&mut self, secrets: impl Iterator<Item = &'a PathBuf>, home: Option<&Path>) {
        let needed = || self.by_path.keys().map(PathBuf::as_path).chain(home);
        let is_needed = |dir: &Path| needed().any(|it| it.starts_with(dir));
        self.secrets = secrets.filter(|it| !is_needed(it)).cloned().collect();
    }

    /// A directory that holds one that commands need, such as the home, shows only that.
    fn hide_named(&mut self, path: &Path, home: Option<&Path>) -> io::Result<()> {
        let mut needed = self.by_path.keys().map(PathBuf::as_path).chain(home);
        if path.parent().is_none() {
            return Err(io::Error::other("the root is to be hidden"));
        } else if !needed.any(|it| it.starts_with(path) && it != path) {
            self.secrets.insert(path.to_owned());
        } else if self.by_path.get(path).is_none_or(|rule| *rule == Rule::ReadOnly) {
            self.by_path.insert(path.to_owned(), Rule::Hidden);
        }
        Ok(())
    }

    /// A cover on the machine's own name would go when that is replaced, as a token is at its renewal,
    /// or when any directory above it is. A layer's names are the view's already. Returns the directory that shows the name.
    fn keep_name_covered<'a>(&mut self, secret: &'a Path) -> Option<&'a Path> {
        let dir = self.dir_that_shows(secret)?;
        for above in dir.ancestors().take_while(|it| *it != Path::new("/dev")) {
            match self.nearest(above).1 {
                Rule::ReadOnly if can_stand_in(above) => {
                    self.by_path.insert(above.to_owned(), Rule::ReadOnly);
                    self.stand_ins.insert(above.to_owned());
                }
                // The machine does not replace its temporary directories.
                Rule::Empty | Rule::Run | Rule::Proc => break,
                _ => {}
            }
        }
        Some(dir)
    }

    fn dir_that_shows<'a>(&self, secret: &'a Path) -> Option<&'a Path> {
        let dir = secret.ancestors().skip(1).find(|dir| dir.is_dir());
        dir.filter(|dir| real_name(dir) == *dir && !is_within(dir, &self.secrets))
    }

    /// Refuses a secret in a read-only directory that has got no stand-in, unless the user cannot enter
    /// that. A name such as `/dev/stdin` is no danger either, since it leads elsewhere in each process.
    fn check_cover_lasts(&self, secret: &Path) -> io::Result<()> {
        let is_exposed = |dir: &&Path| {
            self.nearest(dir).1 == Rule::ReadOnly
                && !self.stand_ins.contains(*dir)
                && !dir.starts_with("/dev")
                && rustix::fs::access(*dir, rustix::fs::Access::EXEC_OK).is_ok()
        };
        let Some(dir) = self.dir_that_shows(secret).filter(is_exposed) else { return Ok(()) };
        let (secret, dir) = (secret.display(), dir.display());
        Err(io::Error::other(format!(
            "the secret {secret} would show if it were replaced, since {dir} has too many entries \
             or cannot be listed; give it a directory of its own, or use `forklog exec`"
        )))
    }

    /// No mount in the real directory lasts once the machine replaces the name. So a shared one gets a
    /// stand-in, whose entries are shared, and which takes no new ones.
    fn own_names(
        &mut self,
        dir: &Path,
        may_stand_in: impl Fn(&Path) -> bool,
        what: &str,
        held: &Path,
    ) -> io::Result<()> {
        if self.nearest(dir).1 != Rule::Shared || dir == TERMINALS || is_within(dir, &self.secrets)
        {
            return Ok(());
        }
        if may_stand_in(dir) {
            self.by_path.insert(dir.to_owned(), Rule::Shared);
            self.stand_ins.insert(dir.to_owned());
            return Ok(());
        }
        let (dir, held) = (dir.display(), held.display());
        Err(io::Error::other(format!(
            "{dir} cannot be shared, since it holds {what} {held}; \
             share only its other entries, or make it --private"
        )))
    }

    /// Whether the view shows what the machine has at `path`, were it not covered.
    pub fn follows_machine(&self, path: &Path) -> bool {
        matches!(self.nearest(path).1, Rule::ReadOnly | Rule::Shared | Rule::Layered)
    }

    fn add_home(&mut self, home: PathBuf, sharing: &Sharing) {
        let is_shared = sharing.is_shared(&home) == Some(true);
        if is_shared {
            make_cache(&home);
        }
        let cache = cache_of(&home);
        if cache.is_dir() || cache.symlink_metadata().is_err() {
            self.by_path.entry(cache).or_insert(Rule::Empty);
        }
        let rule = if is_shared { Rule::Shared } else { Rule::Layered };
        if self.nearest(&home).1 != rule {
            self.by_path.entry(home).or_insert(rule);
        }
    }

    /// Sees to it that the view can have a directory `at` this path, and returns its real name.
    pub fn make_room(&mut self, at: &Path, hidden: &BTreeSet<PathBuf>) -> io::Result<PathBuf> {
        let (existing, missing) = split_at_missing(at, hidden)?;
        let at = existing.join(&missing);
        let entry = PathBuf::from_iter(existing.iter().chain(missing.iter().take(1)));
        if entry.parent().is_some_and(|dir| self.stand_ins.contains(dir)) {
            // A copy of the machine's entry would put the workspace on the machine's name again.
            self.by_path.insert(entry, Rule::Hidden);
            return Ok(at);
        }
        if missing.as_os_str().is_empty() || is_within(&existing, &self.secrets) {
            return Ok(at);
        }
        let (ruled, rule) = self.nearest(&existing);
        let instead = match rule {
            Rule::ReadOnly | Rule::Shared => fs::create_dir_all(&at).is_err().then_some(rule),
            Rule::Layered if ruled != existing && !is_writable(&existing) => Some(Rule::ReadOnly),
            _ => None,
        };
        if let Some(rule) = instead {
            self.by_path.insert(existing.clone(), rule);
            self.stand_ins.insert(existing);
        }
        Ok(at)
    }

    /// Each comes after those above it.
    pub fn iter(&self) -> impl Iterator<Item = (&Path, Rule)> {
        self.by_path.iter().map(|(path, rule)| (path.as_path(), *rule))
    }

    pub fn nearest(&self, path: &Path) -> (&Path, Rule) {
        let found = path.ancestors().find_map(|dir| self.by_path.get_key_value(dir));
        found.map_or((Path::new("/"), Rule::ReadOnly), |(path, rule)| (path, *rule))
    }
}

/// The real name of the longest part of `path` that exists, and the rest. It looks into nothing
/// that is `hidden`.
fn split_at_missing(path: &Path, hidden: &BTreeSet<PathBuf>) -> io::Result<(PathBuf, PathBuf)> {
    let (mut existing, mut names) = (PathBuf::new(), path.iter().peekable());
    while let Some(name) = names.peek().filter(|_| !hidden.contains(&existing)) {
        existing = match existing.join(name).canonicalize() {
            Err(cause) if is_out_of_reach(&cause) => break,
            found => found?,
        };
        names.next();
    }
    if !existing.is_dir() {
        return Err(Errno::NOTDIR.into());
    }
    Ok((existing, names.collect()))
}

pub fn is_writable(dir: &Path) -> bool {
    rustix::fs::access(dir, rustix::fs::Access::WRITE_OK).is_ok()
}
