//! Which places of an image are zones, and what a merge records of them.

use forklog_protocol::api::MergePolicy;

use crate::fs::Fs;
use crate::stories::make_repository;
use crate::world::{MAIN, SOURCE, TARGET, World, code, globs};

fn image(fs: &mut Fs, variables: &[&str]) {
    fs.variables = Some(variables.iter().map(|it| it.to_string()).collect());
    fs.mkdir("tmp");
}

async fn both_wrote(path: &str, variables: &[&str]) -> World {
    let (source, target) = (|fs: &mut Fs| fs.write(path, "s"), |fs: &mut Fs| fs.write(path, "t"));
    World::diverged_from(|fs| image(fs, variables), source, target).await
}

#[tokio::test]
async fn what_a_tool_caches_is_scratch_and_what_it_installs_is_not() {
    let variables = ["CARGO_HOME=/usr/local/cargo/", "GOPATH=/go:/other", "npm_config_cache=/npm"];
    for (path, zone) in [
        ("root/.npm/_logs/a", "/root/.npm"),
        ("npm/_cacache/a", "/npm"),
        ("root/.cargo/.global-cache", "/root/.cargo/.global-cache"),
        ("usr/local/cargo/registry/index/a", "/usr/local/cargo/registry"),
        ("home/ann/.cache/go-build/trim.txt", "/home/ann/.cache"),
        ("root/.config/go/telemetry/local/a", "/root/.config/go/telemetry"),
        ("go/pkg/sumdb/latest", "/go/pkg/sumdb"),
        ("root/.gradle/caches/journal-1/a", "/root/.gradle/caches"),
        ("root/.gradle/daemon/9/registry.bin", "/root/.gradle/daemon"),
        ("usr/lib/python3/six/__pycache__/a.pyc", "/usr/lib/python3/six/__pycache__"),
        ("root/.python_history", "/root/.python_history"),
        ("root/.cargo/bin/tool", ""),
        ("usr/local/cargo/config.toml", ""),
        ("go/bin/tool", ""),
        ("other/pkg/mod/a", ""),
        ("root/.gradle/gradle.properties", ""),
        ("root/.config/go/env", ""),
        ("srv/.cache/a", ""),
    ] {
        let answer = both_wrote(path, &variables).await.merge_with(SOURCE, TARGET, &code()).await;
        assert_eq!(answer.left_behind.join(" "), zone, "{path}");
        assert_eq!(answer.conflicts.is_empty(), !zone.is_empty(), "{path}");
    }
}

#[tokio::test]
async fn what_stayed_behind_keeps_its_ancestor_although_it_is_now_in_a_repository() {
    let mut world = both_wrote("tmp/log", &[]).await;
    world.edit(SOURCE, |fs| fs.write("tmp/job/result", "s")).await;
    world.merge_with(SOURCE, TARGET, &code()).await;
    world.edit(TARGET, |fs| make_repository(fs, "tmp/job")).await;
    assert_eq!(world.merge_with(TARGET, SOURCE, &code()).await.conflicts, [""; 0]);
    assert!(world.fs(SOURCE).listing().contains(&"tmp/job/result=s".to_owned()));
}

#[tokio::test]
async fn a_sibling_brings_back_no_repository_that_a_winner_removed() {
    let mut world = both_wrote("tmp/log", &[]).await;
    world.edit(SOURCE, |fs| make_repository(fs, "tmp/clone")).await;
    let sibling = world.fork(SOURCE);
    world.edit(SOURCE, |fs| fs.remove("tmp/clone")).await;
    world.edit(sibling, |fs| fs.write("work", "sibling")).await;
    for source in [SOURCE, sibling] {
        world.merge_with(source, TARGET, &code()).await;
    }
    assert_eq!(world.fs(TARGET).listing(), ["tmp/log=t", "work=sibling"]);
}

