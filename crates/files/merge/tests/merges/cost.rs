//! A merge reads in proportion to the change.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicUsize, Ordering};

use forklog_core::{Edits, Position, Reservation, Result, Snapshot};
use forklog_merge::{
    Action, Ancestry, Exclusion, Graph, Inputs, Link, Policy, State, newest_common_ancestors,
};
use forklog_protocol::api::{MergePolicy, Point};
use forklog_tree::testing::{MemoryPacks, store_files, upload};
use forklog_tree::{Inode, Key, PackWriter, Tree};

use crate::world::{MAIN, World};

pub struct Ancestor(pub State);

impl Ancestry for Ancestor {
    async fn ancestors(
        &self,
        _: &BTreeSet<Exclusion>,
        _: &mut BTreeSet<Exclusion>,
    ) -> Result<Vec<State>> {
        Ok(vec![self.0.clone()])
    }

    async fn is_behind_exclusions(
        &self,
        _: forklog_merge::Side,
        _: &BTreeSet<Exclusion>,
    ) -> Result<bool> {
        Ok(false)
    }

    async fn is_source_at(&self, _: &State) -> Result<bool> {
        Ok(false)
    }

    fn is_doubted(&self, _: &Exclusion) -> bool {
        false
    }
}

async fn with_modes_changed(base: &Tree, paths: &[String], writer: &PackWriter) -> State {
    let mut edits = Vec::new();
    for path in paths {
        let ino = base.resolve(path.as_bytes()).await.unwrap().unwrap().ino;
        let inode = Inode { mode: 0o600, ..base.named_inode(ino).await.unwrap() };
        edits.push((Key::Inode(ino).encode(), Some(inode.encode())));
    }
    let root = base.with(&Edits::from_iter(edits)).fold(writer).await.unwrap();
    writer.flush().await.unwrap();
    State { session: None, position: Position(1), snapshot: Snapshot::of_root(root) }
}

/// With an empty cache, when the source changed one file and the target all the others.
async fn chunks_read(files: usize) -> usize {
    let packs = MemoryPacks::new();
    let writer = PackWriter::new(packs.chunks(), upload(1));
    let paths = Vec::from_iter((0..files).map(|it| format!("{}/{}/{it}", it / 1000, it / 50)));
    let contents = Vec::from_iter(paths.iter().map(|path| (&path[..], path.as_bytes())));
    let snapshot = Snapshot::of_root(store_files(&writer, &contents).await.unwrap());
    let base = Tree::open(writer.chunks().clone(), &snapshot);
    let (others, last) = paths.split_at(files - 1);
    let inputs = Inputs {
        chunks: &packs.chunks(),
        job: &Reservation::unlimited().into(),
        source: &with_modes_changed(&base, last, &writer).await,
        target: &with_modes_changed(&base, others, &writer).await,
        base: &snapshot.clone(),
        ancestry: &Ancestor(State { session: None, position: Position(0), snapshot }),
        policy: &Policy::new(&MergePolicy::default()).unwrap(),
        source_session: "s-0-1-2".parse().unwrap(),
        may_fast_forward: true,
    };
    packs.reads.store(0, Ordering::SeqCst);
    assert!(matches!(forklog_merge::plan(inputs).await.unwrap().action, Action::Rewrite(_)));
    packs.reads.load(Ordering::SeqCst)
}

#[tokio::test]
async fn neither_the_tree_nor_the_targets_changes_add_to_it() {
    let (small, large) = (chunks_read(5_000).await, chunks_read(50_000).await);
    assert!(large <= small + 4, "{small} reads became {large}");
}

struct CountedGraph<'a>(&'a World, AtomicUsize);

impl Graph for CountedGraph<'_> {
    async fn last_links(&self, point: Point) -> Result<Vec<Link>> {
        self.1.fetch_add(1, Ordering::Relaxed);
        self.0.last_links(point).await
    }

    async fn forked_from(&self, point: Point) -> Result<Option<Point>> {
        self.0.forked_from(point).await
    }
}

#[tokio::test]
async fn finding_the_ancestor_costs_the_same_after_any_number_of_merges() {
    let (mut world, mut reads) = (World::new(1, |_| ()).await, Vec::new());
    for step in 0..12 {
        let siblings = [world.fork(MAIN), world.fork(MAIN)];
        for sibling in siblings {
            world.edit(sibling, |fs| fs.write(&format!("{step}-{sibling}"), "1")).await;
        }
        world.merge(siblings[0], MAIN).await;
        let graph = CountedGraph(&world, AtomicUsize::new(0));
        let tips = [siblings[1], MAIN].map(|session| world.records[world.heads[session]].point);
        newest_common_ancestors(&graph, tips, &BTreeSet::new(), &mut BTreeSet::new())
            .await
            .unwrap();
        reads.push(graph.1.into_inner());
        world.merge(siblings[1], MAIN).await;
    }
    assert_eq!(reads[2], reads[11], "{reads:?}");
}
