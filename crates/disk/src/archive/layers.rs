//! Unpacks a layer of an image over those below it, as the OCI image specification says.

use forklog_core::{Reservation, Result};
use forklog_tree::{Ino, Kind};

use super::listing::{Listed, charge};
use super::refusal;
use super::unpacked::Unpacked;
use crate::components;

/// A member with this before its name removes that name.
const WHITEOUT: &[u8] = b".wh.";
/// A member with this name removes everything in its directory.
const OPAQUE: &[u8] = b".wh..wh..opq";

impl Unpacked {
    pub async fn add_layer(&mut self, members: &[Listed], job: &Reservation) -> Result<()> {
        let is_marker = |it: &&Listed| components(&it.path).any(|name| name.starts_with(WHITEOUT));
        // Whiteouts hide only what is below, wherever they come in their own layer.
        for Listed { path, .. } in members.iter().filter(is_marker) {
            self.hide(path).map_err(|cause| refusal(path, cause))?;
            tokio::task::coop::consume_budget().await;
        }
        for member in members.iter().filter(|it| !is_marker(it)) {
            // The draft has its own copy, and one layer may come many times.
            charge(job, member.cost()).await?;
            self.add(member.clone(), job).await?;
        }
        Ok(())
    }

    /// It follows no symlink, since its layer may be about to put a directory in that link's place.
    fn hide(&mut self, path: &[u8]) -> Result<(), &'static str> {
        let (mut names, draft) = (components(path), &mut self.draft);
        let Some(marker) = names.next_back() else { return Ok(()) };
        let dir = names.try_fold(Ino::ROOT, |dir, name| draft.lookup(dir, name));
        match (marker.strip_prefix(WHITEOUT), dir.filter(|&it| draft.kind(it) == Kind::Directory)) {
            (Some(b"" | b"." | b".."), _) => return Err("it is a whiteout for no name"),
            (_, Some(dir)) if marker == OPAQUE => {
                for name in Vec::from_iter(draft.entries(dir).map(|(name, _)| name.clone())) {
                    draft.unlink(dir, &name);
                }
            }
            (Some(name), Some(dir)) => draft.unlink(dir, name),
            _ => {}
        }
        Ok(())
    }
}
