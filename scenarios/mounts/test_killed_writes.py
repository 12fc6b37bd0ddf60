"""A write that is killed before its host has read it leaves bytes in the kernel's page."""

import os
import signal
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path

from harness import TRIGGER, Scene, promise, within

WRITE = "os.pwrite(file, b'new', 0)"
TRIES = 6
"""The steps are ordered by pauses, which a stall of the machine can undo."""


class Step:
    """Another process that runs `statement` on the open `file` when it is told to.

    It is started beforehand, since a start closes the test's files, which waits for their host.
    """

    def __init__(self, scene: Scene, file: int, statement: str) -> None:
        ready = "print(flush=True)"
        program = f"import os; file = {file}; {ready}; input(); {ready}; {statement}"
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.DEVNULL}
        self.process = scene.spawn(sys.executable, "-c", program, pass_fds=[file], **pipes)
        assert self.process.stdout and self.process.stdout.readline()

    def begin(self) -> None:
        """Returns once the statement is waiting, or has ended."""
        assert self.process.stdin and self.process.stdout
        os.write(self.process.stdin.fileno(), b"\n")
        assert self.process.stdout.readline()
        self._settle()

    def _settle(self) -> None:
        within(5, lambda: ") R " not in Path(f"/proc/{self.process.pid}/stat").read_text())
        time.sleep(0.1)

    def begin_and_kill(self) -> None:
        self.begin()
        self.process.kill()
        self._settle()


def stop(pid: int) -> None:
    os.kill(pid, signal.SIGSTOP)
    threads = Path(f"/proc/{pid}/task")

    def is_stopped() -> bool:
        with suppress(OSError):
            return not any(") R " in it.read_text() for it in threads.glob("*/stat"))
        return False

    within(2, is_stopped)


def descendants(pid: int) -> list[int]:
    found = subprocess.run(["pgrep", "--parent", str(pid)], capture_output=True).stdout.split()
    return [it for child in map(int, found) for it in (child, *descendants(child))]


def test_a_mount_fails_once_its_host_and_helpers_are_killed(scene: Scene) -> None:
    def fails_at_once(name: str) -> bool:
        cluster = scene.cluster(name)
        cluster.call("cluster", "up", "--servers=1", "--hosts=1", "--shards=1")
        mount = cluster.resume(cluster.create(cluster.base("head -c 24M /dev/urandom > file")))
        host, file = cluster.pid("host-0"), os.open(mount.path / "file", os.O_RDWR)
        os.posix_fadvise(file, 0, 0, os.POSIX_FADV_RANDOM)
        os.pwrite(file, b"one", 0)
        os.fsync(file)
        writer, caller = Step(scene, file, WRITE), Step(scene, file, f"os.stat('{mount.path}/b')")
        first, second = (Step(scene, file, f"os.pread(file, 1, {at << 20})") for at in (12, 20))
        rewriter = Step(scene, file, "os.pwrite(file, b'two', 0); input()")
        store = cluster.pid("store")
        os.close(file)
        rewriter.begin()
        stop(store)
        # This read keeps a page locked, so the dropping of pages waits for it.
        first.begin()
        stop(host)
        writer.begin_and_kill()
        os.kill(host, signal.SIGCONT)
        within(3, lambda: len(descendants(host)) >= 2)
        time.sleep(0.5)
        helpers = descendants(host)
        stop(host)
        second.begin()
        for pid in [*helpers * TRIGGER, host]:
            with suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
        os.kill(store, signal.SIGCONT)
        time.sleep(1)
        caller.begin()
        has_failed = within(15, lambda: caller.process.poll() is not None)
        cluster.call("cluster", "restart", "host-0")
        return has_failed

    promise(all(fails_at_once(f"cluster-{n}") for n in range(TRIES if TRIGGER else 1)))
