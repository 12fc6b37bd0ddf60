//! Brings a whole cluster up and down.

use std::path::Path;
use std::time::{Duration, Instant};

use forklog_client::ClusterDir;
use forklog_client::Home;
use forklog_core::retry::{retry, retry_slow};
use forklog_core::{Error, Result};
use forklog_protocol::api::{AddShards, ClusterStatus, ListHosts};
use forklog_protocol::node::HostStatus;
use futures::future::{join_all, try_join_all};
use rustix::process::Signal;

use crate::files::{self, Lock};
use crate::layout::{Layout, Preparation, is_free};
use crate::{Faults, LAYOUT, LocalCluster, NODES, Node, Options, SECRETS};

/// For servers and the stand-in, which have nothing to save.
const BRIEF_GRACE: Duration = Duration::from_secs(2);

impl LocalCluster {
    /// Starts every node that is not running, and returns when all are ready. If one fails, the
    /// directory and its processes are left as they were.
    pub async fn up(dir: &Path, options: &Options) -> Result<Self> {
        let dir = ClusterDir::new(dir)?;
        let made_dir = !dir.path().exists();
        if made_dir {
            // Bad options leave no directory behind.
            Layout::new(options, Default::default()).adjusted(options)?;
        }
        files::make_dir(dir.path(), files::OPEN)?;
        let _lock = Lock::take(dir.path()).await?;

        let is_new = !Self::exists(dir.path());
        let mut before = if is_new { Self::blank(dir, options)? } else { Self::open(dir.path())? };
        before.stop_being_a_copy(options.adopt)?;
        before.program = options.program.clone().unwrap_or(before.program);
        before.timeout = options.timeout.unwrap_or(before.timeout);
        let mut cluster = Self { layout: before.layout.adjusted(options)?, ..before.clone() };
        cluster.check_running_nodes(&before)?;

        let mut started = Vec::new();
        if let Err(error) = cluster.start_all(&before, &mut started).await {
            // The other nodes would only say that they cannot reach it.
            let has_lost_store =
                started.contains(&Node::Store) && cluster.process(Node::Store).is_none();
            let error = if has_lost_store { cluster.cause_of_end(Node::Store) } else { error };
            let _ = cluster.stop_all(&started, Duration::ZERO).await;
            let _ = if is_new { cluster.remove_data() } else { before.save() };
            if made_dir {
                let _ = std::fs::remove_dir(cluster.dir());
            }
            return Err(error);
        }
        Ok(cluster)
    }

    fn blank(dir: ClusterDir, options: &Options) -> Result<Self> {
        let layout = Layout::new(options, files::mount_root(dir.path()));
        let cluster = Self::new(dir, layout)?;
        // They would be overwritten now, and removed by a purge.
        match cluster.data().into_iter().find(|path| path.symlink_metadata().is_ok()) {
            Some(path) => Err(Error::invalid(format!("{} is in the way", path.display()))
                .with_hint("set FORKLOG_CLUSTER to an empty directory")),
            None => Ok(cluster),
        }
    }

    /// A node reads its flags only as it starts, and a host's restart would end its leases.
    fn check_running_nodes(&self, before: &Self) -> Result<()> {
        before.check_release(None)?;
        let is_outdated = |node: &Node| {
            !self.layout.starts_alike(&before.layout, *node) && before.process(*node).is_some()
        };
        match self.layout.nodes().into_iter().find(is_outdated) {
            Some(node) => Err(Error::invalid(format!("{node} is running with other settings"))
                .with_hint("run `forklog cluster down` first, which keeps the data")),
            None => Ok(()),
        }
    }

    /// The further flags of every host, and of every server.
    pub fn node_args(&self) -> [&[String]; 2] {
        [&self.layout.host_args, &self.layout.server_args]
    }

    async fn start_all(&mut self, before: &Self, started: &mut Vec<Node>) -> Result<()> {
        let mut gone = before.layout.nodes();
        gone.retain(|node| !self.layout.nodes().contains(node));
        before.stop_all(&gone, self.timeout).await?;
        self.save()?;
        self.make_secrets()?;
        for tier in self.layout.nodes().chunk_by(Node::is_like) {
            if let Node::Server(_) = tier[0] {
                self.prepare_for_servers(before).await?;
            }
            for &node in tier {
                match self.process(node) {
                    Some(process) => process.signal(Signal::CONT)?,
                    None => {
                        self.start_on_free_port(node)?;
                        started.push(node);
                    }
                }
            }
            try_join_all(tier.iter().map(|node| self.ready_in_the_end(*node))).await?;
            if tier == [Node::Store] && self.layout.profile != before.layout.profile {
                self.set_faults(&Faults { profile: self.layout.profile, ..Faults::default() })
                    .await?;
            }
        }
        retry(self.timeout, || self.is_settled()).await
    }

