"""A host is frozen for 90 s under its writers, and wakes after their sessions have moved."""

import os
import signal
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager

import pytest

from harness import Cluster, Mount, Result, Scene, promise
from harness.processes import Marked, line_to_shim
from rig import eventually

FREEZE_SECONDS = 90
KINDS = [[], ["--sealed", "--file-system=fuse"], ["--sealed", "--file-system=overlay"]]
# It prints each number once that is synced. It never waits for its caller, nor ends by itself.
WRITER = """n=0; while :; do
    n=$((n + 1)); echo $n >> log && sync log && echo $n; usleep 20000; done"""


class Writer:
    def __init__(self, cluster: Cluster, image: str, flags: list[str]) -> None:
        self.mount = cluster.resume(cluster.create(image, *flags))
        self.command = Marked(WRITER.replace("\n", " "))
        self.caller = cluster.start("exec", self.mount.lease, *self.command.words, bufsize=0)
        assert self.caller.stdout
        self.first_lines = b"".join(self.caller.stdout.readline() for _ in range(20)).decode()


@contextmanager
def stopped(pids: list[int]) -> Iterator[None]:
    with ExitStack() as stack:
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
            stack.callback(os.kill, pid, signal.SIGCONT)
        yield


def log_of(cluster: Cluster, mount: Mount) -> str:
    return cluster.exec(mount, "cat log").ok().out


@pytest.mark.parametrize(("frozen", "move"), [("host", "--takeover"), ("machine", "--wait")])
def test_a_host_that_wakes_adds_nothing(scene: Scene, frozen: str, move: str) -> None:
    cluster = scene.up("--runtime=runc", hosts=2)
    image = cluster.image()
    writers = [Writer(cluster, image, flags) for flags in KINDS]
    cluster.exec(writers[2].mount, "grep '^[^ ]* / overlay' /proc/mounts").ok()
    pids = [cluster.pid("host-0")]
    if frozen == "machine":
        lines = (line_to_shim(it.command.pids()[0]) for it in writers)
        pids += [pid for line in lines for pid in reversed(line)]

    with stopped(pids):
        wakes_at = time.monotonic() + FREEZE_SECONDS
        in_open_mount = writers[0].mount.path / "work/log"
        outsider = scene.spawn("sh", "-c", 'echo zombie >> "$0" && sync "$0"', in_open_mount)
        moved = [cluster.resume(it.mount.session, move, host="host-1") for it in writers]
        found = [log_of(cluster, it) for it in moved]
        for mount in moved:
            cluster.exec(mount, "echo moved >> log", "--sync").ok()
        time.sleep(max(0, wakes_at - time.monotonic()))

    promise(outsider.wait() != 0, "a write in the old mount was confirmed")
    for writer, mount, log in zip(writers, moved, found, strict=True):
        for call in ["sync"], ["exec", "--", "true"]:
            late = cluster.run("--json", call[0], writer.mount.lease, *call[1:])
            promise(late.kind == "fenced", late)
        ended = Result.of(writer.caller)
        promise(ended.code == 125 and "has ended because" in ended.err, ended)
        promise(log.split() == [str(n + 1) for n in range(len(log.split()))], log)
        promise(log.startswith(writer.first_lines + ended.out), (log, ended.out))
        eventually(lambda writer=writer: not writer.command.pids())
        promise(log_of(cluster, mount) == log + "moved\n")
        cluster.call("pause", mount.lease)
        # The host that woke must not serve its own tail from a cache.
        promise(log_of(cluster, cluster.resume(mount.session)) == log + "moved\n")
    cluster.call("check")
