//! What holds for every merge under the preset, on seeded [stories](crate::stories).

use std::collections::{BTreeMap, BTreeSet};
use std::panic::AssertUnwindSafe;

use forklog_protocol::api::MergePolicy;
use futures::FutureExt;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use crate::fs::{Body, Fs, Value, is_within, parent};
use crate::random::seeds;
use crate::stories::{holds_a_repository, make_image, repository, work, zone};
use crate::world::{Answer, MAIN, SOURCE, TARGET, World, code, globs};

/// A merge that applied.
struct Merged {
    source: Fs,
    target: Fs,
    result: Fs,
    answer: Answer,
}

/// A directory may exist for the sake of one path in it, so the laws are about the other kinds.
fn file<'a>(fs: &'a Fs, path: &str) -> Option<&'a Value> {
    fs.value(path).filter(|it| it.body != Body::Dir)
}

fn paths<'a>(trees: &[&'a Fs]) -> BTreeSet<&'a str> {
    trees.iter().flat_map(|fs| fs.names.keys()).map(String::as_str).collect()
}

fn agree(one: &Fs, other: &Fs, paths: &[&str]) -> bool {
    paths.iter().all(|path| file(one, path) == file(other, path))
}

/// The old names of the files that `side` has moved into a zone, and that `other` has not.
fn moved_into_zones<'a>(old: &'a Fs, side: &Fs, other: &Fs) -> Vec<&'a str> {
    let has_moved = |(path, ino): &(&String, &u64)| {
        let is_new = |name: &&str| old.names.get(*name) != Some(ino);
        let mut new_names = side.names_of(**ino).into_iter().filter(is_new);
        side.names.get(*path) != Some(ino) && new_names.any(|it| zone(it, [side, other]).is_some())
    };
    old.names.iter().filter(has_moved).map(|(path, _)| &path[..]).collect()
}

/// Whether `side` has a file of this last name in a zone, where `other` has none like it.
fn has_a_namesake(path: &str, side: &Fs, other: &Fs) -> bool {
    let is_namesake = |it: &&String| it.rsplit('/').next() == path.rsplit('/').next();
    let mut namesakes = side.names.keys().filter(is_namesake);
    namesakes.any(|it| zone(it, [side, other]).is_some() && file(side, it) != file(other, it))
}

/// Whether its directory right below the top of a work tree has an ignored file and another that both
/// differ between the sides.
fn is_partly_ignored(path: &str, sides: [&Fs; 2]) -> bool {
    let top = sides.iter().filter_map(|fs| repository(fs, parent(path))).max();
    let Some(end) = top.and_then(|top| Some(top.len() + 1 + path[top.len() + 1..].find('/')?))
    else {
        return false;
    };
    let differs =
        |it: &&str| is_within(it, &path[..end]) && file(sides[0], it) != file(sides[1], it);
    let zones = Vec::from_iter(paths(&sides).into_iter().filter(differs).map(|it| zone(it, sides)));
    zones.contains(&None) && zones.iter().flatten().any(|it| it.starts_with("ignored"))
}

fn conflicting(answer: &Answer) -> impl Iterator<Item = &str> {
    answer.conflicts.iter().filter_map(|it| it.split(' ').next())
}

impl Merged {
    /// Gives the refusal, if there is one.
    async fn new(
        world: &mut World,
        [from, into]: [usize; 2],
        policy: &MergePolicy,
    ) -> Result<Self, Answer> {
        let (source, target) = (world.fs(from).clone(), world.fs(into).clone());
        let answer = world.merge_with(from, into, policy).await;
        let change = describe_change(&target, world.fs(into));
        println!("{from} into {into}: {:?}, {:?} {change}", answer.conflicts, answer.left_behind);
        match answer.conflicts.is_empty() {
            true => Ok(Self { source, target, result: world.fs(into).clone(), answer }),
            false => Err(answer),
        }
    }

    fn zones<'a>(&'a self, old: &'a Fs) -> BTreeMap<Option<String>, Vec<&'a str>> {
        let mut zones = BTreeMap::<_, Vec<_>>::new();
        for path in paths(&[old, &self.source, &self.target, &self.result]) {
            zones.entry(zone(path, [&self.source, &self.target])).or_default().push(path);
        }
        zones
    }

