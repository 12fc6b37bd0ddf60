"""A write that is killed before its host has read it leaves bytes in the kernel's page."""

import os
import shutil
import signal
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path

from harness import BINARY, TRIGGER, Scene, eventually, known_issue, promise, within
from harness.filters import HANDING_OVER_LESS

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


def mounts_fail_after_a_kill(
    scene: Scene, is_of_earlier_release: bool, kills_helpers: bool = TRIGGER
) -> bool:
    def fails_at_once(name: str) -> bool:
        cluster = scene.cluster(name, HANDING_OVER_LESS * is_of_earlier_release)
        cluster.call("cluster", "up", "--servers=1", "--hosts=1", "--shards=1")
        mount = cluster.resume(cluster.create(cluster.base("head -c 24M /dev/urandom > file")))
        if is_of_earlier_release:
            cluster.call("cluster", "restart", "host-0", "--keep-mounts")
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
        for pid in [*helpers * kills_helpers, host]:
            with suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
        os.kill(store, signal.SIGCONT)
        time.sleep(1)
        caller.begin()
        has_failed = within(15, lambda: caller.process.poll() is not None)
        cluster.call("cluster", "restart", "host-0")
        return has_failed

    return all(fails_at_once(f"cluster-{n}") for n in range(TRIES if TRIGGER else 1))


def test_a_mount_fails_once_its_host_and_helpers_are_killed(scene: Scene) -> None:
    promise(mounts_fail_after_a_kill(scene, is_of_earlier_release=False))


def test_an_earlier_releases_mount_fails_once_only_its_host_is_killed(scene: Scene) -> None:
    promise(mounts_fail_after_a_kill(scene, is_of_earlier_release=True, kills_helpers=False))


@known_issue(
    harm="crash or hang",
    text="If a host is killed with its helpers while they drop a file's pages, calls in that mount"
    " hang until another host starts there. That takes a mount that 9e01e68 made, a file that an"
    " ordinary user's host may not read, or the instant of a lease's end.",
)
def test_an_earlier_releases_mount_fails_once_its_host_is_killed(scene: Scene) -> None:
    promise(mounts_fail_after_a_kill(scene, is_of_earlier_release=True))


SYNC_AND_LOAD = """
import mmap, os, sys
file, other = (os.open(f"{sys.argv[1]}/{name}", os.O_RDWR) for name in ("file", "other"))
mapping = mmap.mmap(file, 0)
print(mapping[:3].decode(), flush=True)
input()
before = mapping[:3]
os.fsync(other)
print(mapping[:3].decode(), before.decode(), flush=True)
"""
# It stands in for the host's program, and waits between the old one's end and the new one's start.
LATE_START = f"""#!/bin/sh
if [ -z "$FORKLOG_HAND_OVER_FORMAT" ] && mv "$0.armed" "$0.waiting" 2>/dev/null; then
    while [ -e "$0.waiting" ]; do sleep 0.05; done
fi
exec {BINARY} "$@"
"""


@known_issue(
    harm="wrong answer",
    text="In the upgrade from 9e01e68, a mapping can show a killed write just after an `fsync`, if"
    " memory is short and a call keeps the top directory locked for 5 s.",
)
def test_a_write_that_is_killed_in_an_upgrade_does_not_show_after_an_fsync(scene: Scene) -> None:
    def shows(name: str) -> bool:
        cluster, program = scene.up(name=name), Path(f"{name}-program").absolute()
        shutil.copy(BINARY, program)
        restart = [*HANDING_OVER_LESS * TRIGGER, program, "cluster", "restart", "host-0"]
        assert scene.spawn(*restart, env=cluster.environment).wait() == 0
        program.unlink()
        program.write_text(LATE_START)
        program.chmod(0o755)
        group, is_v1 = scene.cgroup("memory", cluster.pid("host-0"))
        mount = cluster.resume(cluster.create(cluster.base("printf old > file; touch other")))
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "bufsize": 0}
        syncer = scene.spawn(sys.executable, "-c", SYNC_AND_LOAD, mount.path, **pipes)
        assert syncer.stdin and syncer.stdout and syncer.stdout.readline() == b"old\n"
        file = os.open(mount.path / "file", os.O_RDWR)
        writer = Step(scene, file, WRITE)
        remover = Step(scene, file, f"os.unlink('{mount.path}/other')")
        os.pwrite(file, b"old", 0)
        os.close(file)
        program.with_suffix(".armed").touch()
        upgrade = cluster.start("cluster", "restart", "host-0", "--keep-mounts")
        eventually(program.with_suffix(".waiting").exists)
        # The new program needs no lock while the kernel remembers the names that the old one used.
        with suppress(BlockingIOError):
            (group / ("memory.force_empty" if is_v1 else "memory.reclaim")).write_text("1G")
        writer.begin_and_kill()
        syncer.stdin.write(b"\n")
        time.sleep(1)
        # This takes the lock of the top directory, and waits for that of the `fsync`.
        remover.begin()
        program.with_suffix(".waiting").unlink()
        after, before = syncer.stdout.readline().split()
        assert upgrade.wait() == 0, upgrade.communicate()
        return after == before == b"new"

    promise(not any(shows(f"cluster-{n}") for n in range(TRIES if TRIGGER else 1)))
