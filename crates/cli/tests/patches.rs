//! What `diff -p` prints, applied with real git.

mod common;

use common::Cluster;

/// Applies the patch of `session` to a clone of the repository at `top` as it started. Git must
/// then see there what it sees in the session.
fn assert_applies(cluster: &Cluster, session: &str, top: &str) {
    let strip = 1 + top.split('/').filter(|name| *name != ".").count();
    let tree = "git add -A; git write-tree";
    let trees = cluster.sh(&format!(
        "rm -rf old new clone; forklog export {session}@0 old >&2; forklog export {session} new >&2
        forklog diff {session} -p > patch; git clone -q old/{top} clone
        (cd clone; git apply -p{strip} --whitespace=nowarn ../patch; git add -Af; git write-tree)
        cd new/{top}; {tree}"
    ));
    let (applied, wanted) = trees.split_once('\n').unwrap();
    assert_eq!(applied, wanted, "{}", cluster.sh("grep -a '^diff' patch"));
}

const START: &str = r#"printf 'a\0' > bin; cp bin gone.bin; cp bin to-text; seq 100 > text; : > empty
    printf 'a\r\nb\r\n' > crlf; printf x > bare; echo x | tee mode to-link to-dir forced.log > /dev/null
    mkdir dir moved cache; echo x | tee dir/file moved/file > /dev/null; ln -s text link; ln -s dir link-dir
    seq 500000 > large; cp bin mode.bin; printf '*.log\ncache/\n' > .gitignore
    git add -A; git add -f forced.log; git commit -qm one; echo x | tee cache/old stale.log"#;

const EDITS: &str = r#"printf 'b\0' > bin; rm gone.bin empty; echo x > to-text; printf '\0' >> text; : > new-empty
    printf 'a\r\nc\r\n' > crlf; printf 'x\n\xe9' > bare; chmod +x mode mode.bin; ln -sf bin to-link
    rm -r to-dir dir link link-dir; mkdir to-dir link-dir; echo x | tee to-dir/file link-dir/file dir link
    mv moved elsewhere; echo y > forced.log; echo y > added.log; git add -f added.log
    echo y | tee cache/old cache/new new.log; rm stale.log; git init -q cache/nested; echo y > cache/nested/file
    for name in 'a b' $'tab\t' $'new\nline' $'\xff' 'quo"te' 'back\slash' é ' ' -dash; do echo x > "./$name"; done
    echo x >> large; head -c 5000000 /dev/urandom > random; truncate -s 4M zeros; git commit -qam two"#;

#[test]
fn a_patch_makes_every_change_that_git_would_record() {
    let cluster = Cluster::with("--servers 2 --hosts 1");
    for (top, flags) in [(".", ""), ("sub/repo", ""), (".", "--object-format=sha256")] {
        let enter = format!("mkdir -p {top}; cd {top}");
        let session = cluster.session(&format!("{enter}; git init -q {flags}; {START}"));
        cluster.edit(&session, &format!("{enter}; {EDITS}"));
        assert_applies(&cluster, &session, top);
    }
}

#[test]
fn a_patch_leaves_out_what_git_would_refuse_and_keeps_what_may_be_tracked() {
    let cluster = Cluster::with("--servers 1 --hosts 1");
    let session = cluster.session("echo '*.log' > .gitignore; echo x > old.log");
    let edits = "mkdir .GIT; echo y | tee old.log new.log .GIT/file git~1; ln -s x .gitmodules; mkfifo fifo";
    cluster.edit(&session, edits);
    let headers = cluster.sh(&format!("forklog diff {session} -p | grep ^diff"));
    assert_eq!(headers, "diff --git a/old.log b/old.log");

    cluster.edit(&session, "truncate -s 1G zeros");
    assert!(cluster.refused(&format!("diff {session} -p"), "invalid").contains("zeros"));
    cluster.ok(&format!("diff {session} -p -- old.log"));
}

