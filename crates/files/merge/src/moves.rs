//! Moves into a [zone](crate::zones) that comes from the other side. The old name would go and the new
//! one would not come, so such a move is a conflict.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::Arc;

use forklog_core::Result;
use forklog_protocol::api::ConflictKind;
use forklog_tree::Ino;

use crate::changes::all_below;
use crate::git::{Git, Status};
use crate::path::{Path, last_name, parents};
use crate::row::{Clash, Outcome, Renames, Row, Rows, Side};
use crate::scratch::is_system_directory;
use crate::table::Table;
use crate::zones::{contest, row_mut};
use crate::{Ancestry, Policy, in_batches, stores};

/// The zones' rows must have been given to their sides.
pub async fn refuse_lost(table: &mut Table<'_, impl Ancestry>, git: &Git) -> Result<()> {
    for mover in Side::BOTH {
        let mut old_names = refuse_lost_moves(&mut table.rows, mover, table.policy);
        if mover == Side::Source {
            old_names.extend(refuse_namesakes(table, git).await?);
        }
        refuse_successors(table, mover, &old_names).await?;
        stores::refuse_beside_moves(table, git, mover, &old_names).await?;
    }
    Ok(())
}

/// The file that `side` has here, if the path is a new name of it.
pub fn arrival(row: &Row, side: Side) -> Option<Ino> {
    let file = row.version(side).as_ref().filter(|it| row.differs && !it.is_dir())?;
    (!row.ancestor_inos.contains(&file.ino)).then_some(file.ino)
}

/// Adds rows for the old names of the files that the target moved to where `--take-source` replaces
/// them. The source may have left those paths alone, and yet they may conflict.
pub async fn add_old_names(table: &mut Table<'_, impl Ancestry>) -> Result<()> {
    let replaced = table.rows.values().filter(|row| row.is_asked_for());
    let inos = Vec::from_iter(replaced.filter_map(|row| arrival(row, Side::Target)));
    let mut names = BTreeSet::new();
    // Only an ancestor has the inode, if the source has written the same file anew.
    for tree in table.usual_ancestors().iter().chain([&table.sides.source]) {
        names.extend(in_batches(&inos, |ino| tree.paths_of(*ino)).await?.into_iter().flatten());
    }
    table.add(names).await
}

/// Makes a conflict of each old name of a file that both sides have, if `mover` moved it to a place
/// in a zone that comes from the other side. A new file of its kind under the old name is an edit
/// that kept a backup, and no move. It returns those old names.
fn refuse_lost_moves(rows: &mut Rows, mover: Side, policy: &Policy) -> Vec<Path> {
    let mut new_names = HashMap::<Ino, Vec<Path>>::new();
    for (path, row) in rows.iter().filter(|(_, row)| row.bound_to == Some(mover.other())) {
        if let Some(ino) = arrival(row, mover) {
            new_names.entry(ino).or_default().push(path.clone());
        }
    }
    for kept in rows.values().filter_map(Row::result) {
        new_names.remove(&kept.ino);
    }
    let renames = |(ino, names)| match mover {
        Side::Source => (ino, Arc::new(Renames::new(names, Vec::new()))),
        Side::Target => (ino, Arc::new(Renames::new(Vec::new(), names))),
    };
    let lost = HashMap::<Ino, _>::from_iter(new_names.into_iter().map(renames));

    let mut old_names = Vec::new();
    for (path, row) in rows.iter_mut().filter(|(_, row)| row.outcome == Outcome::Take(mover)) {
        let Some(old) = row.version(mover.other()).as_ref().filter(|_| !row.is_excluded) else {
            continue;
        };
        if row.result().is_some_and(|new| new.inode.kind == old.inode.kind) {
            continue;
        }
        // The other side may have written the same file anew, so only an ancestor has the inode.
        let moved = lost.get(&old.ino).or(row.ancestor_inos.iter().find_map(|ino| lost.get(ino)));
        if let Some(renames) = moved.cloned() {
            let clash = Clash { kind: ConflictKind::RenameEdit, renames: Some(renames) };
            contest(path, row, Outcome::Conflict(clash), policy);
            old_names.push(path.clone());
        }
    }
    old_names
}

