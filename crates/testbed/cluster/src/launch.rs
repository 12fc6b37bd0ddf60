//! Starts and stops one node.

use std::fs::File;
use std::path::PathBuf;
use std::process::Stdio;
use std::time::Duration;

use forklog_core::retry::FOREVER;
use forklog_core::{Error, Result};
use forklog_protocol::api::ClusterStatus;
use forklog_protocol::node::HostStatus;
use forklog_protocol::version::NODE_VERSION;
use forklog_standin::EXPRESS_PREFIX;
use rustix::process::Signal;
use serde::Deserialize;
use tokio::process::Command;
use tokio::time::{sleep, timeout};

use crate::layout::{Preparation, flags_in};
use crate::process::{self, Identity, Process};
use crate::secrets::store_variables;
use crate::{LocalCluster, NODES, Node, files};

const READY_POLL: Duration = Duration::from_millis(10);
/// A killed process may still have to finish a write to disk, or free a lot of memory.
const DEATH_MAX: Duration = Duration::from_secs(60);

const IDENTITY: &str = "process.json";
/// The node's standard output, where it leaves the error that ended it.
const OUTCOME: &str = "outcome.json";
const LOOKS_PER_GRACE: u32 = 5;

#[derive(Deserialize)]
struct Outcome {
    error: Error,
}

impl LocalCluster {
    pub(crate) fn home_of(&self, node: Node) -> PathBuf {
        self.dir().join(NODES).join(node.to_string())
    }

    pub(crate) fn disk_of(&self, node: Node) -> PathBuf {
        self.home_of(node).join("disk")
    }

    pub(crate) fn log_of(&self, node: Node) -> PathBuf {
        self.home_of(node).join("log")
    }

    pub(crate) fn credentials_of(&self, node: Node) -> PathBuf {
        self.home_of(node).join("credentials")
    }

    pub(crate) fn mounts_of(&self, node: Node) -> PathBuf {
        self.layout.mounts.join(node.to_string())
    }

    pub(crate) fn process(&self, node: Node) -> Option<Process> {
        Process::find(&self.identity_of(node)?)
    }

    fn identity_of(&self, node: Node) -> Option<Identity> {
        if self.is_copy {
            return None;
        }
        serde_json::from_slice(&std::fs::read(self.home_of(node).join(IDENTITY)).ok()?).ok()
    }

    /// Fails if a node other than `restarted` runs another release. Nodes of two releases do not work
    /// together, and a new server would leave old hosts unable to save. Any stand-in serves them all.
    pub(crate) fn check_release(&self, restarted: Option<Node>) -> Result<()> {
        let is_in_the_way = |node: &Node| {
            let old = self.identity_of(*node).filter(|it| it.node_version != Some(NODE_VERSION));
            ![restarted, Some(Node::Store)].contains(&Some(*node))
                && old.is_some_and(|it| Process::find(&it).is_some())
        };
        match self.layout.nodes().into_iter().find(is_in_the_way) {
            Some(node) => Err(Error::invalid(format!("{node} runs another release"))
                .with_hint("run `forklog cluster down`, which keeps the data, and then `up`")),
            None => Ok(()),
        }
    }

    pub(crate) fn forget_process(&self, node: Node) -> Result<()> {
        files::remove(&self.home_of(node).join(IDENTITY))
    }

    pub(crate) fn start(&self, node: Node) -> Result<()> {
        let home = self.home_of(node);
        files::make_dir(&self.home_of(node), files::PRIVATE)?;
        match (files::make_dir(&self.disk_of(node), files::PRIVATE), node) {
            // A host does without a cache that is damaged.
            (Err(_), Node::Host(_)) => {}
            (made, _) => made?,
        }
        let log = File::options().create(true).append(true).open(self.log_of(node));
        let mut command = self.command(node)?;
        command.stdin(Stdio::null()).stderr(log.map_err(files::failed("write to", &home))?);
        command.stdout(File::create(home.join(OUTCOME)).map_err(files::failed("write to", &home))?);
        let record = |identity| files::write_json(&home.join(IDENTITY), &identity);
        process::spawn(&mut command, record)?.map_err(files::failed("run", &self.program))
    }

