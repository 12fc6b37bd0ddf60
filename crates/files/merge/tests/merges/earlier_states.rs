//! A merge that leaves something behind must cost no earlier state of its source that state's work.

use forklog_git::Hash;
use forklog_git::index::EntryList;
use forklog_protocol::api::MergePolicy;
use rand::RngExt;

use crate::fs::{Body, Fs, is_within};
use crate::laws::{for_each_story, work_in};
use crate::random::seeds;
use crate::stories::make_repository;
use crate::world::{Answer, MAIN, SOURCE, TARGET, World, code, globs};

const ROOT: usize = TARGET;
const PARENT: usize = SOURCE;

fn image(fs: &mut Fs) {
    fs.variables = Some(Vec::new());
    fs.mkdir("tmp");
    make_repository(fs, "app");
    fs.write("app/.gitignore", "*.db\n*.log\n");
    fs.write("app/a.db", "empty");
}

/// The parent works, and then its child. The child is merged into a root that has changed its zones.
async fn after_a_childs_merge(parent: impl FnOnce(&mut Fs), child: impl FnOnce(&mut Fs)) -> World {
    let tests = |fs: &mut Fs| ["tmp/root", "app/root.log"].iter().for_each(|it| fs.write(it, "r"));
    let mut world = World::diverged_from(image, parent, tests).await;
    let fork = world.fork(PARENT);
    world.edit(fork, child).await;
    let answer = world.merge_with(fork, ROOT, &code()).await;
    assert!(answer.conflicts.is_empty() && !answer.listed.is_empty(), "{answer:?}");
    world
}

fn empty_the_index(fs: &mut Fs) {
    fs.write("lib/.git/index", EntryList::new(Hash::Sha1, []).write([]));
}

fn has(world: &World, session: usize, path: &str) -> bool {
    world.fs(session).value(path).is_some()
}

#[tokio::test]
async fn a_log_keeps_the_ancestor_of_a_database_that_stayed_behind() {
    let checkpoint = |fs: &mut Fs| {
        fs.write("app/a.db", "row");
        fs.remove("app/a.db-wal");
    };
    let mut world = after_a_childs_merge(|fs| fs.write("app/a.db-wal", "row"), checkpoint).await;
    let copy = world.fork(ROOT);
    assert_eq!(world.merge_with(PARENT, copy, &code()).await.conflicts, [""; 0]);
    assert_eq!(world.merge_with(ROOT, PARENT, &code()).await.conflicts, [""; 0]);
    assert!(has(&world, copy, "app/a.db-wal") && has(&world, PARENT, "app/a.db-wal"));
}

#[tokio::test]
async fn a_former_work_tree_that_stayed_behind_is_a_conflict_for_its_owner() {
    let clone = |fs: &mut Fs| make_repository(fs, "tmp/job");
    let mut world = after_a_childs_merge(clone, |fs| fs.remove("tmp/job/.git")).await;
    let conflicts = world.merge_with(ROOT, PARENT, &code()).await.conflicts;
    assert!(conflicts.contains(&"tmp/job/main.c edit/delete".into()), "{conflicts:?}");
    let policy = MergePolicy { keep_target: globs(&["/tmp/job"]), ..code() };
    assert_eq!(world.merge_with(ROOT, PARENT, &policy).await.conflicts, [""; 0]);
    assert!(has(&world, PARENT, "tmp/job/main.c"));
}

#[tokio::test]
async fn a_tracked_file_that_a_later_state_ignored_is_kept_or_conflicts() {
    // With many ignored files, the link names only their ending.
    for (count, conflicts) in [(0, &[][..]), (100, &["lib/main.c edit/delete"])] {
        let untrack = |fs: &mut Fs| {
            empty_the_index(fs);
            (0..count).for_each(|it| fs.write(&format!("lib/{it}.c"), "output"));
        };
        let base = |fs: &mut Fs| {
            make_repository(fs, "lib");
            fs.write("lib/.gitignore", "*.c\n");
            fs.remove("lib/main.c");
        };
        let (add, build) = (
            |fs: &mut Fs| fs.write("lib/main.c", "p"),
            |fs: &mut Fs| {
                empty_the_index(fs);
                fs.write("lib/root.c", "r");
            },
        );
        let mut world = World::diverged_from(base, add, build).await;
        let child = world.fork(PARENT);
        world.edit(child, untrack).await;
        assert!(world.merge_with(child, ROOT, &code()).await.listed.contains(&"lib/main.c".into()));
        assert_eq!(world.merge_with(ROOT, PARENT, &code()).await.conflicts, conflicts);
        assert!(has(&world, PARENT, "lib/main.c"));
    }
}

