//! The order in which waiting transfers start.
//!
//! Priorities are strict, and a transfer never waits for one of lower priority, not even for one
//! that is in flight. Within a priority, tenants share the link equally by fair queueing, so one
//! session's large backlog does not delay another's small read or save.

use std::collections::{BTreeMap, BTreeSet};

use tokio::sync::oneshot;

use super::{Demand, Priority};
use crate::UploadId;

/// This many small transfers may pass the limit, since the large ones that fill it may have seconds
/// to go.
const SMALL_EXEMPT: usize = 2;
/// A transfer is small if it weighs one, or if one in flight weighs this many times as much.
const SMALL_RATIO: u32 = 2;
/// One unit of weight takes this much virtual time, so that thousands of tenants can share it.
const TIME_PER_WEIGHT: u64 = 1 << 16;

/// A transfer's place in the queue. Tickets sort in the order of starting.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ticket {
    priority: Priority,
    /// In virtual time, which advances with the weight that each tenant has sent.
    end: u64,
    arrival: u64,
    tenant: UploadId,
    pub weight: u32,
}

/// What one tenant has waiting at one priority.
#[derive(Default)]
struct Backlog {
    transfers: usize,
    /// When the last of them ends, in virtual time.
    end: u64,
}

#[derive(Default)]
pub struct Queue {
    waiting: BTreeMap<Ticket, oneshot::Sender<()>>,
    backlogs: BTreeMap<(Priority, UploadId), Backlog>,
    /// How many backlogs each priority has.
    tenants: [u64; Priority::COUNT],
    virtual_time: [u64; Priority::COUNT],
    weight_in_flight: [u32; Priority::COUNT],
    /// By weight and arrival.
    in_flight: BTreeSet<(u32, u64)>,
    /// The arrivals of those in flight that were small when they started.
    small_in_flight: BTreeSet<u64>,
    arrivals: u64,
}

impl Queue {
    pub fn waiting(&self) -> usize {
        self.waiting.len()
    }

    pub fn is_anyone_waiting(&self) -> bool {
        self.waiting.keys().next().is_some_and(|ticket| !ticket.priority.is_speculative())
    }

    pub fn in_flight(&self) -> usize {
        self.in_flight.len()
    }

    pub fn weight_in_flight(&self) -> u32 {
        self.weight_in_flight.iter().sum()
    }

    /// The receiver hears when the transfer may start. Every ticket must be given to `leave`.
    pub fn join(&mut self, demand: Demand, weight: u32) -> (Ticket, oneshot::Receiver<()>) {
        let (Demand { priority, tenant }, end) = (demand, self.end_for(demand, weight));
        let backlog = self.backlogs.entry((priority, tenant)).or_default();
        self.tenants[priority as usize] += u64::from(backlog.transfers == 0);
        *backlog = Backlog { transfers: backlog.transfers + 1, end };
        self.arrivals += 1;
        let ticket = Ticket { priority, end, arrival: self.arrivals, tenant, weight };
        let (admit, admitted) = oneshot::channel();
        self.waiting.insert(ticket, admit);
        (ticket, admitted)
    }

    /// Whether the transfer would start sooner if it joined again for `demand`.
    pub fn is_sooner(&self, demand: Demand, than: Ticket) -> bool {
        (demand.priority, self.end_for(demand, than.weight)) < (than.priority, than.end)
    }

    pub fn leave(&mut self, ticket: Ticket) {
        if self.waiting.remove(&ticket).is_some() {
            self.shorten_backlog(ticket);
        } else {
            self.weight_in_flight[ticket.priority as usize] -= ticket.weight;
            self.in_flight.remove(&(ticket.weight, ticket.arrival));
            self.small_in_flight.remove(&ticket.arrival);
        }
    }

    /// Starts what `limit` allows. Waited work may pass it by one transfer, so that any size gets
    /// through. Speculative work must fit.
    pub fn admit(&mut self, limit: u32, limit_for_guesses: u32) {
        while let Some(next) = self.waiting.first_entry() {
            let ticket @ Ticket { priority, weight, end, arrival, .. } = *next.key();
            let limit = if priority == Priority::Guess { limit_for_guesses } else { limit };
            let ahead: u32 = self.weight_in_flight[..=priority as usize].iter().sum();
            let heaviest = self.in_flight.last().map_or(0, |(weight, _)| *weight);
            let is_small = weight == 1 || weight * SMALL_RATIO <= heaviest;
            let is_exempt = is_small && self.small_in_flight.len() < SMALL_EXEMPT;
            if ahead + if priority.is_speculative() { weight } else { 1 } > limit && !is_exempt {
                return;
            }
            let _ = next.remove().send(());
            self.weight_in_flight[priority as usize] += weight;
            self.in_flight.insert((weight, arrival));
            if is_small {
                self.small_in_flight.insert(arrival);
            }
            // Tenants that come and go must advance it too, or they would pass a backlog for ever. Any more
            // than each one's share would run ahead of the backlogs, and a newcomer would wait for them all.
            let (time, tenants) = (time_of(weight), self.tenants[priority as usize]);
            let now = &mut self.virtual_time[priority as usize];
            *now = (end - time).max(*now + time.div_ceil(tenants));
            self.shorten_backlog(ticket);
        }
    }

    fn end_for(&self, Demand { priority, tenant }: Demand, weight: u32) -> u64 {
        let backlog_end = self.backlogs.get(&(priority, tenant)).map_or(0, |backlog| backlog.end);
        self.virtual_time[priority as usize].max(backlog_end) + time_of(weight)
    }

    fn shorten_backlog(&mut self, Ticket { priority, tenant, .. }: Ticket) {
        let backlog = self.backlogs.get_mut(&(priority, tenant)).expect("it was waiting");
        backlog.transfers -= 1;
        if backlog.transfers == 0 {
            self.backlogs.remove(&(priority, tenant));
            self.tenants[priority as usize] -= 1;
        }
    }
}

fn time_of(weight: u32) -> u64 {
    u64::from(weight) * TIME_PER_WEIGHT
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{FamilyId, ShardId};

    const TENANTS: u64 = 56;
    const PACK: u32 = 12;

    fn join(queue: &mut Queue, number: u64, weight: u32) -> Ticket {
        let tenant = UploadId { family: FamilyId { shard: ShardId(0), number: 0 }, number };
        queue.join(Demand { priority: Priority::Waited, tenant }, weight).0
    }

    /// Runs the next transfer to its end.
    fn serve(queue: &mut Queue) -> Ticket {
        let next = *queue.waiting.keys().next().unwrap();
        queue.admit(1, 0);
        queue.leave(next);
        next
    }

    #[test]
    fn a_newcomer_waits_for_one_round_however_many_tenants_keep_a_backlog() {
        let mut queue = Queue::default();
        for number in 0..4 * TENANTS {
            join(&mut queue, number % TENANTS, PACK);
        }
        for _ in 0..20 * TENANTS {
            let tenant = serve(&mut queue).tenant;
            join(&mut queue, tenant.number, PACK);
        }
        let newcomer = join(&mut queue, TENANTS, PACK / 3);
        let ahead = queue.waiting.range(..newcomer).count() as u64;
        assert!(ahead <= TENANTS, "it waits for {ahead}");
    }

    #[test]
    fn newcomers_do_not_pass_a_backlog_for_ever() {
        let mut queue = Queue::default();
        let large = join(&mut queue, 0, 4 * PACK);
        let mut newcomers = 1..=u64::from(4 * PACK);
        assert!(newcomers.any(|number| {
            join(&mut queue, number, 3 * PACK);
            serve(&mut queue) == large
        }));
    }
}
