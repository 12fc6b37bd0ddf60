//! Does git's `lstat` of every tracked file, and its search for untracked ones, from the tree's own
//! metadata.
//!
//! The unit of work is one directory, and what was found in one is shared through a [`Reference`].
//! A question costs a step for each directory, and a listing of those that differ from that. Siblings
//! that have changed nothing have the same tree, and share the whole answer.

use std::sync::{Arc, LazyLock};

use forklog_core::Result;
use forklog_git::index::{Directory, Stat, UntrackedCache};
use forklog_tree::{Ino, Inode, Kind, Tree};
use tokio::task::coop::consume_budget;

use crate::earlier::{Basis, Version};
use crate::edited;
use crate::reference::{Reference, Slots};
use crate::shared::{Key, SharedCache, shared_cache};
use crate::summary::{Summary, Tracked, TrackedFile};
use crate::upper::{Cover, Covers};
use crate::user::Viewer;

const LISTING_PAGE: usize = 1024;
/// Git lists a directory again when it hears of a name in it. Any name will do.
const ANY_NAME: &[u8] = b"-";
/// A tree with more edits than a fork inherits has been written to, and so is like no other.
const SHARED_EDITS_MAX: usize = 4096;
/// This is room for the answers of some hundreds of groups of siblings.
const ANSWERS_BYTES: u64 = 8 << 20;

static ANSWERS: LazyLock<SharedCache<Option<Arc<Doubts>>>> =
    LazyLock::new(|| shared_cache(ANSWERS_BYTES));

pub struct Check<'a> {
    pub tree: &'a Tree,
    pub top: Ino,
    pub viewer: Viewer<'a>,
    pub summary: &'a Summary,
    pub tracked: &'a Tracked,
    pub version: Version,
    pub basis: Basis<'a>,
    /// It is `None` unless the tree is the lower of an overlay.
    pub covers: Option<Covers>,
}

/// How one directory of the tree compares with one of the index.
#[derive(Clone)]
pub struct Findings {
    dir: Ino,
    /// Whether each of the index's files is clean by its stat data alone.
    is_clean: Box<[bool]>,
    is_all_clean: bool,
    /// The places of the files that have other names too.
    linked: Box<[usize]>,
    /// Each of the index's subdirectories, if it is there and the user may list it.
    subdirectories: Box<[Option<Ino>]>,
    has_untracked: bool,
    /// Whether git might find a file there to be unchanged, and give its entry new stat data.
    may_refresh: bool,
}

pub struct Doubts {
    /// The paths that git must look at for itself, each ended by a NUL. All of them come from the
    /// index, so they tell its reader no new name.
    pub paths: Vec<u8>,
    /// Whether git might find one of them to be unchanged, and give its entry new stat data.
    pub may_refresh: bool,
}

