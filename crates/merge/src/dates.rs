//! Dates the files of a merge, so that builds redo what is stale and git misses no edit.
//!
//! A file that the source built has not seen the target's edits, so it must end older than those.
//! A file that the source wrote must end newer than what the target built. Git's index says which
//! files are certainly written, and those get the merge's time. What is certainly built is dated
//! 2000. A file that could be either is dated just before the merge's time, and the target's edits
//! are dated again to come just after it, which is right for both.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use forklog_core::{Result, Timestamp};
use forklog_protocol::api::Rule;
use forklog_tree::{Ino, Inode};

use crate::file::File;
use crate::git::{Git, Status};
use crate::outputs::{OUTPUT_TIME, Outputs};
use crate::path::{Path, check_count};
use crate::row::{Outcome, Row, Side};
use crate::table::Table;
use crate::{Ancestry, in_batches};

/// What one edit of the target costs: its file, its date and its new key.
const EDIT_BYTES: u64 = 700;

/// The later of two is the greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Date {
    At(Timestamp),
    /// Just before the merge's time, in this order. The time is the file's own so far.
    Ranked(Rank, Timestamp),
    Stamp,
}

/// Each is more likely than the one before to be an input, and so is dated later.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rank {
    /// It is ignored, compiled or a makefile's target, yet the target's outputs may depend on it.
    LikelyOutput,
    UntrackedInTarget,
    UntrackedInSource,
    Tracked,
}

#[derive(Default)]
pub struct Dates {
    /// The changed paths that get another date than the merge's time.
    pub changed: BTreeMap<Path, Date>,
    /// The target's files that stay as they are, but for their dates.
    pub unchanged: BTreeMap<Ino, (Inode, Date)>,
    /// The whole seconds in which a cache may have seen other bytes of the same size.
    pub seconds_to_avoid: BTreeSet<i64>,
}

/// A file or directory that the target changed, and git does not ignore.
struct Edit {
    path: Path,
    file: Arc<File>,
    status: Status,
}

impl Dates {
    pub async fn choose(table: &mut Table<'_, impl Ancestry>, git: &Git) -> Result<Self> {
        let (mut dates, outputs) =
            (Self::default(), Outputs::among(&table.rows, &table.sides.source));
        let is_changed =
            |row: &Row| row.changes_target() && row.result().is_some_and(|it| it.is_regular());
        let changed = Vec::from_iter(table.rows.iter().filter(|(_, row)| is_changed(row)));
        let choices =
            in_batches(&changed, |it| date_of_change(it.0, it.1, table, git, &outputs)).await?;
        // Renewing the target's edits takes time, so it waits for some sign of a build.
        let is_unknown = |date: &Date| matches!(date, Date::Ranked(Rank::UntrackedInSource, _));
        let has_built = choices.iter().any(|date| *date != Date::Stamp && !is_unknown(date));
        for ((path, row), date) in changed.iter().zip(choices) {
            if date != Date::Stamp && has_built {
                dates.changed.insert((*path).clone(), date);
            }
            if let (Outcome::Make(made), Some(source)) = (&row.outcome, &row.source)
                && made.inode.size == source.inode.size
            {
                dates.seconds_to_avoid.insert(source.inode.mtime.seconds);
            }
        }
        let indexes =
            Vec::from_iter(changed.iter().map(|it| it.0).filter(|it| git.is_index(it)).cloned());
        let brings_bytecode = changed.iter().any(|(path, _)| path.ends_with(b".pyc"));
        dates.age_contested_objects(table, git, &outputs).await?;

        let ranked = dates.changed.values().filter_map(|date| match date {
            Date::Ranked(rank, time) => Some((*rank, *time)),
            _ => None,
        });
        let lowest = ranked.reduce(|a, b| (a.0.min(b.0), a.1.min(b.1)));
        if lowest.is_none() && indexes.is_empty() && !brings_bytecode {
            return Ok(dates);
        }
        let wants_untracked = lowest.is_some_and(|(rank, _)| rank < Rank::UntrackedInTarget);
        let edits = target_edits(table, git, wants_untracked).await?;
        dates.date_indexes(table, indexes, &edits);
        if let Some((lowest, oldest)) = lowest {
            dates.renew_edits(table, git, &edits, lowest, &outputs).await?;
            dates.renew_touched(table, git, oldest, &outputs).await?;
        }
        if brings_bytecode {
            dates.renew_look_alikes(table, &edits).await?;
        }
        Ok(dates)
    }

