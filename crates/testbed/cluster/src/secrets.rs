//! The tokens of a cluster's nodes, and the keys of its bucket.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Duration;

use forklog_core::{Error, Result, text};
use forklog_net::{Authority, Role, write_private};
use forklog_protocol::Caller;

use crate::{LocalCluster, Node, files};

/// The variables that give a real bucket's keys, each as it was at the last `up` that had it.
const STORE_ENV: &str = "store-env.json";
const E2B_SECRET: &str = "e2b-secret";
/// These belong together, so new keys also replace the old ones' session token.
const KEYS: [&str; 3] = ["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_SESSION_TOKEN"];
/// Nodes look for new credentials once a second.
const RELOAD_MAX: Duration = Duration::from_millis(2500);

/// The variables of this process that say how to reach a bucket.
pub fn store_variables() -> impl Iterator<Item = (String, String)> {
    std::env::vars_os()
        .filter_map(|(name, value)| name.into_string().ok().zip(value.into_string().ok()))
        .filter(|(name, _)| name.starts_with("AWS_") || name.starts_with("FORKLOG_STORE_"))
}

impl LocalCluster {
    /// Makes tokens that this cluster accepts.
    pub fn authority(&self) -> Result<Authority> {
        Authority::open(&self.secrets_dir())
    }

    /// Brings the running nodes in line with a change of the authority's keys. Every node must
    /// trust a new key before any shows a token of it, so this takes two rounds.
    pub async fn spread_keys(&self) -> Result<()> {
        let authority = self.authority()?;
        for (node, _) in self.roles() {
            // This role gets the trusted keys and no token.
            authority.issue(Role::Store, &[], &self.credentials_of(node))?;
        }
        tokio::time::sleep(RELOAD_MAX).await;
        self.issue_tokens(&authority)?;
        tokio::time::sleep(RELOAD_MAX).await;
        Ok(())
    }

    pub(crate) fn make_secrets(&self) -> Result<()> {
        let secrets = self.secrets_dir();
        self.issue_tokens(&Authority::open_or_create(&secrets)?)?;
        let mut given: BTreeMap<_, _> = store_variables().collect();
        if self.layout.store.is_none() || given.is_empty() {
            return Ok(());
        }
        let mut saved = self.saved_store_variables()?;
        let has_keys = KEYS[..2].iter().all(|name| given.contains_key(*name));
        let outdated = if has_keys { &mut saved } else { &mut given };
        outdated.retain(|name, _| !KEYS.contains(&name.as_str()));
        saved.extend(given);
        saved.retain(|_, value| !value.is_empty());
        files::write_json(&secrets.join(STORE_ENV), &saved)
    }

    /// Its file is made on first use, and never replaced, since the sandboxes' settings depend on it.
    pub(crate) fn e2b_secret(&self) -> Result<PathBuf> {
        let path = self.secrets_dir().join(E2B_SECRET);
        if !path.exists() {
            write_private(
                &path,
                format!("{:032x}{:032x}", rand::random::<u128>(), rand::random::<u128>()),
            )?;
        }
        Ok(path)
    }

    pub(crate) fn saved_store_variables(&self) -> Result<BTreeMap<String, String>> {
        let path = self.secrets_dir().join(STORE_ENV);
        let Some(json) = files::read(&path)? else { return Ok(BTreeMap::new()) };
        serde_json::from_str(&text::without_marks(&String::from_utf8_lossy(&json)))
            .map_err(|_| Error::corrupt(format!("{} is damaged", path.display())))
    }

    fn issue_tokens(&self, authority: &Authority) -> Result<()> {
        let stand_in = (self.has_tls() && self.layout.store.is_none()).then_some(Node::Store);
        for (node, role) in self.roles().chain(stand_in.map(|node| (node, Role::Store))) {
            let name = self.has_tls().then(|| self.layout.socket(node).ip().to_string());
            authority.issue(role, name.as_slice(), &self.credentials_of(node))?;
        }
        write_private(&self.dir.token_file(), authority.token(Caller::Admin)?)
    }

    fn roles(&self) -> impl Iterator<Item = (Node, Role)> {
        let servers = self.layout.servers().into_iter().map(|node| (node, Role::Server));
        servers.chain(self.layout.hosts().into_iter().map(|node| (node, Role::Host)))
    }
}
