//! Files that a zone could part from each other, or from their old names.

use forklog_protocol::api::MergePolicy;

use crate::fs::{Body, Fs};
use crate::stories::make_repository;
use crate::world::{SOURCE, TARGET, World, code, globs};

fn image(fs: &mut Fs) {
    fs.variables = Some(Vec::new());
    fs.mkdir("tmp");
    make_repository(fs, "app");
    for path in ["app/notes", "app/db/index", "app/db/segment", "app/db/3.log", "app/build/old"] {
        fs.write(path, "old");
    }
}

/// The target has changed every zone.
async fn after(work: impl FnOnce(&mut Fs)) -> World {
    let tests = |fs: &mut Fs| {
        ["tmp/own", "app/own.log", "root/.cache/own"].iter().for_each(|it| fs.write(it, "t"));
    };
    World::diverged_from(image, work, tests).await
}

fn replace_and_move(fs: &mut Fs, old: &str, new: &str) {
    fs.replace(old, Body::File("edited".into()));
    fs.rename(old, new);
}

fn store(world: &World, session: usize) -> Vec<String> {
    world.fs(session).listing().into_iter().filter(|it| it.starts_with("app/db/")).collect()
}

#[tokio::test]
async fn a_replaced_file_is_known_by_its_name_in_a_zone() {
    for name in ["notes", "main.c"] {
        for dir in ["tmp", "tmp/new/deep", "app/build", "app/build/new", "root/.cache"] {
            let (old, new) = (format!("app/{name}"), format!("{dir}/{name}"));
            let mut world = after(|fs| replace_and_move(fs, &old, &new)).await;
            let conflicts = world.merge_with(SOURCE, TARGET, &code()).await.conflicts;
            assert_eq!(conflicts, [format!("{old} rename/edit source:{new}")]);
            let policy = MergePolicy { take_source: vec![format!("/{new}")], ..code() };
            assert_eq!(world.merge_with(SOURCE, TARGET, &policy).await.conflicts, [""; 0]);
            assert_eq!(world.fs(TARGET).value(&new), world.fs(SOURCE).value(&new));
        }
    }
}

#[tokio::test]
async fn a_replaced_file_that_may_have_another_name_in_a_zone_is_listed() {
    let mut world = after(|fs| replace_and_move(fs, "app/notes", "tmp/other")).await;
    let answer = world.merge_with(SOURCE, TARGET, &code()).await;
    assert_eq!((answer.lost, answer.listed), (globs(&["app/notes"]), globs(&["tmp/other"])));
}

#[tokio::test]
async fn a_package_may_have_a_file_of_a_removed_ones_name() {
    let mut world = after(|fs| {
        fs.remove("app/main.c");
        fs.rename("app/notes", "app/renamed");
        for top in ["app/build/package", "root/.cache/crates/package", "tmp/venv"] {
            ["manifest", "lib/main.c"].iter().for_each(|it| fs.write(&format!("{top}/{it}"), "s"));
        }
    })
    .await;
    let answer = world.merge_with(SOURCE, TARGET, &code()).await;
    // This index has other bytes for the file.
    assert!(answer.conflicts.is_empty() && answer.lost == ["app/main.c"], "{answer:?}");
}

#[tokio::test]
async fn a_store_that_a_zone_would_tear_ends_as_one_side_has_it() {
    let logs =
        |fs: &mut Fs| ["app/db/index", "app/db/3.log"].iter().for_each(|it| fs.write(it, "s"));
    let archives = |fs: &mut Fs| {
        fs.rename("app/db/segment", "tmp/segment");
        ["app/db/index", "app/db/next"].iter().for_each(|it| fs.write(it, "s"));
    };
    for (work, count) in [(logs as fn(&mut Fs), 2), (archives, 3)] {
        let mut world = after(work).await;
        let conflicts = world.merge_with(SOURCE, TARGET, &code()).await.conflicts;
        assert_eq!(conflicts.len(), count, "{conflicts:?}");
        let keep_target = MergePolicy { keep_target: globs(&["/app/db"]), ..code() };
        let take_source = MergePolicy { take_source: globs(&["/app/db"]), ..code() };
        for (policy, side) in [(keep_target, TARGET), (take_source, SOURCE)] {
            let copy = world.fork(TARGET);
            for policy in [policy, code()] {
                assert_eq!(world.merge_with(SOURCE, copy, &policy).await.conflicts, [""; 0]);
                assert_eq!(store(&world, copy), store(&world, side));
            }
        }
    }
}

#[tokio::test]
async fn a_store_with_subdirectories_that_both_sides_ran_ends_as_one_side_has_it() {
    let mut world = after(|fs| {
        ["app/db/index", "app/db/wal/4.log"].iter().for_each(|it| fs.write(it, "s"));
    })
    .await;
    world.edit(TARGET, |fs| fs.rename("app/db/segment", "app/db/tables/compacted")).await;
    assert_eq!(world.merge_with(SOURCE, TARGET, &code()).await.conflicts.len(), 4);
    let policy = MergePolicy { take_source: globs(&["/app/db"]), ..code() };
    assert_eq!(world.merge_with(SOURCE, TARGET, &policy).await.conflicts, [""; 0]);
    assert_eq!(store(&world, TARGET), store(&world, SOURCE));
}

#[tokio::test]
async fn what_tears_no_store_comes_without_its_ignored_files() {
    let mut world = after(|fs| {
        ["new/run", "new/run.log", "db/index", "db/3.log", "db/build/a.o", "notes", "top.log"]
            .iter()
            .for_each(|it| fs.write(&format!("app/{it}"), "s"));
    })
    .await;
    let policy = MergePolicy { exclude: globs(&["3.log"]), ..code() };
    let answer = world.merge_with(SOURCE, TARGET, &policy).await;
    assert_eq!(answer.listed, ["app/db/build", "app/new/run.log", "app/top.log"], "{answer:?}");
}

#[tokio::test]
async fn refs_come_only_with_the_objects_of_lfs() {
    let object = format!("root/.cache/lfs/objects/ab/cd/abcd{}", "0".repeat(60));
    let mut world = after(|fs| fs.write(&object, "large")).await;
    let copy = world.fork(TARGET);
    assert_eq!(world.merge_with(SOURCE, copy, &code()).await.conflicts, [""; 0]);
    world.edit(SOURCE, |fs| fs.write("app/.git/refs/tags/new", "1".repeat(40) + "\n")).await;
    let conflicts = world.merge_with(SOURCE, TARGET, &code()).await.conflicts;
    assert_eq!(conflicts, [format!("{object} edit/edit")]);
    let policy = MergePolicy { take_source: globs(&["/root/.cache/lfs"]), ..code() };
    world.merge_with(SOURCE, TARGET, &policy).await;
    assert!(world.fs(TARGET).value(&object).is_some());
}
