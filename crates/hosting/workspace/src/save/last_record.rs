//! The last record of a pause, which carries its lease's release so that both take one commit.

use std::sync::OnceLock;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

use forklog_core::Position;
use forklog_core::retry::FOREVER;
use forklog_protocol::Servers;
use forklog_protocol::node::{Append, Release};

#[derive(Default)]
pub struct LastRecord {
    release: OnceLock<Release>,
    sent: OnceLock<Append>,
    is_committed: AtomicBool,
}

impl LastRecord {
    pub fn offer(&self, release: Release) {
        let _ = self.release.set(release);
    }

    /// Adds the release, if there is one, to a record that is about to be sent.
    pub fn attach_to(&self, append: &mut Append) {
        if let Some(release) = self.release.get() {
            append.release = Some(release.clone());
            let _ = self.sent.set(append.clone());
        }
    }

    pub fn note_committed(&self) {
        self.is_committed.store(true, SeqCst);
    }

    pub fn has_released(&self) -> bool {
        self.is_committed.load(SeqCst)
    }

    /// The news that the lease has ended can overtake the answer to the very record that ended it. A
    /// repeat tells that from a loss, since it gets the first answer. Silence tells neither, so this waits as
    /// long as the save itself would have.
    pub async fn repeat(&self, servers: &Servers) -> Option<Position> {
        let appended = servers.call(self.sent.get()?, FOREVER).await.ok()?;
        self.note_committed();
        Some(appended.position)
    }
}
