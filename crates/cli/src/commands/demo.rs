//! `demo`: one rollout step on a cluster of its own, with every claim checked.

use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Instant;

use forklog_client::{Client, Import, fresh_key, latest};
use forklog_cluster::{LocalCluster, Options, Profile};
use forklog_core::{Error, Result, SessionId};
use forklog_disk::GitOwner;
use forklog_protocol::api::{Fsync, Owner, Resumed, Spawn};
use futures::future::try_join_all;
use serde_json::{Value, json};
use tokio::process::Command;

use super::flags::own_user;
use crate::context::Context;
use crate::report::{Report, say};
use crate::signals::Signals;

const CHILDREN: u32 = 16;

const MAKE_REPOSITORY: &str = "
    mkdir repository && cd repository && git init -q
    for part in $(seq 20); do
        mkdir part-$part
        for file in $(seq 25); do seq $((part * file)) > part-$part/$file.txt; done
    done
    git add . && git commit -qm Start";

/// Tells two working trees apart by their commit and their uncommitted changes.
const FINGERPRINT: &str = "git rev-parse HEAD && git --no-optional-locks status --porcelain";

#[derive(clap::Args)]
pub struct DemoArgs {
    /// A git repository to use, which is only read [default: a small generated one]
    repository: Option<PathBuf>,
}

struct Demo {
    is_quiet: bool,
    steps: Vec<Value>,
}

impl DemoArgs {
    pub async fn run(self, cx: &Context) -> Result<Report> {
        forklog_fuse::check()?;
        // A linked worktree's `.git` is a file that leads back out, to the user's own repository.
        if let Some(dir) = self.repository.as_ref().filter(|dir| !dir.join(".git").is_dir()) {
            return Err(Error::invalid(format!("{} has no .git directory", dir.display())));
        }
        let mut signals = Signals::catch()?;
        let scratch = tempfile::Builder::new().prefix("forklog-demo-").tempdir();
        let scratch = scratch.map_err(|cause| Error::invalid(cause.to_string()))?;
        let repository = match self.repository {
            Some(dir) => dir,
            None => sh(scratch.path(), MAKE_REPOSITORY)
                .await
                .map(|_| scratch.path().join("repository"))?,
        };

        let mut demo = Demo { is_quiet: cx.json, steps: Vec::new() };
        let options = Options {
            servers: Some(2),
            hosts: Some(4),
            profile: Some(Profile::S3),
            // Only the demo's own commands run here, and none of them calls `syncfs`.
            allow_unheard_syncfs: true,
            timeout: Some(cx.timeout),
            ..Options::default()
        };
        let dir = scratch.path().join("cluster");
        let up = LocalCluster::up(&dir, &options);
        let cluster = demo.step("start 2 servers, 4 hosts and a store as slow as S3", up).await?;
        let outcome = signals.unless_stopped(demo.roll_out(&cluster, &repository)).await;
        demo.step("stop the cluster and remove its data", cluster.down(true)).await?;
        outcome.unwrap_or_else(|| Err(Error::unavailable("the demo was interrupted")))?;
        Ok(Report::new(&json!({ "steps": demo.steps }), ""))
    }
}

impl Demo {
    async fn step<T>(&mut self, what: &str, work: impl Future<Output = Result<T>>) -> Result<T> {
        let started = Instant::now();
        let done = work.await.map_err(|e| Error { message: format!("cannot {what}: {e}"), ..e })?;
        let seconds = started.elapsed().as_secs_f64();
        if !self.is_quiet {
            say(format_args!("{seconds:6.2} s  {what}"));
        }
        self.steps.push(json!({ "step": what, "seconds": seconds }));
        Ok(done)
    }

