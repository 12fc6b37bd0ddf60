//! forklog's side: a trainer that uses the Python client, and saves with each `exec`.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use forklog_client::Client;
use forklog_core::{Error, ErrorKind, LeaseId, Result};
use forklog_protocol::api::{Create, FileSystem, Limits, Resumed, Saved};
use futures::future::try_join_all;
use parking_lot::Mutex;
use serde_json::json;
use tokio::time::sleep;

use super::Sessions;
use super::episode::{Episode, Family, Model, Played, same};
use super::tasks::Task;
use crate::crew::Crew;
use crate::crew::python::Python;
use crate::crew::steps::Step;
use crate::system::{Context, check};

/// A child that is lost on this many hosts in turn has not merely been unlucky.
const RECOVERIES_MAX: usize = 4;

pub struct Trainer<'a> {
    crew: &'a Crew,
    /// It makes the calls that are off the clock.
    client: &'a Client,
    python: Python,
    leases: Mutex<Vec<LeaseId>>,
}

/// A child at the end of its episode.
pub struct Finished {
    pub played: Played,
    mount: Resumed,
    /// What each step's sync returned.
    checkpoints: Vec<Saved>,
}

impl<'a> Trainer<'a> {
    pub fn new(crew: &'a Crew, client: &'a Client, python: Python) -> Self {
        Self { crew, client, python, leases: Mutex::default() }
    }

    /// The same task on a base that no host has mounted, though hosts may have cached its data.
    pub async fn renew(&self, task: &Task, number: u64) -> Result<Task> {
        let mount = self.mount(&task.base, Sessions::Open, 0).await?;
        self.exec(&mount, Step::Mark(number)).await?;
        let base = self.client.commit(mount.lease.into(), &format!("rollout-{number}")).await?;
        Ok(Task { base: base.to_string(), ..task.clone() })
    }

    async fn mount(&self, base: &str, sessions: Sessions, host: usize) -> Result<Resumed> {
        let (sealed, file_system) = match sessions {
            Sessions::Overlay => (true, Some(FileSystem::Overlay)),
            Sessions::Fuse => (true, Some(FileSystem::Fuse)),
            Sessions::Open => (false, None),
        };
        let limits = Limits { sealed: Some(sealed), file_system, ..Limits::default() };
        let session =
            self.client.call(&Create { limits, ..Client::create_call(base) }).await?.session;
        let mount = self.client.resume(session, Some(&self.crew.hosts[host])).await?;
        self.leases.lock().push(mount.lease);
        Ok(mount)
    }

    /// A mounted parent, whose last writes are not saved yet.
    pub async fn raise(
        &self,
        family: &Family<'_>,
        sessions: Sessions,
        host: usize,
    ) -> Result<Resumed> {
        let parent = self.mount(&family.task.base, sessions, host).await?;
        for step in family.parent_steps() {
            self.exec(&parent, step).await?;
        }
        Ok(parent)
    }

    pub async fn spawn(&self, at: impl ToString, count: usize) -> Result<Vec<Resumed>> {
        let call = json!({ "spawn": at.to_string(), "count": count });
        let children: Vec<Resumed> = self.python.call(call).await?;
        self.leases.lock().extend(children.iter().map(|child| child.lease));
        Ok(children)
    }

    /// A child that is lost rolls back to its last checkpoint, and takes the step again.
    pub async fn play(
        &self,
        mut mount: Resumed,
        episode: &Episode,
        clock: Instant,
        when_ready: impl AsyncFn(&Resumed) -> Result<()>,
    ) -> Result<Finished> {
        let mut played = Played { host: self.crew.index_of(&mount.host)?, ..Played::default() };
        let mut checkpoints =
            vec![Saved { session: mount.session, position: mount.position, draining: false }];
        while let Some(&step) = episode.steps.get(played.outputs.len()) {
            sleep(episode.pauses[played.outputs.len()]).await;
            match self.take_step(&mount, episode.words(step), &mut played, clock).await {
                Ok(saved) => checkpoints.push(saved),
                Err(error) if is_ours(&error) && played.recoveries.len() < RECOVERIES_MAX => {
                    let heard = clock.elapsed();
                    mount = self.fork_of(&checkpoints[played.outputs.len()]).await?;
                    played.recoveries.push([heard, clock.elapsed()]);
                    continue;
                }
                Err(error) => return Err(error).doing(format_args!("{step:?} on {}", mount.host)),
            }
            if step == Step::Status {
                when_ready(&mount).await?;
            }
        }
        played.done = clock.elapsed();
        Ok(Finished { played, mount, checkpoints: checkpoints.split_off(1) })
    }

