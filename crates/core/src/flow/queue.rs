//! The order in which waiting transfers start.
//!
//! Priorities are strict, and a transfer never waits for one of lower priority, not even for one
//! that is in flight. Within a priority, uploads share the link equally by fair
//! queueing, so one session's large backlog does not delay another's small save.

use std::collections::BTreeMap;

use tokio::sync::oneshot;

use super::Priority;
use crate::UploadId;

/// This many small transfers may pass the limit, since the large ones that fill it may have seconds
/// to go.
const SMALL_EXEMPT: u32 = 2;

/// Sorts in the order of starting.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Place {
    priority: Priority,
    /// In virtual time, which advances with the weight that each upload has sent.
    end: u64,
    arrival: u64,
    upload: UploadId,
    pub weight: u32,
}

#[derive(Default)]
pub struct Queue {
    waiting: BTreeMap<Place, oneshot::Sender<()>>,
    /// When the last waiting transfer of each upload ends, in virtual time.
    ends: BTreeMap<(Priority, UploadId), u64>,
    virtual_time: [u64; Priority::COUNT],
    weight_in_flight: [u32; Priority::COUNT],
    in_flight: usize,
    small_in_flight: u32,
    arrivals: u64,
}

impl Queue {
    pub fn waiting(&self) -> usize {
        self.waiting.len()
    }

    pub fn is_anyone_waiting(&self) -> bool {
        self.waiting.keys().next().is_some_and(|place| !place.priority.is_speculative())
    }

    pub fn in_flight(&self) -> usize {
        self.in_flight
    }

    pub fn weight_in_flight(&self) -> u32 {
        self.weight_in_flight.iter().sum()
    }

    /// The receiver hears when the transfer may start. Every place must be given to `leave`.
    pub fn join(
        &mut self,
        priority: Priority,
        upload: UploadId,
        weight: u32,
    ) -> (Place, oneshot::Receiver<()>) {
        let end = self.ends.entry((priority, upload)).or_default();
        *end = self.virtual_time[priority as usize].max(*end) + u64::from(weight);
        self.arrivals += 1;
        let place = Place { priority, end: *end, arrival: self.arrivals, upload, weight };
        let (admit, admitted) = oneshot::channel();
        self.waiting.insert(place, admit);
        (place, admitted)
    }

    pub fn leave(&mut self, place: Place) {
        if self.waiting.remove(&place).is_some() {
            self.forget_if_last(place);
        } else {
            self.weight_in_flight[place.priority as usize] -= place.weight;
            self.in_flight -= 1;
            self.small_in_flight -= u32::from(place.weight == 1);
        }
    }

    /// Starts what `limit` allows. Waited work may pass it by one transfer, so that any size gets
    /// through. Speculative work must fit.
    pub fn admit(&mut self, limit: u32) {
        while let Some(next) = self.waiting.first_entry() {
            let place @ Place { priority, weight, end, .. } = *next.key();
            let ahead: u32 = self.weight_in_flight[..=priority as usize].iter().sum();
            let is_exempt = weight == 1 && self.small_in_flight < SMALL_EXEMPT;
            if ahead + if priority.is_speculative() { weight } else { 1 } > limit && !is_exempt {
                return;
            }
            let _ = next.remove().send(());
            self.weight_in_flight[priority as usize] += weight;
            self.in_flight += 1;
            self.small_in_flight += u32::from(weight == 1);
            // Uploads that come and go must advance it too, or they would pass a backlog for ever.
            let now = &mut self.virtual_time[priority as usize];
            *now = (end - u64::from(weight)).max(*now + 1);
            self.forget_if_last(place);
        }
    }

    fn forget_if_last(&mut self, Place { priority, upload, end, .. }: Place) {
        if self.ends.get(&(priority, upload)) == Some(&end) {
            self.ends.remove(&(priority, upload));
        }
    }
}
