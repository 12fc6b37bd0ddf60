//! Finds what in a tree an overlay cannot show, or can show only at a cost.

use std::collections::BTreeSet;
use std::fmt;

use bytes::Bytes;
use forklog_core::Result;
use forklog_tree::{Ino, Inode, Key, Kind, Map, Tree};

use super::nodes::NUMBERS_END;

/// A tree in which more inodes than this have extended attributes is served with them.
pub const FEW_INODES: usize = 64;

/// Why no overlay would show a tree exactly.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unfit {
    Whiteout,
    LargeNumber,
}

impl fmt::Display for Unfit {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Whiteout => {
                write!(f, "it has a character device 0:0, which overlayfs takes for a removed file")
            }
            Self::LargeNumber => {
                write!(f, "it has an inode number that is too large for overlayfs")
            }
        }
    }
}

#[derive(Clone, Default)]
pub struct Survey {
    pub unfit: Option<Unfit>,
    /// The inodes that may have extended attributes. It stops at one more than [`FEW_INODES`].
    pub with_xattrs: BTreeSet<Ino>,
}

impl Survey {
    /// Reads all the metadata of a tree that has no tail, in one round trip for each level.
    pub async fn of(base: &Tree) -> Result<Self> {
        let (mut survey, root) = (Self::default(), base.raw().map().root());
        base.prefetch().await?;
        let note = |key, value| survey.note(&Key::decode(&key)?, &value);
        Map::walk(base.chunks(), root.as_slice(), &mut BTreeSet::new(), |_| true, note).await?;
        Ok(survey)
    }

    pub fn note(&mut self, key: &Key, value: &Bytes) -> Result<()> {
        match key {
            Key::Inode(ino) => {
                let inode = Inode::decode(value)?;
                if inode.kind == Kind::CharDevice && inode.rdev == 0 {
                    self.unfit = Some(Unfit::Whiteout);
                }
                if inode.shown_number(*ino) >= NUMBERS_END || ino.0 >> 61 == 1 {
                    self.unfit = Some(Unfit::LargeNumber);
                }
            }
            Key::Xattr { ino, .. } if self.with_xattrs.len() <= FEW_INODES => {
                self.with_xattrs.insert(*ino);
            }
            _ => {}
        }
        Ok(())
    }
}
