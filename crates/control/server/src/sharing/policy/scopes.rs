//! What fits in some places, and whom a call that does not fit may hold back.
//!
//! If the leases that start trials filled a scope, and all then forked, each would wait for the others
//! for ever. So starts leave some places. Trials that take their headroom bit by bit could still split
//! those between them. So, as in the banker's algorithm, no call may leave a trial unable to finish.

use std::collections::BTreeMap;
use std::sync::Arc;

use forklog_core::Namespace;
use forklog_ledger::places::Role;
use serde::{Deserialize, Serialize};

use super::Ticket;
use super::lasting::Begun;

/// Says that some leases may stay until their trial has had `needs` more at once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Claim {
    pub needs: u64,
    pub is_start: bool,
}

/// How many leases make each claim. Other starts need one place, and other forks none.
pub type Claims = BTreeMap<(Namespace, Claim), u64>;

/// Places that calls compete for.
#[derive(Clone, Debug)]
pub struct Scope {
    size: u64,
    used: u64,
    /// Those of `used` that stand for trials.
    starts: u64,
    claims: Arc<BTreeMap<Claim, u64>>,
    gate: Gate,
    /// The starts of the team that is asking, and the free places that are set aside for other calls.
    own_starts: u64,
    idle: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Gate {
    Open,
    RunningTrialsOnly,
    WaitingTrialsOnly,
    Closed,
}

/// Why a call does not fit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Lack {
    /// A call that comes first holds it back.
    Turn,
    Places,
    /// It is a start, and would not leave the kept places, or else its headroom.
    Kept,
    Headroom,
    /// Some trial could then no longer be sure to finish.
    Safety,
}

/// Who may not pass a call that waits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Hold {
    Nobody,
    OwnStarts,
    /// Those, and other teams' starts that ask for more headroom than is kept.
    WideStarts,
    Gate(Gate),
}

/// How many of `size` places are kept for running trials. It is enough for a usual fork of 16,
/// unless that would idle more than a quarter of them.
pub fn kept(size: u64) -> u64 {
    (size / 4).min(16).max(size / 16)
}

impl Gate {
    /// The most open one that the call cannot pass.
    pub fn that_stops(ticket: &Ticket) -> Self {
        match (ticket.is_for_running_trial(), ticket.can_wait) {
            (false, _) => Self::RunningTrialsOnly,
            (true, false) => Self::WaitingTrialsOnly,
            (true, true) => Self::Closed,
        }
    }
}

impl Scope {
    /// It is so large that it never fills, and so small that no sum overflows.
    const UNLIMITED: u64 = 1 << 60;

    pub fn new(size: Option<u64>, used: u64, starts: u64) -> Self {
        let (size, claims) = (size.unwrap_or(Self::UNLIMITED), Arc::default());
        Self { size, used, starts, claims, gate: Gate::Open, own_starts: 0, idle: 0 }
    }

    pub(super) fn used(&self) -> u64 {
        self.used
    }

    pub(super) fn starts(&self) -> u64 {
        self.starts
    }

    pub(super) fn seen_by(&self, own_starts: u64, idle: u64) -> Self {
        Self { own_starts, idle, ..self.clone() }
    }

    pub(super) fn add_claim(&mut self, claim: Claim, count: u64) {
        *Arc::make_mut(&mut self.claims).entry(claim).or_default() += count;
    }

    pub(super) fn close(&mut self, gate: Gate) {
        self.gate = self.gate.max(gate);
    }

    pub(super) fn take(&mut self, ticket: &Ticket) {
        self.used += ticket.count;
        self.starts += if ticket.role == Role::Continuation { 0 } else { ticket.count };
        if let Some(claim) = ticket.claim() {
            self.add_claim(claim, ticket.count);
        }
    }

    pub(super) fn finds_wide(&self, headroom: u64) -> bool {
        headroom > kept(self.size)
    }

    /// It is `None` if the call fits, beside `margin` more leases like its own.
    pub(super) fn lack(&self, ticket: &Ticket, margin: u64) -> Option<Lack> {
        if self.gate >= Gate::that_stops(ticket) && !ticket.is_excused {
            Some(Lack::Turn)
        } else if self.used + self.idle + margin + ticket.count > self.size {
            Some(Lack::Places)
        } else if !ticket.can_wait || ticket.is_excused {
            None
        } else if !self.leaves(0, ticket, margin) {
            Some(Lack::Kept)
        } else if !self.leaves(ticket.headroom(), ticket, margin) && self.has_rival(ticket, margin)
        {
            Some(Lack::Headroom)
        } else {
            self.strands_a_trial(ticket, margin).then_some(Lack::Safety)
        }
    }

    /// Whether the starts would still leave the kept places, and `headroom`. A lone one need not.
    fn leaves(&self, headroom: u64, ticket: &Ticket, margin: u64) -> bool {
        let others = self.starts + margin;
        ticket.is_for_running_trial()
            || others <= ticket.held.starts
            || others + ticket.count + kept(self.size).max(headroom) <= self.size
    }

    /// Other teams do not leave a start its headroom, so it could wait for ever. But their trials need
    /// only the kept places to finish, unless they are wide, and room then gathers for its forks.
    fn has_rival(&self, ticket: &Ticket, margin: u64) -> bool {
        self.own_starts + margin > ticket.held.starts || self.wide_starts() > 0
    }

