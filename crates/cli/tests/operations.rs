//! What an operator does to a running cluster.

mod common;

use std::io::{Read, Write};
use std::net::TcpStream;
use std::sync::atomic::{AtomicBool, Ordering};

use common::{Cluster, eventually};
use serde_json::json;

/// The status and body of `GET page` on a node.
fn get(cluster: &Cluster, node: &str, page: &str, token: &str) -> (u16, String) {
    let url = cluster.local().address(node).unwrap().to_string();
    let mut stream = TcpStream::connect(url.trim_start_matches("http://")).unwrap();
    write!(stream, "GET {page} HTTP/1.0\r\nAuthorization: Bearer {token}\r\n\r\n").unwrap();
    let mut response = String::new();
    stream.read_to_string(&mut response).unwrap();
    let (head, body) = response.split_once("\r\n\r\n").unwrap();
    (head.split(' ').nth(1).unwrap().parse().unwrap(), body.to_owned())
}

fn metric(page: &str, name: &str) -> Option<f64> {
    page.lines()
        .find_map(|line| line.strip_prefix("forklog_")?.strip_prefix(name)?.trim().parse().ok())
}

#[test]
fn metrics_count_calls_and_show_a_killed_host() {
    let cluster = Cluster::with("--servers 1 --shards 3");
    let token = cluster.ok("token --scope read-only");
    let scrape = |node| get(&cluster, node, "/metrics", &token).1;
    let mount = cluster.resume(&cluster.session("echo 1 > file"), "--host host-0");
    cluster.refused(&format!("resume {}", mount.session), "held");
    cluster.within(&mount, "cat file");

    let server = scrape("server-0");
    for outcome in ["ok", "held"] {
        let name = format!("call_seconds_count{{name=\"resume\",outcome=\"{outcome}\"}}");
        assert!(metric(&server, &name) >= Some(1.0), "{server}");
    }
    assert_eq!(metric(&server, "shards_led"), Some(3.0));
    assert_eq!(metric(&server, "host_up{host=\"host-1\"}"), Some(1.0));
    assert!(metric(&server, "store_written_bytes_total") > Some(0.0));
    assert!(metric(&server, "activity_seconds_count{name=\"takeover\"}") >= Some(3.0), "{server}");
    assert!(metric(&server, "activity_seconds_count{name=\"slot\"}") >= Some(3.0));
    assert_eq!(metric(&server, "activity_running{name=\"takeover\"}"), Some(0.0));
    let host = scrape("host-0");
    assert!(metric(&host, "flow_limit{link=\"store_reads\"}") >= Some(4.0), "{host}");
    let idle = scrape("host-1");
    assert!(metric(&idle, "flow_limit{link=\"store_reads\"}") >= Some(4.0), "{idle}");
    assert_eq!(metric(&host, "flow_dropped_total{link=\"store_writes\"}"), Some(0.0));
    assert_eq!(metric(&host, "cache_guesses_dropped_total"), Some(0.0));
    assert_eq!(metric(&host, "mounts"), Some(1.0));
    assert!(metric(&host, "cache_misses_total") > Some(0.0), "{host}");

    cluster.ok("cluster kill host-1");
    eventually("host-1 is shown as down", || {
        metric(&scrape("server-0"), "host_up{host=\"host-1\"}").filter(|up| *up == 0.0)
    });
    assert_eq!(get(&cluster, "server-0", "/metrics", "").0, 403);
}

#[test]
fn a_killed_server_shows_as_gone_until_it_is_back() {
    let cluster = Cluster::with("--hosts 1");
    let token = cluster.ok("token --scope read-only");
    let is_shown_as = |up| {
        let page = get(&cluster, "server-0", "/metrics", &token).1;
        (metric(&page, "server_up{server=\"server-1\"}") == Some(up)).then_some(())
    };
    cluster.ok("cluster kill server-1");
    eventually("server-1 is shown as gone", || is_shown_as(0.0));
    assert!(cluster.ok("cluster status").contains("server-1  (gone)"));
    cluster.ok("cluster restart server-1");
    eventually("server-1 is shown as up", || is_shown_as(1.0));
    assert_eq!(cluster.status()["gone"], json!([]));
}

