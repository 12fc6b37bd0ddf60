//! Merges the insides of git repositories, so that they stay valid and lose no commit.
//!
//! Objects only add up. Refs merge by name, whether they are loose or packed. `HEAD` and the index
//! describe one checkout, so they come from one side.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use forklog_core::{Result, SessionId, Timestamp};
use forklog_protocol::api::Rule;
use forklog_tree::{Inode, Kind, Tree};

use crate::changes::children;
use crate::file::File;
use crate::inodes::UNNUMBERED;
use crate::path::{Path, below, join, parents, split};
use crate::row::{Outcome, Row, Side};
use crate::table::Table;
use crate::{Ancestry, in_batches};

/// Holds some 500,000 packed refs.
const PACKED_BYTES_MAX: u64 = 64 << 20;
/// A ref is a hash, or the name of another.
const LOOSE_BYTES_MAX: u64 = 4 << 10;
const HEAD: &[u8] = b"HEAD";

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

/// Each ref's hash, or `ref: ` and the name of another. `HEAD` is among them.
#[derive(Default)]
struct Refs {
    values: BTreeMap<Path, Bytes>,
    packed: BTreeSet<Path>,
}

impl Refs {
    /// Empty unless `dir` is a repository.
    async fn read(tree: &Tree, dir: &[u8]) -> Result<Self> {
        let mut refs = Self::default();
        let (head, loose) = (join(dir, HEAD), join(dir, b"refs"));
        let (Some(_), Some(top)) = (tree.resolve(&head).await?, tree.resolve(&loose).await?) else {
            return Ok(refs);
        };
        let packed = read_file(tree, &join(dir, b"packed-refs"), PACKED_BYTES_MAX).await?;
        for line in packed.split(|&byte| byte == b'\n') {
            let mut words = line.split(|&byte| byte == b' ');
            if let (Some(hash), Some(name)) = (words.next(), words.next())
                && is_ref_name(name)
            {
                refs.values.insert(name.to_vec(), packed.slice_ref(hash));
                refs.packed.insert(name.to_vec());
            }
        }

        let (mut files, mut unlisted) = (vec![head], vec![(loose, top)]);
        while let Some((path, entry)) = unlisted.pop() {
            match entry.kind {
                Kind::Directory => unlisted.extend(children(tree, &path, entry.ino).await?),
                _ if path.ends_with(b".lock") => {}
                _ => files.push(path),
            }
        }
        let texts = files.iter().map(|path| read_file(tree, path, LOOSE_BYTES_MAX)).collect();
        for (path, text) in files.iter().zip(in_batches(texts).await?) {
            if let Some(name) = below(dir, path).filter(|_| !text.is_empty()) {
                refs.values.insert(name.to_vec(), text.slice_ref(text.trim_ascii()));
            }
        }
        Ok(refs)
    }

    /// The branch that is checked out, and its commit.
    fn checkout(&self) -> (Option<&Bytes>, Option<&Bytes>) {
        let head = self.values.get(HEAD);
        (head, head.and_then(|head| self.values.get(head.strip_prefix(b"ref: ")?)))
    }
}

/// An agent wrote the name, and it is about to become a path.
fn is_ref_name(name: &[u8]) -> bool {
    const NAME_BYTES_MAX: usize = 255;
    let is_part = |part: &[u8]| {
        (1..=NAME_BYTES_MAX).contains(&part.len()) && part[0] != b'.' && !part.contains(&0)
    };
    name.starts_with(b"refs/")
        && name.len() <= LOOSE_BYTES_MAX as usize
        && name.split(|&byte| byte == b'/').all(is_part)
}

