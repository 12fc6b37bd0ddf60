//! Compares two maps at a cost that follows how much they differ.

use std::cmp::Ordering;
use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use forklog_core::{ChunkHash, ChunkRef, Result};
use futures::future::try_join;

use super::{Map, Node};

/// A key whose value differs. `None` means that it is absent on that side.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Difference {
    pub key: Bytes,
    pub old: Option<Bytes>,
    pub new: Option<Bytes>,
}

impl Map {
    /// What turns this map into `new`, in key order. It takes one round trip for each level.
    pub async fn diff(&self, new: &Map) -> Result<Vec<Difference>> {
        if self.root.map(|root| root.hash) == new.root.map(|root| root.hash) {
            return Ok(Vec::new());
        }
        let (old_root, new_root) = try_join(self.root_node(), new.root_node()).await?;
        let top = old_root.level.max(new_root.level);
        let (mut olds, mut news) = (vec![old_root.clone()], vec![new_root.clone()]);
        for level in (1..=top).rev() {
            let (old_children, new_children) = (open(&mut olds, level), open(&mut news, level));
            // A subtree that both sides have holds keys that neither has anywhere else.
            let only_old = without(&old_children, &new_children);
            let only_new = without(&new_children, &old_children);
            let loaded =
                try_join(self.chunks.nodes(&only_old), new.chunks.nodes(&only_new)).await?;
            olds.extend(loaded.0);
            news.extend(loaded.1);
        }
        Ok(compare_leaves(&olds, &news))
    }
}

/// Takes out the nodes at `level`, and returns their children.
fn open(nodes: &mut Vec<Arc<Node>>, level: u8) -> Vec<ChunkRef> {
    nodes
        .extract_if(.., |node| node.level == level)
        .flat_map(|node| node.children.clone())
        .collect()
}

fn without(chunks: &[ChunkRef], others: &[ChunkRef]) -> Vec<ChunkRef> {
    let others: BTreeSet<ChunkHash> = others.iter().map(|chunk| chunk.hash).collect();
    chunks.iter().filter(|chunk| !others.contains(&chunk.hash)).copied().collect()
}

fn compare_leaves(olds: &[Arc<Node>], news: &[Arc<Node>]) -> Vec<Difference> {
    fn places(leaves: &[Arc<Node>]) -> impl Iterator<Item = (&Node, usize)> {
        leaves.iter().flat_map(|leaf| (0..leaf.len()).map(move |index| (&**leaf, index)))
    }
    let (mut olds, mut news) = (places(olds).peekable(), places(news).peekable());
    let mut differences = Vec::new();
    loop {
        let order = match (olds.peek(), news.peek()) {
            (Some((old, i)), Some((new, j))) => old.key(*i).cmp(new.key(*j)),
            (Some(_), None) => Ordering::Less,
            _ => Ordering::Greater,
        };
        let (old, new) = (olds.next_if(|_| order.is_le()), news.next_if(|_| order.is_ge()));
        let Some((leaf, index)) = old.or(new) else { return differences };
        if old.map(|(leaf, i)| leaf.value(i)) != new.map(|(leaf, i)| leaf.value(i)) {
            let value = |(leaf, index): (&Node, usize)| leaf.share(leaf.value(index));
            let key = leaf.share(leaf.key(index));
            differences.push(Difference { key, old: old.map(value), new: new.map(value) });
        }
    }
}
