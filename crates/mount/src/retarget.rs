//! Makes a mount whose kernel caches were filled from one tree fit to show another.
//!
//! Everything that the kernel caches comes from keys of the tree: a name, present or missing, from
//! its `Entry` key, and an inode's attributes, listing, target and pages from keys filed under that
//! inode. Dropping what stands on each key that differs therefore leaves nothing stale.

use std::collections::{HashSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use forklog_core::{Error, Result};
use forklog_tree::{Difference, Inode, Key, Kind, Tree};
use parking_lot::Mutex;
use rustix::io::Errno;
use tokio::sync::OnceCell;
use tokio::time::timeout;

use crate::device::Device;

/// Caps the time and memory that a resume spends on comparing: about 300,000 files' worth.
const CHANGED_NODES_MAX: usize = 2048;
/// A session that takes longer to compare with its base starts sooner in a fresh mount.
const PATIENCE: Duration = Duration::from_secs(2);
const COMPARISONS_MAX: usize = 32;

/// What the kernel may remember of the old tree, and is not so in the new.
#[derive(Default)]
pub struct Stale {
    entries: Vec<(u64, Bytes)>,
    inodes: Vec<u64>,
}

/// Compares each of the latest trees with one base only once, however many siblings mount it.
pub struct Comparisons {
    base: Tree,
    latest: Mutex<VecDeque<Arc<Comparison>>>,
}

struct Comparison {
    tree: Tree,
    stale: OnceCell<Option<Arc<Stale>>>,
}

impl Comparisons {
    pub fn new(base: Tree) -> Self {
        Self { base, latest: Mutex::default() }
    }

    /// `None` if a mount of the base cannot be made to show `tree`, or not soon.
    pub async fn stale_for(&self, tree: &Tree) -> Option<Arc<Stale>> {
        let comparison = {
            let mut latest = self.latest.lock();
            latest.iter().find(|known| is_same(&known.tree, tree)).cloned().unwrap_or_else(|| {
                latest.truncate(COMPARISONS_MAX - 1);
                latest.push_front(Arc::new(Comparison {
                    tree: tree.clone(),
                    stale: OnceCell::new(),
                }));
                latest[0].clone()
            })
        };
        let compare = async || {
            let stale = Stale::between(&self.base, tree).await;
            stale
                .inspect_err(|error| tracing::debug!(%error, "cannot use a spare"))
                .ok()
                .map(Arc::new)
        };
        timeout(PATIENCE, comparison.stale.get_or_init(compare)).await.ok()?.clone()
    }

    pub fn clear(&self) {
        self.latest.lock().clear();
    }
}

fn is_same(one: &Tree, other: &Tree) -> bool {
    let (one, other) = (one.raw(), other.raw());
    one.map().root() == other.map().root() && one.edits().eq(other.edits())
}

impl Stale {
    async fn between(old: &Tree, new: &Tree) -> Result<Self> {
        let old_nodes = HashSet::<_>::from_iter(old.raw().map().nodes().await?);
        let new_nodes = HashSet::from_iter(new.raw().map().nodes().await?);
        if old_nodes.symmetric_difference(&new_nodes).count() > CHANGED_NODES_MAX {
            return Err(Error::invalid("the trees are too far apart"));
        }
        let mut stale = Self::default();
        let mut added = None;
        for Difference { key, old, new } in old.diff(new).await? {
            let key = Key::decode(&key)?;
            let ino = key.ino();
            match (key, old, new) {
                (Key::NextNumber, ..) => continue,
                // The kernel knows nothing of a new inode, whose other keys come next.
                (Key::Inode(_), None, _) => added = Some(ino),
                (Key::Inode(_), Some(old), Some(new)) if !is_same_sort(&old, &new)? => {
                    return Err(Error::invalid(format!("inode {ino} is another kind of file")));
                }
                (Key::Entry { name, .. }, ..) if added != Some(ino) => {
                    stale.entries.push((ino.0, name));
                }
                _ => {}
            }
            if added != Some(ino) && stale.inodes.last() != Some(&ino.0) {
                stale.inodes.push(ino.0);
            }
        }
        Ok(stale)
    }

    /// The mount must have no answer from the old tree on its way. Blocks.
    pub fn forget(&self, device: &Device) -> Result<(), Errno> {
        self.entries.iter().try_for_each(|(dir, name)| device.invalidate_entry(*dir, name))?;
        self.inodes.iter().try_for_each(|&ino| device.invalidate_inode(ino))
    }
}

/// The kernel reads these fields only when it first meets an inode. No file operation changes them.
fn is_same_sort(old: &[u8], new: &[u8]) -> Result<bool> {
    let (old, new) = (Inode::decode(old)?, Inode::decode(new)?);
    let is_link = old.kind == Kind::Symlink;
    let sort = |it: &Inode| (it.kind, it.rdev, it.number);
    Ok(sort(&old) == sort(&new) && (!is_link || old.size == new.size))
}
