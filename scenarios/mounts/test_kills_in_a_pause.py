"""A host is killed while the kernel drops the pages of a lease that is ending."""

import os
import signal
from pathlib import Path

from harness import PATIENCE, TRIGGER, Cluster, Scene, eventually, known_issue, promise, within

from .test_killed_writes import Step, descendants, stop


@known_issue(
    harm="crash or hang",
    text="If a host is killed with its helper processes in the instant of a lease's end, calls in"
    " that mount can hang until another host starts there.",
    is_race=True,
)
def test_a_mount_fails_once_its_host_and_helpers_are_killed_in_a_pause(
    scene: Scene, cluster: Cluster
) -> None:
    mount = cluster.resume(cluster.create(cluster.base("head -c 1M /dev/urandom > file")))
    host, file = cluster.pid("host-0"), os.open(mount.path / "file", os.O_RDONLY)
    reader, trace = Step(scene, file, "os.pread(file, 1, 0)"), Path("trace")
    os.close(file)
    # This holds the first helper before it starts the second, which sends the notice.
    hold = ["--trace=clone", "--inject=clone:delay_enter=4s"]
    with trace.open("w") as output:
        tracer = scene.spawn("strace", "--follow-forks", f"--attach={host}", *hold, stderr=output)
    eventually(lambda: "attached" in trace.read_text())
    cluster.start("pause", mount.lease)
    eventually(lambda: descendants(host))
    stop(host)
    reader.begin()
    tracer.kill()
    within(
        3, lambda: any(") D " in Path(f"/proc/{it}/stat").read_text() for it in descendants(host))
    )
    for process in [os.pidfd_open(it) for it in [*descendants(host) * TRIGGER, host]]:
        signal.pidfd_send_signal(process, signal.SIGKILL)
        os.close(process)
    has_failed = within(5 if TRIGGER else PATIENCE, lambda: reader.process.poll() is not None)
    cluster.call("cluster", "restart", "host-0")
    promise(has_failed)
