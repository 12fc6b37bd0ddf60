//! Runs one node in the foreground: gives its logic real sockets, a real store and a real kernel.

mod activity;
mod buckets;
mod forwards;
mod host;
mod live_upgrade;
mod metrics;
mod monitor;
mod power;
mod resident;
mod send_pacing;
mod server;
mod silence_probes;
mod store_watch;
mod strangers;
mod streams;
mod two_clients;

use std::io::IsTerminal;

use forklog_core::{Error, Result};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tracing_subscriber::EnvFilter;
use tracing_subscriber::prelude::*;

use crate::context::Context;
use crate::report::Report;
use crate::signals::Signals;

pub use self::live_upgrade::{is_heir, pin_offered_settings, restore_name};
pub use buckets::InitArgs;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make a new cluster on an empty prefix, before its first server starts
    Init(buckets::InitArgs),
    /// Run a server in the foreground
    Server(Logged<server::ServerArgs>),
    /// Run a host in the foreground
    Host {
        #[command(flatten)]
        node: Logged<host::HostArgs>,
        /// Only check the settings, the credentials and the file of the store's keys
        #[arg(long)]
        check: bool,
    },
    /// Serve E2B's API for a cluster, in the foreground
    E2b(Logged<forklog_e2b::FrontArgs>),
    /// Run the stand-in for an object store in the foreground
    Store(Logged<forklog_standin::Args>),
}

#[derive(clap::Args)]
pub struct Logged<A: clap::Args> {
    #[command(flatten)]
    args: A,
    /// What to log to stderr, such as `debug` or `info,forklog_log=trace`
    #[arg(long, env = "FORKLOG_LOG", default_value = "info,s3s=off", value_name = "FILTER")]
    log: String,
    /// Log one JSON object to a line
    #[arg(long)]
    log_json: bool,
}

impl Command {
    pub async fn run(self, cx: &Context) -> Result<Report> {
        let mut signals = Signals::catch()?;
        match self {
            Self::Init(args) => {
                let stopped = || Err(Error::unavailable("it was stopped, and is safe to repeat"));
                return signals
                    .unless_stopped(args.run(&cx.endpoint))
                    .await
                    .unwrap_or_else(stopped);
            }
            Self::Server(node) => node.prepare()?.run(&mut signals).await?,
            // The configuration can say `check` too, and a successor that exited would end every mount.
            Self::Host { node, check: true } if !is_heir() => {
                return node.prepare()?.check(cx.timeout).await.map(|()| Report::done());
            }
            Self::Host { node, .. } => node.prepare()?.run(&mut signals, cx.timeout).await?,
            Self::E2b(node) => {
                let stop = signals.unless_stopped(std::future::pending::<()>());
                forklog_e2b::serve(node.prepare()?, cx.endpoint.clone(), cx.timeout, stop).await?;
            }
            Self::Store(node) => {
                signals.unless_stopped(forklog_standin::run(node.prepare()?)).await.transpose()?;
            }
        }
        tracing::info!("stopped");
        Ok(Report::done())
    }
}

impl<A: clap::Args> Logged<A> {
    /// Sets up what every kind of node needs of its process.
    fn prepare(self) -> Result<A> {
        let bad_filter = |cause| Error::invalid(format!("bad --log filter: {cause}"));
        let filter = EnvFilter::try_new(&self.log).map_err(bad_filter)?;
        let logger = tracing_subscriber::fmt::layer()
            .with_writer(std::io::stderr)
            .with_ansi(std::io::stderr().is_terminal())
            // Complaining about a full log disk on that same disk would panic.
            .log_internal_errors(false);
        let logger =
            if self.log_json { logger.json().flatten_event(true).boxed() } else { logger.boxed() };
        tracing_subscriber::registry()
            .with(logger.with_filter(filter))
            .with(activity::layer())
            .init();

        raise_descriptor_limit();
        Ok(self.args)
    }
}

/// Each mount and connection takes a descriptor, and the usual soft limit is only 1,024.
pub fn raise_descriptor_limit() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
}

fn mebibytes(count: u32) -> u64 {
    u64::from(count) << 20
}