#[tokio::test]
async fn a_tracked_file_that_a_child_left_behind_is_listed_by_each_push_until_it_is_asked_for() {
    let base = |fs: &mut Fs| {
        make_repository(fs, "lib");
        fs.write("lib/.gitignore", "*.c\n");
        fs.remove("lib/main.c");
    };
    let build = |fs: &mut Fs| {
        empty_the_index(fs);
        fs.write("lib/root.c", "r");
    };
    let mut world = World::diverged_from(base, |fs| fs.write("lib/main.c", "p"), build).await;
    let child = world.fork(PARENT);
    world.edit(child, empty_the_index).await;
    world
        .edit(child, |fs| (0..100).for_each(|it| fs.write(&format!("lib/{it}.c"), "output")))
        .await;
    world.merge_with(child, ROOT, &code()).await;
    for _ in 0..2 {
        assert_eq!(world.merge_with(PARENT, ROOT, &code()).await.listed, ["lib/main.c"]);
    }
    let policy = MergePolicy { take_source: globs(&["/lib/main.c"]), ..code() };
    assert_eq!(world.merge_with(PARENT, ROOT, &policy).await.listed, [""; 0]);
    assert!(has(&world, ROOT, "lib/main.c"));
}

#[tokio::test]
async fn a_link_that_an_earlier_collector_may_have_joined_vouches_for_no_removal() {
    let (work, test) =
        (|fs: &mut Fs| fs.write("results", "p"), |fs: &mut Fs| fs.write("tmp/r", "r"));
    let mut world = World::diverged_from(image, work, test).await;
    // A child had moved the file to `/tmp`. Release 0.8 led its link on to the parent, with no mark.
    world.record_merge(PARENT, ROOT, &["", "", "/tmp", ""], |_| {}).await;
    assert_eq!(world.merge_with(ROOT, PARENT, &code()).await.conflicts, ["results edit/delete"]);
}

#[tokio::test]
async fn a_second_winner_merges_however_many_files_the_first_removed() {
    let names = || (0..2000).map(|it| format!("app/{it:0200}"));
    let mut world = after_a_childs_merge(
        |fs| names().for_each(|it| fs.write(&it, "p")),
        |fs| {
            fs.rename(&names().next().unwrap(), "tmp/moved");
            fs.names.retain(|path, _| path.len() < 200);
            fs.remove("none");
        },
    )
    .await;
    let answer = world.merge_with(PARENT, ROOT, &code()).await;
    assert!(answer.conflicts.is_empty() && answer.listed.is_empty(), "{answer:?}");
    assert_eq!(world.merge_with(ROOT, PARENT, &code()).await.conflicts.len(), 2000);
}

#[tokio::test]
async fn a_move_that_stayed_behind_is_a_conflict_for_the_files_owner() {
    let write = |fs: &mut Fs| fs.write("app/results", "p");
    let mut world = after_a_childs_merge(write, |fs| fs.rename("app/results", "tmp/r")).await;
    let answer = world.merge_with(ROOT, PARENT, &code()).await;
    assert_eq!(answer.conflicts, ["app/results edit/delete"]);
    let (glob, copy) = (globs(&["results"]), world.fork(PARENT));
    world.merge_with(ROOT, copy, &MergePolicy { take_source: glob.clone(), ..code() }).await;
    world.merge_with(ROOT, PARENT, &MergePolicy { keep_target: glob, ..code() }).await;
    assert!(has(&world, PARENT, "app/results") && !has(&world, copy, "app/results"));
    assert!(has(&world, PARENT, "tmp/root"));
}

#[tokio::test]
async fn a_push_does_not_vouch_for_a_move_that_stayed_behind() {
    for (is_siblings, pushes, top) in
        [(false, 1, "app/d/r"), (true, 1, "app/d"), (false, 3, "app/d/r"), (false, 3, "app/d")]
    {
        let write = |fs: &mut Fs| fs.write("app/d/r", "p");
        let mut world = after_a_childs_merge(write, |fs| fs.rename(top, "tmp/r")).await;
        let pusher = if is_siblings { world.fork(PARENT) } else { PARENT };
        for push in 0..pushes {
            world.edit(pusher, |fs| fs.write("app/more", push.to_string())).await;
            assert_eq!(world.merge_with(pusher, ROOT, &code()).await.conflicts, [""; 0]);
        }
        let answer = world.merge_with(ROOT, PARENT, &code()).await;
        assert_eq!(answer.conflicts, ["app/d/r edit/delete"]);
    }
}

#[tokio::test]
async fn a_file_that_came_keeps_its_ancestor_although_it_is_named_like_a_log() {
    for (name, text) in [("app/a.db-shm", "index"), ("app/a.db-wal", ""), ("app/d.log.wal", "s")] {
        let work = |fs: &mut Fs| {
            ["app/a.db", "app/d.log/x"].iter().for_each(|it| fs.write(it, "s"));
            fs.write(name, text);
        };
        let mut world = World::diverged_from(image, work, |fs| fs.write("app/t.log", "t")).await;
        world.merge_with(SOURCE, TARGET, &code()).await;
        assert!(has(&world, TARGET, name));
        world.edit(SOURCE, |fs| fs.remove(name)).await;
        assert_eq!(world.merge_with(SOURCE, TARGET, &code()).await.conflicts, [""; 0]);
        assert!(!has(&world, TARGET, name), "{name}");
    }
}

