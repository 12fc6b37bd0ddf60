//! The index, and the other files that git keeps, after a merge.

use crate::common::Cluster;
use crate::{C_PROJECT, CODE, conflict, pair, work_on_code};

/// Ends with an error unless every object that a ref needs is there.
const VALID: &str = "git gc -q --prune=now; git fsck --no-dangling";

#[test]
fn no_file_is_dropped_for_its_name() {
    let cluster = Cluster::start();
    let parent = cluster.session(C_PROJECT);
    let paths = "fixture.o src/target/debug/mod.rs node_modules/a/target/release/tool";
    let add = format!(
        "for it in {paths}; do mkdir -p $(dirname $it); echo 1 > $it; done
        echo node_modules >> .gitignore; git add -f fixture.o src; git commit -qam add"
    );
    let merged = pair(&cluster, &parent, &add, "touch *.c; git status", CODE).unwrap();
    assert_eq!(cluster.edit(&merged, &format!("cat {paths}; git status -s")), "1\n1\n1");
    // Git tracks these two, and ignores the third.
    let (tracked, ignored) = paths.rsplit_once(' ').unwrap();
    let edits = |path| [2, 3].map(|it| format!("printf '\\177ELF{it}' > {path}"));
    for path in tracked.split(' ') {
        let [source, target] = edits(path);
        assert_eq!(pair(&cluster, &merged, &source, &target, CODE), conflict(path));
    }
    let [source, target] = edits(ignored);
    let (_, notes) = work_on_code(&cluster, &merged, &[&target, &source]);
    assert!(notes.contains("changes to node_modules stay behind"), "{notes}");
    assert_eq!(cluster.edit(&merged, &format!("tail -c4 {ignored}")), "ELF3");
}

#[test]
fn files_marked_binary_do_not_merge_by_line() {
    let cluster = Cluster::start();
    let parent = cluster.session(C_PROJECT);
    let (top, bottom) = ("sed -i 2s/$/!/ notes", "sed -i 19s/$/!/ notes");
    for flags in [CODE, "--lines"] {
        let marked = format!("{top}; echo 'notes binary' > .gitattributes");
        assert_eq!(pair(&cluster, &parent, &marked, bottom, flags), conflict("notes"));
        assert_eq!(pair(&cluster, &parent, bottom, &marked, flags), conflict("notes"));
        assert!(pair(&cluster, &parent, top, bottom, flags).is_ok());
    }
    for setting in ["merge.default binary", "core.attributesFile marks"] {
        let marked = format!("{top}; git config {setting}");
        assert_eq!(pair(&cluster, &parent, &marked, bottom, CODE), conflict("notes"));
    }
}

#[test]
fn an_edit_does_not_merge_with_a_mark_that_would_hide_it() {
    let cluster = Cluster::start();
    let parent = cluster.session(C_PROJECT);
    let edit = "echo >> a.c";
    for (mark, flags) in [("assume-unchanged", ""), ("skip-worktree", CODE)] {
        let mark = format!("git update-index --{mark} a.c");
        assert_eq!(pair(&cluster, &parent, &mark, edit, flags), conflict("a.c"));
        assert_eq!(pair(&cluster, &parent, edit, &mark, flags), conflict("a.c"));
        assert!(pair(&cluster, &parent, &mark, "echo >> b.c", flags).is_ok());
    }
}

#[test]
fn the_index_holds_what_both_sides_staged() {
    let cluster = Cluster::start();
    for setting in ["index.version 4", "core.splitIndex true"] {
        let parent = cluster.session(&format!("git init -q; git config {setting}; {C_PROJECT}"));
        let source = "echo >> a.c; git commit -qam one; touch s; git add s";
        let target = "git rm -q --cached notes; touch t later; git add t; git add -N later";
        let merged = pair(&cluster, &parent, source, target, CODE).unwrap();
        assert_eq!(
            cluster.edit(&merged, "git log -1 --format=%s; git status -s"),
            "one\n A later\nD  notes\nA  s\nA  t\n?? notes"
        );
    }
}

#[test]
fn the_sources_index_hides_no_edit_of_the_target() {
    let cluster = Cluster::start();
    // Git then compares only sizes and the dates that the scripts choose.
    let parent = cluster.session(&format!(
        "{C_PROJECT}; git config core.checkStat minimal; git config core.trustCtime false
        touch -d 2020-01-01 a.c; git add a.c; touch -d 2020-01-01 .git/index"
    ));
    let edit = "sed -i s/0/1/ a.c; touch -d 2020-01-01 a.c";
    let commit = "touch new; git add new; git commit -qm new";
    for (target, flags) in [(edit.to_owned(), ""), (format!("{edit}; git status"), CODE)] {
        let merged = pair(&cluster, &parent, commit, &target, flags).unwrap();
        assert_eq!(cluster.edit(&merged, "git status -s"), " M a.c", "{flags}");
    }
}

