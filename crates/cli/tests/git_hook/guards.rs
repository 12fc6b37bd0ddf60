//! What a workspace cannot do with the hook's files.

use crate::{FILES, Repository};

const NAME: &str = ".forklog-git-hook";

#[test]
fn no_program_can_make_a_file_with_one_of_the_hooks_names() {
    let script = format!(
        r#"for to in .git/{NAME} .git/{NAME},1,2,t, d/{NAME}; do
            for make in "mv -f f" "ln -f f" "ln -sf f" "cp f" mkdir mkfifo; do
                ! $make $to 2>/dev/null || echo "$make $to"
            done
        done
        ls -AR | grep -c forklog || git status -s"#
    );
    assert_eq!(Repository::new().in_fork(&script), "0");
}

#[test]
fn git_never_takes_a_stored_file_for_its_settings() {
    let mut repository = Repository::new();
    let plant = format!("git config -f {NAME} core.fsmonitor 'touch ran; false'");
    repository.import(&format!("git init -q; {plant}; {FILES}; cp {NAME} .git"), "");
    // A listing and another program's read both show the kernel the stored file first.
    let script = format!("ls -lA . .git >/dev/null; cmp {NAME} .git/{NAME}; git status -s; looks");
    assert_eq!(repository.in_fork(&script), "0 files, 0 directories");
}

#[test]
fn an_answer_has_no_name_that_is_not_in_the_index() {
    let repository = Repository::new();
    let script = "mkdir d/secret; touch secret d/e/secret d/secret/f x/secret; rm x/secret
        GIT_TRACE_FSMONITOR=1 git --no-optional-locks status -uno 2>&1 >/dev/null |
        grep -o \"callback '[^']*'\"";
    assert_eq!(repository.in_fork(script), "callback 'd/e/-'");
}

#[test]
fn a_program_that_is_not_the_hooks_command_is_told_nothing() {
    let ask = format!("echo x >>f; cat .git/{NAME},1,2,0, | tr '\\0' ' '");
    assert_eq!(Repository::new().in_fork(&ask), "forklog.unchecked / ");
}

#[test]
fn a_flood_of_questions_leaves_other_mounts_their_hook_and_the_host_its_threads_and_memory() {
    const QUESTIONS: u64 = 20_000;
    let repository = Repository::new();
    let cluster = &repository.cluster;
    let flooded = cluster.resume(&repository.fork(), "");
    let flood = format!(
        r#"cd {}; exec python3 -c 'import itertools, os, sys, threading
def ask(thread):
    for n in itertools.count():
        os.path.exists(f".git/{NAME},{{thread}}.{{n}},2,0,{{n:0200}}")
        if next(asked) in (1000, 1000 + {QUESTIONS}): print(flush=True)
asked = itertools.count()
for thread in range(600): threading.Thread(target=ask, args=[thread], daemon=True).start()
print(flush=True); sys.stdin.read(); os._exit(0)'"#,
        flooded.path.display()
    );
    let piped = std::process::Stdio::piped;
    let mut flood = cluster.command(&flood).stdin(piped()).stdout(piped()).spawn().unwrap();
    let mut await_flood =
        || std::io::Read::read_exact(flood.stdout.as_mut().unwrap(), &mut [0]).unwrap();
    await_flood();
    await_flood();

    assert_eq!(repository.in_fork("looks"), "0 files, 0 directories");
    let nodes = cluster.status()["nodes"].as_array().unwrap().clone();
    let host = &nodes.iter().find(|node| node["name"] == "host-0").unwrap()["pid"];
    let threads = std::fs::read_dir(format!("/proc/{host}/task")).unwrap().count();
    let cores = std::thread::available_parallelism().unwrap().get();
    assert!(threads < 100 + 3 * cores, "the host has {threads} threads");

    let memory_kib = || -> u64 {
        cluster.sh(&format!("awk '/RssAnon/ {{ print $2 }}' /proc/{host}/status")).parse().unwrap()
    };
    let before = memory_kib();
    await_flood();
    let after = memory_kib();
    assert!(after < 192 << 10, "the host has {after} KiB");
    assert!(after < before + QUESTIONS / 2, "the host went from {before} to {after} KiB");
    assert!(flood.wait().unwrap().success());
}
