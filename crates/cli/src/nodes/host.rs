//! `forklog host`.

use std::fs::File;
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use forklog_cache::{CacheArgs, HostCache};
use forklog_client::{addresses, machine_name};
use forklog_cluster::LocalCluster;
use forklog_core::retry::retry;
use forklog_core::{Env, Error, Result, text};
use forklog_exec::{
    CgroupSweeper, ContainerMetrics, LayerDisks, LayerQuota, Registry, Relay, RuntimeArgs, Secrets,
    StallWatch,
};
use forklog_fuse::{Fuse, MountArgs};
use forklog_host::{Config, Host, HostState, Limits, Parts, Sandboxes};
use forklog_net::{Credentials, ListenArgs, Listener, SameStore, Throttle};
use forklog_protocol::api::Owner;
use forklog_protocol::{Router, Servers};
use forklog_store::StoreArgs;
use forklog_tree::Chunks;
use futures::FutureExt;
use rustix::process::Signal;

use super::buckets::address_of;
use super::live_upgrade::LiveUpgrade;
use super::mebibytes;
use super::metrics::{Gauges, Metrics};
use super::monitor::{Vitals, monitored};
use super::silence_probes::probe_silences;
use super::store_watch::watch_store;
use super::strangers::{Verdict, check_store};
use crate::commands::flags::{own_user, owner};
use crate::launch::named_secrets;
use crate::nameplate::Nameplate;
use crate::signals::{Signals, is_signalled};

/// A program that the last host was just starting may share its lock for a moment.
const CLAIM_TIMEOUT: Duration = Duration::from_secs(2);
/// Where a host that has no --cache-dir keeps the disks of layers.
const DEFAULT_DISK_DIR: &str = "/var/tmp";

static IS_PAST_NOTICE: AtomicBool = AtomicBool::new(false);

#[derive(clap::Args)]
#[command(
    after_help = "On SIGTERM it saves and releases every mount, however long the saves take. After --timeout, another
signal makes it drop what is unsaved.
On SIGUSR2 it starts its program file afresh and keeps every mount, which is how to upgrade it."
)]
pub struct HostArgs {
    /// Unique among the hosts [default: this machine's name]
    #[arg(long)]
    name: Option<String>,
    /// Some of the cluster's servers, separated by commas. It learns of the rest
    #[arg(long, value_name = "URL", required = true, value_delimiter = ',')]
    servers: Vec<String>,
    /// The most sessions that may be mounted here [default: one for each 8 MiB of memory]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    capacity: Option<u32>,
    /// Hosts share their caches only with hosts of the same zone [default: one zone for all]
    #[arg(long, value_name = "NAME")]
    zone: Option<String>,
    #[command(flatten)]
    listen: ListenArgs,
    #[command(flatten)]
    store: StoreArgs,
    /// Where sessions are mounted
    #[arg(long, value_name = "DIR")]
    mount_dir: PathBuf,
    /// A file or directory that no sandbox shows, beside the host's own credentials, keys, cache and
    /// mounts; may be repeated
    #[arg(long, value_name = "PATH")]
    hide: Vec<PathBuf>,
    /// Who owns the files of a mount whose resume names nobody [default: this user]
    #[arg(long, value_name = "UID:GID", value_parser = owner)]
    owner: Option<Owner>,
    /// Start even where `syncfs` and `sync -f` would return 0 and save nothing: as an ordinary
    /// user, or with no loop devices. Programs must then save with `fsync`
    #[arg(long)]
    allow_unheard_syncfs: bool,
    /// At SIGTERM, first give this much notice, such as 20s, as `cluster drain --deadline` does. It stops
    /// sooner once it is empty, or at SIGINT
    #[arg(long, value_name = "DURATION", value_parser = forklog_core::parse_duration)]
    drain_on_sigterm: Option<Duration>,
    #[command(flatten)]
    mounts: MountArgs,
    #[command(flatten)]
    containers: RuntimeArgs,
    #[command(flatten)]
    cache: CacheArgs,
    /// Memory for decompressed chunks, which all mounts share [default: a sixteenth of the memory
    /// that the host may use, from 512 to 2048]
    #[arg(long, value_name = "MIB")]
    chunk_memory_mib: Option<u32>,
    /// Memory for unsaved changes. Past it, writers wait
    #[arg(long, value_name = "MIB", default_value_t = (Limits::default().memory_bytes >> 20) as u32)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    unsaved_memory_mib: u32,
    /// How much one mount's data may grow, and how much its sandbox's layers may hold
    #[arg(long, value_name = "MIB", default_value_t = (Limits::default().quota_bytes >> 20) as u32)]
    quota_mib: u32,
    /// The same for the number of files
    #[arg(long, value_name = "N", default_value_t = Limits::default().quota_inodes)]
    quota_inodes: u64,
    /// Cap the traffic to the store and to other nodes together, each way
    #[arg(long, value_name = "GBIT/S", value_parser = gigabits)]
    gbit_max: Option<f64>,
}

