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
        mkdir real; ln -s /real inner; mkfifo fifo";
    cluster.within(&mount, links);
    let (lease, home) = (&mount.lease, cluster.home().display());
    for path in ["file", "dir/file", "dir/other", &format!("{home}/outside/file"), "fifo"] {
        for line in [format!("put {lease} new {path}"), format!("get {lease} {path} got")] {
            assert!(matches!(cluster.forklog(&line).code, 2 | 3), "{line}");
        }
    }
    for path in ["up/a", "../../b", "inner/c"] {
        cluster.ok(&format!("put {lease} new {path}"));
    }
    assert_eq!(cluster.within(&mount, "cat a b real/c"), "new\nnew\nnew");
    assert_eq!(cluster.sh("cat outside/*; ls got 2>/dev/null || true"), "secret");
}
