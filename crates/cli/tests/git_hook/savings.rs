//! What the hook spares git, by git's own trace.

use crate::{FILES, Repository};

const NOTHING: &str = "0 files, 0 directories";

#[test]
fn the_first_status_after_an_import_looks_at_nothing() {
    let mut repository = Repository::new();
    let many =
        "mkdir -p wide/{1..20}; for d in wide/*; do echo >$d/f; done; echo x >wide/.gitignore";
    for (start, flags) in [
        ("git init -q", ""),
        ("git init -q --template=", "--at '/srv/my repo'"),
        ("git init -q --object-format=sha256", ""),
        ("git init -q; git config index.version 4; git config index.threads 4", ""),
        ("git init -q; git config include.path more", ""),
        ("git init -q; echo '* text=auto' >.gitattributes", ""),
    ] {
        repository.import(&format!("{start}; {many}; {FILES}"), flags);
        assert_eq!(repository.in_fork("looks; cd d/e; looks"), [NOTHING; 2].join("|"), "{start}");
    }
    repository.import(&format!("git init -q; {FILES}; mkdir in; cd in; git init -q; {FILES}"), "");
    assert_eq!(repository.in_fork("cd in; looks"), NOTHING);
}

#[test]
fn a_fork_looks_at_what_its_parent_changed_and_saves_nothing() {
    let repository = Repository::new();
    let cluster = &repository.cluster;
    for change in [
        "git status; echo x >>d/f; touch x/new",
        // Git would write its index again to note that these are clean, and after so many paths.
        "echo x | tee {1..150}; git add .; git commit -qm more",
        "echo x | tee -a {1..150}",
    ] {
        repository.run(&repository.session, change);
        let mount = cluster.resume(&repository.fork(), "");
        let before = cluster.sync(&mount);
        let enter = format!("forklog enter {} --", mount.lease);
        let seen = repository.output(&enter, "git diff --stat HEAD >/dev/null; looks");
        assert!(seen.ends_with(" 3 directories"), "{seen} after {change}");
        assert_eq!(cluster.sync(&mount), before, "after {change}");
    }
}

#[test]
fn a_fork_still_refreshes_what_its_parent_only_touched() {
    let repository = Repository::new();
    repository.run(&repository.session, "touch -d 2022-01-01 f");
    assert_eq!(
        repository.in_fork("git diff-files --name-only; git status -s; git diff-files"),
        "f"
    );
}

#[test]
fn new_ignore_rules_cost_one_listing_of_every_directory() {
    let script = "echo '*.a' >>.gitignore; looks; looks";
    assert_eq!(Repository::new().in_fork(script), "1 files, 4 directories|1 files, 1 directories");
}

#[test]
fn the_hook_lasts_through_a_commit_and_comes_back_after_plain_git() {
    let repository = Repository::new();
    let edit = "echo x >>f; touch -d 2022-01-01 f";
    let seen = repository.in_fork(&format!("{edit}; git commit -qam more; looks"));
    assert_eq!(seen, "0 files, 1 directories");
    let script = format!("{edit}; FORKLOG_NO_GIT_HOOK=1 git add f; git status >/dev/null; looks");
    assert_eq!(repository.in_fork(&script), NOTHING);
}

#[test]
fn the_hook_answers_in_a_container_and_in_place_unless_it_is_turned_off() {
    let repository = Repository::new();
    let mount = repository.cluster.resume(&repository.fork(), "");
    let container = format!(
        "bwrap --unshare-all --ro-bind /usr /usr --ro-bind /etc /etc --symlink usr/bin /bin \
        --symlink usr/lib /lib --symlink usr/lib64 /lib64 --dev /dev --proc /proc \
        --bind {} /workspace --chdir /workspace",
        mount.path.display()
    );
    assert_eq!(repository.output(&container, "looks"), NOTHING);
    let in_place = format!("{} --in-place", repository.fork());
    // Git keeps its cache for another path only once the mount has changed.
    let script = "git status >/dev/null; echo >.git/changed; git status >/dev/null; looks";
    assert_eq!(repository.run(&in_place, script), NOTHING);
    let off = format!("{} --no-git-hook", repository.fork());
    assert_eq!(repository.run(&off, "looks"), "7 files, all directories");
}

/// The hook's `cat` is replaced by a script that upgrades the host before it asks its question, and
/// again before it reads the answer.
#[test]
fn a_git_keeps_the_hook_through_upgrades_of_its_host() {
    let mut repository = Repository::new();
    repository.import(&format!("git init -q; {FILES}"), "--at ~/repo");
    let mount = repository.cluster.resume(&repository.fork(), "");
    // Git works at the fixed path, since anywhere else it lists the directories.
    let script = r##"upgrade="(cd /; $(command -v forklog) cluster restart host-0 --keep-mounts >/dev/null)"
        echo "#!/bin/sh
            $upgrade && exec 3<\"\$1\" && $upgrade && echo >~/upgraded && exec dd <&3" >~/cat
        chmod +x ~/cat; export -f looks
        unshare -m bash -ec 'mount --bind ~/cat /bin/cat; mount --bind . ~/repo; cd ~/repo; looks'
        test -e ~/upgraded"##;
    assert_eq!(repository.output(&format!("cd {};", mount.path.display()), script), NOTHING);
    assert_eq!(repository.cluster.sync(&mount), 0, "a git that only looked saved something");
}

#[test]
fn only_a_status_with_the_hook_is_told_to_start_no_threads() {
    let script = "told() { GIT_TRACE2_CONFIG_PARAMS=core.preloadindex GIT_TRACE2=/dev/fd/3 \\
            git $1 3>&1 >/dev/null | grep -c preloadindex=false || true; }
        told status; echo x >>f; told status; told diff; FORKLOG_NO_GIT_HOOK=1 told status";
    assert_eq!(Repository::new().in_fork(script), "1|1|0|0");
}

/// A program spins for each core, so the machine is full whatever else it runs.
#[test]
fn a_search_on_a_full_machine_has_one_thread_and_finds_the_same() {
    let script = "echo d/e/f >>g; for n in $(seq $(nproc)); do
            timeout 60 sh -c 'echo; exec >&-; while :; do :; done' &
        done > >(head -n $(nproc) >/dev/null; echo >/tmp/spinning)
        until [ -e /tmp/spinning ]; do sleep 0.01; done
        GIT_TRACE2_CONFIG_PARAMS=grep.threads GIT_TRACE2=/tmp/trace git grep d/e/f
        git config grep.threads || grep -o 'grep.threads=.*' /tmp/trace | uniq; kill $(jobs -p)";
    assert_eq!(Repository::new().in_fork(script), "d/e/f:d/e/f|g:d/e/f|grep.threads=1");
}
