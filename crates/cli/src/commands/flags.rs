//! Flags that several commands share.

use std::collections::BTreeMap;
use std::time::Duration;

use clap::builder::{PossibleValuesParser, TypedValueParser};
use forklog_core::{Error, Result};
use forklog_protocol::api::{Cpus, FileSystem, Fsync, Limits, Memory, Network, Owner};

#[derive(clap::Args)]
pub struct Key {
    /// The same key again gives the first result, and does nothing more
    #[arg(long, value_name = "K")]
    key: Option<String>,
}

impl Key {
    pub fn is_given(&self) -> bool {
        self.key.is_some()
    }

    /// Gives `work` the user's key or a fresh one, which they need to know if it ends in doubt.
    pub async fn with<T>(&self, work: impl AsyncFnOnce(String) -> Result<T>) -> Result<T> {
        let key = self.key.clone().unwrap_or_else(forklog_client::fresh_key);
        let retry = format!("it may have happened; to be sure, repeat it with --key {key}");
        work(key).await.map_err(|error| match &error.hint {
            _ if !error.is_retryable() => error,
            Some(hint) => Error { hint: Some(format!("{hint}; {retry}")), ..error },
            None => error.with_hint(retry),
        })
    }
}

#[derive(clap::Args)]
pub struct Labels {
    /// A label; may be repeated
    #[arg(long = "label", value_name = "K=V", value_parser = pair)]
    labels: Vec<(String, String)>,
}

impl Labels {
    pub fn into_map(self) -> Result<BTreeMap<String, String>> {
        let mut labels = BTreeMap::new();
        for (name, value) in self.labels {
            if labels.insert(name.clone(), value).is_some() {
                return Err(Error::invalid(format!("the label {name:?} is given twice")));
            }
        }
        Ok(labels)
    }
}

#[derive(clap::Args)]
#[command(
    next_help_heading = "Limits of its containers (by default the parent's, or the cluster's)"
)]
pub struct LimitFlags {
    /// How many cores' worth of time, such as 2 or 0.5
    #[arg(long, value_name = "N")]
    cpus: Option<Cpus>,
    /// How much memory, such as 512m or 4g
    #[arg(long, value_name = "SIZE")]
    memory: Option<Memory>,
    /// No network, all that the host can reach, or only these IPv4 networks
    #[arg(long, value_name = "none|out|CIDR,…")]
    network: Option<Network>,
    /// Run only on hosts with this OCI runtime, such as runsc
    #[arg(long, value_name = "NAME")]
    runtime: Option<String>,
    /// Run only on hosts of this architecture, such as arm64
    #[arg(long, value_name = "NAME")]
    architecture: Option<String>,
    /// Let only its container reach its files, so that programs need not wait for their saves
    #[arg(long)]
    sealed: bool,
    /// Give it a path on its host, and let `fsync` wait for the save
    #[arg(long, conflicts_with = "sealed")]
    no_sealed: bool,
    /// What a sealed session's container works on. An overlay is faster, and needs runc or crun
    #[arg(long, value_name = "overlay|fuse")]
    file_system: Option<FileSystem>,
}

impl From<LimitFlags> for Limits {
    fn from(flags: LimitFlags) -> Self {
        let LimitFlags {
            cpus,
            memory,
            network,
            runtime,
            architecture,
            sealed,
            no_sealed,
            file_system,
        } = flags;
        let sealed = (sealed || no_sealed).then_some(sealed);
        Self { cpus, memory, network, runtime, architecture, sealed, file_system, processes: None }
    }
}

#[derive(Clone, Copy, Default, clap::Args)]
pub struct LeaseTimes {
    /// Pause the mount once nobody has renewed it for this long, such as 90s or 20m
    #[arg(long, value_name = "DURATION", value_parser = forklog_core::parse_duration)]
    ttl: Option<Duration>,
    /// Let the lease lapse only once its host has been silent for this long: from 8s, the default, to 1h
    #[arg(long, value_name = "DURATION", value_parser = forklog_core::parse_duration)]
    host_timeout: Option<Duration>,
}

impl LeaseTimes {
    pub fn ttl_ms(self) -> Option<u64> {
        self.ttl.map(milliseconds)
    }

    pub fn host_timeout_ms(self) -> Option<u64> {
        self.host_timeout.map(milliseconds)
    }
}

fn milliseconds(time: Duration) -> u64 {
    time.as_millis().try_into().unwrap_or(u64::MAX)
}

pub fn pair(text: &str) -> Result<(String, String), &'static str> {
    match text.split_once('=') {
        Some((name, value)) if !name.is_empty() => Ok((name.to_owned(), value.to_owned())),
        _ => Err("write it as NAME=VALUE"),
    }
}

pub fn owner(text: &str) -> Result<Owner, &'static str> {
    // The highest number means "nobody in particular" to the kernel, and cannot own a file.
    let id = |text: &str| text.parse().ok().filter(|id| *id != u32::MAX);
    let parse = |(uid, gid)| Some(Owner { uid: id(uid)?, gid: id(gid)? });
    text.split_once(':').and_then(parse).ok_or("write it as two numbers, such as 1000:1000")
}

pub fn fsync() -> impl TypedValueParser<Value = Fsync> {
    PossibleValuesParser::new(["wait", "background"])
        .map(|name| if name == "wait" { Fsync::Wait } else { Fsync::Background })
}

pub fn own_user() -> Owner {
    Owner { uid: rustix::process::geteuid().as_raw(), gid: rustix::process::getegid().as_raw() }
}
