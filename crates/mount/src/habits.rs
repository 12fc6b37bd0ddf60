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

/// Watches the requests of one mount.
pub struct Watch {
    habits: Arc<Habits>,
    on_walk: Box<dyn Fn() + Send>,
    walk_round_trips: u32,
    run: u32,
    run_ends: Instant,
    misses: HashMap<Vec<u8>, u32>,
}

impl Watch {
    pub fn new(habits: Arc<Habits>, is_warm: bool, on_walk: impl Fn() + Send + 'static) -> Self {
        let walk_round_trips = match (is_warm, habits.walks()) {
            (true, _) => WALK_ROUND_TRIPS_WHEN_WARM,
            (false, true) => WALK_ROUND_TRIPS_WHEN_USUAL,
            (false, false) => WALK_ROUND_TRIPS,
        };
        Self {
            habits,
            on_walk: Box::new(on_walk),
            walk_round_trips,
            run: 0,
            run_ends: Instant::now(),
            misses: HashMap::new(),
        }
    }

    /// The kernel had to ask for a listing, or for a name that exists.
    pub fn found(&mut self) {
        let now = Instant::now();
        self.run = if now < self.run_ends { self.run.saturating_add(1) } else { 1 };
        self.run_ends = now + WALK_PAUSE;
        if self.run == self.walk_round_trips {
            self.walk_round_trips = WALK_ROUND_TRIPS_WHEN_WARM;
            self.habits.walks.store(true, Ordering::Relaxed);
            // The crawl's own listings must not count as another walk, so this run is over only
            // when it pauses.
            self.run = u32::MAX;
            (self.on_walk)();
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
        Self::new(Arc::default(), false, || ())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_name_missed_again_and_again_becomes_a_probe() {
        let habits = Arc::new(Habits::default());
        let mut watch = Watch::new(habits.clone(), false, || ());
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
