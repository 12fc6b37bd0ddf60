//! Which trees each path is merged against.
//!
//! A merge that excluded a path is no part of that path's history. So paths fall into classes, by
//! the earlier exclusions that match them, and each class has its own search. A search names the
//! few exclusions on which its answer rests. Ignoring one of those gives the next class, so the
//! classes form a tree that has every ancestor of every path, and a path finds its own from the top.

use std::collections::{BTreeMap, BTreeSet, HashSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use forklog_core::limits::TAIL_BYTES_MAX;
use forklog_core::{Error, Position, Reservation, Result, SessionId, Snapshot};
use forklog_tree::{Chunks, Tree};
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use crate::changes::are_identical;
use crate::exclusion::{Cover, Covered, Exclusion, Surroundings};
use crate::files::{Files, ITEM_BYTES, Memo};
use crate::git::WorkTrees;
use crate::row::Side;
use crate::scratch::Scratch;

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

    /// Whether [such an ancestor lies behind an exclusion](crate::is_ancestor_behind_exclusions) on its
    /// way to that side.
    fn is_behind_exclusions(
        &self,
        side: Side,
        ignored: &BTreeSet<Exclusion>,
    ) -> impl Future<Output = Result<bool>> + Send;

    /// Whether the source [is only forked from](crate::is_only_forked_from) this ancestor.
    fn is_source_at(&self, ancestor: &State) -> impl Future<Output = Result<bool>> + Send;

    /// Whether a link that the searches have passed [may hold a
    /// summary](Exclusion::may_hold_a_summary) as this exclusion, for all that its record tells.
    fn is_doubted(&self, exclusion: &Exclusion) -> bool;
}

/// The exclusions that a search ignores.
type Class = BTreeSet<Exclusion>;

/// Each list of exclusions adds about one class, but doubles them if it leads to one of several
/// newest ancestors. Past this many, a class is searched only when a path falls into it.
const CLASSES_AHEAD_MAX: usize = 64;
const CLASSES_MAX: usize = 16 << 10;

struct Answer {
    class: Class,
    states: Vec<State>,
    trees: Arc<[Files]>,
    work_trees: Vec<Arc<WorkTrees>>,
    /// A path that one of these covers is of a further class.
    met: Vec<Further>,
    /// What [`Lineage::before_leftovers`] gives for the paths of this class, and each side.
    before_leftovers: [OnceCell<Option<Arc<BeforeLeftovers>>>; 2],
}

/// The history of a file, without the merges from which something stayed behind.
pub struct BeforeLeftovers {
    pub ancestors: Arc<[Files]>,
    /// Those of the merges that were passed over.
    covers: Vec<Arc<Cover>>,
}

impl BeforeLeftovers {
    /// Whether a glob of one of those merges matches the file, whatever git made of it then.
    pub fn may_have_left(&self, path: &[u8]) -> bool {
        self.covers.iter().any(|it| it.may_cover(path, false))
    }
}

struct Further {
    exclusion: Exclusion,
    cover: Arc<Cover>,
    answer: OnceCell<Arc<Answer>>,
}

/// An open tree holds its tail as a map.
const TREE_BYTES: u64 = 4 * TAIL_BYTES_MAX as u64;

pub struct Lineage<'a, A> {
    searcher: Searcher<'a, A>,
    /// For a path that was never excluded.
    usual: Arc<Answer>,
}

struct Searcher<'a, A> {
    chunks: &'a Chunks,
    job: &'a Arc<Reservation>,
    ancestry: &'a A,
    covers: Mutex<BTreeMap<Exclusion, Arc<Cover>>>,
    classes: Memo<Class, Arc<Answer>>,
    searches: AtomicUsize,
    /// The ancestors of all classes so far, each once.
    found: Mutex<Vec<(Snapshot, Files, Arc<WorkTrees>)>>,
}

/// The ancestors that only excluded paths have.
pub struct Older {
    pub trees: Vec<Files>,
    /// If not, a path may turn out to have yet others.
    pub are_all: bool,
}

