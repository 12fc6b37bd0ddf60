"""Time in which nobody could use a session does not count toward `--retention`."""

import time

import pytest

from harness import Scene, promise, within


@pytest.mark.parametrize(("stall", "end"), [("freeze server-0", "thaw server-0"), ("down", "up")])
def test_a_server_that_does_not_run_ages_no_session(scene: Scene, stall: str, end: str) -> None:
    cluster = scene.up("--server-arg=--retention=8s")
    base = cluster.base()
    began = time.monotonic()
    session = cluster.create(base)
    cluster.call("cluster", *stall.split())
    time.sleep(10)
    cluster.call("cluster", *end.split())
    assert within(120, lambda: cluster.run("--json", "show", session).kind == "not_found")
    # Times are in whole seconds. A slow machine can only make this later.
    promise(time.monotonic() - began > 10 + 8 - 2)
