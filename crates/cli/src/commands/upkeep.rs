//! `check`, `du` and `gc`, which go over what is stored and take as long as that does.

use forklog_core::{ErrorKind, Result, SessionId};
use forklog_protocol::api::{Check, Checked, DiskUsage, FilePath, Gc, Problem, UsageGroup};
use indicatif::HumanBytes;

use crate::context::Context;
use crate::progress::progress_bar;
use crate::report::{Report, exit_code};

pub async fn check(cx: &Context, session: Option<SessionId>) -> Result<Report> {
    let _bar = progress_bar("{spinner} checking, {elapsed}");
    let checked = cx.client()?.call_long(&Check { session }).await?;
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