#[test]
fn no_request_to_upgrade_costs_a_host_its_mounts() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let config = file.path().display();
    let cluster = Cluster::with(&format!("--servers 1 --hosts 1 --host-arg=--config={config}"));
    let mount = cluster.resume(&cluster.session("echo 1 > file"), "");
    let pid = cluster.local().status().last().and_then(|host| host.pid).unwrap();
    let (log, keys) = ("cluster/nodes/host-0/log", "cluster/nodes/host-0/credentials/token-keys");

    let refusals = || cluster.sh(&format!("cat {log}")).matches("could not hand over").count();
    cluster.sh(&format!("echo 'timeot = 1' > {config}; kill -USR2 {pid}"));
    eventually("it refuses a bad setting", || (refusals() == 1).then_some(()));
    cluster.sh(&format!("true > {config}; mv {keys} keys; kill -USR2 {pid}"));
    eventually("it refuses missing credentials", || (refusals() == 2).then_some(()));
    cluster.sh(&format!("mv keys {keys}"));

    // Some of these arrive while the new program is starting.
    cluster.sh(&format!(
        "until [ $(grep -c 'starting a host' {log}) -gt 4 ]; do
            for _ in {{1..100}}; do kill -USR2 {pid}; done
        done"
    ));
    assert_eq!(cluster.within(&mount, "echo 2 >> file; sync file; cat file"), "1\n2");
}

#[test]
fn a_client_past_its_rate_waits_while_hosts_keep_saving() {
    let cluster = Cluster::with("--servers 1 --hosts 1");
    let mount = cluster.resume(&cluster.session(""), "");
    let (slow, watcher) = (cluster.ok("token --rate 1"), cluster.ok("token --scope read-only"));
    let refused =
        || metric(&get(&cluster, "server-0", "/metrics", &watcher).1, "rate_limited_total");
    assert_eq!(refused(), Some(0.0));

    // The commands ride out the refusals, and each happens once.
    let forks = format!("seq 16 | xargs -P 16 -I _ forklog fork {}@saved", mount.session);
    let is_spent = || get(&cluster, "server-0", "/openapi.json", &slow).0 == 429;
    eventually("the token is spent", || (0..20).any(|_| is_spent()).then_some(()));
    let forking = format!("export FORKLOG_TOKEN={slow}; {forks} --timeout 120 > \"$HOME/forks\" &");
    cluster.within(&mount, &format!("{forking} echo 1 > file; sync file; wait $!"));
    assert_eq!(cluster.sh("sort -u forks | wc -l"), "16");
    assert_eq!(cluster.json("list")["sessions"].as_array().unwrap().len(), 17);
    assert_eq!(cluster.ok(&format!("cat {}@saved file", mount.session)), "1");
    assert!(refused() > Some(1.0));
}

#[test]
fn a_server_without_its_store_is_healthy_but_not_ready() {
    let cluster = Cluster::on_stand_in("--servers 1 --hosts 1");
    let answers = |page, status| (get(&cluster, "server-0", page, "").0 == status).then_some(());
    assert!(cluster.ok("doctor").contains("WARN  commands: no host runs remote commands"));
    cluster.ok("cluster kill store");
    eventually("it is not ready", || answers("/readyz", 503));
    assert!(answers("/healthz", 200).is_some());
    let doctor = cluster.forklog("doctor --timeout 1");
    assert!(doctor.code == 5 && doctor.stdout.contains("FAIL  store"), "{doctor}");

    cluster.ok("cluster restart store");
    eventually("it is ready again", || answers("/readyz", 200));
}

#[test]
fn a_draining_host_keeps_its_sessions_and_takes_no_more() {
    let cluster = Cluster::with("--servers 1");
    let sessions = cluster.fork(&cluster.session(""), 4);
    let mount = cluster.resume(&sessions[0], "--host host-0");
    assert_eq!(cluster.ok("cluster drain host-0"), mount.lease);
    assert_eq!(get(&cluster, "host-0", "/readyz", "").0, 503);
    eventually("the server knows", || {
        (cluster.status()["hosts"][0]["draining"] == true).then_some(())
    });
    for session in &sessions[1..] {
        assert_eq!(cluster.resume(session, "").host, "host-1");
    }

    cluster.refused("cluster drain host-0 --wait --timeout 1", "unavailable");
    cluster.within(&mount, "echo unsynced > file");
    assert_eq!(cluster.json("cluster drain host-0 --pause")["leases"], json!([]));
    cluster.ok("cluster drain host-0 --undo");
    assert_eq!(
        cluster.within(&cluster.resume(&mount.session, "--host host-0"), "cat file"),
        "unsynced"
    );
}

