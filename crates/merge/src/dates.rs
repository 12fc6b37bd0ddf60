//! Dates the files of a merge, so that builds redo what is stale and git misses no edit.
//!
//! It does not guess what a build made, and goes only by git's index and ignore files. A file that
//! git does not track may have been built from other inputs than the result has, even from an edit
//! that was since undone. So a merge that brings one makes every tracked file that either side
//! touched newer than it. Ignored files keep their own times, which are in the past. Untracked ones
//! may be inputs or outputs, so they come in between, in the order in which they were written.

use std::collections::{BTreeMap, BTreeSet};

use forklog_core::{Result, Timestamp};
use forklog_tree::{Ino, Inode, Kind};
use futures::FutureExt;

use crate::git::{Git, Status};
use crate::path::Path;
use crate::row::{Outcome, Row, Side};
use crate::stamp::LEAD_NANOS;
use crate::table::Table;
use crate::{Ancestry, in_batches};

/// What one touched file costs: the file, its date and its new key.
const TOUCHED_BYTES: u64 = 700;

/// The later of two is the greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Date {
    At(Timestamp),
    /// Just before the stamp, in the order of these times.
    BeforeStamp(Timestamp),
    Stamp,
}

#[derive(Default)]
pub struct Dates {
    /// The paths of changed files that get another date than the stamp.
    pub changed: BTreeMap<Path, Date>,
    /// The target's files that stay as they are, but for their dates.
    pub unchanged: BTreeMap<Ino, (Inode, Date)>,
    /// The whole seconds in which a cache may have seen other bytes of the same size.
    pub seconds_to_avoid: BTreeSet<i64>,
}

/// A file of the target, at a path that a side has written or touched.
struct Touched {
    path: Path,
    ino: Ino,
    inode: Inode,
    /// The modification time on that side.
    time: Timestamp,
}

impl Dates {
    pub async fn choose(table: &mut Table<'_, impl Ancestry>, git: &Git) -> Result<Self> {
        let mut dates = Self::default();
        let brings_untracked = dates.date_changes(table, git).await?;
        let is_brought_index = |(path, row): &(&Path, &Row)| {
            git.is_index(path) && row.changes_target() && row.result().is_some()
        };
        let indexes =
            Vec::from_iter(table.rows.iter().filter(is_brought_index).map(|it| it.0.clone()));
        if !brings_untracked && indexes.is_empty() {
            return Ok(dates);
        }
        let mut touched = touched_in_target(table, git, brings_untracked).await?;
        dates.date_indexes(table, indexes, &touched);
        if brings_untracked {
            touched.extend(touched_in_source(table).await?);
            dates.renew(table, git, &touched).await?;
        }
        Ok(dates)
    }

    /// Of a changed file's several names, the one that is most likely an input decides.
    pub fn of(&self, paths: &[Path]) -> Date {
        let date = |path| self.changed.get(path).copied().unwrap_or(Date::Stamp);
        paths.iter().map(date).max().unwrap_or(Date::Stamp)
    }

    /// Turns each date into a time. Those before the stamp stay within its second, and lie as far
    /// apart as that allows, since some tools compare only milliseconds.
    pub fn times(&self, mut stamp: Timestamp) -> impl Fn(Date) -> Timestamp + use<> {
        let all = self.changed.values().chain(self.unchanged.values().map(|(_, date)| date));
        let before = all.copied().filter(|it| matches!(it, Date::BeforeStamp(_)));
        let before = Vec::from_iter(BTreeSet::from_iter(before));
        if !before.is_empty() {
            stamp.nanos = stamp.nanos.max(LEAD_NANOS);
        }
        move |date| match date {
            Date::At(time) => time,
            Date::Stamp => stamp,
            Date::BeforeStamp(_) => {
                let later = before.len() - before.partition_point(|it| *it <= date);
                let step = LEAD_NANOS / 2 / before.len() as u32;
                Timestamp { nanos: stamp.nanos - LEAD_NANOS / 2 - later as u32 * step, ..stamp }
            }
        }
    }

    /// Says whether the merge brings a file that git does not track.
    async fn date_changes(&mut self, table: &Table<'_, impl Ancestry>, git: &Git) -> Result<bool> {
        // A new name changes a file, so its old names have a say in its date.
        let files = table.rows.iter().filter_map(|(path, row)| {
            let file = row.result().filter(|it| !it.is_dir())?;
            let is_linked = row.source.iter().chain(&row.target).any(|it| it.has_other_names());
            (row.changes_target() || is_linked).then_some((path, row, file))
        });
        let files = Vec::from_iter(files);
        let statuses = in_batches(&files, |(path, ..)| git.status(path, false)).await?;
        // With no repository nothing tells inputs from outputs, and all get the stamp.
        let has_repository =
            statuses.iter().any(|it| !matches!(it, Status::Ignored | Status::Outside));
        let mut brings_untracked = false;
        for ((path, row, file), status) in files.into_iter().zip(statuses) {
            let status = match status {
                Status::Outside if has_repository => Status::Untracked,
                status => status,
            };
            let is_untracked = matches!(status, Status::Ignored | Status::Untracked);
            brings_untracked |= is_untracked && row.changes_target();
            if let Outcome::Make(_) = row.outcome {
                self.avoid_second_of(row.source.as_ref().map(|it| it.inode), &file.inode);
                let newest = row.source.iter().chain(&row.target).map(|it| it.inode.mtime).max();
                let date = newest.filter(|_| is_untracked).map(Date::BeforeStamp);
                self.changed.extend(date.map(|date| (path.clone(), date)));
            } else if status == Status::Ignored {
                self.changed.insert(path.clone(), Date::At(file.inode.mtime));
            } else if is_untracked {
                self.changed.insert(path.clone(), Date::BeforeStamp(file.inode.mtime));
            }
        }
        Ok(brings_untracked)
    }

