//! Git says with the hook what it says without.

use crate::{FILES, Repository};

const STAGED: &str = "git add -A; git diff --cached --name-only";

/// Drops the first entry of the index, and keeps the extensions as they are, as dulwich does.
const DROP_FIRST_ENTRY: &str = r#"python3 - <<'END'
import hashlib, os
old = open(".git/index", "rb").read()
count = int.from_bytes(old[8:12], "big") - 1
end = 12 + (old.index(b"\0", 74) - 12) // 8 * 8 + 8
new = old[:8] + count.to_bytes(4, "big") + old[end:-20]
open(".git/index.lock", "wb").write(new + hashlib.sha1(new).digest())
os.rename(".git/index.lock", ".git/index")
END
"#;

#[test]
fn every_kind_of_change_is_found() {
    let repository = Repository::new();
    for (change, expected) in [
        ("next_second; echo x >f; touch -d 2021-01-01 f", " M f"),
        ("ln d/f link; git status >/dev/null; echo more >>link; rm link", " M d/f"),
        ("mv d y; ln -s y d", " D d/e/f| D d/f|?? d|?? y/"),
        ("rm f; mkdir f; touch f/new", " D f"),
        ("mv d/e y; mv x d/e; mv y x", " M d/e/f| M x/f"),
        ("mkdir d/e/new; git status >/dev/null; touch d/e/new/f", "?? d/e/new/"),
        (
            "touch d/e/a.o; git status >/dev/null; echo '!a.o' >d/.gitignore",
            "?? d/.gitignore|?? d/e/a.o",
        ),
        ("touch d/e/new; git add -N d/e/new; git status >/dev/null", " A d/e/new"),
        ("git rm -q --cached d/e/f", "D  d/e/f|?? d/e/"),
        (
            "mkdir x/git~1; git status >/dev/null; touch g; git status -s; touch x/git~1/f",
            "?? x/git~1/",
        ),
        (
            "git update-index --assume-unchanged f; echo x >>f; git status -s
            git update-index --no-assume-unchanged f",
            " M f",
        ),
    ] {
        repository.check(&format!("{change}; git status -s"), expected);
    }
}

#[test]
fn sessions_that_share_an_index_do_not_share_their_changes() {
    let repository = Repository::new();
    // So many new files make each session store a map of its own.
    let changes = [
        ("echo x >>d/e/f", " M d/e/f"),
        ("chmod +x x/f; touch d/new", " M x/f|?? d/new"),
        ("rm -r d/e", " D d/e/f"),
        ("true", ""),
    ];
    let forks = changes.map(|(change, _)| {
        let parent = repository.fork();
        repository.run(&parent, &format!("{change}; mkdir out; touch out/{{1..3000}}.o"));
        repository.cluster.fork(&parent, 1).remove(0)
    });
    for (fork, (_, expected)) in forks.iter().zip(changes).cycle().take(2 * changes.len()) {
        assert_eq!(repository.run(fork, "git status -s"), expected);
    }
}

#[test]
fn git_still_warns_of_an_ignore_file_that_it_cannot_read() {
    let script = "ln -s f d/.gitignore; git add d 2>/dev/null; git status >/dev/null 2>&1
        git status -s 2>&1 | grep -o 'unable to access'";
    Repository::new().check(script, "unable to access");
}

#[test]
fn a_write_to_a_mapped_page_is_found() {
    // The mapper starts no program, since each `close` would write its pages back.
    let store = r#"coproc python3 -c 'import mmap, os, sys
page = mmap.mmap(os.open("f", os.O_RDWR), 0); page[0] = 120; print(flush=True); sys.stdin.read()'
        read -u ${COPROC[0]}"#;
    let repository = Repository::new();
    repository.check(&format!("{store}; git status -s"), " M f");
    // The first gets plain git, and the second an answer that vouches for nothing.
    repository.check(&format!("{store}; git ls-files -m"), "f");
    repository.check(&format!("{store}; git rm f 2>/dev/null || echo kept"), "kept");
}

#[test]
fn what_one_command_took_for_clean_is_looked_at_by_the_next() {
    let repository = Repository::new();
    repository.check(&format!("chmod +x f; git -c core.fileMode=false status -s; {STAGED}"), "f");
    let hidden = "touch d/new; git -c core.excludesFile=<(echo) status -uno >/dev/null";
    repository.check(&format!("{hidden}; {STAGED}"), "d/new");
}

#[test]
fn a_library_may_shift_the_entries_under_the_bitmap() {
    let repository = Repository::new();
    let edit = "echo x >>x/f; touch g; git status >/dev/null";
    // The last entry is dirty, so the bitmap is now longer than the index.
    let script = format!("{edit}; {DROP_FIRST_ENTRY}");
    repository.check(&format!("{script} git status -s"), "D  .gitignore| M x/f|?? .gitignore");
    let in_place = script.replace("index.lock", "index");
    repository.check(&format!("{in_place} git show :f"), "f");

    let session = repository.fork();
    repository.run(&session, &script);
    repository.cluster.ok(&format!("export {session} out"));
    assert_eq!(repository.output("cd out;", "git status -s"), "D  .gitignore| M x/f|?? .gitignore");
}

