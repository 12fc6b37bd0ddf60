//! Three-way merges by path. `docs/merge-rules.md` has the rules as users see them.
//!
//! A merge is a table with one row for each path that may change, and passes over that table:
//!
//! 1. `table` finds the rows, and `verdict` decides each by itself, strictly.
//! 2. `git` decides the insides of repositories, and `zones`, `lines`, `moves`, `stores`, `removals`,
//!    `resolve` and `databases` apply the policy.
//! 3. `structure` makes sure that every path lies in a directory. A zone or a database that has been
//!    split by then is a conflict.
//! 4. `dates` chooses the files' times.
//! 5. `inodes` gathers paths into inodes, and `write` turns those into edits of the target.
//!
//! Until the last step there are only paths, so no result can hold a cycle or a lost directory.

mod ancestors;
mod batches;
mod changes;
mod databases;
mod dates;
mod exclusion;
mod file;
mod files;
mod git;
mod globs;
mod inodes;
mod left_behind;
mod lineage;
mod lines;
mod moves;
pub mod path;
mod policy;
mod read_set;
mod removals;
mod resolve;
mod row;
mod scratch;
mod stamp;
mod stores;
mod structure;
mod table;
mod typed_globs;
mod verdict;
mod write;
mod zones;

use std::collections::BTreeSet;
use std::sync::Arc;

use forklog_core::{Reservation, Result, SessionId, Snapshot};
use forklog_protocol::api::{Conflict, Decision, FilePath, Rule};
use forklog_tree::{Chunks, Tree};
use futures::future::BoxFuture;

pub use ancestors::{
    Graph, Link, is_ancestor_behind_exclusions, is_only_forked_from, last_links_among,
    newest_common_ancestors,
};
pub use dates::ChosenTimes;
pub use exclusion::Exclusion;
pub use file::File;
pub use git::{Record, Records, Staged, Status, WorkTrees};
pub use left_behind::LeftBehind;
pub use lineage::{Ancestry, State};
pub use lines::merge_lines;
pub use policy::Policy;
pub use row::Side;
pub use stamp::{choose_stamp, newest_time};
pub use write::Rewrite;

use crate::batches::in_batches;
use crate::databases::Databases;
use crate::dates::Dates;
use crate::files::Files;
use crate::git::Git;
use crate::lineage::Lineage;
use crate::path::Path;
use crate::removals::Unproven;
use crate::row::{Outcome, Row, Rows};
use crate::table::Table;
use crate::zones::Zones;

pub struct Inputs<'a, A> {
    pub chunks: &'a Chunks,
    /// Is charged for all that the plan holds, and for its edits.
    pub job: &'a Arc<Reservation>,
    pub source: &'a State,
    pub target: &'a State,
    /// What both sessions were created from.
    pub base: &'a Snapshot,
    pub ancestry: &'a A,
    pub policy: &'a Policy,
    /// Names the git refs that keep the source's commits.
    pub source_session: SessionId,
    /// False if the target is about to move, so that the plan can follow it.
    pub may_fast_forward: bool,
}

pub struct Plan {
    pub action: Action,
    pub decided: Vec<Decision>,
    /// The merge must record it, so that what stays behind counts as excluded.
    pub left_behind: LeftBehind,
    pub chosen_times: Option<ChosenTimes>,
    /// Set if the plan may outlast a move of the target.
    basis: Option<Basis>,
}

/// What a plan was made against, where every path had the same ancestors.
struct Basis {
    target: Snapshot,
    ancestors: Vec<State>,
}

pub enum Action {
    Refuse(Vec<Conflict>),
    /// The target has all of the source's history already.
    Nothing,
    /// The target becomes the source, times and all.
    FastForward,
    Rewrite(Box<Rewrite>),
}

impl Plan {
    fn new(action: Action, decided: Vec<Decision>) -> Self {
        Self {
            action,
            decided,
            left_behind: LeftBehind::default(),
            chosen_times: None,
            basis: None,
        }
    }

