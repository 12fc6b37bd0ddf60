//! What the hook answers, and when it will not.

use std::fs;
use std::path::Path;

use crate::common::{Cluster, Mount};

const SMALL: &str = "--servers 1 --shards 1";

/// The new token, and the paths. The hook answers only a caller that is in the work tree.
fn ask(cluster: &Cluster, work_tree: impl AsRef<Path>, token: &str) -> (String, String) {
    let work_tree = work_tree.as_ref().display();
    let answer = cluster.sh(&format!("cd {work_tree}; cat .forklog-changes-2-{token}"));
    let (token, paths) = answer.split_once('\0').unwrap();
    (token.to_owned(), paths.replace('\0', " ").trim_end().to_owned())
}

/// A token that is not provisional.
fn prime(cluster: &Cluster, work_tree: impl AsRef<Path>) -> String {
    let (token, paths) = ask(cluster, &work_tree, "");
    assert_eq!(paths, "/");
    ask(cluster, &work_tree, &token).0
}

fn start(cluster: &Cluster, script: &str) -> (Mount, String) {
    let mount = cluster.resume(&cluster.session(script), "");
    let token = prime(cluster, &mount.path);
    (mount, token)
}

#[test]
fn every_touched_path_is_listed_and_no_other() {
    let cluster = Cluster::with(SMALL);
    let (mount, mut token) =
        start(&cluster, "mkdir -p d/e .git; touch d/e/f one other; ln one d/two");
    for (script, expected) in [
        ("cat one; ls -R; touch .git/index", ""),
        ("touch brief; rm brief", "brief"),
        ("echo > one", "d/two one"),
        ("mv d x; mv x d", "d d/- d/e d/e/- d/e/f d/two x x/e x/e/f x/two"),
        ("chmod 700 d/e", "d/e d/e/- d/e/f"),
        ("chmod 700 .", "/"),
        ("true", "- d/- d/e/-"),
        ("touch d/e/.git", "d/e d/e/- d/e/.git"),
        ("rm -r d", "d d/e d/e/.git d/e/f d/two one"),
    ] {
        cluster.within(&mount, script);
        let paths;
        (token, paths) = ask(&cluster, &mount.path, &token);
        assert_eq!(paths, expected, "{script}");
    }
    assert_eq!(cluster.within(&mount, "ls -A"), ".git\none\nother");
    let position = cluster.sync(&mount);
    assert_eq!(ask(&cluster, &mount.path, &token), (token, String::new()));
    assert_eq!(cluster.sync(&mount), position, "a question that finds nothing is no change");
}

#[test]
fn a_token_is_good_only_along_its_own_history_and_in_its_own_work_tree() {
    let cluster = Cluster::with(SMALL);
    let (parent, inherited) = start(&cluster, "mkdir repo");
    let paths = |mount: &Mount, token: &str| ask(&cluster, &mount.path, token).1;
    cluster.within(&parent, "touch same");
    let [child, sibling] =
        [(); 2].map(|()| cluster.resume(&cluster.fork(&parent.session, 1)[0], ""));
    let (later, _) = ask(&cluster, &sibling.path, &inherited);
    assert_eq!([paths(&child, &inherited), paths(&child, &later)], ["same", "/"]);
    assert_eq!(ask(&cluster, child.path.join("repo"), &inherited).1, "/");

    let inner = prime(&cluster, child.path.join("repo"));
    cluster.within(&child, "touch repo/file outside");
    assert_eq!(ask(&cluster, child.path.join("repo"), &inner).1, "file");
    cluster.within(&child, "rm repo/file; mv repo moved");
    assert_eq!(ask(&cluster, child.path.join("moved"), &inner).1, "/");

    // A token is lost with the writes before it.
    let saved = cluster.sync(&sibling);
    cluster.within(&sibling, "touch lost");
    let (lost, _) = ask(&cluster, &sibling.path, &later);
    let before = cluster.resume(&cluster.fork(&format!("{}@{saved}", sibling.session), 1)[0], "");
    assert_eq!([paths(&before, &later), paths(&before, &lost)], ["", "/"]);

    cluster.within(&parent, "touch own");
    cluster.pause(&parent);
    cluster.ok(&format!("merge {} --into {}", child.session, parent.session));
    assert_eq!(paths(&cluster.resume(&parent.session, ""), &inherited), "/");
    cluster.ok(&format!("export {} copy", child.session));
    let copy = cluster.resume(&cluster.ok("create $(forklog import copy)"), "");
    assert_eq!(paths(&copy, &inherited), "/");
}

