//! Keeps the names that pulls gave before 0.6, which recorded nothing of a pull.
//!
//! A live base loses a name only to an import or a pull, or by being deleted. Each comes here first.

use forklog_core::{BaseId, ErrorKind, Namespace, Result, Snapshot};
use forklog_ledger::bases::{self, Base};
use forklog_ledger::{Reader, finish, origins};
use forklog_tree::Tree;

use crate::ShardLeader;

impl ShardLeader {
    pub(super) async fn keep_old_name(&self, namespace: Namespace, name: &str) -> Result<()> {
        match bases::holder_of(&self.shard, namespace, name).await? {
            Some(id) => self.keep_old_names_of(id, Some(name)).await,
            None => Ok(()),
        }
    }

    pub(super) async fn keep_old_names_of(&self, id: BaseId, moving: Option<&str>) -> Result<()> {
        let Some(base) = self.shard.row::<Base>(id).await? else { return Ok(()) };
        if !origins::may_be_old_pull(&self.shard, &base).await? {
            return Ok(());
        }
        match Tree::open(self.node.chunks.clone(), &Snapshot::of_root(base.root)).image().await {
            Ok(None) => return Ok(()),
            Err(error) if error.kind != ErrorKind::Corrupt => return Err(error),
            // A damaged base may have been an image too, and must remain deletable.
            Ok(Some(_)) | Err(_) => {}
        }
        let mut txn = self.begin(id.0).await?;
        origins::keep_old_names(&mut txn, id, moving);
        finish(txn, Ok(())).await
    }
}