    /// Of a changed file's several names, the one that is most likely an input decides.
    pub fn of(&self, paths: &[Path]) -> Date {
        let date = |path| self.changed.get(path).copied().unwrap_or(Date::Stamp);
        paths.iter().map(date).max().unwrap_or(Date::Stamp)
    }

    /// Turns each date into a time. Those that are ranked stay within the stamp's second.
    pub fn times(&self, mut stamp: Timestamp) -> impl Fn(Date) -> Timestamp + use<> {
        let all = self.changed.values().chain(self.unchanged.values().map(|(_, date)| date));
        let ranked = BTreeSet::from_iter(all.copied().filter(|it| matches!(it, Date::Ranked(..))));
        let ranked = Vec::from_iter(ranked);
        stamp.nanos = stamp.nanos.max(ranked.len() as u32);
        move |date| match date {
            Date::At(time) => time,
            _ => {
                let steps = ranked.len() - ranked.partition_point(|it| *it < date);
                Timestamp { nanos: stamp.nanos - steps as u32, ..stamp }
            }
        }
    }

    /// An object that the target keeps against the source's change may have lost the list of what
    /// it was made from, so it is made again.
    async fn age_contested_objects(
        &mut self,
        table: &Table<'_, impl Ancestry>,
        git: &Git,
        outputs: &Outputs,
    ) -> Result<()> {
        for (path, row) in table.rows.iter().filter(|(_, row)| row.rule == Some(Rule::KeepTarget)) {
            if let Some(file) = row.target.as_ref().filter(|it| it.is_regular())
                && outputs.is_object(path)
                && git.status(path, false).await? > Status::Tracked
            {
                self.unchanged.insert(file.ino, (file.inode, Date::At(OUTPUT_TIME)));
            }
        }
        Ok(())
    }

