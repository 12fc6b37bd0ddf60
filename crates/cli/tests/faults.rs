//! Hosts, servers and the store fail one way at a time, and no saved write is lost.

mod common;

use std::process::Stdio;

use common::{Cluster, eventually};

const SOME_FILES: &str = "for n in $(seq 30); do head -c $((n * n * 999)) /dev/urandom > $n; done";

#[test]
fn a_dead_hosts_lease_lapses_with_its_synced_writes() {
    let cluster = Cluster::start();
    let old = cluster.resume(&cluster.session(""), "--host host-0");
    cluster.within(&old, &format!("{SOME_FILES}; sync 30"));
    let expected = cluster.listing(&old);
    cluster.ok("cluster kill host-0");

    let new = cluster.resume(&old.session, "--host host-1 --wait");
    assert_eq!(cluster.listing(&new), expected);
    cluster.refused(&format!("sync {}", old.lease), "fenced");
    cluster.refused(&format!("sync {}", old.path.display()), "fenced");

    cluster.ok("cluster restart host-0 --wipe");
    assert!(!mounts().contains(old.path.to_str().unwrap()));
    cluster.pause(&new);
    assert_eq!(cluster.listing(&cluster.resume(&old.session, "--host host-0")), expected);
}

#[test]
fn a_zombie_host_is_fenced_and_then_serves_again() {
    let cluster = Cluster::start();
    let old = cluster.resume(&cluster.session(""), "--host host-0");
    cluster.within(&old, "echo saved > file; forklog sync");
    cluster.ok("cluster freeze host-0");
    let new = cluster.resume(&old.session, "--host host-1 --takeover");
    cluster.within(&new, "echo successor >> file");
    cluster.refused(&format!("sync {}", old.path.display()), "fenced");

    cluster.ok("cluster thaw host-0");
    let late =
        cluster.try_sh(&format!("cd {}; echo zombie >> file; sync file", old.path.display()));
    assert_ne!(late.code, 0, "{late}");
    cluster.refused(&format!("sync {}", old.lease), "fenced");
    eventually("the old mount goes", || (!mounts().contains(old.path.to_str()?)).then_some(()));

    cluster.pause(&new);
    let back = cluster.resume(&old.session, "--host host-0");
    assert_eq!(cluster.within(&back, "cat file"), "saved\nsuccessor");
}

#[test]
fn a_host_that_only_napped_keeps_its_sessions() {
    let cluster = Cluster::start();
    let mount = cluster.resume(&cluster.session(""), "--host host-0");
    cluster.within(&mount, "echo before > file");
    cluster.ok("cluster freeze host-0");
    eventually("the lease lapses", || {
        (cluster.json(&format!("show {}", mount.session))["holder"]["live"] == false).then_some(())
    });
    let session = &mount.session;
    for call in [format!("fork {session}"), format!("cat {session} file")] {
        cluster.refused(&call, "held");
    }
    cluster.fork(&format!("{session}@saved"), 1);
    cluster.ok("cluster thaw host-0");
    cluster.within(&mount, "echo after >> file; forklog pause");
    assert_eq!(cluster.edit(&mount.session, "cat file"), "before\nafter");
}

#[test]
fn a_host_that_is_told_to_stop_saves_and_releases_first() {
    let cluster = Cluster::start();
    let mount = cluster.resume(&cluster.session(""), "--host host-0");
    cluster.within(&mount, SOME_FILES);
    let expected = cluster.listing(&mount);
    cluster.ok("cluster restart host-0 --wipe");
    assert_eq!(cluster.listing(&cluster.resume(&mount.session, "--host host-1")), expected);
}

