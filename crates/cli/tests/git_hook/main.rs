//! Git's hook, one kind of fault or saving at a time. `checker.git_twin` tries them at random.

#[path = "../common/mod.rs"]
mod common;

mod answers;
mod guards;
mod savings;

use std::fs;

use crate::common::Cluster;

/// The files are old, so that git need not doubt their stat data.
const FILES: &str = "mkdir -p d/e x; for f in d/e/f d/f x/f f g h; do echo $f >$f; done
    echo '*.o' >.gitignore; find . -name .git -prune -o -type f -exec touch -d 2021-01-01 {} +
    git add .; git commit -qm start";

/// Functions for every script. `looks` runs `git status`, and prints how many files it looked at
/// and how many directories it listed.
const FUNCTIONS: &str = r#"set -e
    looks() {
        GIT_TRACE2_PERF=/dev/fd/3 git status 3>&1 >/dev/null | awk -F: '/ d0 / {
            if (/sum_lstat:/) files += $NF; if (/opendir:/) listed = $NF
        } END { print files + 0 " files, " (listed == "" ? "all" : listed) " directories" }'
    }
    next_second() { python3 -c 'import time; time.sleep(1.02 - time.time() % 1)'; }
"#;

/// A repository in the directory `repo`, and a session of it.
struct Repository {
    cluster: Cluster,
    session: String,
}

impl Repository {
    fn new() -> Self {
        let cluster = Cluster::with("--servers 1 --shards 1 --hosts 1");
        let mut this = Self { cluster, session: String::new() };
        this.import(&format!("git init -q; {FILES}"), "");
        this
    }

    /// Starts again with the repository that `script` makes. `flags` are those of `import`.
    fn import(&mut self, script: &str, flags: &str) {
        self.cluster.sh(&format!("rm -rf repo; mkdir repo; cd repo; {script}"));
        let base = self.cluster.ok(&format!("import repo --refresh-git-index {flags}"));
        self.session = self.cluster.ok(&format!("create {base}"));
    }

    fn fork(&self) -> String {
        self.cluster.fork(&self.session, 1).remove(0)
    }

    /// What `script` prints in a new fork, with a `|` for each line break.
    #[track_caller]
    fn in_fork(&self, script: &str) -> String {
        self.run(&self.fork(), script)
    }

    /// `session` may be followed by flags of `run`.
    #[track_caller]
    fn run(&self, session: &str, script: &str) -> String {
        self.output(&format!("forklog run {session} --"), script)
    }

    /// Both a fork and plain git in a copy on disk must print `expected`.
    #[track_caller]
    fn check(&self, script: &str, expected: &str) {
        let copy = "rm -rf plain; cp -a repo plain; cd plain; git update-index --refresh;";
        assert_eq!(self.output(copy, script), expected, "plain git, after {script}");
        assert_eq!(self.in_fork(script), expected, "after {script}");
    }

    /// The script is an argument, since a sandbox does not show the temporary directory.
    #[track_caller]
    fn output(&self, prefix: &str, script: &str) -> String {
        let identity = "export EMAIL=t@localhost GIT_AUTHOR_NAME=t GIT_COMMITTER_NAME=t";
        let script = format!("exec 2>&1; {identity}; {FUNCTIONS}{script}");
        fs::write(self.cluster.home().join("script"), script).unwrap();
        self.cluster.sh(&format!(r#"{prefix} bash -c "$(cat ~/script)""#)).replace('\n', "|")
    }
}