    /// Git trusts an entry whose stat data matches, unless the file is as new as the index. The
    /// source's index has seen none of the target's edits, so it must be no newer than any of them.
    fn date_indexes(
        &mut self,
        table: &Table<'_, impl Ancestry>,
        indexes: Vec<Path>,
        edits: &[Edit],
    ) {
        let kept = table.rows.values().filter(|row| row.differs && row.rule.is_some());
        let kept = kept.filter(|row| row.ends_as(Side::Target)).filter_map(|row| {
            let (source, target) = (row.source.as_ref()?.inode, row.target.as_ref()?.inode);
            (source.mtime.seconds == target.mtime.seconds).then_some(target.mtime)
        });
        let oldest_edit = edits.iter().map(|edit| edit.file.inode.mtime).chain(kept).min();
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

    /// Makes the target's edits newer than what the source may have built.
    async fn renew_edits(
        &mut self,
        table: &Table<'_, impl Ancestry>,
        git: &Git,
        edits: &[Edit],
        lowest: Rank,
        outputs: &Outputs,
    ) -> Result<()> {
        let ranked = edits.iter().map(|edit| (edit, rank_of(edit.status, Side::Target)));
        let ranked = Vec::from_iter(ranked.filter(|(_, rank)| *rank > lowest));
        let checks =
            in_batches(&ranked, |(edit, _)| edit.may_be_input(table, git, outputs)).await?;
        for ((edit, rank), _) in ranked.iter().zip(checks).filter(|it| it.1) {
            let inode = edit.file.inode;
            self.unchanged.insert(edit.file.ino, (inode, Date::Ranked(*rank, inode.mtime)));
        }
        Ok(())
    }

    /// An output can be stale in the source itself because of an input that both sides have, as
    /// after a pull from the target. Such an input is newer there, and must stay so.
    async fn renew_touched(
        &mut self,
        table: &Table<'_, impl Ancestry>,
        git: &Git,
        oldest_output: Timestamp,
        outputs: &Outputs,
    ) -> Result<()> {
        for (path, row) in table.rows.iter().filter(|(_, row)| !row.differs) {
            let (Some(source), Some(file)) = (&row.source, &row.target) else { continue };
            let time = source.inode.mtime;
            if !file.is_regular() || time == file.inode.mtime || time <= oldest_output {
                continue;
            }
            let edit = Edit {
                path: path.clone(),
                file: file.clone(),
                status: git.status(path, false).await?,
            };
            if !matches!(edit.status, Status::Internal | Status::Ignored)
                && edit.may_be_input(table, git, outputs).await?
            {
                let date = Date::Ranked(rank_of(edit.status, Side::Source), time);
                self.unchanged.entry(file.ino).or_insert((file.inode, date));
            }
        }
        Ok(())
    }

    /// Python trusts bytecode while its file has the same size and whole second.
    async fn renew_look_alikes(
        &mut self,
        table: &Table<'_, impl Ancestry>,
        edits: &[Edit],
    ) -> Result<()> {
        for Edit { path, file, .. } in edits.iter().filter(|edit| edit.path.ends_with(b".py")) {
            let looks = |file: &File| (file.inode.size, file.inode.mtime.seconds);
            if let Some(seen) = table.sides.source.at(path).await?
                && looks(&seen) == looks(file)
                && !seen.same_as(file, table.chunks()).await?
            {
                self.unchanged.insert(file.ino, (file.inode, Date::Stamp));
                self.seconds_to_avoid.insert(file.inode.mtime.seconds);
            }
        }
        Ok(())
    }
}

impl Edit {
    async fn may_be_input(
        &self,
        table: &Table<'_, impl Ancestry>,
        git: &Git,
        outputs: &Outputs,
    ) -> Result<bool> {
        let Self { path, file, status } = self;
        if *status == Status::Tracked || !file.is_regular() {
            return Ok(file.is_regular());
        }
        Ok(!outputs.looks_built(path, file, table.chunks()).await?
            && !outputs.is_target(path, git).await?)
    }
}

fn rank_of(status: Status, side: Side) -> Rank {
    match (status, side) {
        (Status::Tracked, _) => Rank::Tracked,
        (_, Side::Source) => Rank::UntrackedInSource,
        (_, Side::Target) => Rank::UntrackedInTarget,
    }
}

async fn date_of_change(
    path: &[u8],
    row: &Row,
    table: &Table<'_, impl Ancestry>,
    git: &Git,
    outputs: &Outputs,
) -> Result<Date> {
    let file = row.result().expect("only files are dated");
    let time = row.source.as_ref().unwrap_or(file).inode.mtime;
    let (old, is_new) = (Date::At(OUTPUT_TIME), row.target.is_none());
    let status = git.status(path, false).await?;
    Ok(match status {
        Status::Internal | Status::Tracked => Date::Stamp,
        Status::Ignored if is_new || outputs.is_named(path, false) => old,
        Status::Ignored => Date::Ranked(Rank::LikelyOutput, time),
        _ if outputs.looks_built(path, file, table.chunks()).await? => match status {
            Status::Untracked if !is_new => Date::Ranked(Rank::LikelyOutput, time),
            _ => old,
        },
        _ if outputs.is_target(path, git).await? => Date::Ranked(Rank::LikelyOutput, time),
        Status::Untracked => Date::Ranked(Rank::UntrackedInSource, time),
        Status::Outside => Date::Stamp,
    })
}

/// It enters a directory that the target added only if git tracks something there, or if asked to.
async fn target_edits(
    table: &mut Table<'_, impl Ancestry>,
    git: &Git,
    enters_untracked: bool,
) -> Result<Vec<Edit>> {
    let mut paths = Vec::from_iter(table.target_changes().await?.iter().cloned());
    let table = &*table;
    let mut edits = Vec::new();
    while !paths.is_empty() {
        check_count(edits.len() + paths.len())?;
        table.sides.target.job().charge(paths.len() as u64 * EDIT_BYTES).await?;
        let looks = in_batches(&paths, |path| look_at(path, table, git, enters_untracked)).await?;
        paths.clear();
        for (edit, below) in looks.into_iter().flatten() {
            edits.push(edit);
            paths.extend(below);
        }
    }
    Ok(edits)
}

/// The edit at a path, and the paths below it if it is a directory to enter.
async fn look_at(
    path: &[u8],
    table: &Table<'_, impl Ancestry>,
    git: &Git,
    enters_untracked: bool,
) -> Result<Option<(Edit, Vec<Path>)>> {
    let target = &table.sides.target;
    let Some(file) = target.at(path).await? else { return Ok(None) };
    let status = git.status(path, file.is_dir()).await?;
    if matches!(status, Status::Internal | Status::Ignored) {
        return Ok(None);
    }
    let mut below = Vec::new();
    if file.is_dir() && (enters_untracked || status == Status::Tracked) {
        for ancestor in table.usual_ancestors().iter() {
            if ancestor.resolve(path).await?.is_none_or(|it| it.ino != file.ino) {
                below = target.children(path, file.ino).await?;
                break;
            }
        }
    }
    Ok(Some((
        Edit { path: path.to_vec(), file, status },
        below.into_iter().map(|it| it.0).collect(),
    )))
}
