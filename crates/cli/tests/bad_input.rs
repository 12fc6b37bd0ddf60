//! Bad input gets a message that names the cause and the right exit code, and changes nothing.

mod common;

use std::net::TcpListener;

use common::{Cluster, Shell};

#[track_caller]
fn assert_refused(shell: &Shell, cases: &[(&str, &str, &str)]) {
    for (line, kind, cause) in cases {
        let message = shell.refused(line, kind);
        assert!(message.contains(cause), "`{line}` does not name {cause:?}: {message}");
    }
}

#[test]
fn bad_requests_change_nothing() {
    let cluster = Cluster::start();
    let base = cluster.base("echo 1 > file");
    let unused = cluster.base("echo 2 > file");
    let [free, held] = [(); 2].map(|()| cluster.ok(&format!("create {base}")));
    cluster.resume(&held, "--host host-0");
    cluster.sh("touch file");
    let state = || (cluster.ok("list"), cluster.ok("list --bases"));
    let before = state();

    assert_refused(
        &cluster,
        &[
            ("resume nonsense", "not_found", "nonsense"),
            ("resume s-0-ffff-1", "not_found", "s-0-ffff-1"),
            ("resume s-3ff-1-1", "not_found", "shard"),
            ("show nonsense", "not_found", "nonsense"),
            ("create nonsense", "not_found", "nonsense"),
            ("delete nonsense", "not_found", "nonsense"),
            ("sync l-0-ffff-1-1", "not_found", "ffff"),
            ("sync", "not_found", "not in a forklog mount"),
            ("import missing", "not_found", "missing"),
            ("import file", "invalid", "file"),
            ("import . --from nonsense", "not_found", "nonsense"),
            (&format!("create {base} --label novalue"), "invalid", "NAME=VALUE"),
            (&format!("create {base} --label a=1 --label a=2"), "invalid", "twice"),
            (&format!("create {base} --key ''"), "invalid", "key"),
            (&format!("resume {held}"), "held", "host-0"),
            (&format!("resume {free} --host host-9"), "not_found", "host-9"),
            (&format!("resume {free} --owner root"), "invalid", "1000:1000"),
            (&format!("fork {free}@99"), "not_found", "99"),
            (&format!("fork {free}@-1"), "invalid", "not a position"),
            (&format!("fork {free} -n 0"), "invalid", "0"),
            (&format!("fork {free} -n 1000000000"), "invalid", "1000000000"),
            (&format!("fork {free} -n 1000000000000"), "invalid", "1000000000000"),
            (&format!("merge {free} --into {held}"), "held", "host-0"),
            (&format!("trim {free} --before 99"), "not_found", "99"),
            (&format!("delete {held}"), "held", "host-0"),
            (&format!("delete {free} {held}"), "held", "host-0"),
            (&format!("delete {free} nonsense"), "not_found", "nonsense"),
            (&format!("delete {base}"), "held", &base),
            (&format!("delete {free} {base}"), "held", &base),
            (&format!("delete {unused} {base}"), "held", &base),
            ("cluster kill host-9", "not_found", "host-9"),
            ("cluster restart database", "not_found", "database"),
            ("cluster up --shards 1", "invalid", "cannot lose any"),
            ("cluster up --store s3://other", "invalid", "another store"),
        ],
    );
    assert_eq!(state(), before);
}

#[test]
fn a_base_can_be_deleted_together_with_its_last_sessions() {
    let cluster = Cluster::start();
    let base = cluster.base("echo 1 > file");
    let session = cluster.ok(&format!("create {base}"));
    let other = cluster.session("echo 2 > file");
    for _ in 0..2 {
        assert_eq!(cluster.ok(&format!("delete {base} {session}")), format!("{base}\n{session}"));
    }
    cluster.refused(&format!("show {base}"), "not_found");
    cluster.ok(&format!("show {other}"));
}

#[test]
fn bad_command_lines_need_no_cluster_to_be_refused() {
    let shell = Shell::new();
    assert_refused(
        &shell,
        &[
            ("", "invalid", "command"),
            ("frobnicate", "invalid", "frobnicate"),
            ("cluster", "invalid", "command"),
            ("merge s-0-1-1", "invalid", "--into"),
            ("list --colour", "invalid", "--colour"),
            ("list --timeout=-1", "invalid", "seconds"),
            ("list --timeout nan", "invalid", "seconds"),
            ("list", "unavailable", "no cluster"),
            ("list --url http://127.0.0.1:1", "denied", "no token"),
            ("cluster status", "unavailable", "no cluster"),
            ("cluster up --hosts 0", "invalid", "--hosts"),
            ("cluster up --servers 1000000", "invalid", "--servers"),
            ("cluster up --shards 0", "invalid", "--shards"),
            ("cluster up --profile tape", "invalid", "tape"),
            ("cluster up --store nonsense", "invalid", "URL"),
            ("cluster up --host-arg=--colour", "invalid", "--colour"),
        ],
    );
    assert!(!shell.cluster_dir().exists());
}

