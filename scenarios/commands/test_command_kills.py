"""A kill reaches all that it should and nothing else, and is put down to whoever did it."""

import os
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from harness import (
    PATIENCE,
    TRIGGER,
    Cluster,
    Result,
    Scene,
    eventually,
    promise,
    within,
)
from harness.processes import Marked, shim_of

HOG = "dd if=/dev/zero of=/dev/null bs=300M count=1"
# This goes before `kill -9 -1`, so that it can never reach the machine's processes.
CONFINED = f"""own=$(readlink /proc/self/ns/pid) &&
    [ "$own" != "{os.readlink("/proc/self/ns/pid")}" ] || exit 99"""


def until(name: str) -> str:
    return f"until [ -e {name} ]; do sleep 0.1; done"


def can_run(pid: int) -> bool:
    """A killed process needs some of its container's time to exit, and so may stay for long."""
    try:
        lines = Path(f"/proc/{pid}/status").read_text().splitlines()
    except (FileNotFoundError, ProcessLookupError):
        return False
    facts = {name: rest for name, *rest in map(str.split, lines)}
    is_killed = int(facts["ShdPnd:"][0], 16) >> (signal.SIGKILL - 1) & 1
    return not is_killed and facts["State:"][0] not in "ZX" and facts["Threads:"] != ["0"]


def test_a_busy_command_is_dead_when_it_has_timed_out(cluster: Cluster) -> None:
    mount, count = cluster.container("", "--cpus=0.25"), 1000 if TRIGGER else 5
    command = Marked(
        "mkfifo /dev/shm/$$; exec 3<> /dev/shm/$$;"
        f" for each in $(seq {count}); do (read line <&3; while :; do :; done) & done;"
        f" yes '' | head -n {count} >&3; wait"
    )

    def outlives(limit: int) -> bool:
        done = cluster.run("exec", mount.lease, f"--time-limit={limit}", *command.words)
        assert done.code in (124, 125), done
        is_stopped = not any(map(can_run, command.pids()))
        return done.code == 124 and not (
            is_stopped and within(PATIENCE, lambda: not command.pids())
        )

    # On a slow machine the first limit may pass before the processes are all busy.
    promise(not any(outlives(limit) for limit in (10, 30)))


def test_a_time_limit_kills_a_daemon_after_kill_all(cluster: Cluster) -> None:
    mount = cluster.container()
    script = f"""{CONFINED}
        {"kill -9 -1; sleep 1" * TRIGGER}
        (setsid sh -c 'echo $$ > pid; exec sleep 999' > /dev/null 2>&1 &); sleep 999"""
    assert cluster.exec(mount, script, "--time-limit=8").code == 124
    pid = int((mount.path / "work/pid").read_text())
    promise(within(4, lambda: cluster.exec(mount, f"kill -0 {pid}").code == 1))


@pytest.mark.parametrize("runtime", ["runc", "crun", "runsc"])
def test_a_time_limit_kills_a_daemon_that_has_shed_its_mark(scene: Scene, runtime: str) -> None:
    cluster = scene.up(f"--runtime={runtime}")
    mount, shed = cluster.container(), "ulimit -m 4000000;" * TRIGGER
    script = f"""{CONFINED}
        {"kill -9 -1; sleep 1" * (runtime != "runsc")}
        ({shed} setsid sh -c 'echo $$ > pid; exec sleep 999' > /dev/null 2>&1 &); sleep 999"""
    assert cluster.exec(mount, script, "--time-limit=8").code == 124
    pid = int(cluster.exec(mount, "cat pid").ok().out)
    promise(within(4, lambda: cluster.exec(mount, f"kill -0 {pid}").code == 1))


@pytest.mark.parametrize("memory", ["32m", "64m", "128m"])
def test_full_shared_memory_leaves_a_small_container_running(cluster: Cluster, memory: str) -> None:
    mount = cluster.resume(cluster.create(None, f"--memory={memory if TRIGGER else '512m'}"))
    cluster.exec(mount, "echo kept > /dev/shm/first", f"--image={cluster.image()}").ok()
    fills = [cluster.exec(mount, f"cat /dev/zero > {it}/full") for it in ("/dev/shm", "/etc")]
    done = cluster.exec(mount, "rm /dev/shm/full /etc/full; cat /dev/shm/first")
    promise(all("No space" in it.err for it in fills) and done.out == "kept\n", (fills, done))


def test_a_terminal_survives_kill_all(cluster: Cluster) -> None:
    script = f"""{CONFINED}
        sleep 999 & kill -9 {"-1" if TRIGGER else "$!"}; sleep 3; echo after; exit 3"""
    done = cluster.exec(cluster.container(), script, "--tty")
    assert done.code != 99
    promise(done.code == 125 or (done.code == 3 and "after" in done.out), done)