impl HostArgs {
    /// Refuses the settings that [`Self::run`] would, as far as that is known without starting.
    pub async fn check(&self, patience: Duration) -> Result<()> {
        self.check_names()?;
        let store = self.store.open()?;
        let mut seeds = addresses(&self.servers.join(","))?;
        let credentials = self.listen.check()?;
        Registry::check(&self.secrets())?;
        self.containers.open(&self.disk_dir())?.map(|runtime| runtime.check()).transpose()?;
        if LiveUpgrade::accept_offer(&self.identity())? {
            // A successor that could not make a mount would stop, and end those it has inherited.
            let scratch = self.mount_dir.join(".trial");
            let tried = forklog_fuse::would_save_on_syncfs(&scratch);
            let _ = std::fs::remove_dir(scratch);
            check_syncfs(tried?, self.allow_unheard_syncfs)?;
            // One on another store could save nothing, and so could never hand over again.
            let same_store = SameStore::of_host(&self.name(), store.clone());
            // A mistyped address looks like an outage, which only proven settings may ride out.
            let keeps_settings = LiveUpgrade::keeps_settings(&self.saving_settings());
            if !keeps_settings {
                same_store.try_store(patience / 6).await?;
            }
            let net = forklog_net::connect_node(&same_store, &credentials, &Throttle::default());
            let members = LiveUpgrade::known_servers().unwrap_or_default();
            let mut verdict = check_store(&same_store, &net, &members, patience).await?;
            // New seeds may serve a copy of the store, which has the same leases and another address.
            let trusts_seeds =
                members.is_empty() || LiveUpgrade::keeps_store_address(&address_of(&self.store)?);
            if verdict == Verdict::Unanswered && trusts_seeds {
                seeds.retain(|seed| !members.contains(seed));
                verdict = check_store(&same_store, &net, &seeds, patience).await?;
                if let Verdict::ProvedBy(server) = &verdict {
                    LiveUpgrade::introduce(server)?;
                }
            }
            // Any prefix takes a write, so only a server can vouch for settings that may be new.
            if verdict == Verdict::Unanswered && !keeps_settings {
                let message = "the host's store or --credentials may have changed, and no server can prove it";
                return Err(Error::unavailable(message)
                    .with_hint("check those settings, and ask again once a server is running"));
            }
        }
        Ok(())
    }

    /// A hash of the settings with which a mistake would stop every save, and of what their files hold.
    fn saving_settings(&self) -> String {
        let StoreArgs { store_credentials, store_ca, .. } = &self.store;
        let credentials = Credentials::files_in(&self.listen.credentials);
        let files = store_credentials.iter().chain(store_ca).chain(&credentials);
        let contents = Vec::from_iter(files.map(|path| text::read_bytes(path).ok()));
        forklog_net::token_id(&format!("{:?} {contents:?}", self.store))
    }

    fn check_names(&self) -> Result<()> {
        let zone = self.zone.as_deref().unwrap_or_default();
        forklog_server::check_host_names(&self.name(), &machine_name(), zone)
    }

    fn name(&self) -> String {
        self.name.clone().unwrap_or_else(machine_name)
    }

    /// The settings by which servers know this host, and its successor finds its mounts.
    fn identity(&self) -> String {
        let name = self.name();
        let (ListenArgs { listen, advertise, .. }, dir) = (&self.listen, self.mount_dir.display());
        let advertise = advertise.as_ref().map(|url| format!(" --advertise {url}"));
        format!(
            "`--name {name} --listen {listen}{} --mount-dir {dir}`",
            advertise.unwrap_or_default()
        )
    }

