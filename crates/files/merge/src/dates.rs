//! Dates the files of a merge, so that builds redo what is stale and git misses no edit.
//!
//! It does not guess what a build made, and goes only by git's index and ignore files. Each work
//! tree has a *side*, whose ignored files it keeps with their own times. As after `git merge` in
//! that side's directory, the tracked files that differ from that side's get the stamp.
//!
//! Git would bring nothing else. A file that it does not track may have been built from other
//! inputs than the result has, even from an edit that was since undone. So a merge that brings one
//! also dates whatever either side has touched, in two [`Rank`]s below the stamp. Untracked files
//! may be inputs of ignored ones or outputs of tracked ones, so they come in between. Each rank
//! keeps its order, since git may track a generated file as well as its input. For the same reason a
//! tracked file that only the source touched takes along those that are newer in the target.

use std::collections::{BTreeMap, BTreeSet};

use forklog_core::{Result, Timestamp};
use forklog_protocol::api::FilePath;
use forklog_tree::{Ino, Inode, Kind};
use futures::FutureExt;

use crate::files::Files;
use crate::git::{Git, Status};
use crate::path::{Path, parents};
use crate::row::{Outcome, Row, Side};
use crate::stamp::{Rank, with_room};
use crate::table::Table;
use crate::zones::Zones;
use crate::{Ancestry, in_batches};

/// What one touched file costs: the file, its date and its new key.
const TOUCHED_BYTES: u64 = 700;
/// So many files are compared at once, of which the first that differs ends the search.
const COMPARED_AT_ONCE: usize = 64;

/// The later of two is the greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Date {
    /// As the target has it.
    Unchanged,
    At(Timestamp),
    /// Just before the stamp, in the order of these times.
    Ranked(Rank, Timestamp),
    /// A nanosecond before the next that git would write, and the last one before the stamp.
    Written(u32),
    Stamp,
}

#[derive(Default)]
pub struct Dates {
    /// The paths that get another date than the stamp, if the merge changes them.
    pub changed: BTreeMap<Path, Date>,
    /// The target's files and directories that stay as they are, but for their dates.
    pub unchanged: BTreeMap<Ino, (Inode, Date)>,
    /// The whole seconds in which a cache may have seen other bytes of the same size.
    pub seconds_to_avoid: BTreeSet<i64>,
    /// Under the preset, the tracked files that differ from the side's. Those that stay as the
    /// target has them come with their inodes.
    written: BTreeMap<Path, Option<Ino>>,
    pub chosen: Option<ChosenTimes>,
}

/// A pair of files that the merge had to put in an order. If the tracked one is built from the
/// untracked one, it may be stale although it looks current, and no other order suits every build.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ChosenTimes {
    untracked: Path,
    tracked: Path,
}

/// What a merge brings of files that are not directories, by their times in the source.
#[derive(Default)]
struct Brought {
    /// Of all that git does not track, ignored ones and those in no repository included.
    oldest_untracked: Option<Timestamp>,
    /// Of those that `git status` would list as untracked.
    newest_listed: Option<(Timestamp, Path)>,
    oldest_tracked: Option<(Timestamp, Path)>,
}

/// Turns the dates of one merge into times.
pub struct Times {
    ranked: BTreeMap<Date, Timestamp>,
    written: u32,
    pub stamp: Timestamp,
}

/// A path that a side has written, touched or removed.
struct Touched {
    path: Path,
    target: Option<(Ino, Inode)>,
    /// The modification time on that side.
    time: Timestamp,
}

/// What dating asks of the merge.
struct Facts<'a, 'b, A> {
    table: &'a Table<'b, A>,
    git: &'a Git,
    zones: &'a Zones,
}

impl Dates {
    pub async fn choose(
        table: &mut Table<'_, impl Ancestry>,
        git: &Git,
        zones: &Zones,
        base: &Files,
    ) -> Result<Self> {
        let mut dates = Self::default();
        let brought = dates.date_changes(&Facts { table, git, zones }).await?;
        let oldest_untracked = brought.oldest_untracked;
        let is_brought_index = |(path, row): &(&Path, &Row)| {
            git.is_index(path) && row.changes_target() && row.result().is_some()
        };
        let indexes =
            Vec::from_iter(table.rows.iter().filter(is_brought_index).map(|it| it.0.clone()));
        let renews = oldest_untracked.is_some() || zones.has_source();
        if !renews && indexes.is_empty() {
            return Ok(dates.in_gits_order());
        }

        let ancestors = table.usual_ancestors();
        let touched = touched_in_target(table, git, zones, renews, &ancestors).await?;
        let facts = Facts { table, git, zones };
        dates.date_indexes(&facts, indexes, &touched).await?;
        if renews {
            let in_source = touched_in_source(&facts, oldest_untracked).await?;
            dates.renew(&facts, &in_source).await?;
            let touched = without_first_rewrites(&facts, touched).await?;
            dates.renew(&facts, &touched).await?;
            dates.chosen = ChosenTimes::find(git, brought, &touched).await?;
            let overtaken = dates.overtaken(table, git, zones, base, &in_source, &touched).await?;
            dates.renew(&Facts { table, git, zones }, &overtaken).await?;
        }
        Ok(dates.in_gits_order())
    }