#[test]
fn the_cache_of_untracked_files_counts_only_when_the_hook_has_checked_it() {
    let repository = Repository::new();
    // A directory changes again in the second in which git listed it and saved the listing.
    let trap = "next_second; touch d/one g; git status >/dev/null; touch d/two
        next_second; echo x >>f; git add f";
    for git in [
        "git",
        "env -i git",
        "FORKLOG_NO_GIT_HOOK=1 git",
        "git -c core.untrackedCache=keep -c core.fsmonitor=",
        r#"unshare -Urm sh -c 'mkdir in; mount -t tmpfs in in; exec git "$@"' sh"#,
    ] {
        repository.check(&format!("{trap}; {git} status -s"), "M  f|?? d/one|?? d/two");
    }
}

#[test]
fn a_mount_inside_the_work_tree_is_looked_at() {
    let script = "unshare -Urm sh -c 'mount -t tmpfs x x; touch x/new; git status -s'";
    Repository::new().check(script, " D x/f|?? x/new");
}

#[test]
fn another_index_or_work_tree_is_not_taken_for_the_usual_one() {
    let repository = Repository::new();
    let copy = "cp -p .git/index .git/copy; echo x >>f; touch -d 2022-01-01 f; git add f";
    repository.check(&format!("{copy}; GIT_INDEX_FILE=.git/copy git status -s"), " M f");
    let gone = " D .gitignore| D d/e/f| D d/f| M f| D g| D h| D x/f";
    repository.check("git --work-tree=x status -s", gone);
    repository.check("ln -s ../.git x/.git; cd x; git status -s", gone);
    repository.check("git worktree add -q linked; cd linked; echo x >>g; git status -s", " M g");
    repository.check("cp -a .git x; cd x; git status -s", gone);
}

#[test]
fn an_index_that_is_replaced_while_git_runs_gets_no_short_answer() {
    // Git opens its trace when it has the index in hand, and waits there for a reader. The later
    // index keeps the token, as one that a library writes does.
    let script = r#"mkfifo .git/trace; echo x >>f; touch -d 2022-01-01 f; cp -p .git/index .git/first
        GIT_TRACE_FSMONITOR=$PWD/.git/trace git status -s &
        until grep -q .git/index /proc/$!/maps; do sleep 0.01; done
        FORKLOG_NO_GIT_HOOK=1 git add f
        python3 - <<'END'
import hashlib, os
first, later = open(".git/first", "rb").read(), open(".git/index", "rb").read()
new = later[:-20] + first[first.rindex(b"FSMN"):-20]
open(".git/new", "wb").write(new + hashlib.sha1(new).digest())
os.rename(".git/new", ".git/index")
END
        cat .git/trace >/dev/null; wait"#;
    assert_eq!(Repository::new().in_fork(script), " M f");
}

#[test]
fn a_git_hook_may_edit_files_in_the_midst_of_a_command() {
    let repository = Repository::new();
    let hook = |name: &str| {
        let body = r"#!/bin/sh\necho x >>g; touch d/new";
        format!("mkdir -p .git/hooks; printf '{body}' >.git/hooks/{name}; chmod +x .git/hooks/*")
    };
    let commit = "echo x >>f; GIT_EDITOR='grep d/new' git commit -qaem more; git status -s";
    repository.check(&format!("{}; {commit}", hook("pre-commit")), "#\td/new| M g|?? d/new");
    for (folder, git) in [("hooks", "git"), ("own", "git -c core.hooksPath=.git/own")] {
        let moved = format!(
            "{}; mv .git/hooks .git/moved; mv .git/moved .git/{folder}",
            hook("pre-commit")
        );
        repository
            .check(&format!("{moved}; {git} commit -am none | grep d/new || true"), "\td/new");
    }
    let patch =
        "echo y >g; git commit -qam g; git format-patch -q -1 -o .git; git reset -q --hard HEAD~";
    let am = "git am -q .git/*.patch >/dev/null 2>&1 || cat g";
    repository.check(&format!("{patch}; {}; {am}", hook("applypatch-msg")), "g|x");
}

#[test]
fn git_stages_its_own_edit_of_gitmodules() {
    let mut repository = Repository::new();
    let submodule = "git init -q sub; git -C sub commit -qm empty --allow-empty
        git submodule -q add ./sub sub; git submodule -q absorbgitdirs 2>/dev/null";
    repository.import(&format!("git init -q; {submodule}; {FILES}"), "");
    for command in ["mv sub other", "rm -q sub"] {
        repository.check(&format!("git {command}; git status -s .gitmodules"), "M  .gitmodules");
    }
}