    fn disk_dir(&self) -> PathBuf {
        self.cache.cache_dir.clone().unwrap_or_else(|| DEFAULT_DISK_DIR.into())
    }

    fn secrets(&self) -> Secrets {
        let (clusters, hidden): (Vec<_>, Vec<_>) =
            self.hide.iter().cloned().partition(|dir| LocalCluster::open(dir).is_ok());
        let named = hidden.into_iter().chain(self.store.store_credentials.clone());
        let own = clusters.into_iter().chain(self.cache.cache_dir.clone());
        Secrets::new(named.chain(named_secrets()), own.chain([self.listen.credentials.clone()]))
    }

    pub async fn run(self, signals: &mut Signals, patience: Duration) -> Result<()> {
        // A later trial must be held against the very files that this start has used.
        text::pin([]);
        super::resident::keep_code_in_memory();
        let (upgrade, host_state, socket) = (
            LiveUpgrade::listen(self.identity(), self.saving_settings(), address_of(&self.store)?)?,
            LiveUpgrade::host_state()?,
            LiveUpgrade::socket()?,
        );
        // Stopping after an upgrade would end the very mounts that this check protects.
        host_state.is_none().then(check_request_timeouts).transpose()?;
        host_state.is_none().then(|| self.check_names()).transpose()?;
        let inherited = host_state.as_ref().map(HostState::leases).unwrap_or_default();
        let (metrics, throttle) = (Metrics::default(), Throttle::new(self.gbit_max));
        let unmetered = self.store.open()?;
        let store = throttle.store(metrics.measure(unmetered.clone()));
        let seeds = addresses(&self.servers.join(","))?;
        let listener = Listener::adopt(&self.listen, socket)?;
        let socket = listener.socket().try_clone_to_owned();
        let socket = socket.map_err(|cause| {
            Error::internal(format!("cannot keep the listening socket: {cause}"))
        })?;
        let _claim = claim(&self.mount_dir).await?;
        let (address, credentials) = (listener.address().clone(), listener.credentials().clone());
        let name = self.name();
        let same_store = SameStore::of_host(&name, store.clone());
        let net = forklog_net::connect_node(&same_store, &credentials, &throttle);
        let (disk_dir, caching) = (self.disk_dir(), self.cache.open());
        let cache_disk = caching.disk.clone();
        let cache = HostCache::new(store.clone(), net.clone(), address.clone(), caching);
        let runtime = self.containers.open(&disk_dir)?;
        // An upgrade has had its trial, before the old program let go.
        runtime.as_ref().filter(|_| host_state.is_none()).map(|it| it.check()).transpose()?;
        let mount_dir = self.mount_dir.canonicalize().unwrap_or_else(|_| self.mount_dir.clone());
        let registry = Registry::open(&self.mount_dir, &inherited, &self.secrets())?;
        let (host, servers) = (name.clone(), seeds.clone());
        match (Nameplate { host, address: address.clone(), servers }).put_up(&self.mount_dir) {
            // Stopping after an upgrade would end every mount.
            Err(cause) if host_state.is_some() => {
                tracing::warn!(%cause, "keeping the old nameplate")
            }
            written => written?,
        }
        let quota = LayerQuota { bytes: mebibytes(self.quota_mib), inodes: self.quota_inodes };
        let _disks = LayerDisks::serve(&mount_dir, &disk_dir, quota)?;
        let must_hear_syncfs = !self.allow_unheard_syncfs;
        let mounts = MountArgs { must_hear_syncfs, disk_dir, cache_disk, ..self.mounts };
        let fuse = Arc::new(Fuse::inherit(self.mount_dir, mounts, &inherited)?);
        match check_syncfs(fuse.saves_on_syncfs(), self.allow_unheard_syncfs) {
            // Stopping after an upgrade would break every program in the inherited mounts.
            Err(cause) if host_state.is_some() => tracing::error!(%cause, "refusing new mounts"),
            checked => checked?,
        }
        let sandboxes: Arc<dyn Sandboxes> = match runtime {
            Some(_) => Arc::new(CgroupSweeper::new(registry, &mount_dir)),
            None => Arc::new(registry),
        };
        let servers = Servers::new(net, seeds).with_outages(cache.outages());
        servers.learn_members(&LiveUpgrade::known_servers().unwrap_or_default());
        let (lowers, overlays) = (fuse.lowers(), fuse.overlays());
        let parts = Parts {
            env: Env::real(),
            servers: servers.clone(),
            chunks: chunk_cache(&cache, self.chunk_memory_mib),
            store: store.clone(),
            mounter: fuse,
            sandboxes: vec![sandboxes.clone()],
            peers: Some(Arc::new(cache.clone())),
        };
        let meter = super::power::Meter::start().await;
        let config = Config {
            name,
            machine: machine_name(),
            zone: self.zone.unwrap_or_default(),
            capacity: self.capacity.unwrap_or_else(default_capacity),
            address,
            owner: self.owner.unwrap_or_else(own_user),
            limits: Limits {
                memory_bytes: mebibytes(self.unsaved_memory_mib),
                quota_bytes: mebibytes(self.quota_mib),
                quota_inodes: self.quota_inodes,
                ..Limits::default()
            },
            power: Some(meter.power()),
            offer: runtime.as_ref().map(|runtime| runtime.offer.clone()),
        };
        let chunks = parts.chunks.clone();
        tracing::info!(name = config.name, address = %config.address, "starting a host");
        let host = match host_state {
            Some(host_state) => {
                lowers.inherit(&host_state.shared_mounts, &chunks)?;
                Host::inherit(config, parts, host_state)
            }
            None => Host::start(config, parts),
        };
        tokio::spawn(meter.report_to(host.clone()));
        tokio::spawn(watch_store(host.clone(), unmetered, same_store.clone()));
        tokio::spawn(probe_silences(host.outages(), store.clone(), self.store.first_hop()?));

        let forwards = upgrade.forwards.clone();
        let streams =
            super::streams::routes(host.clone(), mount_dir.clone(), credentials.clone(), forwards);
        let mut router = Router::default();
        host.register(&mut router);
        let stalls = StallWatch::start(host.clone(), &mount_dir)
            .map_err(|cause| Error::unavailable(format!("cannot count stalls: {cause}")))?;
        stalls.register(&mut router);
        // Commands may finish during the notice. A container's init tells if it has been signalled too.
        let is_stopping = match self.drain_on_sigterm {
            Some(_) => || IS_PAST_NOTICE.load(SeqCst),
            None => is_signalled as fn() -> bool,
        };
        let containers =
            Relay::new(host.clone(), mount_dir, runtime, chunks, lowers, overlays, is_stopping)
                .register(&mut router)?;
        cache.serve(&mut router);
        same_store.register(&mut router);
        let routes = forklog_net::routes(router.into(), &credentials, &throttle);
        let routes = same_store.guard(routes.merge(streams));
        let routes = forklog_web::bound_replies_of_shims(routes);
        let vitals = Arc::new(HostVitals { host: host.clone(), cache, containers });
        tokio::spawn(listener.serve(monitored(routes, vitals, metrics, credentials)));
        signals
            .unless_stopped(upgrade.serve(&host, &stalls, &servers, socket.as_fd(), patience))
            .await;
        if let Some(notice) =
            self.drain_on_sigterm.filter(|_| signals.caught() == Some(Signal::TERM))
        {
            tracing::info!(?notice, "draining");
            // Some supervisors send each signal twice.
            let interrupted = async { while signals.next().await == Signal::TERM {} };
            tokio::select! {
                () = host.give_notice(notice) => {}
                () = interrupted => {}
            }
        }
        IS_PAST_NOTICE.store(true, SeqCst);
        tracing::info!("saving and releasing every mount");
        let told_again = async {
            tokio::time::sleep(patience).await;
            tracing::warn!("still saving; another signal drops the writes that are unsaved");
            // Some supervisors send each signal twice, so one that has come already does not count.
            let _ = signals.next().now_or_never();
            signals.next().await;
        };
        let outcome = host.shutdown_unless(told_again, patience).await;
        sandboxes.close().await;
        outcome
    }
}

