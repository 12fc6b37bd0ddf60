//! The strict rule for one path.

use std::sync::Arc;

use forklog_core::Result;
use forklog_protocol::api::ConflictKind;
use forklog_tree::Ino;
use futures::future::try_join;

use crate::file::{File, Version};
use crate::files::{Files, ITEM_BYTES, Memo};
use crate::row::{Clash, Outcome, Renames, Row, Side};

/// The two trees that are merged.
pub struct Sides {
    pub source: Files,
    pub target: Files,
    /// For files with several names, by their addresses. [`Files`] keeps those alive.
    sameness: Memo<(usize, usize), bool>,
    /// For such a file of an ancestor, and whether each side has taken it from the path.
    renames: Memo<(usize, [bool; 2]), Arc<Renames>>,
}

impl Sides {
    pub fn new(source: Files, target: Files) -> Self {
        Self { source, target, sameness: Memo::default(), renames: Memo::default() }
    }

    pub fn of(&self, side: Side) -> &Files {
        match side {
            Side::Source => &self.source,
            Side::Target => &self.target,
        }
    }

    pub async fn versions(&self, path: &[u8]) -> Result<(Version, Version)> {
        Ok((self.source.at(path).await?, self.target.at(path).await?))
    }

    /// A path merges only if every ancestor gives it the same result.
    pub async fn decide(
        &self,
        path: &[u8],
        (source, target): (Version, Version),
        ancestors: Arc<[Files]>,
    ) -> Result<Row> {
        let differs = !self.same(&source, &target).await?;
        let mut row = Row {
            source,
            target,
            differs,
            is_excluded: false,
            is_left_behind: false,
            is_scratch: false,
            winner: None,
            bound_to: None,
            ancestors: ancestors.clone(),
            ancestor_inos: Vec::new(),
            outcome: Outcome::Take(Side::Target),
            rule: None,
        };
        // Most rows are directories on the way to a change, which no ancestor can tell more about.
        if !differs && row.is_dir_on_a_side() {
            return Ok(row);
        }
        let mut outcomes = Vec::new();
        for ancestor in ancestors.iter() {
            let base = ancestor.at(path).await?;
            row.ancestor_inos.extend(base.as_ref().map(|file| file.ino));
            outcomes.push(self.decide_against(path, ancestor, base, &row).await?);
        }
        outcomes.dedup();
        // The ancestors are in the order of their ids, on which no result may depend.
        let conflict = (0..outcomes.len()).filter_map(|at| match &outcomes[at] {
            Outcome::Conflict(it) => {
                Some(((it.kind, Side::BOTH.map(|side| it.new_names(side))), at))
            }
            _ => None,
        });
        let conflict = conflict.max().map(|(_, at)| at);
        if conflict.is_some() || outcomes.len() == 1 {
            row.outcome = outcomes.swap_remove(conflict.unwrap_or(0));
        } else if differs {
            row.outcome = Outcome::conflict(kind_of_edits(true, &row));
        }
        Ok(row)
    }

    async fn decide_against(
        &self,
        path: &[u8],
        ancestor: &Files,
        base: Version,
        row: &Row,
    ) -> Result<Outcome> {
        let (source, target) = (&row.source, &row.target);
        if row.differs {
            if self.same(&base, source).await? {
                return Ok(Outcome::Take(Side::Target));
            }
            if self.same(&base, target).await? {
                return Ok(Outcome::Take(Side::Source));
            }
        } else if source.is_some() {
            return Ok(Outcome::Take(Side::Target));
        }

        let renames = match &base {
            Some(base) => self.renames(ancestor, base, row).await?,
            None => Arc::new(Renames::new(Vec::new(), Vec::new())),
        };
        let rename_against = |other: &Version| match other {
            Some(_) => ConflictKind::RenameEdit,
            None => ConflictKind::RenameDelete,
        };
        let kind = match (renames.of(Side::Source), renames.of(Side::Target)) {
            _ if renames.agree() && !row.differs => return Ok(Outcome::Take(Side::Target)),
            _ if renames.agree() => kind_of_edits(base.is_some(), row),
            (_, []) => rename_against(target),
            ([], _) => rename_against(source),
            _ => ConflictKind::RenameRename,
        };
        let names = Side::BOTH.iter().flat_map(|side| renames.listed(*side, path));
        ancestor.job().charge(names.map(|name| 4 * (ITEM_BYTES + name.len() as u64)).sum()).await?;
        Ok(Outcome::Conflict(Clash { kind, renames: Some(renames) }))
    }

    pub async fn same(&self, left: &Version, right: &Version) -> Result<bool> {
        let (Some(left), Some(right)) = (left, right) else {
            return Ok(left.is_none() && right.is_none());
        };
        let answer = || left.same_as(right, self.target.chunks());
        match left.has_other_names() && right.has_other_names() {
            true => self.sameness.get((address(left), address(right)), answer).await,
            false => Box::pin(answer()).await,
        }
    }

    /// Where the sides moved the file that an ancestor has at the row's path.
    async fn renames(&self, ancestor: &Files, base: &Arc<File>, row: &Row) -> Result<Arc<Renames>> {
        let has_left =
            Side::BOTH.map(|it| row.version(it).as_ref().is_none_or(|it| it.ino != base.ino));
        let answer = || self.find_renames(ancestor, base.ino, has_left);
        match base.has_other_names() {
            true => self.renames.get((address(base), has_left), answer).await,
            false => Box::pin(answer()).await,
        }
    }

    async fn find_renames(
        &self,
        ancestor: &Files,
        ino: Ino,
        has_left: [bool; 2],
    ) -> Result<Arc<Renames>> {
        let new_names = |side: Side| async move {
            let mut names = Vec::new();
            if has_left[side as usize] {
                names = self.of(side).paths_of(ino).await?;
            }
            if !names.is_empty() {
                let old = ancestor.paths_of(ino).await?;
                names.retain(|path| old.binary_search(path).is_err());
            }
            Result::<_>::Ok(names)
        };
        let (source, target) = try_join(new_names(Side::Source), new_names(Side::Target)).await?;
        Ok(Arc::new(Renames::new(source, target)))
    }
}

pub fn address(file: &Arc<File>) -> usize {
    Arc::as_ptr(file).addr()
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
