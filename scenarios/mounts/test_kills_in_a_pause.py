"""A host is killed while the kernel drops the pages of a lease that is ending."""

import os
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from harness import BINARY, PATIENCE, TRIGGER, Scene, eventually, known_issue, promise, within

from .test_killed_writes import Step, descendants, stop
from .test_old_kernels import CLONE, KERNEL

CAN_KILL_THE_WAIT = "invalidate_inode_pages2_range_killable" in Path("/proc/kallsyms").read_text()

IN_GUEST = """
from harness import Scene
from mounts.test_kills_in_a_pause import fails_after_the_kills
with Scene() as scene:
    print("the read has failed:", fails_after_the_kills(scene))
"""


def fails_after_the_kills(scene: Scene) -> bool:
    """Returns whether a read that keeps a page locked ends, once no process is left to serve it."""
    cluster = scene.up("--runtime=runc")
    mount = cluster.resume(cluster.create(cluster.base("head -c 1M /dev/urandom > file")))
    host, file = cluster.pid("host-0"), os.open(mount.path / "file", os.O_RDONLY)
    reader, trace = Step(scene, file, "os.pread(file, 1, 0)"), scene.directory / "trace"
    os.close(file)
    # Until it is killed, this holds the first helper from starting the one that sends the notice.
    hold = ["--trace=close_range", "--inject=close_range:delay_enter=1000s"]
    with trace.open("w") as output:
        tracer = scene.spawn("strace", "--follow-forks", f"--attach={host}", *hold, stderr=output)
    eventually(lambda: "attached" in trace.read_text())
    cluster.start("pause", mount.lease)
    eventually(lambda: "close_range(" in trace.read_text())
    (helper,) = descendants(host)
    stop(host)
    reader.begin()
    tracer.kill()
    eventually(lambda: any(map(is_in_a_wait, descendants(helper))))
    for process in [os.pidfd_open(it) for it in [*descendants(host) * TRIGGER, host]]:
        signal.pidfd_send_signal(process, signal.SIGKILL)
        os.close(process)
    has_failed = within(5 if TRIGGER else PATIENCE, lambda: reader.process.poll() is not None)
    cluster.call("cluster", "restart", "host-0")
    return has_failed


def is_in_a_wait(pid: int) -> bool:
    return ") D " in Path(f"/proc/{pid}/stat").read_text()


@pytest.mark.skipif(not CAN_KILL_THE_WAIT, reason="this kernel has the next test's known issue")
def test_a_mount_fails_once_its_host_and_helpers_are_killed_in_a_pause(scene: Scene) -> None:
    promise(fails_after_the_kills(scene))


@pytest.mark.heavy
@known_issue(
    harm="crash or hang",
    text="On an older kernel, such as Linux 6.1, calls in a mount can hang if its host is killed"
    " with its helper processes in the instant of a lease's end, until another host starts there.",
)
def test_an_old_kernels_mount_fails_once_its_host_and_helpers_are_killed_in_a_pause(
    scene: Scene,
) -> None:
    settings = [
        f"PYTHONPATH={':'.join(sys.path)}",
        f"FORKLOG_BIN={BINARY}",
        f"CONTROL={1 - TRIGGER}",
    ]
    words = [CLONE / "scripts/on-kernel", KERNEL, "env", *settings, sys.executable, "-c", IN_GUEST]
    guest = scene.spawn(*words, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    console, _ = guest.communicate()
    assert guest.returncode == 0, console
    promise("the read has failed: True" in console, console)