    async fn roll_out(&mut self, cluster: &LocalCluster, repository: &Path) -> Result<()> {
        let client = &cluster.client()?;
        let Owner { uid, gid } = own_user();
        // The demo runs none of the repository's programs, so a virtual environment does no harm.
        let (at, refresh_git_index) = (Some(Default::default()), Some(GitOwner { uid, gid }));
        let import = Import { at, refresh_git_index, ..Import::default() };
        let base = self.step("import a git repository", client.import(repository, import)).await?;
        let resume = async { client.resume(client.create(base).await?, Some("host-0")).await };
        let parent = self.step("create a session and mount it on host-0", resume).await?;
        let edit = "echo undecided > demo-answer; git add -f demo-answer; git commit -qm Ask";
        self.step("edit a file and commit", sh(&parent.path, edit)).await?;

        let spawn = Spawn {
            from: parent.lease.into(),
            count: CHILDREN,
            hosts: cluster.hosts().split_off(1),
            owner: None,
            fsync: Fsync::Wait,
            wait: None,
            ttl_ms: None,
            host_timeout_ms: None,
            labels: Default::default(),
            startup: Default::default(),
            limits: Default::default(),
            key: fresh_key(),
        };
        let what = format!("fork it {CHILDREN} ways and mount the children on three other hosts");
        let children = self.step(&what, client.call(&spawn)).await?.children;
        self.step("check that git sees the parent in each", compare(&parent, &children)).await?;
        let answers = children.iter().map(async |child| {
            sh(&child.path, &format!("echo {} > demo-answer", child.session)).await?;
            client.sync(child.lease).await
        });
        self.step("write another answer in each child and sync", try_join_all(answers)).await?;

        let (winner, rival) = (&children[0], &children[1]);
        self.step(&format!("kill {} with SIGKILL", winner.host), cluster.kill(&winner.host))
            .await?;
        let rescue = async {
            let moved = client.take_over(winner.session, Some(&rival.host)).await?;
            has_answer_of(&moved, winner.session).await
        };
        let what = format!("resume its child {} on {}, answer intact", winner.session, rival.host);
        self.step(&what, rescue).await?;
        self.merge_back(client, &parent, winner.session, rival.session).await
    }

    async fn merge_back(
        &mut self,
        client: &Client,
        parent: &Resumed,
        winner: SessionId,
        rival: SessionId,
    ) -> Result<()> {
        let target = self.step("pause the parent", client.pause(parent.lease)).await?.session;
        let merge = async {
            expect(client.merge(latest(winner), target).await?.applied, "the merge was refused")
        };
        self.step(&format!("merge {winner} into the parent"), merge).await?;
        let clash = async {
            let conflicts = client.merge(latest(rival), target).await?.conflicts;
            let paths: Vec<_> = conflicts.iter().map(|it| it.path.to_string()).collect();
            expect(paths == ["demo-answer"], &format!("its conflicts were {paths:?}"))
        };
        self.step(&format!("see the merge of {rival} refused: demo-answer conflicts"), clash)
            .await?;
        let check =
            async { has_answer_of(&client.resume(target, Some("host-0")).await?, winner).await };
        self.step("resume the parent and read the winner's answer", check).await
    }
}

async fn compare(parent: &Resumed, children: &[Resumed]) -> Result<()> {
    let mounts = children.iter().chain([parent]);
    let seen = try_join_all(mounts.map(|mount| sh(&mount.path, FINGERPRINT))).await?;
    expect(seen.iter().all(|fingerprint| *fingerprint == seen[0]), "a child differs")
}

async fn has_answer_of(mount: &Resumed, author: SessionId) -> Result<()> {
    let answer = sh(&mount.path, "cat demo-answer").await?;
    expect(answer == format!("{author}\n"), &format!("the answer is {answer:?}"))
}

fn expect(holds: bool, otherwise: &str) -> Result<()> {
    holds.then_some(()).ok_or_else(|| Error::internal(otherwise))
}

/// Runs `script` in `dir`, with git cut off from the user's settings and the repository's hooks.
async fn sh(dir: impl AsRef<Path>, script: &str) -> Result<String> {
    let git = "git() { command git --git-dir=.git --work-tree=. -c core.hooksPath=/dev/null \
        -c commit.gpgSign=false -c gc.auto=0 -c user.name=demo -c user.email=demo@localhost \"$@\"; }";
    let mut command = Command::new("sh");
    command.args(["-ec", &format!("cd \"$0\"\n{git}\n{script}")]).arg(dir.as_ref());
    command.env_clear().envs(std::env::var_os("PATH").map(|path| ("PATH", path)));
    let output = command.stdin(Stdio::null()).kill_on_drop(true).output().await;
    let output = output.map_err(|cause| Error::invalid(format!("cannot run sh: {cause}")))?;
    let text = |bytes: &[u8]| String::from_utf8_lossy(bytes).into_owned();
    match output.status.code() {
        Some(0) => Ok(text(&output.stdout)),
        Some(127) => Err(Error::invalid(text(&output.stderr).trim()).with_hint("install git")),
        _ => Err(Error::internal(text(&output.stderr).trim())),
    }
}