#[test]
fn servers_and_shards_are_added_and_removed_under_load() {
    let cluster = Cluster::with("--servers 1 --shards 2");
    let base = cluster.base("");
    let is_done = AtomicBool::new(false);
    let work = || {
        let mut session = cluster.ok(&format!("create {base}"));
        let mut rounds = 0;
        while !is_done.load(Ordering::Relaxed) {
            cluster.edit(&session, "echo >> count; sync count");
            session = cluster.fork(&session, 1).remove(0);
            rounds += 1;
        }
        assert_eq!(cluster.edit(&session, "touch count; wc -l < count"), rounds.to_string());
    };
    let changes = "forklog cluster up --servers 3; forklog cluster add-shards 6
        forklog cluster restart server-0; forklog cluster up --servers 2";
    let changed = std::thread::scope(|scope| {
        (0..3).for_each(|_| drop(scope.spawn(work)));
        let changed = cluster.try_sh(changes);
        is_done.store(true, Ordering::Relaxed);
        changed
    });
    assert_eq!(changed.code, 0, "{changed}");

    let status = cluster.status();
    let count = |name: &str| status[name].as_array().unwrap().len();
    assert_eq!((count("servers"), count("shards")), (2, 6));
    let newcomer = eventually("a new family lands on a new shard", || {
        Some(cluster.ok(&format!("create {base}"))).filter(|id| id.as_str() > "s-2")
    });
    assert_eq!(cluster.edit(&newcomer, "ls"), "");
}

#[test]
fn secrets_are_private_and_stay_out_of_logs_and_process_lists() {
    let cluster = Cluster::on_stand_in("--server-arg=--log=debug --host-arg=--log=debug");
    cluster.edit(&cluster.session(""), "echo 1 > file");
    let exposed =
        cluster.sh("find cluster/token cluster/secrets cluster/nodes/*/credentials -perm /077");
    assert_eq!(exposed, "");

    let secrets = cluster.sh("awk 1 cluster/token cluster/nodes/*/credentials/*token
        sed -n 's/^aws_secret_access_key *= *//p' cluster/secrets/stand-in-keys");
    let mut public = cluster.sh("cat cluster/nodes/*/log");
    for node in cluster.local().status() {
        public += &cluster.sh(&format!("cat /proc/{}/cmdline", node.pid.unwrap()));
    }
    assert_eq!(secrets.lines().count(), 8);
    assert!(secrets.lines().all(|secret| !public.contains(secret)));
}

#[test]
fn a_url_and_a_token_stand_for_the_directory_until_the_key_is_retired() {
    let cluster = Cluster::start();
    let session = cluster.session("");
    let old = cluster.ok("token --expires 1h");
    let with = |token: &str, line: &str| {
        let remote = format!(
            "FORKLOG_CLUSTER=/nowhere FORKLOG_URL=$(cat cluster/url) FORKLOG_TOKEN={token}"
        );
        cluster.try_sh(&format!("{remote} forklog {line}"))
    };
    let look = "sh -c 'echo \"[$FORKLOG_TOKEN$AWS_SECRET_ACCESS_KEY]\"'";
    let shown =
        with(&format!("{old} AWS_SECRET_ACCESS_KEY=k"), &format!("run {session} -- {look}"));
    assert_eq!((shown.code, shown.stdout.as_str()), (0, "[]\n"));

    cluster.ok("token --rotate-key");
    assert_eq!(with(&old, "list").code, 0);
    cluster.ok("token --retire-keys");
    eventually("the old token is denied", || (with(&old, "list").code == 3).then_some(()));
    assert_eq!(with(&cluster.ok("token"), &format!("run {session} -- touch file")).code, 0);
}

#[test]
fn a_command_that_outlives_a_rotation_is_still_saved_and_released() {
    let cluster = Cluster::with("--servers 1 --hosts 1");
    let session = cluster.session("");
    cluster.sh("forklog token > old; cp old token");
    let rotate = r#"echo kept > file; cd; export FORKLOG_CLUSTER=cluster
        forklog token --rotate-key; forklog token --retire-keys
        forklog token > token; while forklog list --token-file old; do sleep 0.1; done"#;
    cluster.ok(&format!("run {session} --in-place --token-file token -- sh -ec '{rotate}'"));
    assert_eq!(cluster.json(&format!("show {session}"))["holder"], json!(null));
    assert_eq!(cluster.ok(&format!("cat {session} file")), "kept");
}

#[test]
fn logs_can_be_json() {
    let cluster = Cluster::with("--servers 1 --hosts 1 --server-arg=--log-json");
    let log = cluster.sh("cat cluster/nodes/server-0/log");
    let events: Vec<serde_json::Value> =
        log.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    assert!(events.iter().any(|event| event["name"] == "server-0" && event["level"] == "INFO"));
}