    /// A server gives up on a silent store sooner than the caller may want to, and is then started again.
    async fn ready_in_the_end(&self, node: Node) -> Result<()> {
        let deadline = Instant::now() + self.timeout;
        loop {
            let Err(cause) = self.ready(node).await else { return Ok(()) };
            let has_given_up = matches!(node, Node::Server(_)) && self.process(node).is_none();
            if !(has_given_up && cause.is_retryable() && Instant::now() < deadline) {
                return Err(cause);
            }
            self.start_on_free_port(node)?;
        }
    }

    async fn prepare_for_servers(&mut self, before: &Self) -> Result<()> {
        let earlier = before.layout.servers();
        let was_stopped =
            !earlier.is_empty() && earlier.iter().all(|it| self.process(*it).is_none());
        // The stand-in lies in the directory, so it is this cluster's at whatever address. An older
        // layout vouches for its bucket as the record would, since its `store` never changes.
        let is_own = self.layout.store.is_none() && was_stopped || !self.layout.is_address_recorded;
        let mut steps = Vec::from_iter(self.layout.preparation);
        steps.extend(is_own.then_some(Preparation::Adopt));
        steps.dedup();
        for step in steps {
            retry_slow(self.timeout, || self.prepare_store(step)).await?;
        }
        (self.layout.preparation, self.layout.is_address_recorded) = (None, true);
        self.save()
    }

    /// Each node is ready on its own before the servers have all met and shared out the shards.
    async fn is_settled(&self) -> Result<()> {
        let (servers, hosts) = (self.servers(), self.hosts());
        for server in &servers {
            let client = self.client()?.only(vec![self.address(server)?]);
            let mut state = client.call(&ClusterStatus {}).await?;
            if state.shards.len() < self.layout.shards.into() {
                state = client.call(&AddShards { total: self.layout.shards }).await?;
            }
            let heard = client.call(&ListHosts {}).await?.hosts;
            let is_heard = |host: &String| heard.iter().any(|it| it.name == *host && it.live);
            if !(state.ready && state.servers.len() >= servers.len() && hosts.iter().all(is_heard))
            {
                return Err(Error::unavailable(format!("{server} has not met every other node")));
            }
        }
        Ok(())
    }

    /// Whatever has taken the port could pass for the node when it is asked if it is ready.
    fn start_on_free_port(&self, node: Node) -> Result<()> {
        let address = self.layout.socket(node);
        if !is_free(address) {
            return Err(Error::invalid(format!("{node} cannot start: {address} is in use")));
        }
        self.start(node)
    }

    pub(crate) fn save(&self) -> Result<()> {
        let mut layout = self.layout.clone();
        layout.home = Some(Home::of(self.dir())?);
        files::write_json(&self.dir().join(LAYOUT), &layout)?;
        files::make_dir(&self.dir().join(NODES), files::PRIVATE)?;
        forklog_net::write_private(&self.dir.url_file(), self.layout.server_urls())
    }

    /// Stops the node if it runs, starts it again, and returns when it is ready. It gives the
    /// [failure](Self::failure_of) of a host that did not stop in good order.
    pub async fn restart(&self, node: &str, wipe: bool) -> Result<Option<Error>> {
        let node = self.layout.node(node)?;
        if wipe && node == Node::Store {
            return Err(Error::invalid("the store's disk is the only copy of the cluster's data")
                .with_hint("to start again from nothing, run `forklog cluster down --purge`"));
        }
        if self.is_copy {
            return Err(Error::invalid("this directory is a copy of another cluster's")
                .with_hint("`forklog cluster up` makes it a cluster of its own"));
        }
        self.check_own_store(false)?;
        let lock = Lock::take(self.dir()).await?;
        if node != Node::Store {
            self.check_release(Some(node))?;
        }
        let is_running_host = matches!(node, Node::Host(_)) && self.process(node).is_some();
        self.stop_all(&[node], self.timeout).await?;
        let failure = self.failure_of(node).filter(|_| is_running_host);
        if wipe {
            files::remove(&self.disk_of(node))?;
        }
        if matches!(node, Node::Server(_)) && !self.layout.is_address_recorded {
            self.clone().prepare_for_servers(self).await?;
        }
        self.start_on_free_port(node)?;
        // It may be waiting for another node, whose restart must be able to go ahead.
        drop(lock);
        self.ready(node).await.map(|()| failure)
    }

