//! Reads of a tree whose size the workspace decides. Each charges a job before it allocates much.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use forklog_core::{ChunkRef, Reservation, Result};
use futures::stream::BoxStream;
use futures::{StreamExt, stream};

use crate::{DirEntry, Extent, Ino, Key, KeyRange, Reached, Tree};

/// How many keys are read before they are charged for.
const PAGE_LEN: usize = 1024;
/// A set of references is at most this much larger than the leaves that they came from.
const REACHED_BYTES_PER_NODE_BYTE: u64 = 2;
const FIRST_REACH_BYTES: u64 = 4 << 20;

impl Tree {
    /// A whole directory in the order of its names. Each entry is charged its name and `cost`.
    pub async fn entries_within(
        &self,
        dir: Ino,
        job: &Reservation,
        cost: u64,
    ) -> Result<Vec<DirEntry>> {
        let (mut all, mut range) = (Vec::new(), Key::entries_of(dir));
        loop {
            let page = self.entries_in(&range, PAGE_LEN).await?;
            job.charge(page.iter().map(|it| cost + it.name.len() as u64).sum()).await?;
            // The names are copied, since a slice would keep its whole node in memory.
            let copy = |it: &DirEntry| DirEntry { name: Bytes::copy_from_slice(&it.name), ..*it };
            all.extend(page.iter().map(copy));
            let Some(last) = page.get(PAGE_LEN - 1) else { break };
            range = range.after(&Key::Entry { dir, name: last.name.clone() }.encode());
        }
        all.sort_unstable_by(|a, b| a.name.cmp(&b.name));
        Ok(all)
    }

    /// A file's extents in order, each with its offset, a bounded number at a time.
    pub fn extent_pages(&self, ino: Ino) -> BoxStream<'_, Result<Vec<(u64, Extent)>>> {
        let next = move |range: Option<KeyRange>| async move {
            let Some(range) = range else { return Ok(None) };
            let page = self.raw().scan(&range, PAGE_LEN).await?;
            let rest = page.get(PAGE_LEN - 1).map(|(last, _)| range.after(last));
            let extent = |(key, value)| match Key::decode(&key)? {
                Key::Extent { offset, .. } => Ok((offset, Extent::decode(&value)?)),
                _ => unreachable!("the range holds only extents"),
            };
            Ok(Some((page.into_iter().map(extent).collect::<Result<_>>()?, rest)))
        };
        stream::try_unfold(Some(Key::extents_of(ino)), next).boxed()
    }

    /// As [`Self::reach`]. A walk that outgrows what it was charged stops at the branches, which
    /// tell how large it is, and starts again once that is charged.
    pub async fn reach_within(
        &self,
        job: &Reservation,
        enter: impl Fn(&ChunkRef) -> bool,
    ) -> Result<Reached> {
        let (mut charged, mut wanted) = (0, FIRST_REACH_BYTES);
        loop {
            job.charge(wanted - charged).await?;
            charged = wanted;
            let needed = AtomicU64::new(0);
            let fits = |node: &ChunkRef| {
                let bytes = REACHED_BYTES_PER_NODE_BYTE * u64::from(node.len);
                needed.fetch_add(bytes, Relaxed) + bytes <= charged
            };
            let mut reached = Reached::default();
            self.reach(&mut reached, |node| enter(node) && fits(node)).await?;
            wanted = needed.into_inner();
            if wanted <= charged {
                job.refund(charged - wanted);
                return Ok(reached);
            }
        }
    }
}