    /// Runs `forklog init` as a process, since only that gets the keys and settings of the nodes.
    pub(crate) async fn prepare_store(&self, preparation: Preparation) -> Result<()> {
        let mut command = self.bare_command()?;
        command.args(["init", "--json", "--shards", &self.layout.shards.to_string()]);
        if preparation == Preparation::Adopt {
            command.args(["--adopt", "--credentials"]).arg(self.credentials_of(Node::Server(0)));
        }
        command.args(self.express_log_flag()).args(bucket_flags(&self.layout.server_args));
        self.name_store(&mut command);
        let output = command.stdin(Stdio::null()).kill_on_drop(true).output();
        let silent =
            |_| Error::unavailable(format!("the store is not ready after {:?}", self.timeout));
        let output = timeout(self.timeout, output).await.map_err(silent)?;
        let output = output.map_err(files::failed("run", &self.program))?;
        match serde_json::from_slice(&output.stdout) {
            _ if output.status.success() => Ok(()),
            Ok(Outcome { error }) => Err(error),
            Err(_) => Err(Error::internal(format!("`forklog init` ended with {}", output.status))),
        }
    }

    fn express_log_flag(&self) -> Option<String> {
        let flag = || format!("--log-store={}/{EXPRESS_PREFIX}", self.store_args().store);
        self.layout.has_express_log.then(flag)
    }

    fn name_store(&self, command: &mut Command) {
        let store = self.store_args();
        command.args(["--store", &store.store]);
        if let Some(keys) = store.store_credentials {
            command.arg("--store-credentials").arg(keys);
        }
        if let Some(ca) = store.store_ca {
            command.arg("--store-ca").arg(ca);
        }
    }

    fn bare_command(&self) -> Result<Command> {
        let mut command = Command::new(&self.program);
        command.current_dir("/").env("FORKLOG_CONFIG", "/dev/null").env_remove("FORKLOG_TOKEN");
        for (name, _) in store_variables() {
            command.env_remove(name);
        }
        // Keys go in the environment or in files, since anyone can read a command line.
        command.envs(self.saved_store_variables()?);
        Ok(command)
    }

    fn command(&self, node: Node) -> Result<Command> {
        let (layout, mut command) = (&self.layout, self.bare_command()?);
        match node {
            Node::Store => {
                command.args(["store", "--profile", &layout.profile.to_string()]);
                command.arg("--data").arg(self.disk_of(node));
                command.arg("--credentials").args(self.store_args().store_credentials);
                if layout.has_tls {
                    let both = self.credentials_of(node).join("tls.pem");
                    command.arg("--tls-cert").arg(&both).arg("--tls-key").arg(&both);
                }
            }
            Node::Server(_) => {
                command.arg("server").args(self.express_log_flag()).args(&layout.server_args);
            }
            Node::Host(_) => {
                files::make_dir(&layout.mounts, files::OPEN)?;
                files::make_dir(&self.mounts_of(node), files::OPEN)?;
                command.args(["host", "--servers", &layout.server_urls()]);
                command.args(layout.allows_unheard_syncfs.then_some("--allow-unheard-syncfs"));
                command.arg("--cache-dir").arg(self.disk_of(node));
                command.arg("--mount-dir").arg(self.mounts_of(node));
                for path in self.private_paths() {
                    command.arg("--hide").arg(path);
                }
                command.args(layout.host_gbit.map(|cap| format!("--gbit-max={cap}")));
                command.args(&layout.host_args);
            }
            Node::E2b => {
                command
                    .arg("e2b")
                    .arg("--cluster")
                    .arg(self.dir())
                    .arg("--secret-file")
                    .arg(self.e2b_secret()?);
                command.env_remove("FORKLOG_URL").env_remove("FORKLOG_TOKEN_FILE");
            }
        }
        if matches!(node, Node::Server(_) | Node::Host(_)) {
            command.args(["--name", &node.to_string()]);
            command.arg("--credentials").arg(self.credentials_of(node));
            self.name_store(&mut command);
        }
        command.args(["--listen", &layout.socket(node).to_string(), "--json"]);
        Ok(command)
    }

