//! What a host's metrics say of its containers.

use crate::common::eventually;
use crate::{cluster, exec, outcome, start};

#[test]
fn a_host_counts_its_containers_and_their_commands_by_outcome() {
    let cluster = cluster("");
    let mount = cluster.resume(&cluster.session(""), "--host host-0");
    let (url, token) = (cluster.local().address("host-0").unwrap(), cluster.ok("token"));
    let metric = |name: &str| {
        let page =
            cluster.sh(&format!("curl -sf --noproxy '*' --oauth2-bearer {token} {url}/metrics"));
        let value = page.lines().find_map(|it| it.strip_prefix(&format!("forklog_{name} ")));
        value.map_or(0.0, |it| it.parse::<f64>().unwrap())
    };
    let running = start(&cluster, &mount, "", "touch started; sleep 600");
    for (flags, script) in
        [("", "true"), ("", "false"), ("", "kill $$"), ("--time-limit 0.1", "sleep 9")]
    {
        cluster.forklog(&exec(&mount, flags, script));
    }
    let ended = || {
        ["exit", "signal", "timed_out"]
            .map(|it| metric(&format!("commands_total{{outcome=\"{it}\"}}")))
    };
    eventually("all are counted", || (ended() == [2.0, 1.0, 1.0]).then_some(()));
    eventually("one runs", || {
        (["containers", "commands_running"].map(metric) == [1.0; 2]).then_some(())
    });
    assert!(
        metric("container_memory_bytes") > 0.0 && metric("container_start_seconds_total") > 0.0
    );
    cluster.pause(&mount);
    outcome(running);
    assert_eq!(["containers", "container_starts_total"].map(metric), [0.0, 1.0]);
}
