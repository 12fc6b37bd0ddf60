//! Hints about data: those from servers to the chunk cache, and those that go back.

use std::collections::VecDeque;
use std::sync::Arc;

use forklog_core::ChunkRef;
use forklog_protocol::Address;
use forklog_protocol::node::{BaseHint, Files};
use parking_lot::Mutex;

/// More than a storm brings to one host at a time.
const PREPARED_MAX: usize = 256;

/// A cache that can use what a host learns about other hosts.
pub trait Peers: Send + Sync + 'static {
    /// The live hosts of this host's cell.
    fn set_hosts(&self, hosts: Vec<Address>);

    /// One more session with these files is arriving.
    fn expect(&self, files: &Files);
}

impl Peers for forklog_cache::HostCache {
    fn set_hosts(&self, hosts: Vec<Address>) {
        self.set_peers(hosts);
    }

    fn expect(&self, files: &Files) {
        Self::expect(self, files);
    }
}

pub struct Hints {
    peers: Option<Arc<dyn Peers>>,
    /// The roots of sessions that were announced and are not yet mounted, so that each counts once.
    prepared: Mutex<VecDeque<ChunkRef>>,
    /// The bases that were mounted lately, newest first.
    bases: Mutex<VecDeque<BaseHint>>,
}

impl Hints {
    pub fn new(peers: Option<Arc<dyn Peers>>) -> Self {
        Self { peers, prepared: Mutex::default(), bases: Mutex::default() }
    }

    pub fn set_hosts(&self, hosts: Vec<Address>) {
        if let Some(peers) = &self.peers {
            peers.set_hosts(hosts);
        }
    }

    pub fn prepared(&self, files: &Files) {
        self.expect(files);
        let mut prepared = self.prepared.lock();
        prepared.push_front(files.snapshot.root);
        prepared.truncate(PREPARED_MAX);
    }

    pub fn bases(&self) -> Vec<BaseHint> {
        let mut bases = Vec::from(self.bases.lock().clone());
        bases.sort_unstable();
        bases
    }

    pub fn mounting(&self, files: &Files) {
        self.note_base(BaseHint::of(&files.base));
        let mut prepared = self.prepared.lock();
        let index = prepared.iter().position(|root| *root == files.snapshot.root);
        if index.and_then(|index| prepared.remove(index)).is_none() {
            drop(prepared);
            self.expect(files);
        }
    }

    fn note_base(&self, base: BaseHint) {
        let mut bases = self.bases.lock();
        bases.retain(|other| *other != base);
        bases.push_front(base);
        bases.truncate(BaseHint::PER_HOST_MAX);
    }

    fn expect(&self, files: &Files) {
        if let Some(peers) = &self.peers {
            peers.expect(files);
        }
    }
}
