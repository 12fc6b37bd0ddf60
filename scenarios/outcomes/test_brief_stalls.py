"""Stalls that end before they are taken for an outage."""

import subprocess
import time
from contextlib import nullcontext, suppress

from harness import TRIGGER, Cluster, Result, known_issue, promise
from outcomes.test_command_clocks import is_timed_out, start


@known_issue(
    harm="wrong answer",
    text="A stall of a server or a store that is too short to be recognised counts against a"
    " command's time limit.",
    is_race=True,
)
def test_brief_stalls_of_a_server_time_no_command_out(cluster: Cluster) -> None:
    words = ["--", "sh", "-c", "echo; cat"]
    caller = start(cluster, cluster.container(), 3, *words, stdin=subprocess.PIPE, bufsize=0)
    assert caller.stdin and caller.stderr
    with suppress(BrokenPipeError):
        for _ in range(10):
            with cluster.frozen("server-0") if TRIGGER else nullcontext():
                caller.stdin.write(b"line\n")
                time.sleep(0.5 * TRIGGER)
            if caller.stderr.readline() != b"line\n":
                break
    promise(not is_timed_out(Result.of(caller)))
