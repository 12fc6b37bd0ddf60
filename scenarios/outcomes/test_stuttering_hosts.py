"""A host that knows that it has stood still tells of it."""

import os
import signal
import time

import pytest

from harness import TRIGGER, Cluster, Result, known_issue, promise
from outcomes.test_command_clocks import start

pytestmark = pytest.mark.usefixtures("ahead_of_others")


@known_issue(
    harm="wrong answer",
    text="Freezes of a host that each last under a second are scored, although it could know of"
    " them.",
)
def test_many_short_freezes_of_a_host_are_a_stall(cluster: Cluster) -> None:
    mount, host = cluster.container(), cluster.pid("host-0")
    script = "echo; until [ -e end ]; do echo > file; usleep 20000; done"
    caller = start(cluster, mount, 600, "--", "sh", "-c", script)
    for seconds in [0.5] * 12 if TRIGGER else [6]:
        os.kill(host, signal.SIGSTOP)
        time.sleep(seconds)
        os.kill(host, signal.SIGCONT)
        time.sleep(0.3)
    (mount.path / "work/end").touch()
    promise((done := Result.of(caller)).json["waited_seconds"] >= 4, done)
