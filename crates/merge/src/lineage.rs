//! Which trees each path is merged against.
//!
//! A merge that excluded a path is no part of that path's history. So paths fall into classes, by
//! the earlier exclusions that match them, and each class has its own search. A search names the
//! few exclusions on which its answer rests. Ignoring one of those gives the next class, so the
//! classes form a tree that has every ancestor of every path, and a path finds its own from the top.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use forklog_core::limits::TAIL_BYTES_MAX;
use forklog_core::{Error, Position, Reservation, Result, SessionId, Snapshot};
use forklog_tree::{Chunks, Tree};

use crate::Exclusion;
use crate::files::{Files, ITEM_BYTES};
use crate::globs::Matcher;

/// A session's files, and its position when it had them. A base is at position 0.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct State {
    /// A base has none.
    pub session: Option<SessionId>,
    pub position: Position,
    pub snapshot: Snapshot,
}

/// The history of the two sides.
pub trait Ancestry: Sync {
    /// Their newest common ancestors, of which there is at least one, if the merges that were made
    /// with an exclusion in `ignored` never happened. It adds exclusions to `met`, such that
    /// ignoring any others as well would not change the answer.
    fn ancestors(
        &self,
        ignored: &BTreeSet<Exclusion>,
        met: &mut BTreeSet<Exclusion>,
    ) -> impl Future<Output = Result<Vec<State>>> + Send;
}

/// The exclusions that a search ignores.
type Class = BTreeSet<Exclusion>;

/// Each list of exclusions adds about one class, but doubles them if it leads to one of several
/// newest ancestors.
const CLASSES_MAX: usize = 4096;

struct Answer {
    trees: Arc<[Files]>,
    /// A path that one of these matches is of a further class.
    met: BTreeSet<Exclusion>,
}

/// An open tree holds its tail as a map.
const TREE_BYTES: u64 = 4 * TAIL_BYTES_MAX as u64;

pub struct Lineage<'a, A> {
    chunks: &'a Chunks,
    job: &'a Arc<Reservation>,
    ancestry: &'a A,
    /// The ancestors of a path that was never excluded.
    usual: Vec<State>,
    met: BTreeMap<Exclusion, Matcher>,
    classes: BTreeMap<Class, Answer>,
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

    fn open(&self, snapshot: &Snapshot) -> Files {
        Files::new(Tree::open(self.chunks.clone(), snapshot), self.job.clone())
    }

    pub fn usual_states(&self) -> &[State] {
        &self.usual
    }

    pub fn usual(&self) -> Arc<[Files]> {
        self.classes[&Class::new()].trees.clone()
    }

    /// Whether `state` has the usual ancestor's very files, times and all. Compaction gives equal
    /// trees different snapshots, so those cannot tell.
    pub async fn ends_at(&self, state: &State, tree: &Tree) -> Result<bool> {
        let [ancestor] = &self.usual[..] else { return Ok(false) };
        if ancestor.snapshot == state.snapshot {
            return Ok(true);
        }
        self.usual()[0].tree().raw().same_as(tree.raw()).await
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

    /// Searches every class, and returns the ancestors that only excluded paths have.
    pub async fn find_older(&mut self) -> Result<Vec<Files>> {
        let mut unread = vec![Class::new()];
        while let Some(class) = unread.pop() {
            for exclusion in self.classes[&class].met.clone() {
                let further = &class | &Class::from([exclusion]);
                if !self.classes.contains_key(&further) {
                    self.search(further.clone()).await?;
                    unread.push(further);
                }
            }
        }
        let is_usual = |snapshot: &Snapshot| self.usual.iter().any(|it| it.snapshot == *snapshot);
        Ok(self.found.iter().filter(|it| !is_usual(&it.0)).map(|it| it.1.clone()).collect())
    }

    /// The ancestors of a path, once [`find_older`](Self::find_older) has run.
    pub fn of(&self, path: &[u8], is_dir: bool) -> Arc<[Files]> {
        let mut class = Class::new();
        loop {
            let Answer { trees, met } = &self.classes[&class];
            match met.iter().find(|it| self.met[*it].matches(path, is_dir)) {
                Some(exclusion) => _ = class.insert(exclusion.clone()),
                None => return trees.clone(),
            }
        }
    }

    async fn search(&mut self, class: Class) -> Result<Vec<State>> {
        if self.classes.len() == CLASSES_MAX {
            return Err(Error::invalid(
                "both sides have merged the same forks with too many different exclusions",
            )
            .with_hint("merge those forks into both again, leaving nothing out"));
        }
        let mut met = BTreeSet::new();
        let states = self.ancestry.ancestors(&class, &mut met).await?;
        met.retain(|exclusion| !class.contains(exclusion));
        self.job.charge(ITEM_BYTES * (class.len() + met.len() + states.len()) as u64).await?;
        for exclusion in &met {
            self.met.entry(exclusion.clone()).or_insert_with_key(Exclusion::matcher);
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
        self.classes.insert(class, Answer { trees: trees.into(), met });
        Ok(states)
    }
}
