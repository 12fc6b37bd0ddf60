//! The rollout step, and what each of its commands promises.

mod common;

use common::{Cluster, LISTING, Shell, eventually};
use forklog_protocol::UNLEASED_PREFIX;
use serde_json::json;

const PROJECT: &str = "
    git init -q; mkdir src empty
    for n in $(seq 40); do seq $((n * n)) > src/$n.txt; done
    head -c 3000000 /dev/urandom > blob; ln -s src/1.txt link; chmod 755 src/2.txt
    git add .; git commit -qm Start";

#[test]
fn the_rollout_step() {
    let cluster = Cluster::with("--servers 2 --hosts 3");
    cluster.sh(&format!("mkdir project; cd project; {PROJECT}"));
    cluster.ok("import project --name project");
    let parent = cluster.resume(&cluster.ok("create project"), "--host host-0");
    assert_eq!(cluster.listing(&parent), cluster.sh(&format!("cd project; {LISTING}")));
    cluster.within(&parent, "echo edit >> src/3.txt; git mv src/4.txt four; git commit -qam Edit");
    cluster.within(&parent, "head -c 2000000 /dev/urandom > built; echo unsynced >> src/5.txt");

    let expected = cluster.listing(&parent);
    let children = cluster.fork(&parent.session, 4);
    cluster.within(&parent, "echo later > later");
    let resume =
        |(n, child): (usize, &String)| cluster.resume(child, &format!("--host host-{}", 1 + n % 2));
    let children: Vec<_> = children.iter().enumerate().map(resume).collect();
    for child in &children {
        assert_eq!(cluster.listing(child), expected);
        let status = cluster.within(child, "git fsck; git --no-optional-locks status --porcelain");
        assert_eq!(status, " M src/5.txt\n?? built");
        cluster.within(child, &format!("echo {} > src/6.txt; forklog sync", child.session));
    }

    let (winner, rival) = (&children[0].session, &children[1].session);
    cluster.ok("cluster kill host-1");
    let moved = cluster.resume(winner, "--host host-2 --takeover");
    assert_eq!(cluster.within(&moved, "cat src/6.txt"), *winner);

    let target = &parent.session;
    cluster.refused(&format!("merge {winner} --into {target}"), "held");
    let paused_at = cluster.pause(&parent);
    let merged = cluster.json(&format!("merge {winner} --into {target}"));
    assert_eq!((&merged["applied"], &merged["position"]), (&json!(true), &json!(paused_at + 1)));
    let refused = cluster.forklog(&format!("merge {rival} --into {target} --json"));
    assert_eq!(refused.code, 4);
    assert_eq!(refused.json()["conflicts"], json!([{ "path": "src/6.txt", "kind": "edit/edit" }]));
    assert_eq!(refused.json()["position"], merged["position"]);

    let parent = cluster.resume(target, "--host host-0");
    assert_eq!(
        cluster.within(&parent, "git fsck; cat src/6.txt later"),
        format!("{winner}\nlater")
    );
}

#[test]
fn the_demo_runs_and_leaves_nothing_behind() {
    let shell = Shell::new();
    let output = shell.sh("mkdir tmp; TMPDIR=$PWD/tmp forklog demo");
    assert!(output.contains("SIGKILL") && output.contains("conflicts"), "{output}");
    assert_eq!(shell.sh("ls -A tmp"), "");
}

#[test]
fn a_key_gives_the_first_answer_again() {
    let cluster = Cluster::start();
    let twice = |line: &str| {
        let first = cluster.json(line);
        assert_eq!(cluster.json(line), first, "{line}");
        first
    };
    cluster.sh("mkdir a b; echo 1 > a/file");
    let base = twice("import a --key import")["base"].to_string();
    cluster.refused("import b --key import", "key_reused");
    let parent = twice(&format!("create {base} --key create"))["session"].to_string();
    let child = twice(&format!("fork {parent} --key fork"))["children"][0].to_string();
    cluster.refused(&format!("fork {parent} -n 2 --key fork"), "key_reused");

    let mount = twice(&format!("resume {child} --key resume"));
    cluster.sh(&format!("echo 2 > {}/file", mount["path"]));
    twice(&format!("pause {}", mount["lease"]));
    cluster.refused(&format!("resume {child} --key resume"), "fenced");

    let merge = format!("merge {child} --into {parent} --key merge");
    let merged = twice(&merge);
    twice(&format!("delete {child}"));
    assert_eq!(cluster.json(&merge), merged);
    assert_eq!(cluster.json("list")["sessions"].as_array().unwrap().len(), 1);
}

#[test]
fn a_fork_can_start_at_any_saved_position() {
    let cluster = Cluster::start();
    let mount = cluster.resume(&cluster.session("echo 0 > file"), "");
    let mut positions = vec![mount.position];
    for version in 1..=3 {
        cluster.within(&mount, &format!("echo {version} > file"));
        positions.push(cluster.sync(&mount));
    }
    assert_eq!(cluster.sync(&mount), positions[3], "nothing was left to save");
    let session = &mount.session;
    for (version, position) in positions.iter().enumerate() {
        let child = &cluster.fork(&format!("{session}@{position}"), 1)[0];
        assert_eq!(cluster.edit(child, "cat file"), version.to_string());
    }
    let trimmed = cluster.json(&format!("trim {session} --before {}", positions[2]));
    assert_eq!(trimmed, json!({ "session": session, "oldest": positions[2] }));
    cluster.refused(&format!("fork {session}@{}", positions[1]), "trimmed");
}

