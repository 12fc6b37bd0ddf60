//! The strict rule for one path.

use std::sync::Arc;

use forklog_core::Result;
use forklog_protocol::api::ConflictKind;
use forklog_tree::Tree;
use futures::future::try_join;

use crate::changes::paths_of;
use crate::file::{File, Version, same};
use crate::path::Path;
use crate::row::{Clash, Outcome, Row, Side};

/// The two trees that are merged.
pub struct Sides {
    pub source: Tree,
    pub target: Tree,
}

impl Sides {
    pub fn of(&self, side: Side) -> &Tree {
        match side {
            Side::Source => &self.source,
            Side::Target => &self.target,
        }
    }

    pub async fn versions(&self, path: &[u8]) -> Result<(Version, Version)> {
        try_join(File::at(&self.source, path), File::at(&self.target, path)).await
    }

    /// A path merges only if every ancestor gives it the same result.
    pub async fn decide(
        &self,
        path: &[u8],
        (source, target): (Version, Version),
        ancestors: Arc<[Tree]>,
    ) -> Result<Row> {
        let differs = !same(&source, &target, self.target.chunks()).await?;
        let mut row = Row {
            source,
            target,
            differs,
            is_excluded: false,
            ancestors: ancestors.clone(),
            ancestor_inos: Vec::new(),
            outcome: Outcome::Take(Side::Target),
            rule: None,
        };
        let mut outcomes = Vec::new();
        for ancestor in ancestors.iter() {
            let base = File::at(ancestor, path).await?;
            row.ancestor_inos.extend(base.as_ref().map(|file| file.ino));
            outcomes.push(self.decide_against(ancestor, base, &row).await?);
        }
        outcomes.dedup();
        let conflict = outcomes.iter().position(|it| matches!(it, Outcome::Conflict(_)));
        if conflict.is_some() || outcomes.len() == 1 {
            row.outcome = outcomes.swap_remove(conflict.unwrap_or(0));
        } else if differs {
            row.outcome = Outcome::conflict(kind_of_edits(true, &row));
        }
        Ok(row)
    }

    async fn decide_against(&self, ancestor: &Tree, base: Version, row: &Row) -> Result<Outcome> {
        let (source, target, chunks) = (&row.source, &row.target, ancestor.chunks());
        if row.differs {
            if same(&base, source, chunks).await? {
                return Ok(Outcome::Take(Side::Target));
            }
            if same(&base, target, chunks).await? {
                return Ok(Outcome::Take(Side::Source));
            }
        } else if source.is_some() {
            return Ok(Outcome::Take(Side::Target));
        }

        let renamed_in_source = new_names(ancestor, &base, &self.source, source).await?;
        let renamed_in_target = new_names(ancestor, &base, &self.target, target).await?;
        let rename_against = |other: &Version| match other {
            Some(_) => ConflictKind::RenameEdit,
            None => ConflictKind::RenameDelete,
        };
        let kind = match (&renamed_in_source[..], &renamed_in_target[..]) {
            (left, right) if left == right && !row.differs => {
                return Ok(Outcome::Take(Side::Target));
            }
            (left, right) if left == right => kind_of_edits(base.is_some(), row),
            (_, []) => rename_against(target),
            ([], _) => rename_against(source),
            _ => ConflictKind::RenameRename,
        };
        Ok(Outcome::Conflict(Clash { kind, renamed_in_source, renamed_in_target }))
    }
}

fn kind_of_edits(existed: bool, row: &Row) -> ConflictKind {
    match (&row.source, &row.target) {
        (Some(source), Some(target)) if source.is_dir() != target.is_dir() => {
            ConflictKind::FileDirectory
        }
        (Some(_), Some(_)) if existed => ConflictKind::EditEdit,
        (Some(_), Some(_)) => ConflictKind::AddAdd,
        _ => ConflictKind::EditDelete,
    }
}

/// Where a side moved the inode that was at a path, now that the path holds `now`.
async fn new_names(
    ancestor: &Tree,
    was: &Version,
    side: &Tree,
    now: &Version,
) -> Result<Vec<Path>> {
    let moved = |was: &&Arc<File>| now.as_ref().is_none_or(|now| now.ino != was.ino);
    let Some(was) = was.as_ref().filter(moved) else { return Ok(Vec::new()) };
    let (old, mut new) = try_join(paths_of(ancestor, was.ino), paths_of(side, was.ino)).await?;
    new.retain(|path| old.binary_search(path).is_err());
    Ok(new)
}
