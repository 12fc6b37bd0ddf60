"""A caller that has waited for a frozen server says so, however that freeze ends."""

import os
import signal
import time

import pytest

from harness import TRIGGER, Result, Scene, known_issue, promise


@known_issue(
    harm="wrong answer",
    text="A server that freezes and is killed within 4 s leaves no evidence of the freeze, so a"
    " caller's `outage_seconds` lacks it.",
)
@pytest.mark.usefixtures("ahead_of_others")
def test_a_freeze_that_a_kill_ends_is_an_outage(scene: Scene) -> None:
    cluster = scene.up("--runtime=runc", servers=2)
    mount, leader = cluster.container(), cluster.call("cluster", "status")["shards"][0]["leader"]
    (other,) = {"server-0", "server-1"} - {leader}
    urls, pid = [cluster.address(it) for it in (other, leader)], cluster.pid(other)
    script = "echo; until [ -e go ]; do sleep 0.1; done"
    words = ["--json", "exec", mount.lease, "--", "sh", "-c", script]
    caller = cluster.start(*cluster.through(*urls), *words)
    assert caller.stderr and caller.stderr.readline()
    os.kill(pid, signal.SIGSTOP)
    (mount.path / "work/go").touch()
    time.sleep(2.2 if TRIGGER else 7)
    os.kill(pid, signal.SIGKILL)
    done = Result.of(caller)
    promise(done.json.get("outage_seconds", 0) >= 2, done)