    fn is_listed(&self, path: &str) -> bool {
        self.answer.listed.iter().any(|it| is_within(path, it))
    }

    /// A listed directory may hold a repository in which the source changed nothing. That is no part
    /// of the directory's zone, and neither are its ignored files.
    fn is_in_a_listed_zone(&self, path: &str, listed: &[String]) -> bool {
        let sides = [&self.source, &self.target];
        let is_own = |top: &String| {
            let mut repositories = sides.into_iter().filter_map(|fs| repository(fs, path));
            is_within(path, top) && !repositories.any(|it| is_within(it, top))
        };
        zone(path, sides).is_some() && listed.iter().any(is_own)
    }

    fn check_that_each_zone_is_one_sides(&self) {
        for (zone, paths) in self.zones(&self.target).into_iter().filter(|it| it.0.is_some()) {
            let is_as = |side| agree(&self.result, side, &paths);
            assert!(is_as(&self.source) || is_as(&self.target), "{zone:?} is mixed");
        }
    }

    fn check_that_what_is_listed_stayed_behind(&self) {
        for path in paths(&[&self.target, &self.result]).into_iter().filter(|it| self.is_listed(it))
        {
            assert_eq!(file(&self.result, path), file(&self.target, path), "{path} came");
        }
    }

    /// `old` is the one ancestor of the two sides.
    fn check_against(&self, old: &Fs) {
        let Self { source, target, result, .. } = self;
        let is_as_before = |path: &&str| target.value(path) == old.value(path);
        // A change to a directory on the way to a repository may count as one to the zone around it.
        let is_idle = paths(&[old, target])
            .into_iter()
            .all(|path| is_as_before(&path) || !holds_a_repository(path, [source, target]));
        for (zone, paths) in self.zones(old) {
            if zone.is_some() && !agree(target, old, &paths) {
                assert!(agree(result, target, &paths), "{zone:?} is not the target's");
            } else if zone.is_some() && is_idle && paths.iter().all(is_as_before) {
                assert!(agree(result, source, &paths), "{zone:?} is not the source's");
            }
            for path in paths {
                let is_changed = file(source, path) != file(old, path);
                let expected = if is_changed && !self.is_listed(path) { source } else { target };
                assert_eq!(file(result, path), file(expected, path), "{path}");
                let has_come = !is_changed || file(result, path) == file(source, path);
                assert!(zone.is_some() || has_come, "{path} stayed");
            }
        }
        // A file that both sides have keeps a name, unless a new one of its kind took that.
        for (path, ino) in &target.names {
            let Some(value) = file(target, path).filter(|it| Some(*it) == file(old, path)) else {
                continue;
            };
            let kind = |it: &Value| std::mem::discriminant(&it.body);
            let names = source.names_of(*ino);
            assert!(
                names.iter().all(|it| old.value(it) == source.value(it))
                    || file(result, path).map(kind) == Some(kind(value))
                    || names.iter().any(|it| file(result, it) == file(source, it))
                    || result.nodes.contains_key(ino),
                "{path} is under neither name"
            );
        }
    }

    async fn check_that_a_repeat_changes_nothing(
        &self,
        world: &mut World,
        [from, into]: [usize; 2],
        policy: &MergePolicy,
    ) {
        let copy = world.fork(into);
        let repeat = Merged::new(world, [from, copy], policy).await.expect("a repeat conflicts");
        assert!(repeat.result.values() == self.result.values(), "a repeat changed something");
    }