    fn wide_starts(&self) -> u64 {
        let wide = self.claims.iter().filter(|(it, _)| it.is_start && self.finds_wide(it.needs));
        wide.map(|(_, count)| count).sum()
    }

    /// Whether the call takes part of a headroom, or is a start beside trials that have done so.
    pub(super) fn has_claims_at_stake(&self, ticket: &Ticket) -> bool {
        let is_at_stake = match ticket.is_for_running_trial() {
            true => ticket.claim().is_some(),
            false => self.claims.keys().any(|it| !it.is_start),
        };
        is_at_stake && ticket.can_wait && !ticket.is_excused
    }

    /// The trials that are stranded already, as after the loss of a host, make no call wait.
    fn strands_a_trial(&self, ticket: &Ticket, margin: u64) -> bool {
        // A trial that has room for all that it may still ask for depends on no other.
        let has_room = |it: Claim| self.used + margin + ticket.count + it.needs <= self.size;
        let can_finish = ticket.is_for_running_trial() && ticket.claim().is_some_and(has_room);
        self.has_claims_at_stake(ticket) && !can_finish && {
            let mut after = self.clone();
            after.take(&Ticket { count: ticket.count + margin, ..*ticket });
            after.stranded() > self.stranded() + ticket.count + margin
        }
    }

    /// How many leases are left if each claim is met that can be, and its leases then end.
    fn stranded(&self) -> u64 {
        let declared = self.claims.iter().filter(|(it, _)| it.needs > 0);
        let mut claims = Vec::from_iter(declared.map(|(claim, count)| (*claim, *count)));
        // If starts with no headroom claimed all the kept places, idle ones would bar every wide trial.
        let starts = claims.iter().filter(|(it, _)| it.is_start).map(|(_, count)| count).sum();
        let usual = Claim { needs: kept(self.size).min(1), is_start: true };
        claims.push((usual, self.starts.saturating_sub(starts)));
        claims.sort_unstable();
        let mut used = claims.iter().map(|(_, count)| count).sum::<u64>();
        let unmet = claims.into_iter().skip_while(|(claim, count)| {
            let is_met = used + claim.needs <= self.size;
            used -= if is_met { *count } else { 0 };
            is_met
        });
        unmet.map(|(_, count)| count).sum()
    }

    /// A call holds back only those who would take what it can come to use. `held` counts the forks
    /// that waiting calls keep.
    pub(super) fn hold_for(&self, ticket: &Ticket, lack: Lack, lasting: Begun, held: u64) -> Hold {
        let fits_beside = |starts: u64, used: u64| {
            let (starts, used) = (starts.max(ticket.held.starts), used.max(starts));
            let used = used.max(ticket.held.starts + ticket.held.forks);
            Self::new(Some(self.size), used, starts).lack(ticket, 0).is_none()
        };
        if !fits_beside(0, 0) {
            // It waits for more hosts, which must not stop everyone until they come.
            Hold::Nobody
        } else if lack == Lack::Headroom {
            let could_be_lone = self.own_starts <= ticket.held.starts && lasting.wide_starts == 0;
            if could_be_lone { Hold::WideStarts } else { Hold::OwnStarts }
        } else if lack == Lack::Safety
            && !ticket.is_for_running_trial()
            && held == 0
            && lasting.leases <= lasting.starts
        {
            // The forks in its way are not known to be kept, and a stream of new ones would starve it.
            Hold::Gate(Gate::Closed)
        } else if lack == Lack::Safety && self.without_forks().lack(ticket, 0).is_none()
            || lack == Lack::Kept && !fits_beside(self.own_starts, 0)
        {
            // It waits for forks, or for its own team's trials, and other teams' starts delay neither.
            Hold::OwnStarts
        } else if !fits_beside(lasting.starts.min(self.starts), lasting.leases.min(self.used)) {
            // If no start could wait its way in, none that does not wait may pass.
            let takes_starts = self.starts + kept(self.size) < self.size;
            if takes_starts { Hold::OwnStarts } else { Hold::Gate(Gate::RunningTrialsOnly) }
        } else if lack != Lack::Places || !self.has_places_to_gather(ticket) {
            Hold::Gate(Gate::RunningTrialsOnly)
        } else {
            // While it waits for trials to end, their calls must have the places to finish in.
            let awaits_trials = !fits_beside(self.starts, self.starts + held);
            Hold::Gate(if awaits_trials { Gate::WaitingTrialsOnly } else { Gate::Closed })
        }
    }

    fn without_forks(&self) -> Self {
        let claims = self.claims.iter().filter(|(it, _)| it.is_start);
        let claims = Arc::new(claims.map(|(claim, count)| (*claim, *count)).collect());
        Self { used: self.starts, claims, ..self.clone() }
    }

    /// A start has no use for the free places if only the kept ones are.
    pub(super) fn has_places_to_gather(&self, ticket: &Ticket) -> bool {
        self.used + self.idle < self.size
            && (self.leaves(0, ticket, 0) || self.starts + kept(self.size) < self.size)
    }
}
