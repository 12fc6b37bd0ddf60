//! Spreads the changes of many rows over transactions.

use forklog_core::{FamilyId, Result, SessionId};
use forklog_ledger::begin_on;
use forklog_log::{Shard, Txn};

/// Staging a transaction checks what it read, and meanwhile nothing else in the shard is staged.
const ROWS_PER_TXN: usize = 512;

pub(crate) struct Batches<'a> {
    shard: &'a Shard,
    lock: SessionId,
    open: Option<(Txn, usize)>,
}

impl<'a> Batches<'a> {
    pub fn on(shard: &'a Shard, lock: SessionId) -> Self {
        Self { shard, lock, open: None }
    }

    /// Sessions count from 1, so the lock that these take delays no call.
    pub fn new(shard: &'a Shard, family: FamilyId) -> Self {
        Self::on(shard, SessionId { family, number: 0 })
    }

    /// A transaction with room for one more row. They take effect in order.
    pub async fn next(&mut self) -> Result<&mut Txn> {
        let (txn, rows) = match self.open.take() {
            Some((txn, rows)) if rows < ROWS_PER_TXN => (txn, rows),
            full => {
                if let Some((txn, _)) = full {
                    drop(txn.stage_unsent()?);
                }
                (begin_on(self.shard, self.lock).await?, 0)
            }
        };
        Ok(&mut self.open.insert((txn, rows + 1)).0)
    }

    /// Success also shows that all that was read before is durable, and that this server leads.
    pub async fn commit(self) -> Result<()> {
        match self.open {
            Some((txn, _)) => txn.commit().await,
            None => self.shard.confirm().await,
        }
    }
}
