//! Merges one text file line by line.

use std::sync::Arc;

use bytes::Bytes;
use forklog_core::{Result, compute};
use forklog_tree::Chunks;
use futures::future::try_join3;
use gix_imara_diff::InternedInput;
use gix_merge::blob::Resolution;
use gix_merge::blob::builtin_driver::text::{Labels, Options};

use crate::file::File;
use crate::row::Row;

/// Bounds the memory and time that one file can take on a server.
const TEXT_BYTES_MAX: u64 = 8 << 20;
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

/// The file that every ancestor of a conflicting row gives, if they all give the same one.
pub(crate) async fn merge_row(path: &[u8], row: &Row) -> Result<Option<Arc<File>>> {
    let (Some(source), Some(target)) = (&row.source, &row.target) else { return Ok(None) };
    let mut results = Vec::new();
    for ancestor in row.ancestors.iter() {
        let Some(base) = File::at(ancestor, path).await? else { return Ok(None) };
        results.push(merge_files(&base, source, target, ancestor.chunks()).await?);
    }
    results.dedup();
    Ok(results.pop().flatten().filter(|_| results.is_empty()).map(Arc::new))
}

/// Attributes merge apart from the text, as a file's mode does in git.
async fn merge_files(
    base: &File,
    source: &File,
    target: &File,
    chunks: &Chunks,
) -> Result<Option<File>> {
    let attributes = |it: &File| (it.inode.mode, it.inode.uid, it.inode.gid, it.xattrs.clone());
    let [old, theirs, ours] = [base, source, target].map(attributes);
    let is_text_sized = |file: &File| file.is_regular() && file.inode.size <= TEXT_BYTES_MAX;
    let clash = theirs != old && ours != old && theirs != ours;
    if clash || ![base, source, target].into_iter().all(is_text_sized) {
        return Ok(None);
    }
    let mut file = target.clone();
    if ours == old {
        (file.inode.mode, file.inode.uid, file.inode.gid, file.xattrs) = theirs;
    }
    let [base, source, target] = [base, source, target].map(|it| it.read(chunks, TEXT_BYTES_MAX));
    let (base, source, target) = try_join3(base, source, target).await?;
    let merged = compute(move || merge_lines(&base, &source, &target)).await;
    Ok(merged.map(|text| file.with_bytes(&Bytes::from(text))))
}