#[test]
fn a_directory_that_cannot_be_read_is_not_imported() {
    let cluster = Cluster::with("--servers 1 --hosts 1");
    cluster.sh("mkdir -p tree/locked; echo secret > tree/locked/file; chmod 0 tree/locked");
    // Root reads everything, unless it gives up that right.
    let limited = "setpriv --bounding-set -dac_override,-dac_read_search --inh-caps -all";
    let limited = if rustix::process::geteuid().is_root() { limited } else { "" };
    let output = cluster.try_sh(&format!("{limited} forklog import tree"));
    assert!(output.stderr.contains("locked") && output.stderr.contains("denied"), "{output}");
    assert!([2, 3].contains(&output.code), "{output}");
    assert_eq!(cluster.json("list --bases")["bases"], serde_json::json!([]));
}

#[test]
fn a_mount_is_not_taken_for_another_clusters_lease_of_the_same_id() {
    let [one, other] = [(); 2].map(|()| Cluster::with("--servers 1 --hosts 1 --shards 1"));
    let [mount, twin] = [&one, &other].map(|cluster| cluster.resume(&cluster.session(""), ""));
    assert_eq!(mount.lease, twin.lease);
    assert_refused(&other, &[(&format!("pause {}", mount.path.display()), "not_found", "another")]);
    assert!(twin.path.exists());
}

#[test]
fn a_second_host_leaves_the_first_ones_mounts_alone() {
    let cluster = Cluster::on_stand_in("--servers 1 --hosts 1");
    let mount = cluster.resume(&cluster.session("echo here > file"), "");
    let twin = format!(
        "host --name twin --listen 127.0.0.1:0 --servers $(cat cluster/url) --store {} \
            --store-credentials cluster/secrets/stand-in-keys \
            --credentials cluster/nodes/host-0/credentials --mount-dir {}",
        cluster.local().store_args().store,
        mount.path.ancestors().nth(2).unwrap().display(),
    );
    assert_refused(&cluster, &[(&twin, "invalid", "another host")]);
    assert_eq!(cluster.within(&mount, "cat file"), "here");
}

#[test]
fn a_port_in_use_is_named() {
    let cluster = Cluster::with("--servers 1 --hosts 1");
    let url = cluster.local().address("host-0").unwrap().to_string();
    let address = url.trim_start_matches("http://");
    cluster.ok("cluster down");
    let _squatter = TcpListener::bind(address).unwrap();

    let store = format!("store --listen {address} --data data --credentials keys");
    assert_refused(&cluster, &[("cluster up", "invalid", address), (&store, "invalid", address)]);
    assert!(cluster.local().status().iter().all(|node| node.pid.is_none()));
}

#[test]
fn files_in_the_cluster_directory_are_never_overwritten_or_purged() {
    let shell = Shell::new();
    shell.sh("mkdir cluster; echo mine > cluster/token");
    assert_refused(&shell, &[("cluster up", "invalid", "token is in the way")]);
    shell.sh("forklog cluster down --purge; mv cluster/token cluster/notes");
    shell.sh("forklog cluster up $AS_ANY_USER; forklog cluster down --purge");
    assert_eq!(shell.sh("ls -A cluster; cat cluster/notes"), "notes\nmine");
}

#[test]
fn no_word_steers_the_terminal_or_crashes_a_command() {
    let cluster = Cluster::with("--servers 1 --hosts 1");
    let session = cluster.session("touch file");
    let lines = [
        "import $W",
        "import . --name $W",
        "create $W",
        "sync $W",
        "fork $S@$W",
        "ls $S $W",
        "cat $S $W",
        "diff $S -- $W",
        "export $S $W",
        "export $S out --path $W",
        "run $S -- $W",
        "list --label $W",
        "--config $W list",
        "--cluster $W list",
        "$W",
        "ls $S --$W",
    ];
    let words =
        [r"$'a\e[2J\r\nforged'", r"$'\xff'", r"$'\xc2\x9b\xe2\x80\xae'", "$(printf %070000d 0)"];
    for (line, word) in lines.iter().flat_map(|line| words.map(|word| (line, word))) {
        let output = cluster.try_sh(&format!("S={session} W={word}; IFS=; exec forklog {line}"));
        let text = output.stdout + &output.stderr;
        let is_text = !text.replace('\n', "").contains(forklog_protocol::api::steers_terminal);
        assert!(is_text && !text.contains("\nforged"), "{line} with {word}: {text:?}");
        assert!(![-1, 1, 101].contains(&output.code), "{line} with {word}: {text}");
    }

    let name = "$(printf %0255d 0)";
    cluster.edit(&session, &format!("for _ in $(seq 270); do mkdir {name}; cd -P {name}; done"));
    let listing =
        cluster.sh(&format!("forklog ls -l {session} $(printf %0255d/ $(yes 0 | head -269))"));
    assert!(listing.len() > 1 << 16);
}
