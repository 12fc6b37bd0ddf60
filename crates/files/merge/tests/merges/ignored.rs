//! The preset takes all of a work tree's ignored files from one side.

use forklog_protocol::api::MergePolicy;

use crate::fs::Fs;
use crate::world::{MAIN, SOURCE, TARGET, World, code, globs};

/// Writes each `path=text`, and removes each path that has no text.
fn change(fs: &mut Fs, changes: &str) {
    for change in changes.split_whitespace() {
        match change.split_once('=') {
            Some((path, text)) => fs.write(path, text),
            None => fs.remove(change),
        }
    }
}

async fn diverged(source: &str, target: &str) -> World {
    let base = |fs: &mut Fs| {
        fs.write(".gitignore", "out/\ncache/\n*.o\n");
        change(fs, "a=0 out/x=0 out/y=0");
    };
    World::diverged_from(base, |fs| change(fs, source), |fs| change(fs, target)).await
}

fn files(world: &World, session: usize) -> String {
    world.fs(session).listing()[1..].join(" ")
}

#[tokio::test]
async fn they_are_the_targets_if_the_target_changed_any_of_them() {
    for (source, target, expected, left) in [
        ("out/x=s", "a=t", "a=t out/x=s out/y=0", ""),
        ("out/x=s", "out/y=0", "a=0 out/x=s out/y=0", ""),
        ("out/x=s", "out out/x=0 out/y=0", "a=0 out/x=s out/y=0", ""),
        ("out/x=s", "out/y=t", "a=0 out/x=0 out/y=t", "/out"),
        ("out/x=s", "out/x=t", "a=0 out/x=t out/y=0", "/out"),
        ("out/x=s", "out out/x=0 out/y=t", "a=0 out/x=0 out/y=t", "/out"),
        ("out/x=s", "out/d/e/z=t", "a=0 out/d/e/z=t out/x=0 out/y=0", "/out"),
        ("out/x=s out/y=1", "out/y=1", "a=0 out/x=0 out/y=1", "/out"),
        ("out", "out/z=t", "a=0 out/x=0 out/y=0 out/z=t", "/out"),
        ("out/z=s", "out", "a=0", "/out"),
        ("out cache/z=s", "a=t", "a=t cache/z=s", ""),
        ("out cache/z=s", "m.o=t", "a=0 m.o=t out/x=0 out/y=0", "/cache /out"),
        ("out m.o=s d/n.o=s", "e/f/k.o=t", "a=0 e/f/k.o=t out/x=0 out/y=0", "/d/n.o /m.o /out"),
    ] {
        let mut world = diverged(source, target).await;
        let answer = world.merge_with(SOURCE, TARGET, &code()).await;
        assert_eq!(answer.conflicts, [""; 0], "{source} into {target}");
        assert_eq!(files(&world, TARGET), expected, "{source} into {target}");
        assert_eq!(answer.left_behind.join(" "), left, "{source} into {target}");
    }
}

#[tokio::test]
async fn each_project_has_a_side_of_its_own() {
    let base = |fs: &mut Fs| change(fs, "one/.gitignore=*.o two/.gitignore=*.o");
    let (source, target) = ("one/d/s.o=s two/s.o=s", "two/d/t.o=t");
    let mut world =
        World::diverged_from(base, |fs| change(fs, source), |fs| change(fs, target)).await;
    assert_eq!(world.merge_with(SOURCE, TARGET, &code()).await.left_behind, ["/two/s.o"]);
    assert_eq!(files(&world, TARGET), "one/d/s.o=s two/.gitignore=*.o two/d/t.o=t");
}

#[tokio::test]
async fn they_keep_the_times_of_their_side_even_where_the_bytes_are_the_same() {
    for (source, target, side) in
        [("out/x=s out/new=s", "out/y=0", SOURCE), ("out/y=0 out/new=s", "out/x=t", TARGET)]
    {
        let mut world = diverged(source, target).await;
        let times = |fs: &Fs| ["out", "out/x", "out/y"].map(|path| fs.mtime(path));
        let expected = times(world.fs(side));
        world.merge_with(SOURCE, TARGET, &code()).await;
        assert_eq!(times(world.fs(TARGET)), expected, "{source} into {target}");
    }
}

#[tokio::test]
async fn names_that_the_source_parted_each_get_their_own_time() {
    let base = |fs: &mut Fs| {
        change(fs, ".gitignore=out/ out/x=0");
        fs.link("out/x", "out/y");
    };
    let source = |fs: &mut Fs| change(fs, "out/y out/y=0 out/z=s");
    let mut world = World::diverged_from(base, source, |fs| change(fs, "a=t")).await;
    world.merge_with(SOURCE, TARGET, &code()).await;
    let times = |session| ["out/x", "out/y"].map(|path| world.fs(session).mtime(path));
    assert_eq!(times(TARGET), times(SOURCE));
}

#[tokio::test]
async fn a_link_between_files_that_stay_behind_stays_behind_too() {
    // In the second, the two builds wrote the same bytes, so the link is all that the source has.
    for built in ["out/z=s out/x=1", "out/z=t out/x=1"] {
        let base = |fs: &mut Fs| change(fs, ".gitignore=out/ out/z=0");
        let source = |fs: &mut Fs| {
            change(fs, built);
            change(fs, "a=s");
            fs.link("out/x", "out/y");
        };
        let target = |fs: &mut Fs| change(fs, "out/z=t out/x=1 out/y=1");
        let mut world = World::diverged_from(base, source, target).await;
        let times = |world: &World| ["out/x", "out/y"].map(|path| world.fs(TARGET).mtime(path));
        let before = times(&world);
        assert_ne!(before[0], before[1]);
        world.merge_with(SOURCE, TARGET, &code()).await;
        assert_eq!(times(&world), before, "{built}");
    }
}

