//! Where an image keeps its logs, caches and temporary files.
//!
//! Any test or package manager writes there, and no repository ignores those files, so two forks
//! would nearly always conflict. `--preset code` makes a [zone](crate::zones) of each such place.
//! What a tool installs, such as `.cargo/bin`, and what configures it are not scratch.

use std::collections::BTreeSet;

use forklog_core::Result;
use forklog_tree::Tree;

use crate::path::{Path, join, parents, prefixes, relative, split};

/// Unrelated programs share these.
const SYSTEM_DIRECTORIES: [&str; 5] = ["tmp", "var/tmp", "run", "var/log", "var/cache"];

/// A directory in a home that a tool writes to.
struct ToolDirectory {
    name: &'static str,
    /// An image may move the directory by this variable, as Docker's own for Rust and Go do.
    variable: Option<&'static str>,
    /// Its scratch entries. If none is listed, all of it is scratch.
    scratch: &'static [&'static str],
}

const TOOL_DIRECTORIES: [ToolDirectory; 11] = [
    ToolDirectory { name: ".cache", variable: Some("XDG_CACHE_HOME"), scratch: &[] },
    ToolDirectory { name: ".cache/pip", variable: Some("PIP_CACHE_DIR"), scratch: &[] },
    ToolDirectory { name: ".cache/uv", variable: Some("UV_CACHE_DIR"), scratch: &[] },
    ToolDirectory { name: ".cache/go-build", variable: Some("GOCACHE"), scratch: &[] },
    ToolDirectory { name: ".npm", variable: Some("NPM_CONFIG_CACHE"), scratch: &[] },
    ToolDirectory {
        name: ".cargo",
        variable: Some("CARGO_HOME"),
        scratch: &["registry", "git", ".global-cache"],
    },
    ToolDirectory { name: "go", variable: Some("GOPATH"), scratch: &["pkg/mod", "pkg/sumdb"] },
    ToolDirectory { name: "go/pkg/mod", variable: Some("GOMODCACHE"), scratch: &[] },
    ToolDirectory {
        name: ".config",
        variable: Some("XDG_CONFIG_HOME"),
        scratch: &["go/telemetry"],
    },
    ToolDirectory {
        name: ".gradle",
        variable: Some("GRADLE_USER_HOME"),
        scratch: &["caches", "daemon", "native", "notifications", "workers", "wrapper", ".tmp"],
    },
    ToolDirectory { name: ".m2", variable: None, scratch: &["repository"] },
];
/// No scratch path lies deeper than this in a home.
const DEPTH_IN_A_HOME_MAX: usize = 3;

/// Python's bytecode holds the time of its source, so two installations of one package differ here.
pub const BYTECODE: &[u8] = b"__pycache__";

/// Users past this point of `/etc/passwd` have their homes in `/home`, or none.
const PASSWD_BYTES_MAX: usize = 16 << 10;

/// The scratch places of one image.
pub struct Scratch {
    /// Those that the image names. Every directory in `/home` is a home too.
    homes: BTreeSet<Path>,
    /// Relative to a home.
    in_a_home: BTreeSet<Path>,
    /// Where the image's variables put the tools' caches.
    moved: BTreeSet<Path>,
}

impl Scratch {
    /// Only an image has any. They come from the base, since an agent can write the workspace's
    /// `/etc/passwd`.
    pub async fn of(base: &Tree) -> Result<Option<Self>> {
        let Some(image) = base.image().await? else { return Ok(None) };
        let passwd = match base.resolve(b"etc/passwd").await? {
            Some(entry) => base.read(entry.ino, 0, PASSWD_BYTES_MAX).await?,
            None => Default::default(),
        };
        let listed = passwd.split(|&byte| byte == b'\n');
        let listed = listed.filter_map(|line| line.split(|&byte| byte == b':').nth(5));
        let variable = |wanted: &str| {
            let mut settings = image.env.iter().filter_map(|it| it.split_once('='));
            let (_, value) = settings.rfind(|(name, _)| name.eq_ignore_ascii_case(wanted))?;
            // `GOPATH` is a list, of which the first holds the caches.
            value.split(':').next().map(str::as_bytes)
        };
        let homes = listed.chain([&b"/root"[..]]).chain(variable("HOME")).filter_map(from_root);

        let (mut in_a_home, mut moved) = (BTreeSet::new(), BTreeSet::new());
        for tool in &TOOL_DIRECTORIES {
            in_a_home.extend(tool.scratch_at(tool.name.as_bytes()));
            if let Some(dir) = tool.variable.and_then(variable).and_then(from_root) {
                moved.extend(tool.scratch_at(&dir));
            }
        }
        Ok(Some(Self { homes: homes.collect(), in_a_home, moved }))
    }

    /// The outermost scratch place that is or holds `path`. What kind of file lies there plays no
    /// part, so a symlink in place of `~/.cache` belongs to the same zone as the directory did.
    pub fn top_of<'a>(&self, path: &'a [u8]) -> Option<&'a [u8]> {
        prefixes(path).find(|top| {
            is_system_directory(top)
                || self.moved.contains(*top)
                || split(top).is_some_and(|(_, name)| name == BYTECODE)
                || self.names_in_homes(top).any(|it| self.in_a_home.contains(it) || is_history(it))
        })
    }

    /// Whether the scratch place that is or holds `path` is a directory of Python's bytecode.
    pub fn is_bytecode(&self, path: &[u8]) -> bool {
        self.top_of(path).and_then(split).is_some_and(|(_, name)| name == BYTECODE)
    }

    /// Whether releases before zones took it for scratch. Their stored merges depend on this answer,
    /// so it never changes.
    pub fn held_before_zones(&self, path: &[u8]) -> bool {
        prefixes(path).any(|top| {
            is_system_directory(top)
                || self.names_in_homes(top).any(|it| it == b".cache" || is_history(it))
        })
    }

    fn names_in_homes<'a>(&self, path: &'a [u8]) -> impl Iterator<Item = &'a [u8]> {
        let is_home = |dir: &&[u8]| {
            self.homes.contains(*dir) || split(dir).is_some_and(|(above, _)| above == b"home")
        };
        parents(path).take(DEPTH_IN_A_HOME_MAX).filter(is_home).map(|home| relative(home, path))
    }
}

impl ToolDirectory {
    fn scratch_at(&self, dir: &[u8]) -> Vec<Path> {
        match self.scratch {
            [] => vec![dir.to_vec()],
            entries => entries.iter().map(|entry| join(dir, entry.as_bytes())).collect(),
        }
    }
}

pub fn is_system_directory(path: &[u8]) -> bool {
    SYSTEM_DIRECTORIES.iter().any(|it| it.as_bytes() == path)
}

/// Each shell and interpreter adds what was typed into it to a file such as `.bash_history`.
fn is_history(name: &[u8]) -> bool {
    name.starts_with(b".") && name.ends_with(b"_history") && !name.contains(&b'/')
}

/// An absolute path, as a merge spells it.
fn from_root(absolute: &[u8]) -> Option<Path> {
    let names = absolute.strip_prefix(b"/")?.split(|&byte| byte == b'/');
    Some(Vec::from_iter(names.filter(|name| !name.is_empty())).join(&b'/'))
}