    /// Has a host start its program afresh, keeping its mounts, and returns when it is ready.
    pub async fn upgrade(&self, host: &str) -> Result<()> {
        let node @ Node::Host(_) = self.layout.node(host)? else {
            return Err(Error::invalid(format!(
                "{host} is not a host, so it has no mounts to keep"
            )));
        };
        let not_running = || Error::invalid(format!("{host} is not running"));
        let process = self.process(node).ok_or_else(not_running)?;
        let (client, address) = (self.client()?, self.layout.address(node));
        let status = || client.servers().net().call(&address, &HostStatus {});
        let before = retry(self.timeout, status).await?;
        process.signal(Signal::USR2)?;
        retry(self.timeout, || async {
            let now = status().await?;
            let waiting = || Error::unavailable(format!("{host} has not handed over"));
            if let Some(cause) =
                now.hand_over_failure.filter(|_| now.failed_hand_overs > before.failed_hand_overs)
            {
                let message = format!("{host} could not be upgraded: {}", cause.message);
                return Ok(Err(Error { message, ..cause }));
            }
            let is_done = now.hand_overs > before.hand_overs && now.ready;
            is_done.then_some(Ok(())).ok_or_else(|| waiting().with_hint(self.last_words(node)))
        })
        .await?
    }

    /// Pauses what it can, unmounts and stops everything. `purge` removes the directory's data
    /// too, but never anything in a bucket of the user's.
    pub async fn down(&self, purge: bool) -> Result<()> {
        let _lock = Lock::take(self.dir()).await?;
        let nodes = self.layout.nodes();
        let is_worth_saving = !purge || self.layout.store.is_some();
        if is_worth_saving {
            for process in nodes.iter().filter_map(|node| self.process(*node)) {
                process.signal(Signal::CONT)?;
            }
            if self.process(Node::Store).is_some() {
                // An outage that was asked for must not cost the mounts their writes.
                let _ = self.clone().with_timeout(BRIEF_GRACE).set_faults(&Faults::default()).await;
            }
        }
        self.stop_all(&nodes, if is_worth_saving { self.timeout } else { Duration::ZERO }).await?;
        let _ = std::fs::remove_dir(&self.layout.mounts);
        if purge {
            self.remove_data()?;
            // It stays if the user keeps other things in it.
            let _ = std::fs::remove_dir(self.dir());
        }
        Ok(())
    }

    /// Hosts go first, while they can still save. One failure does not keep the others running.
    async fn stop_all(&self, nodes: &[Node], grace: Duration) -> Result<()> {
        let runs = |node: &Node| self.process(*node).is_some();
        let has_store = self.layout.store.is_some() || runs(&Node::Store);
        let can_save = has_store && self.layout.servers().iter().any(runs);
        let stop = async |node: &Node| {
            let is_host = matches!(node, Node::Host(_));
            let grace = if is_host && can_save { grace } else { grace.min(BRIEF_GRACE) };
            self.stop(*node, grace).await?;
            if is_host { self.clear_mounts(*node).await } else { Ok(()) }
        };
        let mut outcomes = Vec::new();
        for tier in nodes.chunk_by(Node::is_like).rev() {
            outcomes.extend(join_all(tier.iter().map(&stop)).await);
        }
        outcomes.into_iter().collect()
    }

    async fn clear_mounts(&self, host: Node) -> Result<()> {
        let mounts = self.mounts_of(host);
        if mounts.exists() {
            // With no home on record, this may be a copy, and these the mounts of its original.
            let _claim = match self.layout.home {
                None => Some(Lock::take_from_host(&mounts).await?),
                Some(_) => None,
            };
            forklog_fuse::clear_dead_mounts(&mounts)?;
            let _ = std::fs::remove_dir(mounts);
        }
        Ok(())
    }

    /// The layout is last, so that a purge that fails can be repeated.
    fn data(&self) -> [std::path::PathBuf; 6] {
        let (dir, mounts) = (&self.dir, self.layout.mounts.clone());
        let [nodes, secrets, layout] = [NODES, SECRETS, LAYOUT].map(|name| dir.path().join(name));
        [mounts, nodes, secrets, dir.token_file(), dir.url_file(), layout]
    }

    fn remove_data(&self) -> Result<()> {
        self.data().iter().try_for_each(|path| files::remove(path))
    }
}
