//! A sandbox's processes. Each is a background command, which its host finds by its id.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use bytes::Bytes;
use forklog_client::{Client, CommandInput, InputFailure, Output, RemoteCommand, fresh_key};
use forklog_protocol::api::{
    BackgroundCommand, Base64, ControlCommand, Exec, ExecOutcome, InputSource, ReadOutput,
    ReaderNotice, TerminalSize,
};
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};

use super::connect::{Replies, Streams};
use super::outages::{self, timed_out};
use super::{Visit, across_moves, unknown_call};
use crate::http::parse;
use crate::refusal::{Refusal, Result};
use crate::sandbox::Entered;

/// A process's key has this, a random word, and then its tag if it has one.
const KEY_PREFIX: &str = "process ";
/// Well within the time after which a host forgets a reader that is behind another.
const REMINDER_INTERVAL: Duration = Duration::from_secs(1);
/// The SDK for JavaScript refuses larger messages by default.
const DATA_BYTES_MAX: usize = 256 << 10;

#[derive(Clone, Deserialize)]
#[serde(deny_unknown_fields)]
struct Start {
    process: Config,
    pty: Option<Pty>,
    tag: Option<String>,
    stdin: Option<bool>,
}

#[derive(Clone, Deserialize)]
#[serde(deny_unknown_fields)]
struct Config {
    cmd: String,
    #[serde(default)]
    args: Vec<String>,
    #[serde(default)]
    envs: BTreeMap<String, String>,
    cwd: Option<String>,
}

#[derive(Clone, Copy, Deserialize)]
struct Pty {
    #[serde(default)]
    size: Size,
}

#[derive(Clone, Copy, Default, Deserialize)]
#[serde(default)]
struct Size {
    cols: u16,
    rows: u16,
}

impl From<Pty> for TerminalSize {
    fn from(Pty { size }: Pty) -> Self {
        Self { rows: size.rows, columns: size.cols }
    }
}

#[derive(Debug, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Selector {
    Pid(u32),
    Tag(String),
}

#[derive(Deserialize)]
#[serde(rename_all = "lowercase")]
enum Input {
    Stdin(Base64),
    Pty(Base64),
}

/// Every call on one process has some of these fields.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Order {
    process: Selector,
    input: Option<Input>,
    signal: Option<String>,
    pty: Option<Pty>,
}

#[derive(Deserialize)]
#[serde(rename_all = "lowercase")]
enum InputEvent {
    Start { process: Selector },
    Data { input: Input },
    Keepalive {},
}

pub async fn start(visit: Visit, Streams { mut requests, replies, limit }: Streams) -> Result<()> {
    let start: Start = requests.only().await?;
    across_moves(|| run(&visit, start.clone(), &replies, limit)).await
}

async fn run(
    visit: &Visit,
    start: Start,
    replies: &Replies,
    limit: Option<Duration>,
) -> Result<()> {
    let Start { process: Config { cmd, args, envs, cwd }, pty, tag, stdin } = start;
    // A caller that has given up must not be the one to hear of a stall, and its command must not start late.
    let sandbox = tokio::select! {
        biased;
        () = replies.closed() => return Ok(()),
        entered = visit.enter_undisturbed() => entered?,
    };
    let mut exec = sandbox.exec([cmd].into_iter().chain(args).collect(), visit.user.as_deref());
    exec.env.extend(envs);
    let in_home =
        |path: String| if path.starts_with(['/', '~']) { path } else { format!("~/{path}") };
    let exec = Exec {
        key: format!(
            "{KEY_PREFIX}{}{}",
            fresh_key(),
            tag.map(|it| format!(" {it}")).unwrap_or_default()
        ),
        cwd: cwd.filter(|it| !it.is_empty()).map(in_home).or(exec.cwd),
        time_limit: limit.map(|it| it.as_secs_f64()),
        spares_daemons: true,
        no_grace: true,
        keeps_asking: true,
        stdin_open: pty.is_some() || stdin.unwrap_or(true),
        terminal: pty.map(Into::into),
        background: true,
        ..exec
    };
    // Nothing shows whether the caller reads its stream, which for a command in the background it may never.
    let mut command = sandbox.attempt(sandbox.client.start(&exec)).await?.peeking();
    let pid = command.pid().unwrap_or_default();
    relay(&sandbox, pid, &exec, &mut command, replies, false).await
}

pub async fn connect(visit: Visit, Streams { mut requests, replies, .. }: Streams) -> Result<()> {
    let Order { process, .. } = requests.only().await?;
    let sandbox = visit.enter().await?;
    let BackgroundCommand { exec, pid, written, .. } = find(&sandbox, &process).await?;
    // As under E2B it gets only what is written from now on. It may have had any of the earlier bytes.
    let command = sandbox.client.follow(sandbox.lease, &exec.key, written);
    let mut command = command.peeking().as_reader(rand::random_range(1..=u32::MAX));
    sandbox.attempt(sandbox.client.call_long(&command.notice(ReaderNotice::Stays))).await?;
    relay(&sandbox, pid, &exec, &mut command, &replies, true).await
}