    /// Says whether it applied. The rules hold in both directions, so the target's own work refuses
    /// a merge back in three ways: by a move into a zone that the source has changed too, with what
    /// lies beside its old name, by a file in place of a directory above such a zone, and by a
    /// directory that is partly ignored.
    async fn check_a_merge_back(&self, world: &mut World, [from, into]: [usize; 2]) -> bool {
        let Self { source, result, .. } = self;
        let copy = world.fork(from);
        let back = match Merged::new(world, [into, copy], &code()).await {
            Ok(back) => back,
            Err(answer) => {
                let has_moved = |path: &&str| {
                    let by_inode = |old: &Fs| moved_into_zones(old, result, source).contains(path);
                    world.records.iter().any(|it| by_inode(&it.fs))
                        || has_a_namesake(path, result, source)
                };
                let moved = Vec::from_iter(conflicting(&answer).filter(has_moved));
                let is_explained = |path: &str| {
                    let is_beside = |old: &&str| {
                        let dir = parent(path);
                        is_within(old, dir)
                            || result.names.get(dir) != source.names.get(dir)
                                && is_within(path, parent(old))
                    };
                    let mut below = source.names.keys().filter(|it| is_within(it, path));
                    let is_above = below.any(|it| zone(it, [source, result]).is_some());
                    moved.contains(&path)
                        || moved.iter().any(is_beside)
                        || is_partly_ignored(path, [source, result])
                        || is_above && file(result, path).is_some() && source.is_dir(path)
                };
                assert!(conflicting(&answer).all(is_explained), "back: {:?}", answer.conflicts);
                return false;
            }
        };
        back.check_that_each_zone_is_one_sides();
        for path in paths(&[source, result, &back.result]) {
            let stays =
                [self, &back].iter().any(|it| it.is_in_a_listed_zone(path, &it.answer.listed));
            let expected = if stays { source } else { result };
            assert_eq!(file(&back.result, path), file(expected, path), "{path} after a merge back");
        }
        true
    }
}

