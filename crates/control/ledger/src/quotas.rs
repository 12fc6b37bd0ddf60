//! Each team's limit and weight, which the bases' shard keeps. There is no row for the defaults.

use std::collections::BTreeMap;

use forklog_core::{Namespace, Result, Timestamp};
use forklog_log::Txn;
use serde::{Deserialize, Serialize};

use crate::answers::Answer;
use crate::layout::{Key, Parts, QUOTA_COUNTER, QUOTAS};
use crate::{Reader, Row, Writer};

const ROWS_AT_ONCE: usize = 1024;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Quota {
    pub leases: Option<u32>,
    pub weight: u32,
}

impl Default for Quota {
    fn default() -> Self {
        Self { leases: None, weight: 1 }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct QuotaRow {
    pub quota: Quota,
    /// Those of the last calls that changed it under format 4. Later ones are among the answers.
    pub series: Vec<u64>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Quotas {
    /// It grows with every change.
    pub revision: u64,
    pub by_namespace: BTreeMap<Namespace, Quota>,
}

impl Quotas {
    pub fn of(&self, namespace: Namespace) -> Quota {
        self.by_namespace.get(&namespace).copied().unwrap_or_default()
    }
}

pub async fn revision(from: &impl Reader) -> Result<u64> {
    from.counter(QUOTA_COUNTER).await
}

pub async fn all(from: &impl Reader) -> Result<Quotas> {
    let mut quotas = Quotas { revision: revision(from).await?, ..Quotas::default() };
    let mut rest = Key::new(QUOTAS).range();
    loop {
        let page = from.scan_bytes(rest.clone(), ROWS_AT_ONCE).await?;
        for (key, row) in &page {
            let namespace = Namespace(Parts(&key[1..]).number()?);
            quotas.by_namespace.insert(namespace, QuotaRow::decode(row)?.quota);
        }
        let Some((last, _)) = page.last() else { return Ok(quotas) };
        rest.start = [last, &[0][..]].concat().into();
    }
}

/// Only the first copy of a `series` changes anything.
pub async fn change(
    txn: &mut Txn,
    namespace: Namespace,
    series: u64,
    now: Timestamp,
    change: impl FnOnce(&mut Quota),
) -> Result<()> {
    let mut row = txn.row::<QuotaRow>(namespace).await?.unwrap_or_default();
    let answer = Answer::of(namespace, series, &["quota"]);
    if !row.series.contains(&series) && answer.lookup::<()>(txn).await?.is_none() {
        change(&mut row.quota);
        answer.record(txn, &(), now);
        txn.next(QUOTA_COUNTER).await?;
        txn.set(namespace, &row);
    }
    Ok(())
}