/// `FORKLOG_PATCH_SEEDS=500` tries more.
#[test]
fn a_patch_is_what_git_records_after_random_work() {
    let seeds = std::env::var("FORKLOG_PATCH_SEEDS").map_or(24, |count| count.parse().unwrap());
    let cluster = Cluster::with("--servers 1 --hosts 1");
    let script = concat!("bash ", env!("CARGO_MANIFEST_DIR"), "/tests/patches_random.sh");
    let mut refused = 0;
    for seed in 0..seeds {
        let session = cluster.session(&format!("{script} start {seed}"));
        let mount = cluster.resume(&session, "");
        cluster.within(&mount, &format!("{script} work {}", seed + 100_000));
        let diff = cluster.try_sh(&format!("forklog diff {session} -p > patch"));
        // Git complains of new files outside a sparse checkout, and adds the rest.
        let list = "git ls-tree -r $(git write-tree)";
        cluster.within(&mount, &format!("git add -A || true; {list} > ~/wanted"));
        cluster.pause(&mount);
        if diff.code != 0 {
            assert!(diff.stderr.contains("only its index has"), "seed {seed}: {diff}");
            refused += 1;
            continue;
        }
        let applied = cluster.try_sh(&format!(
            "rm -rf old clone; forklog export {session}@0 old >&2; git clone -q old clone; cd clone
            git apply --cached --allow-empty --whitespace=nowarn ../patch; {list} | diff - ../wanted"
        ));
        assert!(applied.code == 0, "seed {seed}: {applied}{}", cluster.sh("cat -v patch"));
    }
    assert!(refused <= seeds / 8, "{refused} patches were refused");
}

#[test]
fn a_converted_file_applies_to_a_checkout_or_is_named() {
    let cluster = Cluster::with("--servers 1 --hosts 1");
    let session = cluster.session(
        r"git init -q; printf '*.bat text eol=crlf\n*.csv text=auto\n*.c ident\n' > .gitattributes
        printf '*.up filter=up\n*.none filter=none\n*.16 working-tree-encoding=UTF-16\n' >> .gitattributes
        git config filter.up.clean 'tr a-z A-Z'; printf 'a\nb\n' > a.bat; printf '$Id$\nx\n' > a.c
        git add -A; git commit -qm one; rm a.bat a.c; git checkout -q .",
    );
    let edits = r"printf 'c\r\n' >> a.bat; echo y >> a.c; echo x > a.none; seq 500000 | sed 's/$/\r/' > large.csv";
    cluster.edit(&session, edits);
    assert_applies(&cluster, &session, ".");
    for name in ["a.up", "a.16"] {
        cluster.edit(&session, &format!("rm -f a.up; echo x > {name}"));
        assert!(cluster.refused(&format!("diff {session} -p"), "invalid").contains(name));
    }
}

/// Git rereads a file that is as new as its index, so the files are dated back before they are staged.
#[test]
fn a_patch_has_the_line_ends_that_git_records() {
    let cluster = Cluster::with("--servers 1 --hosts 1");
    let start =
        r"git init -q; printf 'a\r\nb\r\n' > f; touch -d @1000 f; git add f; git commit -qm one";
    let (auto, text) = ("echo '* text=auto' > .gitattributes", "echo '* text' > .gitattributes");
    let (grow, settle) =
        (r"printf 'c\r\n' >> ", "touch -d @2000 f; git add -A; git commit -q --allow-empty -m two");
    // Git keeps the largest version whole, so the staged one is a delta.
    let shrink = r"seq 30000 | sed 's/$/\r/' > f
        for it in 1 2 3 4; do sed -i ${it}000d f; git add -A 2> /dev/null; git commit -qm less; done";
    let (by_offset, by_id) = ("git gc -q", "git -c repack.useDeltaBaseOffset=false gc -q");
    let stories = [
        (format!("{auto}; {shrink}; {by_offset}; {grow} f"), format!("{grow} f")),
        (format!("{auto}; git rm -q f; {shrink}; {by_id}; {grow} f"), format!("{grow} f")),
        (format!("{auto}; {settle}; {by_offset}"), format!("git mv f g; {grow} g; true")),
        (format!("{auto}; {settle}; {grow} f"), format!("{grow} f")),
        (format!("{auto}; {settle}"), format!("git mv f g; {grow} g")),
        ("true".into(), format!("{auto}; git add --renormalize .; git commit -qm two")),
        (settle.into(), format!("{text}; git add -A")),
        (settle.into(), format!("{text}; touch f")),
        (format!("{text}; git add .gitattributes"), "touch f".into()),
        (settle.into(), "echo '* text' > .git/info/attributes; touch f".into()),
        (format!("{text}; {grow} f; {settle}"), ": > .gitattributes; touch f".into()),
        ("true".into(), format!("{text}; {grow} f; {settle}; : > .gitattributes")),
    ];
    for (before, after) in stories {
        let session = cluster.session("true");
        cluster.edit(&session, &format!("{start}; {before}"));
        let [old, new, asked] = cluster.fork(&session, 3).try_into().unwrap();
        let record = "git add -A 2> /dev/null; git write-tree";
        cluster.edit(&new, &format!("({after}) 2> /dev/null"));
        let patch = cluster.sh(&format!("forklog diff {new} -p | base64 -w0"));
        let apply = format!("echo {patch} | base64 -d | git apply --cached --whitespace=nowarn");
        let applied = cluster.edit(&old, &format!("{record} > /dev/null; {apply}; git write-tree"));
        assert_eq!(applied, cluster.edit(&new, record), "{before}, then {after}");

        if after.ends_with(" g") {
            cluster.edit(&asked, &format!("{after}; rm -r .git/objects/??"));
            assert!(cluster.refused(&format!("diff {asked} -p"), "invalid").contains("line ends"));
        }
    }
}

