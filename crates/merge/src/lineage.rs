//! Which trees each path is merged against.
//!
//! A merge that excluded a path is no part of that path's history. So paths fall into classes, by
//! the earlier exclusions that match them, and each class has its own search.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use forklog_core::limits::TAIL_BYTES_MAX;
use forklog_core::{Position, Reservation, Result, Snapshot};
use forklog_tree::{Chunks, Tree};

use crate::Exclusion;
use crate::files::Files;
use crate::globs::Matcher;

/// A session's files, and its position when it had them. A base is at position 0.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct State {
    pub position: Position,
    pub snapshot: Snapshot,
}

/// The history of the two sides.
pub trait Ancestry: Sync {
    /// Their newest common ancestors, of which there is at least one, if the merges that were made
    /// with an exclusion in `ignored` never happened. If ignoring more could change the answer, it
    /// adds each exclusion on the way to `met`.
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

/// An open tree holds its tail as a map.
const TREE_BYTES: u64 = 4 * TAIL_BYTES_MAX as u64;

pub struct Lineage<'a, A> {
    chunks: &'a Chunks,
    job: &'a Arc<Reservation>,
    ancestry: &'a A,
    /// The ancestors of a path that was never excluded.
    usual: Vec<State>,
    met: BTreeMap<Exclusion, Matcher>,
    classes: BTreeMap<Class, Arc<[Files]>>,
    /// The ancestors of all classes so far, each once.
    found: Vec<(Snapshot, Files)>,
}

impl<'a, A: Ancestry> Lineage<'a, A> {
    pub async fn new(
        chunks: &'a Chunks,
        job: &'a Arc<Reservation>,
        ancestry: &'a A,
    ) -> Result<Self> {
        let (usual, met, classes, found) =
            (Vec::new(), BTreeMap::new(), BTreeMap::new(), Vec::new());
        let mut lineage = Self { chunks, job, ancestry, usual, met, classes, found };
        lineage.usual = lineage.search(Class::new()).await?;
        Ok(lineage)
    }

    pub fn open(&self, snapshot: &Snapshot) -> Files {
        Files::new(Tree::open(self.chunks.clone(), snapshot), self.job.clone())
    }

    pub fn usual_states(&self) -> &[State] {
        &self.usual
    }

    pub fn usual(&self) -> Arc<[Files]> {
        self.classes[&BTreeSet::new()].clone()
    }

    /// Whether `state` has the usual ancestor's very files, times and all. Compaction gives equal
    /// trees different snapshots, so those cannot tell.
    pub async fn ends_at(&self, state: &State) -> Result<bool> {
        let [ancestor] = &self.usual[..] else { return Ok(false) };
        if ancestor.snapshot == state.snapshot {
            return Ok(true);
        }
        self.usual()[0].tree().raw().same_as(self.open(&state.snapshot).tree().raw()).await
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
    pub async fn find_older(&mut self, older: &mut Vec<Files>) -> Result<bool> {
        while self.classes.len() < CLASSES_AHEAD_MAX
            && let Some(class) = self.unsearched()
        {
            self.search(class).await?;
        }
        let is_usual = |snapshot: &Snapshot| self.usual.iter().any(|it| it.snapshot == *snapshot);
        older.extend(self.found.iter().filter(|it| !is_usual(&it.0)).map(|it| it.1.clone()));
        Ok(self.unsearched().is_none())
    }

    pub async fn of(&mut self, path: &[u8], is_dir: bool) -> Result<Arc<[Files]>> {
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
                None => _ = self.search(class).await?,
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

    async fn search(&mut self, class: Class) -> Result<Vec<State>> {
        let mut met = BTreeSet::new();
        let states = self.ancestry.ancestors(&class, &mut met).await?;
        for exclusion in met {
            self.met.entry(exclusion).or_insert_with_key(Exclusion::matcher);
        }
        let mut trees = Vec::new();
        for State { snapshot, .. } in &states {
            let index =
                self.found.iter().position(|it| it.0 == *snapshot).unwrap_or(self.found.len());
            if index == self.found.len() {
                self.job.charge(TREE_BYTES).await?;
                self.found.push((snapshot.clone(), self.open(snapshot)));
            }
            trees.push(self.found[index].1.clone());
        }
        self.classes.insert(class, trees.into());
        Ok(states)
    }
}
