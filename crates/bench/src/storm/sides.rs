//! The two systems under comparison, behind the steps that a storm takes.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use forklog_client::{Client, Import, fresh_key};
use forklog_cluster::LocalCluster;
use forklog_core::retry::retry;
use forklog_core::{BaseId, Condition, ErrorKind, LeaseId, Result, Store};
use forklog_protocol::Wire;
use forklog_protocol::api::{At, Fsync, Resumed, Spawn, When};
use forklog_tree::GitOwner;
use futures::future::try_join_all;
use parking_lot::Mutex;
use rustix::process::{getegid, geteuid};

use super::crew::Crew;
use super::drive::FORKS;
use super::overlay::{Clear, MountLayers, SaveUpper};
use super::sandbox::Sandbox;
use crate::archive::Archive;
use crate::system::{Context, check};

const PATIENCE: Duration = Duration::from_secs(60);
const SIBLINGS_PER_HOST: usize = 4;

#[derive(Clone)]
pub struct Mounted<Id> {
    pub id: Id,
    pub sandbox: Sandbox,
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
    async fn fork(&self, from: Self::Checkpoint) -> Result<Self::Forks>;
    async fn mount(&self, forks: &Self::Forks, child: usize) -> Result<Mounted<Self::Id>>;
    /// Ends every session. One that has been lost is a wrong answer, unless its host was killed.
    async fn clear(&self, killed: &[usize]) -> Result<()>;
    /// Leaves the hosts with empty disks and caches.
    async fn wipe(&self) -> Result<()>;

    /// Mounts a session again elsewhere, since its host has died.
    async fn recover(&self, _: &Mounted<Self::Id>) -> Result<Mounted<Self::Id>> {
        Err("it is never faulted").doing(format_args!("recovering a child of {}", Self::NAME))
    }
}

pub struct Forklog<'a> {
    pub crew: &'a Crew,
    pub client: Client,
    /// `None` on several machines, where whoever starts the hosts also wipes them.
    pub cluster: Option<&'a LocalCluster>,
    pub bases: Vec<BaseId>,
    /// Each with its host.
    pub leases: Mutex<BTreeMap<LeaseId, usize>>,
}

impl Forklog<'_> {
    fn track(&self, resumed: &Resumed) -> Result<Mounted<LeaseId>> {
        let host = self.crew.hosts.iter().position(|host| *host == resumed.host);
        let host = host.ok_or("it has no worker").doing(&resumed.host)?;
        self.leases.lock().insert(resumed.lease, host);
        Ok(Mounted {
            id: resumed.lease,
            sandbox: Sandbox::Forklog,
            host,
            path: resumed.path.as_str().into(),
        })
    }
}

impl Side for Forklog<'_> {
    const NAME: &'static str = "forklog";
    type Id = LeaseId;
    type Checkpoint = At;
    type Forks = Vec<Resumed>;

    async fn import(&mut self, dir: &Path) -> Result<()> {
        let owner = GitOwner { uid: geteuid().as_raw(), gid: getegid().as_raw() };
        let import = Import { refresh_git_index: Some(owner), ..Default::default() };
        self.bases.push(self.client.import(dir, import).await?);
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
    async fn fork(&self, from: At) -> Result<Vec<Resumed>> {
        let spawn = Spawn {
            from,
            count: FORKS as u32,
            hosts: Vec::new(),
            owner: None,
            fsync: Fsync::Wait,
            labels: Default::default(),
            key: fresh_key(),
        };
        Ok(self.client.call(&spawn).await?.children)
    }

    async fn mount(&self, forks: &Vec<Resumed>, child: usize) -> Result<Mounted<LeaseId>> {
        self.track(&forks[child])
    }

    async fn recover(&self, lost: &Mounted<LeaseId>) -> Result<Mounted<LeaseId>> {
        self.leases.lock().remove(&lost.id);
        self.track(&self.client.take_over(lost.id.session, Some("any")).await?)
    }

    async fn clear(&self, killed: &[usize]) -> Result<()> {
        let leases = std::mem::take(&mut *self.leases.lock());
        let end = async |(lease, host): (LeaseId, usize)| {
            match self.client.pause(lease).await {
                Err(error) if error.kind == ErrorKind::Fenced => {
                    check(killed.contains(&host), format_args!("a healthy host lost {lease}"))?;
                }
                paused => paused.map(drop)?,
            }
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
    pub children_placed: AtomicUsize,
}

impl Baseline<'_> {
    async fn mount_layers(
        &self,
        layers: Vec<Archive>,
        host: usize,
    ) -> Result<Mounted<Vec<Archive>>> {
        let call = MountLayers { layers };
        Ok(Mounted {
            path: self.crew.call(host, &call).await?,
            host,
            id: call.layers,
            sandbox: Sandbox::Overlay,
        })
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

    /// One pointer serves all the children, and their hosts are spared reading it. They are placed
    /// as forklog aims to: in groups, and perfectly evenly.
    async fn fork(&self, layers: Vec<Archive>) -> Result<Self::Forks> {
        let first = self.children_placed.fetch_add(FORKS, Ordering::Relaxed);
        let host_of = |child| child / SIBLINGS_PER_HOST % self.crew.hosts.len();
        let hosts = (first..first + FORKS).map(host_of).collect();
        let (key, pointer) =
            (format!("baseline/forks/{}", fresh_key()), Wire::Json.encode(&layers));
        retry(PATIENCE, || self.store.put(&key, pointer.clone(), Condition::Always)).await?;
        Ok((layers, hosts))
    }

    async fn mount(
        &self,
        (layers, hosts): &Self::Forks,
        child: usize,
    ) -> Result<Mounted<Self::Id>> {
        self.mount_layers(layers.clone(), hosts[child]).await
    }

    async fn clear(&self, _: &[usize]) -> Result<()> {
        let keep = self.bases.iter().map(|base| base.name.clone()).collect();
        self.crew.call_all(&Clear { keep }).await?;
        let keys = Vec::from_iter(self.uppers.lock().drain(..).flat_map(|upper| upper.keys()));
        retry(PATIENCE, || self.store.delete(&keys)).await
    }

    async fn wipe(&self) -> Result<()> {
        self.crew.call_all(&Clear { keep: Vec::new() }).await.map(drop)
    }
}
