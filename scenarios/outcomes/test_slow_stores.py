"""Commands and calls beside a store that is slow, and sound."""

import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import TRIGGER, Cluster, Mount, Reply, Request, Result, Scene, promise

STOPS = [["down"], ["restart", "host-1"], ["up", "--hosts=1"]]


def write_behind_a_slow_link(scene: Scene, mib: int, rate: float) -> tuple[Cluster, Mount]:
    """The link carries one pack at a time, at `rate` bytes a second.

    A host hangs up on its second copy of a pack once the first is stored, so that takes no time.
    """
    cluster, proxy = scene.up_behind_proxy(hosts=2)
    mount, link = cluster.resume(host="host-1"), threading.Lock()
    carried = set()

    def carry_slowly(request: Request) -> None:
        if len(request.body) > 1 << 16:
            with link:
                time.sleep(0 if request.path in carried else len(request.body) / rate)
                carried.add(request.path)

    proxy.rule = carry_slowly
    (mount.path / "file").write_bytes(os.urandom(mib << 20))
    return cluster, mount


def test_readers_wait_for_a_save_that_advances(scene: Scene) -> None:
    cluster, mount = write_behind_a_slow_link(scene, 24, 6e5)
    timeout, session = 12 if TRIGGER else 100, mount.session
    commands = [["ls", session], ["export", session, "exported"]]
    started = [cluster.start(f"--timeout={timeout}", *words) for words in commands]
    with cluster.client(timeout=timeout) as client, ThreadPoolExecutor() as threads:
        calls = [
            threads.submit(client.sync, mount.lease),
            threads.submit(client.read, session, "file", length=1),
            threads.submit(list, client.ls(session)),
            threads.submit(list, client.diff(session)),
        ]
    failures = [it.exception() for it in calls] + [Result.of(it).code for it in started]
    promise(not any(failures), failures)


def test_readers_outlast_their_timeout_on_a_slow_store(scene: Scene) -> None:
    cluster, proxy = scene.up_behind_proxy()
    session = cluster.create()
    cluster.call("cluster", "restart", "server-0")
    cluster.call("show", session)

    def delay_files(request: Request) -> None:
        if request.method == "GET" and "/packs/" in request.path and "/log/" not in request.path:
            time.sleep(3.8 * TRIGGER)

    proxy.rule = delay_files
    done = cluster.run("--timeout=3", "cat", session, "file")
    promise(done.out == "first\n", done)


def test_readers_give_up_a_save_that_is_stuck(scene: Scene) -> None:
    cluster, proxy = scene.up_behind_proxy()
    mount = cluster.resume()
    proxy.rule = lambda it: Reply(503) if it.method == "PUT" and "/packs/" in it.path else None
    (mount.path / "file").write_bytes(os.urandom(3 << 20))
    commands = [["ls"], ["export", "exported"], ["cat", "file"], ["diff"]]
    started = [cluster.start("--timeout=3", it[0], mount.session, *it[1:]) for it in commands]
    deadline = time.monotonic() + 40
    while (codes := [it.poll() for it in started]).count(None) and time.monotonic() < deadline:
        time.sleep(0.1)
    proxy.rule = lambda _: None
    promise(codes == [5] * len(commands), codes)


def test_a_sync_gives_up_on_a_silent_upload_whose_save_goes_on(scene: Scene) -> None:
    """A proxy that has taken a whole pack sends what a hung store sends, which is nothing."""
    cluster, proxy = scene.up_behind_proxy()
    mount, is_drained, data = cluster.resume(), threading.Event(), os.urandom(3 << 20)

    def hold(request: Request) -> None:
        if len(request.body) > 1 << 16:
            is_drained.wait()

    proxy.rule = hold
    try:
        (mount.path / "file").write_bytes(data)
        done = cluster.run("--json", "--timeout=3", "sync", mount.lease)
    finally:
        is_drained.set()
    promise(done.kind == "unavailable", done)
    cluster.call("sync", mount.lease)
    with cluster.client() as client:
        promise(client.read(f"{mount.session}@saved", "file") == data)


@pytest.mark.parametrize("stop", STOPS, ids=lambda it: it[0])
def test_a_host_that_is_saving_is_not_killed(scene: Scene, stop: list[str]) -> None:
    cluster, mount = write_behind_a_slow_link(scene, 80, 3e6)
    stopped = cluster.run("cluster", *stop, f"--timeout={12 if TRIGGER else 100}")
    cluster.call("cluster", "up")
    listed = cluster.run("--json", "ls", f"{mount.session}@saved")
    promise("warning" not in stopped.err and str(80 << 20) in listed.out, (stopped, listed))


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


def test_later_writes_fail_no_sync(scene: Scene) -> None:
    cluster, mount = write_behind_a_slow_link(scene, 24, 1e6)
    # The second sync waits for this one's save, and its own then takes in the later writes.
    cluster.start("sync", mount.lease)
    time.sleep(4)
    (mount.path / "small").write_text("small")
    sync = cluster.start("--timeout=10", "sync", mount.lease)
    time.sleep(5)
    if TRIGGER:
        (mount.path / "later").write_bytes(os.urandom(96 << 20))
    done = Result.of(sync)
    cluster.call("cluster", "kill", "host-1")
    promise(done.code == 0, done)
