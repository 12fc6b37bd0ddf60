//! What the machine has taken from a lease's processes, and how much of that a caller has heard.
//!
//! Later commands rely on what earlier ones left, so none may run past a loss of which nobody has been
//! told. Several commands can meet one loss, and one command can outlast several. So each loss says
//! which it is, and neither noting it twice nor telling of another changes what is due.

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
pub struct Losses(Mutex<[Account; 3]>);

#[derive(Default)]
struct Account {
    latest: Option<Loss>,
    told: Serial,
}

impl Losses {
    pub fn note(&self, loss: &Loss) {
        let Account { latest, .. } = &mut self.0.lock()[loss.subject as usize];
        if latest.as_ref().is_none_or(|it| it.serial < loss.serial) {
            *latest = Some(loss.clone());
        }
    }

    /// Call it when an outcome that has the loss is sent.
    pub fn note_told(&self, loss: &Loss) {
        let Account { told, .. } = &mut self.0.lock()[loss.subject as usize];
        *told = loss.serial.max(*told);
    }

    /// Fails once for all the losses that are due.
    pub fn tell(&self) -> Result<()> {
        let mut first = Ok(());
        for Account { latest, told } in &mut *self.0.lock() {
            if let Some(loss) = latest.as_ref().filter(|it| it.serial > *told) {
                (*told, first) = (loss.serial, first.and(Err(loss.error.clone())));
            }
        }
        first
    }

    /// Whether there has ever been one.
    pub fn has_any(&self) -> bool {
        self.0.lock().iter().any(|it| it.latest.is_some())
    }
}
