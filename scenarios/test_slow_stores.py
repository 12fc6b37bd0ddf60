"""An operator's commands beside a store that is slow, and sound."""

import os
import threading
import time

import pytest

from harness import TRIGGER, Reply, Request, Scene, promise

STOPS = [["down"], ["restart", "host-1"], ["up", "--hosts=1"]]


@pytest.mark.parametrize("stop", STOPS, ids=lambda it: it[0])
def test_a_host_that_is_saving_is_not_killed(scene: Scene, stop: list[str]) -> None:
    cluster, proxy = scene.up_behind_proxy(hosts=2)
    mount, data, link = cluster.resume(host="host-1"), os.urandom(80 << 20), threading.Lock()

    def carry_slowly(request: Request) -> None:
        if len(request.body) > 1 << 16:
            with link:
                time.sleep(len(request.body) / 3e6)

    proxy.rule = carry_slowly
    (mount.path / "file").write_bytes(data)
    stopped = cluster.run("cluster", *stop, f"--timeout={12 if TRIGGER else 100}")
    cluster.call("cluster", "up")
    listed = cluster.run("--json", "ls", f"{mount.session}@saved")
    promise("warning" not in stopped.err and str(len(data)) in listed.out, (stopped, listed))


@pytest.mark.parametrize("stop", STOPS[1:], ids=lambda it: it[0])
def test_a_host_that_had_to_be_killed_is_named(scene: Scene, stop: list[str]) -> None:
    cluster, proxy = scene.up_behind_proxy(hosts=2)
    mount = cluster.resume(host="host-1")
    proxy.rule = lambda it: Reply(503) if it.method == "PUT" and "/packs/" in it.path else None
    (mount.path / "file").write_bytes(os.urandom(2 << 20))
    stopped = cluster.run("cluster", *stop, "--timeout=8")
    proxy.rule = lambda _: None
    promise("writes that were not synced may be lost" in stopped.err, stopped)


def test_doctor_passes_a_store_that_throttles(scene: Scene) -> None:
    cluster, proxy = scene.up_behind_proxy()
    until = time.monotonic() + 14 * TRIGGER

    def throttle(request: Request) -> Reply | None:
        is_refused = "/checks/" in request.path and time.monotonic() < until
        return Reply(503, b"<Error><Code>SlowDown</Code></Error>") if is_refused else None

    proxy.rule = throttle
    done = cluster.run("doctor")
    promise(done.code == 0, done)
