//! Commits, branches and checkouts after a merge.

use crate::common::Cluster;
use crate::{C_PROJECT, CODE, MAKE, conflict, pair, work_on_code};

#[test]
fn forks_that_build_and_commit_all_merge() {
    let cluster = Cluster::start();
    let parent = cluster.session(C_PROJECT);
    let (forks, notes) = work_on_code(
        &cluster,
        &parent,
        &[
            "sed -i s/0/1/ a.c; sed -i 2s/$/!/ notes; git status; make -s; git commit -am one",
            "sed -i s/0/2/ b.c; sed -i 19s/$/!/ notes; git status; make -s; git commit -am two",
            "sed -i s/0/3/ value.h; git status; make -s",
            "git checkout -b topic; touch new; git add new; git commit -m three; git gc -q",
        ],
    );
    let saved = format!("save-ref: .git/refs/merged/{}/heads/main", forks[1]);
    for note in ["lines: notes", "keep-target: .git/refs/heads/main", &saved] {
        assert!(notes.lines().any(|line| line == note), "{note} is not in\n{notes}");
    }
    assert!(notes.contains("changes to a.o, app, b.o stay behind"), "{notes}");
    assert_eq!(cluster.edit(&parent, MAKE), "3 1 2");
    assert_eq!(cluster.edit(&parent, "git log --all --format=%s | sort"), "first\none\nthree\ntwo");
    assert_eq!(
        cluster.edit(&parent, "git log -1 --format=%s; git status --short; grep ! notes"),
        "one\n M b.c\n M notes\n M value.h\n?? new\n2!\n19!"
    );
    cluster.edit(&parent, &recipe(&forks[1]));
    assert_eq!(
        cluster.edit(&parent, "git log --format=%s | LC_ALL=C sort"),
        "Merge the winner\nfirst\none\ntwo"
    );
}

/// The commands that the manual gives for recording a merge in git.
fn recipe(source: &str) -> String {
    let manual = include_str!("../../../../docs/merging.md");
    let start = manual.find("$ winner=").unwrap();
    let lines = manual[start..].lines().map_while(|line| line.strip_prefix("$ "));
    Vec::from_iter(lines).join("\n").replace("s-0-1-2", source)
}

#[test]
fn the_recipe_records_a_merge_although_the_target_has_staged_something() {
    let cluster = Cluster::start();
    let parent = cluster.session(C_PROJECT);
    let target = "git commit --allow-empty -qm t; touch own.o; git add -f own.o";
    let (forks, _) = work_on_code(&cluster, &parent, &[target, "echo >> a.c; git commit -qam s"]);
    cluster.edit(&parent, &recipe(&forks[1]));
    let state = "git status -s; git diff --name-status @^; git log -1 --format=%s @^2";
    assert_eq!(cluster.edit(&parent, state), "M\ta.c\nA\town.o\ns");
}

#[test]
fn the_recipe_records_what_the_source_began_and_ceased_to_track() {
    let cluster = Cluster::start();
    let parent =
        cluster.session(&format!("{C_PROJECT}; touch old.o; git add -f old.o; git commit -qm old"));
    let source =
        "touch 'new one.o'; git add -f 'new one.o'; git rm -q --cached old.o; git commit -qm s";
    let (forks, _) = work_on_code(&cluster, &parent, &["git commit --allow-empty -qm t", source]);
    cluster.edit(&parent, &recipe(&forks[1]));
    assert_eq!(
        cluster.edit(&parent, "git status -s; git diff --no-renames --name-status @^"),
        "A\tnew one.o\nD\told.o"
    );
}

#[test]
fn the_index_follows_the_side_that_committed() {
    let cluster = Cluster::start();
    let parent = cluster.session(C_PROJECT);
    let look = "sed -i s/0/1/ a.c; touch *; git status; git gc -q";
    work_on_code(&cluster, &parent, &[look, "sed -i s/0/2/ b.c; git commit -am two", look]);
    assert_eq!(cluster.edit(&parent, "git log -1 --format=%s; git status --short"), "two\n M a.c");
}

