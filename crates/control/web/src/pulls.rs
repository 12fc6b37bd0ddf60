//! Makes bases of images in registries, in the caller's namespace and with no disk in between.
//!
//! Every pull goes to the leader of the bases' shard, so its tables of work under way are enough for
//! callers to share them. Nothing rests on that: a pull is an import whose key is the image's id,
//! so two servers that both make it still end with one base.
//!
//! A tag can move, so callers share a look-up of it only if that begins after they have all asked.
//! The rest of a pull is shared by the digest that was found.

use std::collections::HashMap;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use forklog_core::{Namespace, Result};
use forklog_disk::{Claims, Digest, GitOwner, ImportOptions, Platform, RemoteImage};
use forklog_log::{Guard, Locks};
use forklog_protocol::api::{BeginImport, Pull, Pulled, PulledImage};
use forklog_registry::{Allowed, Connection, Pool, Reference, docker_login};
use futures::FutureExt;
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::Instant;

use crate::Transfers;
use crate::flights::Flights;
use crate::transfers::OnBehalf;
use crate::turns::Turns;

/// How many pulls fetch manifests from one registry at once. Their layers wait for a turn among the transfers.
const LOOKUPS_AT_ONCE: usize = 8;

pub struct Pulls {
    transfers: Transfers,
    allowed: Vec<Allowed>,
    waiting: Flights<(Namespace, Pull), Arc<Resolved>>,
    under_way: Flights<(Namespace, Pull, String), PulledImage>,
    registries: HashMap<String, Arc<Registry>>,
    layers: Locks<(Namespace, Digest)>,
    pool: Arc<Pool>,
}

/// What the pulls from one registry wait for, so that a slow one holds up no other's.
struct Registry {
    lookups: Semaphore,
    turn: Turns,
}

/// What a reference stood for.
struct Resolved {
    registry: Arc<Registry>,
    connection: Connection,
    /// Its manifest or index, and the digest of that.
    top: (Bytes, String),
    asked_at: Instant,
}

impl Pulls {
    pub fn new(transfers: Transfers, allowed: Vec<Allowed>) -> Arc<Self> {
        let (waiting, under_way, layers) = Default::default();
        let new = || Registry { lookups: Semaphore::new(LOOKUPS_AT_ONCE), turn: Turns::new(1, 1) };
        let registries = allowed.iter().map(|it| (it.registry.clone(), new().into())).collect();
        Arc::new(Self {
            transfers,
            allowed,
            waiting,
            under_way,
            registries,
            layers,
            pool: Pool::new(),
        })
    }

    /// It leaves the base unnamed. A pull goes on if its callers go away, for their retries to join.
    pub async fn pull(self: Arc<Self>, namespace: Namespace, call: Pull) -> Result<PulledImage> {
        let reference: Reference = call.reference.parse()?;
        let allowed = Allowed::find(&self.allowed, &reference)?.clone();
        call.platform.as_deref().map(str::parse::<Platform>).transpose()?;
        let call = Pull { reference: reference.to_string(), name: None, ..call };

        let (registry, login) = (self.registries[&allowed.registry].clone(), call.login.clone());
        let pool = self.pool.clone();
        let resolve = async move |boarding| {
            let _lookup = registry.lookups.acquire().await.expect("it is never closed");
            let login = match login {
                Some(login) => Some(login),
                None => docker_login(&reference).await?,
            };
            let connection = Connection::new(&allowed, reference, login, pool)?;
            drop(boarding);
            let (asked_at, top) = (Instant::now(), connection.resolve().await?);
            Ok(Arc::new(Resolved { registry: registry.clone(), connection, top, asked_at }))
        };
        let resolved = self.waiting.join((namespace, call.clone()), resolve).await?;

        let (pulls, asked_at) = (self.clone(), resolved.asked_at);
        let key = (namespace, call.clone(), resolved.top.1.clone());
        let import = async move |_boarding| pulls.import(namespace, call, &resolved).await;
        Ok(PulledImage { asked_at, ..self.under_way.join(key, import).await? })
    }

    async fn import(&self, namespace: Namespace, call: Pull, of: &Resolved) -> Result<PulledImage> {
        let platform = call.platform.as_deref().map(str::parse).transpose()?;
        let lookup = of.registry.lookups.acquire().await.expect("it is never closed");
        let image = RemoteImage::choose(&of.connection, of.top.clone(), platform).await?;
        drop(lookup);

        let key = match call.refresh_git_index {
            true => format!("pull {} with git's indexes refreshed", image.id()),
            false => format!("pull {}", image.id()),
        };
        let usual = BeginImport { source: "pull".into(), name: None, from: None, key };
        let key = match call.no_share {
            true => format!("{} {}", usual.key, forklog_client::fresh_key()),
            false => usual.key.clone(),
        };
        let begin = BeginImport { key, ..usual.clone() };
        // An image keeps its own owners, so any ids will do.
        let refresh_git_index = call.refresh_git_index.then_some(GitOwner { uid: 0, gid: 0 });
        let (held, has_waited) = Default::default();
        let claims = HeldLayers { all: &self.layers, namespace, held, has_waited };
        let (transfers, held, is_new) = (&self.transfers, &claims, &AtomicBool::new(false));
        let build = |writer, options| async move {
            is_new.store(true, Ordering::Relaxed);
            let options = ImportOptions { no_share: call.no_share, refresh_git_index, ..options };
            loop {
                let turn = transfers.turn_for_pull(&of.registry.turn).await?;
                let job = transfers.reserve_for_import().await?;
                match image.import(held, &writer, options.clone(), &job).await? {
                    ControlFlow::Break(root) => return Ok(root),
                    ControlFlow::Continue(layers) => {
                        drop((turn, job));
                        held.wait_for(layers).await?;
                    }
                }
            }
        };
        let client = transfers.client(OnBehalf::OfPull(namespace));
        let base = client.import_with(begin, None, build).await?;
        let pulled = Pulled { base, digest: of.top.1.clone() };
        Ok(PulledImage {
            pulled,
            import: usual,
            is_new: is_new.load(Ordering::Relaxed),
            asked_at: of.asked_at,
        })
    }
}

struct HeldLayers<'a> {
    all: &'a Locks<(Namespace, Digest)>,
    namespace: Namespace,
    held: Mutex<HashMap<Digest, Guard<(Namespace, Digest)>>>,
    /// A pull waits only once. If it then lacks yet another layer that is claimed, both fetch it.
    has_waited: AtomicBool,
}

impl HeldLayers<'_> {
    /// It starts with none and takes them in order, so that no two pulls wait for each other.
    async fn wait_for(&self, layers: Vec<Digest>) -> Result<()> {
        self.held.lock().clear();
        self.has_waited.store(true, Ordering::Relaxed);
        for layer in layers {
            let guard = self.all.acquire((self.namespace, layer)).await?;
            self.held.lock().insert(layer, guard);
        }
        Ok(())
    }
}

impl Claims for HeldLayers<'_> {
    fn take(&self, layer: Digest) -> bool {
        if self.has_waited.load(Ordering::Relaxed) {
            return true;
        }
        let Some(Ok(guard)) = self.all.acquire((self.namespace, layer)).now_or_never() else {
            return false;
        };
        self.held.lock().insert(layer, guard);
        true
    }

    fn release(&self, layer: &Digest) {
        self.held.lock().remove(layer);
    }
}