/// Passes on a process's output and its end, or else tells the host that this reader has gone, so that the process
/// does not wait for it. One that `is_joining` a process that is under way has no claim to its first bytes.
async fn relay(
    sandbox: &Entered,
    pid: u32,
    exec: &Exec,
    command: &mut RemoteCommand<'_>,
    replies: &Replies,
    mut is_joining: bool,
) -> Result<()> {
    let [stays, leaves] = [ReaderNotice::Stays, ReaderNotice::Leaves].map(|it| command.notice(it));
    let send = async |event: Value| {
        tokio::select! {
            biased;
            () = replies.send(json!({ "event": event })) => {}
            never = keep_asking(&sandbox.client, &stays, REMINDER_INTERVAL) => match never {},
        }
    };
    let pass_all = async {
        send(json!({ "start": { "pid": pid } })).await;
        loop {
            let Output { stdout, stderr, outcome, .. } = sandbox.attempt(command.next()).await?;
            let dropped = stdout.dropped + stderr.dropped;
            if !std::mem::take(&mut is_joining) && dropped > 0 {
                return Err(Refusal::internal(format!(
                    "{dropped} bytes of the output are gone, since the cluster was out of reach. \
                    Do not score it"
                )));
            }
            let first = if exec.terminal.is_some() { "pty" } else { "stdout" };
            for (name, bytes) in [(first, stdout.bytes), ("stderr", stderr.bytes)] {
                for piece in bytes.chunks(DATA_BYTES_MAX) {
                    send(json!({ "data": { name: BASE64_STANDARD.encode(piece) } })).await;
                }
            }
            if let Some(outcome) = outcome {
                outages::check(sandbox, &outcome, command.was_held_up())?;
                send(json!({ "end": end_of(&outcome)? })).await;
                return Ok(());
            }
        }
    };
    tokio::select! {
        biased;
        () = replies.closed() => {}
        ending = pass_all => return ending,
    }
    let _ = sandbox.client.call(&leaves).await;
    Ok(())
}

/// Keeps the host from taking a reader for gone. It awaits no answer for long, since a save may hold that back.
pub async fn keep_asking(client: &Client, stays: &ReadOutput, interval: Duration) -> Infallible {
    sleep(interval).await;
    loop {
        let _ = tokio::join!(timeout(interval, client.call(stays)), sleep(interval));
    }
}

/// In the words of Go's standard library, which E2B's daemon passes on.
fn end_of(outcome: &ExecOutcome) -> Result<Value> {
    let (code, status) = match *outcome {
        ExecOutcome { killed: true, .. } => {
            return Err(Refusal::internal(
                "a caller of forklog has killed the process. Do not score it",
            ));
        }
        ExecOutcome { signal: Some(9), .. } => (-1, "signal: killed".into()),
        ExecOutcome { signal: Some(15), .. } => (-1, "signal: terminated".into()),
        ExecOutcome { signal: Some(signal), .. } => (-1, format!("signal: {signal}")),
        ExecOutcome { exit: Some(exit), .. } => (i32::from(exit), format!("exit status {exit}")),
        ExecOutcome { exit: None, .. } => return Err(timed_out()),
    };
    let mut end = json!({ "exitCode": code, "exited": code >= 0, "status": status });
    if code != 0 {
        end["error"] = status.into();
    }
    Ok(end)
}

fn tag_of(command: &BackgroundCommand) -> Option<&str> {
    Some(command.exec.key.strip_prefix(KEY_PREFIX)?.split_once(' ')?.1)
}

async fn processes(sandbox: &Entered, pid: Option<u32>) -> Result<Vec<BackgroundCommand>> {
    let mut commands = sandbox.attempt(sandbox.background(pid)).await?;
    commands.retain(|it| it.exec.key.starts_with(KEY_PREFIX));
    Ok(commands)
}

/// It may have ended a short while ago.
async fn find(sandbox: &Entered, selector: &Selector) -> Result<BackgroundCommand> {
    let found = match selector {
        Selector::Pid(pid) => processes(sandbox, Some(*pid)).await?.pop(),
        Selector::Tag(tag) => {
            processes(sandbox, None).await?.into_iter().rfind(|it| tag_of(it) == Some(tag))
        }
    };
    found.ok_or_else(|| missing(selector))
}

async fn find_running(sandbox: &Entered, selector: &Selector) -> Result<BackgroundCommand> {
    Some(find(sandbox, selector).await?).filter(|it| !it.ended).ok_or_else(|| missing(selector))
}

fn missing(selector: &Selector) -> Refusal {
    Refusal::not_found(match selector {
        Selector::Pid(pid) => format!("process with pid {pid} not found"),
        Selector::Tag(tag) => format!("process with tag {tag} not found"),
    })
}

