//! Keeps a lease's remote calls apart from a move that its task must not notice.

use std::sync::Arc;

use tokio::sync::{Mutex, MutexGuard, OwnedRwLockReadGuard, RwLock, RwLockWriteGuard};

#[derive(Default)]
pub struct Door {
    calls: Arc<RwLock<()>>,
    /// Moves take turns, so that one does not take another for a call.
    moves: Mutex<()>,
}

/// While this lives, the lease does not move by itself.
pub struct CallUnderWay {
    _call: OwnedRwLockReadGuard<()>,
}

/// While this lives, new calls wait. If the move is given up in any way, they go on.
pub struct Shut<'a> {
    _calls: RwLockWriteGuard<'a, ()>,
    _turn: MutexGuard<'a, ()>,
}

impl Door {
    pub async fn enter(&self) -> CallUnderWay {
        CallUnderWay { _call: self.calls.clone().read_owned().await }
    }

    /// `None` if a call is under way.
    pub async fn shut(&self) -> Option<Shut<'_>> {
        let _turn = self.moves.lock().await;
        Some(Shut { _calls: self.calls.try_write().ok()?, _turn })
    }
}
