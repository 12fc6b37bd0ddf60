//! Repositories whose objects lie in a zone.

use forklog_protocol::api::MergePolicy;

use crate::fs::{Body, Fs};
use crate::stories::make_repository;
use crate::world::{SOURCE, TARGET, World, code, globs};

const LINKS: [&str; 3] = ["objects", "objects/pack", "objects/info/alternates"];

fn loose(digit: &str) -> String {
    format!("var/cache/objects/ab/{}", digit.repeat(38))
}

fn tag(fs: &mut Fs, object: &str) {
    fs.write(object, "object");
    fs.write("work/.git/refs/tags/new", format!("ab{}\n", "1".repeat(38)));
}

/// The target adds the file `own`.
async fn diverged(link: Option<&str>, source: impl FnOnce(&mut Fs), own: &str) -> World {
    let base = |fs: &mut Fs| {
        fs.variables = Some(Vec::new());
        fs.write(&loose("0"), "object");
        make_repository(fs, "work");
        let place = "/var/cache/objects";
        match link.map(|name| format!("work/.git/{name}")) {
            Some(path) if path.ends_with("alternates") => fs.write(&path, place),
            Some(path) => fs.replace(&path, Body::Symlink(place.into())),
            None => {}
        }
    };
    World::diverged_from(base, source, |fs| fs.write(own, "own")).await
}

#[tokio::test]
async fn a_ref_does_not_come_while_an_object_stays_behind() {
    let pack = |ending| format!("var/cache/objects/pack/pack-{}.{ending}", "1".repeat(64));
    for link in LINKS {
        for object in [loose("1"), pack("pack"), pack("idx")] {
            let mut world = diverged(Some(link), |fs| tag(fs, &object), "var/cache/own").await;
            let conflicts = world.merge_with(SOURCE, TARGET, &code()).await.conflicts;
            assert_eq!(conflicts, [format!("{object} edit/edit")], "{link}");
            let policy = MergePolicy { take_source: globs(&["/var/cache/objects"]), ..code() };
            assert_eq!(world.merge_with(SOURCE, TARGET, &policy).await.conflicts, [""; 0]);
            for (from, into) in [(SOURCE, TARGET), (TARGET, SOURCE)] {
                assert_eq!(world.merge_with(from, into, &code()).await.conflicts, [""; 0]);
                assert!(world.fs(into).value(&object).is_some());
            }
        }
    }
}

#[tokio::test]
async fn an_object_that_stayed_behind_earlier_holds_back_a_later_ref() {
    let write = |fs: &mut Fs| fs.write(&loose("1"), "object");
    let mut world = diverged(Some("objects"), write, "var/cache/own").await;
    assert_eq!(world.merge_with(SOURCE, TARGET, &code()).await.conflicts, [""; 0]);
    world.edit(SOURCE, |fs| tag(fs, &loose("1"))).await;
    let conflicts = world.merge_with(SOURCE, TARGET, &code()).await.conflicts;
    assert_eq!(conflicts, [format!("{} edit/edit", loose("1"))]);
}

#[tokio::test]
async fn taking_the_sources_objects_does_not_drop_the_targets() {
    let mut world = diverged(Some("objects"), |fs| tag(fs, &loose("1")), &loose("2")).await;
    let take = |glob: &str| MergePolicy { take_source: globs(&[glob]), ..code() };
    let conflicts = world.merge_with(SOURCE, TARGET, &take("/var/cache")).await.conflicts;
    assert_eq!(conflicts, [format!("{} edit/edit", loose("2"))]);
    assert_eq!(world.merge_with(SOURCE, TARGET, &take(&loose("1"))).await.conflicts, [""; 0]);
    assert!(["1", "2"].iter().all(|it| world.fs(TARGET).value(&loose(it)).is_some()));
}

#[tokio::test]
async fn nothing_else_that_stays_behind_holds_back_a_ref() {
    let exclude = |glob| MergePolicy { exclude: globs(&[glob]), ..code() };
    for (link, file, policy) in [
        (None, loose("1"), code()),
        (Some("objects"), "var/cache/webpack/0.pack".into(), code()),
        (Some("objects"), loose("1"), exclude("/var/cache/objects")),
        (Some("objects"), loose("1"), exclude(".git")),
    ] {
        let mut world = diverged(link, |fs| tag(fs, &file), "var/cache/own").await;
        assert_eq!(world.merge_with(SOURCE, TARGET, &policy).await.conflicts, [""; 0], "{file}");
        assert_eq!(world.fs(TARGET).value(&file), None);
    }
}
