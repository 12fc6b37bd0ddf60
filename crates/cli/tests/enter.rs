//! What a command sees under `enter` and `run`, as root and as an ordinary user.

mod common;

use std::path::{Path, PathBuf};

use common::{Cluster, eventually};
use serde_json::json;

const SMALL: &str = "--servers 1 --hosts 2";
const WORKSPACES: &str = "grep -E 'fuse(blk)?.forklog' /proc/self/mountinfo | cut -d' ' -f5";

fn is_root() -> bool {
    rustix::process::geteuid().is_root()
}

/// Starts a line that runs with no privilege, and the owner to give its mounts.
fn ordinary_user(cluster: &Cluster) -> (&'static str, &'static str) {
    // The build directory may be closed to others.
    cluster.sh("cp $(command -v forklog) .");
    match is_root() {
        true => {
            ("setpriv --reuid 65534 --regid 65534 --clear-groups ./forklog", "--owner 65534:65534")
        }
        false => ("./forklog", ""),
    }
}

#[test]
fn an_absolute_path_recorded_in_a_parent_leads_into_its_fork() {
    let cluster = Cluster::with(SMALL);
    let parent = cluster.session("git init -q; git commit -qm start --allow-empty");
    let record = r#"ln -s "$(pwd -P)/notes" link; git worktree add -q tree"#;
    cluster.ok(&format!("run {parent} -- sh -ec '{record}'"));
    let mount = cluster.resume(&parent, "");
    let child = &cluster.fork(&parent, 1)[0];
    let work = "echo child > link; git -C tree commit -qm child --allow-empty";
    cluster.ok(&format!("run {child} -- sh -ec '{work}'"));

    let look = "sh -c 'pwd -P; cat notes 2>/dev/null; git log --format=%s tree --'";
    assert_eq!(cluster.ok(&format!("enter {} -- {look}", mount.lease)), "/workspace\nstart");
    assert_eq!(cluster.ok(&format!("run {child} -- {look}")), "/workspace\nchild\nchild\nstart");
}

#[test]
fn the_fixed_path_of_a_base_lasts_and_leaves_no_trace_on_the_machine() {
    let cluster = Cluster::with(SMALL);
    cluster.sh("mkdir project; echo original > project/file");
    let name = forklog_client::fresh_key();
    let own = cluster.home().join("project").display().to_string();
    for at in [format!("/{name}/a b"), format!("/usr/{name}"), own] {
        let parent = cluster.ok(&format!("create $(forklog import project --at '{at}/')"));
        let child = &cluster.fork(&parent, 1)[0];
        cluster.ok(&format!("run {child} -- sh -c 'echo edited > \"{at}/file\"'"));
        cluster.ok(&format!("run {parent} -- touch other"));
        cluster.ok(&format!("merge {child} --into {parent}"));
        let seen = cluster.ok(&format!("run {parent} -- sh -c 'pwd -P; echo $PWD; cat file'"));
        assert_eq!(seen, format!("{at}\n{at}\nedited"));
    }
    assert_eq!(cluster.sh("cat project/file"), "original");
    assert!(!Path::new("/").join(&name).exists() && !Path::new("/usr").join(&name).exists());
    cluster.refused("import project --at relative", "invalid");
    cluster.ok("import project --key once");
    cluster.refused("import project --key once --at /elsewhere", "key_reused");
}

#[test]
fn a_write_outside_the_workspace_reaches_the_machine_or_fails() {
    let cluster = Cluster::with(SMALL);
    let name = forklog_client::fresh_key();
    let session = cluster.ok(&format!("create $(mkdir tree; forklog import tree --at /{name})"));
    cluster.ok(&format!("run {session} -- sh -c 'echo kept > ~/outside'"));
    assert_eq!(cluster.sh("cat outside"), "kept");
    let refused = cluster.forklog(&format!("run {session} -- mkdir /{name}-beside"));
    assert!(refused.stderr.contains("Read-only file system"), "{refused}");
}

