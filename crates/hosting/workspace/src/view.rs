//! Everything that a workspace shows at one moment.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use forklog_tree::{Ino, Key, Tree};
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use crate::blob::Blob;
use crate::files::{Files, edits_since};
use crate::orphan::Orphan;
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
    /// Whether a part of this cut is in `live.saved` already, which then is no state of the log.
    pub has_spilled: bool,
    /// Whether the last cut was the final one.
    pub closed: bool,
    /// The number of the last inode made under this lease. The tree's count leaves out inodes that
    /// never had a name, since those must not cause a save.
    pub last_number: u64,
    /// How much the files have grown under this lease, with orphans counted.
    pub growth: Growth,
    /// The memory that orphans take, apart from data that is still to be uploaded.
    pub orphan_bytes: usize,
    /// Counts the lease's uploads. What only a view with a lower count reaches may be collected.
    pub rotations: u64,
    /// A random number for each file that a reader has asked about. The file keeps it while it only grows.
    pub editions: OrdMap<Ino, u64>,
    edit_bytes: usize,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Growth {
    pub bytes: i64,
    pub inodes: i64,
}

/// One part of a change. A change that has been planned cannot fail.
pub enum Step<'a> {
    Set(Key, Option<Bytes>),
    Write {
        ino: Ino,
        offset: u64,
        data: &'a [u8],
    },
    /// Makes a hole of `range`.
    Punch {
        ino: Ino,
        range: Range<u64>,
    },
    /// Some of a file's bytes, or of its holes, are overwritten or cut off.
    Rewrote(Ino),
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
            has_spilled: false,
            closed: false,
            last_number: 0,
            growth: Growth::default(),
            orphan_bytes: 0,
            rotations: 0,
            editions: OrdMap::new(),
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
            Step::Set(key, value) if self.is_orphan(key.ino()) => {
                self.edit_orphan(key.ino(), |orphan| orphan.set(&key, value));
            }
            Step::Set(key, value) => self.set_live(key.encode(), value),
            Step::Write { ino, offset, data } => self.edit_data(ino, |files| {
                if !files.pieces.write_in_place(ino, offset, data, cut) {
                    let range = offset..offset + data.len() as u64;
                    files.pieces.put(ino, Piece::new(range, cut, Some(keep(data, cut))));
                }
            }),
            Step::Punch { ino, range } => {
                let hole = Piece::new(range, cut, None);
                self.edit_data(ino, |files| files.pieces.put(ino, hole));
            }
            Step::Rewrote(ino) => self.end_edition(ino),
            Step::Grew(ino, bytes) => {
                self.growth.bytes += bytes;
                self.edit_orphan(ino, |orphan| orphan.bytes += bytes);
            }
            Step::Linked(names) => self.growth.inodes += names,
            Step::MadeInode { number } => {
                self.last_number = number;
                self.growth.inodes += 1;
            }
            Step::Orphan { ino, keys, bytes, linkable } => {
                let files = self.detach(ino, &keys, bytes > 0);
                self.add_orphan(ino, Orphan::new(files, bytes, linkable));
            }
            Step::Adopt(ino) => self.adopt(ino),
        }
    }

    /// Whether `step` makes an orphan, or may add to the memory that one takes.
    pub fn grows_orphans(&self, step: &Step<'_>) -> bool {
        match step {
            Step::Orphan { .. } => true,
            Step::Write { ino, .. } | Step::Set(Key::Xattr { ino, .. }, Some(_)) => {
                self.is_orphan(*ino)
            }
            _ => false,
        }
    }

    pub fn orphans(&self) -> Vec<(Ino, Arc<Orphan>)> {
        self.orphans.clone().into_iter().collect()
    }

    pub fn add_orphan(&mut self, ino: Ino, orphan: Orphan) {
        self.orphan_bytes += orphan.memory_bytes();
        self.orphans.insert(ino, Arc::new(orphan));
    }

    /// Whether it keeps anything for `ino` that [`forget`](Self::forget) would drop.
    pub fn remembers(&self, ino: Ino) -> bool {
        self.is_orphan(ino) || self.editions.contains_key(&ino)
    }

    pub fn forget(&mut self, ino: Ino) {
        self.end_edition(ino);
        if let Some(orphan) = self.remove_orphan(ino) {
            self.growth.bytes -= orphan.bytes;
            self.growth.inodes -= 1;
        }
    }

    /// Has `orphans` read their saved extents from `saved`, which has the same ones.
    pub fn rotate(&mut self, orphans: impl Iterator<Item = Ino>, saved: &Tree) {
        for ino in orphans {
            self.edit_orphan(ino, |orphan| orphan.files.saved = saved.clone());
        }
        self.rotations += 1;
    }

    /// Ends the current cut. Changes from now on belong to the next one.
    pub fn end_cut(&mut self) {
        self.cut.0 += 1;
        (self.dirty, self.has_spilled) = (false, false);
    }

    /// Takes `stored`, which has all the live files, in their place. Returns those, which are slow to drop.
    pub fn spill_to(&mut self, stored: Tree) -> Files {
        self.has_spilled = true;
        self.replace_live(Rebased { live: Files::new(stored), edit_bytes: 0 })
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

    fn end_edition(&mut self, ino: Ino) {
        // Looking first keeps the usual miss from copying shared nodes.
        if self.editions.contains_key(&ino) {
            self.editions.remove(&ino);
        }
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
        match self.is_orphan(ino) {
            true => self.edit_orphan(ino, |orphan| edit(&mut orphan.files)),
            false => edit(&mut self.live),
        }
    }

    fn detach(&mut self, ino: Ino, keys: &[(Bytes, Bytes)], has_data: bool) -> Files {
        keys.iter().for_each(|(key, _)| self.set_live(key.clone(), None));
        let pieces = self.live.pieces.take(ino);
        if has_data || pieces.len() > 0 {
            self.live.pieces.put(ino, Piece::new(WHOLE_FILE, self.cut, None));
        }
        Orphan::files(ino, keys, pieces, &self.live.saved)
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
        self.orphan_bytes -= orphan.memory_bytes();
        Some(orphan)
    }

    /// Does nothing unless `ino` is an orphan.
    fn edit_orphan(&mut self, ino: Ino, edit: impl FnOnce(&mut Orphan)) {
        // Looking first keeps the usual miss from copying shared nodes.
        if self.is_orphan(ino)
            && let Some(orphan) = self.orphans.get_mut(&ino).map(Arc::make_mut)
        {
            self.orphan_bytes -= orphan.memory_bytes();
            edit(orphan);
            self.orphan_bytes += orphan.memory_bytes();
        }
    }
}

/// Live files that are ready to replace a view's.
pub struct Rebased {
    live: Files,
    edit_bytes: usize,
}
