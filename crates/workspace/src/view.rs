//! Everything that a workspace shows at one moment.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use forklog_tree::{Ino, Key, Layered, Map, Tree};
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use crate::blob::Blob;
use crate::files::{Files, edits_since};
use crate::pieces::{Cut, Piece, WHOLE_FILE};

/// What an unsaved key takes in memory besides its bytes.
const EDIT_OVERHEAD_BYTES: usize = 220;
/// No inode is longer, so rewriting one, as every write does, adds nothing.
const SHORT_VALUE_BYTES: usize = 120;
/// What a piece and its blob take besides the data.
const PIECE_BYTES: usize = 300;

#[derive(Clone)]
pub struct View {
    /// The files that have names. Only these are saved.
    pub live: Files,
    orphans: OrdMap<Ino, Arc<Orphan>>,
    /// The cut that will save a change made now.
    pub cut: Cut,
    /// Whether `live` has changed since the last cut.
    pub dirty: bool,
    /// Whether the last cut was the final one.
    pub closed: bool,
    /// The number of the last inode made under this lease. The tree's count leaves out inodes that
    /// never had a name, since those must not cause a save.
    pub last_number: u64,
    /// How much the files have grown under this lease, with orphans counted.
    pub growth: Growth,
    /// How many pieces orphans have. No save frees those.
    pub orphan_pieces: usize,
    edit_bytes: usize,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Growth {
    pub bytes: i64,
    pub inodes: i64,
}

/// An inode with no name, which lives until the kernel forgets it.
#[derive(Clone)]
pub struct Orphan {
    pub files: Files,
    /// What it counts for in the quota.
    pub bytes: i64,
    /// It was made without a name, and may yet get one.
    pub linkable: bool,
}

/// One part of a change. A change that has been planned cannot fail.
pub enum Step<'a> {
    Set(Key, Option<Bytes>),
    Write {
        ino: Ino,
        offset: u64,
        data: &'a [u8],
    },
    Punch {
        ino: Ino,
        range: Range<u64>,
    },
    /// An inode's data and xattrs take this many more bytes.
    Grew(Ino, i64),
    /// An inode has this many more names beside its first. Each counts as an inode in the quota.
    Linked(i64),
    MadeInode {
        number: u64,
    },
    /// Moves an inode out of the live files. `keys` are all of its keys but links and extents.
    Orphan {
        ino: Ino,
        keys: Vec<(Bytes, Bytes)>,
        bytes: i64,
        linkable: bool,
    },
    /// Moves a linkable orphan into the live files.
    Adopt(Ino),
}

impl View {
    pub fn new(saved: Tree) -> Self {
        Self {
            live: Files::new(saved),
            orphans: OrdMap::new(),
            cut: Cut::default(),
            dirty: false,
            closed: false,
            last_number: 0,
            growth: Growth::default(),
            orphan_pieces: 0,
            edit_bytes: 0,
        }
    }

    pub fn files_of(&self, ino: Ino) -> &Files {
        self.orphans.get(&ino).map_or(&self.live, |orphan| &orphan.files)
    }

    pub fn is_orphan(&self, ino: Ino) -> bool {
        self.orphans.contains_key(&ino)
    }

    pub fn is_linkable_orphan(&self, ino: Ino) -> bool {
        self.orphans.get(&ino).is_some_and(|orphan| orphan.linkable)
    }

    /// The memory that saving would free, apart from file data.
    pub fn metadata_bytes(&self) -> usize {
        self.edit_bytes + self.live.pieces.len() * PIECE_BYTES
    }

    /// `keep` makes a blob of data that fits in no earlier one.
    pub fn apply(&mut self, step: Step<'_>, keep: impl FnOnce(&[u8], Cut) -> Arc<Blob>) {
        let cut = self.cut;
        match step {
            Step::Set(key, value) => match self.orphan_mut(key.ino()) {
                Some(orphan) => orphan.files.tree.raw_mut().set(key.encode(), value),
                None => self.set_live(key.encode(), value),
            },
            Step::Write { ino, offset, data } => self.edit_data(ino, |files| {
                if !files.pieces.write_in_place(ino, offset, data, cut) {
                    let range = offset..offset + data.len() as u64;
                    files.pieces.put(ino, Piece::new(range, cut, Some(keep(data, cut))));
                }
            }),
            Step::Punch { ino, range } => {
                self.edit_data(ino, |files| files.pieces.put(ino, Piece::new(range, cut, None)));
            }
            Step::Grew(ino, bytes) => {
                self.growth.bytes += bytes;
                if let Some(orphan) = self.orphan_mut(ino) {
                    orphan.bytes += bytes;
                }
            }
            Step::Linked(names) => self.growth.inodes += names,
            Step::MadeInode { number } => {
                self.last_number = number;
                self.growth.inodes += 1;
            }
            Step::Orphan { ino, keys, bytes, linkable } => {
                let files = self.detach(ino, keys, bytes > 0);
                self.add_orphan(ino, Orphan { files, bytes, linkable });
            }
            Step::Adopt(ino) => self.adopt(ino),
        }
    }