impl<'a, A: Ancestry> Lineage<'a, A> {
    pub async fn new(
        chunks: &'a Chunks,
        job: &'a Arc<Reservation>,
        ancestry: &'a A,
    ) -> Result<Self> {
        let (covers, classes, searches, found) = Default::default();
        let searcher = Searcher { chunks, job, ancestry, covers, classes, searches, found };
        Ok(Self { usual: searcher.answer(Class::new()).await?, searcher })
    }

    pub fn usual_states(&self) -> &[State] {
        &self.usual.states
    }

    pub fn usual(&self) -> Arc<[Files]> {
        self.usual.trees.clone()
    }

    /// Whether `state` has the usual ancestor's very files, times and all. Compaction gives equal
    /// trees different snapshots, so those cannot tell.
    pub async fn ends_at(&self, state: &State, tree: &Tree) -> Result<bool> {
        let [ancestor] = self.usual_states() else { return Ok(false) };
        if ancestor.snapshot == state.snapshot {
            return Ok(true);
        }
        let files = Files::new(tree.clone(), self.searcher.job.clone());
        Box::pin(are_identical(&self.usual.trees[0], &files)).await
    }

    pub fn has_exclusions(&self) -> bool {
        !self.usual.met.is_empty()
    }

    /// Whether a path of any kind with this name may have other ancestors than the usual.
    pub fn may_be_excluded(&self, path: &[u8]) -> bool {
        let covers =
            |it: &Further| it.cover.may_cover(path, true) || it.cover.may_cover(path, false);
        self.usual.met.iter().any(covers)
    }

    /// Searches the classes ahead, those with the fewest exclusions first.
    pub async fn find_older(&self) -> Result<Older> {
        let searcher = &self.searcher;
        let (mut unread, mut seen) = (VecDeque::from([self.usual.clone()]), HashSet::new());
        while seen.len() < CLASSES_AHEAD_MAX
            && let Some(answer) = unread.pop_front()
        {
            for further in &answer.met {
                let next = searcher.further(&answer, further).await?;
                unread.extend(seen.insert(Arc::as_ptr(&next).addr()).then_some(next));
            }
        }
        // A file that both sides renamed away shows only against an ancestor that has it, and a
        // path that every list excludes has the oldest.
        let mut oldest = self.usual.clone();
        while !unread.is_empty() && !oldest.met.is_empty() {
            let met = oldest.met.iter().map(|it| &it.exclusion);
            let class = oldest.class.iter().chain(met).cloned().collect();
            oldest = searcher.answer(class).await?;
        }
        let is_usual = |tree: &Files| self.usual.trees.iter().any(|it| Files::ptr_eq(it, tree));
        let mut trees = Vec::from_iter(searcher.found.lock().iter().map(|it| it.1.clone()));
        trees.retain(|it| !is_usual(it));
        Ok(Older { trees, are_all: unread.is_empty() })
    }

    /// The ancestors of a path.
    pub async fn of(
        &self,
        path: &[u8],
        is_dir: bool,
        sides: &[WorkTrees; 2],
        scratch: Option<&Scratch>,
    ) -> Result<Arc<[Files]>> {
        let (answer, doubted) = self.class_of(path, is_dir, sides, scratch).await?;
        Ok(match doubted.is_empty() {
            true => answer.trees.clone(),
            false => doubted.into_iter().chain(answer.trees.iter().cloned()).collect(),
        })
    }

    /// If `side` has a file's ancestors only by way of later states from which the preset left
    /// something behind, this gives the ancestors that the file would have without such merges.
    pub async fn before_leftovers(
        &self,
        side: Side,
        path: &[u8],
        sides: &[WorkTrees; 2],
        scratch: Option<&Scratch>,
    ) -> Result<Option<Arc<BeforeLeftovers>>> {
        let (own, _) = self.class_of(path, false, sides, scratch).await?;
        let search = async || {
            let (mut answer, mut covers) = (own.clone(), Vec::new());
            loop {
                let met = answer.met.iter().filter(|it| it.exclusion.has_leftovers());
                let partial = Class::from_iter(met.clone().map(|it| it.exclusion.clone()));
                if partial.is_empty()
                    || !self.searcher.ancestry.is_behind_exclusions(side, &answer.class).await?
                {
                    let found = BeforeLeftovers { ancestors: answer.trees.clone(), covers };
                    return Ok((answer.class != own.class).then(|| Arc::new(found)));
                }
                covers.extend(met.map(|it| it.cover.clone()));
                answer = self.searcher.answer(&answer.class | &partial).await?;
            }
        };
        own.before_leftovers[side as usize].get_or_try_init(|| Box::pin(search())).await.cloned()
    }

