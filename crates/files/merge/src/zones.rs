//! The files that `--preset code` takes whole from one side.
//!
//! A tool may trust its own record of what it built or cached, and a store's files depend on each
//! other, so two sides' files of that kind are never mixed. A *zone* is all of a work tree's ignored
//! files, or a [scratch](crate::scratch) place without the repositories in it.
//!
//! 1. A zone is the target's if the target changed it, and otherwise the source's. What the source
//!    changed then stays behind as if the caller had excluded it, so a later merge can bring it.
//! 2. `--take-source` copies what it matches, and repairs nothing around that.
//! 3. No [move](crate::moves) is undone. One that would leave a file under neither name is a conflict, and so is
//!    anything else that would split a zone.
//!
//! No rule here looks at which paths conflict, so a repeat and a merge back decide alike. Each
//! rule that repaired a special case has made new faults: see `journal/merge-zones.md`.

use std::collections::{BTreeMap, BTreeSet};

use forklog_core::Result;
use forklog_protocol::api::ConflictKind;
use futures::FutureExt;

use crate::files::Files;
use crate::git::{Git, Status};
use crate::path::{Path, is_within, parents};
use crate::row::{Outcome, Row, Rows, Side};
use crate::structure::{below_any, orphans};
use crate::table::Table;
use crate::{Ancestry, Policy, in_batches, moves};

/// Each is named by its top.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Zone {
    Ignored(Path),
    Scratch(Path),
}

/// The rows of each zone.
type Members = BTreeMap<Zone, BTreeSet<Path>>;

/// What the later passes need to know of the zones. By default all are the target's.
#[derive(Default)]
pub struct Zones {
    /// The tops of the work trees that have the source's ignored files.
    from_source: BTreeSet<Path>,
    /// The ignored paths that `--take-source` brings into the others.
    asked_for: BTreeSet<Path>,
    /// Ignored paths that end as the source has them, each the only sign that the target changed
    /// its zone. A repeat would miss that change unless the path kept its earlier ancestor.
    pub witnesses: Vec<Path>,
}

impl Zone {
    /// The one test of membership.
    async fn of(path: &[u8], is_dir: bool, git: &Git, policy: &Policy) -> Result<Option<Self>> {
        let status = git.status(path, is_dir).await?;
        let is_gits = status == Status::Internal || (status == Status::Tracked && !is_dir);
        let top = policy.scratch().and_then(|it| it.top_of(path)).filter(|_| !is_gits);
        // A scratch place that git ignores whole is among its work tree's outputs. A rule that ignores
        // only some of its files must not cut it in two, unless each stands alone, as bytecode does.
        let is_bytecode = policy.scratch().is_some_and(|it| it.is_bytecode(path));
        if let Some(top) = top
            && (status != Status::Ignored
                || !is_bytecode && git.status(top, true).await? != Status::Ignored)
            && git.repository_at(path, is_dir).await?.is_none_or(|it| it.len() < top.len())
        {
            return Ok(Some(Self::Scratch(top.to_vec())));
        }
        Ok(match status {
            Status::Ignored => Some(Self::Ignored(git.project(path).await?)),
            _ => None,
        })
    }

    fn top(&self) -> &Path {
        let (Self::Ignored(top) | Self::Scratch(top)) = self;
        top
    }
}

impl Zones {
    /// Gives every row of a zone to that zone's side.
    pub async fn decide(table: &mut Table<'_, impl Ancestry>, git: &Git) -> Result<Self> {
        let mut members = find_members(table, git).await?;
        // Where both sides took a file out of a zone, each in its own way, the zone has no change to bring.
        for path in members.values().flatten() {
            let row = row_mut(&mut table.rows, path);
            if !row.differs && row.is_conflict() {
                row.outcome = Outcome::Take(Side::Target);
            }
        }
        // The target is the side of a zone that brings nothing, although the source may have linked
        // its files anew.
        let brings_nothing = |_: &Zone, paths: &mut BTreeSet<Path>| {
            !paths.iter().any(|path| table.rows[path].is_changed_in_source())
        };
        for (_, paths) in Vec::from_iter(members.extract_if(.., brings_nothing)) {
            for path in paths {
                row_mut(&mut table.rows, &path).bound_to = Some(Side::Target);
            }
        }
        let TargetChanges { witnesses, undone } = TargetChanges::find(table, git, &members).await?;
        let row_count = table.rows.len();
        table.add(undone).await?;
        moves::add_old_names(table).await?;
        if table.rows.len() > row_count {
            let mut all = find_members(table, git).await?;
            all.retain(|zone, _| members.contains_key(zone));
            members = all;
        }

        let mut zones = Self::default();
        for (zone, paths) in members {
            match witnesses.get(&zone) {
                Some(witness) => zones.keep_targets(&zone, &paths, witness, &mut table.rows),
                None => zones.take_sources(zone, &paths, &mut table.rows),
            }
        }
        Ok(zones)
    }

