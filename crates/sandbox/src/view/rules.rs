//! What each directory of the machine becomes in a view. The nearest rule above a path decides.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::{fs, io};

use rustix::io::Errno;

use super::home::{cache_of, make_cache, real_home};
use super::run_dir::RUN;
use super::{is_out_of_reach, is_within};
use crate::network::RESOLVER_SETTINGS;
use crate::sharing::Sharing;

const TEMPORARY: [&str; 3] = ["/tmp", "/var/tmp", "/dev/shm"];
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
    Empty,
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
    /// A directory that must gain the fixed path, though this user cannot make that there.
    pub stand_in: Option<PathBuf>,
}

impl Rules {
    pub fn of_sandbox<'a>(
        sharing: &Sharing,
        secrets: impl Iterator<Item = &'a PathBuf>,
    ) -> io::Result<Self> {
        let mut rules = Self::over(Rule::ReadOnly);
        let sys = if sharing.net { Rule::ReadOnly } else { Rule::Sys };
        // No file can be made in /dev/pts, and `sudo` must be able to give a terminal away.
        let system = [("/sys", sys), ("/dev", Rule::ReadOnly), ("/dev/pts", Rule::Shared)];
        rules.by_path.extend(system.map(|(path, rule)| (path.into(), rule)));
        rules.by_path.extend(Path::new(RUN).is_dir().then(|| (RUN.into(), Rule::Run)));

        // The command's home may be anything, so only the caller's can keep a directory in sight.
        let callers_home = std::env::home_dir().as_deref().and_then(real_home);
        rules.hide(secrets, callers_home.as_deref());
        for (paths, rule) in [(&sharing.paths, Rule::Shared), (&sharing.private, Rule::Layered)] {
            for path in paths {
                if is_within(path, &rules.secrets) {
                    let why = format!("{} is the cluster's, and cannot be shown", path.display());
                    return Err(io::Error::other(why));
                }
                rules.by_path.insert(path.clone(), rule);
            }
        }
        let homes = callers_home.into_iter().chain(sharing.home.as_deref().and_then(real_home));
        for home in homes.collect::<BTreeSet<_>>() {
            rules.add_home(home, sharing);
        }
        let resolver = fs::canonicalize(RESOLVER_SETTINGS).ok().filter(|it| it.starts_with(RUN));
        for path in NAME_SERVICES.iter().map(PathBuf::from).chain(resolver) {
            if matches!(rules.nearest(&path).1, Rule::Run | Rule::Layered) && path.exists() {
                rules.by_path.entry(path).or_insert(Rule::ReadOnly);
            }
        }
        Ok(rules)
    }

    pub fn of_runtime(
        needed: impl IntoIterator<Item = PathBuf>,
        hidden: &BTreeSet<PathBuf>,
    ) -> Self {
        let mut rules = Self::over(Rule::Shared);
        rules.hide(hidden.iter(), None);
        for path in needed {
            if rules.nearest(&path).1 != Rule::Shared {
                rules.by_path.insert(path, Rule::Shared);
            }
        }
        rules
    }

    fn over(root: Rule) -> Self {
        let temporary = TEMPORARY.iter().filter_map(|dir| fs::canonicalize(dir).ok());
        let fixed = [("/".into(), root), ("/proc".into(), Rule::Proc)];
        let by_path = temporary.map(|dir| (dir, Rule::Empty)).chain(fixed).collect();
        Self { by_path, ..Self::default() }
    }

    /// A cluster may keep its files in a directory that is not its alone, such as the home. Its
    /// secrets in there are then named one by one.
    fn hide<'a>(&mut self, secrets: impl Iterator<Item = &'a PathBuf>, home: Option<&Path>) {
        let needed = || self.by_path.keys().map(PathBuf::as_path).chain(home);
        let is_needed = |dir: &Path| needed().any(|it| it.starts_with(dir));
        self.secrets = secrets.filter(|it| !is_needed(it)).cloned().collect();
    }

    fn add_home(&mut self, home: PathBuf, sharing: &Sharing) {
        if is_within(&home, &self.secrets) {
            return;
        }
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
            self.stand_in = Some(existing);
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
