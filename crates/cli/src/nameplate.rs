//! A host's note, beside its mounts, of who it is.
//!
//! Every cluster counts its leases from 1. Without it, a command that names one cluster would take
//! another's mount for its own lease of the same id. It stays when the host stops, as the paths of
//! its mounts do in their users' hands.

use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use forklog_client::Client;
use forklog_core::{Error, LeaseId, Result};
use forklog_protocol::Address;
use forklog_protocol::api::IsOwnMount;
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
pub struct Nameplate {
    pub host: String,
    pub address: Address,
    pub servers: Vec<Address>,
}

impl Nameplate {
    pub fn put_up(&self, mount_dir: &Path) -> Result<()> {
        let (path, draft) = (path_in(mount_dir), path_in(mount_dir).with_extension("new"));
        let write = || -> io::Result<()> {
            std::fs::write(&draft, serde_json::to_vec(self)?)?;
            std::fs::set_permissions(&draft, PermissionsExt::from_mode(0o644))?;
            std::fs::rename(&draft, &path)
        };
        write().map_err(|cause| Error::invalid(format!("cannot write {}: {cause}", path.display())))
    }

    /// `None` if the host is of an earlier release.
    pub fn of(mount_dir: &Path) -> Option<Self> {
        serde_json::from_slice(&std::fs::read(path_in(mount_dir)).ok()?).ok()
    }

    /// Refuses a mount of this host unless the host is of the client's cluster. It asks the servers
    /// only if the two know them by different addresses.
    pub async fn require_cluster_of(self, client: &Client, lease: LeaseId) -> Result<()> {
        let Self { host, address, servers } = self;
        if client.servers().addresses().iter().any(|server| servers.contains(server)) {
            return Ok(());
        }
        let call = IsOwnMount { lease, host, address };
        if client.servers().call_if_served(&call, client.timeout()).await? != Some(false) {
            return Ok(());
        }
        let urls = Vec::from_iter(servers.iter().map(Address::to_string)).join(",");
        Err(Error::not_found(format!("this mount of {lease} is another cluster's"))
            .with_hint(format!("its host uses --url {urls}")))
    }
}

fn path_in(mount_dir: &Path) -> PathBuf {
    mount_dir.join(".nameplate")
}
