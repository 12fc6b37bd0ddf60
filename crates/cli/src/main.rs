//! The `forklog` command. The libraries decide; this crate parses, wires and prints.

mod allocator;
mod commands;
mod config;
mod context;
mod launch;
mod nameplate;
mod nodes;
mod progress;
mod report;
mod signals;
mod terminal;

use std::ffi::OsString;
use std::process::ExitCode;

use clap::error::{ContextKind, ContextValue};
use clap::{ArgMatches, Args, CommandFactory, FromArgMatches, Parser};
use forklog_core::{Error, Result};
use serde_json::json;
use tokio::runtime::Builder;

use commands::Command;
use context::Context;
use launch::Reporter;
use report::{Report, escape, print_error};

const GLOBAL_HEADING: &str = "Global options";

/// Workspaces that pause, resume, fork and merge across machines
#[derive(Parser)]
#[command(name = "forklog", version, after_help = "Try it with `forklog demo`.")]
struct Cli {
    #[command(subcommand)]
    command: Command,
    #[command(flatten, next_help_heading = GLOBAL_HEADING)]
    context: Context,
}

fn main() -> ExitCode {
    forklog_exec::serve_if_shim();
    if nodes::is_heir() {
        signals::take_held_back();
        nodes::restore_name();
    }
    nodes::pin_offered_settings();
    let words: Vec<OsString> = std::env::args_os().collect();
    // What follows `--` is another program's.
    let own_words = words.split(|word| word == "--").next().unwrap_or_default();
    // Looked for by hand, since a line that does not parse must be refused in JSON too.
    let mut as_json = own_words.iter().any(|word| word == "--json");
    let outcome = definition(own_words).and_then(|definition| {
        let matches = definition.try_get_matches_from(&words);
        match matches.and_then(|matches| interpret(&matches)) {
            Ok(cli) => {
                as_json = cli.context.json;
                run(cli)
            }
            Err(usage) if usage.use_stderr() && is_exec(own_words) => explain(usage, true),
            Err(usage) => explain(usage, as_json),
        }
    });
    match outcome {
        Ok(report) => report.print(as_json),
        // The error's usual exit code would pass for the remote command's own.
        Err(error) if is_exec(own_words) => {
            Reporter::remote(as_json).finish(Err(error)).print(as_json)
        }
        Err(error) => print_error(&error, as_json),
    }
}

fn is_exec(words: &[OsString]) -> bool {
    let matches = Cli::command().ignore_errors(true).try_get_matches_from(words);
    matches.is_ok_and(|it| it.subcommand_name() == Some("exec"))
}

fn definition(words: &[OsString]) -> Result<clap::Command> {
    match config::find(words) {
        Some(file) => config::apply(Cli::command(), &file, words),
        None if words.get(1).is_some_and(|word| word == "enter") => Ok(enter_alone()),
        None => Ok(Cli::command()),
    }
}

/// `enter` starts every command of an agent, and defining the other subcommands would slow it.
fn enter_alone() -> clap::Command {
    let enter = commands::EnterArgs::augment_args(clap::Command::new("enter"));
    let root = clap::Command::new("forklog").subcommand(enter);
    Context::augment_args(root.next_help_heading(GLOBAL_HEADING))
}

fn interpret(matches: &ArgMatches) -> Result<Cli, clap::Error> {
    let mut cli = Cli::from_arg_matches(matches)?;
    if let Some(("init", given)) = matches.subcommand() {
        nodes::InitArgs::require_typed_adoption(given)?;
    }
    cli.context.is_timeout_given =
        matches.value_source("timeout") > Some(clap::parser::ValueSource::DefaultValue);
    cli.context.endpoint.is_token_file_typed =
        matches.value_source("token_file") == Some(clap::parser::ValueSource::CommandLine);
    // Both name the cluster, so a flag for one beats a variable for the other, and so on.
    let (cluster, url) = (matches.value_source("cluster"), matches.value_source("url"));
    if cluster > url {
        cli.context.endpoint.url = None;
    }
    cli.context.is_url_first = url > cluster;
    if let Some(("token", given)) = matches.subcommand() {
        cli.context.is_cluster_before_authority =
            cluster > url.max(given.value_source("authority"));
    }
    Ok(cli)
}

fn run(Cli { command, context }: Cli) -> Result<Report> {
    if matches!(command, Command::Node(_)) {
        // Each thread's heap is sparse, and huge pages would make all of it resident.
        let _ = rustix::thread::disable_transparent_huge_pages(true);
        forklog_core::start_work_threads();
    }
    // Starting a thread for each core would be most of the cost of a command that makes one call.
    let mut runtime = if command.is_light() {
        Builder::new_current_thread()
    } else {
        allocator::start_background_threads();
        Builder::new_multi_thread()
    };
    let runtime = runtime.on_thread_start(forklog_fuse::reset_new_thread).enable_all().build();
    let runtime = runtime.map_err(|cause| Error::internal(format!("cannot start: {cause}")))?;
    let outcome = runtime.block_on(command.run(&context));
    runtime.shutdown_background();
    outcome.map_err(|error| match error.is_retryable() && error.hint.is_none() {
        true => error.with_hint("`forklog doctor` says what is out of reach"),
        false => error,
    })
}

/// Clap stops for `--help` and `--version` as well as for mistakes.
fn explain(mut usage: clap::Error, as_json: bool) -> Result<Report> {
    // An id that does not parse keeps its own kind and hint.
    if let Some(error) = std::error::Error::source(&usage).and_then(|it| it.downcast_ref::<Error>())
    {
        return Err(error.clone());
    }
    for kind in [ContextKind::InvalidArg, ContextKind::InvalidValue, ContextKind::InvalidSubcommand]
    {
        if let Some(ContextValue::String(typed)) = usage.get(kind)
            && escape(typed) != *typed
        {
            usage.insert(kind, ContextValue::String(escape(typed)));
            // Its tips would repeat the word as it was typed.
            usage.remove(ContextKind::Suggested);
        }
    }
    if !as_json {
        let _ = usage.print();
        return Ok(Report::done().with_exit(usage.exit_code() as u8));
    }
    let text = usage.render().to_string();
    if !usage.use_stderr() {
        return Ok(Report::new(&json!({ "text": text }), ""));
    }
    let cause = text.strip_prefix("error: ").and_then(|text| text.split("\n\n").next());
    let cause = cause.unwrap_or("a command is missing").split_whitespace().collect::<Vec<_>>();
    Err(Error::invalid(cause.join(" ")).with_hint("--help lists the commands and flags"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn enter_is_the_same_when_it_is_defined_alone() {
        let help = |it: clap::Command| {
            it.try_get_matches_from(["forklog", "enter", "--help"]).unwrap_err().to_string()
        };
        assert_eq!(help(enter_alone()), help(Cli::command()));
    }
}
