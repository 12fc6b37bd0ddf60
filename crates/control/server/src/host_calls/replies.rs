//! Bounds the files and output that hosts have sent, and that wait here to be confirmed.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use forklog_core::{Error, LeaseId, Result};
use forklog_protocol::Address;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// A host makes each reply whole before a server can count it, so `get` calls take turns.
const SHARED_TURNS: usize = 64;
const SHARED_TURNS_OF_HOST: usize = 32;
/// A call that waits for output can hold no turn, so its reply is counted as it comes.
const OUTPUT_BYTES_MAX: usize = 64 << 20;
/// A shim makes a copy of a command's output for each.
const READERS_OF_COMMAND_MAX: usize = 32;
/// A reply that is no larger is bounded by the number of calls.
const SMALL_REPLY_BYTES: usize = 4 << 10;

pub struct Replies {
    shared: Arc<Semaphore>,
    by_host: Mutex<BTreeMap<Address, Weak<HostTurns>>>,
    output: Arc<Semaphore>,
    readers: Mutex<BTreeMap<(LeaseId, String), usize>>,
}

/// Counts among those who wait for a command's output, until it is dropped.
pub struct Reader<'a>(&'a Replies, (LeaseId, String));

impl Drop for Reader<'_> {
    fn drop(&mut self) {
        let readers = &mut *self.0.readers.lock();
        let count = readers.get_mut(&self.1).expect("it was counted");
        *count -= 1;
        if *count == 0 {
            readers.remove(&self.1);
        }
    }
}

struct HostTurns {
    /// No number of hosts that do not answer can take this one from another.
    own: Arc<Semaphore>,
    share: Arc<Semaphore>,
}

/// A turn, or room for a reply, until it is dropped.
#[derive(Default)]
pub struct Held {
    _permits: Vec<OwnedSemaphorePermit>,
    _host: Option<Arc<HostTurns>>,
}

impl Default for Replies {
    fn default() -> Self {
        let [shared, output] = [SHARED_TURNS, OUTPUT_BYTES_MAX].map(semaphore);
        Self { shared, by_host: Mutex::default(), output, readers: Mutex::default() }
    }
}

impl Replies {
    pub async fn turn_to_get(&self, host: &Address) -> Held {
        let host = self.turns_of(host);
        let take = async |turns: &Arc<Semaphore>| {
            turns.clone().acquire_owned().await.expect("it is never closed")
        };
        let permits = tokio::select! {
            biased;
            own = take(&host.own) => vec![own],
            shared = async { vec![take(&host.share).await, take(&self.shared).await] } => shared,
        };
        Held { _permits: permits, _host: Some(host) }
    }

    pub fn count_reader(&self, lease: LeaseId, key: &str) -> Result<Reader<'_>> {
        let (command, readers) = ((lease, key.to_owned()), &mut *self.readers.lock());
        let count = readers.entry(command.clone()).or_default();
        if *count == READERS_OF_COMMAND_MAX {
            return Err(Error::unavailable("too many calls wait for the output of one command"));
        }
        *count += 1;
        Ok(Reader(self, command))
    }

    /// The host keeps a command's output until a later call says that it has arrived.
    pub fn count_output(&self, bytes: usize) -> Result<Held> {
        if bytes <= SMALL_REPLY_BYTES {
            return Ok(Held::default());
        }
        match self.output.clone().try_acquire_many_owned(bytes as u32) {
            Ok(room) => Ok(Held { _permits: vec![room], _host: None }),
            Err(_) => Err(Error::unavailable("this server holds all the output that it can")),
        }
    }

    fn turns_of(&self, host: &Address) -> Arc<HostTurns> {
        let by_host = &mut *self.by_host.lock();
        by_host.get(host).and_then(Weak::upgrade).unwrap_or_else(|| {
            by_host.retain(|_, turns| turns.strong_count() > 0);
            let [own, share] = [1, SHARED_TURNS_OF_HOST].map(semaphore);
            let turns = Arc::new(HostTurns { own, share });
            by_host.insert(host.clone(), Arc::downgrade(&turns));
            turns
        })
    }
}

fn semaphore(count: usize) -> Arc<Semaphore> {
    Semaphore::new(count).into()
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn few_gets_reach_the_hosts_at_once_and_every_host_gets_one() {
        let replies = Replies::default();
        let take_all = |host: &str| {
            let take = || replies.turn_to_get(&Address(host.into())).now_or_never();
            Vec::from_iter(std::iter::from_fn(take))
        };
        let held = ["a", "b", "c", "d"].map(take_all);
        assert_eq!(held.each_ref().map(Vec::len), [33, 33, 1, 1]);
        drop(held);
        assert_eq!(take_all("d").len(), 33);
    }

    #[test]
    fn output_is_refused_only_while_too_much_is_held() {
        let (replies, reply) = (Replies::default(), 1 << 20);
        let held = Vec::from_iter(std::iter::from_fn(|| replies.count_output(reply).ok()));
        assert_eq!(held.len(), 64);
        assert!(replies.count_output(2).is_ok());
        drop(held);
        assert!(replies.count_output(reply).is_ok());
    }
}
