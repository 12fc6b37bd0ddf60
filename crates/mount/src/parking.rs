//! Puts off requests for holes while a mount is handed over, since their watches would not outlast
//! the `exec`.

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use zerocopy::IntoBytes;

use crate::abi::{Args, InHeader};

/// A request as the kernel sent it.
#[derive(Clone, Serialize, Deserialize)]
pub struct Parked(pub Vec<u8>);

impl Parked {
    pub fn request(&self) -> Option<(InHeader, Args<'_>)> {
        let mut args = Args(&self.0);
        Some((args.take().ok()?, args))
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
        self.0.lock().as_mut().map(park).is_some()
    }

    pub fn remove(&self, unique: u64) -> Option<Parked> {
        let is_it = |it: &mut Parked| it.request().is_some_and(|(it, _)| it.unique == unique);
        self.0.lock().as_mut()?.extract_if(.., is_it).next()
    }

    pub fn list(&self) -> Vec<Parked> {
        self.0.lock().clone().unwrap_or_default()
    }

    pub fn close(&self) -> Vec<Parked> {
        self.0.lock().take().unwrap_or_default()
    }
}
