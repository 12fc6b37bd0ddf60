//! Brings the stat data in an imported git index up to date.
//!
//! Git trusts a file whose inode number, owner, size and times match its index entry, and an import
//! changes the first two. Only those fixed-size fields and the checksum are rewritten, so every
//! offset, and with it every extension, stays valid.

use std::time::Duration;

use bytes::Bytes;
use forklog_core::{Env, Reservation, Result, Timestamp};
use forklog_git::index::{Index, Stat};

use super::draft::Draft;
use super::finish::{Contents, Replacements};
use forklog_tree::{Ino, Inode, Kind};

/// In version 4 a small file can stand for paths of any size. This is room for ten million.
const PATH_BYTES_MAX: usize = 1 << 30;
const INDEX_BYTES_MAX: u64 = 1 << 30;
/// The file, the new one, and what is noted of each entry in between.
const INDEX_COPIES: u64 = 7;

/// The user and group that mounts will show as owning the files.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct GitOwner {
    pub uid: u32,
    pub gid: u32,
}

/// A new index for every repository in `draft`, where their times are changed.
pub(super) async fn refresh(
    draft: &mut Draft,
    contents: &impl Contents,
    owner: GitOwner,
    job: &Reservation,
) -> Result<Replacements> {
    let mut replacements = Replacements::new();
    let mut first_error = None;
    for top in draft.holders_of(b".git") {
        let Some(ino) = draft.file_at(top, b".git/index") else { continue };
        let unreadable = |cause: &str| contents.refusal(&draft.path_of(ino), cause.into());
        job.charge(INDEX_COPIES * draft.attributes(ino).inode.size.min(INDEX_BYTES_MAX)).await?;
        let bytes = contents.read_whole(draft, ino, INDEX_BYTES_MAX).await?;
        match parse(bytes).map_err(unreadable) {
            Ok(index) => {
                let (mtime, bytes) = refresh_one(draft, contents, (top, ino), index, owner).await?;
                let inode = &mut draft.attributes_mut(ino).inode;
                (inode.mtime, inode.atime) = (mtime, mtime);
                replacements.insert(ino, bytes);
            }
            Err(error) if top == Ino::ROOT => return Err(error),
            // A project may keep broken repositories among its test data.
            Err(error) => first_error = first_error.or(Some(error)),
        }
    }
    match replacements.is_empty() {
        true => Err(first_error.unwrap_or_else(|| {
            let error = contents.refusal(b"", "it has no .git/index to refresh".into());
            error.with_hint("import it without --refresh-git-index")
        })),
        false => Ok(replacements),
    }
}

fn parse(bytes: Bytes) -> Result<Index, &'static str> {
    match Index::parse(bytes, PATH_BYTES_MAX).filter(Index::is_intact) {
        Some(index) if index.extension(b"link").is_some() => {
            Err("it is split; run `git update-index --no-split-index` first")
        }
        Some(index) => Ok(index),
        None => Err("it is not a git index of version 2, 3 or 4"),
    }
}

/// A regular file or a symlink, and what its entry in an index records.
pub(super) struct Tracked {
    pub ino: Ino,
    pub size: u64,
    pub target: Option<Bytes>,
    pub stat: Stat,
    pub id: Vec<u8>,
}

/// The new mtime and contents of the index `own`, whose work tree is `top`.
async fn refresh_one(
    draft: &Draft,
    contents: &impl Contents,
    (top, own): (Ino, Ino),
    index: Index,
    owner: GitOwner,
) -> Result<(Timestamp, Bytes)> {
    let (mut stats, mut files, mut if_clean) = (Vec::new(), Vec::new(), Vec::new());
    let mut entries = index.entries();
    while let Some(entry) = entries.next_entry() {
        let is_blob = |&ino: &Ino| matches!(draft.kind(ino), Kind::File | Kind::Symlink);
        if let Some(ino) = draft.find(top, entry.path).filter(is_blob) {
            let (inode, target) = (draft.stored_inode(ino), draft.attributes(ino).target.clone());
            let (stat, id) = (entry.stat, entry.id.to_vec());
            files.push(Tracked { ino, size: inode.size, target, stat, id });
            if_clean
                .push((stats.len(), Stat { mode: stat.mode, ..stat_data(&inode, ino.0, owner) }));
        }
        // With no stat data, git compares the contents of whatever is not shown to be clean.
        stats.push((entry.offset, entry.stat.cleared()));
    }
    let index_mtime = draft.attributes(own).inode.mtime;
    let are_clean = contents.are_clean(files, index.hash(), index_mtime).await?;
    for ((at, stat), _) in if_clean.into_iter().zip(are_clean).filter(|(_, is_clean)| *is_clean) {
        stats[at].1 = stat;
    }

    let mtime = time_past(stats.iter().map(|(_, stat)| i64::from(stat.mtime)), index_mtime).await;
    Ok((mtime, index.rewrite(stats, index.extensions().map(|it| (it.name, it.data)))))
}

/// Git rereads every file that is not a whole second older than the index. The index must not be
/// dated in the future either, or git would miss an edit made in the second that it recorded.
async fn time_past(mtimes: impl Iterator<Item = i64>, own: Timestamp) -> Timestamp {
    let now = Env::real().now();
    let newest = mtimes.filter(|&seconds| seconds <= now.seconds).max().unwrap_or(0);
    if newest == now.seconds {
        tokio::time::sleep(Duration::from_secs(1) - Duration::from_nanos(now.nanos.into())).await;
    }
    own.min(now).max(Timestamp { seconds: newest + 1, nanos: 0 })
}

/// Git does not compare `dev`.
fn stat_data(inode: &Inode, ino: u64, owner: GitOwner) -> Stat {
    let (uid, gid) = (inode.uid.unwrap_or(owner.uid), inode.gid.unwrap_or(owner.gid));
    Stat { uid, gid, ..Stat::new(inode.ctime, inode.mtime, inode.size, ino) }
}

impl Tracked {
    /// Whether git would call it clean unread, given its inode and its number on disk.
    pub fn matches_stat(&self, inode: &Inode, number: u64, index_mtime: Timestamp) -> bool {
        // What is found on disk has both of its ids, so the owner plays no part.
        let actual = stat_data(inode, number, GitOwner { uid: 0, gid: 0 });
        let is_racy = inode.mtime.seconds >= index_mtime.seconds;
        // Git sets the size of a racy entry to zero, so an empty file proves nothing.
        Stat { dev: self.stat.dev, mode: self.stat.mode, ..actual } == self.stat
            && !is_racy
            && inode.size > 0
    }
}
