//! Repairs an index in place. Nothing in the file moves, so a git that is reading it comes to no harm.

use forklog_core::compute;
use forklog_git::index::{Fsmonitor, Index, Patch, UntrackedCache};
use forklog_workspace::{FsResult, Workspace};

use crate::TOKEN_START;
use crate::summary::{IndexFile, parse};

/// Given an index and its cache of untracked files, says what to overwrite.
pub type Repairs = fn(&Index, Option<&UntrackedCache>) -> Vec<Patch>;

/// What keeps an index safe for every git, with the hook or without.
pub fn repairs(index: &Index, cache: Option<&UntrackedCache>) -> Vec<Patch> {
    let too_long = own_extension(index).filter(|it| !it.fits(index));
    let mut patches = too_long.map_or_else(Vec::new, |it| it.emptying());
    patches.extend(cache.and_then(|cache| cache.forgetting_times(index)));
    patches
}

/// As [`repairs`], and git forgets which entries it doubted. The hook names all that need a look,
/// and git would otherwise look at the rest too, and write its index again to note them clean.
pub fn reset(index: &Index, cache: Option<&UntrackedCache>) -> Vec<Patch> {
    emptying(index).chain(cache.and_then(|cache| cache.forgetting_times(index))).collect()
}

/// What makes an index as safe as if no hook had ever been on.
pub fn removals(index: &Index, _: Option<&UntrackedCache>) -> Vec<Patch> {
    emptying(index).chain(UntrackedCache::voiding(index)).collect()
}

/// For an index whose writer was not seen. Another hook's token shows that an included file gave git that
/// hook, which must not rely on our cache.
pub fn repairs_for_any_writer(index: &Index) -> Vec<Patch> {
    let has_other_hook = Fsmonitor::of(index).is_some() && own_extension(index).is_none();
    let repairs = if has_other_hook { removals } else { reset };
    repairs(index, UntrackedCache::of(index).as_ref())
}

fn emptying(index: &Index) -> impl Iterator<Item = Patch> {
    own_extension(index).into_iter().flat_map(|it| it.emptying())
}

/// Any other hook relies on the bitmap beside its token. A hook that failed leaves an empty token.
fn own_extension(index: &Index) -> Option<Fsmonitor> {
    let is_own = |token: &[u8]| token.is_empty() || token.starts_with(TOKEN_START.as_bytes());
    Fsmonitor::of(index).filter(|it| is_own(&it.token))
}

/// Returns whether it changed the file. The mtime stays, since it tells git which entries are racy.
pub async fn mend(workspace: &Workspace, file: IndexFile, repairs: Repairs) -> FsResult<bool> {
    let (bytes, permit) = workspace.inspect(|files| async move { file.read(&files).await }).await?;
    let plan = move || {
        let (index, _permit) = (parse(bytes)?, permit);
        index.patched(repairs(&index, UntrackedCache::of(&index).as_ref()))
    };
    let Some(parts) = compute(plan).await else { return Ok(false) };
    let parts = Vec::from_iter(parts.iter().map(|(at, bytes)| (*at as u64, &bytes[..])));
    workspace.patch(file.ino, &file.inode, &parts).await.map(|()| true)
}
