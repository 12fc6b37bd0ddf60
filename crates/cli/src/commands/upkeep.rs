//! `check`, `du` and `gc`, which go over what is stored and take as long as that does.

use std::convert::Infallible;
use std::time::Duration;

use forklog_client::Client;
use forklog_core::{ErrorKind, Result, SessionId};
use forklog_protocol::api::{
    Check, CheckProgress, Checked, DiskUsage, FilePath, Gc, Problem, UsageGroup,
};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use indicatif::{HumanBytes, ProgressBar};
use tokio::time::{sleep, timeout};

use crate::context::Context;
use crate::progress::progress_bar;
use crate::report::{Report, exit_code};

const PROGRESS_EVERY: Duration = Duration::from_secs(1);

pub async fn check(cx: &Context, session: Option<SessionId>) -> Result<Report> {
    let (bar, client) = (progress_bar("{spinner} checking, {elapsed}{msg}"), cx.client()?);
    let call = Check { session };
    let checked = tokio::select! {
        checked = client.call_long(&call) => checked?,
        never = show_check(&client, &bar), if session.is_none() && !bar.is_hidden() => match never {},
    };
    let Checked { families, chunks, bytes, problems } = &checked;
    if problems.is_empty() {
        let bytes = HumanBytes(*bytes);
        let text = format!("intact: {chunks} chunks, {bytes}, in {families} bases and families");
        return Ok(Report::new(&checked, text));
    }
    let line = |Problem { at, file, message }: &Problem| match file {
        Some(file) => format!("damaged: {at}: {file}: {message}"),
        None => format!("damaged: {at}: {message}"),
    };
    Ok(Report::lines(&checked, problems.iter().map(line)).with_exit(exit_code(ErrorKind::Corrupt)))
}

/// Any of the servers may be the one that runs the check.
async fn show_check(client: &Client, bar: &ProgressBar) -> Infallible {
    let servers = client.servers();
    loop {
        sleep(PROGRESS_EVERY).await;
        let ask = async |server| servers.net().call(&server, &CheckProgress).await;
        let mut answers = FuturesUnordered::from_iter(servers.addresses().into_iter().map(ask));
        while let Ok(Some(answer)) = timeout(PROGRESS_EVERY, answers.next()).await {
            if let Ok(Some((families, bytes))) = answer {
                bar.set_message(format!(
                    ": {} in {families} bases and families",
                    HumanBytes(bytes)
                ));
            }
        }
    }
}

pub async fn du(cx: &Context, by: String) -> Result<Report> {
    let _bar = progress_bar("{spinner} counting, {elapsed}");
    let usage = cx.client()?.call_long(&DiskUsage { by: Some(by) }).await?;
    let line = |UsageGroup { name, bytes, sessions }: &UsageGroup| {
        let (size, name) = (HumanBytes(*bytes).to_string(), name.as_deref().unwrap_or("(none)"));
        format!("{size:>11} {sessions:>7} sessions  {}", FilePath::new(name.as_bytes()))
    };
    let total = format!("{:>11} in all", HumanBytes(usage.bytes).to_string());
    Ok(Report::lines(&usage, usage.groups.iter().map(line).chain([total])))
}

pub async fn gc(cx: &Context) -> Result<Report> {
    let _bar = progress_bar("{spinner} collecting, {elapsed}");
    let done = cx.client()?.call_long(&Gc {}).await?;
    let [freed, stored, live] =
        [done.bytes_freed, done.bytes_stored, done.bytes_live].map(HumanBytes);
    Ok(Report::new(&done, format!("freed {freed}; {stored} of packs remain, {live} of it live")))
}