    /// The plan for a later state of its target, if the records since then changed nothing that it
    /// read. That is the plan that would be made anew, at a small part of the cost.
    pub async fn follow(self, target: &State, ancestry: &impl Ancestry) -> Result<Option<Self>> {
        let (Action::Rewrite(rewrite), Some(basis)) = (self.action, &self.basis) else {
            return Ok(None);
        };
        let (old, new) = (&basis.target, &target.snapshot);
        let Some(records) = new.tail.strip_prefix(&old.tail[..]).filter(|_| old.root == new.root)
        else {
            return Ok(None);
        };
        let mut met = BTreeSet::new();
        if ancestry.ancestors(&BTreeSet::new(), &mut met).await? != basis.ancestors
            || !met.is_empty()
        {
            return Ok(None);
        }
        let rewrite = rewrite.after(records).await?;
        Ok(rewrite.map(|it| Self { action: Action::Rewrite(Box::new(it)), basis: None, ..self }))
    }

    /// Whether there are records that it could [follow](Self::follow).
    pub fn may_follow(&self) -> bool {
        self.basis.is_some()
            && matches!(&self.action, Action::Rewrite(it) if !it.has_read_everything())
    }

    /// Whether some change of the source was left out, and so must keep its earlier ancestor.
    pub fn excludes(&self) -> bool {
        self.decided.iter().any(|decision| decision.rule == Rule::Exclude)
            || !self.left_behind.witnesses.is_empty()
            || self.left_behind.has_unproven_removals
    }
}

