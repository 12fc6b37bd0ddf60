//! Notices what programs do in a mount, and remembers it for other mounts of the same base.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// This many round trips for names make a walk. They cost about a tenth of what a crawl of a
/// large tree does, which bounds both the time lost before a crawl and the odds of a needless one.
const WALK_ROUND_TRIPS: u32 = 1024;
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
    on_walk: Option<Box<dyn FnOnce() + Send>>,
    run: u32,
    run_ends: Instant,
    misses: HashMap<Vec<u8>, u32>,
}

impl Watch {
    pub fn new(habits: Arc<Habits>, on_walk: impl FnOnce() + Send + 'static) -> Self {
        let on_walk = Some(Box::new(on_walk) as _);
        Self { habits, on_walk, run: 0, run_ends: Instant::now(), misses: HashMap::new() }
    }

    /// The kernel had to ask for a listing, or for a name that exists.
    pub fn found(&mut self) {
        if self.on_walk.is_none() {
            return;
        }
        let now = Instant::now();
        self.run = if now < self.run_ends { self.run + 1 } else { 1 };
        self.run_ends = now + WALK_PAUSE;
        if let Some(on_walk) = self.on_walk.take_if(|_| self.run == WALK_ROUND_TRIPS) {
            self.habits.walks.store(true, Ordering::Relaxed);
            on_walk();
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
        Self::new(Arc::default(), || ())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_name_missed_again_and_again_becomes_a_probe() {
        let habits = Arc::new(Habits::default());
        let mut watch = Watch::new(habits.clone(), || ());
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