/// Empty if there is no such file.
async fn read_file(tree: &Tree, path: &[u8], limit: u64) -> Result<Bytes> {
    match File::at(tree, path).await? {
        Some(file) if file.is_regular() => file.read(tree.chunks(), limit).await,
        _ => Ok(Bytes::new()),
    }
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
        let has_moved = |side: &Refs| ancestors.iter().any(|it| it.checkout() != side.checkout());
        let leader = match has_moved(&source) && !has_moved(&target) {
            true => Side::Source,
            false => Side::Target,
        };
        if has_moved(&source) || has_moved(&target) {
            self.table.add([HEAD, b"index"].map(|name| join(self.dir, name)).into()).await?;
            self.undecided(|name, _| name == HEAD || name == b"index")
                .for_each(|it| it.overrule(leader));
        }

        // The refs start as the target's, and each of the source's changes is then made by name.
        let holds_refs = |name: &[u8]| name == b"packed-refs" || name.starts_with(b"refs/");
        let is_kept = |name: &[u8], row: &Row| holds_refs(name) && row.rule == Some(Rule::Lines);
        for (_, row) in self.rows().filter(|(name, row)| is_kept(name, row)) {
            row.rule = None;
        }
        self.undecided(|name, _| holds_refs(name))
            .for_each(|row| row.outcome = Outcome::Take(Side::Target));

        let names: BTreeSet<&Path> = source.values.keys().chain(target.values.keys()).collect();
        for name in names {
            let changed = |side: &Refs| {
                ancestors.iter().any(|it| it.values.get(name) != side.values.get(name))
            };
            let value = source.values.get(name);
            if !changed(&source) || value == target.values.get(name) {
                continue;
            }
            let is_merged = match value {
                _ if name == HEAD => leader == Side::Source,
                _ if changed(&target) => false,
                Some(value) => self.set(name, value).await?,
                None => !target.packed.contains(name) && self.remove(name).await?,
            };
            if !is_merged {
                self.refuse(name, value, source_session).await?;
            }
        }
        self.undecided(|_, row| row.is_conflict()).for_each(|row| row.award(leader));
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

    /// The chosen rows, less those that the caller's own policy has decided.
    fn undecided(
        &mut self,
        is_chosen: impl Fn(&[u8], &Row) -> bool,
    ) -> impl Iterator<Item = &mut Row> {
        let rows = self.rows().filter(move |(name, row)| {
            row.rule.is_none() && !row.is_excluded && is_chosen(name, row)
        });
        rows.map(|(_, row)| row)
    }

    async fn row(&mut self, name: &[u8]) -> Result<&mut Row> {
        let path = join(self.dir, name);
        self.table.add([path.clone()].into()).await?;
        Ok(self.table.rows.get_mut(&path).expect("it was just added"))
    }

    /// Writes a loose ref, unless another ref or the caller's policy is in the way.
    async fn set(&mut self, name: &[u8], value: &Bytes) -> Result<bool> {
        let row = self.row(name).await?;
        if row.rule.is_some() || row.is_excluded || row.result().is_some_and(|file| file.is_dir()) {
            return Ok(row.rule == Some(Rule::TakeSource));
        }
        let dirs = || parents(name).filter(|dir| !dir.is_empty());
        for dir in dirs() {
            if self.row(dir).await?.result().is_some_and(|file| !file.is_dir()) {
                return Ok(false);
            }
        }
        let new =
            |kind, mode| File::empty(UNNUMBERED, Inode::new(kind, mode, Timestamp::default()));
        for dir in dirs() {
            let row = self.row(dir).await?;
            if row.result().is_none() {
                row.outcome = Outcome::Make(Arc::new(new(Kind::Directory, 0o755)));
            }
        }
        let text = Bytes::from([value, &b"\n"[..]].concat());
        let file = new(Kind::File, 0o644).with_bytes(&text);
        self.row(name).await?.outcome = Outcome::Make(Arc::new(file));
        Ok(true)
    }

    async fn remove(&mut self, name: &[u8]) -> Result<bool> {
        let row = self.row(name).await?;
        if row.rule.is_none() && row.source.is_none() {
            row.outcome = Outcome::Take(Side::Source);
        }
        Ok(row.result().is_none())
    }

    /// Reports that the target's ref stands, and gives the source's commit another name.
    async fn refuse(
        &mut self,
        name: &[u8],
        value: Option<&Bytes>,
        source: SessionId,
    ) -> Result<()> {
        let rule = *self.row(name).await?.rule.get_or_insert(Rule::KeepTarget);
        let is_lost = rule == Rule::KeepTarget;
        let Some(hash) = value.filter(|it| is_lost && !it.starts_with(b"ref: ")) else {
            return Ok(());
        };
        let prefix = format!("refs/merged/{source}");
        let saved = join(prefix.as_bytes(), name.strip_prefix(b"refs/").unwrap_or(name));
        if self.set(&saved, hash).await? {
            self.row(&saved).await?.rule = Some(Rule::SaveRef);
        }
        Ok(())
    }
}