    /// The answer for a path, and the ancestors of the classes that it may belong to instead.
    async fn class_of(
        &self,
        path: &[u8],
        is_dir: bool,
        sides: &[WorkTrees; 2],
        scratch: Option<&Scratch>,
    ) -> Result<(Arc<Answer>, Vec<Files>)> {
        let (mut answer, mut doubted) = (self.usual.clone(), Vec::<Files>::new());
        'classes: loop {
            for further in answer.met.iter().filter(|it| it.cover.may_cover(path, is_dir)) {
                let ancestors = Vec::from_iter(answer.work_trees.iter().map(Arc::as_ref));
                let around = Surroundings { sides, ancestors: &ancestors, scratch };
                match Box::pin(further.cover.of(path, is_dir, &around)).await? {
                    Covered::No => continue,
                    Covered::Maybe => doubted.extend(answer.trees.iter().cloned()),
                    Covered::Yes => {}
                }
                answer = Box::pin(self.searcher.further(&answer, further)).await?;
                continue 'classes;
            }
            return Ok((answer, doubted));
        }
    }
}

impl<A: Ancestry> Searcher<'_, A> {
    async fn further(&self, from: &Answer, further: &Further) -> Result<Arc<Answer>> {
        let search = || self.answer(&from.class | &Class::from([further.exclusion.clone()]));
        further.answer.get_or_try_init(search).await.cloned()
    }

    async fn answer(&self, class: Class) -> Result<Arc<Answer>> {
        self.classes.get(class.clone(), || self.search(class)).await
    }

    async fn search(&self, class: Class) -> Result<Arc<Answer>> {
        if self.searches.fetch_add(1, Ordering::Relaxed) >= CLASSES_MAX {
            return Err(Error::invalid(
                "the paths of this merge were left out of too many different earlier merges",
            )
            .with_hint("merge those forks again, leaving nothing out"));
        }
        let mut met = BTreeSet::new();
        let states = self.ancestry.ancestors(&class, &mut met).await?;
        met.retain(|exclusion| !class.contains(exclusion));
        self.job.charge(2 * ITEM_BYTES * (class.len() + met.len() + states.len()) as u64).await?;
        let further = |exclusion: Exclusion| {
            let new = |it: &Exclusion| Arc::new(Cover::new(it, self.ancestry.is_doubted(it)));
            let cover = self.covers.lock().entry(exclusion.clone()).or_insert_with_key(new).clone();
            Further { exclusion, cover, answer: OnceCell::new() }
        };
        let met = met.into_iter().map(further).collect();
        let (mut trees, mut work_trees) = (Vec::new(), Vec::new());
        for State { snapshot, .. } in &states {
            let (files, work_tree) = self.open(snapshot).await?;
            trees.push(files);
            work_trees.push(work_tree);
        }
        let (trees, before_leftovers) = (trees.into(), Default::default());
        Ok(Arc::new(Answer { class, states, trees, work_trees, met, before_leftovers }))
    }

    async fn open(&self, snapshot: &Snapshot) -> Result<(Files, Arc<WorkTrees>)> {
        let known = || {
            let found = self.found.lock();
            found.iter().find(|it| it.0 == *snapshot).map(|it| (it.1.clone(), it.2.clone()))
        };
        if known().is_none() {
            self.job.charge(TREE_BYTES).await?;
            let files = Files::new(Tree::open(self.chunks.clone(), snapshot), self.job.clone());
            let work_trees = Arc::new(WorkTrees::of(files.clone()));
            self.found.lock().push((snapshot.clone(), files, work_trees));
        }
        Ok(known().expect("it was just opened"))
    }
}
