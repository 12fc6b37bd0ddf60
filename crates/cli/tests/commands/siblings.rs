//! Siblings share a path, so they must share no daemon and no cache.

use crate::common::Cluster;
use crate::{SMALL, both_users, is_root};

/// `make` stands for any tool that keys its cache by path and time, which siblings have in common.
const START: &str = r#"
    busybox httpd -p 127.0.0.1:8000 -h /workspace
    tmux -f /dev/null new -d -s main "sleep 600"
    printf "$HOME/.cache/built: name\n\tcp name \$@\n" | make -sf -
    for dir in /tmp /var/tmp /dev/shm; do cat name >> $dir/names; done
    ipcmk -Q"#;
const LOOK: &str = r#"
    busybox wget -qO- 127.0.0.1:8000/name
    tmux new -d -s look "cat name > /tmp/seen; tmux wait-for -S seen"; tmux wait-for seen
    cat /tmp/seen ~/.cache/built /tmp/names /var/tmp/names /dev/shm/names
    pgrep -c busybox; ipcs -q | grep -c ^0x"#;

#[test]
fn sixteen_siblings_each_see_only_their_own_server_session_and_cache() {
    let cluster = Cluster::with("--servers 1 --hosts 1");
    for (forklog, owner) in both_users(&cluster) {
        let parent = cluster.session("");
        let forks = cluster.ok(&format!("fork {parent} -n 16 --resume {owner}"));
        let enter = |path: &str, script: &str| {
            // A caller's variables must not lead the siblings back to one directory.
            let shared = "TMPDIR=~ TMUX_TMPDIR=~ XDG_CACHE_HOME=~ XDG_RUNTIME_DIR=~ SHELL=/bin/sh";
            cluster.sh(&format!("{shared} {forklog} enter {path} -- sh -ec '{script}'"))
        };
        let all_started = std::sync::Barrier::new(16);
        std::thread::scope(|scope| {
            for fork in forks.lines() {
                let (name, path) =
                    (fork.split(' ').next().unwrap(), fork.split(' ').nth(2).unwrap());
                let (enter, all_started) = (&enter, &all_started);
                scope.spawn(move || {
                    let start = format!("echo {name} > name; touch -d 2020-01-01 name; {START}");
                    let started = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| {
                        enter(path, &start)
                    }));
                    all_started.wait();
                    started.unwrap();
                    assert_eq!(enter(path, LOOK), format!("{name}\n").repeat(6) + "1\n1");
                });
            }
        });
    }
    assert_eq!(cluster.sh("ls -A .cache"), "");
}

#[test]
fn first_commands_that_race_get_one_sandbox() {
    let cluster = Cluster::with(SMALL);
    let mount = cluster.resume(&cluster.session(""), "");
    let enter = format!("forklog enter {} --", mount.lease);
    cluster.sh(&format!("seq 16 | xargs -P16 -I% {enter} touch /tmp/%"));
    assert_eq!(cluster.sh(&format!("{enter} ls /tmp | grep -c '^[0-9]*$'")), "16");
}

#[test]
fn the_first_command_fixes_what_is_shared() {
    let cluster = Cluster::with(SMALL);
    let outside = tempfile::tempdir_in("/tmp").unwrap();
    let dir = outside.path().display();
    cluster.sh(&format!("chmod 777 {dir}; cd {dir}; echo file > file; mkdir -m 777 dir other"));
    for (forklog, owner) in both_users(&cluster) {
        cluster.sh("mkdir -pm 777 .cache/models; echo model > .cache/models/a; touch .cache/b");
        let mount = cluster.resume(&cluster.session(""), owner);
        let enter = format!("{forklog} enter {}", mount.path.display());
        let shares = format!("--share {dir}/file --share {dir}/dir --share .cache/models");
        cluster.sh(&format!("rm -f {dir}/dir/new; {enter} {shares} -- touch {dir}/dir/new"));
        assert!(outside.path().join("dir/new").exists());
        let look = format!("sh -c 'ls {dir}; cat {dir}/file ~/.cache/*/a; ls ~/.cache'");
        assert_eq!(cluster.sh(&format!("{enter} -- {look}")), "dir\nfile\nfile\nmodel\nmodels");
        for more in [&format!("--share {dir}/other"), "--share-net", "--share absent"] {
            assert_eq!(cluster.try_sh(&format!("{enter} {more} -- true")).code, 2, "{more}");
        }
    }
    let session = cluster.session("");
    cluster.refused(&format!("run {session} --share cluster/token -- true"), "invalid");
}

#[test]
fn a_command_takes_a_directory_a_user_and_variables() {
    let cluster = Cluster::with(SMALL);
    let mount = cluster.resume(&cluster.session("mkdir dir"), "");
    let enter = format!("enter {}", mount.lease);
    let look = "sh -c 'echo $PWD $(pwd) $AWS_A$AWS_B $TMPDIR $C'";
    let flags = "--cwd dir --env AWS_A --env TMPDIR --env C=a=b --env UNSET";
    let seen = cluster.sh(&format!("AWS_A=a AWS_B=b TMPDIR=/t forklog {enter} {flags} -- {look}"));
    assert_eq!(seen, "/workspace/dir /workspace/dir a /t a=b");
    for bad in [
        "--cwd absent",
        "--user no-such-user",
        "--user 0:no-such-group",
        "--env =a",
        "--outcome-fd 99",
    ] {
        cluster.refused(&format!("{enter} {bad} -- true"), "invalid");
    }

    // A later command's home gets a cache of its own too.
    cluster.sh("mkdir other");
    let other =
        format!("{enter} --env HOME=$PWD/other -- sh -c 'echo a >> ~/.cache/a; cat ~/.cache/a'");
    assert_eq!([cluster.ok(&other), cluster.ok(&other)], ["a", "a\na"]);
    assert_eq!(cluster.sh("ls -A other"), "");

    let as_nobody = format!("{enter} --user nobody:12 -- sh -c 'echo $USER $(id -u) $(id -G)'");
    match is_root() {
        true => assert_eq!(cluster.ok(&as_nobody), "nobody 65534 12"),
        false => _ = cluster.refused(&as_nobody.replace(" -- ", " --json -- "), "invalid"),
    }
}
