//! Makes bases of images in registries, with the caller's rights and no disk in between.
//!
//! Every pull goes to the leader of the bases' shard, so this one table of pulls under way is enough
//! for callers to share them. Nothing rests on that: a pull is an import whose key is the image's id,
//! so two servers that both make it still end with one base.

use std::collections::HashMap;
use std::sync::Arc;

use forklog_core::{Error, Namespace, Result, offload};
use forklog_disk::{Claims, Digest, GitOwner, ImportOptions, RemoteImage};
use forklog_log::{Guard, Locks};
use forklog_protocol::Caller;
use forklog_protocol::api::{BeginImport, Pull, Pulled};
use forklog_registry::{Allowed, Connection, Reference, docker_login};
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use crate::Transfers;

const UNDER_WAY_MAX: usize = 1024;
/// How many pulls fetch their manifests at once. Their layers wait for a turn among the transfers.
const LOOKUPS_AT_ONCE: usize = 8;

type SharedPull = Shared<BoxFuture<'static, Result<Pulled>>>;

pub struct Pulls {
    transfers: Transfers,
    allowed: Vec<Allowed>,
    under_way: Mutex<HashMap<(Namespace, Pull), SharedPull>>,
    lookups: Semaphore,
    layers: Locks<(Namespace, Digest)>,
}

impl Pulls {
    pub fn new(transfers: Transfers, allowed: Vec<Allowed>) -> Arc<Self> {
        let (under_way, layers) = (Mutex::default(), Locks::default());
        Arc::new(Self {
            transfers,
            allowed,
            under_way,
            lookups: Semaphore::new(LOOKUPS_AT_ONCE),
            layers,
        })
    }

    /// It leaves the base unnamed. A pull goes on if its callers go away, for their retries to join.
    pub async fn pull(self: Arc<Self>, namespace: Namespace, call: Pull) -> Result<Pulled> {
        let reference: Reference = call.reference.parse()?;
        let allowed = Allowed::find(&self.allowed, &reference)?.clone();
        let key = (namespace, Pull { reference: reference.to_string(), name: None, ..call });
        let pull = {
            let under_way = &mut *self.under_way.lock();
            if under_way.len() >= UNDER_WAY_MAX && !under_way.contains_key(&key) {
                return Err(Error::unavailable("too many pulls are under way"));
            }
            let start = |key: &(Namespace, Pull)| {
                let (pulls, key) = (self.clone(), key.clone());
                let work = tokio::spawn(offload(self.clone().run(key.clone(), allowed, reference)));
                let task = tokio::spawn(async move {
                    let outcome = work.await;
                    pulls.under_way.lock().remove(&key);
                    outcome
                });
                let failed = |cause| Error::internal(format!("a pull failed: {cause}"));
                task.map(move |outcome| outcome.flatten().map_err(failed)?).boxed().shared()
            };
            under_way.entry(key).or_insert_with_key(start).clone()
        };
        pull.await
    }

    async fn run(
        self: Arc<Self>,
        (namespace, call): (Namespace, Pull),
        allowed: Allowed,
        reference: Reference,
    ) -> Result<Pulled> {
        let platform = call.platform.as_deref().map(str::parse).transpose()?;
        let lookup = self.lookups.acquire().await.expect("it is never closed");
        let login = match call.login {
            Some(login) => Some(login),
            None => docker_login(&reference).await?,
        };
        let connection = Connection::new(&allowed, reference, login)?;
        let top = connection.resolve().await?;
        let digest = top.1.clone();
        let image = RemoteImage::choose(&connection, top, platform).await?;
        drop(lookup);

        let key = match (call.no_share, call.refresh_git_index) {
            (true, _) => forklog_client::fresh_key(),
            (false, true) => format!("pull {} with git's indexes refreshed", image.id()),
            (false, false) => format!("pull {}", image.id()),
        };
        let begin = BeginImport { source: "pull".into(), name: None, from: None, key };
        // An image keeps its own owners, so any ids will do.
        let refresh_git_index = call.refresh_git_index.then_some(GitOwner { uid: 0, gid: 0 });
        let claims = HeldLayers { all: &self.layers, namespace, held: Mutex::default() };
        let (transfers, held) = (&self.transfers, &claims);
        let build = |writer, options| async move {
            let _turn = transfers.turns.wait().await?;
            let job = transfers.reserve_for_import().await?;
            let options = ImportOptions { no_share: call.no_share, refresh_git_index, ..options };
            image.import(held, &writer, options, &job).await
        };
        let client = transfers.client(Caller::Client, Some(namespace));
        Ok(Pulled { base: client.import_with(begin, None, build).await?, digest })
    }
}

struct HeldLayers<'a> {
    all: &'a Locks<(Namespace, Digest)>,
    namespace: Namespace,
    held: Mutex<HashMap<Digest, Guard<(Namespace, Digest)>>>,
}

#[async_trait::async_trait]
impl Claims for HeldLayers<'_> {
    async fn take(&self, layer: Digest) -> Result<()> {
        let guard = self.all.acquire((self.namespace, layer)).await?;
        self.held.lock().insert(layer, guard);
        Ok(())
    }

    fn release(&self, layer: &Digest) {
        self.held.lock().remove(layer);
    }
}
