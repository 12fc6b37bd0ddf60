//! Follows paths in a stored tree, as a program would if the tree were its root.

use bytes::Bytes;
use forklog_core::{Error, Result};
use forklog_tree::{Entry, Ino, Kind, Quoted, Tree};

// These are as in Linux.
const LINKS_MAX: usize = 40;
pub const PATH_BYTES_MAX: usize = 4096;
const TEXT_BYTES_MAX: usize = 1 << 20;

/// The names that lead from the root to some place, with no symlink among them. Each has its entry,
/// unless nothing is there.
pub struct Way {
    root: Ino,
    pub names: Vec<(Bytes, Option<Entry>)>,
}

impl Way {
    pub async fn to(tree: &Tree, path: &[u8]) -> Result<Self> {
        Self::under(tree, Ino::ROOT, path).await
    }

    /// As [`Self::to`], but its last name may be a symlink.
    pub async fn to_link(tree: &Tree, path: &[u8]) -> Result<Self> {
        let (above, name) =
            path.split_at(path.iter().rposition(|it| *it == b'/').map_or(0, |at| at + 1));
        let mut way = Self::to(tree, above).await?;
        if !name.is_empty() {
            let entry = match way.end() {
                Some(dir) => tree.lookup(dir.ino, name).await?,
                None => None,
            };
            way.names.push((Bytes::copy_from_slice(name), entry));
        }
        Ok(way)
    }

    /// Takes the directory `root` for the root, which no symlink leads out of.
    pub async fn under(tree: &Tree, root: Ino, path: &[u8]) -> Result<Self> {
        let backwards =
            |path: &[u8]| Vec::from_iter(path.rsplit(|it| *it == b'/').map(Bytes::copy_from_slice));
        if path.len() > PATH_BYTES_MAX {
            return Err(Error::invalid(format!("a path has at most {PATH_BYTES_MAX} bytes")));
        }
        let (mut way, mut names, mut links) =
            (Self { root, names: Vec::new() }, backwards(path), 0..LINKS_MAX);
        while let Some(name) = names.pop() {
            tokio::task::coop::consume_budget().await;
            let entry = match (&name[..], way.end()) {
                (b"" | b".", _) => continue,
                (b"..", _) => {
                    way.names.pop();
                    continue;
                }
                (_, Some(dir)) => tree.lookup(dir.ino, &name).await?,
                (_, None) => None,
            };
            let Some(Entry { kind: Kind::Symlink, ino }) = entry else {
                way.names.push((name, entry));
                continue;
            };
            if links.next().is_none() {
                return Err(Error::invalid(format!("{} has too many symlinks", Quoted(path))));
            }
            let target = tree.target(ino).await?;
            if target.starts_with(b"/") {
                way.names.clear();
            }
            names.extend(backwards(&target));
        }
        Ok(way)
    }

    pub fn end(&self) -> Option<Entry> {
        self.names.last().map_or(Some(Entry { ino: self.root, ..Entry::ROOT }), |(_, entry)| *entry)
    }

    /// It has no leading slash.
    pub fn path(&self) -> Vec<u8> {
        Vec::from_iter(self.names.iter().map(|(name, _)| &name[..])).join(&b'/')
    }
}

pub fn join(dir: &[u8], name: &[u8]) -> Vec<u8> {
    if dir.is_empty() { name.into() } else { [dir, name].join(&b'/') }
}

/// A small file's text, which is empty if there is no such file.
pub async fn read_text(tree: &Tree, path: &str) -> Result<String> {
    let bytes = match Way::to(tree, path.as_bytes()).await?.end() {
        Some(Entry { kind: Kind::File, ino }) => tree.read(ino, 0, TEXT_BYTES_MAX + 1).await?,
        _ => Bytes::new(),
    };
    if bytes.len() > TEXT_BYTES_MAX {
        return Err(Error::invalid(format!("{path} is over {TEXT_BYTES_MAX} bytes")));
    }
    Ok(String::from_utf8_lossy(&bytes).into())
}
