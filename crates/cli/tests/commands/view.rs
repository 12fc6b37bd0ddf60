//! What a command sees of the machine, of other leases and of the cluster's secrets.

use std::path::{Path, PathBuf};

use serde_json::json;

use crate::common::{Cluster, eventually};
use crate::{SMALL, both_users, is_root, ordinary_user};

const WORKSPACES: &str = "grep -E 'fuse(blk)?.forklog' /proc/self/mountinfo | cut -d' ' -f5";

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
fn the_fixed_path_of_a_base_lasts_and_leaves_no_file_on_the_machine() {
    let cluster = Cluster::with(SMALL);
    cluster.sh("mkdir project; echo original > project/file");
    let name = forklog_client::fresh_key();
    let own = cluster.home().join("project").display().to_string();
    for at in [format!("/{name}/a b"), format!("/usr/{name}"), format!("/tmp/{name}"), own] {
        let parent = cluster.ok(&format!("create $(forklog import project --at '{at}/')"));
        let child = &cluster.fork(&parent, 1)[0];
        cluster.ok(&format!("run {child} -- sh -c 'echo edited > \"{at}/file\"'"));
        cluster.ok(&format!("run {parent} -- touch other"));
        cluster.ok(&format!("merge {child} --into {parent}"));
        let seen = cluster.ok(&format!("run {parent} -- sh -c 'pwd -P; echo $PWD; cat file'"));
        assert_eq!(seen, format!("{at}\n{at}\nedited"));
    }
    assert_eq!(cluster.sh("cat project/file"), "original");
    if is_root() {
        cluster.sh(&format!("rmdir '/{name}/a b' /{name} /usr/{name}"));
    }
    assert!(["/", "/usr", "/tmp"].iter().all(|dir| !Path::new(dir).join(&name).exists()));
    cluster.refused("import project --at relative", "invalid");
    cluster.ok("import project --key once");
    cluster.refused("import project --key once --at /elsewhere", "key_reused");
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
    // A shared directory that the user can write to stays the real one, with all that is mounted below.
    cluster.sh("chmod 777 .");
    let [own, other] = [(); 2].map(|()| cluster.resume(&cluster.session(""), owner));
    let device = cluster.within(&other, "findmnt -nro MAJ:MIN .");
    let is_mounted = format!("grep -q \" {device} \" /proc/self/mountinfo");
    let wait = format!("{is_mounted} && touch covered; while {is_mounted}; do sleep 0.05; done");
    let path = own.path.display();
    let script = format!("{user} enter {path} --share ~ -- timeout 120 sh -c '{wait}'");
    std::thread::scope(|scope| {
        scope.spawn(|| cluster.sh(&script));
        eventually("it is covered", || own.path.join("covered").metadata().ok());
        cluster.pause(&other);
    });
}

#[test]
fn a_lease_under_dev_shm_costs_no_sandbox_its_terminals() {
    let cluster = Cluster::with(SMALL);
    let (user, owner) = ordinary_user(&cluster);
    let own = cluster.resume(&cluster.session(""), owner).path;
    let script = format!(
        r#"export FORKLOG_CLUSTER=$(mktemp -dp /dev/shm); chmod 755 $FORKLOG_CLUSTER
        trap 'forklog cluster down --purge >&2; rm -df $FORKLOG_CLUSTER' EXIT
        forklog cluster up {SMALL} --allow-unheard-syncfs >&2; mkdir other
        forklog resume $(forklog create $(forklog import other)) | grep -c /dev/shm/
        {user} enter {} -- sh -c 'ls -A /dev/shm; exec 3<> /dev/ptmx; echo opened'"#,
        own.display()
    );
    assert_eq!(cluster.sh(&script), "1\nopened");
}

#[test]
fn commands_nest_in_place_and_set_id_programs_work_for_root() {
    let cluster = Cluster::with(SMALL);
    let (outer, inner) =
        (cluster.session("echo outer > file"), cluster.session("echo inner > file"));
    let nested = format!("forklog run {inner} -- sh -c \"cat /workspace/file; ls\"; cat file");
    assert_eq!(
        cluster.ok(&format!("run {outer} --in-place -- sh -c '{nested}'")),
        "inner\nfile\nouter"
    );

    if is_root() {
        cluster.sh("cp /usr/bin/id .; chmod u+s id");
        assert_eq!(cluster.ok(&format!("run {outer} --user nobody -- ~/id -u")), "0");
    }
}