    /// A tracked file that only the source touched may be an output that the target has yet to make
    /// again. So it must not rise above an input that neither side touched. These are the tracked
    /// files that it would pass, of those that have changed since the base.
    async fn overtaken(
        &self,
        table: &mut Table<'_, impl Ancestry>,
        git: &Git,
        zones: &Zones,
        base: &Files,
        in_source: &[Touched],
        in_target: &[Touched],
    ) -> Result<Vec<Touched>> {
        let own = BTreeSet::from_iter(in_target.iter().map(|it| &it.path));
        let rising = in_source.iter().filter(|it| !it.is_dir() && !own.contains(&it.path));
        let mut oldest = None;
        for Touched { path, target, .. } in rising {
            let Some((inode, date)) = target.and_then(|(ino, _)| self.unchanged.get(&ino)) else {
                continue;
            };
            if matches!(date, Date::Ranked(Rank::Kept, _))
                && zones.side(git, path).await? == Side::Target
            {
                oldest = oldest.into_iter().chain([inode.mtime]).min();
            }
        }
        let Some(oldest) = oldest else { return Ok(Vec::new()) };
        let mut overtaken = Vec::new();
        for it in touched_in_target(table, git, zones, false, std::slice::from_ref(base)).await? {
            if it.time > oldest
                && it.target.is_some_and(|(ino, _)| !self.unchanged.contains_key(&ino))
                && git.status(&it.path, it.is_dir()).await? == Status::Tracked
                && zones.side(git, &it.path).await? == Side::Target
            {
                overtaken.push(it);
            }
        }
        Ok(overtaken)
    }

    /// Git writes files in the order of their paths, and a directory changes after the files in it.
    /// When its clock ticks in between, `make` regenerates a tracked output, so one time for all
    /// would be stale where git is not.
    fn in_gits_order(mut self) -> Self {
        for (index, (path, ino)) in (0..).zip(&self.written) {
            match ino.and_then(|ino| self.unchanged.get_mut(&ino)) {
                Some((_, date)) => *date = Date::Written(index),
                None => _ = self.changed.insert(path.clone(), Date::Written(index)),
            }
        }
        self
    }

    /// Of a changed file's several names, the one that is most likely an input decides.
    pub fn of(&self, paths: &[Path]) -> Date {
        let date = |path| self.changed.get(path).copied().unwrap_or(Date::Stamp);
        paths.iter().map(date).max().unwrap_or(Date::Stamp)
    }

    pub fn times(&self, stamp: Timestamp) -> Times {
        let (stamp, mut ranked) = (with_room(stamp), BTreeMap::new());
        let dates = BTreeSet::from_iter(
            self.changed.values().chain(self.unchanged.values().map(|it| &it.1)),
        );
        for rank in [Rank::Untracked, Rank::Kept] {
            let own = dates.iter().filter(|it| matches!(it, Date::Ranked(own, _) if *own == rank));
            ranked.extend(own.clone().map(|it| **it).zip(rank.times(stamp, own.count())));
        }
        Times { ranked, written: self.written.len() as u32, stamp }
    }

