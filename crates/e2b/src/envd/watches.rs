//! Watches a directory, for a stream or for a caller that polls.
//!
//! A polled watcher is a helper that holds its events back until it is given input. Its process id is the
//! watcher's, so any front can poll it, and each poll has every event from before that poll.

use forklog_protocol::api::{BackgroundCommand, Exec, KillCommand};
use serde::Deserialize;
use serde_json::{Value, json};

use super::connect::Streams;
use super::entries::Fields;
use super::helper::{self, Helper};
use super::{Visit, processes};
use crate::refusal::{Refusal, Result};
use crate::sandbox::Entered;

const KEY_PREFIX: &str = "watch ";

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "camelCase", deny_unknown_fields)]
pub struct NewWatch {
    path: String,
    recursive: bool,
    include_entry: bool,
    /// A sandbox has none.
    #[serde(rename = "allowNetworkMounts")]
    _network_mounts: bool,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub struct Watcher {
    watcher_id: String,
}

enum Event {
    /// The watch has begun, or a poll has had all its events.
    Mark,
    Change(Value),
}

struct Events<'a> {
    helper: Helper<'a>,
    buffer: Vec<u8>,
    used: usize,
}

impl<'a> Events<'a> {
    fn of(helper: Helper<'a>) -> Self {
        Self { helper, buffer: Vec::new(), used: 0 }
    }

    async fn next(&mut self) -> Result<Event> {
        loop {
            let mut fields = Fields(&self.buffer[self.used..]);
            if let Some(event) = read_event(&mut fields) {
                self.used = self.buffer.len() - fields.0.len();
                return Ok(event);
            } else if self.helper.has_ended {
                return Err(Refusal::internal("the watch has ended"));
            }
            self.buffer.drain(..std::mem::take(&mut self.used));
            self.buffer.extend(self.helper.next().await?);
        }
    }
}

fn read_event(fields: &mut Fields) -> Option<Event> {
    let (kind, name, entry) = (fields.text()?, fields.text()?, fields.entry()?);
    if kind == "START" || kind == "END" {
        return Some(Event::Mark);
    }
    let name = if name.is_empty() { "." } else { &name };
    Some(Event::Change(
        json!({ "name": name, "type": format!("EVENT_TYPE_{kind}"), "entry": entry.map(|it| it.view()) }),
    ))
}

fn call(visit: &Visit, sandbox: &Entered, watch: &NewWatch, is_polled: bool) -> Exec {
    let flags = [('r', watch.recursive), ('e', watch.include_entry), ('p', is_polled)];
    let flags = flags.iter().filter(|it| it.1).map(|it| it.0).collect();
    let exec = helper::call(visit, sandbox, "watch", &watch.path, &[flags]);
    Exec {
        key: format!("{KEY_PREFIX}{}", exec.key),
        time_limit: None,
        stdin_open: true,
        background: true,
        ends_with_caller: !is_polled,
        ..exec
    }
}

pub async fn stream(visit: Visit, Streams { mut requests, replies, limit }: Streams) -> Result<()> {
    let (watch, sandbox) = (requests.only().await?, visit.enter().await?);
    let exec = Exec {
        time_limit: limit.map(|it| it.as_secs_f64()),
        ..call(&visit, &sandbox, &watch, false)
    };
    let pass_all = async {
        let mut events = Events::of(Helper::start(&sandbox, &exec).await?);
        loop {
            let message = match events.next().await? {
                Event::Mark => json!({ "start": {} }),
                Event::Change(event) => json!({ "filesystem": event }),
            };
            replies.send(message).await;
        }
    };
    tokio::select! {
        () = replies.closed() => Ok(()),
        failure = pass_all => failure,
    }
}

pub async fn create(visit: &Visit, watch: NewWatch) -> Result<Value> {
    let sandbox = visit.enter().await?;
    let exec = call(visit, &sandbox, &watch, true);
    let mut events = Events::of(Helper::start(&sandbox, &exec).await?);
    events.next().await?;
    Ok(json!({ "watcherId": format!("{} {}", events.helper.leave_running(), exec.key) }))
}

pub async fn poll(visit: &Visit, watcher: Watcher) -> Result<Value> {
    let sandbox = visit.enter().await?;
    let BackgroundCommand { exec, written, .. } = find(&sandbox, &watcher).await?;
    processes::write(&sandbox, &exec.key, b"\n".into(), false).await?;
    // A watch that has failed has said why, and nobody has read that.
    let (mut events, mut changes) =
        (Events::of(Helper::follow(&sandbox, &exec, [written[0], 0])), Vec::new());
    while let Event::Change(event) = events.next().await? {
        changes.push(event);
    }
    Ok(json!({ "events": changes }))
}

pub async fn remove(visit: &Visit, watcher: Watcher) -> Result<Value> {
    let sandbox = visit.enter().await?;
    let Exec { lease, key, .. } = find(&sandbox, &watcher).await?.exec;
    sandbox.attempt(sandbox.client.call_long(&KillCommand { lease, key })).await.map(|_| json!({}))
}

async fn find(sandbox: &Entered, Watcher { watcher_id }: &Watcher) -> Result<BackgroundCommand> {
    let (pid, key) = watcher_id.split_once(' ').unwrap_or_default();
    let mut found = sandbox.attempt(sandbox.background(Some(pid.parse().unwrap_or(0)))).await?;
    let found = found.pop().filter(|it| it.exec.key == key && key.starts_with(KEY_PREFIX));
    found.ok_or_else(|| Refusal::not_found(format!("watcher with id {watcher_id} not found")))
}
