//! Gives new inodes their ids and numbers.
//!
//! An inode has both, because no one value can serve merges and programs at once. Its *id*, an
//! [`Ino`], files its keys and tells a merge that two trees hold the same inode, so sessions that
//! never hear of each other must choose different ones. That takes all 64 bits. Its *number* is what
//! `stat` shows. JavaScript rounds one of more than 53 bits, and a 32-bit program refuses one of more
//! than 32, but a number need only be unique in its own tree. So each tree counts its numbers, forks
//! carry on from the same count, and a merge renumbers the inodes that it brings.

use std::collections::HashSet;
use std::hash::{DefaultHasher, Hash, Hasher};

use bytes::Bytes;
use forklog_core::{Reservation, Result};

use super::values::{decode, encode, malformed};
use super::{Ino, Inode, Key, Tree};
use crate::KeyRange;

/// Smaller numbers belong to inodes that show their ids.
const FIRST_COUNTED: u64 = 1 << 30;
/// Where a tree counts on from, whatever it has stored. The builds of 0.6.0 took numbers without
/// storing the count, so any smaller one may be in use.
const FIRST_TRUSTED: u64 = FIRST_COUNTED + (1 << 28);
/// No id that comes with a number is smaller.
const FIRST_CHOSEN_ID: u64 = 1 << 62;
const KEYS_PER_PAGE: usize = 1024;
/// What a search remembers of an inode, with room for its tables to grow.
const SEEN_BYTES: u64 = 32;
/// Where the numbers of version 1's large ids start. No count gets this far.
const FIRST_FOLDED: u64 = 1 << 52;

impl Inode {
    /// Whether it shows a number of over 32 bits that comes from an id of version 1.
    pub fn has_large_number(&self, Ino(id): Ino) -> bool {
        self.number.is_none() && id >= FIRST_COUNTED
    }

    /// The inode number that programs see. It is below 2^53.
    pub fn shown_number(&self, Ino(id): Ino) -> u64 {
        match self.number {
            Some(number) => number,
            None if id < FIRST_COUNTED => id,
            // Version 1 kept the shard in the top 10 bits. It moves onto the highest bits of the
            // upload, and the low 32 bits, which git's index records, stay as they were.
            None => FIRST_FOLDED | (id.wrapping_add(id >> 54 << 42) % FIRST_FOLDED),
        }
    }
}

/// A tree's count of inode numbers. Whoever takes one must store [`Self::encode`] with the inode,
/// under [`Key::NextNumber`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Numbering {
    next: u64,
}

impl Numbering {
    /// How many ids [`Self::free_ids`] finds.
    pub const FREE_IDS: u64 = 1 << 40;

    pub async fn of(tree: &Tree) -> Result<Self> {
        Ok(Self { next: Self::stored_in(tree).await?.max(FIRST_TRUSTED) })
    }

    async fn stored_in(tree: &Tree) -> Result<u64> {
        let stored = tree.raw().get(&Key::NextNumber.encode()).await?;
        Ok(stored.as_deref().map(Self::decode).transpose()?.map_or(0, |it| it.next))
    }

    /// The same count, which will not give out `number` or a smaller one.
    #[must_use]
    pub fn past(self, number: u64) -> Self {
        Self { next: self.next.max(number + 1) }
    }

    pub fn take(&mut self) -> u64 {
        self.next += 1;
        self.next - 1
    }

    /// Takes a number, and chooses an id for it that is neither in `tree` nor `is_taken`.
    ///
    /// The ids of one `writer` follow each other from a point that its hash selects, so its inodes
    /// lie together in the map, and those of any other writer almost surely lie elsewhere.
    pub async fn take_with_id(
        &mut self,
        tree: &Tree,
        writer: impl Hash,
        is_taken: impl Fn(Ino) -> bool,
    ) -> Result<(u64, Ino)> {
        let start = first_id_of(writer);
        loop {
            let number = self.take();
            let ino = Ino(start + number);
            if !is_taken(ino) && tree.inode(ino).await?.is_none() {
                return Ok((number, ino));
            }
        }
    }

    /// Takes every number that has a certain high half and a low half below 2^31, and returns that high
    /// half. Half of all numbers are left to be counted, so that a tree never runs out.
    pub fn take_era(&mut self) -> Option<u64> {
        let era = Some((self.next >> 32) + 1).filter(|era| era << 32 < FIRST_FOLDED / 2)?;
        self.next = era << 32 | 1 << 31;
        Some(era)
    }

    /// The first of [`Self::FREE_IDS`] ids of which `tree` has none, for a `writer` that must name its
    /// inodes without reading the tree.
    pub async fn free_ids(tree: &Tree, writer: impl Hash) -> Result<Ino> {
        let (mut start, key) = (first_id_of(writer), |id| Key::Inode(Ino(id)).encode());
        loop {
            let range = KeyRange { start: key(start), end: Some(key(start + Self::FREE_IDS)) };
            if tree.raw().scan(&range, 1).await?.is_empty() {
                return Ok(Ino(start));
            }
            start = first_id_of(start);
        }
    }

    pub fn encode(&self) -> Bytes {
        encode(&self.next)
    }

    pub fn decode(bytes: &[u8]) -> Result<Self> {
        let next = decode("count of inodes", bytes)?;
        is_counted(next).then_some(Self { next }).ok_or_else(|| malformed("count of inodes"))
    }
}

/// It leaves room for every number at both ends of the range.
fn first_id_of(writer: impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    writer.hash(&mut hasher);
    FIRST_CHOSEN_ID + (hasher.finish() >> 1)
}

/// What the builds of 0.6.0 have left wrong with a tree's numbers.
#[derive(Default)]
pub struct NumberFaults {
    /// The inodes whose number one with a smaller id has too.
    pub repeated: Vec<Ino>,
    /// Whether the stored count has yet to pass a number in use, which 0.6.0 would give out again.
    pub has_low_count: bool,
}

impl Tree {
    pub async fn number_faults(&self, job: &Reservation) -> Result<NumberFaults> {
        let (mut seen, mut found, mut rest) =
            (HashSet::new(), NumberFaults::default(), KeyRange::all());
        // A build chose the ids of all that it made, so one lookup clears an imported tree.
        let chosen = KeyRange { start: Key::Inode(Ino(FIRST_CHOSEN_ID)).encode(), end: None };
        if self.raw().scan(&chosen, 1).await?.is_empty() {
            return Ok(found);
        }
        let next = Numbering::stored_in(self).await?;
        loop {
            let (page, mut count) = (self.raw().scan(&rest, KEYS_PER_PAGE).await?, 0);
            for (key, value) in &page {
                if let Key::Inode(ino) = Key::decode(key)?
                    && let Some(number) = Inode::decode(value)?.number
                {
                    found.has_low_count |= number >= next;
                    found.repeated.extend((!seen.insert(number)).then_some(ino));
                    count += 1;
                }
            }
            let Some((last, _)) = page.get(KEYS_PER_PAGE - 1) else { return Ok(found) };
            rest = rest.after(last);
            job.charge(count * SEEN_BYTES).await?;
            tokio::task::coop::consume_budget().await;
        }
    }
}

pub(super) fn is_counted(number: u64) -> bool {
    (FIRST_COUNTED..FIRST_FOLDED).contains(&number)
}