/// What a command reads and finds mounted, once a lease has been added since it started.
fn seen_by(forklog: &str, cluster: &Cluster, owner: &str) -> (String, Vec<PathBuf>) {
    let parent = cluster.session("echo secret > file");
    let resume =
        |host| cluster.resume(&cluster.fork(&parent, 1)[0], &format!("--host {host} {owner}"));
    let [own, ..] = ["host-0", "host-0", "host-1"].map(resume);
    let mounts = own.path.ancestors().nth(3).unwrap();
    let look = format!(
        "touch waiting; until [ -e go ]; do sleep 0.05; done
        echo \\$(cat {}/*/*/files/file file 2>/dev/null); {WORKSPACES}",
        mounts.display()
    );
    let script = format!("{forklog} enter {} -- sh -c \"{look}\"", own.path.display());
    let seen = std::thread::scope(|scope| {
        let inside = scope.spawn(|| cluster.sh(&script));
        eventually("it is inside", || own.path.join("waiting").metadata().ok());
        resume("host-1");
        cluster.within(&own, "touch go");
        inside.join().unwrap()
    });
    let (read, table) = seen.split_once('\n').unwrap();
    // Other tests have clusters too.
    let ours = |path: &PathBuf| path.starts_with(mounts) || !path.ends_with("files");
    (read.to_owned(), table.lines().map(PathBuf::from).filter(ours).collect())
}

#[test]
fn other_leases_are_out_of_sight_whenever_they_are_mounted() {
    let cluster = Cluster::with(SMALL);
    let (user, owner) = ordinary_user(&cluster);
    assert_eq!(seen_by(user, &cluster, owner).0, "secret");
    if is_root() {
        let detached = ("secret".to_owned(), vec![PathBuf::from("/workspace")]);
        assert_eq!(seen_by("forklog", &cluster, owner), detached);
        // The mounts of a private directory go under /run, where an ordinary user cannot write.
        cluster.sh("forklog cluster down --purge; mkdir -m 700 cluster; forklog cluster up");
        assert_eq!(seen_by(user, &cluster, owner), detached);
    }
}

#[test]
fn a_lease_that_could_only_be_covered_is_not_kept_alive() {
    let cluster = Cluster::with(SMALL);
    let (user, owner) = ordinary_user(&cluster);
    let [own, other] = [(); 2].map(|()| cluster.resume(&cluster.session(""), owner));
    let device = cluster.within(&other, "findmnt -nro MAJ:MIN .");
    let is_mounted = format!("grep -q \" {device} \" /proc/self/mountinfo");
    let wait = format!("{is_mounted} && touch covered; while {is_mounted}; do sleep 0.05; done");
    let script = format!("{user} enter {} -- timeout 120 sh -c '{wait}'", own.path.display());
    std::thread::scope(|scope| {
        scope.spawn(|| cluster.sh(&script));
        eventually("it is covered", || own.path.join("covered").metadata().ok());
        cluster.pause(&other);
    });
}

#[test]
fn root_can_nest_and_use_set_id_programs_and_others_are_told_how() {
    let cluster = Cluster::with(SMALL);
    let (user, owner) = ordinary_user(&cluster);
    let (outer, inner) =
        (cluster.session("echo outer > file"), cluster.session("echo inner > file"));
    let nested = format!("forklog run {inner} -- sh -c \"cat /workspace/file; ls\"; cat file");
    let flag = if is_root() { "" } else { "--in-place" };
    assert_eq!(
        cluster.ok(&format!("run {outer} {flag} -- sh -c '{nested}'")),
        "inner\nfile\nouter"
    );

    let mount = |session: String| cluster.resume(&session, owner).path.display().to_string();
    let (outer, inner) = (mount(outer), mount(inner));
    let again = format!("enter {outer} -- ~/forklog enter {inner} -- cat file");
    let refused = cluster.try_sh(&format!("{user} {again}"));
    assert!(refused.code == 2 && refused.stderr.contains("--in-place"), "{refused}");
    if is_root() {
        assert_eq!(cluster.ok(&again), "inner");
        cluster.sh("cp /usr/bin/id .; chmod u+s id");
        let as_nobody = "setpriv --reuid 65534 ~/id -u";
        assert_eq!(cluster.ok(&format!("enter {outer} -- {as_nobody}")), cluster.sh(as_nobody));
    }
}

