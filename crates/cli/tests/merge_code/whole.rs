//! The preset gives a whole repository in which no commit has lost its name, or a conflict.

use crate::common::Cluster;
use crate::{CODE, conflict, pair};

const PROJECT: &str = "git init -q; echo 0 | tee a > b; git add .; git commit -qm first";
/// Ends with an error unless every object that is needed is there. It prints each commit that has a name.
const LOG: &str = "git fsck --no-dangling >&2; git log --all --format=%s | LC_ALL=C sort | xargs";

fn commit(name: &str) -> String {
    format!("git commit -q --allow-empty -am {name}")
}

/// Merges in both directions, and gives what `look` prints each time.
fn both_ways(cluster: &Cluster, parent: &str, sides: [&str; 2], look: &str) -> [String; 2] {
    [(sides[0], sides[1]), (sides[1], sides[0])].map(|(source, target)| {
        cluster.edit(&pair(cluster, parent, source, target, CODE).unwrap(), look)
    })
}

#[test]
fn objects_come_back_into_directories_that_the_target_made_again() {
    let cluster = Cluster::start();
    let stage = |dir: &str| {
        format!("mkdir {dir}; for it in $(seq 60); do echo {dir} $it > {dir}/$it; done; git add .")
    };
    let parent = cluster.session(&format!("{PROJECT}; {}", stage("draft")));
    let prune = format!("git reset -q --hard; git gc -q --prune=now; {}", stage("own"));
    for target in [&prune[..], "rm -rf .git; git init -q; git add a"] {
        let target = format!("{target}; {}", commit("t"));
        let merged = pair(&cluster, &parent, &commit("s"), &target, CODE).unwrap();
        assert_eq!(cluster.edit(&merged, LOG), "first s t");
    }
}

#[test]
fn a_commit_that_each_side_reaches_by_another_name_keeps_one() {
    let cluster = Cluster::start();
    let back = "git reset -q --hard HEAD^";
    let merged = format!(
        "git switch -qc topic; {}; git switch -q main; git merge -q --no-ff -m merge topic",
        commit("work")
    );
    let twins = format!("{}; git branch topic", commit("work"));
    let stashed = format!("{twins}; echo 1 > a; git stash -q; {back}");
    for (start, sides) in [
        (&merged, ["git branch -qd topic", back]),
        (&twins, ["git branch -qf topic HEAD^", back]),
        (&stashed, ["git branch -qD topic", "git stash drop -q"]),
    ] {
        let parent = cluster.session(&format!("{PROJECT}; {start}"));
        for log in both_ways(&cluster, &parent, sides, LOG) {
            assert!(log.contains("work"), "{sides:?} leave {log}");
        }
    }
}

#[test]
fn commits_on_different_branches_need_no_other_name() {
    let cluster = Cluster::start();
    let parent = cluster.session(&format!(
        "{PROJECT}; git switch -qc topic; {}; git switch -q main",
        commit("work")
    ));
    let other = format!("git switch -q topic; {0}; {0}; git switch -q main", commit("more"));
    let refs = both_ways(&cluster, &parent, [&commit("own"), &other], "git for-each-ref | wc -l");
    assert_eq!(refs, ["2", "2"]);
}

#[test]
fn a_work_tree_that_is_removed_leaves_its_commit() {
    let cluster = Cluster::start();
    let parent = cluster.session(&format!("{PROJECT}; echo /w > .git/info/exclude"));
    cluster
        .edit(&parent, "git worktree add -q --detach w; echo gitdir: ../.git/worktrees/w > w/.git");
    let (work, remove) =
        (format!("cd w; echo 1 > a; {}", commit("work")), "rm -r w .git/worktrees");
    for (source, target) in [(&work[..], remove), (remove, &work)] {
        for flag in ["--keep-target", "--take-source"] {
            let merged = pair(&cluster, &parent, source, target, &format!("{CODE} {flag} '*'"));
            assert_eq!(cluster.edit(&merged.unwrap(), LOG), "first work", "{source} with {flag}");
        }
    }
}

