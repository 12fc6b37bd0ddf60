//! Merges text files line by line.

use std::sync::Arc;

use bytes::Bytes;
use forklog_core::{Reservation, Result, compute};
use forklog_protocol::api::Rule;
use forklog_tree::Chunks;
use futures::future::try_join3;
use gix_imara_diff::InternedInput;
use gix_merge::blob::Resolution;
use gix_merge::blob::builtin_driver::text::{Labels, Options};
use tokio::sync::Semaphore;

use crate::file::{File, Version};
use crate::files::Memo;
use crate::git::Git;
use crate::row::{Outcome, Row, Rows};
use crate::verdict::address;
use crate::{Policy, in_batches};

/// Bounds the memory and time that one file can take on a server.
const TEXT_BYTES_MAX: u64 = 8 << 20;
/// Sixteen small files merge at once, which shares their round trips and takes few threads.
const ROOM_BYTES_MIN: u64 = TEXT_BYTES_MAX / 16;
/// What comparing keeps for each line of each version.
const LINE_BYTES: u64 = 24;
/// Git takes a file for binary if it finds a zero byte this early.
const SNIFFED_BYTES: usize = 8000;

/// What `git merge-file` gives, or `None` where it finds a conflict or a binary file.
pub fn merge_lines(ancestor: &[u8], source: &[u8], target: &[u8]) -> Option<Vec<u8>> {
    let is_binary = |text: &[u8]| text[..text.len().min(SNIFFED_BYTES)].contains(&0);
    if [ancestor, source, target].into_iter().any(is_binary) {
        return None;
    }
    let (mut merged, mut scratch) = (Vec::new(), InternedInput::default());
    let (labels, options) = (Labels::default(), Options::default());
    let merge = gix_merge::blob::builtin_driver::text;
    let resolution = merge(&mut merged, &mut scratch, labels, target, ancestor, source, options);
    (resolution == Resolution::Complete).then_some(merged)
}

/// Merges the conflicting files that git would take for text.
pub(crate) async fn merge_texts(
    rows: &mut Rows,
    git: &Git,
    policy: &Policy,
    job: &Reservation,
) -> Result<()> {
    let is_text_sized = |version: &Version| version.as_deref().is_some_and(is_text_sized);
    let is_candidate =
        |row: &Row| row.is_conflict() && is_text_sized(&row.source) && is_text_sized(&row.target);
    let mut candidates = Vec::from_iter(rows.iter_mut().filter(|(_, row)| is_candidate(row)));
    let merger = Merger {
        git,
        policy,
        job,
        room: Semaphore::new(TEXT_BYTES_MAX as usize),
        linked: Memo::default(),
    };
    let merged = in_batches(&candidates, |(path, row)| merger.merge_row(path, row)).await?;
    for ((_, row), file) in candidates.iter_mut().zip(merged) {
        if let Some(file) = file {
            (row.outcome, row.rule) = (Outcome::Make(file), Some(Rule::Lines));
        }
    }
    Ok(())
}

struct Merger<'a> {
    git: &'a Git,
    policy: &'a Policy,
    job: &'a Reservation,
    /// A permit for each byte of the largest of three versions, so that large files merge in turn.
    room: Semaphore,
    /// For files with several names, by their addresses.
    linked: Memo<[usize; 3], Version>,
}

impl Merger<'_> {
    /// The file that every ancestor of the row gives, if they all give the same one.
    async fn merge_row(&self, path: &[u8], row: &Row) -> Result<Version> {
        let (Some(source), Some(target)) = (&row.source, &row.target) else { return Ok(None) };
        let is_wanted = self.policy.merges_lines_outside_repositories()
            || self.git.repository_at(path, false).await?.is_some();
        if !is_wanted || !self.git.merges_as_text(path).await? {
            return Ok(None);
        }
        let mut results = Vec::new();
        for ancestor in row.ancestors.iter() {
            let Some(base) = ancestor.at(path).await?.filter(|it| is_text_sized(it)) else {
                return Ok(None);
            };
            let versions = [&base, source, target];
            let merged = || self.merge_files(versions, ancestor.chunks());
            results.push(match versions.iter().all(|it| it.has_other_names()) {
                true => self.linked.get(versions.map(address), merged).await?,
                false => merged().await?,
            });
        }
        results.dedup();
        Ok(results.pop().flatten().filter(|_| results.is_empty()))
    }

    /// Attributes merge apart from the text, as a file's mode does in git.
    async fn merge_files(&self, versions: [&Arc<File>; 3], chunks: &Chunks) -> Result<Version> {
        let attributes =
            |it: &Arc<File>| (it.inode.mode, it.inode.uid, it.inode.gid, it.xattrs.clone());
        let [old, theirs, ours] = versions.map(attributes);
        if theirs != old && ours != old && theirs != ours {
            return Ok(None);
        }
        let mut file = File::empty(versions[2].ino, versions[2].inode);
        let File { inode, xattrs, .. } = &**versions[if ours == old { 1 } else { 2 }];
        (file.inode.mode, file.inode.uid, file.inode.gid) = (inode.mode, inode.uid, inode.gid);
        file.xattrs.clone_from(xattrs);

        let largest = versions.iter().map(|it| it.inode.size).max().unwrap_or(0);
        let _room = self.room.acquire_many(largest.max(ROOM_BYTES_MIN) as u32).await;
        // The three versions and their merge, which is at most as large as two of them.
        let text_bytes = 5 * largest;
        self.job.charge(text_bytes).await?;
        let [base, source, target] = versions.map(|it| it.read(chunks, TEXT_BYTES_MAX));
        let (base, source, target) = try_join3(base, source, target).await?;
        let lines =
            [&base, &source, &target].map(|it| it.iter().filter(|it| **it == b'\n').count());
        let line_bytes = LINE_BYTES * lines.iter().sum::<usize>() as u64;
        self.job.charge(line_bytes).await?;
        let merged = compute(move || merge_lines(&base, &source, &target)).await;
        self.job.refund(
            line_bytes + text_bytes
                - merged.as_ref().map_or(0, |it| it.len() as u64).min(text_bytes),
        );
        Ok(merged.map(|text| Arc::new(file.with_bytes(&Bytes::from(text.into_boxed_slice())))))
    }
}

fn is_text_sized(file: &File) -> bool {
    file.is_regular() && file.inode.size <= TEXT_BYTES_MAX
}
