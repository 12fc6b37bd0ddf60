use forklog_core::LeaseId;
use forklog_protocol::node::{HostMemory, Power};
use tokio::time::sleep;

use super::cells::CELL_HOSTS_MAX;
use super::*;

fn base(number: u8) -> BaseHint {
    forklog_protocol::Wire::Binary.decode(&[number; 6]).unwrap()
}

fn beat(name: impl ToString, load: usize) -> Heartbeat {
    let (name, lease) = (name.to_string(), "l-0-1-1-1".parse::<LeaseId>().unwrap());
    Heartbeat {
        host: HostRun { address: Address(name.as_str().into()), name, run: 1 },
        next_within_seconds: 3,
        sequence: 1,
        machine: "machine".into(),
        zone: String::new(),
        draining: false,
        has_lost_store: false,
        capacity: 100,
        leases: vec![lease; load],
        bases: Vec::new(),
        servers_revision: 0,
        peers_version: 0,
        offer: None,
        power: None,
        memory: None,
    }
}

fn table(beats: impl IntoIterator<Item = Heartbeat>) -> Hosts {
    let hosts = Hosts::new(4);
    for beat in beats {
        hosts.hear(beat, false, 0);
    }
    hosts
}

/// How many of `count` siblings each host gets.
fn place(hosts: &Hosts, base: BaseHint, count: usize) -> Result<BTreeMap<String, usize>> {
    place_near(hosts, base, None, count)
}

fn place_near(
    hosts: &Hosts,
    base: BaseHint,
    writer: Option<&str>,
    count: usize,
) -> Result<BTreeMap<String, usize>> {
    let writer = writer.map(|name| Address(name.into()));
    let need = Need {
        barred: None,
        holder: None,
        wanted: Wanted::Anywhere,
        base,
        writer: writer.as_ref(),
        except: &[],
        demand: &Demand::default(),
    };
    let mut shares = BTreeMap::new();
    for host in hosts.choose(need, &Vec::from_iter(0..count))? {
        *shares.entry(host.name).or_default() += 1;
    }
    Ok(shares)
}

fn sizes(shares: Result<BTreeMap<String, usize>>) -> Vec<usize> {
    let mut sizes = Vec::from_iter(shares.unwrap().into_values());
    sizes.sort_unstable();
    sizes
}

#[tokio::test(start_paused = true)]
async fn a_host_without_the_store_gets_sessions_only_if_no_other_can() {
    let sick = |name| Heartbeat { has_lost_store: true, bases: vec![base(0)], ..beat(name, 0) };
    let shares = place_near(&table([sick("a"), beat("b", 50)]), base(0), Some("a"), 16);
    assert_eq!(shares.unwrap(), [("b".to_owned(), 16)].into());
    assert_eq!(sizes(place(&table([sick("a"), sick("b")]), base(0), 16)), [8, 8]);
}

#[tokio::test(start_paused = true)]
async fn siblings_go_in_groups_but_never_all_to_one_host() {
    let many = || table((0..50).map(|number| beat(number, 0)));
    assert_eq!(sizes(place(&many(), base(0), 16)), [4; 4]);
    assert_eq!(sizes(place(&many(), base(0), 4)), [2; 2]);
    assert_eq!(sizes(place(&many(), base(0), 2)), [1; 2]);
    assert_eq!(sizes(place(&table((0..3).map(|it| beat(it, 0))), base(0), 16)), [5, 5, 6]);
    assert_eq!(sizes(place(&table([beat("idle", 0), beat("busy", 80)]), base(0), 16)), [8, 8]);
    assert_eq!(sizes(place(&table([beat("only", 0)]), base(0), 16)), [16]);
}

#[tokio::test(start_paused = true)]
async fn a_host_that_has_the_base_is_preferred_until_it_is_much_fuller() {
    let holder = Heartbeat { bases: vec![base(1)], ..beat("holder", 0) };
    let hosts = table((0..500).map(|number| beat(number, 0)).chain([holder]));
    let mut placed = (0..).map(|_| place(&hosts, base(1), 1).unwrap());
    assert_eq!(placed.position(|shares| !shares.contains_key("holder")), Some(4));
}