#[test]
fn a_setting_in_a_nested_include_may_replace_the_hook() {
    let repository = Repository::new();
    for value in ["", "false", r#"printf 't\\0/\\0' #"#] {
        let script = format!(
            r#"git config include.path one; git config -f .git/one include.path two
            git config -f .git/two core.fsmonitor "{value}"
            next_second; touch d/one g; git status >/dev/null; touch d/two
            next_second; echo x >>f; git add f; git status -s"#
        );
        repository.check(&script, "M  f|?? d/one|?? d/two");
    }
}

#[test]
fn another_hook_keeps_its_record_of_dirty_entries() {
    // It tells of everything unless it is given its own token.
    let script = r#"git config include.path own
        git config -f .git/own core.fsmonitor 'printf "t\0"; test "$2" = t || printf / #'
        echo x >>f; git status -s; git status -s"#;
    Repository::new().check(script, " M f| M f");
}

/// The fault of gits from 2.32 to 2.42 shows in one run of sixteen. Debian 12 has such a git.
#[test]
fn a_diff_with_a_commit_shows_no_clean_file_as_deleted() {
    let script =
        "echo x >>g; for _ in $(seq 150); do /usr/bin/git diff HEAD --name-only; done | uniq";
    Repository::new().check(script, "g");
}

#[test]
fn git_needs_no_variable_and_no_program_from_the_path() {
    let script =
        "echo x >>f; env | grep -c ^GIT_CONFIG || env -i PATH=/none $(type -P git) status -s";
    Repository::new().check(script, "0| M f");
}

#[test]
fn an_entry_with_another_owner_is_refreshed_and_then_vouched_for() {
    let mut repository = Repository::new();
    let script = "git diff-files --name-only f; git status -s; git diff-files; looks";
    let expected = "f|0 files, 0 directories";
    let in_namespace =
        format!("export -f looks; unshare -U --map-user=7 --map-group=8 bash -c '{script}'");
    assert_eq!(repository.in_fork(&in_namespace), expected);
    repository.import(&format!("git init -q; {FILES}"), "--owner 7:8");
    assert_eq!(repository.in_fork(script), expected);
}

#[test]
fn a_closed_directory_is_closed_to_the_hook_too() {
    // The namespace takes away root's privileges, and leaves its files its own.
    let script = "chmod 0 d/e; unshare -U --map-user=1 git status -s 2>&1 | sort; chmod 755 d/e";
    let expected =
        "d/e/f: Permission denied|warning: could not open directory 'd/e/': Permission denied";
    Repository::new().check(script, expected);
}

#[test]
fn a_repository_that_leaves_works_with_plain_git() {
    let mut repository = Repository::new();
    repository.import(&format!("git init -q; {FILES}; touch d/new"), "");
    repository.cluster.ok(&format!("export {} out", repository.session));
    let script = "git fsck; touch d/e/new; git status -s; grep -c 'FSMN\\|UNTR' .git/index || true";
    assert_eq!(repository.output("cd out;", script), "?? d/e/new|?? d/new|0");
}

#[test]
fn programs_that_take_turns_in_an_overlay_and_under_it_all_find_their_settings() {
    let script = r#"echo >.git/changed
        unshare -m bash -ec 'w=$PWD; mount -t tmpfs t $0; cd $0; mkdir u w m
        mount -t overlay o -o lowerdir=$w,upperdir=u,workdir=w m; echo x >>m/f
        for round in 1 2; do for command in "status -s" "log -1" diff "rev-parse HEAD"; do
            git -C m $command; git -C $w $command; git -C $w --git-dir=$0/m/.git $command
            cat m/.git/.forklog-git-hook
        done; done >/dev/null
        git -C m commit -qam edit; git -C m status -s' "$(mktemp -dp ~)"; looks"#;
    let repository = Repository::new();
    let mount = repository.cluster.resume(&repository.fork(), "");
    let seen = repository.output(&format!("cd {};", mount.path.display()), script);
    assert_eq!(seen, "0 files, 0 directories");
}

#[test]
fn a_new_index_takes_no_finding_from_an_earlier_one_where_they_differ() {
    let mut repository = Repository::new();
    let many = "mkdir -p wide/{1..60}; for d in wide/*; do echo >$d/f; done";
    repository.import(&format!("git init -q; {many}; {FILES}"), "");
    // None of these changes the work tree, so only the index tells the answers apart.
    let other_blob = "100644,$(git rev-parse HEAD:g)";
    for (change, expected) in [
        ("git rm -q --cached wide/7/f".to_owned(), "D  wide/7/f|?? wide/7/"),
        (format!("git update-index --cacheinfo {other_blob},wide/7/f"), "MM wide/7/f"),
        (format!("git update-index --add --cacheinfo {other_blob},d/a/new"), "AD d/a/new"),
        (format!("git update-index --add --cacheinfo {other_blob},wide/7/a"), "AD wide/7/a"),
    ] {
        // After plain git, the first `status` gives the index its cache again.
        let script = format!("git status -s; {change}; git status -s; git status -s");
        repository.check(&script, &[expected; 2].join("|"));
    }
}