fn check_syncfs(is_heard: bool, may_go_unheard: bool) -> Result<()> {
    const LOSS: &str = "`syncfs` and `sync -f` would return 0 in its mounts and save nothing";
    match (is_heard, may_go_unheard) {
        (true, _) => {}
        (false, true) => tracing::warn!("this host runs although {LOSS}"),
        (false, false) => {
            return Err(Error::invalid(format!("this host cannot run safely: {LOSS}")).with_hint(
                "run it as root, with loop devices; \
                 or pass --allow-unheard-syncfs, if no program relies on those calls",
            ));
        }
    }
    Ok(())
}

/// With either setting, the kernel aborts a mount in which a call waits out an outage.
fn check_request_timeouts() -> Result<()> {
    for name in ["default_request_timeout", "max_request_timeout"] {
        // Older kernels have neither.
        let seconds = std::fs::read_to_string(format!("/proc/sys/fs/fuse/{name}")).ok();
        if let Some(seconds @ 1..) = seconds.and_then(|text| text.trim().parse::<u32>().ok()) {
            return Err(Error::invalid(format!(
                "this host cannot run safely: the kernel would abort its mounts in an outage of {seconds} s"
            ))
            .with_hint(format!("set the sysctl fs.fuse.{name} to 0")));
        }
    }
    Ok(())
}

