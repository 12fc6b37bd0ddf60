"""The host records whose doing each service's end was, and tells every caller who asks."""

import os
import signal
import subprocess
import time
from typing import Any

import pytest

from commands.test_command_kills import CONFINED, HOG, until
from harness import Cluster, Mount, Result, Scene, eventually, promise
from harness.labs import with_programs
from harness.processes import Marked, kill_and_await, line_to_shim

CAP_SYS_ADMIN = 1 << 21
# It starts no process, so only process 1 itself has its mark.
WAITING = 'mkfifo /dev/shm/orders; exec 3<> /dev/shm/orders; echo up; read it <&3; eval "$it"'
# `trace PID SECONDS HOW` has a process killed after so long, by its own exit or by injection.
TRACER = """#include <signal.h>
#include <stdlib.h>
#include <sys/ptrace.h>
#include <sys/wait.h>
#include <unistd.h>
int main(int count, char **words) {
    int id = atoi(words[1]), injects = *words[3] == 'i';
    if (injects ? ptrace(PTRACE_ATTACH, id, 0, 0) : ptrace(PTRACE_SEIZE, id, 0, PTRACE_O_EXITKILL))
        return 1;
    sleep(atoi(words[2]));
    return injects && (waitpid(id, 0, __WALL) != id || ptrace(PTRACE_DETACH, id, 0, SIGKILL));
}
"""


def services(cluster: Cluster, mount: Mount) -> dict[str, Any]:
    return cluster.call("services", mount.lease)


def ended(cluster: Cluster, mount: Mount) -> dict[str, Any]:
    eventually(lambda: services(cluster, mount)["services"][0]["exit"] is not None)
    return services(cluster, mount)["services"][0]


def start_first(cluster: Cluster, mount: Mount, script: str = WAITING) -> int:
    """Starts a service as process 1, and gives the machine's id for it."""
    first = Marked(script)
    startup = {"services": {"main": {"command": first.words[1:]}}, "first": "main"}
    cluster.post("services", json={"lease": mount.lease, "startup": startup}).raise_for_status()
    eventually(lambda: any(it["output"] for it in services(cluster, mount)["services"]))
    (pid,) = first.pids()
    return pid


def mounted(cluster: Cluster, script: str = "") -> Mount:
    return cluster.resume(cluster.create(cluster.image(script), "--memory=128m"))


def running(cluster: Cluster, mount: Mount) -> subprocess.Popen:
    caller = cluster.start("--json", "exec", mount.lease, "--", "sh", "-c", "echo; sleep 999")
    assert caller.stderr
    assert caller.stderr.readline()
    return caller


@pytest.mark.parametrize("runtime", ["runc", "crun"])
@pytest.mark.parametrize("victim", ["process 1", "the init"])
def test_a_kill_from_outside_is_told_to_everyone(scene: Scene, runtime: str, victim: str) -> None:
    cluster = scene.up(f"--runtime={runtime}")
    mount = mounted(cluster)
    first, caller = start_first(cluster, mount), running(cluster, mount)
    promise(services(cluster, mount)["interrupted"] is None)
    kill_and_await(first if victim == "process 1" else line_to_shim(first)[-2])
    promise((outcome := Result.of(caller)).kind == "interrupted", outcome)
    # One command has heard of it, and the lease goes on in a new container.
    promise(cluster.exec(mount, "true", "--json").json["first_ended"])
    for _ in range(2):
        promise(ended(cluster, mount)["interrupted"] and services(cluster, mount)["interrupted"])


def test_asking_leaves_the_next_command_to_be_told(cluster: Cluster) -> None:
    mount = mounted(cluster)
    kill_and_await(start_first(cluster, mount))
    promise("process 1" in ended(cluster, mount)["interrupted"])
    promise(cluster.exec(mount, "true", "--json").kind == "interrupted")


def test_an_end_stays_the_leases_own_after_a_later_kill(cluster: Cluster) -> None:
    mount = mounted(cluster)
    init = line_to_shim(start_first(cluster, mount))[-2]
    outcome = cluster.exec(mount, "echo exit 3 > /dev/shm/orders; sleep 999", "--json").json
    promise((outcome["exit"], outcome["first_ended"]) == (137, True), outcome)
    # The command's caller finds the end at its first look.
    found = services(cluster, mount)
    promise((found["services"][0]["exit"], found["interrupted"]) == (3, None), found)
    kill_and_await(init)
    found = services(cluster, mount)
    promise(found["interrupted"] and found["services"][0]["interrupted"] is None, found)


