//! What a cluster directory remembers: its nodes, their addresses, and how to start them.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::io::ErrorKind;
use std::net::{Ipv4Addr, SocketAddr, TcpStream};
use std::path::PathBuf;
use std::str::FromStr;
use std::time::Duration;

use forklog_client::Home;
use forklog_core::limits::SHARDS_MAX;
use forklog_core::{Error, Result};
use forklog_protocol::Address;
use forklog_standin::Profile;
use serde::{Deserialize, Serialize};

const VERSION: u32 = 1;
/// More processes than this on one machine is a typing mistake.
const NODES_MAX: u32 = 256;
/// Below the range from which the kernel hands out ports, so a stopped node's stays free.
const PORTS: std::ops::Range<u16> = 17400..32000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub enum Node {
    Store,
    Server(u32),
    Host(u32),
    /// The front that serves E2B's API.
    E2b,
}

impl Node {
    pub(crate) fn is_like(&self, other: &Self) -> bool {
        std::mem::discriminant(self) == std::mem::discriminant(other)
    }
}

impl fmt::Display for Node {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Store => f.pad("store"),
            Self::Server(index) => f.pad(&format!("server-{index}")),
            Self::Host(index) => f.pad(&format!("host-{index}")),
            Self::E2b => f.pad("e2b"),
        }
    }
}

impl FromStr for Node {
    type Err = Error;

    fn from_str(name: &str) -> Result<Self> {
        let index = |prefix| name.strip_prefix(prefix)?.parse().ok();
        (name == "store")
            .then_some(Self::Store)
            .or_else(|| (name == "e2b").then_some(Self::E2b))
            .or_else(|| index("server-").map(Self::Server))
            .or_else(|| index("host-").map(Self::Host))
            .ok_or_else(|| no_such_node(name))
    }
}

impl TryFrom<String> for Node {
    type Error = Error;

    fn try_from(name: String) -> Result<Self> {
        name.parse()
    }
}

impl From<Node> for String {
    fn from(node: Node) -> Self {
        node.to_string()
    }
}

fn no_such_node(name: &str) -> Error {
    Error::not_found(format!("the cluster has no node {name:?}"))
        .with_hint("`forklog cluster status` lists its nodes")
}

/// What to start. `None` keeps what the directory had, or is the default in a new one.
#[derive(Clone, Debug, Default)]
pub struct Options {
    pub hosts: Option<u32>,
    pub servers: Option<u32>,
    pub shards: Option<u16>,
    /// The stand-in's latency profile.
    pub profile: Option<Profile>,
    /// A bucket to use instead of the stand-in. Its keys are taken from the environment.
    pub store: Option<String>,
    /// Lets a copy of a cluster's directory take its original's bucket.
    pub adopt: bool,
    /// Keeps a new cluster's log in the stand-in's low-latency bucket.
    pub express_log: bool,
    /// Has a new cluster's nodes and stand-in use TLS, to measure its cost. Only a [`LocalCluster`]'s
    /// own clients then know whom to trust.
    ///
    /// [`LocalCluster`]: crate::LocalCluster
    pub tls: bool,
    /// Caps each host's traffic, to the store and to peers together, in Gbit/s.
    pub host_gbit: Option<f64>,
    /// Starts hosts even where `syncfs` would save nothing. The directory remembers it.
    pub allow_unheard_syncfs: bool,
    /// Adds a front that serves E2B's API. The directory remembers it.
    pub e2b: bool,
    pub host_args: Option<Vec<String>>,
    pub server_args: Option<Vec<String>>,
    /// The `forklog` binary. By default, the running one.
    pub program: Option<PathBuf>,
    /// Bounds each wait for a node.
    pub timeout: Option<Duration>,
}

