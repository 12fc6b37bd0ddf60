//! One path's change as a patch that `git apply` takes.

use std::ops::Range;

use bytes::Bytes;
use forklog_core::Result;
use forklog_tree::{Entry, Inode, Kind, Tree};
use futures::future::try_join;
use gix_imara_diff::{Algorithm, Diff, Hunk, InternedInput};

use super::binary::{self, Contents, Progress};
use super::changes::Entries;
use super::compare::same_bytes;
use super::git::GitView;

/// `git apply` takes no patch of a gibibyte or more.
pub const FILE_BYTES_MAX: u64 = 1 << 30;
/// A larger file is sent as a binary one, which can be done in pieces.
const TEXT_BYTES_MAX: u64 = 2 << 20;
/// So is a file whose hunks would be larger than this. Even fully escaped, they fit in an answer.
const HUNK_BYTES_MAX: usize = 2 << 20;
/// What comparing lines takes for each byte, if every line is as short as it can be.
const MEMORY_PER_BYTE: u64 = 24;
const CONTEXT_LINES: u32 = 3;
const SYMLINK_MODE: u32 = 0o120_000;

/// A file or a symlink as git sees it. It sees nothing else.
#[derive(Clone, Copy)]
pub struct Blob<'a> {
    contents: Contents<'a>,
    inode: Inode,
}

/// The old one and the new.
pub type Blobs<'a> = [Option<Blob<'a>>; 2];

pub async fn blobs<'a>(trees: [&'a Tree; 2], entries: Entries) -> Result<Blobs<'a>> {
    let blob = async |tree: &'a Tree, entry| {
        let Some(Entry { ino, kind: Kind::File | Kind::Symlink }) = entry else { return Ok(None) };
        let inode = tree.named_inode(ino).await?;
        Ok(Some(Blob { contents: Contents { tree, ino, size: inode.size }, inode }))
    };
    Ok(try_join(blob(trees[0], entries[0]), blob(trees[1], entries[1])).await?.into())
}

pub fn sizes<'a>(blobs: &'a Blobs) -> impl Iterator<Item = u64> + 'a {
    blobs.iter().flatten().map(|blob| blob.inode.size)
}

/// The most that making their patch, or one piece of it, takes.
pub fn memory_bytes(blobs: &Blobs) -> u64 {
    let cost = |size| match size <= TEXT_BYTES_MAX {
        true => MEMORY_PER_BYTE * size,
        false => 8 * binary::PIECE_BYTES,
    };
    sizes(blobs).map(cost).sum()
}

impl Blob<'_> {
    fn mode(&self) -> u32 {
        match self.inode.kind {
            Kind::Symlink => SYMLINK_MODE,
            _ if self.inode.mode & 0o100 == 0 => 0o100_644,
            _ => 0o100_755,
        }
    }

    /// `None` if it is binary.
    async fn text(blob: Option<Self>) -> Result<Option<Bytes>> {
        let Some(Self { contents: Contents { tree, ino, size }, inode }) = blob else {
            return Ok(Some(Bytes::new()));
        };
        Ok(match inode.kind {
            Kind::Symlink => Some(tree.target(ino).await?),
            _ if size > TEXT_BYTES_MAX => None,
            _ => Some(tree.read_in_steps(ino, 0..size).await?).filter(|text| !text.contains(&0)),
        })
    }
}

/// The patch from where `from` says, and where its next piece starts if this is not all of it. It is
/// empty if git could not tell the two apart.
pub async fn between(
    path: &[u8],
    blobs: Blobs<'_>,
    from: Progress,
    git: &GitView,
) -> Result<(Vec<u8>, Option<Progress>)> {
    let mut patch = Vec::new();
    let next = match blobs {
        [_, new] if from != Progress::START => {
            binary::add_piece(&mut patch, new.map(|new| new.contents), from).await?
        }
        // Git has a file turn into a symlink, or back, by deleting it first.
        [Some(old), Some(new)] if old.inode.kind != new.inode.kind => {
            write(&mut patch, path, [Some(old), None], git).await?;
            write(&mut patch, path, [None, Some(new)], git).await?
        }
        _ => write(&mut patch, path, blobs, git).await?,
    };
    Ok((patch, next))
}

async fn write(
    patch: &mut Vec<u8>,
    path: &[u8],
    blobs @ [old, new]: Blobs<'_>,
    git: &GitView,
) -> Result<Option<Progress>> {
    let (old_text, new_text) = try_join(Blob::text(old), Blob::text(new)).await?;
    let is_same = match (old, new) {
        _ if old_text.is_some() || new_text.is_some() => old_text == new_text,
        (Some(Blob { contents: old, inode }), Some(Blob { contents: new, .. })) => {
            old.size == new.size
                && same_bytes([old.tree, new.tree], [old.ino, new.ino], inode).await?
        }
        _ => false,
    };
    let modes = match blobs.map(|blob| blob.map(|blob| blob.mode())) {
        [None, Some(new)] => format!("new file mode {new:o}\n"),
        [Some(old), None] => format!("deleted file mode {old:o}\n"),
        [Some(old), Some(new)] if old != new => format!("old mode {old:o}\nnew mode {new:o}\n"),
        [Some(_), Some(_)] if !is_same => String::new(),
        _ => return Ok(None),
    };
    let (a, b) = (quote("a/", path), quote("b/", path));
    patch.extend(format!("diff --git {a} {b}\n{modes}").bytes());
    if is_same {
        return Ok(None);
    }
    if let (Some(old_text), Some(new_text)) = (old_text, new_text) {
        let (a, b) = (old.map_or("/dev/null", |_| &a), new.map_or("/dev/null", |_| &b));
        let mut hunks = format!("--- {a}\n+++ {b}\n").into_bytes();
        write_hunks(&mut hunks, &old_text, &new_text);
        if hunks.len() <= HUNK_BYTES_MAX {
            patch.extend(hunks);
            return Ok(None);
        }
    }
    let sides = blobs.map(|blob| blob.map(|blob| blob.contents));
    patch.extend(binary::header(sides, git.object_hash(path).await?).await?.bytes());
    binary::add_piece(patch, sides[1], Progress::START).await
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
