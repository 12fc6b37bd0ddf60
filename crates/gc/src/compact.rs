//! Folding tails that keep given-up states alive.
//!
//! A record's recipe reaches every state between its root and itself. Once those are trimmed or
//! deleted, a large file that a small edit removed is still there, until the tail is folded.

use std::collections::{BTreeMap, BTreeSet};

use forklog_core::{ChunkRef, Result, Snapshot, UploadId};
use forklog_ledger::history::{Recipe, Record};
use forklog_ledger::{Reader, Writer, begin, begin_on, uploads};
use forklog_protocol::api::Point;
use forklog_tree::{PackWriter, Tree};
use futures::{StreamExt, TryStreamExt, stream};

use crate::{Collector, Plan};

const FOLDS_AT_ONCE: usize = 32;

/// A root, and the last record of the tail on it.
type State = (ChunkRef, Option<Point>);

/// The states of a plan that are worth a root of their own.
pub struct Compaction<'a> {
    plan: &'a Plan,
    folds: BTreeMap<State, &'a Recipe>,
}

impl<'a> Compaction<'a> {
    /// `None` if every kept record follows on from a state that is kept too.
    pub fn of(plan: &'a Plan) -> Option<Self> {
        let family = plan.inventory.id;
        let state = |recipe: &Recipe| (recipe.root, recipe.points(family).last());
        let base = plan.inventory.family.as_ref()?.base_root;
        let kept: BTreeSet<_> = plan.recipes().map(state).chain([(base, None)]).collect();
        let follows_a_gap = |recipe: &&Recipe| match Vec::from_iter(recipe.points(family))[..] {
            [] => false,
            [_] => !kept.contains(&(recipe.root, None)),
            [.., before, _] => !kept.contains(&(recipe.root, Some(before))),
        };
        let recipes = plan.kept_records().map(|(_, record)| &record.recipe).filter(follows_a_gap);
        let folds: BTreeMap<_, _> = recipes.map(|recipe| (state(recipe), recipe)).collect();
        (!folds.is_empty()).then_some(Self { plan, folds })
    }

    /// Stores the new roots under `upload`, moves records onto them, and closes the upload. Its
    /// inputs are safe because it is part of a pass, and no other pass can condemn them meanwhile.
    pub async fn run(self, collector: &Collector, upload: UploadId) -> Result<()> {
        let (family, edits) = (self.plan.inventory.id, self.plan.edits()?);
        let writer = PackWriter::new(collector.chunks.clone(), upload);
        let folds = Vec::from_iter(self.folds.into_iter().map(|(state, recipe)| {
            let tail = recipe.points(family).map(|point| edits[&point].clone()).collect();
            let tree = Tree::open(collector.chunks.clone(), &Snapshot { root: recipe.root, tail });
            let writer = &writer;
            async move { tree.fold(writer).await.map(|root| (state, root)) }
        }));
        let roots: BTreeMap<_, _> =
            stream::iter(folds).buffer_unordered(FOLDS_AT_ONCE).try_collect().await?;
        writer.flush().await?;

        for (point, old) in self.plan.kept_records() {
            let tail = Vec::from_iter(old.recipe.points(family));
            let folded_at = |at: usize| Some((at, *roots.get(&(old.recipe.root, Some(tail[at])))?));
            let Some((at, root)) = (0..tail.len()).rev().find_map(folded_at) else { continue };
            let mut recipe = Recipe::of_root(root);
            tail[at + 1..].iter().try_for_each(|point| recipe.push(*point, edits[point]))?;
            let mut txn = begin_on(&collector.shard, point.session).await?;
            if txn.row::<Record>(point).await?.as_ref() == Some(old) {
                txn.set(point, &Record { recipe, ..old.clone() });
                drop(txn.stage_unsent()?);
            }
        }
        let mut txn = begin(&collector.shard, family).await?;
        uploads::close(&mut txn, upload).await?;
        txn.commit().await
    }
}