#[test]
fn objects_that_one_side_pruned_come_back_for_the_other() {
    let cluster = Cluster::start();
    let parent = cluster.session(C_PROJECT);
    cluster.edit(
        &parent,
        "git checkout -qb old; git commit --allow-empty -m old; git checkout -q main",
    );
    let prune = "git branch -D old; git reflog expire --expire=now --all; git gc -q --prune=now";
    let build_on_it = "git checkout -q --detach old; git commit --allow-empty -m new";
    for scripts in [[prune, build_on_it], [build_on_it, prune]] {
        let target = cluster.fork(&parent, 1).remove(0);
        work_on_code(&cluster, &target, &scripts);
        assert_eq!(
            cluster.edit(&target, "git log --format=%s; git branch -l old"),
            "new\nold\nfirst"
        );
    }
}

#[test]
fn branches_and_whole_repositories_can_be_deleted() {
    let cluster = Cluster::start();
    let parent = cluster.session(C_PROJECT);
    cluster.edit(&parent, "git branch topic/old; git clone -q . vendored; git clone -q . other");
    let scripts =
        ["git branch topic/new; rm -rf other", "git branch -D topic/old; rm -rf vendored"];
    work_on_code(&cluster, &parent, &scripts);
    let left = cluster.edit(&parent, "git branch; find . -name .git");
    assert_eq!(left, "* main\n  topic/new\n./.git");
}

#[test]
fn the_index_describes_the_commit_that_is_checked_out() {
    let cluster = Cluster::start();
    let parent = cluster.session(C_PROJECT);
    cluster.edit(&parent, "git branch dev");
    let commit = "git checkout -q dev; touch new; git add new; git commit -m new";
    let (edit, leave) =
        ("git checkout -q dev; echo 21 >> notes", format!("{commit}; git checkout -q main"));
    for (scripts, status) in [
        ([edit, commit], "## dev\n M notes"),
        ([commit, edit], "## dev\n M notes"),
        ([&leave, edit], "## main\n M notes"),
        ([edit, &leave], "## dev\n M notes"),
    ] {
        let target = cluster.fork(&parent, 1).remove(0);
        work_on_code(&cluster, &target, &scripts);
        assert_eq!(cluster.edit(&target, "git status -sb"), status, "{scripts:?}");
        assert_eq!(cluster.edit(&target, "git log --all --format=%s | sort"), "first\nnew");
    }
}

#[test]
fn a_command_that_stopped_halfway_is_neither_dropped_nor_given_other_commits() {
    let cluster = Cluster::start();
    let parent = cluster.session(C_PROJECT);
    cluster.edit(
        &parent,
        "git checkout -qb dev; touch new; git add new; git commit -m dev; git checkout -q main",
    );
    let merging = "git merge --no-ff --no-commit dev";
    let rebasing = "GIT_SEQUENCE_EDITOR='echo break >' git rebase -i dev";
    let (look, commit) = ("touch *.c; git status", "git commit --allow-empty -m mine");
    for (stopped, abort) in [(merging, "git merge --abort"), (rebasing, "git rebase --abort")] {
        for (source, target) in [(stopped, look), (stopped, commit), (commit, stopped)] {
            assert_eq!(pair(&cluster, &parent, source, target, CODE), conflict(".git/HEAD"));
        }
        let merged = pair(&cluster, &parent, look, stopped, CODE).unwrap();
        assert_eq!(cluster.edit(&merged, &format!("{abort}; git status -sb")), "## main");
    }
}

#[test]
fn packed_refs_can_be_deleted_and_block_names_below_them() {
    let cluster = Cluster::start();
    let parent = cluster.session(C_PROJECT);
    cluster.edit(&parent, "git branch old; git tag -am one v1; git tag -am two v2; git gc -q");
    let source =
        "git branch -D old; git branch old/new; git tag -d v1; git branch x/y; git branch z";
    let (forks, _) =
        work_on_code(&cluster, &parent, &["git branch x; git branch z/y; git gc -q", source]);
    let refs = cluster.edit(&parent, "git gc -q; git show-ref -d | cut -d/ -f2- | paste -sd' '");
    let saved = format!("merged/{0}/heads/x/y merged/{0}/heads/z", forks[1]);
    assert_eq!(
        refs,
        format!("heads/main heads/old/new heads/x heads/z/y {saved} tags/v2 tags/v2^{{}}")
    );
}

