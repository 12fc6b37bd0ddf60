//! The sessions. Each saves now and then, and a tenth of them also write all the time and never sync.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use forklog_client::{Client, plain_spawn};
use forklog_core::{BaseId, Error, LeaseId, Result, SessionId, UploadId};
use forklog_protocol::api::Spawn;
use forklog_tree::Ino;
use forklog_workspace::{NewFile, Workspace};
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use rand_distr::Exp1;
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::saves::Saves;
use super::{PATIENCE, SAVE_BYTES, SECOND};
use crate::rig::Rig;
use crate::scale::fleet::{Fleet, OWNER};
use crate::scale::health::Health;
use crate::scale::resident::Resident;
use crate::scale::setup::in_parallel;
use crate::scale::{SECONDS_BETWEEN_SYNCS, SET_UP_IN_FLIGHT};
use crate::system::{Context, check};

const SESSIONS_PER_STEADY_WRITER: usize = 10;
/// What the busiest and the least busy of the steady writers write in a second.
const STEADY_BYTES_MAX: usize = 1_000_000;
const STEADY_BYTES_MIN: usize = 100;
/// Their file is written round and round.
const STEADY_WRITES_PER_FILE: u64 = 16;
/// One connection carries too few calls for the whole load.
const CLIENTS: usize = 16;

pub struct Agents {
    pub saves: Arc<Saves>,
    clients: Vec<Client>,
    fleet: Arc<Fleet>,
    seed: u64,
    all: Mutex<Vec<Agent>>,
}

struct Agent {
    resident: Arc<Resident>,
    host: String,
    steady_bytes: Option<usize>,
    /// Ends it between saves, and at once.
    stop: CancellationToken,
    abandon: CancellationToken,
    /// Gives the last turn whose save was acknowledged.
    task: Option<JoinHandle<Result<u64>>>,
}

impl Agents {
    pub async fn settle(
        rig: &Rig,
        fleet: Arc<Fleet>,
        base: BaseId,
        count: usize,
        seed: u64,
    ) -> Result<Self> {
        let clients = (0..CLIENTS).map(|_| Ok(rig.cluster.client()?.with_timeout(PATIENCE)));
        let (clients, saves) = (clients.collect::<Result<_>>()?, Arc::default());
        let agents = Self { saves, clients, fleet, seed, all: Mutex::default() };
        let settle = |number: usize| {
            let (client, fleet) = (agents.client(number), agents.fleet.clone());
            async move {
                let host = fleet.names[number % fleet.names.len()].clone();
                let resident = Resident::start(&client, &fleet, base, &host, SAVE_BYTES).await?;
                Ok(Agent::new(resident, host, None))
            }
        };
        *agents.all.lock() = in_parallel(SET_UP_IN_FLIGHT, (0..count).map(settle)).await?;
        Ok(agents)
    }

    pub fn client(&self, number: usize) -> Client {
        self.clients[number % CLIENTS].clone()
    }

    pub fn leases(&self) -> Vec<LeaseId> {
        self.all.lock().iter().map(|agent| agent.resident.lease).collect()
    }

    pub fn uploads(&self) -> Result<Vec<UploadId>> {
        self.all.lock().iter().map(|agent| agent.resident.workspace.upload()).collect()
    }

    /// The steady writers have every `share`th rank of the whole load's Zipf distribution.
    pub fn start(&self, share: usize) {
        let (mut rng, mut all) = (SmallRng::seed_from_u64(self.seed), self.all.lock());
        let steady = all.len() / SESSIONS_PER_STEADY_WRITER;
        for (rank, index) in (1..).zip(rand::seq::index::sample(&mut rng, all.len(), steady)) {
            all[index].steady_bytes = Some(STEADY_BYTES_MIN.max(STEADY_BYTES_MAX / (rank * share)));
        }
        all.iter_mut().for_each(|agent| agent.start(self.saves.clone(), rng.random()));
    }

    /// Takes over, all at once, the sessions of every host that is not sound. Each has been checked,
    /// and has saved on its new host, when this returns. It gives their number.
    pub async fn take_over_the_lost(&self) -> Result<usize> {
        let is_lost = |agent: &mut Agent| self.fleet.health(&agent.host) != Health::Sound;
        let lost = Vec::from_iter(self.all.lock().extract_if(.., is_lost));
        let take_over = |(number, mut agent): (usize, Agent)| {
            let (client, fleet, saves) =
                (self.client(number), self.fleet.clone(), self.saves.clone());
            let seed = self.seed.wrapping_add(number as u64);
            async move {
                agent.abandon.cancel();
                let (saved, old) = (agent.last_saved().await?, &agent.resident);
                let mount = client.take_over(old.session, Some("any")).await?;
                let new = old.moved_to(mount.lease, fleet.workspace(mount.lease)?).await?;
                require_turn(old.session, new.turn().await, saved..=old.turn().await)?;
                Box::pin(new.write_and_sync()).await?;
                let mut agent = Agent::new(new, mount.host, agent.steady_bytes);
                agent.start(saves, seed);
                Ok(agent)
            }
        };
        let count = lost.len();
        let moved = in_parallel(count.max(1), lost.into_iter().enumerate().map(take_over)).await?;
        self.all.lock().extend(moved);
        Ok(count)
    }

