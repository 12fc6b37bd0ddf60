//! What the machine has taken from a lease's processes, and how much of that a caller has heard.
//!
//! Later commands rely on what earlier ones left, so none may run past a loss of which nobody has been
//! told. Several commands can meet one loss, and one command can outlast several. So each loss says
//! which it is, and neither noting it twice nor telling of another changes what is due.
//!
//! Only one command is stopped for each, so that the lease can go on. The first is also kept for good, for
//! whoever asks: the caller of that one command need not be the one who gives a score.

use std::sync::OnceLock;

use forklog_core::{Error, Result};
use parking_lot::Mutex;

#[derive(Clone, Copy)]
pub enum Subject {
    Container,
    Files,
    Services,
}

/// A subject's later losses have higher ones, and all are above the default.
pub type Serial = (u64, u64);

#[derive(Clone)]
pub struct Loss {
    pub subject: Subject,
    pub serial: Serial,
    pub error: Error,
}

#[derive(Default)]
pub struct Losses {
    accounts: Mutex<[Account; 3]>,
    first: OnceLock<Error>,
}

#[derive(Default)]
struct Account {
    latest: Option<Loss>,
    told: Serial,
}

impl Losses {
    pub fn note(&self, loss: &Loss) {
        self.first.get_or_init(|| loss.error.clone());
        let Account { latest, .. } = &mut self.accounts.lock()[loss.subject as usize];
        if latest.as_ref().is_none_or(|it| it.serial < loss.serial) {
            *latest = Some(loss.clone());
        }
    }

    /// Call it when an outcome that has the loss is sent.
    pub fn note_told(&self, loss: &Loss) {
        let Account { told, .. } = &mut self.accounts.lock()[loss.subject as usize];
        *told = loss.serial.max(*told);
    }

    /// Fails once for all the losses that are due.
    pub fn tell(&self) -> Result<()> {
        let mut first = Ok(());
        for Account { latest, told } in &mut *self.accounts.lock() {
            if let Some(loss) = latest.as_ref().filter(|it| it.serial > *told) {
                (*told, first) = (loss.serial, first.and(Err(loss.error.clone())));
            }
        }
        first
    }

    /// The earliest, whoever has been told of it.
    pub fn first(&self) -> Option<&Error> {
        self.first.get()
    }
}
