//! Finds the bases in which files share inode numbers, as they do in most that 0.6.0 built.

use forklog_core::{BaseId, ErrorKind, Result};
use forklog_protocol::api::{BASES_SHARD, ListBases, Problem, Subject};
use forklog_tree::Tree;
use futures::{StreamExt, TryStreamExt, stream};

use super::problems::PROBLEMS_MAX;
use crate::Node;
use crate::inspect::Files;

const BASES_AT_ONCE: usize = 16;

/// Looks at one base, or else at all but the cached steps. No build uses a step of 0.6.0 again.
pub async fn problems(node: &Node, only: Option<BaseId>) -> Result<Vec<Problem>> {
    if let Some(base) = only {
        return problem_of(node, base).await.map(Vec::from_iter);
    }
    let (mut problems, mut call) = (Vec::new(), ListBases::default());
    loop {
        let Some(page) = if_readable(node.call(BASES_SHARD, &call).await)? else {
            return Ok(problems);
        };
        let asks = stream::iter(page.bases).map(|it| problem_of(node, it.base));
        problems.extend(
            asks.buffered(BASES_AT_ONCE).try_collect::<Vec<_>>().await?.into_iter().flatten(),
        );
        call.after = page.next;
        if call.after.is_none() || problems.len() > PROBLEMS_MAX {
            return Ok(problems);
        }
    }
}

async fn problem_of(node: &Node, base: BaseId) -> Result<Option<Problem>> {
    let count = if_readable(count_repeated(node, base).await)?.unwrap_or(0);
    let message = format!(
        "{count} of its files have another's inode number, in its sessions too; \
        build it again or build FROM it, and then delete it"
    );
    Ok((count > 0).then(|| Problem { at: base.to_string(), file: None, message }))
}

async fn count_repeated(node: &Node, base: BaseId) -> Result<usize> {
    let files = Files::open(node, Subject::Base(base.to_string())).await?;
    let job = node.work.reserve_shared(Tree::FIRST_REACH_BYTES).await?;
    Ok(files.tree.repeated_numbers(&job).await?.len())
}

/// A base may have just been deleted, and the rest of the check reports a damaged tree or shard.
fn if_readable<T>(answer: Result<T>) -> Result<Option<T>> {
    match answer {
        Err(error) if matches!(error.kind, ErrorKind::Corrupt | ErrorKind::NotFound) => Ok(None),
        answer => answer.map(Some),
    }
}
