//! Globs that exclude paths or pick a side.

use forklog_core::ErrorKind;
use forklog_merge::{Exclusion, Policy};
use forklog_protocol::api::MergePolicy;

use crate::fs::{Body, Fs};
use crate::world::{SOURCE, TARGET, World, globs};

fn sides(keep_target: &[&str], take_source: &[&str]) -> MergePolicy {
    let (keep_target, take_source) = (globs(keep_target), globs(take_source));
    MergePolicy { keep_target, take_source, ..MergePolicy::default() }
}

fn excluding(exclude: &[&str]) -> MergePolicy {
    MergePolicy { exclude: globs(exclude), ..MergePolicy::default() }
}

#[test]
fn globs_are_as_in_gitignore() {
    let exclusion =
        Exclusion::excluded_by(&excluding(&["*.o", "!keep.o", "/top", "out/", "!out/x", "a/**/z"]));
    let matches = |path: &[u8]| exclusion.matches(path, false);
    for path in
        [&b"x.o"[..], b"d/\xff.o", b"top", b"top/x", b"d/out/x", b"out/x", b"a/z", b"a/b/c/z"]
    {
        assert!(matches(path), "{}", path.escape_ascii());
    }
    for path in ["", "x.oo", "d/keep.o", "d/top", "out", "d/a/z"] {
        assert!(!matches(path.as_bytes()), "{path}");
    }
}

#[test]
fn a_glob_that_could_never_match_is_refused() {
    for glob in ["", "/", "!", "./build", "a//b", "../x", "[a-", "a\\", &"x".repeat(2000)] {
        let refusal = Policy::new(&excluding(&[glob])).err().map(|error| error.kind);
        assert_eq!(refusal, Some(ErrorKind::Invalid), "{glob}");
    }
    assert!(Policy::new(&excluding(&["x"; 300])).is_err());
    assert!(Policy::new(&excluding(&["\\[", "[]]", "**", "/a/"])).is_ok());
}

#[tokio::test]
async fn a_side_wins_only_conflicts() {
    let source = |fs: &mut Fs| ["a", "b", "d/x"].iter().for_each(|it| fs.write(it, "s"));
    let target = |fs: &mut Fs| ["a", "d/x", "d/y"].iter().for_each(|it| fs.write(it, "t"));
    let mut world = World::diverged(source, target).await;
    let contradicting = world.merge_with(SOURCE, TARGET, &sides(&["*"], &["a"])).await;
    assert_eq!(contradicting.conflicts, ["a edit/edit"]);

    let answer = world.merge_with(SOURCE, TARGET, &sides(&["a", "b"], &["d/"])).await;
    assert_eq!(answer.decided, ["a keep-target", "d/x take-source"]);
    assert_eq!(world.fs(TARGET).listing(), ["a=t", "b=s", "d/x=s", "d/y=t"]);
}

#[tokio::test]
async fn the_losing_sides_rename_is_undone() {
    let mut world = World::diverged(|fs| fs.rename("a", "m"), |fs| fs.rename("a", "n")).await;
    let answer = world.merge_with(SOURCE, TARGET, &sides(&[], &["a"])).await;
    assert_eq!(answer.decided, ["a take-source", "n take-source"]);
    assert_eq!(world.fs(TARGET).listing(), ["b=b", "d/x=d/x", "d/y=d/y", "m=a"]);
}

#[tokio::test]
async fn a_path_that_wins_brings_its_directory_back() {
    let mut world = World::diverged(|fs| fs.write("d/n", "1"), |fs| fs.remove("d")).await;
    let answer = world.merge_with(SOURCE, TARGET, &sides(&[], &["n"])).await;
    assert_eq!(answer.decided, ["d take-source", "d/n take-source"]);
    assert_eq!(world.fs(TARGET).listing(), ["a=a", "b=b", "d/n=1"]);
}

#[tokio::test]
async fn an_excluded_path_outlives_its_directory_but_displaces_no_file() {
    let mut world = World::diverged(|fs| fs.remove("d"), |_| {}).await;
    world.merge_with(SOURCE, TARGET, &excluding(&["/d/x"])).await;
    assert_eq!(world.fs(TARGET).listing(), ["a=a", "b=b", "d/x=d/x"]);

    let mut world = World::diverged(|fs| fs.replace("d", Body::File("1".into())), |_| {}).await;
    let answer = world.merge_with(SOURCE, TARGET, &excluding(&["/d/x"])).await;
    assert_eq!(answer.conflicts, ["d file/directory"]);
}
