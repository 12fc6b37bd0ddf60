//! The servers that are members no more, kept for a while so that an operator can see them.

use std::collections::BTreeMap;
use std::time::Duration;

use forklog_protocol::Address;
use forklog_protocol::api::ServerState;
use tokio::time::Instant;

use super::roster::Roster;

const FORGET_AFTER: Duration = Duration::from_secs(600);

pub type News = Vec<(String, Address, Duration)>;

#[derive(Default)]
pub struct Departures {
    gone: BTreeMap<String, (Address, Instant)>,
    last_change: Option<Instant>,
}

impl Departures {
    pub fn note(&mut self, before: &Roster, after: &Roster) {
        let members = before.members.iter();
        self.last_change = Some(Instant::now());
        self.gone
            .extend(members.map(|(name, it)| (name.clone(), (it.address.clone(), Instant::now()))));
        self.gone.retain(|name, (_, left)| {
            !after.members.contains_key(name) && left.elapsed() < FORGET_AFTER
        });
    }

    /// Each server that is gone, with its address and the time since it left.
    pub fn news(&self) -> News {
        let recent = self.gone.iter().filter(|(_, (_, left))| left.elapsed() < FORGET_AFTER);
        recent
            .map(|(name, (address, left))| (name.clone(), address.clone(), left.elapsed()))
            .collect()
    }

    /// Takes a peer's word for those that left before this server started.
    pub fn hear(&mut self, news: &News, roster: &Roster) {
        for (name, address, age) in news.iter().filter(|it| !roster.members.contains_key(&it.0)) {
            let left = Instant::now().checked_sub(*age).unwrap_or_else(Instant::now);
            self.gone.entry(name.clone()).or_insert_with(|| (address.clone(), left));
        }
    }

    /// The time since any server was seen to join, leave or restart.
    pub fn unchanged_for(&self) -> Option<Duration> {
        self.last_change.map(|it| it.elapsed())
    }

    pub fn recent(&self) -> Vec<ServerState> {
        let recent = self.gone.iter().filter(|(_, (_, left))| left.elapsed() < FORGET_AFTER);
        let state = |(name, (address, _)): (&String, &(Address, _))| ServerState {
            name: name.clone(),
            address: address.clone(),
            silent: true,
        };
        recent.map(state).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::super::roster::Member;
    use super::*;

    fn roster(names: &[&str]) -> Roster {
        let member =
            |name: &&str| (name.to_string(), Member { address: Address("".into()), run: 1 });
        let mut roster = Roster::new(1).unwrap();
        roster.members.extend(names.iter().map(member));
        roster
    }

    #[tokio::test(start_paused = true)]
    async fn a_server_is_gone_until_it_returns_or_is_forgotten() {
        let names = |it: &Departures| Vec::from_iter(it.recent().into_iter().map(|it| it.name));
        let mut departures = Departures::default();
        departures.note(&roster(&["a", "b", "c"]), &roster(&["a"]));
        assert_eq!(names(&departures), ["b", "c"]);
        departures.note(&roster(&["a"]), &roster(&["a", "b"]));
        assert_eq!(names(&departures), ["c"]);
        tokio::time::advance(FORGET_AFTER).await;
        assert!(departures.recent().is_empty());
    }
}