@pytest.mark.parametrize(
    "script",
    [
        f"echo exec {HOG} > /dev/shm/orders",
        "prlimit --pid 1 --cpu=1:1; echo 'while :; do :; done' > /dev/shm/orders",
        "prlimit --pid 1 --rss=$(($(ulimit -m) << 10)):",
        "touch go",
    ],
    ids=["memory", "a limit on CPU time", "a command's mark", "an earlier command's daemon"],
)
def test_a_sigkill_that_the_lease_brings_about_is_its_own(cluster: Cluster, script: str) -> None:
    """An agent could otherwise void its own score."""
    mount = mounted(cluster, with_programs("prlimit"))
    if script == "touch go":
        kill = "kill -9 $(grep -l 'mkfif[o]' /proc/[0-9]*/cmdline | cut -d/ -f3)"
        daemon = f"({CONFINED}; {until('go')}; {kill}) > /dev/null 2>&1 &"
        cluster.exec(mount, daemon, "--no-services").ok()
    start_first(cluster, mount)
    limit = ["--time-limit=3"] * ("--rss" in script)
    promise(cluster.exec(mount, f"{script}; sleep 999", *limit).code in (124, 137))
    found = ended(cluster, mount)
    promise((found["signal"], found["interrupted"]) == (9, None), found)
    cluster.exec(mount, "true").ok()


def with_tracer(cluster: Cluster) -> Mount:
    source = cluster.scene.directory / "trace.c"
    source.write_text(TRACER)
    return mounted(cluster, f"gcc -static -o bin/trace {source}")


@pytest.mark.parametrize("script", ["trace 1 0 exit", "trace 1 2 exit", "trace 1 0 inject"])
def test_a_tracers_kill_of_process_1_is_the_leases_own(cluster: Cluster, script: str) -> None:
    mount = with_tracer(cluster)
    start_first(cluster, mount)
    promise((done := cluster.exec(mount, f"{script}; sleep 999")).code == 137, done)
    found = ended(cluster, mount)
    promise((found["signal"], found["interrupted"]) == (9, None), found)


def test_a_tracer_of_another_process_works_and_hides_no_kill(cluster: Cluster) -> None:
    mount = with_tracer(cluster)
    first = start_first(cluster, mount)
    script = "sleep 999 & trace $! 0 exit; wait $!; [ $? = 137 ] && sleep 3"
    cluster.exec(mount, script).ok()
    kill_and_await(first)
    promise(ended(cluster, mount)["interrupted"])


@pytest.mark.parametrize("is_own", [True, False], ids=["own", "from outside"])
def test_an_end_is_judged_although_its_supervisor_was_killed(
    cluster: Cluster, is_own: bool
) -> None:
    mount = mounted(cluster, with_programs("prlimit"))
    first = start_first(cluster, mount)
    kill_and_await(line_to_shim(first)[1])
    if is_own:
        spin = "prlimit --pid 1 --cpu=1:1; echo 'while :; do :; done' > /dev/shm/orders"
        cluster.exec(mount, spin).ok()
    else:
        kill_and_await(first)
    promise(((found := ended(cluster, mount))["interrupted"] is None) == is_own, found)
    if is_own:
        cluster.exec(mount, "true").ok()


def test_a_kill_for_memory_that_process_1_has_outlived_hides_no_other(cluster: Cluster) -> None:
    mount = mounted(cluster)
    first = start_first(cluster, mount)
    order = f"echo '{HOG}; touch over; read it <&3' > /dev/shm/orders"
    outcome = cluster.exec(mount, f"{order}; {until('over')}; sleep 5", "--json").json
    assert outcome["memory_kills"] == 1
    kill_and_await(first)
    promise(ended(cluster, mount)["interrupted"])


def test_a_command_that_keeps_running_out_of_memory_hides_no_other_kill(cluster: Cluster) -> None:
    mount = mounted(cluster)
    first = start_first(cluster, mount)
    hogs = f"(while :; do {HOG}; touch over; done) > /dev/null 2>&1 & {until('over')}"
    cluster.exec(mount, hogs).ok()
    kill_and_await(first)
    promise(ended(cluster, mount)["interrupted"])


