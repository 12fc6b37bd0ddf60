//! One path's change as a patch that `git apply` takes.

use std::ops::Range;

use bytes::Bytes;
use forklog_core::{Result, compute};
use forklog_merge::File;
use forklog_tree::{Chunks, Kind};
use futures::future::try_join;
use gix_imara_diff::{Algorithm, Diff, Hunk, InternedInput};

/// Larger files count as binary. Even fully escaped, the patch of two then fits in an answer.
const TEXT_BYTES_MAX: u64 = 1 << 20;
const CONTEXT_LINES: u32 = 3;
const SYMLINK_MODE: u32 = 0o120_000;

/// A file as git sees it.
struct Blob {
    mode: u32,
    /// `None` if it is binary.
    text: Option<Bytes>,
}

/// Empty if git could not tell them apart, as with directories or xattrs.
pub async fn between(
    path: &[u8],
    old: Option<&File>,
    new: Option<&File>,
    chunks: &Chunks,
) -> Result<Vec<u8>> {
    let same_bytes = match (old, new) {
        (Some(old), Some(new)) => {
            let inode =
                forklog_tree::Inode { kind: new.inode.kind, size: new.inode.size, ..old.inode };
            let bytes_only = File { inode, xattrs: old.xattrs.clone(), ..new.clone() };
            old.same_as(&bytes_only, chunks).await?
        }
        _ => false,
    };
    let (old, new) = try_join(blob(old, chunks), blob(new, chunks)).await?;
    let path = path.to_vec();
    let is_symlink = |blob: &Blob| blob.mode == SYMLINK_MODE;
    Ok(compute(move || match (&old, &new) {
        (Some(a), Some(b)) if is_symlink(a) != is_symlink(b) => {
            [write(&path, Some(a), None, false), write(&path, None, Some(b), false)].concat()
        }
        _ => write(&path, old.as_ref(), new.as_ref(), same_bytes),
    })
    .await)
}

async fn blob(file: Option<&File>, chunks: &Chunks) -> Result<Option<Blob>> {
    let Some(file) = file else { return Ok(None) };
    Ok(match file.inode.kind {
        Kind::Symlink => Some(Blob { mode: SYMLINK_MODE, text: file.link_target.clone() }),
        Kind::File => {
            let mode = if file.inode.mode & 0o100 == 0 { 0o100_644 } else { 0o100_755 };
            let text = match file.inode.size <= TEXT_BYTES_MAX {
                true => Some(file.read(chunks, TEXT_BYTES_MAX).await?),
                false => None,
            };
            Some(Blob { mode, text: text.filter(|text| !text.contains(&0)) })
        }
        _ => None,
    })
}

fn write(path: &[u8], old: Option<&Blob>, new: Option<&Blob>, same_bytes: bool) -> Vec<u8> {
    let modes = match (old.map(|blob| blob.mode), new.map(|blob| blob.mode)) {
        (None, Some(new)) => format!("new file mode {new:o}\n"),
        (Some(old), None) => format!("deleted file mode {old:o}\n"),
        (Some(old), Some(new)) if old != new => format!("old mode {old:o}\nnew mode {new:o}\n"),
        (Some(_), Some(_)) if !same_bytes => String::new(),
        _ => return Vec::new(),
    };
    let (a, b) = (quote("a/", path), quote("b/", path));
    let mut patch = format!("diff --git {a} {b}\n{modes}").into_bytes();
    let (a, b) = (old.map_or("/dev/null", |_| &a), new.map_or("/dev/null", |_| &b));
    let text = |blob: Option<&Blob>| blob.map_or(Some(Bytes::new()), |blob| blob.text.clone());
    match (text(old), text(new)) {
        _ if same_bytes => {}
        (Some(old), Some(new)) if old == new => {}
        (Some(old), Some(new)) => {
            patch.extend(format!("--- {a}\n+++ {b}\n").bytes());
            write_hunks(&mut patch, &old, &new);
        }
        _ => patch.extend(format!("Binary files {a} and {b} differ\n").bytes()),
    }
    patch
}

/// The library's own printer takes only UTF-8.
fn write_hunks(patch: &mut Vec<u8>, old: &[u8], new: &[u8]) {
    let input = InternedInput::new(old, new);
    let mut diff = Diff::compute(Algorithm::Myers, &input);
    diff.postprocess_lines(&input);
    let hunks: Vec<Hunk> = diff.hunks().collect();
    for group in hunks.chunk_by(|a, b| b.before.start - a.before.end <= 2 * CONTEXT_LINES) {
        let (first, last) = (&group[0], &group[group.len() - 1]);
        let lead = CONTEXT_LINES.min(first.before.start);
        let trail = CONTEXT_LINES.min(input.before.len() as u32 - last.before.end);
        let span = |first: &Range<u32>, last: &Range<u32>| {
            let (start, count) = (first.start - lead, lead + last.end - first.start + trail);
            format!("{},{count}", start + u32::from(count > 0))
        };
        let (before, after) = (span(&first.before, &last.before), span(&first.after, &last.after));
        patch.extend(format!("@@ -{before} +{after} @@\n").bytes());

        let mut lines = |sign: u8, Range { start, end }: Range<u32>| {
            let side = if sign == b'+' { &input.after } else { &input.before };
            for &token in &side[start as usize..end as usize] {
                patch.push(sign);
                patch.extend_from_slice(input.interner[token]);
                if !patch.ends_with(b"\n") {
                    patch.extend_from_slice(b"\n\\ No newline at end of file\n");
                }
            }
        };
        let mut next = first.before.start - lead;
        for hunk in group {
            lines(b' ', next..hunk.before.start);
            lines(b'-', hunk.before.clone());
            lines(b'+', hunk.after.clone());
            next = hunk.before.end;
        }
        lines(b' ', next..next + trail);
    }
}

fn quote(prefix: &str, path: &[u8]) -> String {
    let is_plain = |byte: &u8| byte.is_ascii_graphic() && !b"\"\\".contains(byte);
    let escape = |byte: &u8| match is_plain(byte) || *byte == b' ' {
        true => char::from(*byte).to_string(),
        false => format!("\\{byte:03o}"),
    };
    let escaped: String = path.iter().map(escape).collect();
    let mark = if path.iter().all(is_plain) { "" } else { "\"" };
    format!("{mark}{prefix}{escaped}{mark}")
}