#[tokio::test(start_paused = true)]
async fn one_group_stays_with_its_parents_data_unless_that_host_is_a_group_fuller() {
    let at_home = |writer: Heartbeat, count| {
        let hosts = table((0..50).map(|number| beat(number, 0)).chain([writer]));
        place_near(&hosts, base(0), Some("writer"), count).unwrap().get("writer").copied()
    };
    assert_eq!(at_home(beat("writer", 3), 16), Some(4));
    assert_eq!(at_home(beat("writer", 4), 16), None);
    assert_eq!(at_home(beat("writer", 1), 1), None);
    assert_eq!(at_home(Heartbeat { draining: true, ..beat("writer", 0) }, 16), None);
}

#[tokio::test(start_paused = true)]
async fn servers_that_announce_their_grants_load_hosts_as_one_would() {
    let servers = [(); 2].map(|()| table((0..8).map(|number| beat(number, 0))));
    let first = place(&servers[0], base(0), 16).unwrap();
    servers[1].hear_grants(&servers[0].unannounced_grants().await);
    let second = place(&servers[1], base(0), 16).unwrap();
    assert!(second.keys().all(|host| !first.contains_key(host)), "{first:?} {second:?}");
}

/// How many sessions each host has after `forks` of 16 that all arrive before the first is placed.
fn storm(beats: impl IntoIterator<Item = Heartbeat>, forks: usize) -> BTreeMap<String, usize> {
    let (hosts, mut loads) = (Hosts::new(8), BTreeMap::new());
    beats.into_iter().for_each(|beat| drop(hosts.hear(beat, false, 0)));
    for awaited in Vec::from_iter((0..forks).map(|_| hosts.await_sessions(16, 1))) {
        drop(awaited);
        for (name, share) in place(&hosts, base(0), 16).unwrap() {
            *loads.entry(name).or_default() += share;
        }
    }
    loads
}

#[tokio::test(start_paused = true)]
async fn hosts_fill_in_proportion_to_their_power_unless_their_capacity_is_less() {
    let host = |(name, power): (&str, u32)| Heartbeat {
        power: Some(Power((100 * power).try_into().unwrap())),
        ..beat(name, 0)
    };
    let loads = |hosts: [Heartbeat; 3]| {
        let (hosts, mut loads) = (table(hosts), BTreeMap::<_, usize>::new());
        for _ in 0..60 {
            *loads.entry(place(&hosts, base(0), 1).unwrap().pop_first().unwrap().0).or_default() +=
                1;
        }
        Vec::from_iter(loads.into_values())
    };
    assert_eq!(loads([("a", 10), ("b", 20), ("c", 30)].map(host)), [10, 20, 30]);
    let small = Heartbeat { capacity: 20, ..host(("c", 90)) };
    assert_eq!(loads([host(("a", 40)), host(("b", 60)), small]), [20, 30, 10]);
}

#[tokio::test(start_paused = true)]
async fn the_last_groups_of_a_storm_are_smaller_and_a_lone_forks_are_not() {
    let many = || (0..16).map(|number| beat(number, 0));
    assert_eq!(sizes(Ok(storm(many(), 1))), [8, 8]);
    // Whole groups would give two hosts 32 sessions, and the others 24.
    let loads = sizes(Ok(storm(many(), 25)));
    assert!(loads[15] <= 28, "{loads:?}");
}

#[tokio::test(start_paused = true)]
async fn a_full_host_is_passed_over_and_a_refusal_takes_no_room() {
    let hosts = table([beat("a", 99), Heartbeat { capacity: 10, ..beat("b", 5) }]);
    assert!(place(&hosts, base(0), 7).unwrap_err().is_retryable());
    assert_eq!(sizes(place(&hosts, base(0), 6)), [1, 5]);
    let need = Need {
        barred: None,
        holder: None,
        wanted: Wanted::Named(&["a".into()]),
        base: base(0),
        writer: None,
        except: &[],
        demand: &Demand::default(),
    };
    assert!(hosts.choose(need, &[0]).unwrap_err().message.contains("full"));

    sleep(HEARTBEAT_INTERVAL).await;
    hosts.hear(beat("a", 0), false, 0);
    assert_eq!(sizes(place(&hosts, base(0), 100)), [100]);
}

