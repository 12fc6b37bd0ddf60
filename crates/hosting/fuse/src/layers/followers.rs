//! Keeps siblings that walk a new lower in step from each asking for every listing.
//!
//! The kernel merges like lookups and like reads, but not listings, and caches one only once it has
//! ended. So 27 searches send 27 times the requests, and all wait for the same thread. A follower that is
//! held back a little finds the next hundreds of listings in the cache.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

pub const HOLD: Duration = Duration::from_millis(20);
/// A repeat that comes later than this is no sibling's.
const RECENT: Duration = Duration::from_millis(100);
const RECENT_MAX: usize = 64;
/// Fewer recent listings than this are no walk. Holding up a program's start would gain nothing.
const WALK_MIN: usize = 8;

/// The latest directories to be listed, newest first, each with the thread that was first and the time.
#[derive(Default)]
pub struct Followers(VecDeque<(u64, u32, Instant)>);

impl Followers {
    /// Whether `thread`, which begins to list `node`, should wait for [`HOLD`].
    pub fn must_wait(&mut self, node: u64, thread: u32) -> bool {
        let now = Instant::now();
        while self.0.pop_back_if(|(.., began)| now - *began >= RECENT).is_some() {}
        if let Some((_, leader, _)) = self.0.iter().find(|it| it.0 == node) {
            return *leader != thread && self.0.len() >= WALK_MIN;
        }
        self.0.truncate(RECENT_MAX - 1);
        self.0.push_front((node, thread, now));
        false
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_a_thread_that_repeats_a_recent_walk_waits() {
        let mut followers = Followers::default();
        assert!(!followers.must_wait(0, 1) && !followers.must_wait(0, 2));
        assert!((1..WALK_MIN as u64).all(|node| !followers.must_wait(node, 1)));
        assert!(followers.must_wait(3, 2) && !followers.must_wait(3, 1));
        tokio::time::advance(RECENT).await;
        assert!(!followers.must_wait(3, 2));
    }
}
