//! Earlier merges count as ancestry.

use forklog_protocol::api::MergePolicy;

use crate::world::{MAIN, SOURCE, TARGET, World, globs};

#[tokio::test]
async fn a_second_merge_brings_only_what_is_new() {
    let mut world = World::diverged(|fs| fs.write("a", "1"), |fs| fs.remove("d")).await;
    world.merge(SOURCE, TARGET).await;
    world.edit(TARGET, |fs| fs.write("a", "2")).await;
    world.edit(SOURCE, |fs| fs.write("b", "3")).await;
    world.merge(SOURCE, TARGET).await;
    assert_eq!(world.fs(TARGET).listing(), ["a=2", "b=3"]);
}

#[tokio::test]
async fn a_fork_pulls_and_then_merges_back() {
    let mut world = World::diverged(|fs| fs.remove("d"), |_| {}).await;
    world.edit(MAIN, |fs| fs.write("a", "1")).await;
    world.merge(MAIN, SOURCE).await;
    world.edit(SOURCE, |fs| fs.write("a", "2")).await;
    assert!(world.merge(SOURCE, MAIN).await.is_fast_forward);
    assert_eq!(world.fs(MAIN).listing(), ["a=2", "b=b"]);
}

#[tokio::test]
async fn an_ancestor_is_found_200_generations_back() {
    let mut world = World::diverged(|fs| fs.remove("d"), |fs| fs.write("b", "1")).await;
    let mut last = SOURCE;
    for generation in 0..200 {
        last = world.fork(last);
        world.edit(last, |fs| fs.write("a", generation.to_string())).await;
    }
    world.merge(last, TARGET).await;
    assert_eq!(world.fs(TARGET).listing(), ["a=199", "b=1"]);
}

#[tokio::test]
async fn after_a_criss_cross_the_ancestors_must_agree() {
    let mut world = World::diverged(|fs| fs.write("a", "1"), |fs| fs.write("b", "2")).await;
    let target_before = world.heads[TARGET];
    world.merge(SOURCE, TARGET).await;
    world.merge_record(target_before, SOURCE, &MergePolicy::default()).await;
    world.edit(SOURCE, |fs| fs.remove("d")).await;
    let agreeing = world.fork(SOURCE);

    // Against the source's old head this is an edit. Against the target's, it is no change.
    world.edit(SOURCE, |fs| fs.write("a", "a")).await;
    assert_eq!(world.merge(SOURCE, TARGET).await.conflicts, ["a edit/edit"]);
    world.merge(agreeing, TARGET).await;
    assert_eq!(world.fs(TARGET).listing(), ["a=1", "b=2"]);
}

#[tokio::test]
async fn an_excluded_path_keeps_its_earlier_ancestor() {
    for (from, into) in [(TARGET, SOURCE), (SOURCE, TARGET)] {
        let edits = |fs: &mut crate::fs::Fs| ["a", "b"].iter().for_each(|it| fs.write(it, "1"));
        let mut world = World::diverged(edits, |fs| fs.remove("d")).await;
        let policy = MergePolicy { exclude: globs(&["/a"]), ..MergePolicy::default() };
        assert_eq!(world.merge_with(SOURCE, TARGET, &policy).await.decided, ["a exclude"]);
        assert_eq!(world.fs(TARGET).listing(), ["a=a", "b=1"]);

        world.merge(from, into).await;
        assert_eq!(world.fs(into).listing(), ["a=1", "b=1"]);
    }
}

#[tokio::test]
async fn a_conflict_that_a_side_won_is_settled() {
    let mut world = World::diverged(|fs| fs.write("a", "1"), |fs| fs.write("a", "2")).await;
    let policy = MergePolicy { keep_target: globs(&["a"]), ..MergePolicy::default() };
    world.merge_with(SOURCE, TARGET, &policy).await;
    assert!(world.merge(SOURCE, TARGET).await.conflicts.is_empty());
    assert_eq!(world.fs(TARGET).listing()[0], "a=2");
}

#[tokio::test]
async fn a_fork_that_wrote_nothing_counts_as_its_parent() {
    let mut world = World::new(0, |fs| fs.write("a", "0")).await;
    let idle = world.fork(MAIN);
    let idle = world.fork(idle);
    let [one, other] = [world.fork(idle), world.fork(idle)];
    world.edit(MAIN, |fs| fs.write("a", "1")).await;
    world.merge(MAIN, one).await;
    world.merge(MAIN, other).await;
    world.edit(one, |fs| fs.write("a", "2")).await;
    world.edit(other, |fs| fs.write("b", "3")).await;
    world.merge(one, other).await;
    assert_eq!(world.fs(other).listing(), ["a=2", "b=3"]);
}