    fn take_sources(&mut self, zone: Zone, paths: &BTreeSet<Path>, rows: &mut Rows) {
        for path in paths {
            let row = row_mut(rows, path);
            if !row.is_excluded {
                row.bound_to = Some(Side::Source);
            }
        }
        if let Zone::Ignored(top) = zone {
            self.from_source.insert(top);
        }
    }

    fn keep_targets(
        &mut self,
        zone: &Zone,
        paths: &BTreeSet<Path>,
        witness: &Path,
        rows: &mut Rows,
    ) {
        let (mut first_copied, mut files_left) = (None, BTreeSet::new());
        for path in paths {
            let row = row_mut(rows, path);
            if row.is_excluded {
                continue;
            }
            // The source has nothing to copy below a file of its own that stays behind.
            if row.is_asked_for() && !is_within(&files_left, path) {
                first_copied = first_copied.or(row.is_changed_in_source().then_some(path));
                row.bind(Side::Source);
                self.asked_for.extend(matches!(zone, Zone::Ignored(_)).then(|| path.clone()));
            } else {
                row.leave_behind();
                if row.stays_behind() && row.source.as_ref().is_some_and(|it| !it.is_dir()) {
                    files_left.insert(path.clone());
                }
            }
        }
        if matches!(zone, Zone::Ignored(_))
            && paths.iter().any(|path| rows[path].stays_behind())
            && let Some(row) = rows.get(witness).filter(|row| row.ends_as(Side::Source))
        {
            self.witnesses.extend(if row.differs { first_copied } else { Some(witness) }.cloned());
        }
    }

    pub fn has_source(&self) -> bool {
        !self.from_source.is_empty()
    }

    /// The side whose ignored files lie beside `path`.
    pub async fn side(&self, git: &Git, path: &[u8]) -> Result<Side> {
        let is_source = self.has_source() && self.from_source.contains(&git.project(path).await?);
        Ok(if is_source { Side::Source } else { Side::Target })
    }

    pub fn is_asked_for(&self, path: &[u8]) -> bool {
        self.asked_for.contains(path)
    }
}

/// Whether the preset would put this path in a zone.
pub async fn is_in_a_zone(path: &[u8], is_dir: bool, git: &Git, policy: &Policy) -> Result<bool> {
    Ok(Zone::of(path, is_dir, git, policy).await?.is_some())
}

/// A directory that holds rows of something else, such as a repository, merges as any path does.
async fn find_members(table: &mut Table<'_, impl Ancestry>, git: &Git) -> Result<Members> {
    let (rows, policy) = (Vec::from_iter(&table.rows), table.policy);
    let zones =
        in_batches(&rows, |(path, row)| Zone::of(path, row.is_dir_on_a_side(), git, policy))
            .await?;
    let (mut members, mut mixed) = (Members::new(), BTreeSet::new());
    for ((path, row), zone) in table.rows.iter_mut().zip(zones).rev() {
        row.is_scratch = matches!(zone, Some(Zone::Scratch(_)));
        match zone.filter(|_| !mixed.contains(&path[..])) {
            Some(zone) => _ = members.entry(zone).or_default().insert(path.clone()),
            None if row.source.is_none() && row.target.is_none() => {}
            None => mixed.extend(parents(path).next()),
        }
    }
    Ok(members)
}

/// What the target did in the zones that the source changed.
#[derive(Default)]
struct TargetChanges {
    /// One path that it changed, for each zone that has any.
    witnesses: BTreeMap<Zone, Path>,
    /// The changes that `--take-source` is about to undo.
    undone: BTreeSet<Path>,
}

impl TargetChanges {
    async fn find(
        table: &mut Table<'_, impl Ancestry>,
        git: &Git,
        members: &Members,
    ) -> Result<Self> {
        // Two builds mostly write the same files, so the rows often show that the target changed a
        // zone. Its own changes are listed only for the other zones, and for those that are asked for.
        let (mut found, mut to_list) = (Self::default(), BTreeMap::new());
        for (zone, paths) in members {
            let rows = paths.iter().map(|path| (path, &table.rows[path]));
            let mut suspects =
                Vec::from_iter(rows.filter(|(_, row)| row.outcome != Outcome::Take(Side::Source)));
            // The best witness still differs from the source's after the merge.
            suspects.sort_by_key(|(_, row)| (row.is_asked_for(), !row.differs));
            for (path, _) in suspects {
                if table.has_target_changed(path).await? {
                    found.witnesses.insert(zone.clone(), path.clone());
                    break;
                }
            }
            if !found.witnesses.contains_key(zone)
                || paths.iter().any(|path| table.rows[path].is_asked_for())
            {
                to_list.insert(zone, paths);
            }
        }
        for (path, is_dir) in list_changes(table, git, &to_list).await? {
            let zone = Zone::of(&path, is_dir, git, table.policy).await?;
            let Some(zone) = zone.filter(|it| to_list.contains_key(it)) else { continue };
            let is_undone = table.policy.winner(&path, is_dir) == Some(Side::Source);
            let is_better = |old: &Path| !is_undone && found.undone.contains(old);
            if found.witnesses.get(&zone).is_none_or(is_better)
                && table.has_target_changed(&path).await?
            {
                found.witnesses.insert(zone, path.clone());
            }
            found.undone.extend(is_undone.then_some(path));
        }
        Ok(found)
    }
}