#[test]
fn root_keeps_its_rights_over_mounts_files_and_ports() {
    let cluster = Cluster::with(SMALL);
    let path = cluster.resume(&cluster.session(""), "").path;
    let enter = |script| format!("enter {} -- sh -ec '{script}'", path.display());
    let mount = enter("mkdir in; mount -t tmpfs in in; touch in/file");
    if !is_root() {
        return assert_ne!(cluster.forklog(&mount).code, 0);
    }
    cluster.ok(&mount);
    let nested = "unshare -m sh -c \"mount -t tmpfs in in; touch in/nested; ls in\"; ls in";
    assert_eq!(cluster.ok(&enter(nested)), "nested\nfile");
    assert_eq!(path.join("in").read_dir().unwrap().count(), 0);

    let give = "touch given; chown 70000:5 given; chmod 0 given; cat given; stat -c %u:%g given";
    assert_eq!(cluster.ok(&enter(give)), "70000:5");
    cluster.ok(&enter("python3 -c \"import socket; socket.create_server((str(), 80))\""));
}

#[test]
fn no_mount_uncovers_a_secret() {
    let cluster = Cluster::with(SMALL);
    cluster.sh("forklog token > given");
    let attempts = r#"
        look() { cat "$1/given"; ls -A "$1/cluster"; }
        mkdir -p /tmp/bind /tmp/rbind /tmp/moved /tmp/overlay /tmp/empty
        umount ~/cluster ~/given; umount -l ~/cluster ~/given; mount --move ~/cluster /tmp/moved
        look ~
        mount --bind ~ /tmp/bind; look /tmp/bind
        mount -t overlay -o "lowerdir=$HOME:/tmp/empty" none /tmp/overlay; look /tmp/overlay
        mount --rbind ~ /tmp/rbind; umount /tmp/rbind/cluster; look /tmp/rbind
        (cd /tmp/rbind; umount -l /tmp/rbind; look .)
        for held in /proc/1/fd/* /proc/$PPID/fd/*; do ls "$held/"; done
        echo tried"#;
    std::fs::write(cluster.home().join("attempts"), attempts).unwrap();
    for (forklog, owner) in both_users(&cluster) {
        let path = cluster.resume(&cluster.session(""), owner).path;
        for shell in ["sh", "unshare -Urm sh"] {
            let enter = format!("{forklog} enter {} -- {shell} ~/attempts", path.display());
            let seen = cluster.try_sh(&format!("FORKLOG_TOKEN_FILE=~/given {enter}"));
            assert_eq!(seen.stdout, "tried\n", "{seen}");
        }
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
    assert_eq!(cluster.ok(&format!("enter {path} --in-place -- forklog enter . -- ls")), "dir");

    let spec = cluster.json(&format!("enter {} --spec", mount.lease));
    assert_eq!(spec["cwd"], "/workspace");
    let options = ["bind", "shared", "nosuid", "nodev"];
    let bind = json!({ "destination": "/workspace", "type": "bind", "source": mount.path, "options": options });
    assert_eq!(spec["mounts"], json!([bind]));
    let inside = cluster.ok(&format!("enter {path} -- env"));
    for variable in spec["env"].as_array().unwrap() {
        assert!(inside.lines().any(|line| line == variable), "{variable}");
    }

    cluster.refused(&format!("enter {} -- true", mount.session), "invalid");
    cluster.pause(&mount);
    cluster.refused(&format!("enter {} -- true", mount.lease), "not_found");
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
    for words in ["mount namespace", "--in-place"] {
        assert!(output.stderr.contains(words), "{output}");
    }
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
}

#[test]
fn no_token_or_key_can_be_read_from_a_file_or_a_process() {
    let cluster = Cluster::with(SMALL);
    cluster.sh("forklog token > given");
    for (forklog, owner) in both_users(&cluster) {
        let path = cluster.resume(&cluster.session(""), owner).path;
        // The host names the cluster's directory, whether or not the caller knows of it.
        let caller =
            "FORKLOG_CLUSTER=/nowhere FORKLOG_TOKEN=$(cat given) FORKLOG_TOKEN_FILE=~/given";
        let look = "umount ~/cluster; cat ~/given; ls -A ~/cluster; pgrep -fc \"forklog [h]ost\"
            cat /proc/[0-9]*/environ | grep -ac FORKLOG_[T]OKEN; ls /proc/1/root/ /proc/$PPID/root/";
        let seen = cluster
            .try_sh(&format!("{caller} {forklog} enter {} -- sh -c '{look}'", path.display()));
        assert_eq!(seen.stdout, "0\n0\n", "{seen}");
    }
}
