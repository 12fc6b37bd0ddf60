//! Keeps the journal of touched paths, and answers git's `core.fsmonitor` hook from it.
//! [`forklog_tree::journal`] has its stored form.
//!
//! A net difference would not do. After `git mv a b; rm b`, git's index names a file that neither
//! the old tree nor the new one has. So every change adds its paths in the step that applies it.
//! Nothing is kept until git first asks, so other programs pay for one lookup.

mod answer;
mod record;

pub use answer::Token;
pub(crate) use record::journaled;

/// About 5,000 new files. Past it the journal is given up, and git looks at everything once.
const JOURNAL_BYTES_MAX: usize = 512 << 10;

/// Git lists nothing inside a directory of this name.
const GIT_DIR: &[u8] = b".git";

/// The path of `name` in `dir`, where the root's path is empty.
fn join(dir: &[u8], name: &[u8]) -> Vec<u8> {
    if dir.is_empty() { name.to_vec() } else { [dir, b"/", name].concat() }
}

/// The path of each directory on the way to `path`, but for the root, and then `path` itself.
fn way_to(path: &[u8]) -> impl Iterator<Item = &[u8]> {
    let ends = (0..path.len()).filter(|&at| path[at] == b'/').chain([path.len()]);
    ends.map(|end| &path[..end])
}

fn is_inside_git_dir(path: &[u8]) -> bool {
    path.rsplit(|&byte| byte == b'/').skip(1).any(|name| name == GIT_DIR)
}