#[test]
fn fork_can_mount_the_children_across_hosts() {
    let cluster = Cluster::start();
    let parent = cluster.session("echo shared > file");
    let lines = cluster.ok(&format!("fork {parent} -n 4 --resume --host host-0,host-1"));
    let children: Vec<Vec<_>> = lines.lines().map(|line| line.splitn(3, ' ').collect()).collect();
    let hosts: Vec<_> = children.iter().map(|child| child[1]).collect();
    assert_eq!(hosts, ["host-0", "host-1", "host-0", "host-1"]);
    for child in children {
        assert_eq!(cluster.sh(&format!("cat {}/file", child[2])), "shared");
    }
}

#[test]
fn a_mount_is_named_by_any_path_in_it() {
    let cluster = Cluster::start();
    let mount = cluster.resume(&cluster.session("mkdir dir"), "");
    let (session, path) = (&mount.session, mount.path.display());
    cluster.sh(&format!("ln -s {path}/dir shortcut; mkfifo shortcut/pipe"));
    let saved = format!("{session}@{}", cluster.sync(&mount));
    for script in ["cd shortcut; forklog sync", "forklog sync shortcut/pipe"] {
        assert_eq!(cluster.sh(script), saved, "{script}");
    }
    cluster.refused(&format!("sync {session}"), "invalid");
    let from_inside = cluster.within(&mount, "forklog pause; forklog pause");
    assert_eq!(from_inside, format!("{saved}\n{saved}"));
    assert_eq!(cluster.ok(&format!("pause {path}/dir")), saved);
    assert!(!mount.path.exists());
}

#[test]
fn a_pause_can_be_repeated_from_a_mount_that_is_renamed_but_not_yet_gone() {
    let cluster = Cluster::start();
    let mount = cluster.resume(&cluster.session(""), "");
    let saved = format!("{}@{}", mount.session, cluster.pause(&mount));
    eventually("it is gone", || mount.path.parent().unwrap().is_symlink().then_some(()));
    // A host leaves this state too briefly to be caught in it, so it is staged.
    let staged = format!(
        "cd cluster/mounts/{host}; rm {lease}; mkdir -p {lease}/files; cd {lease}/files
        mv ../../{lease} ../../{UNLEASED_PREFIX}staged; forklog pause",
        host = mount.host,
        lease = mount.lease
    );
    assert_eq!(cluster.sh(&staged), saved);
}

#[test]
fn resume_can_wait_for_the_holder() {
    let cluster = Cluster::start();
    let first = cluster.resume(&cluster.session(""), "");
    let session = &first.session;
    cluster.refused(&format!("resume {session} --wait --timeout 2"), "held");
    let second = std::thread::scope(|scope| {
        let waiter = scope.spawn(|| cluster.resume(session, "--wait"));
        cluster.within(&first, "echo last words > file; forklog pause");
        waiter.join().unwrap()
    });
    assert!(second.epoch > first.epoch && second.path != first.path);
    assert_eq!(cluster.within(&second, "cat file"), "last words");
}

#[test]
fn the_timeout_does_not_cut_off_work_that_advances() {
    // At this cap, saving 200 MB takes at least twice the timeout.
    let cluster = Cluster::with("--hosts 1 --host-arg=--gbit-max=0.16");
    let mount = cluster.resume(&cluster.session(""), "");
    cluster.within(&mount, "head -c 200000000 /dev/urandom > large; forklog sync --timeout 5");
    cluster.ok("cluster kill host-0");
    assert_eq!(cluster.ok(&format!("cat {}@saved large | wc -c", mount.session)), "200000000");
}

#[test]
fn run_saves_and_exits_as_its_command_did() {
    let cluster = Cluster::start();
    let session = cluster.session("");
    let failed =
        cluster.forklog(&format!("run {session} -- sh -c 'echo $0 | tee file; exit 7' --json"));
    assert_eq!((failed.code, failed.stdout.as_str()), (7, "--json\n"));
    assert_eq!(cluster.forklog(&format!("run {session} -- no-such-program")).code, 127);

    let as_json = cluster.forklog(&format!("run {session} --json -- cat file"));
    assert_eq!((&as_json.json()["exit"], as_json.stderr.as_str()), (&json!(0), "--json\n"));
}

#[test]
fn a_hang_up_does_not_stop_what_runs_under_nohup() {
    let cluster = Cluster::start();
    // Longer than a command is given to stop.
    let work = "touch ~/started; sleep 6; echo finished";
    let script = format!(
        "nohup forklog run {} --share ~ -- sh -c '{work}' &
        until [ -e started ]; do kill -0 $!; sleep 0.05; done; kill -HUP $!; wait $!",
        cluster.session("")
    );
    assert_eq!(cluster.sh(&script), "finished");
}

#[test]
fn run_pauses_when_it_is_preempted() {
    let cluster = Cluster::start();
    let session = cluster.session("");
    for (round, trap) in ["trap - TERM", "trap \"\" TERM"].into_iter().enumerate() {
        let work = format!("{trap}; echo {round} > file; touch ~/{round}; exec sleep 600");
        let script = format!("exec forklog run {session} --share ~ -- sh -c '{work}'");
        let mut run = cluster.command(&script).spawn().unwrap();
        eventually("it has written", || cluster.home().join(round.to_string()).metadata().ok());
        cluster.sh(&format!("kill -TERM {}", run.id()));
        assert_eq!(run.wait().unwrap().code(), Some(125));
        assert_eq!(cluster.edit(&session, "cat file"), round.to_string());
    }
}
