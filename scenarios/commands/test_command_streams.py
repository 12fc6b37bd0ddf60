"""`exec` copes with whatever its caller's streams, and its command's terminal, are like."""

import os
import select
import subprocess
import time

from harness import TRIGGER, Cluster, Result, eventually, promise, within
from harness.labs import with_programs


def is_full(pipe: int) -> bool:
    return not select.select([], [pipe], [], 0)[1]


def test_non_blocking_pipes_kill_no_command(cluster: Cluster) -> None:
    mount, (given, giver), (taker, taken) = cluster.container(), os.pipe(), os.pipe()
    for end in (given, taken):
        os.set_blocking(end, not TRIGGER)
    words = ["--", "sh", "-c", "head -c 1000000 /dev/zero; cat"]
    caller = cluster.start("exec", mount.lease, *words, stdin=given, stdout=taken)
    eventually(lambda: is_full(taken) or caller.poll() is not None)
    os.write(giver, b"!")
    for end in (given, giver, taken):
        os.close(end)
    with open(taker, "rb") as output:
        promise((len(output.read()), caller.wait()) == (1_000_001, 0))


def test_sigterm_ends_exec_behind_a_full_pipe(cluster: Cluster) -> None:
    mount, (taker, taken) = cluster.container(), os.pipe()
    with open(taker, "rb"), open(taken, "wb"):
        caller = cluster.start("exec", mount.lease, "--", "yes", stdout=taken)
        eventually(lambda: is_full(taken))
        caller.terminate()
        promise(within(30, lambda: caller.poll() == 125))


def test_a_kill_that_reached_no_server_is_not_reported_as_done(cluster: Cluster) -> None:
    words = ["--timeout=3", "--json", "exec", cluster.container().lease]
    caller = cluster.start(*words, "--", "sh", "-c", "echo; sleep 999")
    assert caller.stderr and caller.stderr.readline()
    cluster.call("cluster", "kill", "server-0")
    caller.terminate()
    done = Result.of(caller)
    cluster.call("cluster", "restart", "server-0")
    promise(done.kind == "unavailable", done)


def test_a_terminal_outlasts_its_commands_streams(cluster: Cluster) -> None:
    script = """exec < /dev/null > /dev/null 2>&1; sleep 1
        read line < /dev/tty; echo got$line > /dev/tty"""
    done = cluster.exec(cluster.container(), script, "--tty", "--time-limit=30", given=b"it\n")
    promise(done.code == 0 and "gotit" in done.out, done)


def test_a_shell_that_edits_lines_sees_the_end_of_its_input(cluster: Cluster) -> None:
    mount = cluster.container(with_programs("bash"))
    words = ["--tty", "--time-limit=30", "--", "sh", "-c", "sleep 1; exec /bin/bash --norc"]
    caller = cluster.start("exec", mount.lease, *words, stdin=subprocess.PIPE)
    time.sleep(0 if TRIGGER else 3)
    done = Result.of(caller, b"echo $((6 * 7))\n")
    promise(done.code == 0 and "42" in done.out, done)
