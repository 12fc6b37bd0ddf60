"""What a leader knew of its unfinished resumes dies with it."""

import os
import signal
import threading
import time
from pathlib import Path

from harness import (
    PATIENCE,
    TRIGGER,
    Reply,
    Request,
    Scene,
    eventually,
    promise,
    within,
)

from .test_unfinished_resumes import is_commit, spawn_in_a_stall


def is_grant(request: Request, host: str) -> bool:
    return is_commit(request) and host.encode() in request.body


def test_a_resume_whose_server_dies_changes_no_owner(scene: Scene) -> None:
    cluster, store = scene.up_behind_proxy()
    session, server = cluster.create(), cluster.pid("server-0")
    is_granted = threading.Event()

    def crash_after_the_grant(request: Request) -> None:
        if is_grant(request, "host-0") and not is_granted.is_set():
            os.kill(server, signal.SIGKILL)
            request.forward()
            is_granted.set()

    store.rule = crash_after_the_grant
    if TRIGGER:
        caller = cluster.start("resume", session, "--host=host-0", "--owner=1000:1000")
        assert is_granted.wait(PATIENCE)
        caller.kill()
    cluster.call("cluster", "restart", "server-0")
    (child,) = cluster.call("fork", f"{session}@saved", "--resume")["children"]
    promise(os.stat(f"{child['path']}/file").st_uid != 1000)


def test_a_new_leader_shows_no_holder_that_never_mounted(scene: Scene) -> None:
    cluster, store = scene.up_behind_proxy()
    _, child = spawn_in_a_stall(cluster, store)
    if TRIGGER:
        os.kill(cluster.pid("server-0"), signal.SIGKILL)
        cluster.call("cluster", "restart", "server-0")
    promise(within(15 if TRIGGER else 60, lambda: not cluster.call("show", child)["holder"]))


def test_an_unanswered_resume_lets_no_fork_of_a_lease_skip_its_writes(scene: Scene) -> None:
    cluster, store = scene.up_behind_proxy(hosts=2)
    lost, is_granted = cluster.resume(), threading.Event()
    server, host = cluster.pid("server-0"), cluster.pid("host-1")
    (lost.path / "file").write_text("lost")
    cluster.call("cluster", "kill", "host-0")

    def stop_the_host(request: Request) -> Reply | None:
        if not is_grant(request, "host-1") or is_granted.is_set():
            return None
        os.kill(host, signal.SIGSTOP)
        reply = request.forward()
        is_granted.set()
        return reply

    eventually(lambda: cluster.run("--json", "--timeout=5", "fork", lost.session).kind == "held")
    if TRIGGER:
        store.rule = stop_the_host
        caller = cluster.start("resume", lost.session, "--host=host-1")
        assert is_granted.wait(PATIENCE)
        # The order to mount is sent meanwhile, unseen, and its answer will find the server stopped.
        time.sleep(1)
        os.kill(server, signal.SIGSTOP)
        caller.kill()
        os.kill(host, signal.SIGCONT)
        mounts = str(lost.path.parents[2] / "host-1" / "l-")
        within(10, lambda: mounts in Path("/proc/self/mounts").read_text(errors="replace"))
        os.kill(server, signal.SIGKILL)
    cluster.call("cluster", "restart", "server-0")
    forked = cluster.run("--json", "fork", lost.lease)
    promise(forked.kind == "fenced", forked)
    # The bare session is usable again only if that resume has applied, and so has a mount.
    bare = cluster.run("--json", "--timeout=15", "fork", lost.session)
    if bare.kind != "held":
        assert bare.kind == "ok", bare
        holder = cluster.call("show", lost.session)["holder"]
        promise(holder["host"] == "host-1" and cluster.call("sync", holder["lease"]), holder)