    /// Fails with the node's own error if it gives up first.
    pub(crate) async fn ready(&self, node: Node) -> Result<()> {
        let process = self.process(node).ok_or_else(|| self.cause_of_end(node))?;
        let ready = async {
            while !self.answers_ready(node).await {
                self.check_undamaged(node).await?;
                tokio::time::sleep(READY_POLL).await;
            }
            self.check_undamaged(node).await
        };
        tokio::select! {
            biased;
            () = process.ended() => Err(self.cause_of_end(node)),
            outcome = ready => outcome,
            () = tokio::time::sleep(self.timeout) => {
                let message = format!("{node} is not ready after {:?}", self.timeout);
                Err(Error::unavailable(message).with_hint(self.last_words(node)))
            }
        }
    }

    /// Whoever starts a server should hear of a damaged shard, although the others are served.
    async fn check_undamaged(&self, node: Node) -> Result<()> {
        let Node::Server(_) = node else { return Ok(()) };
        let (client, address) = (self.client()?, self.layout.address(node));
        let state = client.servers().net().call(&address, &ClusterStatus {}).await;
        state.map_or(Ok(()), |state| state.check_undamaged())
    }

    async fn answers_ready(&self, node: Node) -> bool {
        if node == Node::Store {
            return async { self.control()?.stats().await }.await.is_ok();
        }
        let ca = self.ca_file().and_then(|file| std::fs::read(file).ok());
        let ca = ca.and_then(|pem| reqwest::Certificate::from_pem(&pem).ok());
        let http = reqwest::Client::builder().no_proxy().tls_certs_only(ca).build();
        let url = format!("{}/readyz", self.layout.address(node));
        let answer = async { http?.get(url).send().await?.error_for_status() };
        answer.await.is_ok()
    }

    /// Why a node that no longer runs did not stop in good order, if it did not.
    pub fn failure_of(&self, node: Node) -> Option<Error> {
        let outcome = std::fs::read_to_string(self.home_of(node).join(OUTCOME));
        (outcome.unwrap_or_default().trim() != "{}").then(|| self.cause_of_end(node))
    }

    pub(crate) fn cause_of_end(&self, node: Node) -> Error {
        let outcome = std::fs::read(self.home_of(node).join(OUTCOME)).unwrap_or_default();
        match serde_json::from_slice(&outcome) {
            Ok(Outcome { error }) => Error { message: format!("{node}: {error}"), ..error },
            Err(_) => {
                Error::internal(format!("{node} was killed")).with_hint(self.last_words(node))
            }
        }
    }

    pub(crate) fn last_words(&self, node: Node) -> String {
        let log = std::fs::read_to_string(self.log_of(node)).unwrap_or_default();
        let last: Vec<_> = log.lines().rev().take(3).collect();
        last.iter().rfold("its log ends with:".to_owned(), |text, line| text + "\n" + line)
    }

    async fn saves_nothing_for(&self, node: Node, time: Duration) {
        let (Node::Host(_), Ok(client)) = (node, self.client()) else { return sleep(time).await };
        let (address, mut last) = (self.layout.address(node), None);
        let mut advance = async || loop {
            sleep(time / LOOKS_PER_GRACE).await;
            if let Ok(report) = client.servers().net().call(&address, &HostStatus {}).await {
                let uploaded = Vec::from_iter(report.mounts.iter().map(|it| it.uploaded_bytes));
                let now = (uploaded.len(), uploaded.iter().sum::<u64>());
                if last.replace(now).is_some_and(|before| before != now) {
                    return;
                }
            }
        };
        while timeout(time, advance()).await.is_ok() {}
    }

    /// Asks the node to stop, and kills it once it has saved nothing for `grace`.
    pub(crate) async fn stop(&self, node: Node, grace: Duration) -> Result<()> {
        let Some(process) = self.process(node) else { return Ok(()) };
        if !grace.is_zero() {
            process.signal(Signal::TERM)?;
            process.signal(Signal::CONT)?;
            tokio::select! {
                _ = process.ends_within(FOREVER) => {}
                () = self.saves_nothing_for(node, grace) => {}
            }
        }
        process.signal(Signal::KILL)?;
        match process.ends_within(DEATH_MAX).await {
            true => Ok(()),
            false => {
                Err(Error::unavailable(format!("{node} was killed, but is stuck in the kernel")))
            }
        }
    }
}

/// Those of a server's flags, with their values, that say how to reach its buckets.
fn bucket_flags(words: &[String]) -> impl Iterator<Item = &String> {
    flags_in(words)
        .filter(|(name, _)| ["--store", "--log-store"].iter().any(|it| name.starts_with(it)))
        .flat_map(|(_, words)| words)
}