def test_a_preempted_run_is_not_the_commands_doing(cluster: Cluster) -> None:
    session = cluster.create()

    def preempt() -> int:
        command = Marked("echo; read line; :")
        run = cluster.start("run", session, "--host=host-0", *command.words, stdin=subprocess.PIPE)
        assert run.stdout and run.stdout.readline()
        (pid,) = command.pids()
        # `run` is off its core until the command has died, as it may be on a busy machine.
        run.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, run.pid, os.WSTOPPED)
        run.terminate()
        if TRIGGER:
            os.kill(pid, signal.SIGTERM)
            eventually(lambda: not command.pids())
        run.send_signal(signal.SIGCONT)
        return run.wait()

    promise(all(preempt() == 125 for _ in range(30)))


def test_an_interrupted_key_stays_interrupted(cluster: Cluster) -> None:
    words = ["--json", "exec", cluster.container().lease, "--key=k", "--", "sh", "-c", "echo; cat"]
    caller = cluster.start(*words, stdin=subprocess.PIPE)
    assert caller.stderr and caller.stderr.readline()
    if TRIGGER:
        caller.terminate()
        caller.wait()
    first, repeat = Result.of(caller), cluster.run(*words, given=b"")
    assert first.kind == ("interrupted" if TRIGGER else "ok")
    promise(repeat.kind == first.kind, repeat)


def test_a_daemons_memory_kill_marks_no_other_command(cluster: Cluster) -> None:
    mount = cluster.container("", "--memory=128m")
    daemon = f"{until('go')}; {HOG if TRIGGER else 'true'}; touch done"
    cluster.exec(mount, f"({daemon}) > /dev/null 2>&1 &").ok()
    outcome = cluster.exec(mount, f"touch go; {until('done')}; exit 1", "--json").json
    assert outcome["exit"] == 1
    promise(not outcome.get("out_of_memory"), outcome)


def test_a_memory_kill_is_marked_beside_another_command(cluster: Cluster) -> None:
    mount = cluster.container("", "--memory=128m")
    if TRIGGER:
        other = cluster.start("exec", mount.lease, "--", "sh", "-c", "echo; sleep 999")
        assert other.stdout and other.stdout.readline()
    outcome = cluster.exec(mount, f"{HOG} || exit 2", "--json").json
    assert outcome["exit"] == 2
    promise(outcome.get("out_of_memory"), outcome)


def test_a_memory_kill_marks_no_command_that_was_killed_otherwise(cluster: Cluster) -> None:
    mount = cluster.container("", "--memory=128m")
    script = f"echo; {until('done')}; kill -9 $$"
    other = cluster.start("--json", "exec", mount.lease, "--", "sh", "-c", script)
    assert other.stderr and other.stderr.readline()
    if TRIGGER:
        assert cluster.exec(mount, HOG, "--json").json["out_of_memory"]
    cluster.exec(mount, "touch done").ok()
    outcome = Result.of(other).json
    assert outcome["exit"] == 137
    promise(not outcome.get("out_of_memory"), outcome)


@pytest.mark.parametrize("status", [0, 1, 137])
def test_a_job_that_is_handed_to_an_earlier_shell_counts_for_the_lease(
    cluster: Cluster, status: int
) -> None:
    mount = cluster.container("", "--memory=128m")
    cluster.exec(mount, f"({until('go')}; {HOG}; touch over) > /dev/null 2>&1 &").ok()
    outcome = cluster.exec(mount, f"touch go; {until('over')}; exit {status}", "--json").json
    assert outcome["exit"] == status
    promise((outcome.get("out_of_memory"), outcome.get("memory_kills")) == (None, 1), outcome)
    later = cluster.exec(mount, "exit 137", "--json").json
    promise(not {"out_of_memory", "memory_kills"} & later.keys(), later)


@pytest.mark.parametrize("runtime", ["runc", "crun"])
def test_a_command_finds_its_memory_limit_as_the_jvm_does(scene: Scene, runtime: str) -> None:
    cluster = scene.up(f"--runtime={runtime}")
    # The JVM follows the path of its cgroup only if the mount's root is `/`.
    script = """own=$(grep :memory: /proc/self/cgroup || grep ^0:: /proc/self/cgroup)
        set -- $(grep ' - cgroup .*memory' /proc/self/mountinfo ||
            grep ' - cgroup2 ' /proc/self/mountinfo)
        case $4 in /) cd $5${own##*:};; ${own##*:}) cd $5;; *) exit 9;; esac
        cat memory.limit_in_bytes || cat memory.max"""
    done = cluster.exec(cluster.container("", "--memory=128m"), script)
    promise(done.out == f"{128 << 20}\n", done)


def cap_host(scene: Scene, cluster: Cluster, mib: int) -> Path:
    # Containers lie below or beside the host's cgroup, so the cap is one level above that.
    group = scene.cap_memory(mib) / "host"
    group.mkdir()
    cluster.call("cluster", "kill", "host-0")
    cluster.inside = ["sh", "-c", 'echo $$ > "$0/cgroup.procs" && exec "$@"', str(group)]
    cluster.call("cluster", "restart", "host-0")
    cluster.inside = []
    return group.parent