#[test]
fn a_repository_that_outlasts_its_removal_is_whole() {
    let cluster = Cluster::start();
    let parent = cluster.session(&format!("mkdir lib; cd lib; {PROJECT}"));
    let work = format!("cd lib; echo 1 > a; {}", commit("work"));
    for (source, target, flag) in
        [(&work[..], "rm -rf lib", "--take-source"), ("rm -rf lib", &work, "--keep-target")]
    {
        let merged = pair(&cluster, &parent, source, target, &format!("{CODE} {flag} '*'"));
        assert_eq!(cluster.edit(&merged.unwrap(), &format!("cd lib; {LOG}")), "first work");
    }
}

#[test]
fn an_unfinished_command_goes_with_the_side_that_leads() {
    let cluster = Cluster::start();
    let parent = cluster.session(&format!(
        "{PROJECT}; git switch -qc topic; {}; git switch -q main",
        commit("topic")
    ));
    let rebase = "GIT_SEQUENCE_EDITOR='echo break >' git rebase -qi --autostash topic";
    let rebase = format!("echo draft > b; {rebase}");
    for stopped in [&rebase[..], "git merge --no-ff --no-commit topic"] {
        // The target is idle, so this could be a fast-forward.
        assert_eq!(pair(&cluster, &parent, stopped, "true", CODE), conflict(".git/HEAD"));
        let flags = "--preset code --take-source '*'";
        let merged = pair(&cluster, &parent, &commit("s"), stopped, flags).unwrap();
        let state =
            "git status -sb; git log -1 --format=%s; ls .git | grep -E 'rebase|MERGE_' || :";
        assert_eq!(cluster.edit(&merged, state), "## main\ns");
        let drafts = "(git grep -l draft $(git rev-list --all) || :) | wc -l";
        assert_eq!(cluster.edit(&merged, drafts) != "0", stopped == rebase);
    }
}

#[test]
fn an_automatic_stash_that_git_may_have_pruned_gets_no_ref() {
    let cluster = Cluster::start();
    let parent = cluster.session(&format!("{PROJECT}; {}; git gc -q", commit("second")));
    let rebase =
        "echo draft > b; GIT_SEQUENCE_EDITOR='echo break >' git rebase -qi --autostash HEAD^";
    let merge =
        |target| pair(&cluster, &parent, &commit("s"), target, "--preset code --take-source '*'");
    assert!(cluster.edit(&merge(rebase).unwrap(), LOG).contains("autostash"));
    assert_eq!(merge(&format!("{rebase}; git gc -q --prune=now")), conflict(".git/HEAD"));
}

#[test]
fn a_change_that_no_file_shows_arrives_staged() {
    let cluster = Cluster::start();
    let link =
        |digit: &str| format!("git update-index --add --cacheinfo 160000,{},lib", digit.repeat(40));
    let parent = cluster.session(&format!(
        "{PROJECT}; mkdir lib; {}; git commit -qm lib
        git update-index --assume-unchanged b; git config core.fileMode false",
        link("1")
    ));
    for (change, status) in [
        (&link("2")[..], "M  lib"),
        ("git update-index --no-assume-unchanged b; echo 1 > b; git add b", "M  b"),
        ("git update-index --chmod=+x a", "M  a"),
    ] {
        let source = format!("{change}; git commit -qm s");
        let merged = pair(&cluster, &parent, &source, &commit("t"), CODE).unwrap();
        assert_eq!(cluster.edit(&merged, "git status -s"), status);
    }
    let [source, target] = ["2", "3"].map(|it| format!("{}; git commit -qm moved", link(it)));
    assert_eq!(pair(&cluster, &parent, &source, &target, CODE), conflict(".git/index"));
}

#[test]
fn a_mark_does_not_hide_an_edit_in_a_directory_that_was_made_again() {
    let cluster = Cluster::start();
    let parent = cluster.session(&format!("mkdir -p gen/api; echo 0 > gen/api/f; {PROJECT}"));
    let target = "rm -r gen; mkdir -p gen/api; echo 1 > gen/api/f";
    let mark = "git update-index --assume-unchanged gen/api/f";
    assert_eq!(pair(&cluster, &parent, mark, target, CODE), conflict("gen/api/f"));
}

