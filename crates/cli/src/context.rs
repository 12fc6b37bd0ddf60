//! The flags that every command takes, and what a command gets from them.

use std::path::PathBuf;
use std::time::Duration;

use forklog_client::{Client, Endpoint};
use forklog_cluster::LocalCluster;
use forklog_core::retry::FOREVER;
use forklog_core::{Error, Result};

#[derive(clap::Args)]
pub struct Context {
    /// Print one JSON object, on failure too
    #[arg(long, global = true, overrides_with = "json")]
    pub json: bool,
    /// How long to wait and retry. It does not bound work that is making progress
    #[arg(long, global = true, value_name = "SECONDS", default_value = "30", value_parser = seconds)]
    pub timeout: Duration,
    /// The default timeout does not bound a wait in the cluster's queue.
    #[arg(skip)]
    pub is_timeout_given: bool,
    /// Whether the URL comes from a source that beats that of the cluster's directory.
    #[arg(skip)]
    pub is_url_first: bool,
    /// Whether the cluster's directory likewise beats the authority of `token`.
    #[arg(skip)]
    pub is_cluster_before_authority: bool,
    #[command(flatten)]
    pub endpoint: Endpoint,
    /// A TOML file of defaults for flags [default: $FORKLOG_CONFIG, ~/.config/forklog/config.toml]
    #[arg(long, global = true, value_name = "FILE")]
    config: Option<PathBuf>,
}

impl Context {
    pub fn client(&self) -> Result<Client> {
        Ok(self.endpoint.connect()?.with_timeout(self.timeout))
    }

    /// For a command that can act only on the local cluster, and must not mistake it for another.
    pub fn require_local(&self) -> Result<()> {
        if self.is_url_first && self.endpoint.names_another_cluster()? {
            let urls = self.endpoint.urls().unwrap_or_default();
            return Err(Error::invalid(format!(
                "this acts on a local cluster, and {urls} is not it"
            ))
            .with_hint("name its directory with --cluster"));
        }
        Ok(())
    }

    pub fn local_cluster(&self) -> Result<LocalCluster> {
        Ok(LocalCluster::open(self.endpoint.cluster_dir()?.path())?.with_timeout(self.timeout))
    }
}

pub fn seconds(text: &str) -> Result<Duration, &'static str> {
    match text.parse::<f64>() {
        Ok(seconds) if seconds > 0.0 => {
            Ok(Duration::from_secs_f64(seconds.min(FOREVER.as_secs_f64())))
        }
        _ => Err("it must be a number of seconds above 0"),
    }
}
