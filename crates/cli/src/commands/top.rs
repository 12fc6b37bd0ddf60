//! `top`, and the table of a lease's commands.

use clap::builder::{PossibleValuesParser, TypedValueParser};
use forklog_core::Result;
use forklog_protocol::api::{CommandInfo, ExecOutcome, LeaseActivity, Resource, ShowTop};
use indicatif::HumanBytes;

use crate::context::Context;
use crate::report::{Report, date, note, or_dash, table};

#[derive(clap::Args)]
pub struct TopArgs {
    /// What to order them by
    #[arg(long, value_parser = resource(), default_value = "cpu")]
    by: Resource,
    /// How many to list [default: 20]
    #[arg(short = 'n', long, value_name = "N")]
    limit: Option<u32>,
}

fn resource() -> impl TypedValueParser<Value = Resource> {
    PossibleValuesParser::new(["cpu", "memory", "store"]).map(|name| match &*name {
        "cpu" => Resource::Cpu,
        "memory" => Resource::Memory,
        _ => Resource::Store,
    })
}

impl TopArgs {
    pub async fn run(self, cx: &Context) -> Result<Report> {
        let top = cx.client()?.call_long(&ShowTop { by: self.by, limit: self.limit }).await?;
        if !top.silent_hosts.is_empty() {
            note(format_args!("no answer from {}", top.silent_hosts.join(", ")));
        }
        let percent = |share: f64| format!("{:.0}%", 100.0 * share);
        let row = |it: &LeaseActivity| {
            [
                it.lease.to_string(),
                or_dash(it.namespace.as_ref()),
                it.host.clone(),
                format!("{:.2}", it.cpus),
                percent(it.throttled),
                HumanBytes(it.memory_bytes).to_string(),
                percent(it.reading),
                percent(it.saving),
                format!("{}/s", HumanBytes(it.uploaded_bytes_per_second)),
                it.commands.to_string(),
            ]
        };
        let header = [
            "LEASE",
            "NAMESPACE",
            "HOST",
            "CPUS",
            "THROTTLED",
            "MEMORY",
            "READING",
            "SAVING",
            "UPLOAD",
            "COMMANDS",
        ];
        Ok(Report::new(&top, table(header, top.leases.iter().map(row))))
    }
}

/// Its times are in seconds.
pub fn commands_table(commands: &[CommandInfo]) -> String {
    let row = |it: &CommandInfo| {
        let ending = match (&it.error, it.outcome) {
            (Some(_), _) => "error".to_owned(),
            (None, None) => "running".into(),
            (_, Some(ExecOutcome { out_of_memory: true, .. })) => "out of memory".into(),
            (_, Some(ExecOutcome { timed_out: true, .. })) => "timed out".into(),
            (_, Some(ExecOutcome { killed: true, .. })) => "killed".into(),
            (_, Some(ExecOutcome { exit, .. })) => format!("exit {}", or_dash(exit)),
        };
        let spent = it.outcome.unwrap_or_default();
        let [seconds, cpu, throttled, reads, saves] = [
            Some(it.seconds),
            spent.cpu_seconds,
            spent.throttled_seconds,
            spent.read_seconds,
            spent.save_seconds,
        ]
        .map(|time| or_dash(time.map(|it| format!("{it:.2}"))));
        [date(it.started), ending, seconds, cpu, throttled, reads, saves, it.command.clone()]
    };
    let header = ["STARTED", "ENDING", "SECONDS", "CPU", "THROTTLED", "READS", "SAVES", "COMMAND"];
    table(header, commands.iter().map(row))
}
