//! Finds the bases in which files share inode numbers, as they do in most that 0.6.0 built.

use std::sync::Arc;

use forklog_core::{BaseId, ErrorKind, Result, Snapshot, offload};
use forklog_ledger::Reader;
use forklog_ledger::bases::Base;
use forklog_protocol::api::{BASES_SHARD, ListBases, Problem};
use forklog_protocol::{call, while_wanted};
use forklog_tree::Tree;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};

use super::problems::PROBLEMS_MAX;
use crate::{Node, ShardLeader};

const BASES_AT_ONCE: usize = 16;

/// Asks how many inodes of a base have the number of another.
#[derive(Serialize, Deserialize)]
pub struct CountRepeated(BaseId);
call!(CountRepeated => usize, "server/count-repeated-numbers", Binary, Admin, |c| [c.0.0]);

/// Looks at one base, or else at all but the cached steps. No build uses a step of 0.6.0 again.
pub async fn problems(node: &Node, only: Option<BaseId>) -> Result<Vec<Problem>> {
    if let Some(base) = only {
        return problem_of(node, base).await.map(Vec::from_iter);
    }
    let (mut problems, mut call) = (Vec::new(), ListBases::default());
    loop {
        let Some(page) = unless_damaged(node.call(BASES_SHARD, &call).await)? else {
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
    let count = unless_damaged(node.call(BASES_SHARD, &CountRepeated(base)).await)?.unwrap_or(0);
    let message = format!(
        "{count} of its files have another's inode number, in its sessions too; \
        build it again, or build FROM it"
    );
    Ok((count > 0).then(|| Problem { at: base.to_string(), file: None, message }))
}

pub async fn count_repeated(leader: Arc<ShardLeader>, call: CountRepeated) -> Result<usize> {
    let count = offload(async move {
        let Some(base) = leader.shard.row::<Base>(call.0).await? else {
            return leader.confirmed(Ok(0)).await;
        };
        let tree = Tree::open(leader.node.chunks.clone(), &Snapshot::of_root(base.root));
        let job = leader.node.work.reserve_shared(Tree::FIRST_REACH_BYTES).await?;
        Ok(tree.repeated_numbers(&job).await?.len())
    });
    while_wanted(count).await
}

/// The rest of the check reports a tree or a shard that cannot be read.
fn unless_damaged<T>(answer: Result<T>) -> Result<Option<T>> {
    match answer {
        Err(damage) if damage.kind == ErrorKind::Corrupt => Ok(None),
        answer => answer.map(Some),
    }
}
