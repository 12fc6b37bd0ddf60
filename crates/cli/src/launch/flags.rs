//! The flags that `enter` and `run` share.

use std::ffi::{OsStr, OsString};
use std::os::fd::RawFd;
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;
use std::time::Duration;

use clap::builder::{OsStringValueParser, TypedValueParser};
use forklog_sandbox::{Sharing, User};

use crate::context::seconds;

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
    /// Show a path of the machine's that the sandbox would hide, as one in /tmp or ~/.cache; may be
    /// repeated. A lease's first command fixes what is shared
    #[arg(long, value_name = "PATH", value_parser = real_name)]
    share: Vec<PathBuf>,
    /// Use the machine's network, with its loopback
    #[arg(long)]
    share_net: bool,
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
}

impl LaunchFlags {
    pub fn sharing(&self) -> Sharing {
        Sharing { paths: self.share.iter().cloned().collect(), net: self.share_net }
    }

    /// The variables that the caller named. One that has no value here either is left unset.
    pub fn variables(&self) -> impl Iterator<Item = (OsString, OsString)> {
        self.env.iter().filter_map(|(name, value)| {
            Some((name.clone(), value.clone().or_else(|| std::env::var_os(name))?))
        })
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
