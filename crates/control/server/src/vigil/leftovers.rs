//! Deletes the signs of life that their writers failed to delete.

use std::collections::BTreeSet;

use forklog_core::retry::delete_each;
use forklog_protocol::node::SignOfLife;
use tokio::time::{sleep, timeout};

use super::{FORGET_AFTER, STORE_TIMEOUT};
use crate::Node;

/// No key is used twice, so a sign that is in two listings this far apart is long out of date.
pub async fn sweep(node: &Node) {
    let mut earlier = BTreeSet::new();
    loop {
        sleep(FORGET_AFTER).await;
        if let Ok(Ok(listed)) = timeout(FORGET_AFTER, node.store.list(SignOfLife::PREFIX)).await {
            let keys = listed.into_iter().map(|it| it.key);
            let signs = BTreeSet::from_iter(keys.filter(|it| SignOfLife::from_key(it).is_some()));
            let left = Vec::from_iter(signs.intersection(&earlier).cloned());
            let _ = delete_each(STORE_TIMEOUT, &*node.store, &left).await;
            earlier = signs;
        }
    }
}