#[test]
fn the_journal_is_bounded_and_recovers() {
    let cluster = Cluster::with(SMALL);
    let (mount, first) = start(&cluster, "");
    let fill = |batch: usize, files: usize| {
        for file in 0..files {
            fs::write(mount.path.join(format!("{batch}-{file:0200}")), "").unwrap();
        }
    };
    // A token that is kept up to date outlasts any amount of work, and an old one does not.
    let mut token = first.clone();
    for batch in 0..6 {
        fill(batch, 500);
        let paths;
        (token, paths) = ask(&cluster, &mount.path, &token);
        assert_eq!(paths.split(' ').count(), 500);
    }
    assert_eq!(ask(&cluster, &mount.path, &first).1, "/");
    fill(6, 3000);
    let (token, paths) = ask(&cluster, &mount.path, &token);
    assert_eq!(paths, "/");
    cluster.within(&mount, "touch after");
    assert_eq!(ask(&cluster, &mount.path, &token).1, "- after");
}

#[test]
fn an_untracked_file_is_found_after_a_command_that_heard_of_everything_and_listed_nothing() {
    let cluster = Cluster::with(SMALL);
    let session =
        cluster.session("git init -q; mkdir d; touch d/file; git add .; git commit -qm a");
    let script = "git status; git status; touch d/new; chmod g+w .; git commit --allow-empty -m b";
    cluster.ok(&format!("run {session} -- sh -c '{script}'"));
    assert_eq!(cluster.ok(&format!("run {session} -- git status -s")), "?? d/new");
}

#[test]
fn a_page_that_is_still_dirty_counts_as_touched() {
    let cluster = Cluster::with(SMALL);
    let (mount, token) = start(&cluster, "echo text > mapped");
    let program = format!(
        "import mmap, os
page = mmap.mmap(os.open('mapped', os.O_RDWR), 0)
page[0] = 0
print(open('.forklog-changes-2-{token}').read().split(chr(0))[1])"
    );
    assert_eq!(cluster.within(&mount, &format!("python3 -c \"{program}\"")), "mapped");
}

#[test]
fn a_repository_inside_the_work_tree_is_in_every_answer() {
    let cluster = Cluster::with(SMALL);
    let (mount, token) = start(&cluster, "mkdir -p d/e/.git");
    assert_eq!(ask(&cluster, &mount.path, &token).1, "d/e d/e/-");
}

#[test]
fn git_in_a_fork_looks_at_no_unchanged_file_and_other_repositories_are_left_alone() {
    let cluster = Cluster::with(SMALL);
    let repository = "git init -q; mkdir d; touch d/quiet edited; git add .; git commit -qm start";
    cluster.sh(&format!(
        "mkdir -p project outside; (cd project; {repository}); cd outside; {repository}"
    ));
    let parent = cluster.ok("create $(forklog import project --at '/a [b]*')");
    cluster.ok(&format!("run {parent} -- sh -c 'git status; git status; echo > edited'"));
    let traced = "strace -fo ~/calls -e trace=%file git status --porcelain";
    for (flag, looks) in [("", false), ("--no-git-hook", true)] {
        let child = &cluster.fork(&parent, 1)[0];
        assert_eq!(cluster.ok(&format!("run {child} {flag} -- {traced}")), " M edited");
        assert_eq!(cluster.sh("cat calls").contains("d/quiet"), looks, "{flag}");
    }
    let settings =
        "sh -c 'git config user.name; git -C ~/outside config core.fsmonitor; cat .git/config'";
    let own = "GIT_CONFIG_COUNT=1 GIT_CONFIG_KEY_0=user.name GIT_CONFIG_VALUE_0=Own";
    let seen = cluster.sh(&format!("{own} forklog run {parent} -- {settings}"));
    assert_eq!(seen, format!("Own\n{}", cluster.sh("cat project/.git/config")));
}

#[test]
fn a_sandbox_that_follows_the_spec_has_the_hook_unless_it_mounts_inside_the_work_tree() {
    let cluster = Cluster::with(SMALL);
    let repository = "git init -q; mkdir d; touch d/file; git add .; git commit -qm start";
    let mount = cluster.resume(&cluster.session(repository), "");
    let spec = cluster.json(&format!("enter {} --spec", mount.lease));
    let env = spec["env"].as_array().unwrap().iter().map(|it| format!("{it} ")).collect::<String>();
    let sandbox = |more: &str, script: &str| {
        let (bind, cwd) = (&spec["mounts"][0], &spec["cwd"]);
        let system = "--ro-bind /usr /usr --ro-bind /lib /lib --ro-bind-try /lib64 /lib64 \
            --ro-bind /bin /bin --dev /dev --unshare-pid";
        let bind = format!("--bind {} {} --chdir {cwd}", bind["source"], bind["destination"]);
        cluster.sh(&format!("bwrap {system} {bind} {more} env -i {env} sh -c '{script}'"))
    };
    let primed = "git status -s; git status -s; git ls-files -f";
    assert_eq!(sandbox("", primed), "h d/file");
    assert_eq!(sandbox("--tmpfs /workspace/d", "git status -s"), " D d/file");
    assert_eq!(sandbox("", primed), "h d/file");
}