#[test]
fn a_writer_sees_no_error_when_its_leader_dies_or_freezes() {
    let cluster = Cluster::with("--servers 3");
    let mount = cluster.resume(&cluster.session(""), "");
    for (fault, repair) in [("kill", "restart --wipe"), ("freeze", "thaw")] {
        let leader = cluster.leader_of(&mount.session);
        cluster.ok(&format!("cluster {fault} {leader}"));
        cluster.within(&mount, &format!("echo {fault} >> file; sync file; forklog sync"));
        cluster.ok(&format!("cluster {repair} {leader}"));
        cluster.within(&mount, "echo repaired >> file; sync file");
    }
    let child = &cluster.fork(&format!("{}@saved", mount.session), 1)[0];
    assert_eq!(cluster.edit(child, "cat file"), "kill\nrepaired\nfreeze\nrepaired");
}

#[test]
fn nothing_is_lost_with_every_server_and_every_disk() {
    let cluster = Cluster::start();
    let mount = cluster.resume(&cluster.session("echo base > base"), "--host host-0");
    cluster.within(&mount, SOME_FILES);
    let fork = format!("fork {} -n 3 --key once", mount.session);
    let (forked, expected) = (cluster.ok(&fork), cluster.listing(&mount));

    let nodes = ["server-0", "server-1", "host-0", "host-1"];
    cluster.sh(&nodes.map(|node| format!("forklog cluster kill {node}\n")).concat());
    cluster.refused("list --timeout 1", "unavailable");
    let doubtful = cluster.forklog(&format!("fork {} --timeout 1", mount.session));
    assert!(doubtful.code == 5 && doubtful.stderr.contains("with --key "), "{doubtful}");
    cluster.sh(&nodes.map(|node| format!("forklog cluster restart {node} --wipe\n")).concat());

    assert_eq!(cluster.ok(&fork), forked);
    assert_eq!(cluster.listing(&cluster.resume(forked.lines().last().unwrap(), "")), expected);
}

#[test]
fn programs_see_nothing_of_a_store_that_fails_some_requests() {
    let cluster = Cluster::on_stand_in("");
    cluster.ok("cluster faults --error-rate 0.03 --corrupt-rate 0.03");
    let mut session = cluster.session(SOME_FILES);
    for round in 0..6 {
        let mount = cluster.resume(&session, &format!("--host host-{}", round % 2));
        cluster.within(&mount, "for n in $(seq 20); do date +%N >> $n; sync $n; done");
        let expected = cluster.listing(&mount);
        session = cluster.fork(&session, 1).remove(0);
        cluster.ok(&format!("cluster restart host-{} --wipe", round % 2));
        assert_eq!(cluster.edit(&session, common::LISTING), expected);
    }
    let struck = &cluster.json("cluster stats")["store"]["faults"];
    assert!(!struck.as_object().unwrap().is_empty());
}

#[test]
fn work_waits_out_an_outage_of_the_store() {
    let cluster = Cluster::on_stand_in("");
    let (idle, mount) = (cluster.session(""), cluster.resume(&cluster.session(""), ""));
    // A write that first has to read the tree would itself wait for the store.
    cluster.within(&mount, "touch file; sync file");
    for (fault, repair) in [("faults --outage", "faults"), ("kill store", "restart store")] {
        let cold = cluster.resume(&cluster.session("echo cold > file"), "");
        cluster.ok(&format!("cluster {fault}"));
        let script = format!("cd {}; echo more >> file; cat file", cold.path.display());
        let waiter = cluster.command(&script).stdout(Stdio::piped()).spawn().unwrap();
        cluster.within(&mount, "echo written >> file");
        cluster.refused(&format!("sync {} --timeout 1", mount.lease), "unavailable");
        cluster.refused(&format!("resume {idle} --key again --timeout 1"), "unavailable");
        cluster.refused("gc --timeout 1", "unavailable");
        cluster.ok(&format!("cluster {repair}"));
        cluster.sync(&mount);
        assert_eq!(waiter.wait_with_output().unwrap().stdout, b"cold\nmore\n");
    }
    cluster.resume(&idle, "--key again");
    let child = &cluster.fork(&format!("{}@saved", mount.session), 1)[0];
    assert_eq!(cluster.edit(child, "cat file"), "written\nwritten");
}

