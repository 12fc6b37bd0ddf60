//! Random pairs of real work with git, make, Python and package managers, merged with the preset.
//! The merge may report conflicts. Otherwise git and a clean build must agree with both sides.

#[path = "../common/mod.rs"]
mod common;

use std::collections::{BTreeMap, BTreeSet};

use common::Cluster;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

const WORK: &str = include_str!("work.sh");
const THREADS: usize = 3;
const PROJECTS: [&str; 9] = [
    "plain",
    "unignored",
    "packed",
    "split",
    "sha256",
    "shallow",
    "worktree",
    "reftable",
    "submodule",
];
/// These come up as often as all the others together.
const USUAL_STEPS: &str = "edit_text edit_c edit_python edit_input add_part make make import \
    status stage commit commit_new commit_in_worktree commit_in_submodule";

/// What `describe` printed.
type Facts = BTreeMap<String, String>;

fn run(cluster: &Cluster, session: &str, script: &str) -> String {
    cluster.edit(session, &format!(". ~/work.sh\n{script}"))
}

fn work(cluster: &Cluster, session: &str, script: &str) -> Facts {
    let facts = run(cluster, session, &format!("{script}\ndescribe"));
    let facts = facts.lines().map(|line| line.split_once('\t').expect(line));
    facts.map(|(key, value)| (key.to_owned(), value.to_owned())).collect()
}

fn steps(rng: &mut StdRng, side: &str) -> String {
    let usual = Vec::from_iter(USUAL_STEPS.split_whitespace());
    let all = WORK.lines().filter_map(|line| Some(line.strip_prefix("step_")?.split_once('(')?.0));
    let all = Vec::from_iter(all);
    let step = |index| {
        let name = *if rng.random_bool(0.5) { &usual } else { &all }.choose(rng).unwrap();
        let number = rng.random_range(0..1000);
        format!("(ME={side}{index} N={number}; step_{name}) >/dev/null 2>&1 || true\n")
    };
    (0..4).map(step).collect()
}

fn check([old, source, target, merged]: [&Facts; 4]) -> Vec<String> {
    let mut faults = Vec::new();
    let is_saved = |hash: Option<&String>| {
        hash.is_none_or(|hash| merged.iter().any(|it| it.0.starts_with("ref ") && it.1 == hash))
    };
    let sole_leader = |key: &str| {
        let checkout = format!("checkout {}", key.split(' ').nth(1).unwrap());
        let commit = |facts: &Facts| Some(facts.get(&checkout)?.split(' ').nth(1)?.to_owned());
        let has_left = |side| ![commit(old), commit(merged)].contains(&commit(side));
        [(source, target), (target, source)].into_iter().find(|it| has_left(it.0)).map(|it| it.1)
    };
    for key in BTreeSet::from_iter([old, source, target, merged].into_iter().flat_map(Facts::keys))
    {
        let [was, theirs, ours, now] = [old, source, target, merged].map(|facts| facts.get(key));
        let expected = match () {
            () if theirs == was || theirs == ours => Some(ours),
            () if ours == was => Some(theirs),
            () => None,
        };
        let is_right = match key.split(' ').next().unwrap() {
            // A merge may keep more commits than the sides asked for.
            "commit" => now.is_some() || expected == Some(None),
            // Where a side's own commit is not the one checked out, nothing of its index counts.
            "index" if let Some(leader) = sole_leader(key) => now == leader.get(key),
            "ref" if key.starts_with("ref refs/merged/") => true,
            "ref" => expected == Some(now) || now == ours && is_saved(theirs),
            _ => expected.map_or(now == theirs || now == ours, |expected| now == expected),
        };
        if !is_right {
            faults
                .push(format!("{key} was {was:?}, became {theirs:?} and {ours:?}, and is {now:?}"));
        }
    }
    faults
}

/// Says how many merges applied. After the first, both sides work on, and merge in either direction.
fn run_seed(cluster: &Cluster, (start, facts): &(String, Facts), seed: u64) -> usize {
    let rng = &mut StdRng::seed_from_u64(seed);
    let [mut source, mut target] = cluster.fork(start, 2).try_into().unwrap();
    let (mut old, mut story) = (facts.clone(), format!("seed {seed}"));
    for round in 0..2 {
        let scripts = ["s", "t"].map(|side| steps(rng, &format!("{side}{round}")));
        story += &format!("\n{source}:\n{}{target}:\n{}", scripts[0], scripts[1]);
        let (theirs, ours) =
            (work(cluster, &source, &scripts[0]), work(cluster, &target, &scripts[1]));
        let output = cluster.forklog(&format!("merge {source} --into {target} --preset code"));
        if output.code == 4 {
            println!("seed {seed} is refused: {}", output.stdout.replace('\n', "; "));
            return round;
        }
        assert_eq!(output.code, 0, "{story}\n{output}");
        let copy = cluster.fork(&target, 1).remove(0);
        let mut faults = check([&old, &theirs, &ours, &work(cluster, &copy, "")]);
        faults.extend(run(cluster, &copy, "check").lines().map(str::to_owned));
        assert!(faults.is_empty(), "{story}\n{output}\n{}", faults.join("\n"));
        old = theirs;
        if rng.random_bool(0.5) {
            (source, target) = (target, source);
        }
    }
    2
}

/// `FORKLOG_MERGE_SEEDS=FIRST..END` asks for other seeds.
#[test]
fn what_merges_is_what_both_sides_did() {
    let seeds = std::env::var("FORKLOG_MERGE_SEEDS").map_or(0..PROJECTS.len() as u64, |range| {
        let (first, end) = range.split_once("..").unwrap_or(("0", &range));
        first.parse().unwrap()..end.parse().unwrap()
    });
    let cluster = Cluster::start();
    std::fs::write(cluster.home().join("work.sh"), WORK).unwrap();
    cluster.sh(". ./work.sh; make_upstream");
    let starts = PROJECTS.map(|project| {
        let session = cluster.session(&format!(". ~/work.sh; make_project {project}"));
        let facts = work(&cluster, &session, "");
        (session, facts)
    });
    let run = |first| -> usize {
        let own = seeds.clone().skip(first).step_by(THREADS);
        own.map(|seed| run_seed(&cluster, &starts[seed as usize % starts.len()], seed)).sum()
    };
    let applied: usize = std::thread::scope(|scope| {
        let threads = Vec::from_iter((0..THREADS).map(|first| scope.spawn(move || run(first))));
        threads.into_iter().map(|thread| thread.join().unwrap()).sum()
    });
    println!("{applied} merges applied");
    assert!(applied >= seeds.count() / 2, "only {applied} merges applied");
}
