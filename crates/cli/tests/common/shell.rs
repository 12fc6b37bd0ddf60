//! A scratch directory, and a shell in which `forklog` is the binary under test.

use std::fmt;
use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::os::unix::process::CommandExt;
use std::os::unix::process::ExitStatusExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use serde_json::Value;

/// Cleans up when its input closes, which happens even if the test is killed. It also ends a
/// test that hangs, by taking its mounts away.
const JANITOR: &str = r#"
    read -rt 600 || true
    cd /
    forklog cluster down --purge --timeout 5
    chmod -R u+rwX "$HOME"
    rm -rf --one-file-system "$HOME""#;

pub struct Shell {
    home: PathBuf,
    janitor: Child,
}

pub struct Output {
    pub code: i32,
    pub stdout: String,
    pub stderr: String,
}

impl Shell {
    pub fn new() -> Self {
        let home = tempfile::Builder::new().prefix("forklog-test-").tempdir().unwrap().keep();
        fs::set_permissions(&home, fs::Permissions::from_mode(0o755)).unwrap();
        let git = "[user]\nname = Test\nemail = test@localhost\n[init]\ndefaultBranch = main\n";
        fs::write(home.join(".gitconfig"), git).unwrap();
        let mut janitor = bash(&home, JANITOR);
        janitor.stdin(Stdio::piped()).stdout(Stdio::null()).process_group(0);
        Self { janitor: janitor.spawn().unwrap(), home }
    }

    /// The working directory of every script, and its `HOME`.
    pub fn home(&self) -> &Path {
        &self.home
    }

    pub fn cluster_dir(&self) -> PathBuf {
        self.home.join("cluster")
    }

    /// A bash script that stops at its first failure, to adjust and spawn.
    pub fn command(&self, script: &str) -> Command {
        bash(&self.home, &format!("set -eo pipefail\n{script}"))
    }

    pub fn try_sh(&self, script: &str) -> Output {
        let output = self.command(script).output().unwrap();
        let text = |bytes: &[u8]| String::from_utf8_lossy(bytes).into_owned();
        // A signal that ended it shows as its negative number.
        let code = output.status.code().or(output.status.signal().map(|it| -it)).unwrap_or(-1);
        Output { code, stdout: text(&output.stdout), stderr: text(&output.stderr) }
    }

    /// The output of a script that must succeed, without its last line break.
    #[track_caller]
    pub fn sh(&self, script: &str) -> String {
        let output = self.try_sh(script);
        assert!(output.code == 0, "`{script}` failed\n{output}");
        output.stdout.trim_end_matches('\n').to_owned()
    }

    /// `line` is what follows `forklog` in a shell.
    pub fn forklog(&self, line: &str) -> Output {
        self.try_sh(&format!("exec forklog {line}"))
    }

    /// The plain output of a command that must succeed.
    #[track_caller]
    pub fn ok(&self, line: &str) -> String {
        self.sh(&format!("exec forklog {line}"))
    }

    /// The `--json` output of a command that must succeed.
    #[track_caller]
    pub fn json(&self, line: &str) -> Value {
        serde_json::from_str(&self.ok(&format!("--json {line}"))).unwrap()
    }

    /// Checks that a command fails with this kind and its exit code, and answers with the message.
    #[track_caller]
    pub fn refused(&self, line: &str, kind: &str) -> String {
        let output = self.forklog(&format!("--json {line}"));
        let code = match kind {
            "internal" | "corrupt" => 1,
            "invalid" => 2,
            "unavailable" => 5,
            _ => 3,
        };
        let error = &output.json()["error"];
        assert!(error["kind"] == kind && output.code == code, "`{line}` is not {kind}\n{output}");
        error["message"].as_str().unwrap().to_owned()
    }

    fn print_logs(&self) {
        for node in fs::read_dir(self.cluster_dir().join("nodes")).into_iter().flatten().flatten() {
            let log = fs::read_to_string(node.path().join("log")).unwrap_or_default();
            let lines: Vec<_> = log.lines().collect();
            let last = lines[lines.len().saturating_sub(30)..].join("\n");
            eprintln!("---- the end of the log of {} ----\n{last}", node.file_name().display());
        }
    }
}

impl Drop for Shell {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.print_logs();
        }
        // Waiting closes its input first.
        let cleaned = self.janitor.wait().is_ok_and(|status| status.success());
        assert!(cleaned || std::thread::panicking(), "{} was left behind", self.home.display());
    }
}

fn bash(home: &Path, script: &str) -> Command {
    let programs = Path::new(env!("CARGO_BIN_EXE_forklog")).parent().unwrap();
    let path = format!("{}:{}", programs.display(), std::env::var("PATH").unwrap_or_default());
    let mut command = Command::new("bash");
    for (name, _) in std::env::vars_os() {
        let text = name.to_string_lossy();
        if text != "FORKLOG_LOG"
            && ["FORKLOG_", "GIT_", "XDG_"].iter().any(|it| text.starts_with(it))
        {
            command.env_remove(name);
        }
    }
    command.args(["-c", script]).current_dir(home).stdin(Stdio::null());
    command.env("PATH", path).env("HOME", home).env("LC_ALL", "C");
    command.env("FORKLOG_CLUSTER", home.join("cluster"));
    // `cluster up $AS_ANY_USER` leaves root with the default.
    let is_root = rustix::process::geteuid().is_root();
    command.env("AS_ANY_USER", if is_root { "" } else { "--allow-unheard-syncfs" });
    command
}

impl Output {
    #[track_caller]
    pub fn json(&self) -> Value {
        serde_json::from_str(&self.stdout).unwrap_or_else(|_| panic!("not one JSON value\n{self}"))
    }
}

/// What a user would see, for failures and snapshots.
impl fmt::Display for Output {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.stdout)?;
        self.stderr
            .lines()
            .try_for_each(|line| writeln!(f, "{}", format!("2> {line}").trim_end()))?;
        if self.code != 0 { writeln!(f, "exit: {}", self.code) } else { Ok(()) }
    }
}
