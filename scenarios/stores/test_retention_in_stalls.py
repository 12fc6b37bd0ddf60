"""Time in which nobody could use a session does not count toward `--retention`."""

import time

from harness import Scene, promise, within


def test_a_frozen_server_ages_no_session(scene: Scene) -> None:
    cluster = scene.up("--server-arg=--retention=8s")
    base = cluster.base()
    began = time.monotonic()
    session = cluster.create(base)
    with cluster.frozen("server-0"):
        time.sleep(10)
    assert within(120, lambda: cluster.run("--json", "show", session).kind == "not_found")
    # Times are in whole seconds. A slow machine can only make this later.
    promise(time.monotonic() - began > 10 + 8 - 2)
