//! Remote commands at the rate of a whole lab. Clients, servers and hosts are real. The shim is not:
//! a command is only a schedule of output, so all that it takes beyond that is forklog's.

use std::collections::HashMap;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use forklog_client::Client;
use forklog_core::{Error, LeaseId, Result};
use forklog_host::Host;
use forklog_protocol::api::{
    Base64, Exec, ExecOutcome, ExecProgress, PIECE_BYTES_MAX, Piece, ReadOutput,
};
use forklog_protocol::node::{ShimCall, ShimReply, ToShim};
use forklog_protocol::{Call, Router};
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_distr::Exp1;
use serde::{Deserialize, Serialize};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::sync::CancellationToken;

use crate::system::{Context, check};

/// The real shim's times: how long a call waits for news, and then for more.
const WAIT_MAX: Duration = Duration::from_secs(10);
const GATHER_TIME: Duration = Duration::from_millis(10);
/// Longer than a caller goes on repeating a command's last call, as it must in an overload.
const KEEP_FINISHED: Duration = Duration::from_secs(60);
const OUTPUT_BYTES_MAX: usize = 2 << 20;

/// Every command prints some part of this.
static TEXT: LazyLock<Vec<u8>> = LazyLock::new(|| {
    let mut text = vec![0; 2 * OUTPUT_BYTES_MAX];
    blake3::Hasher::new().finalize_xof().fill(&mut text);
    text
});

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// It takes 2 to 500 ms, and prints up to 8 KB at its end.
    Quick,
    /// The same, but it prints a line as it starts too.
    Chatty,
    /// It is silent for 1 to 12 s.
    Waiting,
    /// It is quick, and prints 100 KB to 2 MB.
    Printing,
}

impl Kind {
    pub const SHARES: [(Self, f64); 4] =
        [(Self::Quick, 0.745), (Self::Chatty, 0.15), (Self::Waiting, 0.1), (Self::Printing, 0.005)];
}

/// What a command does. It travels as the command's only word.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Script {
    pub takes: Duration,
    /// Where its output starts in [`TEXT`].
    start: usize,
    /// How much of it is printed at once, and how much in all.
    early: usize,
    bytes: usize,
    exit: u8,
}

impl Script {
    pub fn draw_quick(rng: &mut SmallRng) -> Self {
        Self::draw(Kind::Quick, rng)
    }

    fn draw(kind: Kind, rng: &mut SmallRng) -> Self {
        let mut between = |low: f64, high: f64| low * (high / low).powf(rng.random());
        let seconds = if kind == Kind::Waiting { between(1.0, 12.0) } else { between(0.002, 0.5) };
        let bytes = if kind == Kind::Printing { between(1e5, 2e6) } else { between(100.0, 8e3) };
        Self {
            takes: Duration::from_secs_f64(seconds),
            start: rng.random_range(..OUTPUT_BYTES_MAX),
            early: if kind == Kind::Chatty { 80 } else { 0 },
            bytes: bytes as usize,
            exit: rng.random(),
        }
    }

    fn output(&self) -> &'static [u8] {
        &TEXT[self.start..][..self.bytes]
    }
}

/// Stands in for the shims of one host.
pub struct Shims {
    host: Host,
    /// Each command by its key, with the time at which it ends and whether it then saves.
    commands: Mutex<HashMap<String, (Script, Instant, bool)>>,
}

impl Shims {
    pub fn register(host: Host, router: &mut Router) {
        let shims = Arc::new(Self { host, commands: Mutex::default() });
        router.on(move |call| shims.clone().answer(call));
    }