#[tokio::test(start_paused = true)]
async fn a_session_that_its_host_reports_at_once_counts_once() {
    let hosts = table([beat("a", 0)]);
    place(&hosts, base(0), 60).unwrap();
    hosts.hear(beat("a", 50), false, 0);
    assert!(place(&hosts, base(0), 41).is_err());
    assert_eq!(sizes(place(&hosts, base(0), 40)), [40]);
}

#[tokio::test(start_paused = true)]
async fn an_overtaken_heartbeat_is_ignored() {
    let hosts = table([Heartbeat { sequence: 2, draining: true, ..beat("a", 0) }, beat("a", 0)]);
    assert!(hosts.list()[0].draining);
}

#[tokio::test(start_paused = true)]
async fn cells_are_bounded_kept_to_a_zone_and_changed_only_by_their_own_hosts() {
    let zone = |number: usize| (number % 2).to_string();
    let beats = |count| (0..count).map(|it| Heartbeat { zone: zone(it), ..beat(it, 0) });
    let hosts = table([]);
    let cells = async |count: usize| {
        for _ in 0..8 {
            sleep(HEARTBEAT_INTERVAL).await;
            beats(count).for_each(|beat| drop(hosts.hear(beat, false, 0)));
        }
        let mut cells = BTreeSet::new();
        for number in 0..count {
            let cell = hosts.cell_of(&number.to_string()).unwrap();
            assert!(cell.addresses.contains(&Address(number.to_string().into())));
            if cells.insert(cell.version) {
                assert!((CELL_HOSTS_MAX / 4..=CELL_HOSTS_MAX).contains(&cell.addresses.len()));
                let zone_of = |peer: &Address| zone(peer.0.parse().unwrap());
                assert!(cell.addresses.iter().all(|peer| zone_of(peer) == zone(number)));
            }
        }
        cells
    };
    let (before, after) = (cells(3000).await, cells(2999).await);
    assert_eq!(before.difference(&after).count(), 1);
}

fn with_memory(name: &str, load: usize, available_gib: u32, asked_gib: u64) -> Heartbeat {
    let memory = HostMemory {
        total_mib: 126 << 10,
        available_mib: available_gib << 10,
        asked_mib: asked_gib << 10,
    };
    Heartbeat { memory: Some(memory), ..beat(name, load) }
}

#[tokio::test(start_paused = true)]
async fn a_host_that_is_short_of_memory_gets_sessions_only_if_no_other_can() {
    let hosts = table([with_memory("short", 0, 2, 0), with_memory("busy", 90, 60, 0)]);
    assert_eq!(place(&hosts, base(0), 8).unwrap(), [("busy".to_owned(), 8)].into());
    assert_eq!(sizes(place(&hosts, base(0), 8)), [2, 6]);
}

#[tokio::test(start_paused = true)]
async fn large_sessions_spread_by_memory_and_reserve_none() {
    let hosts = table([
        with_memory("a", 0, 120, 200),
        with_memory("b", 30, 120, 0),
        with_memory("c", 60, 120, 0),
    ]);
    let demand = &Demand { asked_memory_mib: 100 << 10, ..Demand::default() };
    let need = Need {
        barred: None,
        holder: None,
        wanted: Wanted::Anywhere,
        base: base(0),
        writer: None,
        except: &[],
        demand,
    };
    let names = |count| {
        let chosen = hosts.choose(need, &Vec::from_iter(0..count)).unwrap();
        String::from_iter(chosen.into_iter().map(|host| host.name))
    };
    assert_eq!([names(1), names(1), names(2), names(6)], ["b", "c", "bc", "abcabc"]);
}

#[tokio::test(start_paused = true)]
async fn the_summary_of_3000_hosts_is_short_and_starts_with_those_in_trouble() {
    let hosts =
        table((1..3000).map(|number| beat(number, 40)).chain([with_memory("short", 0, 1, 0)]));
    let summary = hosts.summary();
    assert_eq!(
        (summary.known, summary.listed.len(), &*summary.listed[0].name),
        (3000, 100, "short")
    );
}
