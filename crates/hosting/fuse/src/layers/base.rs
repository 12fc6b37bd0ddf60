//! One base of one namespace, with the states that leases have started from.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use forklog_core::{ChunkRef, Snapshot};
use forklog_protocol::api::Owner;
use forklog_tree::{Chunks, Tree};
use forklog_workspace::{FsResult, Workspace};
use parking_lot::RwLock;
use rustix::io::Errno;
use tokio::sync::OnceCell;

use super::delta::Delta;
use super::nodes::SERIALS_END;
use super::survey::{Survey, Unfit};
use super::xattrs::Xattrs;
use crate::git_hook::OptionalLocks;

/// An image stores every owner as a number, so this stands for nobody.
const ROOT_USER: Owner = Owner { uid: 0, gid: 0 };

pub struct Base {
    pub files: Workspace,
    pub optional_locks: OptionalLocks,
    survey: OnceCell<Survey>,
    starts: RwLock<Starts>,
}

#[derive(Default)]
struct Starts {
    by_serial: BTreeMap<u32, Weak<Start>>,
    last_serial: u32,
}

/// A state from which leases started. Each of them holds it against the collector, so it can be read
/// for as long as any of them lasts.
pub struct Start {
    /// The name of its layer, which the lower never gives to another.
    pub serial: u32,
    snapshot: Snapshot,
    pub files: Workspace,
    layer: OnceCell<Result<Layer, Unfit>>,
}

pub struct Layer {
    pub delta: Delta,
    pub xattrs: Xattrs,
}

impl Base {
    pub fn new(chunks: Chunks, root: ChunkRef) -> Arc<Self> {
        let files = Workspace::read_only(Tree::open(chunks, &Snapshot::of_root(root)), ROOT_USER);
        let (optional_locks, starts) = (OptionalLocks::default(), RwLock::default());
        Arc::new(Self { files, optional_locks, survey: OnceCell::new(), starts })
    }

    /// The one that siblings have, if there is one. It is `None` once the serial numbers are used up.
    pub fn start_at(&self, snapshot: &Snapshot) -> Option<Arc<Start>> {
        let Starts { by_serial, last_serial } = &mut *self.starts.write();
        by_serial.retain(|_, start| start.strong_count() > 0);
        let mut live = by_serial.values().rev().filter_map(Weak::upgrade);
        if let Some(start) = live.find(|start| start.snapshot == *snapshot) {
            return Some(start);
        }
        *last_serial = Some(*last_serial + 1).filter(|serial| *serial < SERIALS_END)?;
        let tree = Tree::open(self.files.tree().chunks().clone(), snapshot);
        let start = Arc::new(Start {
            serial: *last_serial,
            snapshot: snapshot.clone(),
            files: Workspace::read_only(tree, ROOT_USER),
            layer: OnceCell::new(),
        });
        by_serial.insert(start.serial, Arc::downgrade(&start));
        Some(start)
    }

    pub fn start(&self, serial: u32) -> FsResult<Arc<Start>> {
        self.starts.read().by_serial.get(&serial).and_then(Weak::upgrade).ok_or(Errno::STALE)
    }

    /// Works out the layer of `start`, once for all who ask. It waits out an outage of the store, and
    /// fails for damage.
    pub async fn prepare<'a>(&self, start: &'a Start) -> FsResult<Result<&'a Layer, Unfit>> {
        let layer = start.layer.get_or_try_init(|| self.layer_of(&start.files)).await?;
        Ok(layer.as_ref().map_err(|unfit| *unfit))
    }

    async fn layer_of(&self, state: &Workspace) -> FsResult<Result<Layer, Unfit>> {
        let survey = || self.files.inspect(|base| async move { Survey::of(base.tree()).await });
        let base = &self.files.tree();
        let compare = state.inspect(|state| async move {
            let mut survey = Survey::default();
            Ok((Delta::between(base, state.tree(), &mut survey).await?, survey))
        });
        let (of_base, (delta, mut survey)) =
            tokio::try_join!(self.survey.get_or_try_init(survey), compare)?;
        if let Some(unfit) = survey.unfit.or(of_base.unfit) {
            return Ok(Err(unfit));
        }
        survey.with_xattrs.extend(&of_base.with_xattrs);
        Ok(Ok(Layer { delta, xattrs: Xattrs::plan(state, &survey).await? }))
    }
}

impl Start {
    /// It fails until the layer is [prepared](Base::prepare).
    pub fn layer(&self) -> FsResult<&Layer> {
        self.layer.get().and_then(|layer| layer.as_ref().ok()).ok_or(Errno::STALE)
    }
}