#[tokio::test]
async fn removals_that_can_be_shown_to_be_whole_still_merge() {
    let child = |fs: &mut Fs| {
        fs.rename("app/new", "app/renamed");
        fs.remove("app/main.c");
        fs.write("app/childs", "c");
        fs.write("tmp/child", "c");
    };
    let mut world = after_a_childs_merge(|fs| fs.write("app/new", "p"), child).await;
    let child = world.heads.len() - 1;
    world.edit(ROOT, |fs| fs.remove("app/childs")).await;
    for session in [PARENT, child] {
        assert_eq!(world.merge_with(ROOT, session, &code()).await.conflicts, [""; 0]);
        assert!(!["app/new", "app/main.c", "app/childs"].iter().any(|it| has(&world, session, it)));
    }
}

#[tokio::test]
async fn removed_scratch_files_are_listed_as_lost() {
    let base = |fs: &mut Fs| {
        image(fs);
        fs.write("tmp/dataset", "d");
    };
    let (tidy, edit) = (|fs: &mut Fs| fs.remove("tmp/dataset"), |fs: &mut Fs| fs.write("b", "t"));
    let mut world = World::diverged_from(base, tidy, edit).await;
    assert_eq!(world.merge_with(SOURCE, TARGET, &code()).await.lost, ["tmp/dataset"]);
}

#[tokio::test]
async fn a_work_tree_whose_git_is_a_symlink_tracks_its_files() {
    let base = |fs: &mut Fs| {
        make_repository(fs, "app");
        fs.write("app/.gitignore", "*.c\n");
        fs.rename("app/.git", "app.git");
        fs.replace("app/.git", Body::Symlink("../app.git".into()));
    };
    let (edit, build) =
        (|fs: &mut Fs| fs.write("app/main.c", "s"), |fs: &mut Fs| fs.write("app/t.c", "t"));
    let mut world = World::diverged_from(base, edit, build).await;
    assert_eq!(world.merge_with(SOURCE, TARGET, &code()).await.listed, [""; 0]);
    assert_eq!(world.fs(TARGET).value("app/main.c"), world.fs(SOURCE).value("app/main.c"));
}

/// The names of the files that a pull took from their owner, although its descendant still has them.
fn taken(old: &Fs, before: &Fs, descendant: &Fs, after: &Fs, answer: &Answer) -> Vec<String> {
    let is_taken = |(path, ino): &(&String, &u64)| {
        let value = before.value(path).filter(|it| it.body != Body::Dir);
        let kind = |fs: &Fs| fs.value(path).map(|it| std::mem::discriminant(&it.body));
        // A file that the root had at the start may have been removed there.
        value.is_some()
            && !old.nodes.contains_key(ino)
            && old.value(path) != value
            && !path.contains(".git/")
            && descendant.nodes.contains_key(ino)
            && !after.nodes.contains_key(ino)
            && kind(after) != kind(before)
            && !descendant.names_of(**ino).iter().any(|it| after.value(it) == descendant.value(it))
            && !answer.lost.iter().any(|it| is_within(path, it))
    };
    before.names.iter().filter(is_taken).map(|(path, _)| path.clone()).collect()
}

#[tokio::test]
async fn a_pull_takes_no_file_that_a_descendant_has_kept() {
    // Longer runs found a fault with each of the last three.
    let stories = seeds(500).chain([1412, 8435, 8762]);
    for_each_story(stories, async |mut world, mut rng, tally| {
        let mut line = vec![PARENT];
        for _ in 0..rng.random_range(1..=3) {
            work_in(&mut world, line[line.len() - 1], &mut rng).await;
            line.push(world.fork(line[line.len() - 1]));
            work_in(&mut world, line[line.len() - 1], &mut rng).await;
        }
        let last = line.pop().unwrap();
        let first = world.merge_with(last, ROOT, &code()).await;
        if !first.conflicts.is_empty() {
            return;
        }
        for owner in line {
            let pusher = if rng.random_bool(0.5) { world.fork(owner) } else { owner };
            for push in 0..rng.random_range(0..3) {
                world.edit(pusher, |fs| fs.write(&format!("pushed-{pusher}-{push}"), "p")).await;
                world.merge_with(pusher, ROOT, &code()).await;
            }
            let before = world.fs(owner).clone();
            let answer = world.merge_with(ROOT, owner, &code()).await;
            println!("{ROOT} into {owner}: {answer:?}");
            let taken = taken(world.fs(MAIN), &before, world.fs(last), world.fs(owner), &answer);
            assert_eq!(taken, [""; 0]);
            tally.count("applied", answer.conflicts.is_empty());
            tally.count("refused", !answer.conflicts.is_empty());
            tally.count("left something behind", !first.listed.is_empty());
        }
    })
    .await;
}