#[test]
fn enter_needs_no_token_and_leaves_the_mount() {
    let cluster = Cluster::with(SMALL);
    let mount = cluster.resume(&cluster.session("mkdir dir"), "");
    let path = mount.path.display();
    let alone = "FORKLOG_CLUSTER=/nowhere forklog enter";
    assert_eq!(cluster.sh(&format!("{alone} {path}/dir -- pwd")), "/workspace");
    assert_eq!(cluster.sh(&format!("{alone} {path} --in-place -- pwd")), path.to_string());
    assert_eq!(cluster.forklog(&format!("enter {path} -- sh -c 'exit 7'")).code, 7);
    assert_eq!(cluster.forklog(&format!("enter {path} -- no-such-program")).code, 127);
    assert_eq!(cluster.ok(&format!("enter {path} -- forklog enter . -- ls")), "dir");

    let spec = cluster.json(&format!("enter {} --spec", mount.lease));
    assert_eq!(spec["cwd"], "/workspace");
    let options = ["bind", "private", "nosuid", "nodev"];
    let bind = json!({ "destination": "/workspace", "type": "bind", "source": mount.path, "options": options });
    assert_eq!(spec["mounts"], json!([bind]));
    let inside = cluster.ok(&format!("enter {path} -- env"));
    for variable in spec["env"].as_array().unwrap() {
        assert!(inside.lines().any(|line| line == variable), "{variable}");
    }

    cluster.refused(&format!("enter {} -- true", mount.session), "invalid");
    // Once the mount is gone, the fixed path still stands for its lease.
    let saved =
        cluster.ok(&format!("enter {path} -- sh -c 'touch a; forklog pause; forklog pause'"));
    assert_eq!(saved, format!("{0}@1\n{0}@1", mount.session));
    cluster.refused(&format!("enter {} -- true", mount.lease), "not_found");
}

#[test]
fn a_command_dies_with_enter() {
    let cluster = Cluster::with(SMALL);
    let mount = cluster.resume(&cluster.session(""), "");
    let work = "exec 3> lock; flock 3; touch locked; exec sleep 600";
    let script = format!("exec forklog enter {} -- sh -c '{work}'", mount.lease);
    let mut enter = cluster.command(&script).spawn().unwrap();
    eventually("it has the lock", || mount.path.join("locked").metadata().ok());
    enter.kill().unwrap();
    enter.wait().unwrap();
    cluster.within(&mount, "flock --timeout 120 lock true");
}

#[test]
fn with_no_namespace_to_be_had_it_says_so_and_can_run_in_place() {
    let cluster = Cluster::with(SMALL);
    let session = cluster.session("echo here > file");
    let script = format!(
        "echo 0 > /proc/sys/user/max_mnt_namespaces
        forklog run {session} -- cat file || echo exit $?; forklog run {session} --in-place -- cat file"
    );
    let output = cluster.try_sh(&format!("unshare --user --map-root-user sh -c '{script}'"));
    assert_eq!(output.stdout, "exit 2\nhere\n", "{output}");
    assert!(output.stderr.contains("mount namespace") && output.stderr.contains("--in-place"));
}

#[test]
fn a_command_is_handed_no_token_and_no_key() {
    let cluster = Cluster::with(SMALL);
    let session = cluster.session("");
    cluster.sh("forklog token > secret; mkdir -p .config/forklog");
    let token = cluster.sh("cat secret");
    let keys = "AWS_SECRET_ACCESS_KEY=secret AWS_SHARED_CREDENTIALS_FILE=~/secret \
        FORKLOG_STORE_CREDENTIALS=~/secret FORKLOG_AUTHORITY=~/cluster/secrets FORKLOG_URL=$(cat cluster/url)";
    let look =
        "env; ls -l /proc/self/fd/; cat - <&0; cat <&4; forklog list --url $0 || echo refused";
    let configured = "echo \"token-file = '$HOME/secret'\" > .config/forklog/config.toml;";
    for (before, after) in [
        ("FORKLOG_TOKEN=$(cat secret)", ""),
        ("FORKLOG_TOKEN_FILE=~/secret", "3< secret"),
        ("", "--token-file /dev/fd/3 3< secret"),
        ("", "--token-file /dev/stdin < secret"),
        (configured, ""),
    ] {
        let run = format!(
            "forklog run {session} {after} 4<<< passed -- sh -c '{look}' $(cat cluster/url)"
        );
        let seen = cluster.sh(&format!("{before} {keys} {run}"));
        assert!(seen.ends_with("passed\nrefused"), "{seen}");
        for secret in [&token, "=secret", "/secret", "FORKLOG_CLUSTER"] {
            assert!(!seen.contains(secret), "{before}{after} hands on {secret}:\n{seen}");
        }
    }
    cluster.sh("rm -r .config");
    assert_eq!(cluster.ok(&format!("run {session} -- ls -A ~/cluster/secrets")), "");
}
