//! What a merge leaves out, and how it says so.

use serde_json::json;

use crate::common::Cluster;
use crate::{C_PROJECT, CODE, pair, work_on_code};

#[test]
fn one_line_says_what_stays_behind_and_its_flag_brings_it() {
    let cluster = Cluster::start();
    let parent = cluster.session(&format!("{C_PROJECT}; echo '/out*' >> .gitignore"));
    let build = |name: &str| {
        format!(r#"mkdir "out's *"; cd out*; touch {name} $(printf '\377'){name} $(seq 20)"#)
    };
    let second = format!("touch {{a,b,c,d,e}}.o; mkdir z; mv *.o z; {}", build("two"));
    let (forks, notes) = work_on_code(&cluster, &parent, &[&build("one"), &second]);
    let notes = Vec::from_iter(notes.lines().filter(|line| !line.starts_with(&parent)));
    let [note] = notes[..] else { panic!("{notes:?}") };
    assert!(note.contains("out's *, z/a.o, z/b.o, z/c.o and 2 more stay behind"), "{note}");
    assert!(cluster.ok(&format!("log {parent} --json")).contains("/z/e.o"));

    let listing = "LC_ALL=C ls -Ab out* | tail -2 | xargs -d'\\n'";
    assert_eq!(cluster.edit(&parent, listing), r"one \377one");
    let flag = note.split_once("merge again with ").unwrap().1.split_once(" (or").unwrap().0;
    cluster.sh(&format!("forklog merge {} --into {parent} {CODE} {flag}", forks[1]));
    assert_eq!(cluster.edit(&parent, listing), r"two \377two");
}

#[test]
fn the_ignored_files_that_the_target_loses_are_named() {
    let cluster = Cluster::start();
    let parent = cluster.session(&format!(
        "{C_PROJECT}; printf '.env\\nout\\n' >> .git/info/exclude; mkdir out; touch .env out/x"
    ));
    // The first is a fast-forward.
    for work in ["true", "touch new"] {
        let [source, target] = cluster.fork(&parent, 2).try_into().unwrap();
        cluster.edit(&source, "git clean -qfdx");
        cluster.edit(&target, work);
        let merge = format!("merge {source} --into {target} {CODE}");
        let answer = cluster.json(&format!("{merge} --dry-run"));
        assert_eq!(answer["lost"], json!([{"path": ".env"}, {"path": "out"}]));
        assert!(cluster.ok(&format!("{merge} 2>&1")).contains("the target loses .env, out,"));
        assert!(cluster.ok(&format!("log {target} --json")).contains("/.env"));
    }
}

#[test]
fn in_an_image_the_target_keeps_the_logs_and_caches_that_it_changed() {
    let cluster = Cluster::start();
    let base = cluster.sh(
        "mkdir -p root/{etc,tmp,run,root,home/agent,srv/db,opt,var/{log,tmp,cache}}
        echo db:x:9:9::/srv/db:/bin/sh > root/etc/passwd; tar -C root -cf layer.tar .
        umoci init --layout oci; umoci new --image oci:a; umoci raw add-layer --image oci:a layer.tar
        forklog import --oci oci:a",
    );
    let parent = cluster.ok(&format!("create {base}"));
    let places = "tmp run var/{log,tmp,cache} {root,home/agent,srv/db}/.cache";
    let write = |text| format!("for it in {places}; do mkdir -p $it; echo {text} > $it/f; done");
    let clone = "git init -q tmp/in/app; echo source | tee tmp/in/app/f tmp/in/log > etc/new";
    let (source, target) = (format!("{}; {clone}", write("source")), write("target"));
    let merged = pair(&cluster, &parent, &source, &target, CODE).unwrap();
    let listing = "grep -rlx source . | sort | xargs; grep -rlx target . | wc -l; ls -A tmp/in/app";
    assert_eq!(cluster.edit(&merged, listing), "./etc/new ./tmp/in/app/f\n8\n.git\nf");

    let asked = pair(&cluster, &parent, &source, &target, "--preset code --take-source /run");
    assert_eq!(cluster.edit(&asked.unwrap(), "cat run/f tmp/f"), "source\ntarget");
    let typed = |text| format!("echo {text} | tee root/.bash_history > srv/db/.psql_history");
    let merged = pair(&cluster, &parent, &typed("source"), &typed("target"), CODE).unwrap();
    assert_eq!(cluster.edit(&merged, "cat root/.bash_history"), "target");
    let made = "mkdir -p tmp/d/e; echo 0 | tee tmp/d/e/old > tmp/f; git init -q tmp/app";
    let used = &cluster.fork(&parent, 1)[0];
    cluster.edit(used, made);
    let (add, remove) = ("echo 1 > tmp/d/e/new", "rm -r tmp/d");
    let replace = "rm -r tmp/d; echo 2 > tmp/d";
    for (source, target, expected) in [
        (add, remove, "f:0"),
        (remove, add, "d/e/new:1 d/e/old:0 f:0"),
        (add, replace, "d:2 f:0"),
        (replace, add, "d/e/new:1 d/e/old:0 f:0"),
        ("mv tmp/f tmp/g", "echo 3 > tmp/f", "d/e/old:0 f:3"),
    ] {
        let merged = pair(&cluster, used, source, target, CODE).unwrap();
        let found = cluster.edit(&merged, "cd tmp; grep -r --exclude-dir=app . | sort | xargs");
        assert_eq!(found, expected, "{source}, into {target}");
    }
    assert!(pair(&cluster, used, "echo 1 > tmp/app/f", "echo 2 > tmp/app/f", CODE).is_err());
    // A side cannot name more homes, and the preset knows these places only in an image.
    let moved = |text| {
        format!("echo a:x:1:1::/opt: >> etc/passwd; mkdir opt/.cache; echo {text} > opt/.cache/f")
    };
    assert!(pair(&cluster, &parent, &moved("source"), &moved("target"), CODE).is_err());
    assert!(
        pair(&cluster, &cluster.session("true"), &source.replace("> etc/new", ""), &target, CODE)
            .is_err()
    );
}

#[test]
fn a_glob_may_name_files_as_programs_see_them() {
    let cluster = Cluster::start();
    let create =
        |flags: &str| cluster.sh(&format!("forklog create $(forklog import base {flags})"));
    let merged_with = |parent: &str, glob: &str| {
        let source = "mkdir -p workspace; touch secret workspace/secret";
        let merged = pair(&cluster, parent, source, "true", &format!("--exclude '{glob}'"));
        cluster.edit(&merged.unwrap(), "find . -name secret")
    };
    cluster.sh("mkdir base");
    let (usual, moved) = (create(""), create("--at /srv/app"));
    assert_eq!(merged_with(&usual, "/workspace/secret"), "./workspace/secret");
    assert_eq!(merged_with(&moved, "/srv/app/secret"), "./workspace/secret");
    assert_eq!(merged_with(&moved, "/workspace/secret"), "./secret");
    let mount = cluster.ok(&format!("resume {}", cluster.fork(&usual, 1)[0]));
    assert_eq!(merged_with(&usual, &format!("{mount}/secret")), "./workspace/secret");
    let fork = &cluster.fork(&usual, 1)[0];
    cluster.refused(&format!("merge {fork} --into {usual} --exclude /workspace/"), "invalid");

    cluster.sh("mkdir base/workspace");
    assert_eq!(merged_with(&create(""), "/workspace/secret"), "./secret");
}

#[test]
fn what_stays_behind_is_recorded_for_no_other_file() {
    let cluster = Cluster::start();
    let root = cluster.session(
        "git init -q; printf 'run*.json\nout\n' > .gitignore; git add .; git commit -qm first",
    );
    let run = |text: &str| {
        format!("mkdir -p out; for it in out/x $(seq -f run%g.json 70); do echo {text} > $it; done")
    };
    for (file, add) in
        [("set.json", "git add set.json"), ("set.json", ":"), ("out/y", "git add -f out/y")]
    {
        let [trunk, point] = cluster.fork(&root, 2).try_into().unwrap();
        cluster.edit(&trunk, &run("trunk"));
        cluster.edit(&point, &format!("mkdir out; echo 1 > {file}; {add}"));
        let [remover, idle, editor] = cluster.fork(&point, 3).try_into().unwrap();
        cluster.edit(&remover, &format!("rm {file}; git add -u; {}", run("remover")));
        cluster.edit(&idle, "touch new");
        cluster.edit(&editor, &format!("echo 2 > {file}"));
        let merge = |from| format!("merge {from} --into {trunk} {CODE}");
        cluster.ok(&merge(&remover));
        assert!(cluster.ok(&format!("log {trunk} --json")).contains("*.json"));

        assert_eq!(cluster.forklog(&merge(&editor)).stdout.trim(), format!("edit/delete: {file}"));
        cluster.ok(&merge(&idle));
        cluster.edit(&trunk, &format!("test ! -e {file}"));
        // A file that stayed behind arrives once the source tracks it.
        cluster.edit(&remover, "git add -f run1.json");
        cluster.ok(&format!("{} --take-source run1.json", merge(&remover)));
        assert_eq!(cluster.edit(&trunk, "cat run1.json run2.json"), "remover\ntrunk");
    }
}
