"""`cluster drain`, while something happens to the host that it waits for."""

import os
import signal
import threading
from pathlib import Path

import pytest

from harness import PATIENCE, TRIGGER, Request, Result, Scene, eventually, promise


def test_a_waiting_drain_does_not_undo_an_undo(scene: Scene) -> None:
    cluster = scene.up()
    mount = cluster.resume()

    def is_ready() -> bool:
        return cluster.request("GET", f"{cluster.address('host-0')}/readyz", None).is_success

    drain = cluster.start("cluster", "drain", "host-0", *["--wait"] * TRIGGER)
    eventually(lambda: not is_ready())
    cluster.call("cluster", "drain", "host-0", "--undo")
    cluster.call("pause", mount.lease)
    Result.of(drain)
    promise(is_ready())


def test_a_drain_tells_of_writes_that_it_could_not_save(scene: Scene) -> None:
    cluster, store = scene.up_behind_proxy()
    mount, is_saving, may_save = cluster.resume(), threading.Event(), threading.Event()

    def hold_the_upload(request: Request) -> None:
        if len(request.body) > 100_000:
            is_saving.set()
            may_save.wait()

    store.rule = hold_the_upload
    (mount.path / "result").write_bytes(os.urandom(1 << 20))
    link, sent = scene.link(cluster.url), bytearray()
    link.watch = sent.extend
    drain = cluster.start(*cluster.through(link.url), "cluster", "drain", "host-0", "--pause")
    eventually(lambda: mount.lease.encode() in sent)
    assert is_saving.wait(PATIENCE)
    if TRIGGER:
        cluster.call("cluster", "kill", "host-0")
        cluster.call("cluster", "restart", "host-0")
    may_save.set()
    told = Result.of(drain)
    is_saved = cluster.run("cat", f"{mount.session}@saved", "result").code == 0
    assert is_saved != TRIGGER
    promise(is_saved or told.code != 0 or mount.lease in told.out + told.err, told)


def test_a_drain_waits_while_any_save_of_its_host_advances(scene: Scene) -> None:
    cluster, count = scene.up("--host-arg=--gbit-max=0.02"), 24 if TRIGGER else 1
    for child in cluster.call("fork", cluster.create(), f"-n{count}", "--resume")["children"]:
        Path(child["path"], "result").write_bytes(os.urandom((48 << 20) // count))
    drained = cluster.run("--json", "--timeout=5", "cluster", "drain", "host-0", "--pause")
    assert drained.kind in ("ok", "unavailable"), drained
    promise(drained.kind == "ok", drained)


@pytest.mark.parametrize("is_killed", [False, True])
def test_a_waiting_drain_names_only_leases_that_were_lost(scene: Scene, is_killed: bool) -> None:
    cluster = scene.up()
    paused, last = cluster.resume(), cluster.resume()
    link, sent = scene.link(cluster.url), bytearray()
    link.watch = sent.extend
    drain = cluster.start(*cluster.through(link.url), "cluster", "drain", "host-0", "--wait")
    eventually(lambda: sent.count(b"host-0") > 1 and sent.endswith(b"host-0"))
    cluster.call("pause", paused.lease)
    if is_killed:
        cluster.call("cluster", "kill", "host-0")
        cluster.call("cluster", "restart", "host-0")
    else:
        cluster.call("pause", last.lease)
    told = Result.of(drain)
    assert (told.code != 0, last.lease in told.err) == (is_killed, is_killed), told
    assert paused.lease not in told.err


def test_a_waiting_drain_names_the_lease_of_a_host_that_stays_dead(scene: Scene) -> None:
    cluster = scene.up(hosts=2)
    mount, link, sent = cluster.resume(), scene.link(cluster.url), bytearray()
    link.watch = sent.extend
    words = ["--timeout=15", "cluster", "drain", "host-0", "--wait"]
    drain = cluster.start(*cluster.through(link.url), *words)
    eventually(lambda: sent.count(b"host-0") > 1 and sent.endswith(b"host-0"))
    cluster.call("cluster", "kill", "host-0")
    promise(f"no last save: {mount.lease}" in Result.of(drain).err)


def test_a_waiting_drain_names_a_lost_lease_of_a_deleted_session(scene: Scene) -> None:
    cluster = scene.up()
    mount, link, sent = cluster.resume(), scene.link(cluster.url), bytearray()
    link.watch = sent.extend
    drain = cluster.start(*cluster.through(link.url), "cluster", "drain", "host-0", "--wait")
    eventually(lambda: sent.count(b"host-0") > 1 and sent.endswith(b"host-0"))
    drain.send_signal(signal.SIGSTOP)
    cluster.call("cluster", "kill", "host-0")
    cluster.call("cluster", "restart", "host-0")
    assert cluster.run("--json", "sync", mount.lease).kind == "fenced"
    if TRIGGER:
        cluster.call("delete", mount.session)
    drain.send_signal(signal.SIGCONT)
    promise(f"no last save: {mount.lease}" in Result.of(drain).err)