impl Check<'_> {
    /// It is `None` if git would pass over one of the paths.
    pub async fn doubts(&self) -> Result<Option<Arc<Doubts>>> {
        let work_out = async {
            let doubts = self.work_out_doubts().await?;
            let bytes = doubts.as_ref().map_or(0, |it| it.paths.capacity());
            Result::Ok((doubts.map(Arc::new), bytes as u64))
        };
        Ok(match self.key_with_tree() {
            Some(key) => ANSWERS.get_or_insert_async(&key, work_out).await?.0,
            None => work_out.await?.0,
        })
    }

    async fn work_out_doubts(&self) -> Result<Option<Doubts>> {
        let mut found = self.walk().await?;
        if let Some(covers) = &self.covers {
            self.cover(&mut found, covers);
        }
        let mut paths = Vec::new();
        for (directory, found) in self.tracked.directories.iter().zip(&found) {
            if found.as_ref().is_some_and(|it| it.is_all_clean) {
                continue;
            }
            for (at, file) in directory.files.iter().enumerate() {
                if !found.as_ref().is_some_and(|it| it.is_clean[at]) {
                    paths.extend(directory.path.iter().chain(self.tracked.name_of(file)));
                    paths.push(0);
                }
            }
        }
        if let Some(cache) = &self.summary.cache {
            for directory in self.directories_to_list(cache, &found) {
                if directory.split(|byte| b"/\\".contains(byte)).any(looks_like_git_dir) {
                    return Ok(None);
                }
                paths.extend([directory, ANY_NAME, b"\0"].concat());
            }
        }
        let may_refresh = found[0].is_none()
            || found.iter().flatten().any(|it| it.may_refresh)
            || self.covers.as_ref().is_some_and(|it| !it.0.is_empty());
        Ok(Some(Doubts { paths, may_refresh }))
    }

    /// Turns what was found in an overlay's lower into what is sure to hold in the overlay.
    fn cover(&self, found: &mut Slots, Covers(covers): &Covers) {
        for (at, cover) in covers {
            match (cover, &mut found[*at]) {
                (Cover::Part { files, has_untracked }, Some(findings)) => {
                    Arc::make_mut(findings).doubt(files, *has_untracked);
                }
                (_, slot) => *slot = None,
            }
        }
        for (at, directory) in self.tracked.directories.iter().enumerate() {
            match &mut found[at] {
                None => directory.subdirectories.iter().for_each(|(_, it)| found[*it] = None),
                // A change through another name leaves no trace of itself in this directory.
                Some(findings) if !findings.linked.is_empty() => {
                    let linked = findings.linked.clone();
                    Arc::make_mut(findings).doubt(&linked, true);
                }
                Some(_) => {}
            }
        }
    }

    /// Git may skip a directory only if every name at or below it is tracked, and its cache says so
    /// too. It reads a `.gitignore` that is new only in a directory that it lists, so whatever is
    /// above one that it lists must be listed as well.
    fn directories_to_list<'a>(&self, cache: &'a UntrackedCache, found: &Slots) -> Vec<&'a [u8]> {
        let directories = &self.tracked.directories;
        let mut is_all_tracked = vec![false; directories.len()];
        for (at, directory) in directories.iter().enumerate().rev() {
            is_all_tracked[at] = found[at].as_ref().is_some_and(|it| !it.has_untracked)
                && directory.subdirectories.iter().all(|(_, below)| is_all_tracked[*below]);
        }
        // Where the index has each cached directory.
        let mut places = Vec::<Option<usize>>::with_capacity(cache.directories.len());
        for cached in &cache.directories {
            places.push(match cached.path.strip_suffix(b"/") {
                None => Some(0),
                Some(path) => places[cached.parent].and_then(|parent| {
                    let parent = &directories[parent];
                    let at = parent.find_subdirectory(&path[parent.path.len()..])?;
                    Some(parent.subdirectories[at].1)
                }),
            });
        }
        let (mut named, mut is_above_named) = (Vec::new(), vec![false; places.len()]);
        for (at, cached) in cache.directories.iter().enumerate().rev() {
            let may_skip = !cached.lists_names && places[at].is_some_and(|it| is_all_tracked[it]);
            // Git writes its index again after more than 100 paths, so none is named needlessly.
            let is_implied = is_above_named[at] && cache.invalidates_upwards;
            if !may_skip || is_above_named[at] {
                named.extend((!is_implied).then_some(&cached.path[..]));
                is_above_named[cached.parent] = true;
            }
        }
        named
    }

    /// A slot is empty if the user cannot list such a directory.
    async fn walk(&self) -> Result<Slots> {
        let directories = &self.tracked.directories;
        let edited = edited::by_edits(self.tree).await?;
        let Basis { entries: basis, places } = &self.basis;
        let (reference, different) =
            Reference::choose(self.key(basis.version), basis.tracked, self.tree).await;
        // Siblings ask at once, and all but the first wait here for its findings.
        let mut shared = reference.slots.lock().await;
        if shared.is_empty() {
            self.tree.prefetch().await?;
            shared.resize(basis.tracked.directories.len(), None);
        }
        let mut inos = vec![None; directories.len()];
        let top = self.tree.named_inode(self.top).await?;
        inos[0] = self.viewer.may_list(self.tree, self.top, &top).await?.then_some(self.top);
        let mut found = vec![None; directories.len()];
        for (at, directory) in directories.iter().enumerate() {
            let Some(dir) = inos[at] else { continue };
            let place = places[at].filter(|_| !edited.contains(&dir) && !different.contains(&dir));
            let findings = match place {
                Some(place) => match shared[place].clone().filter(|it| it.dir == dir) {
                    Some(findings) => findings,
                    None => {
                        shared[place].insert(Arc::new(self.compare(directory, dir).await?)).clone()
                    }
                },
                None => {
                    // A directory can be huge, and other mounts gain nothing from waiting for it.
                    drop(shared);
                    let findings = Arc::new(self.compare(directory, dir).await?);
                    shared = reference.slots.lock().await;
                    findings
                }
            };
            for ((_, below), ino) in directory.subdirectories.iter().zip(&findings.subdirectories) {
                inos[*below] = *ino;
            }
            found[at] = Some(findings);
        }
        Ok(found)
    }

    /// All that findings depend on, apart from the tree.
    fn key(&self, index: Version) -> Key {
        let mut hasher = blake3::Hasher::new();
        self.viewer.hash_into(hasher.update(&index.key).update(&index.written.to_le_bytes()));
        hasher.finalize().into()
    }

    /// All that an answer depends on. It is `None` for a tree that no other mount is likely to have.
    fn key_with_tree(&self) -> Option<Key> {
        let map = self.tree.raw();
        let root = map.map().root().filter(|_| map.edit_count() <= SHARED_EDITS_MAX)?;
        self.covers.as_ref().is_none_or(|it| it.0.is_empty()).then_some(())?;
        let mut hasher = blake3::Hasher::new();
        hasher.update(&self.key(self.version)).update(&[self.covers.is_some().into()]);
        hasher.update(&self.top.0.to_le_bytes()).update(&root.hash.0);
        for part in map.edits().flat_map(|(key, value)| [Some(key), value.as_ref()]) {
            // The lengths keep one part from passing for two, and an empty value for a removal.
            hasher.update(&part.map_or(u64::MAX, |it| it.len() as u64).to_le_bytes());
            hasher.update(part.map_or(&[], |it| it));
        }
        Some(hasher.finalize().into())
    }

    async fn compare(&self, directory: &Directory<TrackedFile>, dir: Ino) -> Result<Findings> {
        let mut is_clean = vec![false; directory.files.len()];
        let mut subdirectories = vec![None; directory.subdirectories.len()];
        let (mut has_untracked, mut may_refresh, mut after) = (false, false, None);
        let mut linked = Vec::new();
        loop {
            let page = self.tree.entries_plus(dir, after.as_deref(), LISTING_PAGE).await?;
            for (named, inode) in &page {
                let (name, ino) = (&named.name[..], named.entry.ino);
                // Git warns of an ignore file that it cannot read, if it lists the directory.
                if name == b".gitignore" {
                    let may_read = self.viewer.may(self.tree, ino, inode, 0o4).await?;
                    has_untracked |= inode.kind != Kind::File || !may_read;
                }
                if inode.kind == Kind::Directory {
                    match directory.find_subdirectory(name) {
                        Some(at) if self.viewer.may_list(self.tree, ino, inode).await? => {
                            subdirectories[at] = Some(ino);
                        }
                        // Privileges may let git in after all.
                        Some(_) => (has_untracked, may_refresh) = (true, true),
                        None => has_untracked |= name != b".git",
                    }
                    continue;
                }
                match directory.files.binary_search_by_key(&name, |it| self.tracked.name_of(it)) {
                    Ok(at) => {
                        linked.extend((inode.nlink > 1).then_some(at));
                        let stat = directory.files[at].stat;
                        let matched = stat.filter(|stat| matches(*stat, ino, inode, self.viewer));
                        is_clean[at] = matched.is_some_and(|stat| self.version.trusts(stat));
                        // Git takes another size for a change, unless it has recorded none.
                        let is_resized = |stat: Stat| ![0, inode.size as u32].contains(&stat.size);
                        may_refresh |= matched.is_none() && !stat.is_some_and(is_resized);
                    }
                    Err(_) => has_untracked = true,
                }
            }
            // Cached reads never wait, and this must not hold up the thread's other work.
            consume_budget().await;
            let Some((last, _)) = page.get(LISTING_PAGE - 1) else { break };
            after = Some(last.name.clone());
        }
        let is_all_clean = is_clean.iter().all(|it| *it);
        let (is_clean, linked, subdirectories) =
            (is_clean.into(), linked.into(), subdirectories.into());
        Ok(Findings {
            dir,
            is_clean,
            is_all_clean,
            linked,
            subdirectories,
            has_untracked,
            may_refresh,
        })
    }
}

