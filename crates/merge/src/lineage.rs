//! Which trees each path is merged against.
//!
//! A merge that excluded a path is no part of that path's history. So paths fall into classes, by
//! the earlier exclusions that match them, and each class has its own search.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use forklog_core::{Position, Result, Snapshot};
use forklog_tree::{Chunks, Tree};

use crate::Exclusion;
use crate::globs::Matcher;

/// A session's files, and its position when it had them. A base is at position 0.
#[derive(Clone, Debug)]
pub struct State {
    pub position: Position,
    pub snapshot: Snapshot,
}

/// The history of the two sides.
pub trait Ancestry: Sync {
    /// Their newest common ancestors, of which there is at least one, if the merges that were made
    /// with an exclusion in `ignored` never happened. Adds each exclusion on the way to `met`.
    fn ancestors(
        &self,
        ignored: &BTreeSet<Exclusion>,
        met: &mut BTreeSet<Exclusion>,
    ) -> impl Future<Output = Result<Vec<State>>> + Send;
}

/// The exclusions that match a path.
type Class = BTreeSet<Exclusion>;

/// Classes double with each exclusion. Past this many, only those of differing paths are searched.
const CLASSES_AHEAD_MAX: usize = 32;

pub struct Lineage<'a, A> {
    chunks: &'a Chunks,
    ancestry: &'a A,
    /// The ancestors of a path that was never excluded.
    usual: Vec<State>,
    met: BTreeMap<Exclusion, Matcher>,
    classes: BTreeMap<Class, Arc<[Tree]>>,
    /// The ancestors of all classes so far, each once.
    found: Vec<Snapshot>,
}

impl<'a, A: Ancestry> Lineage<'a, A> {
    pub async fn new(chunks: &'a Chunks, ancestry: &'a A) -> Result<Self> {
        let mut met = BTreeSet::new();
        let usual = ancestry.ancestors(&BTreeSet::new(), &mut met).await?;
        let classes = BTreeMap::from([(BTreeSet::new(), open(chunks, &usual))]);
        let found = usual.iter().map(|state| state.snapshot.clone()).collect();
        let met = met.into_iter().map(|it| (it.clone(), it.matcher())).collect();
        Ok(Self { chunks, ancestry, usual, met, classes, found })
    }

    pub fn usual(&self) -> Arc<[Tree]> {
        self.classes[&BTreeSet::new()].clone()
    }

    /// Whether nothing at all has happened to `state` since the usual ancestor.
    pub async fn ends_at(&self, state: &State) -> Result<bool> {
        let [ancestor] = &self.usual[..] else { return Ok(false) };
        if ancestor.snapshot == state.snapshot || ancestor.position != state.position {
            return Ok(ancestor.snapshot == state.snapshot);
        }
        // Compaction may have given a parent and its untouched fork different snapshots.
        let tree = Tree::open(self.chunks.clone(), &state.snapshot);
        Ok(self.usual()[0].diff(&tree).await?.is_empty())
    }

    pub fn is_at(&self, position: Position) -> bool {
        self.usual.iter().all(|ancestor| ancestor.position == position)
    }

    pub fn has_exclusions(&self) -> bool {
        !self.met.is_empty()
    }

    /// Whether a path of any kind with this name may have other ancestors than the usual.
    pub fn may_be_excluded(&self, path: &[u8]) -> bool {
        let matches = |it: &Matcher| it.matches(path, true) || it.matches(path, false);
        self.met.values().any(matches)
    }

    /// Adds the ancestors that only excluded paths have, and says whether that is all of them.
    pub async fn find_older(&mut self, older: &mut Vec<Tree>) -> Result<bool> {
        while self.classes.len() < CLASSES_AHEAD_MAX
            && let Some(class) = self.unsearched()
        {
            self.search(class).await?;
        }
        let snapshots = &self.found[self.usual.len()..];
        older.extend(snapshots.iter().map(|snapshot| Tree::open(self.chunks.clone(), snapshot)));
        Ok(self.unsearched().is_none())
    }

    pub async fn of(&mut self, path: &[u8], is_dir: bool) -> Result<Arc<[Tree]>> {
        // A search that goes further back can meet more exclusions that match.
        loop {
            let class: Class = self
                .met
                .iter()
                .filter(|it| it.1.matches(path, is_dir))
                .map(|it| it.0.clone())
                .collect();
            match self.classes.get(&class) {
                Some(trees) => return Ok(trees.clone()),
                None => self.search(class).await?,
            }
        }
    }

    fn unsearched(&self) -> Option<Class> {
        let widen = |class: &Class| {
            let mut wider = self.met.keys().map(|it| class | &Class::from([it.clone()]));
            wider.find(|class| !self.classes.contains_key(class))
        };
        self.classes.keys().find_map(widen)
    }

    async fn search(&mut self, class: Class) -> Result<()> {
        let mut met = BTreeSet::new();
        let states = self.ancestry.ancestors(&class, &mut met).await?;
        for exclusion in met {
            self.met.entry(exclusion).or_insert_with_key(Exclusion::matcher);
        }
        self.classes.insert(class, open(self.chunks, &states));
        for State { snapshot, .. } in states {
            if !self.found.contains(&snapshot) {
                self.found.push(snapshot);
            }
        }
        Ok(())
    }
}

fn open(chunks: &Chunks, states: &[State]) -> Arc<[Tree]> {
    states.iter().map(|state| Tree::open(chunks.clone(), &state.snapshot)).collect()
}
