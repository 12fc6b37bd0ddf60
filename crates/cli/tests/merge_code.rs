//! Real work in forks of one repository: git, make and cargo after a merge.

mod common;

use std::path::Path;

use common::Cluster;

/// Prints `HEADER A B`, each of which starts as 0 and is set in a file of its own.
const C_PROJECT: &str = r#"
    echo '#define HEADER 0' > value.h
    for it in a b; do echo "int $it(void) { return 0; }" > $it.c; done
    printf '#include <stdio.h>\n#include "value.h"\nint a(void), b(void);\n' > main.c
    echo 'int main(void) { printf("%d %d %d\n", HEADER, a(), b()); }' >> main.c
    printf 'app: main.o a.o b.o\n\tcc -o $@ $^\nmain.o: value.h\n' > Makefile
    seq 20 > notes; printf '*.o\napp\n' > .gitignore
    git init -q; git add .; git commit -qm first"#;
const MAKE: &str = "make -s; ./app";

const RUST_PROJECT: &str = r#"
    printf '[package]\nname = "app"\nedition = "2021"\n[workspace]\n' > Cargo.toml
    mkdir src; for it in a b; do echo 'pub const IT: u8 = 0;' > src/$it.rs; done
    echo 'mod a; mod b; fn main() { println!("{} {}", a::IT, b::IT); }' > src/main.rs
    echo /target > .gitignore; git init -q; git add .; git commit -qm first"#;

fn cargo(command: &str) -> String {
    let toolchain = Path::new(env!("CARGO")).parent().unwrap().display();
    format!("PATH='{toolchain}':$PATH CARGO_TARGET_DIR=target cargo {command} -q --offline")
}

/// Runs each script in a fork of its own, and merges them all into `parent` in turn. Gives the
/// forks, and what the merges said of the paths that their policy decided.
fn work(cluster: &Cluster, parent: &str, flags: &str, scripts: &[&str]) -> (Vec<String>, String) {
    let forks = cluster.fork(parent, scripts.len() as u32);
    for (fork, script) in forks.iter().zip(scripts) {
        cluster.edit(fork, script);
    }
    let merge = |fork| cluster.ok(&format!("merge {fork} --into {parent} {flags} 2>&1")) + "\n";
    let notes = forks.iter().map(merge).collect();
    (forks, notes)
}