#[tokio::test]
async fn a_stored_merge_of_an_earlier_release_keeps_its_meaning() {
    // Release 0.7 left one path of `/tmp` behind, and merged the rest.
    let mut world = both_wrote("tmp/store/a", &[]).await;
    world.edit(SOURCE, |fs| fs.write("tmp/result", "s")).await;
    let result = |fs: &mut Fs| fs.write("tmp/result", "s");
    world.record_merge(SOURCE, TARGET, &["", "/tmp/store", ""], result).await;
    world.edit(TARGET, |fs| fs.remove("tmp/result")).await;
    assert_eq!(world.merge(SOURCE, TARGET).await.conflicts, ["tmp/store/a add/add"]);
    assert_eq!(world.merge_with(SOURCE, TARGET, &code()).await.listed, ["tmp/store"]);
    assert_eq!(world.fs(TARGET).listing(), ["tmp/store/a=t"]);

    // In release 0.6 an ending stood for scratch files too, but `~/.npm` held none.
    let mut world = World::new(0, |fs| image(fs, &[])).await;
    let fork = world.fork(MAIN);
    let npm = |fs: &mut Fs| fs.write("root/.npm/a.json", "s");
    world.edit(fork, npm).await;
    world.edit(fork, |fs| fs.write("tmp/a.json", "s")).await;
    world.record_merge(fork, MAIN, &["", "*.json"], npm).await;
    world.edit(MAIN, |fs| fs.remove("root")).await;
    world.merge_with(fork, MAIN, &code()).await;
    assert_eq!(world.fs(MAIN).listing(), ["tmp/a.json=s"]);
}

#[tokio::test]
async fn ignore_rules_above_a_scratch_place_do_not_cut_it_in_two() {
    for (ignoring, rules) in [(MAIN, "*.log"), (MAIN, ".cache"), (SOURCE, "*.log")] {
        let mut world = World::new(0, |fs| image(fs, &[])).await;
        let ignore = |fs: &mut Fs| fs.write("root/.gitignore", rules);
        if ignoring == MAIN {
            world.edit(MAIN, ignore).await;
        }
        assert_eq!([world.fork(MAIN), world.fork(MAIN)], [SOURCE, TARGET]);
        world.edit(SOURCE, ignore).await;
        for name in ["MANIFEST", "3.log"] {
            world.edit(SOURCE, |fs| fs.write(&format!("root/.cache/db/{name}"), "s")).await;
        }
        world.edit(TARGET, |fs| fs.write("root/.cache/own", "t")).await;
        for _ in 0..2 {
            assert_eq!(world.merge_with(SOURCE, TARGET, &code()).await.conflicts, [""; 0]);
            assert_eq!(world.fs(TARGET).value("root/.cache/db"), None, "{rules} in {ignoring}");
        }
    }
}

#[tokio::test]
async fn bytecode_keeps_no_removed_package_unasked() {
    let base = |fs: &mut Fs| {
        image(fs, &[]);
        fs.write("site/dep/__init__.py", "");
    };
    let import = |fs: &mut Fs| fs.write("site/dep/__pycache__/a.pyc", "");
    let take_source = MergePolicy { take_source: globs(&["/site/dep"]), ..code() };
    let keep_target = MergePolicy { keep_target: globs(&["/site/dep"]), ..code() };
    for (from, into, removal) in [(SOURCE, TARGET, take_source), (TARGET, SOURCE, keep_target)] {
        let mut world = World::diverged_from(base, |fs| fs.remove("site/dep"), import).await;
        let conflicts = world.merge_with(from, into, &code()).await.conflicts;
        assert_eq!(conflicts, ["site/dep/__pycache__/a.pyc add/delete-directory"]);
        assert_eq!(world.merge_with(from, into, &removal).await.conflicts, [""; 0]);
        assert_eq!(world.fs(into).value("site/dep"), None);

        // Bytecode that git ignores stays, as it does after `git merge`.
        let ignoring = |fs: &mut Fs| {
            base(fs);
            fs.write("site/.gitignore", "*.pyc");
        };
        let mut world = World::diverged_from(ignoring, |fs| fs.remove("site/dep"), import).await;
        assert_eq!(world.merge_with(from, into, &code()).await.conflicts, [""; 0]);
    }
}