/// Works out a merge. It writes nothing, and the same inputs always give the same plan.
pub fn plan(inputs: Inputs<'_, impl Ancestry>) -> BoxFuture<'_, Result<Plan>> {
    Box::pin(async move { run_passes(&inputs).await })
}

async fn run_passes(inputs: &Inputs<'_, impl Ancestry>) -> Result<Plan> {
    let Inputs { chunks, job, source, target, ancestry, policy, source_session, .. } = *inputs;
    let fast_forward = Plan::new(Action::FastForward, Vec::new());
    let lineage = Lineage::new(chunks, job, ancestry).await?;
    let [source_tree, target_tree] =
        [source, target].map(|state| Tree::open(chunks.clone(), &state.snapshot));
    let (source_is_ancestor, target_is_ancestor) = futures::try_join!(
        lineage.ends_at(source, &source_tree),
        lineage.ends_at(target, &target_tree)
    )?;
    if source_is_ancestor
        && !lineage.has_exclusions()
        && ancestry.is_source_at(&lineage.usual_states()[0]).await?
    {
        return Ok(Plan::new(Action::Nothing, Vec::new()));
    }
    let target_is_ancestor = target_is_ancestor && inputs.may_fast_forward;
    let is_plain = policy.exclusion().is_empty() && !policy.is_for_code();
    if target_is_ancestor && !lineage.has_exclusions() && is_plain {
        return Ok(fast_forward);
    }

    let basis =
        Basis { target: target.snapshot.clone(), ancestors: lineage.usual_states().to_vec() };
    let basis = Some(basis).filter(|_| !lineage.has_exclusions());
    let [source, target] = [source_tree, target_tree].map(|tree| Files::new(tree, job.clone()));
    let mut table = Table::new(source, target, lineage, policy);
    let mut git = Git::new(&table.sides);
    futures::try_join!(git.read_ahead(), table.add_changes())?;
    git.find_repositories(&table).await?;
    git.compare_indexes(&mut table).await?;
    let base = Tree::open(chunks.clone(), inputs.base);
    if policy.is_for_code() {
        git.leave_locks(&mut table.rows).await?;
    }
    let ends_as_source = |row: &Row| row.rule.is_none() && row.ends_as(Side::Source);
    if target_is_ancestor
        && table.rows.values().all(ends_as_source)
        && Box::pin(removals::unproven(&table, &git)).await?.is_empty()
        && Box::pin(split_paths(&table.rows, &git)).await?.is_empty()
        && !(policy.is_for_code() && git.is_in_mid_command(&table).await?)
    {
        let left_behind = LeftBehind::new(&table, &git, &[], Unproven::default(), &base).await?;
        return Ok(Plan { left_behind, ..fast_forward });
    }

    let mut refused = Vec::new();
    if policy.is_for_code() {
        refused = git.merge_repositories(&mut table, source_session).await?;
    }
    let zones = Box::pin(apply_policy(&mut table, &git, job)).await?;
    refused.extend(git.hidden_edits(&mut table).await?);
    if policy.is_for_code() {
        refused.extend(Box::pin(git.pruned_objects(&mut table)).await?);
    }
    structure::attach_orphans(&mut table.rows);
    if policy.is_for_code() {
        refused.extend(git.restore_removed(&mut table).await?);
        refused.extend(git.dropped_objects(&table).await?);
    }
    structure::list_additions_below_conflicts(&mut table.rows);
    refused.extend(Box::pin(split_paths(&table.rows, &git)).await?);
    resolve::refuse(&mut table.rows, &refused);

    let (conflicts, decided) = report(&table.rows);
    if !conflicts.is_empty() {
        return Ok(Plan::new(Action::Refuse(conflicts), decided));
    }
    let unproven = Box::pin(removals::unproven_in_target(&table, &git)).await?;
    let left_behind = LeftBehind::new(&table, &git, &zones.witnesses, unproven, &base).await?;
    let base = Files::new(base, job.clone());
    let dates = Dates::choose(&mut table, &git, &zones, &base).await?;
    let chosen_times = dates.chosen.clone();
    let ancestor = table.usual_states()[0].snapshot.clone();
    let rewrite = Rewrite::new(&table.sides.target, table.rows, dates, ancestor).await?;
    Ok(Plan {
        action: Action::Rewrite(Box::new(rewrite)),
        decided,
        left_behind,
        chosen_times,
        basis,
    })
}

/// A database is smaller than a zone, so it follows the zone that holds it, and only the caller's
/// glob parts it from that.
async fn apply_policy(
    table: &mut Table<'_, impl Ancestry>,
    git: &Git,
    job: &Reservation,
) -> Result<Zones> {
    let (policy, mut zones) = (table.policy, Zones::default());
    Databases::among(&table.rows, git).await?.share_globs(&mut table.rows, policy);
    if policy.is_for_code() {
        zones = Zones::decide(table, git).await?;
    }
    // The passes that refuse come later, or a change of one side alone would merge by line after all.
    if policy.merges_lines() {
        lines::merge_texts(&mut table.rows, git, policy, job).await?;
    }
    if policy.is_for_code() {
        Box::pin(moves::refuse_lost(table, git)).await?;
        Box::pin(stores::refuse_partly_ignored(table, git, &zones)).await?;
    }
    Box::pin(removals::refuse_unproven(table, git)).await?;
    Box::pin(removals::bring_what_is_asked_for(table, git)).await?;
    resolve::prefer_sides(&mut table.rows);
    if policy.is_for_code() {
        zones::keep_directories(&mut table.rows, policy);
    }
    Databases::among(&table.rows, git).await?.settle(&mut table.rows, policy);
    Ok(zones)
}

/// The paths at which a zone or a database is split. It reads only the rows as they will be
/// written, so it must come after every pass that changes one.
async fn split_paths(rows: &Rows, git: &Git) -> Result<Vec<Path>> {
    let mut paths = Databases::among(rows, git).await?.mixed(rows);
    paths.extend(zones::split(rows).cloned());
    Ok(paths)
}

fn report(rows: &Rows) -> (Vec<Conflict>, Vec<Decision>) {
    let (mut conflicts, mut decided) = (Vec::new(), Vec::new());
    for (name, row) in rows {
        let path = || FilePath::new(if name.is_empty() { b"." } else { name });
        if let Outcome::Conflict(clash) = &row.outcome {
            let names = |side| {
                let listed = clash.renames.iter().flat_map(|it| it.listed(side, name));
                listed.map(|name| FilePath::new(name)).collect()
            };
            conflicts.push(Conflict {
                path: path(),
                kind: clash.kind,
                renamed_in_source: names(Side::Source),
                renamed_in_target: names(Side::Target),
            });
        } else if let Some(rule) = row.rule {
            decided.push(Decision { path: path(), rule });
        }
    }
    (conflicts, decided)
}
