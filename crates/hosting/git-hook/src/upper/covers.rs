//! Finds what an upper layer has in the directories that an index tracks.

use std::io;
use std::mem::MaybeUninit;

use rustix::fs::{FileType, RawDir};

use super::dirs::Dir;
use crate::summary::Tracked;

/// Each level takes a descriptor. Git looks at everything in a deeper directory that the upper has.
const DEPTH_MAX: usize = 64;
const LISTING_BYTES: usize = 32 << 10;

/// For some of an index's directories, by their places in it, where the overlay may differ from the tree.
#[derive(Default)]
pub struct Covers(pub Vec<(usize, Cover)>);

pub enum Cover {
    /// Nothing of the tree holds there or below.
    Whole,
    Part {
        /// The places of tracked files.
        files: Vec<usize>,
        has_untracked: bool,
    },
}

struct Walk<'a> {
    tracked: &'a Tracked,
    uid: u32,
    buffer: Vec<MaybeUninit<u8>>,
    covers: Covers,
}

impl Covers {
    /// It enters no untracked directory, so its cost is that of the tracked ones that have changed.
    pub fn of(top: &Dir, tracked: &Tracked, uid: u32) -> io::Result<Self> {
        let buffer = vec![MaybeUninit::uninit(); LISTING_BYTES];
        let mut walk = Walk { tracked, uid, buffer, covers: Self::default() };
        walk.visit(Some(top), 0, 0).map(|()| walk.covers)
    }
}

impl Walk<'_> {
    fn visit(&mut self, dir: Option<&Dir>, at: usize, depth: usize) -> io::Result<()> {
        let Some(dir) = dir.filter(|it| depth < DEPTH_MAX && it.may_be_listed_by(self.uid)) else {
            self.covers.0.push((at, Cover::Whole));
            return Ok(());
        };
        let Some(upper) = &dir.0 else { return Ok(()) };
        let (tracked, mut listing) = (self.tracked, RawDir::new(upper, &mut self.buffer));
        let directory = &tracked.directories[at];
        let (mut files, mut below, mut has_untracked) = (Vec::new(), Vec::new(), false);
        while let Some(entry) = listing.next() {
            let entry = entry?;
            let (name, kind) = (entry.file_name().to_bytes(), entry.file_type());
            let file = directory.files.binary_search_by_key(&name, |it| tracked.name_of(it)).ok();
            let subdirectory = directory.find_subdirectory(name);
            files.extend(file);
            below.extend(subdirectory);
            has_untracked |= match kind {
                // This is a whiteout, or a device, which git passes over.
                FileType::CharacterDevice => false,
                FileType::Directory => {
                    subdirectory.is_none() && !matches!(name, b"." | b".." | b".git")
                }
                // Git must read new rules, and warns of those that it cannot read.
                _ => file.is_none() || name == b".gitignore",
            };
        }
        if has_untracked || !files.is_empty() {
            self.covers.0.push((at, Cover::Part { files, has_untracked }));
        }
        for (name, place) in below.into_iter().map(|it| &directory.subdirectories[it]) {
            self.visit(dir.merged(name).as_ref(), *place, depth + 1)?;
        }
        Ok(())
    }
}