    /// A fork is of the session's log, so it shows a save only if the servers kept it.
    pub async fn stop_and_read_back(&self) -> Result<usize> {
        let all = std::mem::take(&mut *self.all.lock());
        all.iter().for_each(|agent| agent.stop.cancel());
        let read_back = |(number, mut agent): (usize, Agent)| {
            let (client, fleet) = (self.client(number), self.fleet.clone());
            async move {
                let (saved, resident) = (agent.last_saved().await?, agent.resident);
                let hosts = vec![fleet.names[number % fleet.names.len()].clone()];
                let spawn = Spawn { hosts, ..plain_spawn(resident.session, 1) };
                let fork = fleet.workspace(client.call(&spawn).await?.children[0].lease)?;
                require_turn(resident.session, resident.turn_in(&fork).await?, saved..=saved)
            }
        };
        Ok(in_parallel(SET_UP_IN_FLIGHT, all.into_iter().enumerate().map(read_back)).await?.len())
    }
}

impl Agent {
    fn new(resident: Resident, host: String, steady_bytes: Option<usize>) -> Self {
        let (stop, abandon) = Default::default();
        Self { resident: Arc::new(resident), host, steady_bytes, stop, abandon, task: None }
    }

    fn start(&mut self, saves: Arc<Saves>, seed: u64) {
        let (resident, steady_bytes) = (self.resident.clone(), self.steady_bytes);
        let (stop, abandon) = (self.stop.clone(), self.abandon.clone());
        self.task = Some(tokio::spawn(async move {
            let (mut rng, mut saved) = (SmallRng::seed_from_u64(seed), resident.turn().await);
            // An agent waits for one save before its next turn.
            let saving = async {
                loop {
                    let pause = SECOND.mul_f64(rng.sample::<f64, _>(Exp1) * SECONDS_BETWEEN_SYNCS);
                    if timeout(pause, stop.cancelled()).await.is_ok() {
                        return Ok(());
                    }
                    Box::pin(saves.time(resident.write_and_sync())).await?;
                    saved += 1;
                }
            };
            let outcome = tokio::select! {
                biased;
                () = abandon.cancelled() => Ok(()),
                outcome = saving => outcome,
                outcome = keep_writing(&resident, steady_bytes, !seed) => outcome,
            };
            outcome.map(|()| saved)
        }));
    }

    /// An error if any save failed, as one does whose live host has lost its lease.
    async fn last_saved(&mut self) -> Result<u64> {
        let task = self.task.take().expect("it has been started");
        let late = |_| Error::unavailable(format!("{} is still saving", self.resident.lease));
        timeout(PATIENCE, task).await.map_err(late)?.doing("saving")?
    }
}

/// `allowed` runs from the last turn whose save was acknowledged to the last that was written.
fn require_turn(session: SessionId, shown: u64, allowed: RangeInclusive<u64>) -> Result<()> {
    let (saved, written) = allowed.into_inner();
    check(
        shown >= saved,
        format_args!("a save was lost: {session} shows turn {shown} of {saved}"),
    )?;
    check(shown <= written, format_args!("{session} shows turn {shown} of only {written}"))
}

pub async fn new_file(workspace: &Workspace, name: &str) -> Result<u64> {
    let made = workspace.make(Ino::ROOT.0, name.as_bytes(), NewFile::new(0o100_644, OWNER));
    Ok(Box::pin(made).await.doing("creating a file")?.ino)
}

/// Returns only if a write fails.
async fn keep_writing(resident: &Resident, bytes: Option<usize>, seed: u64) -> Result<()> {
    let Some(bytes) = bytes else { return std::future::pending().await };
    let (mut rng, mut data) = (SmallRng::seed_from_u64(seed), vec![0; bytes]);
    sleep(Duration::from_millis(rng.random_range(..3000_u64))).await;
    let file = new_file(&resident.workspace, &format!("log-{}", resident.lease)).await?;
    for place in (0..STEADY_WRITES_PER_FILE).cycle() {
        rng.fill(&mut data[..]);
        let write = resident.workspace.write(file, place * bytes as u64, &data, false);
        Box::pin(write).await.doing("writing")?;
        sleep(SECOND).await;
    }
    Ok(())
}
