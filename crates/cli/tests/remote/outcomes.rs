//! An outcome says whose doing it was, and comes with all of the output.

use serde_json::{Value, json};

use crate::common::{Cluster, Mount, eventually, unmeasured};
use crate::{cluster, exec, outcome, sleep_in, start};

const SMALL_MEMORY: &str = "--host-arg=--container-memory-mib=256";
const GLUTTON: &str = "dd if=/dev/zero of=/dev/null bs=1G count=1";

fn ending(cluster: &Cluster, mount: &Mount, script: &str) -> Value {
    unmeasured(cluster.forklog(&format!("--json {}", exec(mount, "", script))).json())
}

#[test]
fn output_that_comes_after_the_exit_is_kept_or_marked() {
    let cluster = cluster("");
    let mount = cluster.resume(&cluster.session(""), "");
    let logged = exec(&mount, "", "exec > >(tee /tmp/log); echo passed");
    assert_eq!(
        cluster.sh(&format!("for i in $(seq 20); do forklog {logged}; done | uniq -c | xargs")),
        "20 passed"
    );
    // The caller is away for longer than a late writer has.
    let late = exec(&mount, "", "head -c 3000000 /dev/zero &");
    assert_eq!(cluster.sh(&format!("forklog {late} | (sleep 3; wc -c)")), "3000000");
    for endless in ["sleep 600 &", "yes &"] {
        let output = cluster.forklog(&format!("--json {} 2>/dev/null", exec(&mount, "", endless)));
        assert_eq!(unmeasured(output.json()), json!({ "exit": 0, "output_open": true }));
    }
}

#[test]
fn a_repeated_key_gives_the_outcome_and_marks_the_output_that_is_gone() {
    let cluster = cluster("");
    let mount = cluster.resume(&cluster.session(""), "");
    let once = format!("--json {}", exec(&mount, "--key k", "seq 500000; exit 7"));
    assert_eq!(unmeasured(cluster.forklog(&once).json()), json!({ "exit": 7 }));
    let again = cluster.forklog(&format!("--timeout 99 {once}"));
    assert_eq!((again.code, &again.json()["truncated"]), (7, &json!(true)));
    assert!(
        again.stderr.starts_with("\n[forklog left out ") && again.stderr.contains("\n500000\n")
    );
}

#[test]
fn a_program_that_cannot_start_fails_as_under_a_shell_whatever_its_name() {
    let cluster = cluster("");
    let files = "ln -s loop loop; echo '#!/absent' > script; echo true > bare; chmod +x script bare
        touch 'not found'";
    let mount = cluster.resume(&cluster.session(files), "");
    for (program, code) in [
        ("chdir.sh", 127),
        ("'permission denied'", 127),
        ("./bare/below", 127),
        ("./script", 127),
        ("'./not found'", 126),
        ("/tmp", 126),
        ("./loop", 126),
        ("./bare", 126),
    ] {
        let output =
            cluster.forklog(&format!("--json exec {} --image image -- {program}", mount.lease));
        assert_eq!(unmeasured(output.json()), json!({ "exit": code }), "{program}");
        assert!(output.stderr.starts_with("error: cannot run "), "{output}");
    }
}

