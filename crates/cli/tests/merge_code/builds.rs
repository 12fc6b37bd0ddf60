//! What make, cargo and Python give after a merge.

use std::path::Path;

use crate::common::Cluster;
use crate::{C_PROJECT, CODE, MAKE, conflict, pair, work, work_on_code};

const RUST_PROJECT: &str = r#"
    printf '[package]\nname = "app"\nedition = "2021"\n[workspace]\n' > Cargo.toml
    mkdir src; for it in a b; do echo 'pub const IT: u8 = 0;' > src/$it.rs; done
    echo 'mod a; mod b; fn main() { println!("{} {}", a::IT, b::IT); }' > src/main.rs
    echo /target > .gitignore; git init -q; git add .; git commit -qm first"#;

fn cargo(command: &str) -> String {
    let toolchain = Path::new(env!("CARGO")).parent().unwrap().display();
    format!("PATH='{toolchain}':$PATH CARGO_TARGET_DIR=target cargo {command} -q --offline")
}

#[test]
fn outputs_conflict_unless_git_ignores_them() {
    let cluster = Cluster::start();
    let parent = cluster.session(C_PROJECT);
    cluster.edit(&parent, "printf 'CFLAGS = -MMD\\n-include main.d\\n' >> Makefile");
    cluster.edit(&parent, "touch a.h; sed -i '1i #include \"a.h\"' main.c; make -s");
    let (inner, value) = (
        "touch b.h; echo '#include \"b.h\"' > a.h; make -s",
        "echo '#define HEADER 3' > c.h; echo '#include \"c.h\"' > value.h; make -s",
    );
    assert_eq!(pair(&cluster, &parent, inner, value, CODE), conflict("main.d"));
    cluster.edit(&parent, "echo '*.d' >> .gitignore");
    work_on_code(&cluster, &parent, &[inner, value]);
    assert_eq!(cluster.edit(&parent, MAKE), "3 0 0");
}

#[test]
fn an_edit_that_was_built_and_undone_does_not_survive() {
    let cluster = Cluster::start();
    let parent = cluster.session(&format!("{C_PROJECT}; make -s"));
    let undone = "sed -i s/0/1/ a.c; make -s; git checkout -q a.c";
    for (target, flags) in
        [("touch new", ""), ("touch new", CODE), ("sed -i s/0/0/ b.c; make -s", CODE)]
    {
        for (source, target) in [(undone, target), (target, undone)] {
            let merged = pair(&cluster, &parent, source, target, flags).unwrap();
            assert_eq!(cluster.edit(&merged, MAKE), "0 0 0", "{source} into {target} {flags}");
        }
    }
}

