//! Seeded work in an image, rich in moves, links and repositories in scratch directories, and a
//! model of which zone a path is in. It shares no code with the merge.

use forklog_git::Hash;
use forklog_git::index::{Entry, EntryList, Flags, Stat};
use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

use crate::fs::{Body, Fs, is_within, parent};

const SCRATCH: [&str; 4] = ["tmp", "root/.cache", "root/.cargo/registry", "root/.bash_history"];
const DIRECTORIES: [&str; 14] = [
    "tmp",
    "tmp",
    "tmp/job",
    "tmp/job/clone",
    "tmp/job/clone/build",
    "root/.cache",
    "root/.cache/pip",
    "root/.cargo/registry",
    "app",
    "app/src",
    "app/build",
    "lib/build",
    "srv",
    "srv/data",
];
const NAMES: [&str; 6] = ["a", "b", "job", "clone", "run.log", "main.c"];
const REPOSITORIES: [&str; 4] = ["tmp/job/clone", "tmp/clone", "root/.cache/pip", "tmp/job"];
const TRACKED: [&str; 2] = [".gitignore", "main.c"];

/// Git tracks [`TRACKED`] in it, and ignores `build` and `*.log`.
pub fn make_repository(fs: &mut Fs, top: &str) {
    let stat = Stat { mode: 0o100_644, ..Stat::default() };
    let entry = |path: &'static str| Entry {
        offset: 0,
        stat,
        id: &[1; 20],
        flags: Flags::default(),
        path: path.as_bytes(),
    };
    fs.write(
        &format!("{top}/.git/index"),
        EntryList::new(Hash::Sha1, TRACKED.map(entry)).write([]),
    );
    fs.write(&format!("{top}/.git/HEAD"), "ref: refs/heads/main\n");
    fs.mkdir(&format!("{top}/.git/objects"));
    fs.mkdir(&format!("{top}/.git/refs"));
    fs.write(&format!("{top}/.gitignore"), "build\n*.log\n");
    fs.write(&format!("{top}/main.c"), "first");
}

pub fn make_image(fs: &mut Fs, rng: &mut StdRng) {
    fs.variables = Some(Vec::new());
    fs.mkdir("tmp");
    make_repository(fs, "app");
    make_repository(fs, "lib");
    if rng.random_bool(0.6) {
        make_repository(fs, REPOSITORIES.choose(rng).unwrap());
    }
    for _ in 0..10 {
        fs.write(&new_path(rng), "first");
    }
}

fn new_path(rng: &mut StdRng) -> String {
    match rng.random_range(0..12) {
        0 => DIRECTORIES.choose(rng).unwrap().to_string(),
        1 => SCRATCH.choose(rng).unwrap().to_string(),
        _ => format!("{}/{}", DIRECTORIES.choose(rng).unwrap(), NAMES.choose(rng).unwrap()),
    }
}

/// Git's own files change only with their whole repository, since other tests have those.
pub fn work(fs: &mut Fs, rng: &mut StdRng) {
    for _ in 0..rng.random_range(1..=4) {
        let existing = Vec::from_iter(fs.names.keys().skip(1).filter(|it| !it.contains(".git")));
        let old = existing.choose(rng).map_or("srv".into(), |it| it.to_string());
        let (new, text) = (new_path(rng), *["one", "two", "three"].choose(rng).unwrap());
        match rng.random_range(0..20) {
            0..6 if !fs.is_dir(&new) => fs.write(&new, text),
            6..9 if !fs.is_dir(&old) => fs.write(&old, text),
            9 => fs.replace(&old, Body::File(text.into())),
            10..12 => fs.remove(&old),
            12..15 => fs.rename(&old, &new),
            15 => {
                fs.rename(&old, &new);
                fs.replace(&old, Body::Symlink(new));
            }
            16 => {
                fs.rename(&old, &new);
                fs.write(&old, text);
            }
            17 => fs.link(&old, &new),
            18 => make_repository(fs, REPOSITORIES.choose(rng).unwrap()),
            19 => fs.remove(REPOSITORIES.choose(rng).unwrap()),
            _ => _ = fs.mkdir(&new),
        }
    }
}

/// The top of the innermost repository that is or holds the path.
pub fn repository<'a>(fs: &Fs, path: &'a str) -> Option<&'a str> {
    let upwards = std::iter::successors(Some(path), |it| Some(parent(it)));
    upwards.take_while(|it| !it.is_empty()).find(|it| fs.is_dir(&format!("{it}/.git")))
}

/// The top of the work tree that ignores the path.
fn ignoring<'a>(fs: &Fs, path: &'a str) -> Option<&'a str> {
    repository(fs, parent(path)).filter(|top| {
        path[top.len()..].split('/').any(|name| name == "build" || name.ends_with(".log"))
    })
}

pub fn holds_a_repository(path: &str, sides: [&Fs; 2]) -> bool {
    sides
        .iter()
        .flat_map(|fs| fs.names.keys())
        .any(|it| it.ends_with("/.git") && is_within(it, path))
}

/// A name for the zone that the path is in when these two are merged.
pub fn zone(path: &str, sides: [&Fs; 2]) -> Option<String> {
    let is_gits = |fs: &Fs| {
        let top = repository(fs, parent(path));
        top.is_some_and(|top| TRACKED.contains(&&path[top.len() + 1..]))
            || path.split('/').any(|name| name == ".git")
    };
    let repositories = sides.map(|fs| repository(fs, path));
    let scratch = SCRATCH.into_iter().find(|top| is_within(path, top));
    match sides.map(|fs| ignoring(fs, path)) {
        _ if sides.into_iter().any(is_gits) || holds_a_repository(path, sides) => None,
        [Some(one), Some(other)] => Some(format!("ignored in {}", one.max(other))),
        _ => scratch.filter(|_| repositories == [None; 2]).map(str::to_owned),
    }
}
