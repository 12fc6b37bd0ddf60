//! Runs one node in the foreground: gives its logic real sockets, a real store and a real kernel.

use std::io::IsTerminal;

use forklog_core::{Error, Result};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tracing_subscriber::EnvFilter;

use crate::context::Context;
use crate::report::Report;
use crate::signals::Signals;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run the stand-in for an object store, in the foreground
    Store {
        #[command(flatten)]
        args: forklog_standin::Args,
        #[command(flatten)]
        logs: LogArgs,
    },
}

#[derive(clap::Args)]
pub struct LogArgs {
    /// What to log to stderr, such as `debug` or `info,forklog_log=trace`
    #[arg(long, env = "FORKLOG_LOG", default_value = "info", value_name = "FILTER")]
    log: String,
    /// Log one JSON object to a line
    #[arg(long, env = "FORKLOG_LOG_JSON")]
    log_json: bool,
}

impl Command {
    pub async fn run(self, _cx: &Context) -> Result<Report> {
        match self {
            Self::Store { args, logs } => {
                let mut signals = prepare(&logs)?;
                tokio::select! {
                    outcome = forklog_standin::run(args) => outcome?,
                    _ = signals.next() => {}
                }
            }
        }
        Ok(Report::done())
    }
}

/// Sets up what every kind of node needs of its process.
fn prepare(logs: &LogArgs) -> Result<Signals> {
    let bad_filter = |cause| Error::invalid(format!("bad --log filter: {cause}"));
    let logger = tracing_subscriber::fmt()
        .with_env_filter(EnvFilter::try_new(&logs.log).map_err(bad_filter)?)
        .with_writer(std::io::stderr)
        .with_ansi(std::io::stderr().is_terminal());
    if logs.log_json {
        logger.json().flatten_event(true).init()
    } else {
        logger.init()
    }

    // Each mount and connection takes a descriptor, and the usual soft limit is only 1,024.
    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
    Signals::catch()
}
