//! What the pulls of one server share: their sockets, and the manifests that they have fetched lately.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use forklog_core::Result;
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use reqwest::Client;

const MANIFEST_BYTES_MAX: u64 = 16 << 20;
const USUAL_MANIFESTS: usize = 4096;

pub struct Pool {
    /// A pull that waits for its turn thus keeps no socket. A request carries its own login.
    client: OnceLock<Client>,
    /// Each is kept under its URL, with its digest, since Docker Hub counts every `GET` of one against
    /// its limit. It may be given only to a caller to whom the registry has just named that digest there.
    pub(crate) manifests: Cache<String, (Bytes, String), Size>,
}

impl Pool {
    pub fn new() -> Arc<Self> {
        let manifests = Cache::with_weighter(USUAL_MANIFESTS, MANIFEST_BYTES_MAX, Size);
        Arc::new(Self { client: OnceLock::new(), manifests })
    }

    /// It is made for the first pull, since a server that pulls nothing needs no certificates for it.
    pub(crate) fn client(&self) -> Result<Client> {
        match self.client.get() {
            Some(client) => Ok(client.clone()),
            None => crate::http::client().map(|new| self.client.get_or_init(|| new).clone()),
        }
    }
}

#[derive(Clone)]
pub(crate) struct Size;

impl Weighter<String, (Bytes, String)> for Size {
    fn weight(&self, url: &String, (bytes, digest): &(Bytes, String)) -> u64 {
        (url.len() + bytes.len() + digest.len()) as u64
    }
}
