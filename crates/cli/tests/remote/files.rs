//! `put` and `get`, which need no runtime.

use crate::common::Cluster;

const LISTING: &str = "find . -mindepth 1 -printf '%p %y %m %l\\n' | sort
    find . -type f -print0 | sort -z | xargs -0r cksum";

#[test]
fn a_directory_arrives_whole_and_a_file_comes_back() {
    let cluster = Cluster::with("--servers 1 --hosts 1");
    let mount =
        cluster.resume(&cluster.session("mkdir top; seq 999 > top/script"), "--owner 1000:100");
    cluster.sh(
        r"mkdir -p tree/empty tree/closed tree/many; cd tree; (cd many; seq 1500 | xargs touch)
        head -c 3M /dev/urandom > large; head -c 512K large > exact; echo a > script; chmod 755 script
        ln -s /etc/passwd link; echo b > closed/$'\xff\n'; chmod 500 closed",
    );
    let lease = &mount.lease;
    cluster.ok(&format!("put {lease} tree /workspace/top"));
    let arrived = cluster.within(&mount, &format!("cd top; {LISTING}"));
    assert_eq!(arrived, cluster.sh(&format!("cd tree; {LISTING}")));
    cluster.ok(&format!("put {lease} tree/script new/parents/file --owner 7:8"));
    let owners = "find top -printf '%U:%G\\n' | sort -u; stat -c %u:%g new new/parents/file";
    assert_eq!(cluster.within(&mount, owners), "1000:100\n7:8\n7:8");
    cluster.sh(&format!("forklog get {lease} top/large back; cmp back tree/large"));

    // A repeat must not undo what came after the first.
    let put = format!("put {lease} tree/script once --key k");
    cluster.ok(&put);
    cluster.within(&mount, "echo later > once");
    cluster.ok(&put);
    assert_eq!(cluster.within(&mount, "cat once"), "later");
    cluster.refused(&format!("put {lease} tree/exact once --key k"), "key_reused");
    cluster.pause(&mount);
    cluster.refused(&put, "fenced");
}

#[test]
fn no_link_leads_out_of_the_workspace() {
    let cluster = Cluster::with("--servers 1 --hosts 1");
    let mount = cluster.resume(&cluster.session(""), "");
    cluster.sh("mkdir outside; echo secret > outside/file; echo new > new");
    let links = "ln -s ~/outside/file file; ln -s ~/outside dir; ln -s ../../../../../../.. up
        mkdir real; ln -s /real rooted; ln -s /workspace/real inner; mkfifo fifo";
    cluster.within(&mount, links);
    let (lease, home) = (&mount.lease, cluster.home().display());
    let absolute = format!("{home}/outside/file");
    for path in ["dir/file", "dir/other", &absolute, "up/a", "../../b", "rooted/c"] {
        cluster.refused(&format!("put {lease} new {path}"), "invalid");
        cluster.refused(&format!("get {lease} {path} got"), "invalid");
    }
    for path in ["file", "fifo"] {
        cluster.refused(&format!("get {lease} {path} got"), "invalid");
    }
    for path in ["file", "fifo", "up/workspace/a", "inner/c"] {
        cluster.ok(&format!("put {lease} new {path}"));
    }
    assert_eq!(cluster.within(&mount, "cat file fifo a real/c"), "new\nnew\nnew\nnew");
    assert_eq!(cluster.sh("cat outside/*; ls got 2>/dev/null || true"), "secret");
}

#[test]
fn put_leaves_what_tar_would() {
    let cluster = Cluster::with("--servers 1 --hosts 1");
    let before = "mkdir -p top/{empty,kept} src; echo program >src/main; cd top; echo old >plain
        ln -s plain soft; ln ../src/main hard; ln -s nowhere dangling; ln -s ../src linked; mkfifo fifo
        touch was-file kept/other now-link";
    let mount = cluster.resume(&cluster.session(""), "");
    cluster.within(&mount, before);
    cluster.sh(&format!(
        "mkdir -p tree/{{linked,was-file,kept}} plain; cd tree; ln -s plain now-link
        for name in plain soft hard dangling fifo empty linked/main was-file/f kept/f; do
            echo $name >$name
        done; seq 300000 >>hard
        cd ../plain; {before}; tar -C ~/tree -c . | tar -xp"
    ));
    cluster.ok(&format!("put {} tree top", mount.lease));
    assert_eq!(cluster.within(&mount, LISTING), cluster.sh(&format!("cd plain; {LISTING}")));

    cluster.refused(&format!("put {} tree/plain top/kept", mount.lease), "invalid");
    cluster.within(&mount, "ln -s src followed; ln -s src replaced");
    cluster.ok(&format!("put {} tree/kept followed/", mount.lease));
    cluster.ok(&format!("put {} tree/linked replaced", mount.lease));
    let seen = cluster.within(&mount, "cat src/f src/main replaced/main; readlink followed");
    assert_eq!(seen, "kept/f\nprogram\nlinked/main\nsrc");
}

