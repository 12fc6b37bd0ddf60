//! Spreads the changes of many rows over commits.

use forklog_core::{FamilyId, Result};
use forklog_ledger::begin;
use forklog_log::{Shard, Txn};

/// Keeps a large pass from holding a family's lock, or filling a slot, for long.
const ROWS_PER_COMMIT: usize = 2048;

pub(crate) struct Batches<'a> {
    shard: &'a Shard,
    family: FamilyId,
    open: Option<(Txn, usize)>,
}

impl<'a> Batches<'a> {
    pub fn new(shard: &'a Shard, family: FamilyId) -> Self {
        Self { shard, family, open: None }
    }

    /// A transaction with room for one more row.
    pub async fn next(&mut self) -> Result<&mut Txn> {
        let (txn, rows) = match self.open.take() {
            Some((txn, rows)) if rows < ROWS_PER_COMMIT => (txn, rows),
            full => {
                if let Some((txn, _)) = full {
                    txn.commit().await?;
                }
                (begin(self.shard, self.family).await?, 0)
            }
        };
        Ok(&mut self.open.insert((txn, rows + 1)).0)
    }

    pub async fn finish(self) -> Result<()> {
        match self.open {
            Some((txn, _)) => txn.commit().await,
            None => Ok(()),
        }
    }
}