    async fn answer(self: Arc<Self>, ToShim { lease, call, .. }: ToShim) -> Result<ShimReply> {
        let workspace = self.host.live_workspace(lease).await?;
        let (key, from) = match call {
            ShimCall::Exec(exec) => {
                let Exec { key, command, sync, .. } = exec.decode()?.call;
                self.start(&key, Exec::WIRE.decode(command[0].as_bytes())?, sync);
                (key, 0)
            }
            ShimCall::ReadOutput(read) => {
                let ReadOutput { key, stdout_offset, .. } = read.decode()?;
                (key, stdout_offset as usize)
            }
            _ => return Err(Error::invalid("these shims only run commands")),
        };
        let command = self.commands.lock().get(&key).copied();
        let (script, end, sync) = command.ok_or_else(|| Error::not_found("no such command"))?;
        let patience = if from < script.early { GATHER_TIME } else { WAIT_MAX };
        if Instant::now() < end {
            sleep_until(end.min(Instant::now() + patience)).await;
        }
        let has_ended = Instant::now() >= end;
        let written = if has_ended { script.bytes } else { script.early };
        let to = written.min(from + PIECE_BYTES_MAX);
        let data_base64 = Base64::new(&script.output()[from..to]);
        let mut outcome = (has_ended && to == written).then(|| ExecOutcome::of_exit(script.exit));
        if let Some(outcome) = outcome.as_mut().filter(|_| sync) {
            (outcome.session, outcome.processes) = (Some(lease.session), Some(0));
            outcome.position = Some(Box::pin(workspace.save()).await?);
        }
        Ok(ShimReply::from(ExecProgress {
            started: true,
            stdout: Piece { offset: from as u64, data_base64 },
            stderr: Piece::default(),
            outcome,
            ..ExecProgress::default()
        }))
    }

    fn start(self: &Arc<Self>, key: &str, script: Script, sync: bool) {
        self.commands.lock().entry(key.into()).or_insert_with(|| {
            let (shims, key) = (self.clone(), key.to_owned());
            tokio::spawn(async move {
                sleep(script.takes + WAIT_MAX + KEEP_FINISHED).await;
                shims.commands.lock().remove(&key);
            });
            (script, Instant::now() + script.takes, sync)
        });
    }
}

pub struct Sample {
    pub kind: Kind,
    /// When it would have ended if it had started on time, and how much later its outcome came.
    pub due: Instant,
    pub added: Duration,
}

/// Starts commands on a schedule, in leases chosen evenly, and checks every byte that they print.
pub async fn keep_running(
    client: Client,
    leases: Vec<LeaseId>,
    per_second: f64,
    seed: u64,
    over: CancellationToken,
) -> Result<Vec<Sample>> {
    let (mut rng, mut due) = (SmallRng::seed_from_u64(seed), Instant::now());
    let (mut running, mut samples) = (JoinSet::new(), Vec::new());
    for number in (0_u64..).take_while(|_| per_second > 0.0 && !over.is_cancelled()) {
        due += Duration::from_secs_f64(rng.sample::<f64, _>(Exp1) / per_second);
        if due > Instant::now() {
            sleep_until(due).await;
        }
        let kind = Kind::SHARES.choose_weighted(&mut rng, |it| it.1).doing("choosing a kind")?.0;
        let lease = *leases.choose(&mut rng).ok_or("there is none").doing("choosing a lease")?;
        let (client, script) = (client.clone(), Script::draw(kind, &mut rng));
        running.spawn(async move {
            run(&client, lease, number.to_string(), script, false).await?;
            let due = due + script.takes;
            Ok(Sample { kind, due, added: due.elapsed() })
        });
        while let Some(sample) = running.try_join_next() {
            samples.push(sample.doing("running a command")?);
        }
    }
    samples.into_iter().chain(running.join_all().await).collect()
}

pub async fn run(
    client: &Client,
    lease: LeaseId,
    key: String,
    script: Script,
    sync: bool,
) -> Result<()> {
    let command = [serde_json::to_string(&script).doing("encoding a command")?];
    let exec = serde_json::json!({ "lease": lease, "key": key, "command": command, "sync": sync });
    let exec: Exec = serde_json::from_value(exec).doing("encoding a command")?;
    let (mut progress, mut left) = (client.call(&exec).await?, script.output());
    loop {
        let rest = left.strip_prefix(&progress.stdout.data_base64.bytes()?[..]);
        left = rest.ok_or("it printed other bytes").doing(&key)?;
        if let Some(outcome) = progress.outcome {
            let is_right = left.is_empty()
                && outcome.exit == Some(script.exit)
                && outcome.position.is_some() == sync;
            return check(is_right, format_args!("command {key} ended wrongly: {outcome:?}"));
        }
        let stdout_offset = (script.bytes - left.len()) as u64;
        let read = ReadOutput {
            lease,
            key: key.clone(),
            stdout_offset,
            stderr_offset: 0,
            peek: false,
            reader: None,
            notice: None,
        };
        progress = client.call(&read).await?;
    }
}