/// What `forklog init` has yet to do before a server can start.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Preparation {
    Create,
    Adopt,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Layout {
    version: u32,
    /// Each cluster has a loopback address of its own, so clusters never race for a port.
    ip: Ipv4Addr,
    ports: BTreeMap<Node, u16>,
    pub shards: u16,
    pub profile: Profile,
    pub store: Option<String>,
    #[serde(default)]
    pub has_express_log: bool,
    #[serde(default)]
    pub has_tls: bool,
    pub host_gbit: Option<f64>,
    #[serde(default)]
    pub allows_unheard_syncfs: bool,
    pub host_args: Vec<String>,
    pub server_args: Vec<String>,
    pub mounts: PathBuf,
    /// `None` if an older release saved it.
    #[serde(default)]
    pub home: Option<Home>,
    /// It is saved, so that an `up` that was killed can be repeated.
    #[serde(default)]
    pub preparation: Option<Preparation>,
    /// It is false if an older release saved the layout, and so the store may not know its address.
    #[serde(default)]
    pub is_address_recorded: bool,
}

impl Layout {
    pub fn new(options: &Options, mounts: PathBuf) -> Self {
        Self {
            version: VERSION,
            ip: random_loopback(),
            ports: BTreeMap::new(),
            shards: options.shards.unwrap_or(4),
            profile: Profile::None,
            store: options.store.clone(),
            has_express_log: options.express_log,
            has_tls: options.tls,
            host_gbit: None,
            allows_unheard_syncfs: false,
            host_args: Vec::new(),
            server_args: Vec::new(),
            mounts,
            home: None,
            preparation: Some(Preparation::Create),
            is_address_recorded: true,
        }
    }

    /// Gives it another address, and this place for its mounts.
    pub fn relocate(&mut self, mounts: PathBuf) {
        (self.ip, self.mounts) = (random_loopback(), mounts);
    }

    pub fn decode(json: &[u8]) -> Result<Self> {
        #[derive(Deserialize)]
        struct Versioned {
            version: u32,
        }
        let damaged = |cause| Error::corrupt(format!("the cluster's layout is damaged: {cause}"));
        let Versioned { version } = serde_json::from_slice(json).map_err(damaged)?;
        if version != VERSION {
            return Err(Error::invalid(format!("the cluster has layout version {version}"))
                .with_hint("use the newer forklog that made it"));
        }
        let layout: Self = serde_json::from_slice(json).map_err(damaged)?;
        if layout.store.is_some() == layout.ports.contains_key(&Node::Store) {
            return Err(Error::corrupt("the cluster's layout must have one store"));
        }
        Ok(layout)
    }

    /// This layout with `options` applied. Nodes that stay keep their addresses.
    pub fn adjusted(&self, options: &Options) -> Result<Self> {
        let options = options.clone();
        let count = |flag, asked: Option<u32>, had: usize| match asked {
            None => Ok(if had == 0 { 2 } else { had as u32 }),
            Some(count @ 1..=NODES_MAX) => Ok(count),
            Some(_) => Err(Error::invalid(format!("{flag} must be from 1 to {NODES_MAX}"))),
        };
        let hosts = count("--hosts", options.hosts, self.hosts().len())?;
        let servers = count("--servers", options.servers, self.servers().len())?;
        let shards = options.shards.unwrap_or(self.shards);
        if !(1..=SHARDS_MAX).contains(&shards) {
            return Err(Error::invalid(format!("--shards must be from 1 to {SHARDS_MAX}")));
        }
        if shards < self.shards {
            let message = format!("the cluster has {} shards, and cannot lose any", self.shards);
            return Err(Error::invalid(message));
        }
        if options.store.is_some() && options.store != self.store {
            return Err(Error::invalid("this cluster's data is in another store")
                .with_hint("set FORKLOG_CLUSTER to a new directory"));
        }
        if self.store.is_some() && options.profile.is_some_and(|it| it != Profile::None) {
            return Err(Error::invalid("--profile is for the stand-in, which --store replaces"));
        }
        if options.express_log && (!self.has_express_log || self.store.is_some()) {
            return Err(Error::invalid("--express-log is for a new cluster on the stand-in"));
        }

        let mut next = Self {
            shards,
            ports: BTreeMap::new(),
            profile: options.profile.unwrap_or(self.profile),
            host_gbit: options.host_gbit.or(self.host_gbit),
            allows_unheard_syncfs: options.allow_unheard_syncfs || self.allows_unheard_syncfs,
            host_args: options.host_args.unwrap_or(self.host_args.clone()),
            server_args: options.server_args.unwrap_or(self.server_args.clone()),
            preparation: options.adopt.then_some(Preparation::Adopt).or(self.preparation),
            ..self.clone()
        };
        let mut free_ports = PORTS
            .filter(|port| !self.ports.values().any(|taken| taken == port))
            .filter(|port| is_free((self.ip, *port).into()));
        let stand_in = self.store.is_none().then_some(Node::Store);
        let nodes = (0..servers).map(Node::Server).chain((0..hosts).map(Node::Host));
        let front = (options.e2b || self.ports.contains_key(&Node::E2b)).then_some(Node::E2b);
        for node in stand_in.into_iter().chain(nodes).chain(front) {
            let port = self.ports.get(&node).copied().or_else(|| free_ports.next());
            let none_free = || Error::invalid(format!("no port is free on {}", self.ip));
            next.ports.insert(node, port.ok_or_else(none_free)?);
        }
        Ok(next)
    }