fn work_on_code(cluster: &Cluster, parent: &str, scripts: &[&str]) -> (Vec<String>, String) {
    let answer = work(cluster, parent, "--preset code", scripts);
    assert_eq!(cluster.edit(parent, "git fsck --strict --no-dangling 2>&1"), "");
    answer
}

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
    for note in ["lines: notes", "keep-target: .git/refs/heads/main", "exclude: a.o", &saved] {
        assert!(notes.lines().any(|line| line == note), "{note} is not in\n{notes}");
    }
    assert_eq!(cluster.edit(&parent, MAKE), "3 1 2");
    assert_eq!(cluster.edit(&parent, "git log --all --format=%s | sort"), "first\none\nthree\ntwo");
    assert_eq!(
        cluster.edit(&parent, "git log -1 --format=%s; git status --short; grep ! notes"),
        "one\n M b.c\n M notes\n M value.h\n?? new\n2!\n19!"
    );
    let record = format!("git merge -s ours --no-commit merged/{}/heads/main", forks[1]);
    cluster.edit(&parent, &format!("{record}; git commit -am winners"));
    assert_eq!(cluster.edit(&parent, "git log --format=%s | sort"), "first\none\ntwo\nwinners");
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
fn a_command_that_stopped_halfway_stays_with_its_checkout() {
    let cluster = Cluster::start();
    let parent = cluster.session(C_PROJECT);
    cluster.edit(
        &parent,
        "git checkout -qb dev; touch new; git add new; git commit -m dev; git checkout -q main",
    );
    let merging = "git merge --no-ff --no-commit dev";
    let rebasing = "GIT_SEQUENCE_EDITOR='echo break >' git rebase -i dev";
    for (stopped, finish) in [(merging, "git merge --abort"), (rebasing, "git rebase --abort")] {
        let [idle, busy] = cluster.fork(&parent, 2).try_into().unwrap();
        work_on_code(&cluster, &idle, &["touch *.c; git status", stopped]);
        assert_eq!(cluster.edit(&idle, &format!("{finish}; git status -sb")), "## main");

        work_on_code(&cluster, &busy, &["git commit --allow-empty -m mine", stopped]);
        let commit = format!("if {finish}; then exit 1; fi; git commit -q --allow-empty -m next");
        cluster.edit(&busy, &commit);
        assert_eq!(cluster.edit(&busy, "git log --format=%s | sort"), "first\nmine\nnext");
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
fn every_stash_of_both_sides_is_kept() {
    let cluster = Cluster::start();
    let parent = cluster.session(C_PROJECT);
    let stash = |name: &str| format!("echo {name} >> notes; git stash -qm {name}");
    let source = format!("{}; {}; git commit --allow-empty -m moved", stash("one"), stash("two"));
    let (forks, _) = work_on_code(&cluster, &parent, &[&stash("mine"), &source]);
    let list = format!(
        "git gc -q --prune=now; git log -g --format=%s stash merged/{}/stash | sort",
        forks[1]
    );
    assert_eq!(cluster.edit(&parent, &list), "On main: mine\nOn main: one\nOn main: two");
}

#[test]
fn lists_of_dependencies_do_not_conflict_but_programs_in_d_do() {
    let cluster = Cluster::start();
    let parent = cluster.session(C_PROJECT);
    cluster.edit(&parent, "printf 'CFLAGS = -MMD\\n-include main.d\\n' >> Makefile; touch prog.d");
    cluster.edit(&parent, "touch a.h; sed -i '1i #include \"a.h\"' main.c; make -s");
    let (inner, value) = (
        "touch b.h; echo '#include \"b.h\"' > a.h; make -s",
        "echo '#define HEADER 3' > c.h; echo '#include \"c.h\"' > value.h; make -s",
    );
    work_on_code(&cluster, &parent, &[inner, value]);
    assert_eq!(cluster.edit(&parent, MAKE), "3 0 0");

    let source = cluster.fork(&parent, 1).remove(0);
    cluster.edit(&source, "echo 'int a;' > prog.d");
    cluster.edit(&parent, "echo 'int b;' > prog.d");
    assert_eq!(
        cluster.forklog(&format!("merge {source} --into {parent} --preset code")).stdout,
        "edit/edit: prog.d\n"
    );
}

#[test]
fn cleaning_in_the_source_does_not_hide_what_the_targets_objects_depend_on() {
    let cluster = Cluster::start();
    let parent = cluster.session(C_PROJECT);
    cluster.edit(
        &parent,
        "sed -i '$d' Makefile; printf 'CFLAGS = -MMD\\n-include *.d\\n' >> Makefile; make -s",
    );
    work_on_code(&cluster, &parent, &["touch new", "rm *.o *.d app; sed -i s/0/3/ value.h"]);
    assert_eq!(cluster.edit(&parent, MAKE), "3 0 0");
}

#[test]
fn a_built_library_is_made_again_and_a_prebuilt_one_is_linked_again() {
    let cluster = Cluster::start();
    let parent = cluster.session(C_PROJECT);
    let prebuild = |value| {
        format!(
            "echo 'int b(void) {{ return {value}; }}' | cc -xc -c -o ~/vendor.o -; ar rcs vendor.a ~/vendor.o"
        )
    };
    let rules = "printf 'app: main.o own.a vendor.a\\n\\tcc -o $@ $^\\nown.a: a.o\\n\\tar rcs $@ $^\\n' > Makefile";
    cluster.edit(&parent, &format!("{rules}; {}; make -s", prebuild(0)));
    let [fork, courier] = cluster.fork(&parent, 2).try_into().unwrap();
    let merge =
        |from: &str, into: &str| cluster.ok(&format!("merge {from} --into {into} --preset code"));
    cluster.edit(&parent, "sed -i s/0/1/ a.c; make -s");
    cluster.edit(&fork, "make -sB CFLAGS=-O2");
    // The fork keeps its own library, which then looks like a change of the parent's newer one.
    merge(&parent, &fork);
    merge(&parent, &courier);
    merge(&fork, &courier);
    for from in [&fork, &courier] {
        let target = cluster.fork(&parent, 1).remove(0);
        cluster.edit(&target, "touch new");
        merge(from, &target);
        assert_eq!(cluster.edit(&target, MAKE), "0 1 0");
    }

    work_on_code(&cluster, &parent, &["touch new", &format!("{}; touch other.o", prebuild(2))]);
    assert_eq!(cluster.edit(&parent, MAKE), "0 1 2");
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
fn make_gives_the_merged_program_when_only_one_side_built() {
    let cluster = Cluster::start();
    let unbuilt = cluster.session(C_PROJECT);
    let built = cluster.fork(&unbuilt, 1).remove(0);
    cluster.edit(&built, MAKE);
    // The header is edited first, so that the other side's objects are the newer files.
    let scripts = ["sed -i s/0/3/ value.h", "sed -i s/0/1/ a.c; make -sB"];
    for (start, flags) in
        [&unbuilt, &built].into_iter().flat_map(|it| [(it, ""), (it, "--preset code")])
    {
        let target = cluster.fork(start, 1).remove(0);
        let (forks, _) = work(&cluster, &target, "--dry-run", &scripts);
        let other = cluster.fork(&forks[0], 1).remove(0);
        for (from, into) in [(&forks[1], &forks[0]), (&other, &forks[1])] {
            cluster.ok(&format!("merge {from} --into {into} {flags}"));
            assert_eq!(cluster.edit(into, MAKE), "3 1 0", "{flags}");
        }
    }
}

#[test]
fn cargo_gives_the_merged_program() {
    let cluster = Cluster::start();
    let (parent, run) = (cluster.session(RUST_PROJECT), cargo("run"));
    let edit = |file: &str, value| format!("sed -i 's/= .;/= {value};/' src/{file}.rs");
    work(&cluster, &parent, "", &[&edit("a", 1), &format!("{}; {run}", edit("b", 2))]);
    assert_eq!(cluster.edit(&parent, &run), "1 2");

    let doc = cargo("doc");
    let both_build =
        [("a", 3), ("b", 4)].map(|it| format!("{}; {run}; {doc}; git status", edit(it.0, it.1)));
    work_on_code(&cluster, &parent, &[&both_build[0], &both_build[1]]);
    assert_eq!(cluster.edit(&parent, &run), "3 4");
}
