//! The two systems under comparison, behind the steps that a storm takes.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use forklog_client::{Client, fresh_key};
use forklog_cluster::LocalCluster;
use forklog_core::retry::retry;
use forklog_core::{BaseId, Condition, LeaseId, Result, Store};
use forklog_protocol::Wire;
use forklog_protocol::api::{At, Resumed, Spawn, When};
use futures::future::try_join_all;
use parking_lot::Mutex;

use super::crew::Crew;
use super::overlay::{Clear, MountLayers, SaveUpper};
use crate::archive::Archive;
use crate::system::Context;

const PATIENCE: Duration = Duration::from_secs(60);

#[derive(Clone)]
pub struct Mounted<Id> {
    pub id: Id,
    pub host: usize,
    pub path: PathBuf,
}

pub trait Side {
    const NAME: &str;
    type Id: Clone;
    type Checkpoint;
    type Forks;

    /// Bases are known by the order of their import.
    async fn import(&mut self, dir: &Path) -> Result<()>;
    async fn start(&self, base: usize, host: usize) -> Result<Mounted<Self::Id>>;
    async fn sync(&self, parent: &Mounted<Self::Id>) -> Result<Self::Checkpoint>;
    async fn fork(&self, from: Self::Checkpoint, hosts: &[usize]) -> Result<Self::Forks>;
    async fn mount(&self, forks: &Self::Forks, child: usize) -> Result<Mounted<Self::Id>>;
    /// Ends every session.
    async fn clear(&self) -> Result<()>;
    /// Leaves the hosts with empty disks and caches.
    async fn wipe(&self) -> Result<()>;

    /// Mounts a child again on `host`, since its own has died.
    async fn recover(&self, _: Mounted<Self::Id>, _host: usize) -> Result<Mounted<Self::Id>> {
        Err("it is never faulted").doing(format_args!("recovering a child of {}", Self::NAME))
    }
}

pub struct Forklog<'a> {
    pub crew: &'a Crew,
    pub client: Client,
    /// `None` on several machines, where whoever starts the hosts also wipes them.
    pub cluster: Option<&'a LocalCluster>,
    pub bases: Vec<BaseId>,
    pub leases: Mutex<Vec<LeaseId>>,
}

impl Forklog<'_> {
    fn track(&self, resumed: &Resumed) -> Result<Mounted<LeaseId>> {
        self.leases.lock().push(resumed.lease);
        let host = self.crew.hosts.iter().position(|host| *host == resumed.host);
        let host = host.ok_or("it has no worker").doing(&resumed.host)?;
        Ok(Mounted { id: resumed.lease, host, path: resumed.path.as_str().into() })
    }
}

impl Side for Forklog<'_> {
    const NAME: &'static str = "forklog";
    type Id = LeaseId;
    type Checkpoint = At;
    type Forks = Vec<Resumed>;

    async fn import(&mut self, dir: &Path) -> Result<()> {
        self.bases.push(self.client.import(dir, Default::default()).await?);
        Ok(())
    }

    async fn start(&self, base: usize, host: usize) -> Result<Mounted<LeaseId>> {
        let session = self.client.create(self.bases[base]).await?;
        self.track(&self.client.resume(session, Some(&self.crew.hosts[host])).await?)
    }

    async fn sync(&self, parent: &Mounted<LeaseId>) -> Result<At> {
        let saved = self.client.sync(parent.id).await?;
        Ok(At { session: saved.session, when: When::Exactly(saved.position) })
    }

    /// One call forks and mounts, so the time of both shows under `fork`.
    async fn fork(&self, from: At, hosts: &[usize]) -> Result<Vec<Resumed>> {
        let spawn = Spawn {
            from,
            count: hosts.len() as u32,
            hosts: hosts.iter().map(|host| self.crew.hosts[*host].clone()).collect(),
            owner: None,
            labels: Default::default(),
            key: fresh_key(),
        };
        Ok(self.client.call(&spawn).await?.children)
    }

    async fn mount(&self, forks: &Vec<Resumed>, child: usize) -> Result<Mounted<LeaseId>> {
        self.track(&forks[child])
    }

    async fn recover(&self, lost: Mounted<LeaseId>, host: usize) -> Result<Mounted<LeaseId>> {
        self.leases.lock().retain(|lease| *lease != lost.id);
        self.track(&self.client.take_over(lost.id.session, Some(&self.crew.hosts[host])).await?)
    }

    async fn clear(&self) -> Result<()> {
        let leases = std::mem::take(&mut *self.leases.lock());
        let end = async |lease: LeaseId| {
            self.client.pause(lease).await?;
            self.client.delete(lease.session).await
        };
        try_join_all(leases.into_iter().map(end)).await.map(drop)
    }

    async fn wipe(&self) -> Result<()> {
        let Some(cluster) = self.cluster else { return Ok(()) };
        try_join_all(self.crew.hosts.iter().map(|host| cluster.restart(host, true))).await.map(drop)
    }
}