/// The target's changes in these zones, and the directories on the way to them.
async fn list_changes(
    table: &mut Table<'_, impl Ancestry>,
    git: &Git,
    zones: &BTreeMap<&Zone, &BTreeSet<Path>>,
) -> Result<BTreeMap<Path, bool>> {
    if zones.is_empty() {
        return Ok(BTreeMap::new());
    }
    let mut ancestors = table.usual_ancestors().to_vec();
    for tree in zones.values().copied().flatten().flat_map(|it| table.rows[it].ancestors.iter()) {
        if !ancestors.iter().any(|it| Files::ptr_eq(it, tree)) {
            ancestors.push(tree.clone());
        }
    }
    let tops = &BTreeSet::from_iter(zones.keys().map(|zone| zone.top().clone()));
    let above = &BTreeSet::from_iter(tops.iter().flat_map(|top| parents(top).chain([&top[..]])));
    let policy = table.policy;
    let is_wanted = |path: Path, is_dir: bool| {
        let answer = async move {
            if is_dir && above.contains(&path[..]) {
                return Ok(true);
            } else if !is_within(tops, &path) {
                return Ok(false);
            }
            Ok(match Zone::of(&path, is_dir, git, policy).await? {
                Some(zone) => zones.contains_key(&zone),
                None => is_dir && git.status(&path, true).await? != Status::Internal,
            })
        };
        answer.boxed()
    };
    table.target_changes_where(&ancestors, is_wanted).await
}

/// Makes a conflict that the caller may settle either way, even inside a zone.
pub fn contest(path: &[u8], row: &mut Row, conflict: Outcome, policy: &Policy) {
    (row.outcome, row.rule) = (conflict, None);
    (row.bound_to, row.is_left_behind) = (None, false);
    row.winner = policy.preferred(path, row.is_dir_on_a_side());
}

/// A zone's file keeps the directories above it although the other side removed them, as an ignored
/// file does after `git merge`. Only the caller's globs can settle it if a file is in the way.
/// The same goes for bytecode, since Python would take the kept directory for the removed package.
pub fn keep_directories(rows: &mut Rows, policy: &Policy) {
    let is_file_kept =
        |row: &Row| row.winner == Some(Side::Target) && row.result().is_some_and(|it| !it.is_dir());
    let displaced = below_any(rows, is_file_kept);
    let orphans = orphans(rows).into_iter().map(|path| (path.clone(), displaced.contains(path)));
    for (path, is_displaced) in Vec::from_iter(orphans) {
        let row = row_mut(rows, &path);
        let is_bytecode =
            row.is_scratch && policy.scratch().is_some_and(|it| it.is_bytecode(&path));
        let is_dropped = is_displaced || is_bytecode && row.winner == Some(Side::Target);
        if is_bytecode
            && !row.is_dir_on_a_side()
            && !row.is_excluded
            && policy.preferred(&path, row.is_dir_on_a_side()).is_none()
        {
            row.outcome = Outcome::conflict(ConflictKind::AddDeleteDirectory);
            continue;
        }
        match row.bound_to.filter(|_| row.rule.is_none()) {
            Some(Side::Target) if row.is_asked_for() => row.bind(Side::Source),
            Some(Side::Source) if is_dropped => row.leave_behind(),
            Some(side) => row.award(side),
            None => {}
        }
    }
}

/// The paths at which a later pass has split a zone. A directory may come back for the sake of a
/// file that is no part of the zone.
pub fn split(rows: &Rows) -> impl Iterator<Item = &Path> {
    let has_strayed = |row: &Row| {
        row.bound_to.is_some_and(|side| !row.ends_as(side))
            && !row.result().is_some_and(|it| it.is_dir())
    };
    rows.iter().filter(move |(_, row)| has_strayed(row)).map(|(path, _)| path)
}

pub fn row_mut<'a>(rows: &'a mut Rows, path: &[u8]) -> &'a mut Row {
    rows.get_mut(path).expect("zones are made of rows")
}