/// `sed -i` and most editors give a file a new inode, and so does a copy. If the source then moved it,
/// only its last name is left to show that. This makes a conflict of each removal whose name a new
/// file that stays behind has, and returns those paths.
async fn refuse_namesakes(table: &mut Table<'_, impl Ancestry>, git: &Git) -> Result<Vec<Path>> {
    let rows = &table.rows;
    let is_removal = |row: &Row| {
        row.outcome == Outcome::Take(Side::Source)
            && row.bound_to.is_none()
            && row.drops_targets_file()
    };
    let mut removed = Vec::from_iter(rows.iter().filter(|(_, row)| is_removal(row)));
    if removed.is_empty() {
        return Ok(Vec::new());
    }
    let kept = HashSet::<Ino>::from_iter(rows.values().filter_map(Row::result).map(|it| it.ino));
    removed.retain(|(_, row)| {
        let own = row.target.iter().map(|it| &it.ino);
        !own.chain(&row.ancestor_inos).any(|ino| kept.contains(ino))
    });
    let names = HashSet::<&[u8]>::from_iter(removed.iter().map(|(path, _)| last_name(path)));
    let namesakes = rows.iter().filter(|(path, _)| names.contains(last_name(path)));
    let namesakes =
        namesakes.filter_map(|(path, row)| Some((path, row, arrival(row, Side::Source)?)));
    let (come, mut left): (Vec<_>, Vec<_>) =
        namesakes.partition(|(_, row, _)| row.changes_target());
    left.retain(|(_, row, ino)| row.stays_behind() && !kept.contains(ino));
    let come = come.iter().filter(|(_, row, _)| row.bound_to.is_none() && row.target.is_none());
    let come = HashSet::<&[u8]>::from_iter(come.map(|(path, ..)| last_name(path)));

    // Tools repeat the names of sources in the packages that they unpack, beside names of their own.
    let mut with_other_names = HashSet::new();
    for (path, row) in rows.iter().filter(|_| !left.is_empty()) {
        if row.stays_behind() && !row.is_dir_on_a_side() && !names.contains(last_name(path)) {
            parents(path).find(|dir| !with_other_names.insert(*dir));
        }
    }
    let may_have_moved = async |&(path, row, ino): &(&Path, &Row, Ino)| {
        if is_known(row, ino).await? {
            return Ok(false);
        }
        let mut new_dirs = Vec::new();
        for dir in Vec::from_iter(parents(path).take_while(|it| rows[*it].is_left_behind)) {
            match &rows[dir].source {
                Some(found) if !is_known(row, found.ino).await? => new_dirs.push(dir),
                _ => break,
            }
        }
        let is_shared = |dir| is_system_directory(dir) || !rows[dir].is_left_behind;
        let is_unpacked = match new_dirs[..] {
            [] => false,
            [dir] if parents(dir).next().is_some_and(is_shared) => false,
            [.., top] => with_other_names.contains(top),
        };
        // They also do so in what they build of a file that has come under a new name.
        let is_built = !row.ancestor_inos.is_empty() || come.contains(last_name(path));
        Ok(!is_unpacked && (!is_built || parents(path).any(is_system_directory)))
    };
    let mut new_names = HashMap::<&[u8], Vec<Path>>::new();
    for ((path, ..), _) in
        left.iter().zip(in_batches(&left, may_have_moved).await?).filter(|it| it.1)
    {
        new_names.entry(last_name(path)).or_default().push(path.to_vec());
    }
    let renames = |(name, paths)| (name, Arc::new(Renames::new(paths, Vec::new())));
    let moved = HashMap::<&[u8], _>::from_iter(new_names.into_iter().map(renames));

    let mut found = Vec::new();
    for (path, _) in removed {
        if let Some(renames) = moved.get(last_name(path))
            && git.status(path, false).await? != Status::Internal
        {
            found.push((path.clone(), renames.clone()));
        }
    }
    for (path, renames) in &found {
        let clash = Clash { kind: ConflictKind::RenameEdit, renames: Some(renames.clone()) };
        contest(path, row_mut(&mut table.rows, path), Outcome::Conflict(clash), table.policy);
    }
    Ok(found.into_iter().map(|(path, _)| path).collect())
}

/// Whether one of the row's ancestors has the inode anywhere.
async fn is_known(row: &Row, ino: Ino) -> Result<bool> {
    for ancestor in row.ancestors.iter() {
        if !ancestor.paths_of(ino).await?.is_empty() {
            return Ok(true);
        }
    }
    Ok(false)
}

/// If `mover` moved a whole directory with such files and made a new one in its place, all that it
/// put there conflicts too. Otherwise a glob that kept the old files would mix the two directories.
async fn refuse_successors(
    table: &mut Table<'_, impl Ancestry>,
    mover: Side,
    old_names: &[Path],
) -> Result<()> {
    let dir = |row: &Row, side| Some(row.version(side).as_ref().filter(|it| it.is_dir())?.ino);
    let in_zones = table.rows.values().filter(|row| row.bound_to == Some(mover.other()));
    let moved = HashSet::<Ino>::from_iter(in_zones.filter_map(|row| dir(row, mover)));
    let mut successors = Vec::new();
    for path in BTreeSet::from_iter(old_names.iter().flat_map(|it| parents(it))) {
        let row = &table.rows[path];
        if let (Some(new), Some(old)) = (dir(row, mover), dir(row, mover.other()))
            && new != old
            && moved.contains(&old)
        {
            successors.push((path.to_vec(), new));
        }
    }
    let (files, policy) = (table.sides.of(mover), table.policy);
    let paths = all_below(files, successors, &mut HashSet::new(), policy.exclusion()).await?;
    table.add(paths.iter().cloned().collect()).await?;
    for path in paths {
        let row = row_mut(&mut table.rows, &path);
        if row.differs && !row.is_excluded && row.outcome == Outcome::Take(mover) {
            contest(&path, row, Outcome::conflict(ConflictKind::RenameEdit), policy);
        }
    }
    Ok(())
}