def test_a_shutdown_that_reaches_process_1_first_is_not_its_own_end(cluster: Cluster) -> None:
    mount = mounted(cluster)
    first = start_first(cluster, mount, f"trap 'exit 0' TERM; {WAITING}")
    cluster.exec(mount, "sleep 2").ok()
    init = line_to_shim(first)[-2]
    kill_and_await(first, signal.SIGTERM)
    # A supervisor takes a moment to go through a machine's processes.
    time.sleep(0.05)
    os.kill(init, signal.SIGTERM)
    found = ended(cluster, mount)
    promise(found["exit"] == 0 and "SIGTERM" in (found["interrupted"] or ""), found)


@pytest.mark.parametrize("runtime", ["runc", "crun", "runsc"])
def test_every_lease_starts_the_recorded_process_1(scene: Scene, runtime: str) -> None:
    cluster = scene.up(f"--runtime={runtime}")
    main = f"--service=main=echo $$ > /dev/shm/pid; {until('/dev/shm/end')}; exit 3"
    parent = cluster.create(cluster.image(), main, "--service=a=exec sleep 998", "--first=main")
    promise(cluster.run("--json", "fork", parent, "--first=other").kind == "invalid")
    look = "until grep . /dev/shm/pid; do sleep 0.1; done"

    def fork(*flags: str) -> Mount:
        return cluster.resume(cluster.call("fork", parent, *flags)["children"][0])

    promise(cluster.exec(fork("--first="), look).ok().out != "1\n")
    promise("first" not in cluster.call("show", fork("--service=main=").session)["startup"])
    mount = fork()
    promise(cluster.exec(mount, look).ok().out == "1\n")
    sets = cluster.exec(mount, "grep ^Cap /proc/1/status /proc/self/status").ok().out.split()
    promise(not any(int(it, 16) & CAP_SYS_ADMIN for it in sets[1::2]), sets)

    daemon = "(setsid sh -c 'while :; do echo >> beats; sleep 0.1; done' &); sleep 999"
    promise(cluster.exec(mount, daemon, "--time-limit=2").code == 124)
    names = cluster.call("processes", mount.lease)["processes"]
    promise({it["service"] for it in names} == {"a", "main"}, names)
    promise(cluster.exec(mount, "test -t 0 && kill -9 $$", "--tty", given=b"").code == 137)
    said = cluster.exec(
        mount, f"{CONFINED}; echo logged > /proc/1/fd/1; kill -9 -1; exit 5", "--json"
    )
    promise(said.json["exit"] == 5 and "first_ended" not in said.json, said)
    eventually(lambda: "logged" in services(cluster, mount)["services"][1]["output"])


@pytest.mark.parametrize("runtime", ["runc", "runsc"])
def test_the_end_of_process_1_kills_the_commands(scene: Scene, runtime: str) -> None:
    cluster = scene.up(f"--runtime={runtime}")
    main = f"--service=main={until('/dev/shm/end')}; exit 3"
    mount = cluster.resume(cluster.create(cluster.image(), main, "--first=main"))
    outcome = cluster.exec(mount, "touch /dev/shm/end; sleep 999", "--json").json
    promise((outcome["exit"], outcome["first_ended"]) == (137, True), outcome)
    found = services(cluster, mount)
    promise((found["services"][0]["exit"], found["interrupted"]) == (3, None), found)
    later = cluster.exec(mount, "true", "--json").json
    promise((later["exit"], later["first_ended"]) == (0, True), later)


@pytest.mark.parametrize("runtime", ["runc", "runsc"])
def test_each_process_is_listed_with_its_service(scene: Scene, runtime: str) -> None:
    cluster = scene.up(f"--runtime={runtime}")
    # Its daemon leaves its session, sheds its mark if it can, and outlives it.
    service = "--service=db=(ulimit -m 1; exec setsid sleep 999) &"
    mount = cluster.resume(cluster.create(cluster.image(), service))
    promise(cluster.cli("processes", mount.lease) == "")
    cluster.exec(mount, "tail -f /dev/null > /dev/null 2>&1 &").ok()
    listed = {"sleep (service db)", "tail"}
    eventually(lambda: set(cluster.cli("processes", mount.lease).splitlines()) == listed)
