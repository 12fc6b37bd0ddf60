//! Random histories. The world checks each merge against the reference.

use std::collections::BTreeMap;

use forklog_protocol::api::MergePolicy;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use crate::fs::{Body, Fs};
use crate::reference::newest_common;
use crate::world::{World, globs};

const STEPS: usize = 40;

/// `FORKLOG_MERGE_SEEDS` asks for a longer run, and `FORKLOG_MERGE_FIRST_SEED` for other stories.
pub fn seeds(usual: u64) -> std::ops::Range<u64> {
    let number = |name| std::env::var(name).ok().map(|text| text.parse().unwrap());
    let first = number("FORKLOG_MERGE_FIRST_SEED").unwrap_or(0);
    first..first + number("FORKLOG_MERGE_SEEDS").unwrap_or(usual)
}

/// There are few names and few contents, so that the sides often meet.
fn path(rng: &mut StdRng) -> String {
    let depth = rng.random_range(1..=3);
    Vec::from_iter((0..depth).map(|_| *["a", "b", "c", "a-"].choose(rng).unwrap())).join("/")
}

fn edit(fs: &mut Fs, rng: &mut StdRng) {
    let existing = Vec::from_iter(fs.names.keys().skip(1).cloned());
    let old = existing.choose(rng).cloned().unwrap_or_else(|| path(rng));
    let new = path(rng);
    let bytes = *["", "one", "two", "\0\0\0\0\0\0", "\0\0\0one"].choose(rng).unwrap();
    match rng.random_range(0..14) {
        0..3 => fs.write(&new, bytes),
        3..5 if !fs.is_dir(&old) => fs.write(&old, bytes),
        5 => fs.replace(&old, Body::File(bytes.into())),
        6 => fs.replace(&new, Body::Symlink(old)),
        7 => fs.remove(&old),
        8..10 => fs.rename(&old, &new),
        10..12 => fs.link(&old, &new),
        12 => fs.change(&old, |it| it.mode ^= 0o010),
        13 => fs.change(&old, |it| it.xattr = rng.random_bool(0.5).then(|| bytes.into())),
        _ => _ = fs.mkdir(&new),
    }
}

/// Adds shapes that are rare, but that cost or mislead: deep, long-named, wide, linked, fragmented.
fn hostile_edit(fs: &mut Fs, rng: &mut StdRng) {
    let files = Vec::from_iter(fs.names.keys().filter(|it| !fs.is_dir(it)).cloned());
    let (old, new) = (files.choose(rng).cloned().unwrap_or_default(), path(rng));
    match rng.random_range(0..12) {
        0 => fs.write(
            &format!("{new}/{}{}", "a/".repeat(rng.random_range(10..30)), path(rng)),
            "deep",
        ),
        1 => fs.write(&format!("{new}/{0}/{0}.", "a".repeat(254)), "long"),
        2 => (0..20).for_each(|it| fs.write(&format!("{new}/a{it}"), "wide")),
        3 => (0..6).for_each(|it| fs.link(&old, &format!("{}/a{it}", path(rng)))),
        4 if !old.is_empty() => {
            let mut bytes = b"\0\0\0\0one".repeat(40);
            bytes[rng.random_range(0..2) * 200] = 1;
            fs.write(&old, bytes);
        }
        _ => edit(fs, rng),
    }
}

async fn run(policy: impl Fn(&mut StdRng) -> MergePolicy) -> BTreeMap<String, usize> {
    run_with(seeds(500), edit, policy).await
}

/// Counts what the merges met, to show that the seeds reach every case.
async fn run_with(
    seeds: std::ops::Range<u64>,
    edit: fn(&mut Fs, &mut StdRng),
    policy: impl Fn(&mut StdRng) -> MergePolicy,
) -> BTreeMap<String, usize> {
    let mut seen = BTreeMap::new();
    for seed in seeds {
        println!("seed {seed}");
        let rng = &mut StdRng::seed_from_u64(seed);
        let mut world = World::new(seed, |fs| (0..20).for_each(|_| edit(fs, rng))).await;
        for _ in 0..STEPS {
            let session = rng.random_range(0..world.heads.len());
            // Any record at all, but more often a head.
            let record = match rng.random_bool(0.3) {
                true => rng.random_range(0..world.records.len()),
                false => *world.heads.choose(rng).unwrap(),
            };
            match rng.random_range(0..10) {
                0 => _ = world.fork_record(record),
                1..5 => {
                    world
                        .edit(session, |fs| (0..rng.random_range(1..3)).for_each(|_| edit(fs, rng)))
                        .await
                }
                _ if world.records[record].point.session.number == session as u64 => {
                    _ = world.fork(session)
                }
                _ => {
                    let ancestors =
                        newest_common(&world.records, [record, world.heads[session]], "").len();
                    let answer = world.merge_record(record, session, &policy(rng)).await;
                    let words = answer
                        .conflicts
                        .iter()
                        .chain(&answer.decided)
                        .filter_map(|it| it.split(' ').nth(1));
                    let outcome = if answer.conflicts.is_empty() { "applied" } else { "refused" };
                    for case in words
                        .chain([outcome])
                        .chain(answer.has_followed.then_some("followed"))
                        .chain((ancestors > 1).then_some("criss-cross"))
                    {
                        *seen.entry(case.to_owned()).or_default() += 1;
                    }
                }
            }
        }
    }
    println!("{seen:?}");
    seen
}

#[tokio::test]
async fn strict_merges_agree_with_the_reference() {
    let cases = Vec::from_iter(run(|_| MergePolicy::default()).await.into_keys());
    let all = "add/add add/delete-directory applied criss-cross edit/delete edit/edit \
        file/directory followed refused rename/delete rename/edit rename/rename";
    assert_eq!(cases.join(" "), all);
}

fn some_paths(rng: &mut StdRng) -> Vec<String> {
    Vec::from_iter((0..rng.random_range(0..3)).map(|_| format!("/{}", path(rng))))
}

#[tokio::test]
async fn merges_that_exclude_agree_with_the_reference() {
    let seen = run(|rng| MergePolicy { exclude: some_paths(rng), ..MergePolicy::default() }).await;
    assert!(seen.contains_key("exclude"));
}

#[tokio::test]
async fn hostile_shapes_agree_with_the_reference() {
    let policy =
        |rng: &mut StdRng| MergePolicy { exclude: some_paths(rng), ..MergePolicy::default() };
    let seen = run_with(seeds(20), hostile_edit, policy).await;
    assert!(seen.contains_key("applied") && seen.contains_key("refused"));
}

#[tokio::test]
async fn a_side_that_wins_everywhere_leaves_no_conflict() {
    let seen = run(|rng| match rng.random_bool(0.5) {
        true => MergePolicy { keep_target: globs(&["*"]), ..MergePolicy::default() },
        false => MergePolicy { take_source: globs(&["*"]), ..MergePolicy::default() },
    });
    let cases = Vec::from_iter(seen.await.into_keys());
    assert_eq!(cases, ["applied", "criss-cross", "followed", "keep-target", "take-source"]);
}

/// The reference has no opinion on the result, but it must be a whole and consistent tree.
#[tokio::test]
async fn any_mix_of_policies_gives_a_sound_tree() {
    let seen = run(|rng| MergePolicy {
        exclude: some_paths(rng),
        keep_target: [some_paths(rng), globs(&["/a"])].concat(),
        take_source: [some_paths(rng), globs(&["/b", "c"])].concat(),
        lines: rng.random_bool(0.5),
        preset: None,
    });
    assert!(seen.await.contains_key("applied"));
}