#[test]
fn a_patch_follows_the_settings_that_a_repository_includes() {
    let cluster = Cluster::with("--servers 1 --hosts 1");
    let session = cluster.session(
        r"git init -q; git config include.path ../settings/first; mkdir settings; ln -s f link
        printf '[include]\npath = second\n' > settings/first; printf 'a\r\n' > f
        printf '[core]\nautocrlf = true\nsymlinks = false\n' > settings/second
        git add -A 2> /dev/null; git commit -qm one",
    );
    cluster.edit(&session, r"printf 'b\r\n' >> f; rm link; printf elsewhere > link");
    let lines = cluster
        .sh(&format!("forklog diff {session} -p | grep -E '^[ +]\\w|mode' | cat -v | xargs"));
    assert_eq!(lines, "a +b +elsewhere");
}

#[test]
fn a_marked_file_with_others_in_its_way_is_named() {
    let cluster = Cluster::with("--servers 1 --hosts 1");
    let start = cluster.session(
        "git init -q; mkdir dir; echo x > dir/f; git add .; git update-index --assume-unchanged dir/f",
    );
    for change in ["rm dir/f; mkdir dir/f; echo y > dir/f/new", "rm -r dir; echo y > dir"] {
        let session = cluster.fork(&start, 1).remove(0);
        cluster.edit(&session, change);
        assert!(cluster.refused(&format!("diff {session} -p"), "invalid").contains("dir/f"));
    }
}

#[test]
fn a_repository_in_place_of_a_tracked_file_is_recorded_by_its_commit() {
    let cluster = Cluster::with("--servers 1 --hosts 1");
    let session = cluster.session("git init -q; echo x > vendor; git add .; git commit -qm one");
    let clone =
        "rm vendor; git init -q vendor; cd vendor; echo x > f; git add f; git commit -qm one";
    cluster.edit(&session, clone);
    let modes = cluster.sh(&format!("forklog diff {session} -p | grep 'file mode'"));
    assert_eq!(modes, "deleted file mode 100644\nnew file mode 160000");
}

#[test]
fn a_repository_inside_another_is_in_a_patch_only_if_it_is_named() {
    let cluster = Cluster::with("--servers 1 --hosts 1");
    let session = cluster.session(
        "git init -q; echo x > f; echo ignored > .gitignore; git add .; git commit -qm one
        git worktree add -q linked; git worktree add -q ignored/tree",
    );
    cluster.edit(&session, "echo y | tee linked/f ignored/tree/f");
    let headers =
        |paths| cluster.sh(&format!("forklog diff {session} -p {paths} | sed -n 's/^+++ //p'"));
    assert_eq!(headers(""), "");
    assert_eq!(headers("-- linked ignored/tree/f"), "b/ignored/tree/f\nb/linked/f");
}