    async fn take_step(
        &self,
        mount: &Resumed,
        words: Vec<String>,
        played: &mut Played,
        clock: Instant,
    ) -> Result<Saved> {
        let started = Instant::now();
        let call = json!({ "exec": words, "lease": mount.lease, "then": "sync" });
        let (output, saved) = self.python.call(call).await?;
        if played.outputs.is_empty() {
            played.ready = clock.elapsed();
        }
        played.commands[played.outputs.len()] = started.elapsed();
        played.longest_call = played.longest_call.max(started.elapsed());
        played.outputs.push(output);
        Ok(saved)
    }

    /// Mounts each state that a child saved, and compares it with the model.
    pub async fn check_saves(
        &self,
        child: &Finished,
        sessions: Sessions,
        (parent, edited): (&str, &str),
    ) -> Result<()> {
        let (last, earlier) = child.checkpoints.split_last().expect("an episode has steps");
        let distinct =
            BTreeMap::from_iter(earlier.iter().map(|it| ((it.session, it.position), it)));
        for saved in distinct.into_values() {
            let copy = self.fork_of(saved).await?;
            same(&self.exec(&copy, Step::Describe).await?, parent, "a state before the edit")?;
            self.client.pause(copy.lease).await?;
        }
        let copy = self.fork_of(last).await?;
        let root = self.exec(&copy, Step::NameFileSystem).await?;
        let is_right = (root == "overlay\n") == (sessions == Sessions::Overlay);
        check(is_right, format_args!("{sessions} sessions work on {root}"))?;
        match self.exec(&child.mount, Step::HashWrites).await {
            // A child that had finished before its host was lost has no mount to compare with.
            Err(error) if is_ours(&error) => {}
            live => same(&self.exec(&copy, Step::HashWrites).await?, &live?, "all that was saved")?,
        }
        same(&self.exec(&copy, Step::Describe).await?, edited, "the state after the edit")?;
        self.client.pause(copy.lease).await.map(drop)
    }

    /// Merges the winners into a fork of their parent's checkpoint, and returns what each took.
    pub async fn merge(
        &self,
        checkpoint: &Saved,
        winners: &[&Finished],
        model: &Model,
    ) -> Result<Vec<Duration>> {
        let target = self.fork_of(checkpoint).await?;
        self.client.pause(target.lease).await?;
        let mut times = Vec::new();
        for winner in winners {
            let from = position(winner.checkpoints.last().expect("an episode has steps"));
            let started = Instant::now();
            let call = json!({ "merge": from, "into": target.session });
            let conflicts: Vec<String> = self.python.call(call).await?;
            times.push(started.elapsed());
            check(conflicts.is_empty(), format_args!("the winners conflict on {conflicts:?}"))?;
        }
        let merged = self.spawn(target.session, 1).await?;
        same(&self.exec(&merged[0], Step::Describe).await?, &model.merged, "the merge")?;
        Ok(times)
    }

    /// Ends every lease, and deletes every session.
    pub async fn clear(&self) -> Result<()> {
        let leases = std::mem::take(&mut *self.leases.lock());
        let end = async |lease: LeaseId| match self.client.pause(lease).await {
            Err(error) if error.kind != ErrorKind::Fenced => Err(error),
            _ => self.client.delete(lease.session).await,
        };
        try_join_all(leases.into_iter().map(end)).await.map(drop)
    }

    async fn fork_of(&self, saved: &Saved) -> Result<Resumed> {
        Ok(self.spawn(position(saved), 1).await?.remove(0))
    }

    async fn exec(&self, mount: &Resumed, step: Step) -> Result<String> {
        self.python.call(json!({ "exec": step.words(), "lease": mount.lease })).await
    }
}

fn position(Saved { session, position, .. }: &Saved) -> String {
    format!("{session}@{position}")
}

/// Whether the cluster lost the step, so that a trainer takes it again and does not score it.
fn is_ours(error: &Error) -> bool {
    matches!(error.kind, ErrorKind::Fenced | ErrorKind::Interrupted)
}
