//! Makes one simulated host fail, although it shares its process and its port with all the others.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use axum::extract::Request;
use axum::http::StatusCode;
use axum::middleware::map_request;
use bytes::Bytes;
use forklog_core::{Condition, Error, Listed, Object, PutOutcome, Result, Store};
use forklog_protocol::{Address, Net, Transport};
use parking_lot::Mutex;
use tokio::time::sleep;

/// How long a real connection to a silent machine takes to fail.
const SILENCE: Duration = Duration::from_secs(4);

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Health {
    #[default]
    Sound,
    /// Every request from it or to it fails at once.
    Dead,
    /// Each fails only after a silence.
    Silent,
    WithoutStore,
}

#[derive(Clone, Default)]
pub struct Switch(Arc<Mutex<Health>>);

struct Switched<T>(Switch, T);

impl Switch {
    pub fn set(&self, health: Health) {
        *self.0.lock() = health;
    }

    pub fn get(&self) -> Health {
        *self.0.lock()
    }

    pub fn before_store(&self, store: Arc<dyn Store>) -> Arc<dyn Store> {
        Arc::new(Switched(self.clone(), store))
    }

    pub fn before_net(&self, net: Net) -> Net {
        Net(Arc::new(Switched(self.clone(), net)))
    }

    pub fn before_routes(&self, routes: axum::Router) -> axum::Router {
        let switch = self.clone();
        routes.layer(map_request(move |request: Request| {
            let switch = switch.clone();
            async move { switch.pass().await.map(|()| request).or(Err(StatusCode::BAD_GATEWAY)) }
        }))
    }

    async fn pass(&self) -> Result<()> {
        match self.get() {
            Health::Sound | Health::WithoutStore => return Ok(()),
            Health::Silent => sleep(SILENCE).await,
            Health::Dead => {}
        }
        Err(Error::unavailable("the simulated host is out of reach"))
    }
}

#[async_trait]
impl Transport for Switched<Net> {
    async fn send(&self, to: &Address, name: &str, body: Bytes) -> Result<Bytes> {
        self.0.pass().await?;
        self.1.0.send(to, name, body).await
    }

    fn is_busy(&self, node: &Address, name: &str) -> bool {
        self.1.0.is_busy(node, name)
    }
}

impl Switched<Arc<dyn Store>> {
    async fn store(&self) -> Result<&dyn Store> {
        if self.0.get() == Health::WithoutStore {
            return Err(Error::unavailable("the simulated host has lost the store"));
        }
        self.0.pass().await.map(|()| &*self.1)
    }
}

#[async_trait]
impl Store for Switched<Arc<dyn Store>> {
    async fn get(&self, key: &str) -> Result<Option<Object>> {
        self.store().await?.get(key).await
    }

    async fn get_range(&self, key: &str, range: Range<u64>) -> Result<Option<Bytes>> {
        self.store().await?.get_range(key, range).await
    }

    async fn put(&self, key: &str, bytes: Bytes, condition: Condition) -> Result<PutOutcome> {
        self.store().await?.put(key, bytes, condition).await
    }

    async fn list(&self, prefix: &str) -> Result<Vec<Listed>> {
        self.store().await?.list(prefix).await
    }

    async fn delete(&self, keys: &[String]) -> Result<()> {
        self.store().await?.delete(keys).await
    }
}