    async fn date_changes(&mut self, facts: &Facts<'_, '_, impl Ancestry>) -> Result<Brought> {
        // A new name changes a file and its directory, so its old names have a say in their dates.
        let (mut files, mut dirs) = (Vec::new(), BTreeSet::new());
        for (path, row) in facts.table.rows.iter().rev() {
            let is_linked = row.source.iter().chain(&row.target).any(|it| it.has_other_names());
            let may_change = row.changes_target() || is_linked;
            dirs.extend(parents(path).next().filter(|_| may_change));
            if may_change || dirs.contains(&path[..]) {
                files.extend(row.result().map(|file| (path, row, file)));
            }
        }
        files.reverse();
        let looks =
            in_batches(&files, |(path, _, file)| facts.look_at(path, file.is_dir())).await?;
        // With no repository nothing tells inputs from outputs, and all get the stamp.
        let has_repository = files.iter().zip(&looks).any(|((.., file), (status, _))| {
            !file.is_dir() && !matches!(status, Status::Ignored | Status::Outside)
        });
        let mut brought = Brought::default();
        for ((path, row, file), (status, side)) in files.into_iter().zip(looks) {
            if !file.is_dir()
                && row.changes_target()
                && (has_repository || status != Status::Outside)
            {
                brought.add(path, status, row.source.as_ref().unwrap_or(file).inode.mtime);
            }
            let is_made = matches!(row.outcome, Outcome::Make(_));
            if is_made {
                self.avoid_second_of(row.source.as_ref().map(|it| it.inode), &file.inode);
            }
            let time = match is_made {
                true => row.source.iter().chain(&row.target).map(|it| it.inode.mtime).max(),
                false => row
                    .version(side)
                    .as_ref()
                    .filter(|_| row.ends_as(side))
                    .map(|it| it.inode.mtime),
            };
            let time = time.unwrap_or(file.inode.mtime);
            let date = match status {
                Status::Ignored
                    if file.is_dir() && side == Side::Target && row.target.is_some() =>
                {
                    Date::Unchanged
                }
                Status::Ignored if !is_made => Date::At(time),
                _ if file.is_dir() => continue,
                Status::Outside if !has_repository => continue,
                Status::Ignored | Status::Untracked | Status::Outside => {
                    Date::Ranked(Rank::Untracked, time)
                }
                Status::Tracked if side == Side::Source && row.ends_as(side) => {
                    Date::Ranked(Rank::Kept, time)
                }
                Status::Tracked if facts.table.policy.is_for_code() && row.changes_target() => {
                    self.written.insert(path.clone(), None);
                    continue;
                }
                Status::Tracked | Status::Internal => continue,
            };
            self.changed.insert(path.clone(), date);
        }
        Ok(brought)
    }

    /// Git trusts an entry whose stat data matches, unless the file is as new as the index. The
    /// source's index has seen none of the target's edits, so it must be no newer than any of them.
    async fn date_indexes(
        &mut self,
        Facts { table, git, zones }: &Facts<'_, '_, impl Ancestry>,
        indexes: Vec<Path>,
        touched: &[Touched],
    ) -> Result<()> {
        let mut edits = Vec::new();
        for it in touched.iter().filter(|it| !indexes.is_empty() && it.target.is_some()) {
            if !zones.has_source() || git.status(&it.path, it.is_dir()).await? != Status::Ignored {
                edits.push(it.time);
            }
        }
        let kept = table.rows.values().filter(|row| row.differs && row.rule.is_some());
        let kept = kept.filter(|row| row.ends_as(Side::Target)).filter_map(|row| {
            let (source, target) = (row.source.as_ref()?.inode, row.target.as_ref()?.inode);
            (source.mtime.seconds == target.mtime.seconds).then_some(target.mtime)
        });
        let oldest_edit = edits.into_iter().chain(kept).min();
        for path in indexes {
            let row = &table.rows[&path];
            let own = row.target.iter().filter(|_| matches!(row.outcome, Outcome::Make(_)));
            let times =
                row.source.iter().chain(own).map(|file| file.inode.mtime).chain(oldest_edit);
            // Git takes an index that is dated 1970 to have no date, and trusts all of it.
            let earliest = Timestamp { seconds: 1, nanos: 0 };
            self.changed.extend(times.min().map(|time| (path, Date::At(time.max(earliest)))));
        }
        Ok(())
    }

