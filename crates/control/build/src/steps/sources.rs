//! Finds and walks what a source of `COPY` names.

use bytes::Bytes;
use forklog_core::{Error, Reservation, Result};
use forklog_tree::{Entry, Kind, Tree};

use super::paths::{PATH_BYTES_MAX, Way, join};
use crate::patterns::{ContextFilter, has_wildcard, names_in, wildcard};

/// What a name costs in a listing, besides its path.
const NAME_COST_BYTES: u64 = 200;
/// Enough to list some thousands of names without waiting again.
pub const LISTING_BYTES: u64 = 1 << 20;

/// A tree to copy from. Only the context has a filter.
#[derive(Clone, Copy)]
pub struct Files<'a> {
    pub tree: &'a Tree,
    pub filter: Option<&'a ContextFilter>,
    /// Whether a source that is a symlink stands for itself.
    pub keeps_links: bool,
}

#[derive(Clone)]
pub struct Member {
    /// It is that of the symlink, if the source named one.
    pub name: Bytes,
    pub path: Vec<u8>,
    pub entry: Entry,
    /// How far it lies below what the source named.
    pub depth: usize,
}

impl<'a> Files<'a> {
    pub fn all_of(tree: &'a Tree) -> Self {
        Self { tree, filter: None, keeps_links: false }
    }

    /// What a source stands for. As in BuildKit, one with wildcards may stand for nothing.
    pub async fn matches(self, source: &str, job: &Reservation) -> Result<Vec<Member>> {
        if source.len() > PATH_BYTES_MAX {
            return Err(too_long());
        }
        let (mut paths, mut follows_symlinks) = (vec![Vec::new()], true);
        for name in names_in(source) {
            // As in BuildKit, the way from a wildcard to the last name leads through no symlink.
            if !follows_symlinks {
                paths = self.directories_among(paths).await?;
            }
            if !has_wildcard(name) {
                paths = paths.iter().map(|dir| join(dir, name.as_bytes())).collect();
                continue;
            }
            let is_match = wildcard(name)?;
            follows_symlinks = false;
            for path in std::mem::take(&mut paths) {
                let Some(dir) = Way::to(self.tree, &path).await?.end() else { continue };
                let cost = NAME_COST_BYTES + (path.len() + source.len()) as u64;
                let mut entries = self.tree.entries_within(dir.ino, job, cost).await?;
                entries.retain(|it| is_match(&it.name));
                paths.extend(entries.iter().map(|it| join(&path, &it.name)));
            }
        }
        let mut found = Vec::new();
        for written in paths {
            let way = match self.keeps_links {
                true => Way::to_link(self.tree, &written).await?,
                false => Way::to(self.tree, &written).await?,
            };
            let Some(entry) = way.end() else { continue };
            let name = written.rsplit(|it| *it == b'/').next().unwrap_or_default().to_vec().into();
            let member = Member { name, path: way.path(), entry, depth: 0 };
            let is_sent = self.filter.is_none_or(|it| it.sends(&written, member.is_directory()));
            if written.is_empty() || is_sent && self.is_kept(&member, job).await? {
                found.push(member);
            }
        }
        if found.is_empty() && !has_wildcard(source) {
            return Err(match self.filter {
                Some(_) => Error::invalid(format!("the context has no {source:?}, or ignores it")),
                None => Error::invalid(format!("what --from names has no {source:?}")),
            });
        }
        Ok(found)
    }

    async fn directories_among(self, paths: Vec<Vec<u8>>) -> Result<Vec<Vec<u8>>> {
        let mut directories = Vec::new();
        for path in paths {
            let (above, name) =
                path.split_at(path.iter().rposition(|it| *it == b'/').map_or(0, |at| at + 1));
            if let Some(dir) = Way::to(self.tree, above).await?.end()
                && self
                    .tree
                    .lookup(dir.ino, name)
                    .await?
                    .is_some_and(|it| it.kind == Kind::Directory)
            {
                directories.push(path);
            }
        }
        Ok(directories)
    }

    async fn is_kept(self, member: &Member, job: &Reservation) -> Result<bool> {
        Ok(self.keeps(&member.path) || !self.walk(member.clone(), job).await?.is_empty())
    }

    fn keeps(self, path: &[u8]) -> bool {
        path.is_empty() || self.filter.is_none_or(|filter| filter.keeps(path))
    }

    /// `top` and all that is under it, depth first and in the order of their names. An ignored
    /// directory is among them only if something in it is not ignored.
    pub async fn walk(self, top: Member, job: &Reservation) -> Result<Vec<Member>> {
        let (mut pending, mut found, mut ignored_above) = (vec![top], Vec::new(), Vec::new());
        while let Some(member) = pending.pop() {
            // Cached reads never wait, and a job that never waits cannot be stopped.
            tokio::task::coop::consume_budget().await;
            let (path, depth) = (&member.path, member.depth);
            if path.len() > PATH_BYTES_MAX {
                return Err(too_long());
            }
            let is_kept = self.keeps(path);
            if member.is_directory()
                && (is_kept || self.filter.is_some_and(|it| it.sends(path, true)))
            {
                let cost = NAME_COST_BYTES + path.len() as u64;
                for it in
                    self.tree.entries_within(member.entry.ino, job, cost).await?.into_iter().rev()
                {
                    let (path, depth) = (join(path, &it.name), depth + 1);
                    pending.push(Member { name: it.name, path, entry: it.entry, depth });
                }
            }
            ignored_above.retain(|above: &Member| above.depth < depth);
            ignored_above.push(member);
            if is_kept {
                found.append(&mut ignored_above);
            }
        }
        Ok(found)
    }
}

fn too_long() -> Error {
    Error::invalid(format!("a source's path is over {PATH_BYTES_MAX} bytes"))
}

impl Member {
    pub fn is_directory(&self) -> bool {
        self.entry.kind == Kind::Directory
    }
}
