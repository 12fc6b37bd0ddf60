//! A time limit always returns, and ends every process of its command and no other.

use serde_json::json;

use crate::common::{Cluster, eventually, unique_sleep};
use crate::{Entered, SMALL, both_users};

/// Starts `sleep` in every way that escapes a signal to a process group, and then prints for ever.
fn escaping(sleep: &str) -> String {
    format!("trap \"\" TERM; (setsid {sleep} &); timeout 900 {sleep} & touch started; yes")
}

#[test]
fn a_limit_kills_all_that_the_command_started_and_spares_earlier_commands() {
    let cluster = Cluster::with(SMALL);
    for (forklog, owner) in both_users(&cluster) {
        for flags in ["--time-limit 2", "--time-limit 2 --in-place"] {
            let mount = cluster.resume(&cluster.session(""), owner);
            let [(spared, count_spared), (sleep, count)] = [(); 2].map(|()| unique_sleep());
            Entered::spawn(&cluster, forklog, &mount, "", &format!("{spared} &")).outcome();
            let entered = Entered::spawn(&cluster, forklog, &mount, flags, &escaping(&sleep));
            assert_eq!(entered.outcome(), (124, json!({ "timed_out": true })));
            eventually("its processes are gone", || (cluster.sh(&count) == "0").then_some(()));
            assert_eq!(cluster.sh(&count_spared), "1");
        }
    }
}

#[test]
fn all_that_a_command_started_dies_with_enter() {
    let cluster = Cluster::with(SMALL);
    let mount = cluster.resume(&cluster.session(""), "");
    let (sleep, count) = unique_sleep();
    let Entered(mut enter) = Entered::start(&cluster, "forklog", &mount, "", &escaping(&sleep));
    eventually("both sleep", || (cluster.sh(&count) == "2").then_some(()));
    enter.kill().unwrap();
    enter.wait().unwrap();
    eventually("both are gone", || (cluster.sh(&count) == "0").then_some(()));
}

#[test]
fn a_frozen_host_holds_up_no_limit_and_vouches_for_no_exit_code() {
    let cluster = Cluster::with(SMALL);
    let mount = cluster.resume(&cluster.session(""), "--host host-0");
    let wait = "touch started; cd; until [ -e frozen ]; do sleep 0.05; done";
    // The short timeout is for the frozen host, and not for making a sandbox on a busy machine.
    assert_eq!(Entered::spawn(&cluster, "forklog", &mount, "--share ~", "true").outcome().0, 0);
    let exits = Entered::start(&cluster, "forklog", &mount, "--share ~ --timeout 5", wait);
    let blocks = format!("{wait}; touch /workspace/file");
    let blocks = Entered::start(&cluster, "forklog", &mount, "--time-limit 10", &blocks);
    cluster.sh("forklog cluster freeze host-0; touch frozen");
    exits.expect_error("unavailable");
    blocks.expect_error("interrupted");
}

#[test]
fn an_outage_stops_the_clock_until_the_timeout() {
    let cluster = Cluster::on_stand_in(SMALL);
    let mount = cluster.resume(&cluster.session(""), "");
    let saves = "touch started; until [ -e go ]; do sleep 0.05; done; sync go";
    let start = |flags| Entered::start(&cluster, "forklog", &mount, flags, saves);
    let patient = start("--time-limit 10 --timeout 120");
    let impatient = start("--time-limit 15 --timeout 11");
    cluster.ok("cluster freeze store");
    cluster.within(&mount, "touch go");
    impatient.expect_error("interrupted");
    cluster.ok("cluster thaw store");
    assert_eq!(patient.outcome(), (0, json!({ "exit": 0 })));
}
