"""A host that is killed leaves no cgroup behind."""

import os
from contextlib import suppress
from pathlib import Path

from commands.test_crowded_hosts import commons_of
from harness import TRIGGER, Cluster, eventually, known_issue, promise, within
from harness.processes import listening_shim


@known_issue(
    harm="other",
    text="A host that is killed while it has no shim leaves an empty cgroup until it next runs and"
    " stops.",
)
def test_an_idle_hosts_cgroup_goes_when_it_is_killed(cluster: Cluster) -> None:
    mount = cluster.container()
    name, shim = commons_of(mount), listening_shim(mount)

    def left() -> list[str]:
        return [top for top, _, _ in os.walk("/sys/fs/cgroup") if top.endswith(name)]

    if TRIGGER:
        cluster.call("pause", mount.lease)
        eventually(lambda: not Path(f"/proc/{shim}/cwd").exists())
    cluster.call("cluster", "kill", "host-0")
    is_gone = within(10, lambda: not left())
    for path in left():
        with suppress(OSError):
            os.rmdir(path)
    promise(is_gone)