impl Findings {
    fn doubt(&mut self, files: &[usize], has_untracked: bool) {
        files.iter().for_each(|at| self.is_clean[*at] = false);
        self.is_all_clean &= files.is_empty();
        self.may_refresh |= !files.is_empty();
        self.has_untracked |= has_untracked;
    }
}

/// This is stricter than git is under any settings.
fn matches(stat: Stat, ino: Ino, inode: &Inode, viewer: Viewer) -> bool {
    let mode = match inode.kind {
        Kind::File if inode.mode & 0o100 == 0 => 0o100644,
        Kind::File => 0o100755,
        Kind::Symlink => 0o120000,
        _ => return false,
    };
    let actual = Stat::new(inode.ctime, inode.mtime, inode.size, inode.shown_number(ino));
    let (uid, gid) = viewer.ids_of(inode);
    stat == Stat { mode, dev: stat.dev, uid, gid, ..actual } && u64::from(stat.size) == inode.size
}

/// Git passes over a path with a name that Windows or macOS would take for `.git`.
fn looks_like_git_dir(name: &[u8]) -> bool {
    let name = Vec::from_iter(name.iter().filter(|it| it.is_ascii()).map(u8::to_ascii_lowercase));
    let rest = name.strip_prefix(b".git").or(name.strip_prefix(b"git~1"));
    rest.is_some_and(|rest| rest.first().is_none_or(|next| b". :".contains(next)))
}
