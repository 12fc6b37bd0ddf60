//! What a host writes under a lease.

use std::sync::Arc;

use forklog_core::{Position, Result, UploadId};
use forklog_ledger::{finish, leases, rotation};
use forklog_protocol::node::{Append, ConfirmLease, Fold, Release, RotateUpload};

use crate::{Routes, ShardLeader};

pub fn register(routes: &mut Routes) {
    routes.on_leader(append).on_leader(fold).on_leader(confirm_lease).on_leader(release);
    routes.on_leader(rotate_upload);
}

async fn append(
    led: Arc<ShardLeader>,
    Append { lease, after, change }: Append,
) -> Result<Position> {
    let mut txn = led.begin_on(lease.session).await?;
    let outcome = leases::append(&mut txn, lease, after, change, led.node.env.now()).await;
    led.holders.renew(lease);
    finish(txn, outcome).await
}

async fn fold(led: Arc<ShardLeader>, Fold { lease, position, root }: Fold) -> Result<()> {
    let mut txn = led.begin_on(lease.session).await?;
    let outcome = leases::fold(&mut txn, lease, position, root).await;
    finish(txn, outcome).await
}

async fn rotate_upload(led: Arc<ShardLeader>, call: RotateUpload) -> Result<UploadId> {
    let mut txn = led.begin_on(call.lease.session).await?;
    let outcome = rotation::rotate_upload(&mut txn, &call).await;
    finish(txn, outcome).await
}

async fn confirm_lease(led: Arc<ShardLeader>, ConfirmLease { lease }: ConfirmLease) -> Result<()> {
    led.confirmed(leases::current(&led.shard.view(), lease).await).await.map(drop)
}

async fn release(led: Arc<ShardLeader>, Release { lease }: Release) -> Result<Position> {
    let mut txn = led.begin_on(lease.session).await?;
    let outcome = leases::release(&mut txn, lease, led.node.env.now()).await;
    led.holders.forget(lease);
    finish(txn, outcome).await
}
