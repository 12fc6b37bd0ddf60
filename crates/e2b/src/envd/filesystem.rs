//! The calls that describe, make, move and remove files.

use bytes::Bytes;
use serde::Deserialize;
use serde_json::{Value, json};

use super::entries::{Entry, Fields};
use super::helper::{self, Helper};
use super::{Visit, unknown_call, watches};
use crate::http::parse;
use crate::refusal::{Refusal, Result};

/// Every call has some of these fields.
#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Paths {
    #[serde(alias = "source")]
    path: String,
    destination: String,
    depth: u32,
}

pub async fn unary(visit: Visit, call: &str, body: Bytes) -> Result<Value> {
    let verb = match call {
        "Stat" => "stat",
        "ListDir" => "list",
        "MakeDir" => "mkdir",
        "Move" => "move",
        "Remove" => "remove",
        "CreateWatcher" => return watches::create(&visit, parse(&body)?).await,
        "GetWatcherEvents" => return watches::poll(&visit, parse(&body)?).await,
        "RemoveWatcher" => return watches::remove(&visit, parse(&body)?).await,
        _ => return Err(unknown_call(call)),
    };
    let Paths { path, destination, depth } = parse(&body)?;
    let more = match verb {
        "list" => vec![depth.clamp(1, u16::MAX.into()).to_string()],
        "move" => vec![destination],
        _ => Vec::new(),
    };
    let sandbox = visit.enter_undisturbed().await?;
    let exec = helper::call(&visit, &sandbox, verb, &path, &more);
    let mut entries = read_entries(&Helper::start(&sandbox, &exec).await?.finish().await?)?;
    entries.sort_by(|one, other| one.path.split('/').cmp(other.path.split('/')));
    Ok(match (verb, entries.first()) {
        ("list", _) => json!({ "entries": Vec::from_iter(entries.iter().map(Entry::view)) }),
        (_, Some(entry)) => json!({ "entry": entry.view() }),
        (_, None) => json!({}),
    })
}

pub fn read_entries(output: &[u8]) -> Result<Vec<Entry>> {
    let (mut fields, mut entries) = (Fields(output), Vec::new());
    while !fields.0.is_empty() {
        entries.push(
            fields
                .entry()
                .flatten()
                .ok_or_else(|| Refusal::internal("the sandbox's answer is garbled"))?,
        );
    }
    Ok(entries)
}
