//! The series of copies whose caller has been refused. A copy that comes late must not apply, though
//! its key stays free for another try, which must quote the refusal.

use std::collections::HashMap;

use blake3::Hash;
use forklog_core::{Error, Result};
use forklog_protocol::Attempt;

/// None can be forgotten. This is room for some 100,000 of the usual length.
const BYTES_MAX: usize = 32 << 20;
/// About what one takes besides its text.
const OVERHEAD_BYTES: usize = 256;
/// A message may quote a path of any length, and only a late copy gets the one that is kept here.
const MESSAGE_BYTES_MAX: usize = 512;

#[derive(Default)]
pub struct Refusals {
    by_series: HashMap<u64, Error>,
    /// The number and the series of each key's last refusal.
    by_key: HashMap<Hash, (u32, u64)>,
    bytes: usize,
}

impl Refusals {
    /// Once there is no room, [`Self::check`] stops every copy of any call.
    pub fn record(&mut self, key: Hash, attempt: Option<Attempt>, mut error: Error) {
        if let Some(attempt) = attempt.filter(|_| self.check_series(attempt).is_ok()) {
            error.message =
                error.message[..error.message.floor_char_boundary(MESSAGE_BYTES_MAX)].into();
            self.bytes += OVERHEAD_BYTES + error.message.len();
            self.by_series.insert(attempt.series, error);
            self.by_key.extend(attempt.refusal_number().map(|it| (key, (it, attempt.series))));
        }
    }

    pub fn check(&self, key: Hash, attempt: Option<Attempt>) -> Result<()> {
        self.check_series(attempt)?;
        match self.by_key.get(&key) {
            Some(&(number, series)) if attempt.and_then(|it| it.last_refusal) != Some(number) => {
                Err(Attempt::unquoted(number, self.by_series[&series].clone()))
            }
            _ => Ok(()),
        }
    }

    pub fn check_series(&self, attempt: Option<Attempt>) -> Result<()> {
        match attempt.and_then(|it| self.by_series.get(&it.series)) {
            Some(refusal) => Err(refusal.clone()),
            None if self.bytes < BYTES_MAX => Ok(()),
            None => Err(Error::invalid("the lease has had too many calls refused")
                .with_hint("pause the session, and resume it")),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_refusal_for_which_there_is_no_room_is_final_too() {
        let mut refusals = Refusals::default();
        let copy = |series| {
            Some(Attempt { series, number: 0, oldest_awaited: 0, last_refusal: None, caller: None })
        };
        let key = blake3::hash(b"key");
        for series in 0..64 {
            refusals.record(key, copy(series), Error::not_found("x".repeat(1 << 20)));
        }
        assert!(refusals.check(key, copy(64)).is_ok(), "long messages have used up the room");
        for series in 64..60_000 {
            refusals.record(key, copy(series), Error::not_found("x".repeat(MESSAGE_BYTES_MAX)));
        }
        assert_eq!(
            refusals.by_series.len(),
            BYTES_MAX.div_ceil(OVERHEAD_BYTES + MESSAGE_BYTES_MAX)
        );
        assert!((0..60_000).all(|series| refusals.check(key, copy(series)).is_err()));
    }
}