@pytest.mark.heavy
def test_cached_files_earn_no_blame_for_the_hosts_kill(scene: Scene, cluster: Cluster) -> None:
    cap = cap_host(scene, cluster, 1200)
    mount = cluster.container("head -c 450M /dev/zero > large", "--memory=400m")
    hold = "dd if=/dev/zero bs=300M count=1 | (head -c 1; read line <&3; cat > /dev/null)"
    script = f"{'cat /large > /dev/null' if TRIGGER else ':'}; set -o pipefail; exec 3<&0; {hold}"
    command = Marked(script)
    caller = cluster.start("--json", "exec", mount.lease, *command.words, stdin=subprocess.PIPE)
    assert caller.stderr and caller.stderr.read(1)
    # The neighbour grows in pieces that are smaller than the command, until that has been killed.
    neighbours = ["pgrep", f"--ns={command.pids()[0]}", "--nslist=pid", "-x", "dd"]
    victim = int(subprocess.check_output(neighbours))
    piece = 'echo $$ > "$0/host/cgroup.procs"; exec "$1" -c "$2"'
    fill = "data = b'x' * (50 << 20); print(flush=True); input()"
    for _ in range(30):
        if not Path(f"/proc/{victim}/cwd").exists():
            break
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        scene.spawn("sh", "-c", piece, cap, sys.executable, fill, **pipes).stdout.readline()
    done = Result.of(caller)
    assert done.code, done
    promise(done.kind == "interrupted", done)


@pytest.mark.heavy
def test_an_overfull_host_is_not_the_commands_doing(scene: Scene, cluster: Cluster) -> None:
    image = cluster.image()
    cap_host(scene, cluster, 1000 if TRIGGER else 3000)
    # It prints once `dd` has filled its buffer, which stays until the input ends.
    hold = "dd if=/dev/zero bs=600M count=1 | (head -c 1; read line <&3; cat > /dev/null)"
    callers = []
    for _ in range(2):
        session = cluster.create(image, "--memory=700m")
        resumed = cluster.run("--json", "--timeout=20", "resume", session, "--host=host-0")
        if resumed.code and callers:
            return
        words = ["--", "sh", "-c", f"set -o pipefail; exec 3<&0; {hold}"]
        lease = resumed.ok().json["lease"]
        callers.append(cluster.start("exec", lease, *words, stdin=subprocess.PIPE))
        callers[-1].stdout.read(1)
    codes = [Result.of(caller).code for caller in callers]
    promise(set(codes) <= {0, 125}, codes)


def test_a_killed_shim_is_replaced(cluster: Cluster) -> None:
    mount = cluster.container()
    shim = shim_of(cluster, mount)
    if TRIGGER:
        os.kill(shim, signal.SIGKILL)
    promise(within(5, lambda: cluster.exec(mount, "true", "--timeout=10").code == 0))


def test_a_new_shim_repeats_nothing_and_tells_of_the_old_ones_end(cluster: Cluster) -> None:
    mount = cluster.container()
    Path("given").write_text("first")
    calls = [
        ["exec", mount.lease, "--key=command", "--", "sh", "-c", "echo ran >> log"],
        ["put", mount.lease, "--key=file", "given", "/work/given"],
    ]
    for call in calls:
        cluster.call(*call)
    cluster.exec(mount, "echo later > given").ok()
    for death in range(2):
        shim = shim_of(cluster, mount)
        os.kill(shim, signal.SIGKILL)
        eventually(lambda shim=shim: not Path(f"/proc/{shim}/cwd").exists())
        # Nobody was waiting, so the next command hears of it, and so does its repeat.
        calls.insert(0, ["exec", mount.lease, f"--key=next-{death}", "--", "touch", "never"])
        for call in calls * 2:
            assert cluster.run("--json", *call).kind == "interrupted", call
        assert cluster.exec(mount, "ls; cat log given").ok().out == "given\nlog\nran\nlater\n"
    cluster.call("put", mount.lease, "given", "/work/given")
    cluster.call("get", mount.lease, "/work/given", "got")
    assert Path("got").read_text() == "first"


def test_a_shim_that_left_no_keys_is_not_replaced(cluster: Cluster) -> None:
    """So it is with one whose disk was full."""
    mount = cluster.container()
    shim = shim_of(cluster, mount)
    (mount.path.parents[1] / ".sandboxes" / mount.lease / "shim-keys").unlink()
    os.kill(shim, signal.SIGKILL)
    eventually(lambda: not Path(f"/proc/{shim}/cwd").exists())
    for _ in range(3):
        assert "pause and resume" in cluster.exec(mount, "true").err


TRACED = """#include <signal.h>
#include <sys/ptrace.h>
void note(int signal) {}
int main(void) {
    signal(SIGUSR1, note);
    ptrace(PTRACE_TRACEME, 0, 0, 0);
    raise(SIGUSR1);
    return 7;
}"""


def test_a_command_that_has_its_parent_trace_it_has_its_own_outcome(cluster: Cluster) -> None:
    Path("traced.c").write_text(TRACED)
    mount = cluster.container(f"gcc -static -o bin/traced {cluster.scene.directory}/traced.c")
    done = cluster.run("exec", mount.lease, "--time-limit=60", "--", "traced")
    promise(done.code == 7, done)