/// A host clears the mounts that it finds in its directory, so it must be the only one there.
async fn claim(dir: &Path) -> Result<File> {
    let opened = std::fs::create_dir_all(dir).and_then(|()| File::open(dir));
    let unusable =
        |cause| Error::invalid(format!("cannot keep mounts in {}: {cause}", dir.display()));
    let file = opened.map_err(unusable)?;
    let lock = || async { file.try_lock().map_err(|cause| Error::unavailable(cause.to_string())) };
    retry(CLAIM_TIMEOUT, lock).await.map_err(|_| {
        Error::invalid(format!("another host keeps its mounts in {}", dir.display()))
            .with_hint("give each host a --mount-dir of its own")
    })?;
    Ok(file)
}

/// By default it holds a large repository's text, so that siblings who search one decode it once.
fn chunk_cache(packs: &HostCache, mib: Option<u32>) -> Chunks {
    let by_default = || (machine_memory().min(cgroup_memory()) / 16).clamp(512 << 20, 2 << 30);
    let bytes = mib.map_or_else(by_default, mebibytes);
    // The metadata of a tree is a small part of it.
    let node_bytes = (bytes / 2).min((bytes / 5).max(256 << 20));
    Chunks::with_sizes(Arc::new(packs.clone()), node_bytes, bytes - node_bytes)
}

fn machine_memory() -> u64 {
    let machine = rustix::system::sysinfo();
    machine.totalram * u64::from(machine.mem_unit)
}

/// The lowest limit of this process's control group and those above it, in either version.
fn cgroup_memory() -> u64 {
    let groups = std::fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    let paths = groups
        .lines()
        .filter_map(|line| line.strip_prefix("0::").or(line.split(":memory:").nth(1)));
    let files = paths.flat_map(|path| Path::new(path).ancestors()).flat_map(|group| {
        let group = group.display();
        [format!("{group}/memory.max"), format!("/memory{group}/memory.limit_in_bytes")]
    });
    let limit =
        |file| std::fs::read_to_string(format!("/sys/fs/cgroup{file}")).ok()?.trim().parse().ok();
    files.filter_map(limit).min().unwrap_or(u64::MAX)
}

fn default_capacity() -> u32 {
    (machine_memory() >> 23).clamp(1, u32::MAX.into()) as u32
}

fn gigabits(text: &str) -> Result<f64, &'static str> {
    text.parse().ok().filter(|rate| *rate >= 0.001).ok_or("it must be a number from 0.001 up")
}

struct HostVitals {
    host: Host,
    cache: HostCache,
    containers: ContainerMetrics,
}

#[async_trait::async_trait]
impl Vitals for HostVitals {
    async fn is_ready(&self) -> bool {
        let status = self.host.status();
        status.ready && !status.draining && !self.host.has_lost_store()
    }

    async fn report(&self, gauges: &mut Gauges) {
        let status = self.host.status();
        gauges.set("mounts", "Sessions mounted on this host", status.mounts.len());
        gauges.set("draining", "Whether it takes no new sessions", status.draining);
        gauges.set("unsaved_bytes", "Memory taken by unsaved changes", status.unsaved_bytes);
        gauges.set_cache(&self.cache.stats());
        gauges.set_containers(&self.containers).await;
    }
}
