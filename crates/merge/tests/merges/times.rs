//! The times of merged files.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use forklog_core::{Env, Timestamp};
use forklog_merge::choose_stamp;
use tokio::time::Instant;

use crate::fs::Fs;
use crate::stored::at;
use crate::world::{MAIN, SOURCE, TARGET, World};

#[tokio::test]
async fn a_fast_forward_keeps_all_times() {
    let mut world = World::diverged(|fs| fs.write("a", "1"), |_| {}).await;
    assert!(world.merge(SOURCE, MAIN).await.is_fast_forward);
    assert_eq!(world.fs(MAIN).nodes, world.fs(SOURCE).nodes);
}

#[tokio::test]
async fn a_true_merge_stamps_what_it_changes_and_nothing_else() {
    let source = |fs: &mut Fs| {
        fs.write("a", "1");
        fs.change("b", |_| {});
        fs.rename("d/x", "d/z");
    };
    let mut world = World::diverged(source, |fs| fs.write("n", "1")).await;
    let before = world.fs(TARGET).clone();
    let answer = world.merge(SOURCE, TARGET).await;
    assert_eq!(answer.seconds_to_avoid, [before.mtime("a")].into());
    for path in ["a", "d", "d/z"] {
        assert_eq!(world.fs(TARGET).mtime(path), world.clock, "{path}");
    }
    for path in ["", "b", "d/y", "n"] {
        assert_eq!(world.fs(TARGET).mtime(path), before.mtime(path), "{path}");
    }
}

#[tokio::test]
async fn what_the_source_built_looks_older_than_the_targets_edits() {
    let build = |fs: &mut Fs| {
        for (path, mode) in [("main.o", 0o644), ("app", 0o755), ("target/debug/dep-bin", 0o644)] {
            fs.write(path, "\x7fELF");
            fs.change(path, |it| it.mode = mode);
        }
        fs.write("script", "#!/bin/sh");
        fs.change("script", |it| it.mode = 0o755);
    };
    let today = |fs: &mut Fs| fs.clock = 1_800_000_000;
    let mut world = World::diverged_from(today, build, |fs| fs.write("main.h", "1")).await;
    world.merge(SOURCE, TARGET).await;
    let fs = world.fs(TARGET);
    let older = fs.names.keys().filter(|path| fs.mtime(path) < fs.mtime("main.h"));
    assert_eq!(Vec::from_iter(older), ["app", "main.o", "target/debug/dep-bin"]);
}

#[tokio::test(start_paused = true)]
async fn a_stamp_avoids_the_given_seconds_and_the_future() {
    let started = Instant::now();
    let clock = move || {
        let now = Duration::from_millis(100_250) + started.elapsed();
        Timestamp { seconds: now.as_secs() as i64, nanos: now.subsec_nanos() }
    };
    let env = Env::seeded(0, Arc::new(clock));
    assert_eq!(
        choose_stamp(&env, &[99, 101].into()).await,
        Timestamp { seconds: 100, nanos: 250_000_000 }
    );
    assert_eq!(choose_stamp(&env, &[100].into()).await, at(101));
    assert_eq!(choose_stamp(&env, &BTreeSet::from_iter(100..200)).await.seconds, 99);
}