#[test]
fn down_works_from_any_state_and_up_reopens_the_data() {
    let cluster = Cluster::with("--hosts 3");
    let parent = cluster.session("");
    let children = cluster.fork(&parent, 3);
    for (n, child) in children.iter().enumerate() {
        let mount = cluster.resume(child, &format!("--host host-{n}"));
        cluster.within(
            &mount,
            if n == 0 { "echo kept > file; sync file" } else { "echo kept > file" },
        );
    }
    cluster.sh("forklog cluster kill host-0; forklog cluster freeze host-1; forklog cluster freeze server-0");
    let addresses = |cluster: &Cluster| {
        cluster.local().status().into_iter().map(|it| it.address).collect::<Vec<_>>()
    };
    let before = addresses(&cluster);

    cluster.sh("forklog cluster down; forklog cluster down");
    assert!(cluster.local().status().iter().all(|node| node.pid.is_none()));
    assert!(!mounts().contains(cluster.home().to_str().unwrap()));

    cluster.ok("cluster up");
    assert_eq!(addresses(&cluster), before);
    assert_eq!(cluster.within(&cluster.resume(&children[0], "--wait"), "cat file"), "kept");
    for paused in &children[1..] {
        assert_eq!(cluster.edit(paused, "cat file"), "kept");
    }
    cluster.sh("forklog cluster down --purge; forklog cluster down --purge");
    assert!(!cluster.cluster_dir().exists());
}

#[test]
fn down_saves_through_an_injected_outage_and_says_when_it_cannot_save() {
    let cluster = Cluster::on_stand_in("--servers 1 --hosts 1");
    let mount = cluster.resume(&cluster.session(""), "");
    assert_eq!(cluster.status()["mounts"][0]["path"], mount.path.to_str().unwrap());
    cluster
        .within(&mount, "touch file; sync file; forklog cluster faults --outage; echo kept > file");
    assert_eq!(cluster.forklog("cluster down").stderr, "");

    cluster.ok("cluster up");
    let mount = cluster.resume(&mount.session, "");
    assert_eq!(cluster.within(&mount, "cat file"), "kept");
    cluster.within(&mount, "forklog cluster kill server-0; echo lost > file");
    let down = cluster.forklog("cluster down");
    assert!(down.code == 0 && down.stderr.contains("may be lost"), "{down}");
}

fn mounts() -> String {
    std::fs::read_to_string("/proc/self/mounts").unwrap()
}

/// The store is so slow that each merge needs many times as long as its caller waits.
#[test]
fn a_merge_stops_with_its_caller_through_any_server() {
    let cluster = Cluster::on_stand_in("--shards 1 --hosts 1");
    let root = cluster.session("echo 1 > file");
    let source = cluster.fork(&root, 1).remove(0);
    for session in [&source, &root] {
        cluster.edit(session, &format!("mkdir {session}; cd {session}; seq 3000 | xargs touch"));
    }
    let urls = std::fs::read_to_string(cluster.cluster_dir().join("url")).unwrap();
    let position = |session: &str| cluster.json(&format!("show {session}"))["position"].clone();
    for (url, target) in urls.trim().split(',').zip(cluster.fork(&root, 2)) {
        cluster.ok("cluster faults --latency-ms 1500");
        let token = "FORKLOG_TOKEN=$(cat cluster/token)";
        let merge = format!("forklog merge {source} --into {target} --key k");
        assert_eq!(
            cluster.try_sh(&format!("FORKLOG_URL={url} {token} {merge} --timeout 1")).code,
            5
        );
        cluster.ok("cluster faults");
        // This waits its turn behind the merge, whose key it would find used.
        cluster.ok(&format!("fork {target} --key k"));
        assert_eq!(position(&target), position(&root));
    }
}
