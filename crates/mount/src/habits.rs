//! Notices what programs do in a mount, and remembers it for other mounts of the same base.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// This many round trips for names make a walk. They cost about a tenth of what a crawl of a
/// large tree does, which bounds both the time lost before a crawl and the odds of a needless one.
const WALK_ROUND_TRIPS: u32 = 1024;
/// A mount that was warm may have lost its caches to a want of memory, but more likely has new files.
const WALK_ROUND_TRIPS_WHEN_WARM: u32 = 8192;
/// Other sessions of the base have walked, so less evidence will do.
const WALK_ROUND_TRIPS_WHEN_USUAL: u32 = 128;
/// A pause this long ends a run of round trips.
const WALK_PAUSE: Duration = Duration::from_millis(500);
/// Git and Python open many files whose names end so, and pass over the files beside them.
const SOUGHT_BY_NAME: [&[u8]; 3] = [b".gitignore", b".gitattributes", b".pyc"];
/// A name that is missed in this many directories is taken to be sought in all of them.
const PROBE_MISSES: u32 = 256;
/// Each probe costs a crawl one round trip for each directory.
const PROBES_MAX: usize = 4;
const MISSED_NAMES_MAX: usize = 64;

/// What the sessions of one base were seen to do.
#[derive(Default)]
pub struct Habits {
    walks: AtomicBool,
    probes: Mutex<Vec<Vec<u8>>>,
}

impl Habits {
    /// Whether any has walked the tree, as `git status` and `find` do.
    pub fn walks(&self) -> bool {
        self.walks.load(Ordering::Relaxed)
    }

    /// Names that they look for in every directory, such as `.gitignore`.
    pub fn probes(&self) -> Vec<Vec<u8>> {
        self.probes.lock().clone()
    }
}

/// What a program is going through.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Walk {
    /// Only the directories, as git does with its hook. It needs no kernel inode for most files.
    Directories,
    Files,
}

/// Watches the requests of one mount.
pub struct Watch {
    habits: Arc<Habits>,
    on_walk: Box<dyn Fn(Walk) + Send>,
    walk_round_trips: u32,
    run: Run,
    run_ends: Instant,
    directories_found: u32,
    misses: HashMap<Vec<u8>, u32>,
}

/// The round trips since the last pause.
#[derive(Default)]
struct Run {
    files: u32,
    listings: u32,
    /// The crawl's own listings must not count as another walk.
    is_crawled: bool,
}

impl Watch {
    pub fn new(
        habits: Arc<Habits>,
        is_warm: bool,
        on_walk: impl Fn(Walk) + Send + 'static,
    ) -> Self {
        let walk_round_trips = match (is_warm, habits.walks()) {
            (true, _) => WALK_ROUND_TRIPS_WHEN_WARM,
            (false, true) => WALK_ROUND_TRIPS_WHEN_USUAL,
            (false, false) => WALK_ROUND_TRIPS,
        };
        Self {
            habits,
            on_walk: Box::new(on_walk),
            walk_round_trips,
            run: Run::default(),
            run_ends: Instant::now(),
            directories_found: 0,
            misses: HashMap::new(),
        }
    }

    /// The kernel had to ask for a name that exists.
    pub fn found(&mut self, name: &[u8], mode: u32) {
        if mode & libc::S_IFMT == libc::S_IFDIR {
            self.directories_found = self.directories_found.saturating_add(1);
            if self.directories_found == WALK_ROUND_TRIPS_WHEN_USUAL {
                (self.on_walk)(Walk::Directories);
            }
        } else if !SOUGHT_BY_NAME.iter().any(|ending| name.ends_with(ending)) {
            self.count(|run| &mut run.files);
        }
    }

    /// The kernel had to ask for a listing.
    pub fn listed(&mut self) {
        self.count(|run| &mut run.listings);
    }

    fn count(&mut self, counter: impl FnOnce(&mut Run) -> &mut u32) {
        let now = Instant::now();
        if now >= self.run_ends {
            self.run = Run::default();
        }
        self.run_ends = now + WALK_PAUSE;
        if self.run.is_crawled {
            return;
        }
        *counter(&mut self.run) += 1;
        // Python lists each package that it imports, so a few hundred listings prove nothing.
        let Run { files, listings, .. } = self.run;
        if files >= self.walk_round_trips || listings >= self.walk_round_trips.max(WALK_ROUND_TRIPS)
        {
            self.walk_round_trips = WALK_ROUND_TRIPS_WHEN_WARM;
            self.habits.walks.store(true, Ordering::Relaxed);
            self.run.is_crawled = true;
            (self.on_walk)(Walk::Files);
        }
    }

    pub fn missed(&mut self, name: &[u8]) {
        if let Some(misses) = self.misses.get_mut(name) {
            *misses = misses.saturating_add(1);
            if *misses == PROBE_MISSES {
                let mut probes = self.habits.probes.lock();
                if probes.len() < PROBES_MAX && !probes.iter().any(|probe| probe == name) {
                    probes.push(name.to_vec());
                }
            }
            return;
        }
        // Most missed names are of files about to be made. Halving the counts clears those out.
        if self.misses.len() == MISSED_NAMES_MAX {
            self.misses.values_mut().for_each(|misses| *misses /= 2);
            self.misses.retain(|_, misses| *misses > 0);
        } else {
            self.misses.insert(name.to_vec(), 1);
        }
    }
}

impl Default for Watch {
    fn default() -> Self {
        Self::new(Arc::default(), false, |_| ())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ignore_files_and_imports_are_no_walk_even_where_walks_are_usual() {
        let habits = Arc::new(Habits { walks: true.into(), ..Habits::default() });
        let (tell, told) = std::sync::mpsc::channel();
        let mut watch = Watch::new(habits, false, move |walk| tell.send(walk).unwrap());
        for package in 0..5000 {
            watch.found(b"package", libc::S_IFDIR);
            watch.found(b".gitignore", libc::S_IFREG);
            watch.found(b"__init__.cpython-311.pyc", libc::S_IFREG);
            if package < 500 {
                watch.listed();
            }
        }
        assert_eq!(Vec::from_iter(told.try_iter()), [Walk::Directories]);
        (0..WALK_ROUND_TRIPS).for_each(|_| watch.found(b"main.c", libc::S_IFREG));
        assert_eq!(told.try_recv(), Ok(Walk::Files));
    }

    #[test]
    fn only_a_name_missed_again_and_again_becomes_a_probe() {
        let habits = Arc::new(Habits::default());
        let mut watch = Watch::new(habits.clone(), false, |_| ());
        for directory in 0..2 * PROBE_MISSES {
            watch.missed(b".gitignore");
            if directory % 16 == 0 {
                watch.missed(format!("new-{directory}.o").as_bytes());
            }
        }
        assert_eq!(habits.probes(), [b".gitignore"]);
        assert!(!habits.walks());
    }
}