/// Counts what the stories met, to show that the seeds reach every case.
#[derive(Debug, Default)]
pub struct Tally(BTreeMap<&'static str, usize>);

impl Tally {
    pub fn count(&mut self, case: &'static str, is_met: bool) {
        *self.0.entry(case).or_default() += usize::from(is_met);
    }
}

/// Runs `check` on two forks of an image that have both done some work. It goes on after a failure,
/// since the number of failing stories tells a rare case from a wrong rule.
pub async fn for_each_story(
    stories: impl Iterator<Item = u64>,
    check: impl AsyncFn(World, StdRng, &mut Tally),
) {
    let (mut tally, mut failed) = (Tally::default(), Vec::new());
    for seed in stories {
        println!("seed {seed}");
        let mut rng = StdRng::seed_from_u64(seed);
        let mut world = World::new(seed, |fs| make_image(fs, &mut rng)).await;
        assert_eq!([world.fork(MAIN), world.fork(MAIN)], [SOURCE, TARGET]);
        for session in [SOURCE, TARGET] {
            work_in(&mut world, session, &mut rng).await;
        }
        if AssertUnwindSafe(check(world, rng, &mut tally)).catch_unwind().await.is_err() {
            failed.push(seed);
        }
    }
    println!("{tally:?}");
    assert!(failed.is_empty(), "{} stories failed: {failed:?}", failed.len());
    assert!(tally.0.values().all(|count| *count > 0), "{tally:?}");
}

pub async fn work_in(world: &mut World, session: usize, rng: &mut StdRng) {
    let before = world.fs(session).clone();
    world.edit(session, |fs| work(fs, rng)).await;
    println!("{session} works: {}", describe_change(&before, world.fs(session)));
}

/// Each name that changed, with the inode that it had and has.
pub fn describe_change(old: &Fs, new: &Fs) -> String {
    let describe = |fs: &Fs, path: &str| match fs.value(path).map(|it| &it.body) {
        None => "none".to_owned(),
        Some(Body::Dir) => "directory".to_owned(),
        Some(Body::Symlink(_)) => format!("symlink#{}", fs.names[path]),
        Some(Body::File(bytes)) => {
            format!("{:.5}#{}", bytes.escape_ascii().to_string(), fs.names[path])
        }
    };
    let changes = paths(&[old, new]).into_iter().filter(|it| !it.contains(".git/"));
    let changes = changes.map(|path| (path, describe(old, path), describe(new, path)));
    changes
        .filter(|it| it.1 != it.2)
        .map(|(path, old, new)| format!("\n  {path}: {old} to {new}"))
        .collect()
}

#[tokio::test]
async fn two_forks_merge_again_and_back() {
    let sides = [SOURCE, TARGET];
    for_each_story(seeds(1000), async |mut world, _, tally| {
        let old = world.fs(MAIN).clone();
        let merged = match Merged::new(&mut world, sides, &code()).await {
            Ok(merged) => merged,
            Err(answer) => {
                let (source, target) = (world.fs(SOURCE), world.fs(TARGET));
                let moved = moved_into_zones(&old, source, target);
                for path in conflicting(&answer).filter(|it| !moved.contains(it)) {
                    let is_dir = source.is_dir(path) || target.is_dir(path);
                    let is_whole = zone(path, [source, target]).is_some()
                        && !is_partly_ignored(path, [source, target]);
                    assert!(is_dir || !is_whole, "{path} conflicts");
                }
                tally.count("refused", true);
                tally.count(
                    "refused for a move",
                    conflicting(&answer).any(|it| moved.contains(&it)),
                );
                return;
            }
        };
        merged.check_that_each_zone_is_one_sides();
        merged.check_that_what_is_listed_stayed_behind();
        merged.check_against(&old);
        merged.check_that_a_repeat_changes_nothing(&mut world, sides, &code()).await;
        let is_back = merged.check_a_merge_back(&mut world, sides).await;
        tally.count("applied", true);
        tally.count("left something behind", !merged.answer.listed.is_empty());
        tally.count("refused back", !is_back);
    })
    .await;
}

#[tokio::test]
async fn three_sessions_go_on_working_and_merging() {
    // Longer runs found a fault with each of the last two.
    for_each_story(seeds(200).chain([1315, 2838]), async |mut world, mut rng, tally| {
        for _ in 0..8 {
            let sides = [MAIN, SOURCE, TARGET].sample_array(&mut rng).unwrap();
            if let Ok(merged) = Merged::new(&mut world, sides, &code()).await {
                merged.check_that_each_zone_is_one_sides();
                merged.check_that_what_is_listed_stayed_behind();
                merged.check_that_a_repeat_changes_nothing(&mut world, sides, &code()).await;
                merged.check_a_merge_back(&mut world, sides).await;
                tally.count("applied", true);
                tally.count("left something behind", !merged.answer.listed.is_empty());
            }
            if rng.random_bool(0.5) {
                work_in(&mut world, rng.random_range(0..3), &mut rng).await;
            }
        }
    })
    .await;
}

#[tokio::test]
async fn a_side_that_wins_everywhere_settles_every_story() {
    for_each_story(seeds(300), async |mut world, _, _| {
        for policy in [
            MergePolicy { keep_target: globs(&["*"]), ..code() },
            MergePolicy { take_source: globs(&["*"]), ..code() },
        ] {
            let sides = [SOURCE, world.fork(TARGET)];
            let merged = Merged::new(&mut world, sides, &policy).await.unwrap();
            merged.check_that_what_is_listed_stayed_behind();
            merged.check_that_a_repeat_changes_nothing(&mut world, sides, &policy).await;
            assert!(policy.take_source.is_empty() || merged.answer.listed.is_empty());
        }
    })
    .await;
}

#[tokio::test]
async fn a_glob_copies_what_stayed_behind_and_nothing_else() {
    for_each_story(seeds(500), async |mut world, mut rng, tally| {
        let sides = [SOURCE, TARGET];
        let Ok(first) = Merged::new(&mut world, sides, &code()).await else { return };
        let Some(wanted) = first.answer.listed.choose(&mut rng) else { return };
        let policy = MergePolicy { take_source: vec![format!("/{wanted}")], ..code() };
        let second = Merged::new(&mut world, sides, &policy).await;
        tally.count("copied", second.is_ok());
        let Ok(second) = second else { return };
        for path in paths(&[&first.source, &first.result, &second.result]) {
            let is_copied = second.is_in_a_listed_zone(path, std::slice::from_ref(wanted));
            let expected = if is_copied { &first.source } else { &first.result };
            assert_eq!(file(&second.result, path), file(expected, path), "{path} after {wanted}");
        }
        second.check_that_what_is_listed_stayed_behind();
        second.check_that_a_repeat_changes_nothing(&mut world, sides, &policy).await;
    })
    .await;
}