    /// Git trusts an entry whose stat data matches, unless the file is as new as the index. The
    /// source's index has seen none of the target's edits, so it must be no newer than any of them.
    fn date_indexes(
        &mut self,
        table: &Table<'_, impl Ancestry>,
        indexes: Vec<Path>,
        edits: &[Touched],
    ) {
        let kept = table.rows.values().filter(|row| row.differs && row.rule.is_some());
        let kept = kept.filter(|row| row.ends_as(Side::Target)).filter_map(|row| {
            let (source, target) = (row.source.as_ref()?.inode, row.target.as_ref()?.inode);
            (source.mtime.seconds == target.mtime.seconds).then_some(target.mtime)
        });
        let oldest_edit = edits.iter().map(|edit| edit.time).chain(kept).min();
        for path in indexes {
            let row = &table.rows[&path];
            let own = row.target.iter().filter(|_| matches!(row.outcome, Outcome::Make(_)));
            let times =
                row.source.iter().chain(own).map(|file| file.inode.mtime).chain(oldest_edit);
            // Git takes an index that is dated 1970 to have no date, and trusts all of it.
            let earliest = Timestamp { seconds: 1, nanos: 0 };
            self.changed.extend(times.min().map(|time| (path, Date::At(time.max(earliest)))));
        }
    }

    /// Dates again the files that the merge leaves as the target has them.
    async fn renew(
        &mut self,
        table: &Table<'_, impl Ancestry>,
        git: &Git,
        touched: &[Touched],
    ) -> Result<()> {
        let stays = |path| table.rows.get(path).is_none_or(|row: &Row| !row.changes_target());
        let is_file = |it: &Touched| it.inode.kind != Kind::Directory;
        let touched = Vec::from_iter(touched.iter().filter(|it| is_file(it) && stays(&it.path)));
        let looks = in_batches(&touched, |Touched { path, .. }| async move {
            Ok((git.status(path, false).await?, table.sides.source.inode_at(path).await?))
        });
        for (touched, (status, source)) in touched.iter().zip(looks.await?) {
            let date = match status {
                Status::Internal | Status::Ignored => continue,
                Status::Tracked => Date::Stamp,
                Status::Untracked | Status::Outside => Date::BeforeStamp(touched.time),
            };
            let (_, latest) = self.unchanged.entry(touched.ino).or_insert((touched.inode, date));
            *latest = date.max(*latest);
            if table.rows.get(&touched.path).is_none_or(|row| row.differs) {
                self.avoid_second_of(source.map(|(_, inode)| inode), &touched.inode);
            }
        }
        Ok(())
    }

    /// The source's index and its Python bytecode know a file by its size and whole second.
    fn avoid_second_of(&mut self, seen: Option<Inode>, result: &Inode) {
        let look_alike = seen.filter(|it| it.size == result.size);
        self.seconds_to_avoid.extend(look_alike.map(|it| it.mtime.seconds));
    }
}

/// It leaves out what is ignored, and directories in which git tracks nothing unless asked.
async fn touched_in_target(
    table: &mut Table<'_, impl Ancestry>,
    git: &Git,
    enters_untracked: bool,
) -> Result<Vec<Touched>> {
    let is_wanted = |path: Path, is_dir: bool| {
        let answer = async move {
            Ok(match git.status(&path, is_dir).await? {
                Status::Internal | Status::Ignored => false,
                Status::Tracked => true,
                Status::Untracked | Status::Outside => {
                    enters_untracked || !is_dir || path.is_empty()
                }
            })
        };
        answer.boxed()
    };
    let paths = table.target_changes_where(&table.usual_ancestors(), is_wanted).await?;
    let (paths, target) = (Vec::from_iter(paths.into_keys()), &table.sides.target);
    target.job().charge(paths.len() as u64 * TOUCHED_BYTES).await?;
    let inodes = in_batches(&paths, |path| target.inode_at(path)).await?;
    let touched = |(path, found): (Path, Option<(Ino, Inode)>)| {
        found.map(|(ino, inode)| Touched { path, ino, inode, time: inode.mtime })
    };
    Ok(paths.into_iter().zip(inodes).filter_map(touched).collect())
}

/// Each path that the source touched has a row, but so do some others.
async fn touched_in_source(table: &Table<'_, impl Ancestry>) -> Result<Vec<Touched>> {
    let kept =
        table.rows.iter().filter(|(_, row)| !row.changes_target()).filter_map(|(path, row)| {
            Some((path, row.source.as_ref().filter(|it| !it.is_dir())?, row.target.as_ref()?))
        });
    let (kept, mut touched) = (Vec::from_iter(kept), Vec::new());
    for ancestor in table.usual_ancestors().iter() {
        let inodes = in_batches(&kept, |(path, ..)| ancestor.inode_at(path)).await?;
        for ((path, source, target), old) in kept.iter().zip(inodes) {
            if old != Some((source.ino, source.inode)) {
                let (ino, inode, time) = (target.ino, target.inode, source.inode.mtime);
                touched.push(Touched { path: (*path).clone(), ino, inode, time });
            }
        }
    }
    Ok(touched)
}
