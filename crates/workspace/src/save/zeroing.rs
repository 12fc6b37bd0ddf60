//! Zeroes what the kernel has zeroed at the [edges](crate::edges) of holes.

use std::ops::Range;
use std::sync::Arc;

use forklog_core::Result;
use forklog_tree::Ino;

use super::Saver;
use crate::Mounted;
use crate::fault::persist;
use crate::files::Files;
use crate::view::Step;
use crate::workspace::Shared;

pub async fn match_edges(saver: &Arc<Saver>, shared: &Shared) -> Result<()> {
    let Some(mount) = saver.open_mount() else { return Ok(()) };
    let mut unmatched: Vec<_> = shared.view().edges.all().collect();
    while let Some((ino, edge)) = unmatched.pop() {
        if !edge.is_in_doubt() {
            continue;
        }
        let view = shared.view();
        let compare = || corrections(&*mount, view.files_of(ino), ino, edge.range.clone());
        let Some(corrections) = persist(compare).await? else { break };
        let _turn = shared.turn.lock().await;
        if shared.edit(|view| view.edges.note_match(ino, &edge)) {
            let steps = corrections.iter().map(|(at, data)| Step::Write { ino, offset: *at, data });
            saver.apply(steps.collect()).expect("only a cut closes the view");
        } else {
            let view = shared.view();
            let changed = view.edges.of(ino).iter().filter(|now| now.overlaps(&edge.range));
            unmatched.extend(changed.map(|now| (ino, now.clone())));
        }
    }
    Ok(())
}

/// New contents by offset, or `None` if the mount cannot be asked now. They replace only data, so
/// the inode stays as it is.
async fn corrections(
    mount: &dyn Mounted,
    files: &Files,
    ino: Ino,
    edge: Range<u64>,
) -> Result<Option<Vec<(u64, Vec<u8>)>>> {
    let mut corrections = Vec::new();
    for (at, extent) in files.extents(ino, edge).await? {
        let range = at..at + extent.len();
        let ours = files.saved.chunks().read_extents(&[(at, extent)], range.clone()).await?;
        if ours.iter().all(|byte| *byte == 0) {
            continue;
        }
        let Some(cached) = mount.read_cached(ino.0, range).await? else { return Ok(None) };
        // Any other difference is a store or a write that is still on its way here.
        let mut zeroed = ours.to_vec();
        zeroed.iter_mut().zip(cached).filter(|pair| pair.1 == 0).for_each(|pair| *pair.0 = 0);
        if zeroed != ours {
            corrections.push((at, zeroed));
        }
    }
    Ok(Some(corrections))
}
