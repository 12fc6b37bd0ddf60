//! Merges the insides of git repositories, so that they stay valid and lose no commit.
//!
//! Objects only add up. Refs merge by name, whether they are loose or packed. `HEAD`, the index and
//! a command that has stopped halfway describe one checkout, so they come from one side.

mod index;
mod refs;
mod sides;
mod work_trees;

use std::sync::Arc;

use forklog_core::{Result, SessionId, Timestamp};
use forklog_protocol::api::Rule;
use forklog_tree::{Inode, Kind};

use self::refs::{HEAD, PACKED_REFS, Refs, is_hash, is_of_checkout};
use self::sides::Sides;
pub use self::work_trees::{Status, WorkTrees};
use crate::Ancestry;
use crate::file::File;
use crate::inodes::UNNUMBERED;
use crate::path::{Path, below, join, parents, split};
use crate::row::{Outcome, Row, Side};
use crate::table::Table;

/// Holds the commits that would otherwise lose their last name.
const SAVED: &[u8] = b"refs/merged";

pub async fn merge_repositories(
    table: &mut Table<'_, impl Ancestry>,
    source: SessionId,
) -> Result<()> {
    let is_dir_on_both =
        |row: &Row| [&row.source, &row.target].into_iter().all(crate::file::is_dir);
    let dirs = table.rows.iter().filter(|(path, row)| is_dir_on_both(row) && may_be_git_dir(path));
    let dirs: Vec<Path> = dirs.map(|(path, _)| path.clone()).collect();
    // A submodule's repository lies inside its parent's, and must be decided first.
    for dir in dirs.iter().rev() {
        if !table.rows[dir].is_excluded {
            Repository { table, dir }.merge(source).await?;
        }
    }
    Ok(())
}

/// Whether it may be one of the files that only ever add up.
pub fn may_be_object(path: &[u8]) -> bool {
    let holds_objects = |name: &[u8]| name == b"objects" || name == b"reftable";
    parents(path).filter_map(split).any(|(dir, name)| holds_objects(name) && may_be_git_dir(dir))
}

fn may_be_git_dir(path: &[u8]) -> bool {
    let is_dot_git = |path: &[u8]| split(path).is_some_and(|(_, name)| name == b".git");
    let holds_modules = |dir| split(dir).is_some_and(|(up, it)| it == b"modules" && is_dot_git(up));
    is_dot_git(path) || parents(path).any(holds_modules)
}

/// Whether the caller's own policy has left it alone.
fn is_undecided(row: &Row) -> bool {
    row.rule.is_none() && !row.is_excluded
}

fn new_file(kind: Kind) -> File {
    let mode = if kind == Kind::Directory { 0o755 } else { 0o644 };
    File::empty(UNNUMBERED, Inode::new(kind, mode, Timestamp::default()))
}

fn ref_file(value: &[u8]) -> File {
    new_file(Kind::File).with_bytes(&[value, b"\n"].concat().into())
}

struct Repository<'t, 'a, A> {
    table: &'t mut Table<'a, A>,
    dir: &'t [u8],
}

impl<A: Ancestry> Repository<'_, '_, A> {
    async fn merge(&mut self, source_session: SessionId) -> Result<()> {
        let source = Refs::read(&self.table.sides.source, self.dir).await?;
        let target = Refs::read(&self.table.sides.target, self.dir).await?;
        if source.values.is_empty() || target.values.is_empty() {
            return Ok(());
        }
        self.keep_objects();
        let mut ancestors = Vec::new();
        for tree in self.table.rows[self.dir].ancestors.iter() {
            ancestors.push(Refs::read(tree, self.dir).await?);
        }
        let sides = Sides { source, target, ancestors };
        let leader = sides.leader();
        if sides.has_moved(&sides.source) || sides.has_moved(&sides.target) {
            self.table.add([HEAD, b"index"].map(|name| join(self.dir, name)).into()).await?;
            self.undecided(|name, _| is_of_checkout(name)).for_each(|it| it.overrule(leader));
        }
        self.merge_refs(sides, source_session).await?;
        self.undecided(|_, row| row.is_conflict()).for_each(|row| row.award(leader));
        Ok(())
    }

    /// The refs start as the target's, and each of the source's changes is then made by name.
    async fn merge_refs(&mut self, mut sides: Sides, source_session: SessionId) -> Result<()> {
        let holds_refs = |name: &[u8]| name == PACKED_REFS || name.starts_with(b"refs/");
        let is_kept = |name: &[u8], row: &Row| holds_refs(name) && row.rule == Some(Rule::Lines);
        for (_, row) in self.rows().filter(|(name, row)| is_kept(name, row)) {
            row.rule = None;
        }
        self.undecided(|name, _| holds_refs(name))
            .for_each(|row| row.outcome = Outcome::Take(Side::Target));

        let (leader, packed_count) = (sides.leader(), sides.target.packed.len());
        let mut refused = Vec::new();
        for (name, value) in sides.changes_of_source() {
            let is_merged = match &value {
                _ if name == HEAD => leader == Side::Source,
                _ if sides.has_changed(&sides.target, &name) => false,
                // The target's index would no longer describe the commit that is checked out.
                _ if leader == Side::Target && sides.target.branch() == Some(&name) => false,
                Some(_) if sides.target.has_packed_in_the_way_of(&name) => false,
                Some(value) => self.write(&name, ref_file(value)).await?,
                None => self.remove(&name, &mut sides.target).await?,
            };
            // A ref's log goes with it. For the stash, the log is the list of stashes.
            let log = join(self.dir, &join(b"logs", &name));
            let log = self.table.rows.get_mut(&log).filter(|row| is_undecided(row));
            log.into_iter()
                .for_each(|it| it.overrule(if is_merged { Side::Source } else { Side::Target }));
            match (is_merged, value) {
                (true, Some(value)) => drop(sides.target.values.insert(name, value)),
                (true, None) => drop(sides.target.values.remove(&name)),
                (false, value) => refused.push((name, value)),
            }
        }
        for (name, value) in refused {
            let rule = *self.row(&name).await?.rule.get_or_insert(Rule::KeepTarget);
            if let Some(hash) = value.filter(|it| rule == Rule::KeepTarget && is_hash(it)) {
                self.save(&name, &hash, source_session, &sides.target).await?;
            }
        }
        if sides.target.packed.len() < packed_count {
            self.write(PACKED_REFS, new_file(Kind::File).with_bytes(&sides.target.repacked()))
                .await?;
        }
        Ok(())
    }

