//! `forklog server`.

use std::sync::Arc;
use std::time::Duration;

use forklog_build::{Builds, describe_plan};
use forklog_client::machine_name;
use forklog_core::retry::FOREVER;
use forklog_core::{Env, Result, WorkBudget, commit_threads, descriptors, membership_thread};
use forklog_net::{ListenArgs, Listener, SameStore, Throttle};
use forklog_protocol::api::{ClusterStatus, Cpus, FileSystem, Limits, ListHosts, Memory, Network};
use forklog_protocol::{Call, Caller, Incoming, Router};
use forklog_registry::Allowed;
use forklog_server::{Collection, Config, Server};
use forklog_web::{Pulls, Transfers};
use futures::FutureExt;
use rustix::process::{Resource, getrlimit};

use super::buckets::BucketArgs;
use super::mebibytes;
use super::metrics::{Gauges, Metrics};
use super::monitor::{Vitals, monitored};
use super::strangers::Standing;
use super::two_clients::TwoClients;
use crate::signals::Signals;

#[derive(clap::Args)]
pub struct ServerArgs {
    /// Unique among the servers [default: this machine's name]
    #[arg(long)]
    name: Option<String>,
    #[command(flatten)]
    listen: ListenArgs,
    #[command(flatten)]
    buckets: BucketArgs,
    /// Memory for caching the state of shards and the trees of merges
    #[arg(long, value_name = "MIB", default_value_t = (Config::DEFAULT_CACHE_BYTES >> 20) as u32)]
    cache_memory_mib: u32,
    /// Memory for merges, diffs, exports, imports and collection together. One may use half
    #[arg(long, value_name = "MIB", default_value_t = (WorkBudget::DEFAULT_BYTES >> 20) as u32)]
    #[arg(value_parser = clap::value_parser!(u32).range(256..))]
    work_memory_mib: u32,
    /// How many children of one fork share a host, where there are enough hosts
    #[arg(long, value_name = "N", default_value_t = Config::DEFAULT_SIBLINGS_PER_HOST)]
    #[arg(value_parser = clap::value_parser!(u16).range(1..))]
    siblings_per_host: u16,
    /// Send each small write of the log twice at once: commits take some 8 ms less, for 60 to 80% more PUTs
    #[arg(long)]
    twin_writes: bool,
    /// How long a family's changes gather before its garbage is collected [default: 30s]
    #[arg(long, value_name = "DURATION", value_parser = at_least_a_second)]
    gc_delay: Option<Duration>,
    /// Delete sessions that nobody has used for this long, such as 30d [default: keep them]
    #[arg(long, value_name = "DURATION", value_parser = at_least_a_second)]
    retention: Option<Duration>,
    /// Let `pull` fetch from this registry, or from a path in it; may be repeated [default: none]
    #[arg(long, value_name = "[http://]HOST[:PORT][/PATH]")]
    allow_registry: Vec<Allowed>,
    /// The cores of a new session's containers [default: as most hosts have it]
    #[arg(long, value_name = "N")]
    default_cpus: Option<Cpus>,
    /// The memory of a new session's containers [default: as most hosts have it]
    #[arg(long, value_name = "SIZE")]
    default_memory: Option<Memory>,
    /// The network of a new session's containers [default: as most hosts have it]
    #[arg(long, value_name = "none|out|CIDR,…")]
    default_network: Option<Network>,
    /// Seal each new session of an image, unless it is created with --no-sealed
    #[arg(long)]
    default_sealed: bool,
    /// What the sealed sessions of a new family work on, where its image allows [default: fuse]
    #[arg(long, value_name = "overlay|fuse")]
    default_file_system: Option<FileSystem>,
}

fn at_least_a_second(text: &str) -> Result<Duration, String> {
    let duration = forklog_core::parse_duration(text).map_err(|error| error.to_string())?;
    let allowed = Duration::from_secs(1)..=FOREVER;
    allowed.contains(&duration).then_some(duration).ok_or("it must be from 1s to 100y".into())
}