#[test]
fn reftables_merge_only_if_one_side_changed_them() {
    let cluster = Cluster::start();
    let parent = cluster.session(&format!("git init -q --ref-format=reftable; {C_PROJECT}"));
    let commit = "echo >> a.c; git commit -qam two";
    let merged = pair(&cluster, &parent, commit, "touch t *.c; git add t", CODE).unwrap();
    assert_eq!(cluster.edit(&merged, "git log -1 --format=%s; git status -s"), "two\nA  t");
    let both = pair(&cluster, &parent, commit, "git tag v1", CODE);
    assert_eq!(both, conflict(".git/reftable/tables.list"));
}

#[test]
fn a_shallow_repository_has_all_the_history_that_either_side_fetched() {
    let cluster = Cluster::start();
    cluster.sh("git init -q up; cd up; for it in x y main; do git checkout -q --orphan $it
        for n in 1 2 3; do git commit -q --allow-empty -m $it$n; done; done");
    let parent = cluster
        .session("git clone -q --depth 1 file://$HOME/up .; git fetch -q --depth 1 origin y:y");
    let prune = "git branch -D y; git reflog expire --expire=now --all; git gc -q --prune=now";
    for (one, other, expected) in [
        ("git fetch --depth 1 origin x:x", "git fetch --depth 2 origin main", "main2 main3 x3 y3"),
        ("git fetch --depth 1 origin x:a", "git fetch origin x:b; git gc -q", "main3 x1 x2 x3 y3"),
        ("git fetch --unshallow origin main y", "git tag t", "main1 main2 main3 y1 y2 y3"),
        (prune, "git branch z y", "main3 y3"),
    ] {
        for (source, target) in [(one, other), (other, one)] {
            let merged = pair(&cluster, &parent, source, target, CODE).unwrap();
            let log = format!("{VALID}; git log --all --format=%s | sort | xargs");
            assert_eq!(cluster.edit(&merged, &log), expected, "{source} into {target}");
        }
    }
}

#[test]
fn settings_merge_by_name_and_unknown_files_do_not_merge() {
    let cluster = Cluster::start();
    let parent = cluster.session(&format!("{C_PROJECT}; seq 9 > .git/state"));
    let set = |name: &str| format!("git remote add {name} /{name}; git config alias.{name} log");
    let source = format!("{}; touch .git/index.lock", set("s"));
    let merged = pair(&cluster, &parent, &source, &set("t"), CODE).unwrap();
    let settings = "git add .; git remote; git config alias.s; git config alias.t";
    assert_eq!(cluster.edit(&merged, settings), "s\nt\nlog\nlog");
    for (source, target, path) in [
        ("git config a.b 1", "git config a.b 2", ".git/config"),
        ("sed -i 1d .git/state", "sed -i 9d .git/state", ".git/state"),
    ] {
        assert_eq!(pair(&cluster, &parent, source, target, CODE), conflict(path));
    }
}

#[test]
fn no_setting_moves_past_an_include() {
    let cluster = Cluster::start();
    let parent = cluster.session(&format!(
        "{C_PROJECT}; git config a.early 0; git config include.path more; git config b.late 0
        for it in a.early a.new b.late; do git config -f .git/more $it included; done"
    ));
    let (one, other) = ("git config a.early 1; git config a.new 1", "git config b.late 2");
    let include = "git config includeIf.onbranch:other.path more";
    for (source, target, late) in [(one, other, 2), (other, one, 2), (one, include, 0)] {
        let merged = pair(&cluster, &parent, source, target, CODE).unwrap();
        let values = "for it in a.early a.new b.late; do git config --get-all $it; done | xargs";
        let expected = format!("1 included 1 included included {late}");
        assert_eq!(cluster.edit(&merged, values), expected, "{source} into {target}");
    }
}

#[test]
fn indexes_with_the_same_entries_are_the_same_file() {
    let cluster = Cluster::start();
    let parent = cluster.session(C_PROJECT);
    let look = "touch *.c; git status";
    let (stage, both) =
        ("echo >> a.c; git add a.c", "echo >> a.c; git add a.c; touch b.c; git status");
    let rewrite = "umask 077; git update-index --index-version 4 --untracked-cache";
    for (source, target, status) in [
        (look, rewrite, ""),
        (stage, look, "M  a.c"),
        (rewrite, stage, "M  a.c"),
        (stage, both, "M  a.c"),
    ] {
        let merged = pair(&cluster, &parent, source, target, "").unwrap();
        assert_eq!(cluster.edit(&merged, "git status -s"), status, "{source} into {target}");
    }
    let resolve = r#"id=$(git rev-parse :b.c)
        printf "0 $id\tb.c\n100644 $id 2\tb.c\n" | git update-index --index-info; git add b.c"#;
    for source in [
        "git update-index --chmod=+x b.c",
        "git update-index --assume-unchanged b.c",
        "git update-index --split-index",
        "touch n; git add -N n",
        resolve,
    ] {
        assert_eq!(pair(&cluster, &parent, source, stage, ""), conflict(".git/index"), "{source}");
    }
}

#[test]
fn what_a_sparse_checkout_hides_is_not_deleted() {
    let cluster = Cluster::start();
    let full = cluster.session(&format!("mkdir in out; touch in/i out/o; {C_PROJECT}"));
    // Git hides only the files whose stat data it knows.
    cluster.edit(&full, "git status");
    let sparse = cluster.fork(&full, 1).remove(0);
    let (narrow, widen) = ("git sparse-checkout set in", "git sparse-checkout add out");
    cluster.edit(&sparse, narrow);
    let commit = |name| format!("git commit -q --allow-empty -m {name}");
    for (start, change, expected) in
        [(&full, narrow, "H in/i\nS out/o"), (&sparse, widen, "H in/i\nH out/o")]
    {
        let (one, other) = (format!("{change}; {}", commit("one")), commit("other"));
        for (source, target) in [(&one, &other), (&other, &one)] {
            let merged = pair(&cluster, start, source, target, CODE).unwrap();
            let state = cluster.edit(&merged, "git status -s; git ls-files -t in out");
            assert_eq!(state, expected, "{source} into {target}");
        }
    }
    let shown = format!("{widen}; echo 1 > out/o; git commit -qam s");
    let merged = pair(&cluster, &sparse, &shown, &commit("t"), CODE).unwrap();
    assert_eq!(cluster.edit(&merged, "cat out/o; git status -s"), "1\n M out/o");
    // No file would carry this edit.
    let hidden = format!("{widen}; echo 1 > out/o; git commit -qam s; {narrow}");
    assert_eq!(pair(&cluster, &sparse, &hidden, &commit("t"), CODE), conflict(".git/index"));
    let widened = format!("{widen}; {}", commit("s"));
    assert_eq!(pair(&cluster, &sparse, &widened, &hidden, CODE), conflict(".git/index"));
}

#[test]
fn a_projects_files_inside_a_git_directory_are_not_gits() {
    let cluster = Cluster::start();
    let parent = cluster
        .session(&format!("seq 9 > Cargo.lock; {C_PROJECT}; git clone -q --bare . bare.git"));
    let trees = "bare.git/main bare.git/logs/tree .git/inside";
    let each = |script: &str| format!("for it in {trees}; do {script}; done");
    let add = "git -C ${it%%/*} worktree add -q --detach $PWD/$it
        echo gitdir: $(realpath --relative-to $it ${it%%/*})/worktrees/${it##*/} > $it/.git";
    cluster.edit(&parent, &each(add));
    let source = each("sed -i 1d $it/Cargo.lock; touch bare.git/yarn.lock bare.git/config.lock");
    let merged = pair(&cluster, &parent, &source, &each("sed -i 9d $it/Cargo.lock"), CODE).unwrap();
    let state = format!("{} | uniq; ls bare.git/*.lock", each("xargs < $it/Cargo.lock"));
    assert_eq!(cluster.edit(&merged, &state), "2 3 4 5 6 7 8\nbare.git/yarn.lock");
}

#[test]
fn submodules_and_bare_repositories_merge_as_repositories() {
    let cluster = Cluster::start();
    let parent = cluster.session(&format!(
        "{C_PROJECT}; git clone -q --bare . bare.git
        git -c protocol.file.allow=always submodule -q add $PWD lib/sub; git commit -qm sub"
    ));
    let source = "git -C bare.git branch s; git -C bare.git gc -q
        cd lib/sub; touch s; git add s; git commit -qm s; cd ../..; git commit -qam moved";
    let target = "git -C bare.git branch t; git -C bare.git gc -q
        touch lib/sub/*; git -C lib/sub status";
    let merged = pair(&cluster, &parent, source, target, CODE).unwrap();
    let state = "git status -s; git -C lib/sub log -1 --format=%s; git -C bare.git branch";
    assert_eq!(cluster.edit(&merged, state), "?? bare.git/\ns\n* main\n  s\n  t");
}
