//! A *delta*: the layer that, above a base, shows the state from which a lease starts.
//!
//! It has every name of each inode that differs from the base's, so that all the names of a hard link
//! stay one file, and a whiteout for each name that is gone. It needs no extended attribute, because a
//! directory that is new or has moved is shown whole.
//!
//! It never shows a node of the base, not even for an unchanged file of a moved directory. The kernel would
//! keep that name for the base's inode after the delta had gone, and give it to other leases' overlays.

use std::collections::{HashMap, HashSet};

use bytes::Bytes;
use forklog_core::Result;
use forklog_tree::{Entry, Ino, Key, Kind, Tree};
use futures::TryStreamExt;
use tokio::task::coop::consume_budget;

use super::survey::Survey;

/// What a name stands for. `None` is a whiteout.
pub type Named = (Bytes, Option<Entry>);

pub struct Delta {
    /// The inodes that have a node in this layer, in order, so the root is first.
    inos: Box<[Ino]>,
    /// Each directory's names, in order.
    directories: HashMap<Ino, Box<[Named]>>,
}

#[derive(Default)]
struct Draft {
    /// The inodes that are shown with all their names.
    inos: HashSet<Ino>,
    /// Those that the base lacks.
    new: HashSet<Ino>,
    /// The names that are not as in the base.
    edited: HashMap<Ino, Vec<Named>>,
    /// The other names of `inos`. Some may be in `edited` too.
    kept: HashMap<Ino, Vec<Named>>,
}

impl Delta {
    /// It takes time by the size of the difference, and adds what it sees to the base's `survey`.
    pub async fn between(base: &Tree, state: &Tree, survey: &mut Survey) -> Result<Self> {
        let mut draft = Draft::default();
        let changed = draft.read_differences(base, state, survey).await?;
        draft.add_names(state, changed).await?;
        draft.inos.insert(Ino::ROOT);
        let directories = loop {
            let (directories, unchanged) = draft.lay_out(base, state).await?;
            if unchanged.is_empty() {
                break directories;
            }
            // Their other names may be in directories that the delta has lacked so far.
            draft.add_names(state, unchanged).await?;
        };
        let mut inos = Box::<[_]>::from_iter(draft.inos);
        inos.sort_unstable();
        Ok(Self { inos, directories })
    }

    pub fn ino_at(&self, index: u32) -> Option<Ino> {
        self.inos.get(index as usize).copied()
    }

    /// `None` if this layer has no name for the inode.
    pub fn index_of(&self, ino: Ino) -> Option<u32> {
        self.inos.binary_search(&ino).ok().map(|index| index as u32)
    }

    pub fn names_in(&self, dir: Ino) -> &[Named] {
        self.directories.get(&dir).map_or(&[], |names| names)
    }

    pub fn lookup(&self, dir: Ino, name: &[u8]) -> Option<Option<Entry>> {
        let names = self.names_in(dir);
        names.binary_search_by(|it| it.0[..].cmp(name)).ok().map(|at| names[at].1)
    }
}

impl Draft {
    /// Returns the inodes that both trees have, and that differ.
    async fn read_differences(
        &mut self,
        base: &Tree,
        state: &Tree,
        survey: &mut Survey,
    ) -> Result<Vec<Ino>> {
        let (mut changed, mut last, mut is_gone) = (Vec::new(), None, false);
        let mut differences = base.raw().differences(state.raw());
        while let Some(batch) = differences.try_next().await? {
            for difference in batch {
                let key = Key::decode(&difference.key)?;
                let ino = key.ino();
                // An inode's keys come together, and its own is the first.
                if last.replace(ino) != Some(ino) {
                    let is_inode = matches!(key, Key::Inode(_));
                    is_gone = is_inode && difference.new.is_none();
                    if is_inode && difference.old.is_none() {
                        self.new.insert(ino);
                        self.inos.insert(ino);
                    } else if !is_gone {
                        changed.push(ino);
                    }
                }
                if let Some(value) = &difference.new {
                    survey.note(&key, value)?;
                }
                if let (Key::Entry { dir, name }, false) = (key, is_gone) {
                    let entry = difference.new.as_deref().map(Entry::decode).transpose()?;
                    self.edited.entry(dir).or_default().push((name, entry));
                }
            }
            consume_budget().await;
        }
        Ok(changed)
    }

    /// Shows these inodes under all their names, and so the directories above them. The names of a new
    /// inode are all edits.
    async fn add_names(&mut self, state: &Tree, mut todo: Vec<Ino>) -> Result<()> {
        while let Some(ino) = todo.pop() {
            if self.inos.insert(ino) {
                let entry = Some(Entry { ino, kind: state.named_inode(ino).await?.kind });
                for link in state.links(ino).await? {
                    self.kept.entry(link.parent).or_default().push((link.name, entry));
                    todo.push(link.parent);
                }
                consume_budget().await;
            }
        }
        Ok(())
    }

    /// The names of each directory, and the files among them that are not yet in `inos`.
    async fn lay_out(
        &mut self,
        base: &Tree,
        state: &Tree,
    ) -> Result<(HashMap<Ino, Box<[Named]>>, Vec<Ino>)> {
        let (mut directories, mut unchanged) = (HashMap::new(), Vec::new());
        // Each directory comes with the one that the base has at its path.
        let mut todo = vec![(Ino::ROOT, Some(Ino::ROOT))];
        while let Some((dir, under)) = todo.pop() {
            let names = self.names_of(base, state, dir, under).await?;
            for (name, entry) in &names {
                let Some(Entry { ino, kind }) = *entry else { continue };
                if kind != Kind::Directory {
                    unchanged.extend((!self.inos.contains(&ino)).then_some(ino));
                    continue;
                }
                let found = match under {
                    Some(under) => base.lookup(under, name).await?,
                    None => None,
                };
                self.inos.insert(ino);
                todo.push((ino, found.filter(|it| it.kind == Kind::Directory).map(|it| it.ino)));
            }
            directories.insert(dir, names.into());
            consume_budget().await;
        }
        Ok((directories, unchanged))
    }

    /// What `dir` must have so that, merged with the base's directory `under`, it is as in `state`.
    async fn names_of(
        &self,
        base: &Tree,
        state: &Tree,
        dir: Ino,
        under: Option<Ino>,
    ) -> Result<Vec<Named>> {
        let mut names = self.edited.get(&dir).cloned().unwrap_or_default();
        names.extend(self.kept.get(&dir).into_iter().flatten().cloned());
        if under != Some(dir) {
            if !self.new.contains(&dir) {
                let all = state.entries(dir, None, usize::MAX).await?;
                names = all.into_iter().map(|it| (it.name, Some(it.entry))).collect();
            }
            if let Some(under) = under {
                let hidden = base.entries(under, None, usize::MAX).await?;
                names.extend(hidden.into_iter().map(|it| (it.name, None)));
            }
        }
        // The sort is stable, so a name's entry comes before its whiteout, and is the one that stays.
        names.sort_by(|a, b| a.0.cmp(&b.0));
        names.dedup_by(|later, earlier| later.0 == earlier.0);
        Ok(names)
    }
}
