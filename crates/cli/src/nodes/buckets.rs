//! The flags that name a cluster's buckets, and `forklog init`, which makes a cluster in them.

use std::path::PathBuf;
use std::sync::Arc;

use clap::ArgMatches;
use clap::error::ErrorKind::MissingRequiredArgument;
use clap::parser::ValueSource;
use forklog_client::Endpoint;
use forklog_core::limits::SHARDS_MAX;
use forklog_core::{Env, Result, Store};
use forklog_net::{Credentials, Throttle};
use forklog_server::{Adoption, Config, LogBucket, StoreAddress};
use forklog_store::StoreArgs;
use serde_json::json;

use crate::report::Report;

#[derive(clap::Args)]
pub struct BucketArgs {
    #[command(flatten)]
    pub store: StoreArgs,
    /// Keep a new cluster's log in this bucket, for quicker saves. It takes the keys and settings
    /// of --store, and `init` and every server must name it
    #[arg(long, value_name = "URL")]
    log_store: Option<String>,
    /// How many shards `init` gives a new cluster. An existing one keeps its own number
    #[arg(long, value_name = "N", default_value_t = Config::DEFAULT_SHARDS)]
    #[arg(value_parser = clap::value_parser!(u16).range(1..=i64::from(SHARDS_MAX)))]
    shards: u16,
}

impl BucketArgs {
    pub fn log_bucket(
        &self,
        open: impl FnOnce(&StoreArgs) -> Result<Arc<dyn Store>>,
    ) -> Result<Option<LogBucket>> {
        let Some(args) = self.log_args() else { return Ok(None) };
        let (name, owner) = (name_of(&args)?, name_of(&self.store)?);
        let route = [route_to(&args)?, route_to(&self.store)?];
        Ok(Some(LogBucket { name, owner, route, store: open(&args)? }))
    }

    pub fn address(&self) -> Result<StoreAddress> {
        let log = self.log_args().as_ref().map(address_of).transpose()?;
        Ok(StoreAddress { main: address_of(&self.store)?, log })
    }

    fn log_args(&self) -> Option<StoreArgs> {
        Some(StoreArgs { store: self.log_store.clone()?, ..self.store.clone() })
    }
}

/// It leaves out the endpoint, since servers may reach one store by different routes.
fn name_of(store: &StoreArgs) -> Result<String> {
    store.location().map(|location| format!("{}/{}", location.bucket, location.prefix))
}

/// Clusters have this on record, so its form must not change.
pub fn address_of(store: &StoreArgs) -> Result<String> {
    let location = store.location()?;
    let endpoint = location.endpoint.as_deref().unwrap_or("s3:/");
    Ok(format!("{endpoint}/{}/{}", location.bucket, location.prefix))
}

fn route_to(store: &StoreArgs) -> Result<String> {
    Ok(forklog_net::token_id(&store.location()?.endpoint.unwrap_or_default()))
}

#[derive(clap::Args)]
#[command(after_help = "It also takes its settings from the [server] table of the configuration.")]
pub struct InitArgs {
    #[command(flatten)]
    buckets: BucketArgs,
    /// Make nothing, and let servers use the cluster at this address and at no earlier one. The
    /// command line itself must give --store, and --log-store if the cluster has one
    #[arg(long)]
    adopt: bool,
    /// Adopt a pair of buckets of which only one has moved. No server may use the old pair again
    #[arg(long, requires = "adopt")]
    original_is_retired: bool,
    /// A server's credentials, with which --adopt asks running servers about a --log-store
    /// [default: the admin token in $FORKLOG_TOKEN or --token-file]
    #[arg(long, value_name = "DIR")]
    credentials: Option<PathBuf>,
}

impl InitArgs {
    /// A drill often borrows the live cluster's settings, and must not adopt what it has left unchanged.
    pub fn require_typed_adoption(given: &ArgMatches) -> Result<(), clap::Error> {
        let is_set = |name: &&str| given.get_flag(name);
        let flags = ["adopt", "original_is_retired"].into_iter().filter(is_set);
        let is_inherited =
            |name: &&str| given.value_source(name).is_some_and(|it| it != ValueSource::CommandLine);
        match flags.chain(["store", "log_store"]).find(is_inherited) {
            Some(name) if is_set(&"adopt") => {
                let flag = name.replace('_', "-");
                let message = format!(
                    "to adopt a cluster, give --{flag} on the command line, and not only in the \
                     configuration or a variable\n"
                );
                Err(clap::Error::raw(MissingRequiredArgument, message))
            }
            _ => Ok(()),
        }
    }

    pub async fn run(self, endpoint: &Endpoint) -> Result<Report> {
        let (store, log) = (self.buckets.store.open()?, self.buckets.log_bucket(StoreArgs::open)?);
        let (log, address, env) = (log.as_ref(), self.buckets.address()?, Env::real());
        if self.adopt {
            let credentials = if log.is_some() { self.credentials(endpoint)? } else { None };
            let net = credentials.map(|it| forklog_net::connect(&it, &Throttle::default()));
            let adoption = Adoption { address, net, is_original_retired: self.original_is_retired };
            forklog_server::adopt(store, log, &adoption, &env).await?;
            return Ok(Report::new(&json!({ "created": false }), "adopted the cluster"));
        }
        let created =
            forklog_server::init(store, log, Some(&address), self.buckets.shards, &env).await?;
        let said = if created { "made a new cluster" } else { "the cluster exists already" };
        Ok(Report::new(&json!({ "created": created }), said))
    }

    fn credentials(&self, endpoint: &Endpoint) -> Result<Option<Credentials>> {
        if let Some(dir) = &self.credentials {
            return Credentials::of_node(dir).map(Some);
        }
        endpoint.token()?.map(|it| Credentials::of_client(&it, endpoint.ca.as_deref())).transpose()
    }
}