pub async fn unary(visit: Visit, call: &str, body: Bytes) -> Result<Value> {
    if call == "List" {
        return list(&visit.enter().await?).await;
    } else if !["SendInput", "CloseStdin", "SendSignal", "Update"].contains(&call) {
        return Err(unknown_call(call));
    }
    let (order, sandbox) = (parse::<Order>(&body)?, visit.enter().await?);
    let process = find_running(&sandbox, &order.process).await?;
    let control = async |signal, terminal| {
        let (lease, key) = (sandbox.lease, process.exec.key.clone());
        let control = ControlCommand { lease, key, id: fresh_key(), signal, terminal };
        sandbox.attempt(sandbox.client.call_long(&control)).await.map(drop)
    };
    let has_terminal = process.exec.terminal.is_some();
    match (call, order.input, order.signal.as_deref(), order.pty) {
        ("SendInput", Some(input), ..) => give(&sandbox, &process, input).await?,
        ("CloseStdin", ..) if !has_terminal => {
            write(&sandbox, &process.exec.key, Vec::new(), true).await?
        }
        ("CloseStdin", ..) => return Err(Refusal::invalid("a terminal's input ends with Ctrl-D")),
        ("SendSignal", _, Some("SIGNAL_SIGKILL"), _) => control(Some(9), None).await?,
        ("SendSignal", _, Some("SIGNAL_SIGTERM"), _) => control(Some(15), None).await?,
        ("Update", _, _, Some(pty)) if has_terminal => control(None, Some(pty.into())).await?,
        _ => {
            return Err(Refusal::invalid(format!(
                "{call} lacks a field, or does not suit the process"
            )));
        }
    }
    Ok(json!({}))
}

async fn list(sandbox: &Entered) -> Result<Value> {
    let describe = |process: &BackgroundCommand| {
        let Exec { command, env, cwd, user, .. } = &process.exec;
        let usual = sandbox.exec(Vec::new(), user.as_deref());
        let own = BTreeMap::from_iter(
            env.iter().filter(|(name, value)| usual.env.get(*name) != Some(value)),
        );
        let cwd = cwd.as_ref().filter(|_| *cwd != usual.cwd);
        let config = json!({ "cmd": command[0], "args": command[1..], "envs": own, "cwd": cwd });
        json!({ "pid": process.pid, "tag": tag_of(process), "config": config })
    };
    let all = processes(sandbox, None).await?;
    Ok(json!({ "processes": Vec::from_iter(all.iter().filter(|it| !it.ended).map(describe)) }))
}

pub async fn stream_input(
    visit: Visit,
    Streams { mut requests, replies, .. }: Streams,
) -> Result<()> {
    let (sandbox, mut selected) = (visit.enter().await?, None);
    let pass_all = async {
        while let Some(event) = requests.next().await? {
            match (event, &selected) {
                (InputEvent::Start { process }, _) => {
                    selected = Some(Selector::Pid(find_running(&sandbox, &process).await?.pid));
                }
                // The host would drop what comes after the process's end, so each piece looks again.
                (InputEvent::Data { input }, Some(process)) => {
                    give(&sandbox, &find_running(&sandbox, process).await?, input).await?;
                }
                (InputEvent::Data { .. }, None) => {
                    return Err(Refusal::invalid("no process has been named"));
                }
                (InputEvent::Keepalive {}, _) => {}
            }
        }
        replies.send(json!({})).await;
        Ok(())
    };
    tokio::select! {
        () = replies.closed() => Ok(()),
        outcome = pass_all => outcome,
    }
}

async fn give(sandbox: &Entered, process: &BackgroundCommand, input: Input) -> Result<()> {
    match (input, process.exec.terminal) {
        _ if process.input_closed => Err(Refusal::internal("stdin not enabled or closed")),
        (Input::Stdin(data), None) | (Input::Pty(data), Some(_)) => {
            write(sandbox, &process.exec.key, data.bytes()?, false).await
        }
        (Input::Stdin(_), Some(_)) => {
            Err(Refusal::invalid("the process takes input through its terminal"))
        }
        (Input::Pty(_), None) => Err(Refusal::invalid("the process has no terminal")),
    }
}

/// Adds to a command's input, whoever has written to that before.
pub async fn write(sandbox: &Entered, key: &str, data: Vec<u8>, closes: bool) -> Result<()> {
    let (sender, pieces) = mpsc::channel(1);
    let _ = sender.try_send(Ok(data));
    drop(sender);
    let source = InputSource { writer: Some(fresh_key()), exact: false };
    match CommandInput::new(&sandbox.client, sandbox.lease, key, source)
        .send(pieces, None, closes)
        .await
    {
        Err(InputFailure::Remote(error)) => Err(sandbox.explain(error).await),
        _ => Ok(()),
    }
}