#[test]
fn get_gives_one_version_of_a_file_that_keeps_changing() {
    let cluster = Cluster::with("--servers 1 --hosts 1");
    let mount = cluster.resume(&cluster.session(""), "");
    let (lease, path) = (&mount.lease, mount.path.display());
    cluster.sh(&format!(
        "head -c 4M /dev/zero >a; yes | head -c 3M >b || true; cp a {path}/result; cp a {path}/log
        while [ ! -e stop ]; do for v in a b; do
            cp $v {path}/new; mv {path}/new {path}/result; echo more >>{path}/log
        done; done & trap 'touch stop; wait' EXIT
        for try in {{1..10}}; do
            forklog get {lease} result got; cmp -s got a || cmp got b
            forklog get {lease} log got; cmp -n $(stat -c %s got) got {path}/log; cmp -n 4M got a
        done"
    ));
}

#[test]
fn a_get_that_fails_leaves_its_file_alone() {
    let cluster = Cluster::with("--servers 1 --hosts 1");
    let mount = cluster.resume(&cluster.session("truncate -s 8M file"), "");
    let (lease, path) = (&mount.lease, mount.path.display());
    let left = cluster.sh(&format!(
        "while [ ! -e stop ]; do echo $((++n)) 1<>{path}/file; done & trap 'touch stop; wait' EXIT
        for try in {{1..100}}; do echo kept >got; forklog get {lease} file got 2>why || break; done
        grep -q changed why; cat got"
    ));
    assert_eq!(left, "kept");
}

#[test]
fn a_get_that_fills_the_disk_leaves_the_old_file_and_no_other() {
    let cluster = Cluster::with("--servers 1 --hosts 1");
    let lease = cluster.resume(&cluster.session("head -c 3M /dev/urandom > large"), "").lease;
    let script = format!(
        "mount -t tmpfs -o size=1m disk disk; echo old > disk/file
        forklog get {lease} large disk/file || echo exit $?; ls -A disk; head -c 9 disk/file"
    );
    let left = cluster.sh(&format!("mkdir disk; unshare --mount sh -ec '{script}'"));
    assert_eq!(left, "exit 2\nfile\nold");
}

#[test]
fn get_follows_links_keeps_modes_and_writes_to_descriptors() {
    let cluster = Cluster::with("--servers 1 --hosts 1");
    let lease = cluster.resume(&cluster.session("echo new > file"), "").lease;
    let seen = cluster.sh(&format!(
        "umask 027; echo old > kept; chmod 664 kept; chown 7:8 kept; ln -s kept link; ln -s made loose
        for to in link loose /dev/stdout /dev/null; do forklog get {lease} file $to; done
        exec 3<> open; forklog get {lease} file /dev/fd/3; cat kept made - <&3
        stat -c '%F %a %u:%g' kept made link"
    ));
    let kinds = "regular file 664 7:8\nregular file 640 0:0\nsymbolic link 777 0:0";
    assert_eq!(seen, format!("new\nnew\nnew\nnew\n{kinds}"));
}

#[test]
fn put_keeps_a_sticky_bit_and_the_mode_of_a_top_directory_that_it_makes() {
    let cluster = Cluster::with("--servers 1 --hosts 1");
    let mount = cluster.resume(&cluster.session("mkdir -m 1777 there"), "");
    cluster.sh("mkdir tree; mkdir -m 1777 tree/scratch; chmod 500 tree");
    for to in ["new --key k", "new --key k", "there"] {
        cluster.ok(&format!("put {} tree {to}", mount.lease));
    }
    assert_eq!(cluster.within(&mount, "stat -c %a new new/scratch there"), "500\n1777\n1777");
}

#[test]
fn a_file_is_not_put_in_the_place_of_a_path_that_names_a_directory() {
    let cluster = Cluster::with("--servers 1 --hosts 1");
    let mount = cluster.resume(&cluster.session("mkdir empty"), "");
    cluster.sh("echo text > file");
    for to in ["empty/", "empty/.", "missing/"] {
        cluster.refused(&format!("put {} file {to}", mount.lease), "invalid");
    }
    assert_eq!(cluster.within(&mount, "find . -mindepth 1 -printf '%p %y'"), "./empty d");
}
