//! Which cluster to call.

use std::io::ErrorKind::NotFound;
use std::path::{Path, PathBuf};

use forklog_core::{Error, Result};
use forklog_net::{Credentials, Throttle};
use forklog_protocol::{Address, Servers};

use crate::Client;

#[derive(Clone, Debug, Default, clap::Args)]
pub struct Endpoint {
    /// The directory of a cluster on this machine [default: ~/.local/state/forklog]
    #[arg(long, global = true, env = "FORKLOG_CLUSTER", value_name = "DIR")]
    pub cluster: Option<PathBuf>,
    /// A cluster's servers, separated by commas. It takes the place of --cluster
    #[arg(long, global = true, env = "FORKLOG_URL", value_name = "URL")]
    pub url: Option<String>,
    /// A file with the token to show. FORKLOG_TOKEN, the token itself, yields only to this flag
    #[arg(long, global = true, env = "FORKLOG_TOKEN_FILE", value_name = "FILE")]
    pub token_file: Option<PathBuf>,
    /// Whether `token_file` is from the command line, and not from a variable or a file of settings.
    #[arg(skip)]
    pub is_token_file_typed: bool,
    /// The cluster's ca.pem, for https
    #[arg(long, global = true, env = "FORKLOG_CA", value_name = "FILE")]
    pub ca: Option<PathBuf>,
}

impl Endpoint {
    pub fn from_env() -> Self {
        Self {
            cluster: variable("FORKLOG_CLUSTER").map(Into::into),
            url: variable("FORKLOG_URL"),
            token_file: variable("FORKLOG_TOKEN_FILE").map(Into::into),
            is_token_file_typed: false,
            ca: variable("FORKLOG_CA").map(Into::into),
        }
    }

    pub fn cluster_dir(&self) -> Result<ClusterDir> {
        let default = || Some(dirs::state_dir()?.join("forklog"));
        let homeless = || Error::invalid("this user has no home").with_hint("set FORKLOG_CLUSTER");
        ClusterDir::new(&self.cluster.clone().or_else(default).ok_or_else(homeless)?)
    }

    /// The URLs, if the cluster is named by them and not by a directory.
    pub fn urls(&self) -> Option<&str> {
        self.url.as_deref().filter(|urls| !urls.is_empty())
    }

    /// Whether its URLs lead elsewhere than to the cluster in its directory.
    pub fn names_another_cluster(&self) -> Result<bool> {
        let Some(urls) = self.urls() else { return Ok(false) };
        let own =
            read(&self.cluster_dir()?.url_file()).and_then(|it| addresses(&it)).unwrap_or_default();
        Ok(!addresses(urls)?.iter().all(|it| own.contains(it)))
    }

    /// The token that the caller has named.
    pub fn token(&self) -> Result<Option<String>> {
        self.followed_file().map_or(Ok(variable("FORKLOG_TOKEN")), |file| read(file).map(Some))
    }

    fn followed_file(&self) -> Option<&Path> {
        let is_chosen = self.is_token_file_typed || variable("FORKLOG_TOKEN").is_none();
        self.token_file.as_deref().filter(|_| is_chosen)
    }

    /// Shows `token` to the same cluster, in place of the caller's own.
    pub fn connect_as(&self, token: &str) -> Result<Client> {
        match self.urls() {
            Some(urls) => Client::connect(urls, token, self.ca.as_deref()),
            None => self.cluster_dir()?.connect(Some(token)),
        }
    }

    pub fn connect(&self) -> Result<Client> {
        let (token, file) = (self.token()?, self.followed_file());
        let Some(urls) = self.urls() else {
            return self.cluster_dir()?.connect_following(token.as_deref(), file);
        };
        let token = token.ok_or_else(|| {
            Error::denied(format!("there is no token for {urls}"))
                .with_hint("set FORKLOG_TOKEN; `forklog token` makes one")
        })?;
        Client::connect_following(urls, &token, file, self.ca.as_deref())
    }
}

/// The directory of a cluster on this machine, as far as a client reads it.
#[derive(Clone, Debug)]
pub struct ClusterDir(PathBuf);

impl ClusterDir {
    pub fn new(path: &Path) -> Result<Self> {
        let bad = |cause| Error::invalid(format!("bad cluster directory {path:?}: {cause}"));
        std::path::absolute(path).map(Self).map_err(bad)
    }

    pub fn path(&self) -> &Path {
        &self.0
    }

    /// Holds the value for `FORKLOG_URL`.
    pub fn url_file(&self) -> PathBuf {
        self.0.join("url")
    }

    /// Holds an admin token.
    pub fn token_file(&self) -> PathBuf {
        self.0.join("token")
    }

    pub fn missing(&self) -> Error {
        Error::unavailable(format!("there is no cluster in {}", self.0.display()))
            .with_hint("start one with `forklog cluster up`, or set FORKLOG_URL and FORKLOG_TOKEN")
    }

    /// Shows `token`, or else the directory's own.
    pub fn connect(&self, token: Option<&str>) -> Result<Client> {
        self.connect_following(token, None)
    }

    fn connect_following(&self, token: Option<&str>, file: Option<&Path>) -> Result<Client> {
        if self.url_file().metadata().is_err_and(|cause| cause.kind() == NotFound) {
            return Err(self.missing());
        }
        crate::home::refuse_copy(&self.0)?;
        let own = self.token_file();
        let (token, file) = match token {
            Some(token) => (token.to_owned(), file),
            None => (read(&own)?, Some(&*own)),
        };
        Client::connect_following(&read(&self.url_file())?, &token, file, None)
    }
}

impl Client {
    /// `urls` are separated by commas. Nothing is sent before the first call.
    pub fn connect(urls: &str, token: &str, ca_file: Option<&Path>) -> Result<Self> {
        Self::connect_following(urls, token, None, ca_file)
    }

    /// Later tokens come from `token_file`.
    fn connect_following(
        urls: &str,
        token: &str,
        token_file: Option<&Path>,
        ca_file: Option<&Path>,
    ) -> Result<Self> {
        let credentials = Credentials::of_client(token, ca_file)?;
        token_file.inspect(|file| credentials.follow_token(file));
        let net = forklog_net::connect(&credentials, &Throttle::default());
        Ok(Self::new(Servers::new(net, addresses(urls)?)))
    }
}

/// Splits a list of URLs at its commas.
pub fn addresses(urls: &str) -> Result<Vec<Address>> {
    let urls = urls.split(',').map(|url| url.trim().trim_end_matches('/'));
    let found: Vec<_> = urls.filter(|url| !url.is_empty()).map(|url| Address(url.into())).collect();
    if found.is_empty() {
        return Err(Error::invalid("the list of servers is empty"));
    }
    let has_scheme = |url: &str| ["https://", "http://"].iter().any(|it| url.starts_with(it));
    // Otherwise it would fail only the calls that come to it, perhaps long after the start.
    if let Some(url) = found.iter().find(|url| !has_scheme(&url.0.to_ascii_lowercase())) {
        return Err(Error::invalid(format!(
            "{url} is not a usable URL: it must start with https://, or http:// on loopback"
        )));
    }
    Ok(found)
}

fn variable(name: &str) -> Option<String> {
    std::env::var(name).ok().filter(|value| !value.is_empty())
}

fn read(path: &Path) -> Result<String> {
    forklog_core::text::read_text(path)
        .map_err(|cause| Error::invalid(format!("cannot read {}: {cause}", path.display())))
}
