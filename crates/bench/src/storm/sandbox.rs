//! How each side runs a command in a workspace.

use std::fs::File;
use std::io::Write;
use std::path::Path;
use std::process::Command;

use forklog_core::Result;
use serde::{Deserialize, Serialize};

use crate::data::Generated;
use crate::system::Context;

/// The list that the baseline's git hook prints.
const CHANGES: &str = ".git/changes";

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Sandbox {
    /// The floor: plain git, in the directory itself.
    None,
    /// `forklog enter`.
    Forklog,
    /// What `forklog enter` gives, for the baseline: a fixed path, and a hook that costs nothing.
    Overlay,
}

impl Sandbox {
    /// The program and its arguments are still to be added.
    pub fn enter(self, workspace: &Path) -> Result<Command> {
        let mut command;
        match self {
            Self::None => {
                command = Command::new("env");
                command.current_dir(workspace);
            }
            Self::Forklog => {
                command = Command::new(std::env::current_exe().doing("finding forklog")?);
                command.arg("enter").arg(workspace).arg("--");
            }
            Self::Overlay => {
                let bind = r#"mount --no-mtab --bind "$0" /mnt && cd /mnt && exec "$@""#;
                command = Command::new("unshare");
                command.args(["--mount", "sh", "-c", bind]).arg(workspace);
            }
        }
        command.env("GIT_CONFIG_GLOBAL", "/dev/null").env("GIT_CONFIG_NOSYSTEM", "1");
        Ok(command)
    }

    pub fn git(self, workspace: &Path) -> Result<Command> {
        let mut git = self.enter(workspace)?;
        git.arg("git");
        if self == Self::Overlay {
            let hook = format!(r"core.fsmonitor=printf 'token\0'; cat {CHANGES} #");
            // Unpacking gives new inode numbers and ctimes, for which git would rehash the tree.
            for setting in [
                "core.checkStat=minimal",
                "core.trustctime=false",
                &hook,
                "core.fsmonitorHookVersion=2",
                "core.untrackedCache=true",
            ] {
                git.args(["-c", setting]);
            }
        }
        Ok(git)
    }

    /// Has the baseline's hook report these files from now on.
    pub fn note_changes(self, workspace: &Path, files: &[Generated]) -> Result<()> {
        if self != Self::Overlay {
            return Ok(());
        }
        let paths = String::from_iter(files.iter().flat_map(|file| [&file.path, "\0"]));
        let list = File::options().create(true).append(true).open(workspace.join(CHANGES));
        list.and_then(|mut list| list.write_all(paths.as_bytes())).doing(CHANGES)
    }
}
