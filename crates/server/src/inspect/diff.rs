//! The paths at which two sets of files differ.

use std::sync::Arc;

use forklog_core::{Error, Position, Result};
use forklog_merge::path::below;
use forklog_merge::{File, changed_paths, same};
use forklog_protocol::api::*;
use futures::future::try_join;
use futures::{StreamExt, TryStreamExt, stream};

use super::{Files, file_kind, normalize, patch};
use crate::Node;
use crate::handlers::limits;

/// With the largest patch of one file, this bounds an answer's size.
const PAGE_PATCH_BYTES: usize = 2 << 20;
const PATHS_AT_ONCE: usize = 32;

pub async fn diff_files(node: Arc<Node>, call: DiffFiles) -> Result<ChangePage> {
    let limit = limits::page_size(call.limit)?;
    let only = call.paths.iter().map(normalize).collect::<Result<Vec<_>>>()?;
    let after = call.after.as_ref().map(Base64::bytes).transpose()?;
    let from = match call.from {
        Some(from) => from,
        None => start_of(&node, &call.to).await?,
    };
    let (old, new) = try_join(Files::open(&node, from), Files::open(&node, call.to)).await?;

    let compare = async {
        let mut paths = changed_paths(&old.tree, &new.tree).await?;
        paths.retain(|path| {
            let covers =
                |top: &Vec<u8>| top.is_empty() || top == path || below(top, path).is_some();
            after.as_ref().is_none_or(|after| path > after)
                && (only.is_empty() || only.iter().any(covers))
        });
        let (from, to) = (old.at.clone(), new.at.clone());
        let mut page = ChangePage { from, to, changes: Vec::new(), next: None };
        let mut patch_bytes = 0;
        let changes = stream::iter(paths).map(|path| change_at(&old, &new, path, call.patch));
        let mut changes = changes.buffered(PATHS_AT_ONCE);
        while let Some((path, change)) = changes.try_next().await? {
            let Some(change) = change else { continue };
            patch_bytes += change.patch.as_ref().map_or(0, String::len);
            page.changes.push(change);
            if page.changes.len() == limit || patch_bytes >= PAGE_PATCH_BYTES {
                page.next = Some(Base64::new(&path));
                break;
            }
        }
        Ok(page)
    };
    old.explain(&node, new.explain(&node, compare.await).await).await
}

async fn start_of(node: &Node, to: &Subject) -> Result<Subject> {
    let &Subject::Session(At { session, .. }) = to else {
        return Err(Error::invalid(format!("{to} is not a session, so it has no start"))
            .with_hint("name two things to compare"));
    };
    let parent = node.call(session.shard(), &Show { session }).await?.parent;
    let start = parent.map_or(Position(0), |parent| parent.position);
    Ok(Subject::Session(At { session, when: When::Exactly(start) }))
}

async fn change_at(
    old: &Files,
    new: &Files,
    path: Vec<u8>,
    with_patch: bool,
) -> Result<(Vec<u8>, Option<FileChange>)> {
    let chunks = new.tree.chunks();
    let (old, new) = try_join(File::at(&old.tree, &path), File::at(&new.tree, &path)).await?;
    let (change, kind) = match (&old, &new) {
        (None, Some(file)) => (ChangeKind::Added, file.inode.kind),
        (Some(file), None) => (ChangeKind::Deleted, file.inode.kind),
        (Some(_), Some(file)) if !same(&old, &new, chunks).await? => {
            (ChangeKind::Modified, file.inode.kind)
        }
        _ => return Ok((path, None)),
    };
    let patch = match with_patch {
        true => Some(patch::between(&path, old.as_deref(), new.as_deref(), chunks).await?),
        false => None,
    };
    let patch = patch.as_deref();
    let change = FileChange {
        path: FilePath::new(if path.is_empty() { b"." } else { &path }),
        change,
        kind: file_kind(kind),
        patch: patch.map(|patch| String::from_utf8_lossy(patch).into_owned()),
        patch_base64: patch.filter(|patch| str::from_utf8(patch).is_err()).map(Base64::new),
    };
    Ok((path, Some(change)))
}
