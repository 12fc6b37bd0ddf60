//! The workers of a storm, one for each host: in this process, or on the hosts' own machines.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use forklog_core::{Result, Store};
use forklog_net::Throttle;
use forklog_protocol::{Address, Call, Caller, Incoming, Net, Router, Transport};
use futures::future::{join_all, try_join_all};

use super::worker::{self, HostName, ReadUsage};
use crate::rig::{HOST_GBIT, Rig};
use crate::system::Usage;

const SAMPLE_MAX: usize = 16;

pub struct Crew {
    net: Net,
    workers: Vec<Address>,
    pub hosts: Vec<String>,
    pub machines: usize,
}

impl Crew {
    pub fn local(rig: &Rig, open_store: impl Fn() -> Result<Arc<dyn Store>>) -> Result<Self> {
        let hosts = rig.cluster.hosts();
        let workers = Vec::from_iter(hosts.iter().map(|host| Address(host.as_str().into())));
        let mut routers = BTreeMap::new();
        for (host, address) in hosts.iter().zip(&workers) {
            let store = Throttle::new(Some(HOST_GBIT)).store(open_store()?);
            let dir = rig.scratch.join("baseline").join(host);
            routers.insert(address.clone(), worker::router(host.clone(), &dir, store));
        }
        Ok(Self { net: Net(Arc::new(InProcess(routers))), workers, hosts, machines: 1 })
    }

    pub async fn remote(net: Net, urls: &[String]) -> Result<Self> {
        let workers = Vec::from_iter(urls.iter().map(|url| Address(url.as_str().into())));
        let hosts = try_join_all(workers.iter().map(|worker| net.call(worker, &HostName))).await?;
        Ok(Self { net, machines: workers.len(), workers, hosts })
    }

    pub async fn call<C: Call>(&self, host: usize, call: &C) -> Result<C::Reply> {
        self.net.call(&self.workers[host], call).await
    }

    pub async fn call_all<C: Call>(&self, call: &C) -> Result<Vec<C::Reply>> {
        try_join_all((0..self.hosts.len()).map(|host| self.call(host, call))).await
    }

    /// For each of the hosts' machines, unless it has died.
    pub async fn usage(&self) -> Vec<Option<Usage>> {
        join_all((0..self.machines).map(async |host| self.call(host, &ReadUsage).await.ok())).await
    }

    /// One host on each of a few machines, which stand for all the machines.
    pub fn sample(&self) -> Range<usize> {
        0..self.machines.min(SAMPLE_MAX)
    }
}

struct InProcess(BTreeMap<Address, Router>);

#[async_trait]
impl Transport for InProcess {
    async fn send(&self, to: &Address, name: &str, body: Bytes) -> Result<Bytes> {
        self.0[to].answer(Incoming { caller: Caller::Admin, name, body: &body }).await
    }
}