    pub fn orphans(&self) -> Vec<(Ino, Arc<Orphan>)> {
        self.orphans.clone().into_iter().collect()
    }

    pub fn add_orphan(&mut self, ino: Ino, orphan: Orphan) {
        self.orphan_pieces += orphan.files.pieces.len();
        self.orphans.insert(ino, Arc::new(orphan));
    }

    pub fn forget(&mut self, ino: Ino) {
        if let Some(orphan) = self.remove_orphan(ino) {
            self.growth.bytes -= orphan.bytes;
            self.growth.inodes -= 1;
        }
    }

    /// Ends the current cut. Changes from now on belong to the next one.
    pub fn end_cut(&mut self) {
        self.cut.0 += 1;
        self.dirty = false;
    }

    /// The same view over `saved`, which holds the same files as `earlier` and what the cuts up to
    /// `cut` wrote. The live tree was made by editing `earlier`.
    pub fn rebased(&self, saved: Tree, earlier: &Tree, cut: Option<Cut>) -> Rebased {
        let mut next = Self::new(saved);
        for (key, value) in edits_since(earlier, &self.live.tree) {
            next.set_live(key.clone(), value.clone());
        }
        let pieces = &self.live.pieces;
        next.live.pieces = cut.map_or_else(|| pieces.clone(), |cut| pieces.after(cut));
        Rebased { live: next.live, edit_bytes: next.edit_bytes }
    }

    /// Returns the files that it replaces, which are slow to drop.
    pub fn replace_live(&mut self, Rebased { live, edit_bytes }: Rebased) -> Files {
        self.edit_bytes = edit_bytes;
        std::mem::replace(&mut self.live, live)
    }

    fn set_live(&mut self, key: Bytes, value: Option<Bytes>) {
        let map = self.live.tree.raw_mut();
        let (count, key_len) = (map.edit_count(), key.len());
        let value_len = value.as_ref().map_or(0, Bytes::len);
        map.set(key, value);
        if map.edit_count() > count || value_len > SHORT_VALUE_BYTES {
            self.edit_bytes += EDIT_OVERHEAD_BYTES + key_len + value_len;
        }
        self.dirty = true;
    }

    fn edit_data(&mut self, ino: Ino, edit: impl FnOnce(&mut Files)) {
        let Some(orphan) = self.orphan_mut(ino) else { return edit(&mut self.live) };
        let before = orphan.files.pieces.len();
        edit(&mut orphan.files);
        let after = orphan.files.pieces.len();
        self.orphan_pieces = self.orphan_pieces + after - before;
    }

    fn detach(&mut self, ino: Ino, keys: Vec<(Bytes, Bytes)>, has_data: bool) -> Files {
        let mut own = Layered::new(Map::empty(self.live.saved.chunks().clone()));
        for (key, value) in keys {
            own.set(key.clone(), Some(value));
            self.set_live(key, None);
        }
        let pieces = self.live.pieces.take(ino);
        if has_data || pieces.len() > 0 {
            self.live.pieces.put(ino, Piece::new(WHOLE_FILE, self.cut, None));
        }
        Files { saved: self.live.saved.clone(), tree: own.into(), pieces }
    }

    /// A linkable orphan was never saved, so its own keys and pieces are all there is to it.
    fn adopt(&mut self, ino: Ino) {
        let Some(orphan) = self.remove_orphan(ino) else { return };
        for (key, value) in orphan.files.tree.raw().edits() {
            self.set_live(key.clone(), value.clone());
        }
        for (_, piece) in orphan.files.pieces.iter() {
            let mut piece = piece.clone();
            piece.cut = self.cut;
            self.live.pieces.put(ino, piece);
        }
    }

    fn remove_orphan(&mut self, ino: Ino) -> Option<Arc<Orphan>> {
        let orphan = self.orphans.remove(&ino)?;
        self.orphan_pieces -= orphan.files.pieces.len();
        Some(orphan)
    }

    fn orphan_mut(&mut self, ino: Ino) -> Option<&mut Orphan> {
        // Looking first keeps the usual miss from copying shared nodes.
        self.is_orphan(ino).then(|| self.orphans.get_mut(&ino).map(Arc::make_mut))?
    }
}

/// Live files that are ready to replace a view's.
pub struct Rebased {
    live: Files,
    edit_bytes: usize,
}