#[test]
fn a_command_starts_as_under_docker_and_has_no_way_to_the_init() {
    let cluster = cluster("");
    let mount = cluster.resume(&cluster.session(""), "");
    let look = "echo $(umask) $(cat /proc/self/oom_score_adj) $(ls /proc/$$/fd)
        [ $(cut -d\" \" -f6 /proc/$$/stat) = $$ ] && echo leads
        for signal in PIPE HUP INT QUIT; do sh -c \"kill -$signal \\$\\$\"; echo $?; done 2>/dev/null";
    let seen = cluster.ok(&exec(&mount, "", look)).replace('\n', " ");
    assert!(seen.starts_with("0022 500 0 1 2 ") && seen.contains(" leads 141 129 130 "), "{seen}");
    let powers =
        |user| cluster.ok(&exec(&mount, user, "grep -c \"CapEff:.0*$\" /proc/self/status; true"));
    assert_eq!([powers("--user root"), powers("--user ann")], ["0", "1"]);
    let reach = "for fd in /proc/1/fd/* /proc/$PPID/fd/* /proc/1/mem; do [ -c $fd ] || ! (: <> $fd) || echo $fd; done; true";
    assert_eq!(cluster.ok(&exec(&mount, "", reach)), "");
    let long = "x".repeat(100_000);
    assert_eq!(
        cluster.ok(&format!(
            "{} {}",
            exec(&mount, "", "echo $# ${#3}"),
            "$(printf '%0100000d ' 1 2 3 4 5)"
        )),
        format!("4 {}", long.len())
    );
}

#[test]
fn killing_or_stopping_every_process_is_the_commands_own_doing() {
    let cluster = cluster("");
    let mount = cluster.resume(&cluster.session(""), "");
    let bystander = start(&cluster, &mount, "", "touch started; exec sleep 600");
    assert_eq!(ending(&cluster, &mount, "kill -9 -1; exit 3"), json!({ "exit": 3 }));
    assert_eq!(outcome(bystander).1, json!({ "exit": 137, "signal": 9 }));
    for (script, ended) in [
        ("kill -STOP -1; exit 4", json!({ "exit": 4 })),
        ("killall init; kill 1; kill -STOP 1; exit 5", json!({ "exit": 5 })),
        ("exit 137", json!({ "exit": 137 })),
        ("kill -SEGV $$", json!({ "exit": 139, "signal": 11 })),
    ] {
        assert_eq!(ending(&cluster, &mount, script), ended, "{script}");
    }
    assert_eq!(ending(&cluster, &mount, "killall -9 init; kill -9 $$")["exit"], 137);

    // A command that has killed its supervisor still has a time limit.
    let (sleep, count) = sleep_in(&mount);
    let script = format!("kill -9 $PPID; ({sleep} &); setsid {sleep} & {sleep}");
    assert_eq!(cluster.forklog(&exec(&mount, "--time-limit 2", &script)).code, 124);
    eventually("all are gone", || (cluster.sh(&count) == "0").then_some(()));
}

#[test]
fn a_kill_for_memory_is_named_and_not_laid_at_another_commands_door() {
    let cluster = cluster(SMALL_MEMORY);
    let mount = cluster.resume(&cluster.session(""), "");
    let killed = json!({ "exit": 137, "signal": 9, "out_of_memory": true });
    assert_eq!(ending(&cluster, &mount, &format!("exec {GLUTTON}")), killed);
    let child = ending(&cluster, &mount, &format!("{GLUTTON} || exit 2"));
    assert_eq!(child["out_of_memory"], true);
    assert_eq!(ending(&cluster, &mount, "kill -9 $$"), json!({ "exit": 137, "signal": 9 }));

    let waits = "touch started; until [ -e go ]; do sleep 0.05; done; exit 1";
    let bystander = start(&cluster, &mount, "", waits);
    assert_eq!(ending(&cluster, &mount, &format!("exec {GLUTTON}")), killed);
    cluster.within(&mount, "touch go");
    assert_eq!(outcome(bystander).1, json!({ "exit": 1 }));
}

#[test]
fn a_full_directory_or_process_table_is_the_commands_own_doing() {
    let cluster = cluster(&format!("{SMALL_MEMORY} --host-arg=--container-processes=64"));
    let mount = cluster.resume(&cluster.session(""), "");
    let (sleep, count) = sleep_in(&mount);
    cluster.ok(&exec(&mount, "", &format!("{sleep} >/dev/null 2>&1 &")));
    for dir in ["/dev/shm", "/tmp"] {
        let fill = format!("head -c 400000000 /dev/zero > {dir}/full");
        assert_eq!(ending(&cluster, &mount, &fill), json!({ "exit": 1 }), "{dir}");
    }
    cluster.ok(&exec(&mount, "", "rm /dev/shm/full /tmp/full"));
    let names = "i=0; while true > /tmp/$((i += 1)); do :; done; exit 6";
    assert_eq!(ending(&cluster, &mount, names), json!({ "exit": 6 }));
    assert_eq!(cluster.sh(&count), "1");

    let forks = "exec >/dev/null 2>&1; while :; do sleep 600 & done";
    let is_refused = || {
        let output = cluster.forklog(&format!("--json {}", exec(&mount, "", forks)));
        assert!(output.json()["exit"].is_u64(), "{output}");
        output.stderr.contains("too many processes").then_some(output.code)
    };
    // The shell fills the table, and then frees two places, which the next command takes.
    assert_eq!(is_refused(), None);
    let mut last = start(&cluster, &mount, "", "echo > started; exec sleep 600");
    assert_eq!(is_refused(), Some(126));
    cluster.pause(&mount);
    last.wait().unwrap();
}

#[test]
fn an_outcome_has_the_cpu_time_of_all_its_processes_and_the_peak_of_memory() {
    let cluster = cluster("");
    let mount = cluster.resume(&cluster.session(""), "");
    // The kernel kills the orphan after one second of CPU time, however busy the machine is.
    let script = "(sh -c \"ulimit -t 1; while :; do :; done\" &) | cat; dd if=/dev/zero of=/dev/null bs=50M count=1";
    let outcome = cluster.json(&exec(&mount, "", script));
    assert!(outcome["cpu_seconds"].as_f64().unwrap() > 0.9, "{outcome}");
    assert!(outcome["peak_memory_bytes"].as_u64().unwrap() > 50 << 20, "{outcome}");
    assert_eq!(outcome["waited_seconds"], 0.0);
}