impl ServerArgs {
    pub async fn run(self, signals: &mut Signals) -> Result<()> {
        let (metrics, throttle) = (Metrics::default(), Throttle::default());
        let shares = descriptors::divide(getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX))?;
        membership_thread::start();
        commit_threads::start();
        let open = |args: &_| Ok(metrics.measure(TwoClients::open(args)?));
        let (store, log_bucket) = (open(&self.buckets.store)?, self.buckets.log_bucket(open)?);
        let listener = Listener::bind(&self.listen)?;
        let credentials = listener.credentials().clone();
        let config = Config {
            name: self.name.unwrap_or_else(machine_name),
            address: listener.address().clone(),
            siblings_per_host: self.siblings_per_host,
            cache_bytes: mebibytes(self.cache_memory_mib),
            work_bytes: mebibytes(self.work_memory_mib),
            log_bucket,
            twin_writes: self.twin_writes,
            store_address: Some(self.buckets.address()?),
            default_limits: Limits {
                cpus: self.default_cpus,
                memory: self.default_memory,
                network: self.default_network,
                sealed: self.default_sealed.then_some(true),
                file_system: self.default_file_system,
                ..Limits::default()
            },
            collection: Collection {
                delay: self.gc_delay.unwrap_or(Collection::default().delay),
                retention: self.retention,
                limits: None,
            },
        };
        tracing::info!(name = config.name, address = %config.address, "starting a server");
        let log_store = config.log_bucket.as_ref().map(|bucket| bucket.store.clone());
        let same_store = SameStore::of_server(&config.name, store.clone(), log_store);
        let net = forklog_net::connect_node(&same_store, &credentials, &throttle);
        let more_calls = |router: &mut Router| {
            same_store.register(router);
            router.on_work(async |call| describe_plan(&call));
        };
        let starting = Server::start_with(config, Env::real(), store, net, more_calls);
        let started = signals.unless_stopped(starting).await.transpose();
        if started.is_err() {
            same_store.tidy().await;
        }
        let Some(server) = started? else { return Ok(()) };

        let node = server.node().clone();
        let on_delay = move |call: &str| node.note_delayed(call);
        let routes =
            forklog_net::routes_telling_delays(server.router(), &credentials, &throttle, on_delay);
        let routes = forklog_web::bound_buffers(routes);
        let transfers = Transfers::new(server.router(), server.node().work.clone());
        let pulls = Pulls::new(transfers.clone(), self.allow_registry);
        let puller = move |namespace, call| pulls.clone().pull(namespace, call).boxed();
        server.node().puller.get_or_init(|| Box::new(puller));
        server.node().builder.get_or_init(|| Builds::new(server.router()));
        let chunks = server.node().chunks.clone();
        let routes = routes.merge(forklog_web::routes(transfers, &credentials, chunks));
        let net = server.node().net.clone();
        let routes = routes.merge(forklog_web::stream_routes(server.router(), net, &credentials));
        let routes = same_store.guard(routes);
        let standing = Standing { same_store, node: server.node().clone() };
        let node = server.node().clone();
        let routes =
            forklog_net::report_stalls(standing.guard(routes), move || node.longest_silence());
        let vitals = Arc::new(ServerVitals(server.router(), server.node().work.clone(), standing));
        let routes = monitored(routes, vitals, metrics, credentials);
        listener.serve_with_membership(routes, shares.clone());
        signals.next().await;
        tracing::info!("handing shards over");
        server.stop().await;
        Ok(())
    }
}

/// Asks the server what any client could.
struct ServerVitals(Arc<Router>, WorkBudget, Standing);

impl ServerVitals {
    async fn ask<C: Call>(&self, call: C) -> Result<C::Reply> {
        let body = &C::WIRE.encode(&call);
        let incoming = Incoming { caller: Caller::Admin, name: C::NAME, body };
        C::WIRE.decode(&self.0.answer(incoming).await?)
    }
}

#[async_trait::async_trait]
impl Vitals for ServerVitals {
    async fn is_ready(&self) -> bool {
        !self.2.is_astray() && self.2.node.should_get_calls()
    }

    async fn report(&self, gauges: &mut Gauges) {
        let reserved = self.1.reserved() as usize;
        gauges.set("work_reserved_bytes", "Memory that work on trees has reserved", reserved);
        gauges.set(
            "calls_waiting",
            "Calls that wait for room at this server",
            self.2.node.waiting_calls(),
        );
        if let Some(shares) = descriptors::shares() {
            gauges.set_descriptors(shares);
        }
        gauges.set_endings(self.2.node.ending_totals());
        if let Ok(state) = self.ask(ClusterStatus {}).await {
            let led_by = |name: Option<&String>| {
                state.shards.iter().filter(|shard| shard.leader.as_ref() == name).count()
            };
            gauges.set("servers", "Servers that are members", state.servers.len());
            let members = state.servers.iter().map(|server| (server.name.clone(), true));
            let up = members.chain(state.gone.iter().map(|server| (server.name.clone(), false)));
            gauges.set_each("server_up", "Whether the server is a member", "server", up);
            gauges.set("shards", "Shards of the cluster", state.shards.len());
            gauges.set("shards_led", "Shards that this server leads", led_by(Some(&state.server)));
            gauges.set("shards_leaderless", "Shards that no server leads", led_by(None));
        }
        if let Ok(list) = self.ask(ListHosts {}).await {
            let hosts = || list.hosts.iter();
            let up = hosts().map(|host| (host.name.clone(), host.live));
            gauges.set_each("host_up", "Whether this server hears the host", "host", up);
            let live = || hosts().filter(|host| host.live);
            gauges.set(
                "hosts_draining",
                "Live hosts that take no new sessions",
                live().filter(|host| host.draining).count(),
            );
            gauges.set(
                "leases",
                "Leases of live hosts",
                live().map(|host| host.leases.len()).sum::<usize>(),
            );
        }
    }
}
