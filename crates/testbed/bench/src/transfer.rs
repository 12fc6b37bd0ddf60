//! `transfer`: `put`, `get` and a command's input and output, from the command line and from Python.
//!
//! The bytes are random, and each way's are new. What goes in must also leave the host for the store, so
//! a transfer that is larger than the host's memory for unsaved data goes at the store's pace.

use std::fs::File;
use std::io::{self, Read};
use std::path::Path;

use forklog_core::{Result, compute};
use serde_json::json;
use tokio::time::Instant;

use crate::Common;
use crate::report::Report;
use crate::system::{Context, check};
use crate::turn::{Args, Shard, succeed, words};

const THERE: &str = "/large";
/// The load is dropped long before this.
const BUSY_SECONDS: f64 = 600.0;

pub async fn run(args: &Args, common: &Common) -> Result<Report> {
    let bytes: u64 = common.scale.pick(2 << 20, 1_000_000_000);
    Shard::run(args, common, async |shard| {
        let (mut report, mut round) = (Report::default(), 0);
        for load in ["idle", "busy"] {
            for caller in ["command line", "Python"] {
                for ways in [["put", "get"], ["input", "output"]] {
                    round += 1;
                    let there_and_back = there_and_back(&shard, caller, ways, bytes, [common.seed, round]);
                    let seconds = tokio::select! {
                        seconds = there_and_back => seconds?,
                        Err(error) = shard.keep_busy(BUSY_SECONDS), if load == "busy" => return Err(error),
                    };
                    for (way, seconds) in ways.into_iter().zip(seconds) {
                        let name = format!("MB/s of {way}, {caller}, {load}");
                        report.at_least(name, bytes as f64 / 1e6 / seconds, 300.0);
                    }
                }
            }
        }
        Ok(report)
    })
    .await
}

/// Gives the seconds of each way, or nothing if there is no such caller.
async fn there_and_back(
    shard: &Shard<'_>,
    caller: &str,
    ways: [&str; 2],
    bytes: u64,
    seed: [u64; 2],
) -> Result<Vec<f64>> {
    let [source, copy] = ["source", "copy"].map(|name| shard.rig.scratch.join(name));
    let file = source.clone();
    let random =
        blake3::Hasher::new().update(seed.map(u64::to_le_bytes).as_flattened()).finalize_xof();
    compute(move || io::copy(&mut random.take(bytes), &mut File::create(file)?))
        .await
        .doing("writing the source")?;
    let mut seconds = Vec::new();
    for (way, here) in ways.into_iter().zip([&source, &copy]) {
        // An earlier transfer's uploads are not this one's time.
        shard.rig.client.sync(shard.leases[0]).await?;
        let Some(took) = transfer(shard, caller, way, here).await? else { return Ok(seconds) };
        seconds.push(took);
    }
    let hash =
        |path| blake3::Hasher::new().update_reader(File::open(path)?).map(|it| it.finalize());
    let is_same = compute(move || io::Result::Ok(hash(source)? == hash(copy)?)).await;
    check(is_same.doing("reading the copy")?, format_args!("{ways:?} changed the bytes"))?;
    Ok(seconds)
}

async fn transfer(shard: &Shard<'_>, caller: &str, way: &str, here: &Path) -> Result<Option<f64>> {
    let (lease, arrow) = (shard.leases[0].to_string(), if way == "input" { ">" } else { "<" });
    let words = words(&format!("/busybox cat {arrow} {THERE}"));
    if caller == "Python" {
        return shard.python(json!(["transfer", way, lease, here, THERE, words])).await;
    }
    let mut command = shard.command_line()?;
    match way {
        "put" => command.args(["put", &lease]).arg(here).arg(THERE),
        "get" => command.args(["get", &lease, THERE]).arg(here),
        "input" => command.stdin(File::open(here).doing("opening the source")?),
        _ => command.stdout(File::create(here).doing("making the copy")?),
    };
    if matches!(way, "input" | "output") {
        command.args(["exec", &lease, "--cwd=/", "--"]).args(words);
    }
    let began = Instant::now();
    succeed(&mut command).await.map(|_| Some(began.elapsed().as_secs_f64()))
}
