"""A supervisor stops a host by signalling all of its processes, as systemd does by default."""

import os
import signal
import subprocess
from contextlib import suppress
from pathlib import Path

import pytest

from harness import TRIGGER, Cluster, Mount, Result, Scene, eventually, promise, within
from harness.loads import is_alive
from harness.processes import Marked, line_to_shim

TRIES = 25


def start_waiting(
    cluster: Cluster, mount: Mount, script: str
) -> tuple[subprocess.Popen, list[int]]:
    """Leaves a command waiting after `script`. Gives its caller, and its line to the shim."""
    command = Marked(f"{script}; echo; read line; :")
    caller = cluster.start("--json", "exec", mount.lease, *command.words, stdin=subprocess.PIPE)
    assert caller.stderr and caller.stderr.readline()
    return caller, line_to_shim(command.pids()[0])


def terminate(line: list[int]) -> None:
    """As in a cgroup's list, the oldest comes first. Its signal may get the others killed."""
    for process in [os.pidfd_open(pid) for pid in reversed(line)]:
        with suppress(ProcessLookupError):
            signal.pidfd_send_signal(process, signal.SIGTERM)
        os.close(process)


def has_pending_sigterm(pid: int) -> bool:
    pending = Path(f"/proc/{pid}/status").read_text().partition("ShdPnd:")[2].split()[0]
    return bool(int(pending, 16) >> (signal.SIGTERM - 1) & 1)


def test_a_stop_of_the_hosts_unit_is_not_the_commands_doing(cluster: Cluster) -> None:
    image = cluster.image()

    def codes() -> set[int]:
        command, host = Marked("echo; read line; :"), cluster.pid("host-0")
        leases = [cluster.resume(cluster.create(image)).lease for _ in range(4)]
        words = [["--timeout=10", "exec", lease, *command.words] for lease in leases * 4]
        callers = [cluster.start(*it, stdin=subprocess.PIPE) for it in words]
        assert all(it.stdout and it.stdout.readline() for it in callers)
        # The host is off its cores until the commands have died, as it may be on a busy machine.
        with cluster.frozen("host-0"):
            os.kill(host, signal.SIGTERM)
            for pid in command.pids() * TRIGGER:
                os.kill(pid, signal.SIGTERM)
            eventually(lambda: not TRIGGER or not command.pids())
        found = {it.wait() for it in callers}
        eventually(lambda: not is_alive(cluster, "host-0"))
        cluster.call("cluster", "restart", "host-0")
        assert found <= {125, 143}, found
        return found

    promise(all(codes() == {125} for _ in range(TRIES if TRIGGER else 3)))


@pytest.mark.parametrize("handler", ["-", "exit 0"], ids=["dies", "handles it"])
def test_a_signal_that_comes_before_the_hosts_is_not_the_commands_doing(
    cluster: Cluster, handler: str
) -> None:
    caller, line = start_waiting(cluster, cluster.container(), f"trap '{handler}' TERM")
    if TRIGGER:
        terminate(line)
        caller.wait(60)
    os.kill(cluster.pid("host-0"), signal.SIGTERM)
    caller.wait(60)
    promise(caller.returncode == 125, Result.of(caller))


@pytest.mark.parametrize(("handler", "code"), [("-", 143), ("exit 0", 0)])
def test_a_signal_to_a_command_alone_gives_the_status_that_wait_gives(
    cluster: Cluster, handler: str, code: int
) -> None:
    caller, line = start_waiting(cluster, cluster.container(), f"trap '{handler}' TERM")
    terminate(line[:1])
    promise(caller.wait(60) == code, Result.of(caller))


def test_no_command_can_pass_its_own_signal_off_as_a_stop(cluster: Cluster) -> None:
    done = cluster.exec(cluster.container(), f"{'kill $PPID 1;' * TRIGGER} exit 3")
    promise(done.code == 3, done)


# With no room for the record of a signal, the kernel names no sender.
FORGER = """#include <signal.h>
#include <sys/resource.h>
#include <unistd.h>
int main(void) {
    pid_t victims[] = {getppid(), 1};
    struct rlimit inherited;
    if (getrlimit(RLIMIT_SIGPENDING, &inherited) || inherited.rlim_cur)
        return 2;
    for (int at = 0; at < 2; at++)
        if (sigqueue(victims[at], SIGTERM, (union sigval){0}))
            return 1;
    return 3;
}"""


def test_a_signal_with_no_record_is_not_taken_for_a_stop(scene: Scene) -> None:
    # A command could use up the room instead, but that is the whole machine's.
    cluster = scene.cluster(inside=["prlimit", "--sigpending=0"])
    cluster.call("cluster", "up", "--servers=1", "--hosts=1", "--runtime=runc")
    Path("forger.c").write_text(FORGER)
    mount = cluster.container(f"gcc -static -o bin/forger {scene.directory}/forger.c")
    codes = [cluster.run("exec", mount.lease, "--", "forger").code for _ in range(2)]
    promise(codes == [3, 3], codes)


def test_the_next_command_hears_of_a_signal_to_an_idle_container(cluster: Cluster) -> None:
    mount, service = cluster.container(), Marked("(sleep 999; :) > /dev/null 2>&1 &")
    cluster.run("exec", mount.lease, *service.words).ok()
    if TRIGGER:
        # The supervisor exits a moment after it has reported.
        eventually(lambda: len(line_to_shim(service.pids()[0])) == 3)
        terminate(line_to_shim(service.pids()[0])[:-1])
    kinds = [cluster.exec(mount, "true", "--json").kind for _ in range(2)]
    promise(kinds == ["interrupted" if TRIGGER else "ok", "ok"], kinds)


@pytest.mark.parametrize(
    ("earlier", "own"), [("kill 1;", ""), ("", "kill 1;")], ids=["earlier command", "same command"]
)
@pytest.mark.parametrize("reaches_shim", [True, False], ids=["with the shim", "without"])
def test_a_signal_from_inside_hides_none_from_outside(
    cluster: Cluster, earlier: str, own: str, reaches_shim: bool
) -> None:
    mount = cluster.container()
    cluster.exec(mount, f"{earlier * TRIGGER} :").ok()
    caller, line = start_waiting(cluster, mount, f"{own * TRIGGER} trap 'exit 0' TERM")
    if not reaches_shim:
        line.pop()
        promise(within(60, lambda: not has_pending_sigterm(line[-1])))
    terminate(line)
    caller.wait(60)
    promise(caller.returncode == 125, Result.of(caller))


def test_a_signal_to_the_shim_counts_as_a_stop(cluster: Cluster) -> None:
    mount = cluster.container()
    caller, line = start_waiting(cluster, mount, "trap 'exit 0' TERM")
    terminate([line[0], line[-1]] if TRIGGER else line)
    promise(caller.wait(60) == 125, Result.of(caller))
    promise(cluster.exec(mount, "exit 3").code == 3)