#[tokio::test]
async fn what_stays_behind_keeps_its_ancestor_and_can_be_brought_whole() {
    let mut world = diverged("a=s out/x=s", "out/y=t out/z=t").await;
    let answer = world.merge_with(SOURCE, TARGET, &code()).await;
    assert_eq!(answer.decided, ["out/x exclude"]);

    let [back, strict] = [world.fork(SOURCE), world.fork(TARGET)];
    world.merge_with(TARGET, back, &code()).await;
    assert_eq!(files(&world, back), "a=s out/x=s out/y=0");
    world.merge(SOURCE, strict).await;
    assert_eq!(files(&world, strict), "a=s out/x=s out/y=t out/z=t");
    let policy = MergePolicy { take_source: globs(&["out/"]), ..code() };
    assert_eq!(world.merge_with(SOURCE, TARGET, &policy).await.left_behind, [""; 0]);
    assert_eq!(files(&world, TARGET), "a=s out/x=s out/y=0");
}

#[tokio::test]
async fn a_repeat_finds_a_change_of_the_target_that_the_source_has_too() {
    for (target, take_source) in [("b.o=s", &[][..]), ("b.o=t", &["b.o"]), ("c.o=t", &["[bc].o"])] {
        let mut world = diverged("a.o=s b.o=s", target).await;
        let policy = MergePolicy { take_source: globs(take_source), ..code() };
        for _ in 0..2 {
            assert_eq!(world.merge_with(SOURCE, TARGET, &policy).await.left_behind, ["/a.o"]);
            assert_eq!(files(&world, TARGET), "a=0 b.o=s out/x=0 out/y=0", "{target}");
        }
    }
}

#[tokio::test]
async fn a_rule_that_only_one_side_has_leaves_nothing_behind() {
    let mut world = diverged("new/x=s", "new/y=t").await;
    world.edit(TARGET, |fs| fs.write(".gitignore", "new/\n")).await;
    assert_eq!(world.merge_with(SOURCE, TARGET, &code()).await.decided, [""; 0]);
    assert_eq!(files(&world, TARGET), "a=0 new/x=s new/y=t out/x=0 out/y=0");
}

#[tokio::test]
async fn ignored_files_do_not_keep_a_directory_from_being_deleted() {
    for (source, target, expected) in
        [("d/cache/z=s", "d", "d/cache/z=s"), ("d", "d/cache/z=t", "d/cache/z=t")]
    {
        let mut world = diverged("", "").await;
        world.edit(MAIN, |fs| change(fs, "a out d/m=0")).await;
        let [from, into] = [world.fork(MAIN), world.fork(MAIN)];
        world.edit(from, |fs| change(fs, source)).await;
        world.edit(into, |fs| change(fs, target)).await;
        assert_eq!(world.merge_with(from, into, &code()).await.conflicts, [""; 0]);
        assert_eq!(files(&world, into), expected);
    }
}

#[tokio::test]
async fn many_files_and_odd_names_are_recorded_and_can_be_brought_later() {
    for (count, left) in [(1, r"/\[a]\*.o /n0.o"), (100, "*.o")] {
        let objects = Vec::from_iter((0..count).map(|it| format!("n{it}.o=s")));
        let mut world = diverged(&format!("[a]*.o=s a=s {}", objects.join(" ")), "t.o=t").await;
        assert_eq!(world.merge_with(SOURCE, TARGET, &code()).await.left_behind.join(" "), left);
        assert_eq!(files(&world, TARGET), "a=s out/x=0 out/y=0 t.o=t");
        world
            .merge_with(SOURCE, TARGET, &MergePolicy { take_source: globs(&["*.o"]), ..code() })
            .await;
        assert_eq!(files(&world, TARGET), files(&world, SOURCE));
    }
}

#[tokio::test]
async fn what_earlier_winners_left_behind_does_not_make_later_ones_plan_again() {
    let mut world = diverged("", "").await;
    let winners = Vec::from_iter((0..8).map(|_| world.fork(MAIN)));
    for (index, &winner) in winners.iter().enumerate() {
        let objects = if index < 7 { format!("{index}.o=s") } else { String::new() };
        world.edit(winner, |fs| change(fs, &format!("{index}=s {objects}"))).await;
        let answer = world.merge_with(winner, MAIN, &code()).await;
        assert_eq!(answer.has_followed, index == 7, "winner {index}");
    }
}

#[tokio::test]
async fn a_summary_in_an_older_link_brings_back_no_deleted_file() {
    for (has_old_links, conflicts) in [(false, &[][..]), (true, &["set.json edit/delete"])] {
        let mut world = World::new(0, |fs| fs.write(".gitignore", "run*.json\n")).await;
        world.has_old_links = has_old_links;
        let point = world.fork(MAIN);
        world.edit(MAIN, |fs| change(fs, "run0.json=t")).await;
        world.edit(point, |fs| change(fs, "set.json=1")).await;
        let [remover, idle] = [world.fork(point), world.fork(point)];
        let runs = Vec::from_iter((1..70).map(|it| format!("run{it}.json=s")));
        world.edit(remover, |fs| change(fs, &format!("set.json {}", runs.join(" ")))).await;
        assert_eq!(world.merge_with(remover, MAIN, &code()).await.left_behind, ["*.json"]);

        // Such a link does not say whether the caller gave that glob.
        assert_eq!(world.merge_with(idle, MAIN, &code()).await.conflicts, conflicts);
        assert_eq!(files(&world, MAIN), "run0.json=t");
        let policy = MergePolicy { take_source: globs(&["run*"]), ..code() };
        world.merge_with(remover, MAIN, &policy).await;
        assert_eq!(files(&world, MAIN), files(&world, remover));
    }
}