#[test]
fn stashes_merge_into_one_list() {
    let cluster = Cluster::start();
    let parent = cluster.session(C_PROJECT);
    let stash = |name: &str| format!("echo {name} >> notes; git stash -qm {name}");
    cluster.edit(&parent, &format!("{}; {}", stash("kept"), stash("dropped")));
    let source = format!("git stash drop; {}; {}; git gc -q", stash("one"), stash("two"));
    work_on_code(&cluster, &parent, &[&stash("mine"), &source]);
    let list = "git gc -q --prune=now; git stash list --format=%s | cut -d' ' -f3 | xargs";
    assert_eq!(cluster.edit(&parent, list), "two one mine kept");
    assert_eq!(cluster.edit(&parent, "git stash pop -q; tail -1 notes"), "two");
}

#[test]
fn a_commit_that_was_saved_once_is_not_lost_to_the_next() {
    let cluster = Cluster::start();
    let parent = cluster.session(C_PROJECT);
    let commit = |name: &str| format!("git commit --allow-empty -m {name}");
    let (forks, _) = work_on_code(&cluster, &parent, &[&commit("one"), &commit("two")]);
    cluster.ok(&format!("merge {parent} --into {} --preset code", forks[1]));
    cluster.edit(&forks[1], &commit("three"));
    cluster.edit(&parent, &commit("four"));
    cluster.ok(&format!("merge {} --into {parent} --preset code", forks[1]));
    assert_eq!(
        cluster.edit(&parent, "git log --all --format=%s | sort"),
        "first\nfour\none\nthree\ntwo"
    );
}

#[test]
fn no_commit_is_left_without_a_name() {
    let cluster = Cluster::start();
    let parent = cluster.session(&format!(
        "{C_PROJECT}; git checkout -qb a; git commit --allow-empty -m shared
        git branch b; git checkout -q main"
    ));
    let commit = |name: &str| format!("git commit --allow-empty -m {name}");
    let detached = |name| format!("git checkout -q --detach; {}", commit(name));
    for (source, target, flags, expected) in [
        ("git branch -D a", "git branch -D b", CODE, "first shared"),
        (&detached("s"), &detached("t"), CODE, "first s shared t"),
        (&commit("s"), &commit("t"), "--preset code --take-source '*'", "first s shared t"),
    ] {
        let merged = pair(&cluster, &parent, source, target, flags).unwrap();
        let log = "git status -s; git log --all --format=%s | sort | xargs";
        assert_eq!(cluster.edit(&merged, log), expected);
    }
}

#[test]
fn each_linked_work_tree_has_a_checkout_of_its_own() {
    let cluster = Cluster::start();
    // The way back to the repository is relative, since each mount has a path of its own.
    let add = |name: &str, branch: &str| {
        format!(
            "git worktree add -q {name} {branch}
            echo gitdir: ../.git/worktrees/{name} > {name}/.git"
        )
    };
    let parent = cluster.session(C_PROJECT);
    cluster.edit(&parent, "echo 'w*' > .git/info/exclude; git branch task; git branch idle");
    cluster.edit(&parent, &add("w", "task"));
    let commit = |dir: &str| format!("cd {dir}; touch new; git add new; git commit -qm new");
    let look = "touch -d yesterday w/*.c; git -C w status";
    let target = format!("{look}; git commit --allow-empty -m main");
    let merged = pair(&cluster, &parent, &commit("w"), &target, CODE).unwrap();
    let state = "for it in . w; do git -C $it status -sb; git -C $it log -1 --format=%s; done";
    assert_eq!(cluster.edit(&merged, state), "## main\nmain\n## task\nnew");

    let moved = format!("git checkout -q idle; {}; git checkout -q main", commit("."));
    for target in [&moved, "git checkout -q idle"] {
        let torn = pair(&cluster, &parent, &add("w2", "idle"), target, CODE);
        assert_eq!(torn, conflict(".git/worktrees/w2/HEAD"));
    }
    let removed = pair(&cluster, &parent, "rm -r w .git/worktrees", look, CODE);
    assert_eq!(removed, Err("edit/delete: .git/worktrees/w/index".to_owned()));
}