#[test]
fn ignored_files_keep_their_times_and_untracked_ones_their_order() {
    let cluster = Cluster::start();
    let parent = cluster.session(C_PROJECT);
    let source = "touch -d @1500000000 saved.o; touch -d @30 u3; touch -d @10 u1; touch a.c";
    let target = "mkdir d; touch -d @20 d/u2; echo >> b.c; touch -d @1400000000 own.o";
    let merged = pair(&cluster, &parent, source, target, "").unwrap();
    assert_eq!(cluster.edit(&merged, "stat -c %Y saved.o own.o | xargs"), "1500000000 1400000000");
    let order = "ls -rt a.c b.c u1 d/u2 u3 main.c | xargs; stat -c %y a.c b.c | uniq | wc -l";
    assert_eq!(cluster.edit(&merged, order), "main.c u1 d/u2 u3 a.c b.c\n2");

    // A merge that brings only what git tracks leaves the target's other files alone.
    let merged = pair(&cluster, &parent, "echo >> a.c", "touch -d @20 b.c u", "").unwrap();
    assert_eq!(cluster.edit(&merged, "stat -c %Y b.c u | xargs"), "20 20");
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
    cluster.edit(&parent, &format!("{rules}; echo own.a >> .gitignore; {}; make -s", prebuild(0)));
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

#[test]
fn a_file_that_may_be_an_input_or_an_output_leaves_nothing_stale() {
    let cluster = Cluster::start();
    let project = r"seq 2 > a.in; echo old > local; cp $(which cat) tool
        printf 'OUT = out\n$(OUT): tool local $(wildcard *.in)\n' > Makefile
        printf '\t./tool local *.in > $@\n' >> Makefile";
    let cases = [
        ("make -sB", "echo 3 >> a.in"),
        ("echo 3 > b.in", "make -sB"),
        ("echo new > local", "make -sB"),
        ("make -sB; echo 3 >> a.in", "touch other"),
        ("cp $(which tac) tool", "make -sB"),
        ("make -sB", "echo 3 > b.in"),
    ];
    let with_same_tools = [0, 1, 3, 5].map(|it| cases[it]);
    let git = "git init -q; git add Makefile a.in";
    let stale = "make -s; mv out built; make -s; diff built out || true";
    // In the last case an untracked output would be newer than its untracked input, and stay so.
    for (setup, cases) in [
        (format!("{git} tool"), &cases[..5]),
        (format!("{git}; make -s"), &cases[..5]),
        (format!("{git}; echo out > .gitignore"), &cases),
        // Ignored inputs are safe while neither side changes them.
        (format!("{git}; printf 'out\\nlocal\\ntool\\n' > .gitignore"), &with_same_tools),
    ] {
        let parent = cluster.session(&format!("{project}; {setup}"));
        for (source, target) in cases {
            let merged = pair(&cluster, &parent, source, target, "").unwrap();
            assert_eq!(cluster.edit(&merged, stale), "", "{setup}: {source} into {target}");
        }
        // The last case holds everywhere if the target adds its input after the source's build.
        let [from, into] = cluster.fork(&parent, 2).try_into().unwrap();
        cluster.edit(&from, "make -sB");
        cluster.edit(&into, "echo 3 > b.in");
        cluster.ok(&format!("merge {from} --into {into}"));
        assert_eq!(cluster.edit(&into, stale), "", "{setup}");
    }
}

#[test]
fn python_does_not_run_the_sources_bytecode_for_the_targets_edit() {
    let cluster = Cluster::start();
    let write = |value| format!("echo 'print({value})' > m.py; touch -d 2020-01-01 m.py");
    let run = "PYTHONDONTWRITEBYTECODE= python3 -c 'import m'; ls -d __pycache__";
    for git in ["git add .", "git add .; echo __pycache__ > .gitignore", "true"] {
        let parent = cluster.session(&format!("{}; git init -q; {git}", write(1)));
        for flags in ["", CODE] {
            let merged = pair(&cluster, &parent, run, &write(2), flags).unwrap();
            assert_eq!(cluster.edit(&merged, run), "2\n__pycache__", "{git} {flags}");
        }
    }
}

#[test]
fn caches_do_not_keep_a_directory_from_being_deleted() {
    let cluster = Cluster::start();
    let parent = cluster.session("mkdir old; touch old/m.py; echo __pycache__ > .gitignore");
    let cache = "mkdir old/__pycache__; touch old/__pycache__/m.pyc";
    // Either way, this is what `git merge` would leave in the directory of the side with the cache.
    for (source, target) in [(cache, "rm -r old"), ("rm -r old", cache)] {
        let merged = pair(&cluster, &parent, source, target, CODE).unwrap();
        assert_eq!(cluster.edit(&merged, "ls old"), "__pycache__");
    }

    cluster.edit(&parent, "rm .gitignore");
    let conflicts = pair(&cluster, &parent, cache, "rm -r old", CODE).unwrap_err();
    assert!(conflicts.contains("add/delete-directory: old/__pycache__/m.pyc"), "{conflicts}");
}

#[test]
fn the_side_whose_outputs_are_kept_has_its_own_files_in_the_middle_rank() {
    let cluster = Cluster::start();
    let parent = cluster.session(C_PROJECT);
    let order = "ls -rt main.c new a.c notes b.c | xargs";
    let earlier = "echo >> a.c; echo >> notes; touch -d @20 a.c; touch -d @30 notes";
    let built = format!("{earlier}; touch own.o");
    for (source, target) in
        [("echo >> b.c; touch new", &*built), (&built, "echo >> b.c; touch new")]
    {
        let merged = pair(&cluster, &parent, source, target, CODE).unwrap();
        assert_eq!(cluster.edit(&merged, order), "main.c new a.c notes b.c", "{source}");
    }
}

#[test]
fn a_tracked_output_is_made_again_when_the_other_side_edits_its_input() {
    let cluster = Cluster::start();
    let parent = cluster.session(
        r"printf 'gen.h: gen.in more.in\n\tcat $^ > $@\n' > Makefile; echo 0 | tee gen.in > more.in
        make -s; echo '*.log' > .gitignore; git init -q; git add .; git commit -qm first",
    );
    let (edit, regenerate) = ("echo 11 > gen.in; touch new", "echo 22 > more.in; make -s");
    let with_log = format!("{regenerate}; touch make.log");
    for (source, target) in [(edit, regenerate), (&with_log, edit)] {
        let merged = pair(&cluster, &parent, source, target, CODE).unwrap();
        assert_eq!(cluster.edit(&merged, "make -s; xargs < gen.h"), "11 22", "{source}");
    }
}

#[test]
fn the_preset_dates_files_in_the_order_in_which_git_writes_them() {
    let cluster = Cluster::start();
    let parent = cluster.session(C_PROJECT);
    let edits = "mkdir d; touch d/z d/a; git add d; echo >> b.c; echo >> a.c";
    let built = "touch new; git add new; touch own.o";
    // `ls` puts files of one time in the reverse order.
    for (source, target) in [(edits, built), (built, edits)] {
        let merged = pair(&cluster, &parent, source, target, CODE).unwrap();
        let order = cluster.edit(&merged, "ls -drt a.c b.c d d/* | xargs");
        assert_eq!(order, "a.c b.c d/a d/z d", "{source}");
    }
}

#[test]
fn a_watched_directory_is_newer_than_the_outputs_and_an_ignored_one_is_not() {
    let cluster = Cluster::start();
    let parent = cluster.session(
        r"mkdir parts; touch parts/{kept,dropped}; echo 0 > package.json
        printf 'all: list modules\nlist: parts\n\tls parts > $@\n' > Makefile
        printf 'modules: package.json\n\tmkdir -p $@; cp $< $@; touch $@\n' >> Makefile
        printf 'list\nmodules\n' > .gitignore; git init -q; git add .; git commit -qm first",
    );
    let show = "make -s; cat list modules/package.json | xargs";
    let tried = "touch parts/tried; make -s; rm parts/tried";
    for (source, target, expected) in
        [("make -s", "git rm -q parts/dropped", "kept 0"), (tried, "touch new", "dropped kept 0")]
    {
        let merged = pair(&cluster, &parent, source, target, CODE).unwrap();
        assert_eq!(cluster.edit(&merged, show), expected, "{source}");
    }
    cluster.edit(&parent, "make -s");
    for flags in ["", CODE] {
        let (source, target) = ("touch modules/.cache", "echo 11 > package.json");
        let merged = pair(&cluster, &parent, source, target, flags).unwrap();
        assert_eq!(cluster.edit(&merged, show), "dropped kept 11", "{flags}");
    }
}

const COPYING_PROJECT: &str = r"printf 'out: in\n\tcp in out\n' > Makefile; echo old | tee in > out
    touch -d @1000 in; git init -q; git add .; git commit -qm first";

#[test]
fn a_tracked_output_that_the_source_restored_stays_older_than_its_input() {
    let cluster = Cluster::start();
    let (restore, edit) = ("make -s; git checkout -q out", "echo new > in; git commit -qam new");
    let in_base = cluster.session(&format!("{COPYING_PROJECT}; touch -d @2000 out; {edit}"));
    let in_parent = cluster.session(COPYING_PROJECT);
    cluster.edit(&in_parent, edit);
    for (parent, source) in [
        (&in_base, format!("{restore}; sleep 0.05; touch note")),
        (&in_parent, format!("touch note; {restore}")),
    ] {
        let merged = pair(&cluster, parent, &source, "touch other", CODE).unwrap();
        assert_eq!(cluster.edit(&merged, "make -s; cat out"), "new", "{source}");
    }
}

#[test]
fn a_file_that_is_dated_ahead_takes_no_other_into_the_future() {
    let cluster = Cluster::start();
    let parent = cluster.session(COPYING_PROJECT);
    let ahead = |name| format!("touch -d '+100 seconds' {name}");
    let source = format!("echo new > in; {}", ahead("theirs"));
    let merged = pair(&cluster, &parent, &source, &ahead("ours"), CODE).unwrap();
    assert_eq!(cluster.edit(&merged, "find in -newermt '+1 second'"), "");
}