    /// What either side has stays, since a commit of the other may need it. So do the directories
    /// of reflogs, which git removes whenever they are empty.
    fn keep_objects(&mut self) {
        let stays = |name: &[u8], row: &Row| {
            let is_log_dir = name.starts_with(b"logs/") && row.is_dir_on_a_side();
            name.starts_with(b"objects/") || name.starts_with(b"reftable/") || is_log_dir
        };
        for row in self.undecided(stays) {
            match (&row.source, &row.target) {
                (Some(_), None) => row.overrule(Side::Source),
                (None, _) => row.overrule(Side::Target),
                _ => {}
            }
        }
    }

    /// Its rows, by their names within it.
    fn rows(&mut self) -> impl Iterator<Item = (&[u8], &mut Row)> {
        let inside = self.table.rows.range_mut(join(self.dir, b"")..);
        inside.map_while(|(path, row)| Some((below(self.dir, path)?, row)))
    }

    fn undecided(
        &mut self,
        is_chosen: impl Fn(&[u8], &Row) -> bool,
    ) -> impl Iterator<Item = &mut Row> {
        let rows = self.rows().filter(move |(name, row)| is_undecided(row) && is_chosen(name, row));
        rows.map(|(_, row)| row)
    }

    async fn row(&mut self, name: &[u8]) -> Result<&mut Row> {
        let path = join(self.dir, name);
        self.table.add([path.clone()].into()).await?;
        Ok(self.table.rows.get_mut(&path).expect("it was just added"))
    }

    /// Says false if another file or the caller's policy is in the way.
    async fn write(&mut self, name: &[u8], file: File) -> Result<bool> {
        let row = self.row(name).await?;
        if !is_undecided(row) || row.result().is_some_and(|file| file.is_dir()) {
            return Ok(row.rule == Some(Rule::TakeSource));
        }
        let dirs = || parents(name).filter(|dir| !dir.is_empty());
        for dir in dirs() {
            if self.row(dir).await?.result().is_some_and(|file| !file.is_dir()) {
                return Ok(false);
            }
        }
        for dir in dirs() {
            let row = self.row(dir).await?;
            if row.result().is_none() {
                row.outcome = Outcome::Make(Arc::new(new_file(Kind::Directory)));
            }
        }
        self.row(name).await?.outcome = Outcome::Make(Arc::new(file));
        Ok(true)
    }

    /// Removes a loose ref, and takes it off the list of the target's packed ones.
    async fn remove(&mut self, name: &[u8], target: &mut Refs) -> Result<bool> {
        if target.packed.contains(name) && !is_undecided(self.row(PACKED_REFS).await?) {
            return Ok(false);
        }
        let row = self.row(name).await?;
        if is_undecided(row) && row.source.as_ref().is_none_or(|it| it.is_dir()) {
            row.outcome = Outcome::Take(Side::Source);
        }
        let is_removed = !row.is_excluded && row.result().is_none_or(|it| it.is_dir());
        if is_removed {
            target.packed.remove(name);
        }
        Ok(is_removed)
    }

    /// Gives the source's commit another name, since the target's ref stands.
    async fn save(
        &mut self,
        name: &[u8],
        hash: &[u8],
        source: SessionId,
        merged: &Refs,
    ) -> Result<()> {
        if below(SAVED, name).is_some() {
            return self.save_by_hash(hash).await;
        }
        let prefix = join(SAVED, source.to_string().as_bytes());
        let saved = join(&prefix, name.strip_prefix(b"refs/").unwrap_or(name));
        if merged.has_packed_in_the_way_of(&saved) || !self.write_saved(&saved, hash).await? {
            return self.save_by_hash(hash).await;
        }
        // The new commit need not descend from the one that an earlier merge saved there.
        if let Some(earlier) = merged.values.get(&saved).filter(|it| *it != hash && is_hash(it)) {
            self.save_by_hash(earlier).await?;
        }
        // Only its log leads to any stash but the newest.
        if name == b"refs/stash"
            && let Some(log) = self.row(b"logs/refs/stash").await?.source.clone()
            && log.is_regular()
        {
            self.write(&join(b"logs", &saved), File { ino: UNNUMBERED, ..File::clone(&log) })
                .await?;
        }
        Ok(())
    }

    /// No two commits can want such a name.
    async fn save_by_hash(&mut self, hash: &[u8]) -> Result<()> {
        self.write_saved(&join(&join(SAVED, b"earlier"), hash), hash).await.map(drop)
    }

    async fn write_saved(&mut self, name: &[u8], hash: &[u8]) -> Result<bool> {
        let is_written = self.write(name, ref_file(hash)).await?;
        if is_written {
            self.row(name).await?.rule = Some(Rule::SaveRef);
        }
        Ok(is_written)
    }
}