/// overlayfs over a base unpacked once per host, with upper directories saved as `tar | zstd`.
pub struct Baseline<'a> {
    pub crew: &'a Crew,
    pub store: Arc<dyn Store>,
    pub bases: Vec<Archive>,
    pub uppers: Mutex<Vec<Archive>>,
}

impl Baseline<'_> {
    async fn mount_layers(
        &self,
        layers: Vec<Archive>,
        host: usize,
    ) -> Result<Mounted<Vec<Archive>>> {
        let call = MountLayers { layers };
        Ok(Mounted { path: self.crew.call(host, &call).await?, host, id: call.layers })
    }
}

impl Side for Baseline<'_> {
    const NAME: &'static str = "baseline";
    type Id = Vec<Archive>;
    type Checkpoint = Vec<Archive>;
    type Forks = (Vec<Archive>, Vec<usize>);

    async fn import(&mut self, dir: &Path) -> Result<()> {
        self.bases.push(Archive::save(&self.store, dir, fresh_key()).await?);
        Ok(())
    }

    async fn start(&self, base: usize, host: usize) -> Result<Mounted<Self::Id>> {
        self.mount_layers(vec![self.bases[base].clone()], host).await
    }

    async fn sync(&self, parent: &Mounted<Self::Id>) -> Result<Vec<Archive>> {
        let save = SaveUpper { workspace: parent.path.clone(), name: fresh_key() };
        let upper = self.crew.call(parent.host, &save).await?;
        self.uppers.lock().push(upper.clone());
        Ok([&[upper][..], &parent.id].concat())
    }

    /// One pointer serves all the children, and their hosts are spared reading it.
    async fn fork(&self, layers: Vec<Archive>, hosts: &[usize]) -> Result<Self::Forks> {
        let (key, pointer) =
            (format!("baseline/forks/{}", fresh_key()), Wire::Json.encode(&layers));
        retry(PATIENCE, || self.store.put(&key, pointer.clone(), Condition::Always)).await?;
        Ok((layers, hosts.to_vec()))
    }

    async fn mount(
        &self,
        (layers, hosts): &Self::Forks,
        child: usize,
    ) -> Result<Mounted<Self::Id>> {
        self.mount_layers(layers.clone(), hosts[child]).await
    }

    async fn clear(&self) -> Result<()> {
        let keep = self.bases.iter().map(|base| base.name.clone()).collect();
        self.crew.call_all(&Clear { keep }).await?;
        let keys = Vec::from_iter(self.uppers.lock().drain(..).flat_map(|upper| upper.keys()));
        retry(PATIENCE, || self.store.delete(&keys)).await
    }

    async fn wipe(&self) -> Result<()> {
        self.crew.call_all(&Clear { keep: Vec::new() }).await.map(drop)
    }
}
