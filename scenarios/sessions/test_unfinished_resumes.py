"""A resume that fails part way harms neither the lease before it nor the session."""

import os
import signal
import threading
import time
from contextlib import ExitStack
from pathlib import Path

import pytest

from harness import TRIGGER, Cluster, Proxy, Request, Scene, promise, within


def is_commit(request: Request) -> bool:
    return request.method == "PUT" and "/slots/" in request.path


def is_saved_after_takeover(cluster: Cluster, session: str, lease: str) -> bool:
    """Whether the takeover succeeded, or else the old lease can still save."""
    taken = cluster.run("resume", session, "--host=host-1", "--takeover", "--timeout=10")
    return taken.code == 0 or cluster.run("--json", "sync", lease).kind == "ok"


@pytest.mark.parametrize("lack", ["threads", "directory"])
def test_a_takeover_for_a_host_that_cannot_mount_leaves_the_old_lease(
    scene: Scene, lack: str
) -> None:
    cluster = scene.up(hosts=2)
    mount, pid = cluster.resume(), cluster.pid("host-1")
    with ExitStack() as mend:
        if TRIGGER and lack == "threads":
            limit = scene.cgroup("pids", pid)[0] / "pids.max"
            limit.write_text(str(len(os.listdir(f"/proc/{pid}/task")) + 4))
            mend.callback(limit.write_text, "max")
        elif TRIGGER:
            mounts = mount.path.parents[2] / "host-1"
            mend.callback(mounts.rename(mounts.with_name("moved")).rename, mounts)
            mounts.touch()
            mend.callback(mounts.unlink)
        promise(is_saved_after_takeover(cluster, mount.session, mount.lease))


def test_a_takeover_whose_host_dies_in_its_commit_loses_nothing_synced(scene: Scene) -> None:
    """The fence must come before the mount, so the old lease is over although the call fails."""
    cluster, store = scene.up_behind_proxy(hosts=2)
    mount = cluster.resume()
    (mount.path / "file").write_text("synced")
    cluster.call("sync", mount.lease)
    doomed = [cluster.pid("host-1")] * TRIGGER

    def kill_new_host(request: Request) -> None:
        if is_commit(request) and doomed:
            os.kill(doomed.pop(), signal.SIGKILL)

    store.rule = kill_new_host
    cluster.run("resume", mount.session, "--host=host-1", "--takeover", "--timeout=10")
    assert not doomed
    resumed = cluster.call("resume", mount.session, "--host=host-0", "--takeover")
    promise(Path(resumed["path"], "file").read_text() == "synced")
    promise(cluster.run("--json", "sync", mount.lease).kind == "fenced")


def spawn_in_a_stall(cluster: Cluster, store: Proxy) -> tuple[dict[str, object], str]:
    """Gives the request and its child. The commit lands only once the call has failed."""
    parent, has_failed = cluster.create(), threading.Event()

    def stall(request: Request) -> None:
        if TRIGGER and is_commit(request):
            has_failed.wait()

    store.rule = stall
    request = {"from": parent, "count": 1, "ttl_ms": 2000, "key": "k"}
    status = cluster.post("spawn", json=request).status_code
    has_failed.set()
    assert status == (503 if TRIGGER else 200)

    def children() -> set[str]:
        return {it["session"] for it in cluster.call("list")["sessions"]} - {parent}

    assert within(30, children)
    return request, children().pop()


def test_a_spawn_that_is_not_repeated_leaves_no_holder(scene: Scene) -> None:
    cluster, store = scene.up_behind_proxy()
    request, child = spawn_in_a_stall(cluster, store)
    promise(within(30, lambda: not cluster.call("show", child)["holder"]))
    cluster.call("fork", child)
    if TRIGGER:
        (mount,) = cluster.post("spawn", json=request).json()["children"]
        assert mount["session"] == child and os.listdir(mount["path"]) == ["file"]


@pytest.mark.parametrize("seconds_later", [0, 9])
def test_a_lease_that_its_leader_never_delivered_holds_up_no_fork(
    scene: Scene, seconds_later: int
) -> None:
    cluster, store = scene.up_behind_proxy()
    _, child = spawn_in_a_stall(cluster, store)
    cluster.call("cluster", "restart", "server-0")
    time.sleep(seconds_later)
    forked = cluster.run("--json", "fork", child)
    promise(forked.kind == "ok", forked)


def test_a_resume_that_mounted_nowhere_can_be_repeated_after_a_crash(scene: Scene) -> None:
    cluster, store = scene.up_behind_proxy(hosts=2)
    mounts = cluster.resume().path.parents[2] / "host-1"

    def repeat_after_crash(commits: list[bool]) -> str:
        words = ["--json", "resume", cluster.create(), "--host=host-1", "--key=key"]
        leader = cluster.pid("server-0")

        def crash(request: Request) -> None:
            if TRIGGER and is_commit(request) and commits and commits.pop(0):
                request.forward()
                os.kill(leader, signal.SIGKILL)

        moved = mounts.rename(mounts.with_name("moved"))
        mounts.touch()
        store.rule = crash
        assert cluster.run("--timeout=5", *words).kind != "ok"
        store.rule = lambda _: None
        mounts.unlink()
        moved.rename(mounts)
        cluster.call("cluster", "restart", "server-0")
        kind = cluster.run(*words).kind
        assert kind in ("ok", "fenced")
        return kind

    # The host's giving back is the second commit, unless one of the server's own comes first.
    for before in (1, 1, 2, 1, 3):
        promise(repeat_after_crash([False] * before + [True]) == "ok")
