//! Puts off requests for holes while a mount is handed over, since their watches would not outlast
//! the `exec`.

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use zerocopy::IntoBytes;

use crate::abi::{Args, InHeader};
use crate::hole_watch::fires_watches;
use crate::waiting::is_dying;

/// A request as the kernel sent it.
#[derive(Clone, Serialize, Deserialize)]
pub struct Parked(pub Vec<u8>);

impl Parked {
    pub fn request(&self) -> Option<(InHeader, Args<'_>)> {
        let mut args = Args(&self.0);
        Some((args.take().ok()?, args))
    }

    fn caller_of(&self, unique: u64) -> Option<u32> {
        self.request().filter(|(it, _)| it.unique == unique).map(|(it, _)| it.thread)
    }
}

/// `None` while it takes no requests.
#[derive(Default)]
pub struct Parking(Mutex<Option<Vec<Parked>>>);

impl Parking {
    pub fn open(&self, inherited: Vec<Parked>) {
        self.0.lock().get_or_insert_default().extend(inherited);
    }

    /// Whether it has taken the request.
    pub fn park(&self, header: InHeader, args: Args<'_>) -> bool {
        let park = |all: &mut Vec<_>| all.push(Parked([header.as_bytes(), args.0].concat()));
        self.0.lock().as_mut().filter(|_| fires_watches(header.thread)).map(park).is_some()
    }

    pub fn has(&self, unique: u64) -> bool {
        self.0.lock().iter().flatten().any(|it| it.caller_of(unique).is_some())
    }

    pub fn remove_if_dying(&self, unique: u64) -> Option<Parked> {
        let is_due = |it: &mut Parked| it.caller_of(unique).is_some_and(is_dying);
        self.0.lock().as_mut()?.extract_if(.., is_due).next()
    }

    pub fn list(&self) -> Vec<Parked> {
        self.0.lock().clone().unwrap_or_default()
    }

    pub fn close(&self) -> Vec<Parked> {
        self.0.lock().take().unwrap_or_default()
    }
}
