//! Sessions that fork, work and merge in any order, against a model of who has seen what.

use std::collections::BTreeSet;
use std::mem::discriminant;

use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

use crate::fs::{Body, Fs, is_within};
use crate::laws::{describe_change, for_each_story, work_in};
use crate::random::seeds;
use crate::world::{World, code};

/// Each step that led to the session's files, as the files before and after it.
fn past(world: &World, session: usize) -> Vec<(&Fs, &Fs)> {
    let (mut found, mut steps) = (BTreeSet::from([world.heads[session]]), Vec::new());
    while let Some(index) = found.pop_last() {
        let record = &world.records[index];
        found.extend(record.parents.iter().map(|it| it.0));
        steps.extend(record.parents.first().map(|it| (&world.records[it.0].fs, &record.fs)));
    }
    steps
}

/// The files of `old` whose names hold nothing of their kind in `new`, and lie in none of `listed`.
fn missing<'a>(old: &'a Fs, new: &Fs, listed: &[String]) -> Vec<&'a str> {
    let is_missing = |path: &&str| {
        let kind = |fs: &Fs| fs.value(path).map(|it| discriminant(&it.body));
        kind(old) != Some(discriminant(&Body::Dir))
            && kind(old) != kind(new)
            && !path.contains(".git/")
            && !listed.iter().any(|it| is_within(path, it))
    };
    old.names.keys().map(String::as_str).filter(is_missing).collect()
}

/// The files that the merge took from the target, although nobody whom the source knows deleted them.
fn taken(world: &World, [source, target]: [usize; 2], before: &Fs, lost: &[String]) -> Vec<String> {
    let (steps, after) = (past(world, source), world.fs(target));
    let line = std::iter::successors(Some(world.heads[target]), |it| {
        Some(world.records[*it].parents.first()?.0)
    });
    let line = Vec::from_iter(line.map(|it| &world.records[it].fs));
    let is_explained = |path: &&str| {
        // A side may have written the same bytes anew, so the file may be any of several inodes.
        let alike = steps.iter().filter(|(old, _)| old.value(path) == before.value(path));
        let inos =
            BTreeSet::from_iter(alike.map(|it| it.0).chain([before]).map(|it| it.names[*path]));
        inos.iter().any(|ino| {
            // The target may also have had the source's other name as a hard link, and removed that.
            let has_come = |name: &&str| {
                after.value(name) == world.fs(source).value(name)
                    || line.iter().any(|fs| fs.are_linked(name, path))
            };
            // A move to where an equal file is or was changes nothing there, so it is a plain removal.
            let was_equal = |name: &&str| {
                let is_equal = |fs: &Fs| fs.value(name) == before.value(path);
                steps.iter().any(|(old, _)| is_equal(old) && old.names.get(*name) != Some(ino))
            };
            let is_gone = |(old, new): &(&Fs, &Fs)| {
                let mut new_names = new.names_of(*ino);
                new_names.retain(|it| old.names.get(*it) != Some(ino));
                old.nodes.contains_key(ino)
                    && (!new.nodes.contains_key(ino) || new_names.iter().any(was_equal))
            };
            after.nodes.contains_key(ino)
                || world.fs(source).names_of(*ino).iter().any(has_come)
                || steps.iter().any(is_gone)
        })
    };
    missing(before, after, lost)
        .into_iter()
        .filter(|it| !is_explained(it))
        .map(Into::into)
        .collect()
}

/// The source's files that neither came nor were listed, although nobody whom the target knows
/// removed their names.
fn withheld(world: &World, [source, target]: [usize; 2], listed: &[String]) -> Vec<String> {
    let steps = past(world, target);
    let removed = BTreeSet::from_iter(steps.iter().flat_map(|(old, new)| missing(old, new, &[])));
    let absent = missing(world.fs(source), world.fs(target), listed).into_iter();
    absent.filter(|it| !removed.contains(it)).map(Into::into).collect()
}

fn change_what_is_ignored(fs: &mut Fs, rng: &mut StdRng) {
    let tops = Vec::from_iter(
        fs.names.keys().filter_map(|it| it.strip_suffix("/.git")).map(str::to_owned),
    );
    let Some(top) = tops.choose(rng) else { return };
    match rng.random_range(0..4) {
        0 => fs.remove(&format!("{top}/.git")),
        _ => {
            let rules = ["", "build\n", "src\n*.log\n", "a\nb\nbuild\n*.c\n"].choose(rng).unwrap();
            fs.write(&format!("{top}/.gitignore"), rules);
        }
    }
}

#[tokio::test]
async fn a_merge_drops_only_what_somebody_removed_or_the_answer_lists() {
    for_each_story(seeds(300), async |mut world, mut rng, tally| {
        for _ in 0..20 {
            let [source, target] = [(); 2].map(|()| rng.random_range(1..world.heads.len()));
            if source == target {
                let earlier = rng.random_range(0..world.records.len());
                let record = if rng.random_bool(0.2) { earlier } else { world.heads[source] };
                let child = world.fork_record(record);
                println!("{child} is forked from {}", world.records[record].point);
                if rng.random_bool(0.8) {
                    work_in(&mut world, child, &mut rng).await;
                }
                continue;
            } else if rng.random_bool(0.15) {
                let before = world.fs(source).clone();
                world.edit(source, |fs| change_what_is_ignored(fs, &mut rng)).await;
                println!("{source} ignores anew: {}", describe_change(&before, world.fs(source)));
                continue;
            } else if rng.random_bool(0.3) {
                work_in(&mut world, source, &mut rng).await;
                continue;
            }
            let before = world.fs(target).clone();
            let answer = world.merge_with(source, target, &code()).await;
            let after = world.fs(target);
            println!("{source} into {target}: {answer:?} {}", describe_change(&before, after));
            tally.count("applied", answer.conflicts.is_empty());
            tally.count("refused", !answer.conflicts.is_empty());
            if answer.conflicts.is_empty() {
                assert_eq!(
                    taken(&world, [source, target], &before, &answer.lost),
                    [""; 0],
                    "taken"
                );
                assert_eq!(withheld(&world, [source, target], &answer.listed), [""; 0], "withheld");
            }
        }
    })
    .await;
}