    /// Dates again what the merge leaves as the target has it.
    async fn renew(
        &mut self,
        facts: &Facts<'_, '_, impl Ancestry>,
        touched: &[Touched],
    ) -> Result<()> {
        let rows = &facts.table.rows;
        let stays = |it: &&Touched| rows.get(&it.path).is_none_or(|row| !row.changes_target());
        let touched = Vec::from_iter(touched.iter().filter(stays));
        let looks = in_batches(&touched, |it| facts.look_again(it)).await?;
        // The target has gained or lost names in these, which the source's outputs never saw.
        let unlike = touched.iter().zip(&looks).filter(|(it, look)| {
            look.side == Side::Source && it.target.is_some() != look.source.is_some()
        });
        let renamed_in = BTreeSet::from_iter(unlike.flat_map(|it| parents(&it.0.path).next()));

        for (touched, Look { status, side, source, is_alike }) in touched.iter().zip(looks) {
            let Some((ino, inode)) = touched.target else { continue };
            let as_side = match side {
                Side::Target => Some(inode.mtime),
                Side::Source => source.filter(|_| is_alike).map(|it| it.mtime),
            };
            let date = match (status, as_side) {
                (Status::Ignored, Some(time)) if time != inode.mtime => Date::At(time),
                (Status::Internal | Status::Ignored, _) => continue,
                _ if renamed_in.contains(&touched.path[..]) => Date::Stamp,
                (Status::Untracked | Status::Outside, _) => {
                    Date::Ranked(Rank::Untracked, touched.time)
                }
                (Status::Tracked, Some(time)) => Date::Ranked(Rank::Kept, time),
                (Status::Tracked, None) => {
                    self.written
                        .extend((!touched.is_dir()).then(|| (touched.path.clone(), Some(ino))));
                    Date::Stamp
                }
            };
            let (_, latest) = self.unchanged.entry(ino).or_insert((inode, date));
            *latest = date.max(*latest);
            if !is_alike {
                self.avoid_second_of(source, &inode);
            }
        }
        Ok(())
    }

    /// The source's index and its Python bytecode know a file by its size and whole second.
    fn avoid_second_of(&mut self, seen: Option<Inode>, result: &Inode) {
        let look_alike = seen.filter(|it| it.kind != Kind::Directory && it.size == result.size);
        self.seconds_to_avoid.extend(look_alike.map(|it| it.mtime.seconds));
    }
}

impl Brought {
    fn add(&mut self, path: &Path, status: Status, time: Timestamp) {
        if status > Status::Tracked {
            self.oldest_untracked = self.oldest_untracked.into_iter().chain([time]).min();
        }
        if status == Status::Untracked && self.newest_listed.as_ref().is_none_or(|it| it.0 < time) {
            self.newest_listed = Some((time, path.clone()));
        }
        if status == Status::Tracked && self.oldest_tracked.as_ref().is_none_or(|it| it.0 > time) {
            self.oldest_tracked = Some((time, path.clone()));
        }
    }
}

impl ChosenTimes {
    /// Tracked files are dated after untracked ones. That is no choice only where the source wrote
    /// them in that order, and the target wrote none.
    async fn find(git: &Git, brought: Brought, in_target: &[Touched]) -> Result<Option<Self>> {
        let Some((written, untracked)) = brought.newest_listed else { return Ok(None) };
        for it in in_target.iter().filter(|it| it.target.is_some() && !it.is_dir()) {
            if git.status(&it.path, false).await? == Status::Tracked {
                return Ok(Some(Self { untracked, tracked: it.path.clone() }));
            }
        }
        let overtaking = brought.oldest_tracked.filter(|(time, _)| *time < written);
        Ok(overtaking.map(|(_, tracked)| Self { untracked, tracked }))
    }

    /// A line for a person.
    pub fn note(&self) -> String {
        format!(
            "the merge had to choose times, and dated untracked files such as {} before tracked \
             ones such as {}; build afresh if a tracked file is made from an untracked one",
            FilePath::new(&self.untracked),
            FilePath::new(&self.tracked)
        )
    }
}

impl Times {
    /// `own` is the time that the target has.
    pub fn of(&self, date: Date, own: Timestamp) -> Timestamp {
        match date {
            Date::Unchanged => own,
            Date::At(time) => time,
            Date::Ranked(..) => self.ranked[&date],
            Date::Written(index) => {
                Timestamp { nanos: self.stamp.nanos - (self.written - index), ..self.stamp }
            }
            Date::Stamp => self.stamp,
        }
    }
}

/// What is known of a touched path.
struct Look {
    status: Status,
    side: Side,
    source: Option<Inode>,
    /// Whether both sides are known to have the same there.
    is_alike: bool,
}

impl<A: Ancestry> Facts<'_, '_, A> {
    async fn look_at(&self, path: &[u8], is_dir: bool) -> Result<(Status, Side)> {
        let side = match self.zones.is_asked_for(path) {
            true => Side::Source,
            false => self.zones.side(self.git, path).await?,
        };
        Ok((self.git.status(path, is_dir).await?, side))
    }

    async fn look_again(&self, touched: &Touched) -> Result<Look> {
        let (path, sides) = (&touched.path, &self.table.sides);
        let (status, side) = self.look_at(path, touched.is_dir()).await?;
        let row = self.table.rows.get(path);
        let source = match row {
            Some(row) => row.source.as_ref().map(|file| file.inode),
            None => sides.source.inode_at(path).await?.map(|(_, inode)| inode),
        };
        let is_alike = match row {
            Some(row) => !row.differs,
            None if side == Side::Source => {
                let (source, target) = Box::pin(sides.versions(path)).await?;
                Box::pin(sides.same(&source, &target)).await?
            }
            None => false,
        };
        Ok(Look { status, side, source, is_alike })
    }
}

