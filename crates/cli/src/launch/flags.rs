//! The flags that `enter` and `run` share.

use std::collections::BTreeMap;
use std::ffi::{OsStr, OsString};
use std::fmt::Display;
use std::io::Read;
use std::os::fd::RawFd;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use clap::builder::{OsStringValueParser, TypedValueParser};
use forklog_core::{Error, Result};
use forklog_exec::{Sharing, User};

use super::outcome::inherited;
use crate::context::seconds;

/// The kernel takes no more for a program's arguments and variables together.
const ENVIRONMENT_BYTES_MAX: u64 = 6 << 20;

#[derive(clap::Args)]
pub struct LaunchFlags {
    /// The working directory, from the workspace's root
    #[arg(long, value_name = "DIR")]
    pub cwd: Option<PathBuf>,
    /// Run as this user, by name or number. Only root can name another
    #[arg(long, value_name = "USER[:GROUP]")]
    pub user: Option<User>,
    /// Set a variable, or pass on one that would be withheld; may be repeated
    #[arg(long, value_name = "NAME[=VALUE]", value_parser = OsStringValueParser::new().try_map(variable))]
    env: Vec<(OsString, Option<OsString>)>,
    /// Kill every process of the command after this long, and exit with 124
    #[arg(long, value_name = "SECONDS", value_parser = seconds)]
    pub time_limit: Option<Duration>,
    /// Let commands write to this path of the machine's, which is otherwise read-only, hidden or
    /// private; may be repeated. A lease's first command fixes what is shared
    #[arg(long, value_name = "PATH", value_parser = real_name)]
    share: Vec<PathBuf>,
    /// Let commands write to this path, in a layer that only this lease sees and that ends with it;
    /// may be repeated. The home has one already. A lease's first command fixes these too
    #[arg(long, value_name = "PATH", value_parser = real_name, conflicts_with = "in_place")]
    private: Vec<PathBuf>,
    /// Use the machine's network, with its loopback
    #[arg(long)]
    pub(super) share_net: bool,
    /// Run at the lease's own path, with no sandbox. Other leases stay in sight, and absolute paths
    /// that programs record will not hold in a fork or after a resume
    #[arg(long)]
    pub in_place: bool,
    /// Have git look at every file, as it does outside forklog
    #[arg(long)]
    pub no_git_hook: bool,
    /// Write the outcome to this descriptor, as one line of JSON. The command does not inherit it
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(RawFd).range(3..))]
    pub outcome_fd: Option<RawFd>,
    /// Give the command the variables in this descriptor in place of the caller's, each as
    /// NAME=VALUE and a zero byte. The caller's still say which files are secret
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(RawFd).range(3..))]
    environ_fd: Option<RawFd>,
    /// A secret of the program that made this command line, which may run it with other variables.
    #[arg(long, hide = true)]
    pub secret: Vec<PathBuf>,
}

/// The variables that a command starts from.
pub type Environment = BTreeMap<OsString, OsString>;

impl LaunchFlags {
    /// `home` is the command's, and it sees the workspace at `root`.
    pub fn sharing(&self, home: Option<PathBuf>, root: &Path) -> Result<Sharing> {
        let set = |paths: &[PathBuf]| paths.iter().cloned().collect();
        let (paths, private) = (set(&self.share), set(&self.private));
        let sharing = Sharing { paths, private, net: self.share_net, network: None, home };
        sharing.check((!self.in_place).then_some(root)).map(|()| sharing)
    }

    /// It takes the descriptor, so it can be called only once.
    pub fn environment(&self) -> Result<Environment> {
        let Some(fd) = self.environ_fd else { return Ok(std::env::vars_os().collect()) };
        let invalid = |why: &dyn Display| Error::invalid(format!("--environ-fd: {why}"));
        let mut bytes = Vec::new();
        let read = inherited(fd)?.take(ENVIRONMENT_BYTES_MAX + 1).read_to_end(&mut bytes);
        if read.map_err(|cause| invalid(&cause))? as u64 > ENVIRONMENT_BYTES_MAX {
            return Err(invalid(&"no program can be given so much"));
        }
        let entries = bytes.split(|byte| *byte == 0).filter(|entry| !entry.is_empty());
        let pair = |entry| match variable(OsStr::from_bytes(entry).to_owned()) {
            Ok((name, Some(value))) => Ok((name, value)),
            _ => Err(invalid(&"each variable needs a name, `=` and a value")),
        };
        entries.map(pair).collect()
    }

    /// The variables that the caller named. One that has no value in `environment` is left unset.
    pub fn variables(&self, environment: &Environment) -> Vec<(OsString, OsString)> {
        let with_value = |(name, value): &(OsString, Option<OsString>)| {
            Some((name.clone(), value.as_ref().or(environment.get(name))?.clone()))
        };
        self.env.iter().filter_map(with_value).collect()
    }
}

fn variable(word: OsString) -> Result<(OsString, Option<OsString>), &'static str> {
    let parts = word.as_bytes().splitn(2, |byte| *byte == b'=');
    let mut parts = parts.map(|part| OsStr::from_bytes(part).to_owned());
    let name = parts.next().filter(|name| !name.is_empty()).ok_or("it needs a name")?;
    Ok((name, parts.next()))
}

fn real_name(path: &str) -> std::io::Result<PathBuf> {
    std::fs::canonicalize(path)
}
