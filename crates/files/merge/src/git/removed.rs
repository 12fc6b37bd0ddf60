//! A git directory that one side removed stays whole or goes whole.
//!
//! What the other side changed in it is a conflict. A glob that lets those files win would otherwise
//! leave them without the objects and refs that neither side touched.

use std::collections::HashSet;

use forklog_core::Result;

use super::layout::HEAD;
use super::{Git, Status, git_dir_names};
use crate::changes::all_below;
use crate::file::is_dir;
use crate::path::{Path, join};
use crate::row::Side;
use crate::table::Table;
use crate::{Ancestry, in_batches};

impl Git {
    /// Returns the paths that must end as conflicts, since the caller excludes a part.
    pub async fn restore_removed(&self, table: &mut Table<'_, impl Ancestry>) -> Result<Vec<Path>> {
        let kept = table.rows.iter().filter_map(|(path, row)| {
            let side = Side::BOTH.into_iter().find(|it| !is_dir(row.version(it.other())))?;
            let dir = row.result().filter(|it| it.is_dir() && row.rule.is_some())?;
            Some((path.clone(), side, dir.ino))
        });
        let (kept, sides) = (Vec::from_iter(kept), &table.sides);
        let names =
            in_batches(&kept, |(_, side, ino)| git_dir_names(sides.of(*side), *ino)).await?;
        let (mut refused, mut listed) = (Vec::new(), [HashSet::new(), HashSet::new()]);
        for ((dir, side, ino), names) in kept.into_iter().zip(names) {
            if !names.is_git_dir()
                || self.status(&join(&dir, HEAD), false).await? == Status::Tracked
            {
                continue;
            }
            let (files, excluded) = (table.sides.of(side), table.policy.exclusion());
            let paths =
                all_below(files, vec![(dir, ino)], &mut listed[side as usize], excluded).await?;
            table.add(paths.iter().cloned().collect()).await?;
            for path in paths {
                let row = table.rows.get_mut(&path).expect("it was just added");
                match side {
                    Side::Source if self.is_lock(&path).await? => {}
                    Side::Source if row.is_excluded || row.is_left_behind => refused.push(path),
                    _ => row.overrule(side),
                }
            }
        }
        Ok(refused)
    }
}