impl Touched {
    fn is_dir(&self) -> bool {
        self.target.is_some_and(|(_, inode)| inode.kind == Kind::Directory)
    }
}

/// It leaves out the ignored files that keep the target's times, and directories in which git
/// tracks nothing unless asked.
async fn touched_in_target(
    table: &mut Table<'_, impl Ancestry>,
    git: &Git,
    zones: &Zones,
    enters_untracked: bool,
    since: &[Files],
) -> Result<Vec<Touched>> {
    let is_wanted = |path: Path, is_dir: bool| {
        let answer = async move {
            Ok(match git.status(&path, is_dir).await? {
                Status::Internal => false,
                Status::Ignored => zones.side(git, &path).await? == Side::Source,
                Status::Tracked => true,
                Status::Untracked | Status::Outside => {
                    enters_untracked || !is_dir || path.is_empty()
                }
            })
        };
        answer.boxed()
    };
    let paths = table.target_changes_where(since, is_wanted).await?;
    let (paths, target) = (Vec::from_iter(paths.into_keys()), &table.sides.target);
    target.job().charge(paths.len() as u64 * TOUCHED_BYTES).await?;
    let inodes = in_batches(&paths, |path| target.inode_at(path)).await?;
    let touched = |(path, target): (Path, Option<(Ino, Inode)>)| {
        let time = target.map(|(_, inode)| inode.mtime).unwrap_or_default();
        Touched { path, target, time }
    };
    Ok(paths.into_iter().zip(inodes).map(touched).collect())
}

/// Leaves out the tracked files that only the target touched, and left as they were, before it wrote
/// any other. Whatever rises above them has seen them as they are, and may be an input of theirs.
async fn without_first_rewrites(
    facts: &Facts<'_, '_, impl Ancestry>,
    mut touched: Vec<Touched>,
) -> Result<Vec<Touched>> {
    let Table { rows, sides, .. } = facts.table;
    let mut files = Vec::from_iter(touched.iter().filter(|it| it.target.is_some() && !it.is_dir()));
    files.sort_by_key(|it| it.time);
    let is_rewrite = async |Touched { path, .. }: &&Touched| {
        if rows.contains_key(path)
            || facts.look_at(path, false).await? != (Status::Tracked, Side::Target)
        {
            return Ok(false);
        }
        let (source, target) = Box::pin(sides.versions(path)).await?;
        Box::pin(sides.same(&source, &target)).await
    };
    let mut rewrites = 0;
    for batch in files.chunks(COMPARED_AT_ONCE) {
        let found = in_batches(batch, &is_rewrite).await?.into_iter().take_while(|it| *it).count();
        rewrites += found;
        if found < batch.len() {
            break;
        }
    }
    // A program can date a file back, so only its change time shows that it came before the rest.
    let (mut count, mut newest) = (0, None);
    for (index, file) in files[..rewrites].iter().enumerate() {
        newest = newest.max(file.target.map(|(_, inode)| inode.mtime.max(inode.ctime)));
        if files.get(index + 1).is_none_or(|next| newest < Some(next.time)) {
            count = index + 1;
        }
    }
    let first = BTreeSet::from_iter(files[..count].iter().map(|it| it.path.clone()));
    touched.retain(|it| !first.contains(&it.path));
    Ok(touched)
}

/// Only those that stay as the target has them. A tracked file that the source last touched before
/// it wrote any of the untracked files is left out, since those have all seen it as it is.
async fn touched_in_source(
    facts: &Facts<'_, '_, impl Ancestry>,
    oldest_untracked: Option<Timestamp>,
) -> Result<Vec<Touched>> {
    let mut found = Vec::new();
    for path in &facts.table.touched_in_source {
        let row = &facts.table.rows[path];
        let Some(source) = row.source.as_ref().filter(|_| !row.changes_target()) else { continue };
        let (target, time) = (row.target.as_ref().map(|it| (it.ino, it.inode)), source.inode.mtime);
        let is_seen = !row.differs
            && !source.is_dir()
            && oldest_untracked.is_some_and(|it| time.max(source.inode.ctime) < it)
            && facts.look_at(path, false).await? == (Status::Tracked, Side::Target);
        found.extend((!is_seen).then(|| Touched { path: path.clone(), target, time }));
    }
    Ok(found)
}
