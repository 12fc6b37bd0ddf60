//! Brings the stat data in an imported git index up to date.
//!
//! Git trusts a file whose inode number, owner, size and times match its index entry, and an import
//! changes the first two. Only those fixed-size fields and the checksum are rewritten, so every
//! offset, and with it every extension, stays valid.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use forklog_core::{Env, Reservation, Result, Timestamp, compute};
use forklog_git::index::{Index, Stat};
use forklog_git::{Attributes, Config, Conversion};

use super::draft::Draft;
use super::finish::{Contents, Replacements};
use forklog_tree::{Ino, Inode, Kind};

/// In version 4 a small file can stand for paths of any size. This is room for ten million.
const PATH_BYTES_MAX: usize = 1 << 30;
const INDEX_BYTES_MAX: u64 = 1 << 30;
/// The file, the new one, and what is noted of each entry in between.
const INDEX_COPIES: u64 = 7;
/// Bounds the settings and attributes that are read of one repository.
const RULES_BYTES_MAX: u64 = 256 << 10;

const ATTRIBUTES: &[u8] = b".gitattributes";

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
    let with_path = |dir| (draft.path_of(dir), dir);
    let attribute_dirs =
        BTreeMap::from_iter(draft.holders_of(ATTRIBUTES).into_iter().map(with_path));
    for top in draft.holders_of(b".git") {
        let Some(ino) = draft.file_at(top, b".git/index") else { continue };
        let unreadable = |cause: &str| contents.refusal(&draft.path_of(ino), cause.into());
        job.charge(INDEX_COPIES * draft.attributes(ino).inode.size.min(INDEX_BYTES_MAX)).await?;
        let bytes = contents.read_whole(draft, ino, INDEX_BYTES_MAX).await?;
        match parse(bytes).map_err(unreadable) {
            Ok(index) => {
                let rules = read_rules(draft, contents, top, &attribute_dirs).await?;
                let (mtime, bytes) =
                    refresh_one(draft, contents, (top, ino), index, rules, owner).await?;
                let inode = &mut draft.attributes_mut(ino).inode;
                (inode.mtime, inode.atime) = (mtime, mtime);
                replacements.insert(ino, bytes);
            }
            Err(error) if top == Ino::ROOT && !draft.is_image => return Err(error),
            // A project may keep broken repositories among its test data.
            Err(error) => first_error = first_error.or(Some(error)),
        }
    }
    // An image is often pulled by a program that cannot know whether it has a repository.
    match replacements.is_empty() && !draft.is_image {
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

/// What says how git converts the files of a work tree.
struct Rules {
    config: Config,
    /// Each with its directory, the weakest first.
    attributes: Vec<(Vec<u8>, Bytes)>,
}

/// For each entry, what git does to a file that has the very bytes of its blob.
fn conversions(index: &Index, rules: Option<Rules>) -> Vec<Conversion> {
    let known = rules.as_ref().map(|Rules { config, attributes }| {
        (config, Attributes::new(b"", attributes.iter().map(|(dir, text)| (&dir[..], &text[..]))))
    });
    let (mut entries, mut conversions) = (index.entries(), Vec::new());
    while let Some(entry) = entries.next_entry() {
        conversions.push(known.as_ref().map_or(Conversion::UNKNOWN, |(config, attributes)| {
            Conversion::of(entry.path, attributes, config).if_staged_as_is()
        }));
    }
    conversions
}

/// It is `None` if there is too much to read, or if a setting names a further file of rules.
async fn read_rules(
    draft: &Draft,
    contents: &impl Contents,
    top: Ino,
    attribute_dirs: &BTreeMap<Vec<u8>, Ino>,
) -> Result<Option<Rules>> {
    let mut start = draft.path_of(top);
    start.extend(start.first().map(|_| b'/'));
    let below = attribute_dirs.range(start.clone()..).filter(|(_, dir)| **dir != top);
    let below =
        below.map_while(|(path, dir)| Some((path.strip_prefix(&start[..])?, *dir, ATTRIBUTES)));
    let at_top = |name: &'static [u8]| (&b""[..], top, name);
    let mut files = vec![at_top(b".git/config"), at_top(ATTRIBUTES)];
    files.extend(below.chain([at_top(b".git/info/attributes")]));
    let (mut texts, mut bytes) = (Vec::new(), 0_u64);
    for (path, dir, name) in files {
        let Some(ino) = draft.file_at(dir, name) else {
            texts.push((path.to_vec(), Bytes::new()));
            continue;
        };
        let size = draft.attributes(ino).inode.size;
        bytes = bytes.saturating_add(size);
        if bytes > RULES_BYTES_MAX {
            return Ok(None);
        }
        texts.push((path.to_vec(), contents.read(ino, size).await?));
    }
    let attributes = texts.split_off(1);
    let config = Config::parse(&texts[0].1).filter(|it| it.get("core.attributesfile").is_none());
    Ok(config.map(|config| Rules { config, attributes }))
}

/// A regular file or a symlink, and what its entry in an index records.
pub(super) struct Tracked {
    pub ino: Ino,
    pub size: u64,
    pub target: Option<Bytes>,
    pub stat: Stat,
    pub id: Vec<u8>,
    conversion: Conversion,
}

/// The new mtime and contents of the index `own`, whose work tree is `top`.
async fn refresh_one(
    draft: &Draft,
    contents: &impl Contents,
    (top, own): (Ino, Ino),
    index: Index,
    rules: Option<Rules>,
    owner: GitOwner,
) -> Result<(Timestamp, Bytes)> {
    let (conversions, index) = compute(move || (conversions(&index, rules), index)).await;
    let (mut stats, mut files, mut if_clean) = (Vec::new(), Vec::new(), Vec::new());
    let mut entries = index.entries();
    while let Some(entry) = entries.next_entry() {
        let is_blob = |&ino: &Ino| matches!(draft.kind(ino), Kind::File | Kind::Symlink);
        if let Some(ino) = draft.find(top, entry.path).filter(is_blob) {
            let (inode, target) = (draft.stored_inode(ino), draft.attributes(ino).target.clone());
            let (stat, id) = (entry.stat, entry.id.to_vec());
            let conversion = conversions[stats.len()];
            files.push(Tracked { ino, size: inode.size, target, stat, id, conversion });
            if_clean.push((
                stats.len(),
                Stat { mode: stat.mode, ..stat_data(&inode, inode.shown_number(ino), owner) },
            ));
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
    /// Whether git may convert a file that has this part, so that its own hash proves nothing.
    pub fn may_convert(&self, part: &[u8]) -> bool {
        self.conversion.foreign.is_some() || self.conversion.may_change(part) == Some(true)
    }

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
