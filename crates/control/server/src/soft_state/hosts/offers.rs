//! Matches the limits of sessions with what hosts offer their containers.

use forklog_core::Error;
use forklog_ledger::limits::Recorded;
use forklog_protocol::api::Limits;
use forklog_protocol::node::HostMemory;

use super::{Host, Hosts, State, Wanted};

/// What a session needs of a host.
#[derive(Clone, Debug, Default)]
pub struct Demand {
    pub limits: Limits,
    /// A caller asked for some of them, so the session is known to be meant for containers.
    pub was_asked: bool,
    /// It is 0 if the session has the cluster's default, which says nothing of what it needs.
    pub asked_memory_mib: u32,
}

impl From<Recorded> for Demand {
    fn from(recorded: Recorded) -> Self {
        let asked_memory_mib =
            recorded.asked.memory.map_or(0, |it| HostMemory::mebibytes(it.bytes));
        Self {
            limits: recorded.in_force(),
            was_asked: !recorded.binding().is_empty(),
            asked_memory_mib,
        }
    }
}

impl Hosts {
    /// The defaults of the commonest kind of host that could run a session with the `asked` limits
    /// and programs for the `architecture`. A few odd hosts therefore change nobody's limits. Of
    /// kinds that are equally common, it is the smaller.
    pub fn usual_limits(&self, asked: &Limits, architecture: Option<&str>) -> Option<Limits> {
        let state = self.state.lock();
        let commonest = |asked: &Limits| {
            let suits = |host: &Host| host.is_live() && host.can_give(asked);
            let kinds = state.by_usual_limits.0.iter().rev().filter(|(usual, names)| {
                let runs = |(needed, own)| forklog_tree::runs_on(needed, own);
                architecture.zip(usual.architecture.as_deref()).is_none_or(runs)
                    && names.iter().filter_map(|name| state.by_name.get(name)).any(suits)
            });
            kinds.max_by_key(|(_, names)| names.len()).map(|(usual, _)| usual.clone())
        };
        commonest(asked).or_else(|| commonest(&Limits::default()))
    }

    pub fn has_runtimes(&self) -> bool {
        !self.state.lock().by_usual_limits.0.is_empty()
    }
}

impl Host {
    fn can_give(&self, limits: &Limits) -> bool {
        self.beat.offer.as_ref().is_some_and(|offer| limits.beyond(&offer.most).is_empty())
    }
}

impl State {
    /// The refusal of a session that none of the wanted hosts could take, even if it were idle.
    pub(super) fn unsatisfied(&self, wanted: Wanted<'_>, demand: &Demand) -> Option<Error> {
        let hosts = Vec::from_iter(self.by_name.values().filter(|host| host.is_among(wanted)));
        if hosts.is_empty() || hosts.iter().any(|host| self.satisfies(host, wanted, demand)) {
            return None;
        }
        let limits = &demand.limits;
        let offers = hosts.iter().filter_map(|host| Some((&host.name, host.beat.offer.as_ref()?)));
        let lacks = offers.map(|(name, offer)| (name, limits.beyond(&offer.most), &offer.most));
        let nearest = lacks.min_by_key(|(_, lacking, _)| lacking.to_string().matches('=').count());
        let (lacking, hint) = match nearest {
            Some((name, lacking, most)) => (
                format!("{name} lacks {lacking}, and offers at most {most}"),
                "fork the session with other limits, or start a host that offers them",
            ),
            None => (
                format!("{} lacks a runtime", hosts[0].name),
                "start a host, or `forklog cluster up`, with --runtime runc",
            ),
        };
        let message = match wanted {
            Wanted::Anywhere => format!("no host can give the session {limits}: {lacking}"),
            _ => format!("no host that was asked for can give the session {limits}: {lacking}"),
        };
        let refusal = if self.has_heard_all() { Error::invalid } else { Error::unavailable };
        Some(refusal(message).with_hint(hint))
    }

    /// A session that nobody has given limits may only ever be mounted, which needs no runtime. It
    /// goes to a host with none if the caller chose that host, or if the cluster has no other kind.
    /// An `exec` there is refused, so it never runs under other limits than its siblings'.
    pub(super) fn satisfies(&self, host: &Host, wanted: Wanted<'_>, demand: &Demand) -> bool {
        if host.beat.offer.is_some() {
            return host.can_give(&demand.limits);
        }
        let is_chosen = !matches!(wanted, Wanted::Anywhere);
        let is_only_kind = self.by_usual_limits.0.is_empty()
            && (demand.limits.runtime.is_none() || self.has_heard_all());
        !demand.was_asked && (is_chosen || is_only_kind)
    }
}