    /// Whether both would start `node` with the same flags, in any order.
    pub fn starts_alike(&self, other: &Self, node: Node) -> bool {
        let [ours, theirs] = [self, other].map(|layout| {
            let words = match node {
                Node::Store | Node::E2b => &[][..],
                Node::Server(_) => &layout.server_args,
                Node::Host(_) => &layout.host_args,
            };
            BTreeSet::from_iter(flags_in(words).map(|(_, words)| words.join("=")))
        });
        ours == theirs
    }

    /// In starting order: the store, the servers, the hosts, the front.
    pub fn nodes(&self) -> Vec<Node> {
        self.ports.keys().copied().collect()
    }

    pub fn servers(&self) -> Vec<Node> {
        self.nodes().into_iter().filter(|node| matches!(node, Node::Server(_))).collect()
    }

    pub fn hosts(&self) -> Vec<Node> {
        self.nodes().into_iter().filter(|node| matches!(node, Node::Host(_))).collect()
    }

    pub fn node(&self, name: &str) -> Result<Node> {
        let node = name.parse()?;
        self.ports.contains_key(&node).then_some(node).ok_or_else(|| no_such_node(name))
    }

    pub fn socket(&self, node: Node) -> SocketAddr {
        (self.ip, self.ports[&node]).into()
    }

    pub fn address(&self, node: Node) -> Address {
        let scheme = if self.has_tls { "https" } else { "http" };
        Address(format!("{scheme}://{}", self.socket(node)).into())
    }

    pub fn server_urls(&self) -> String {
        let urls = self.servers().into_iter().map(|node| self.address(node).to_string());
        urls.collect::<Vec<_>>().join(",")
    }
}

/// Each flag's name, with all of its words.
pub fn flags_in(words: &[String]) -> impl Iterator<Item = (&str, &[String])> {
    let flags = words.chunk_by(|_, next| !next.starts_with("--"));
    flags.map(|it| (it[0].split_once('=').map_or(&*it[0], |(name, _)| name), it))
}

fn random_loopback() -> Ipv4Addr {
    let part = || rand::random_range(1..255);
    Ipv4Addr::new(127, part(), part(), part())
}

/// Connects instead of binding: a listener, however brief, could leak into a child that another
/// thread is starting, and hold the port for a moment after it was found free.
pub fn is_free(address: SocketAddr) -> bool {
    TcpStream::connect_timeout(&address, Duration::from_secs(1))
        .is_err_and(|error| error.kind() == ErrorKind::ConnectionRefused)
}

#[cfg(test)]
mod tests;