#[test]
fn what_the_merge_makes_is_like_what_git_made() {
    let cluster = Cluster::start();
    let give = "chown -R 1000:1001 .git";
    let parent = cluster.session(&format!(
        "git config --global safe.directory '*'; mkdir app; cd app; git init -q --shared=0660
        {PROJECT}; {give}"
    ));
    let source = format!("cd app; {}; git branch fix/login; {give}", commit("s"));
    let target = format!("cd app; {}; {give}", commit("t"));
    let merged = pair(&cluster, &parent, &source, &target, CODE).unwrap();
    let kinds = "find app/.git/refs/{heads/fix,merged} -printf '%y %U %G %m\\n' | sort -u";
    assert_eq!(cluster.edit(&merged, kinds), "d 1000 1001 2770\nf 1000 1001 660");
}

#[test]
fn a_glob_enters_a_git_directory_only_by_its_name() {
    let cluster = Cluster::start();
    let parent = cluster.session(&format!("{PROJECT}; git clone -q --bare . bare.git"));
    let source = format!(
        "git switch -qc build; {}; git switch -q main; git push -q bare.git build
        for it in 1 2; do echo $it > a; git stash -q; done; touch .git/hooks/new
        mkdir logs; touch logs/out build .hidden",
        commit("work")
    );
    let globs = "--exclude build --exclude logs --exclude '[0-9a-f][0-9a-f]/' --exclude '.*'";
    let flags = format!("{CODE} {globs} --exclude .git/hooks");
    let [from, into] = cluster.fork(&parent, 2).try_into().unwrap();
    cluster.edit(&from, &source);
    cluster.edit(&into, "echo 1 > b");
    cluster.ok(&format!("merge {from} --into {into} {flags}"));
    let state = format!(
        "git fsck --no-dangling; git log -1 --format=%s build; git stash list | wc -l
        ls -A | xargs; ls .git/hooks/new 2> /dev/null || :; cd bare.git; {LOG}"
    );
    assert_eq!(cluster.edit(&into, &state), "work\n2\n.git a b bare.git\nfirst work");

    // The link covers only what was left out, so the branch has merged and the files have not.
    cluster.edit(&from, "git branch -qD build; git -C bare.git branch -qD build");
    cluster.ok(&format!("merge {from} --into {into} {CODE}"));
    let state = "git branch; git -C bare.git branch; ls build logs/out .git/hooks/new";
    assert_eq!(cluster.edit(&into, state), "* main\n* main\n.git/hooks/new\nbuild\nlogs/out");
}

#[test]
fn an_exclusion_that_names_gits_files_breaks_nothing() {
    let cluster = Cluster::start();
    let parent = cluster.session(PROJECT);
    let source = format!(
        "git switch -qc build; {}; git switch -q main; for it in 1 2; do echo $it > a; git stash -q; done",
        commit("work")
    );
    let merge = |glob| {
        pair(&cluster, &parent, &source, "echo 1 > b", &format!("{CODE} --exclude '{glob}'"))
    };
    assert!(merge(".git/objects").unwrap_err().starts_with("edit/edit: .git/objects/"));
    for glob in [".git", ".git/*"] {
        assert_eq!(cluster.edit(&merge(glob).unwrap(), LOG), "first");
    }
    let stashes = "git log --all --format=%s | grep -c WIP";
    assert_eq!(cluster.edit(&merge(".git/logs").unwrap(), stashes), "2");

    let [from, into] = cluster.fork(&parent, 2).try_into().unwrap();
    cluster.edit(&from, &source);
    cluster.edit(&into, "echo 1 > b");
    cluster.ok(&format!("merge {from} --into {into} {CODE} --exclude .git/refs/heads/build"));
    assert!(cluster.edit(&into, LOG).contains("work"));
    assert_eq!(cluster.edit(&into, "git branch"), "* main");
    let back = cluster.fork(&from, 1).remove(0);
    for (from, into) in [(&into, &back), (&from, &into)] {
        cluster.ok(&format!("merge {from} --into {into} {CODE}"));
        assert_eq!(cluster.edit(into, "git log -1 --format=%s build"), "work");
    }
}
