"""A container and its network's helper keep to the session's limit together."""

import subprocess
from pathlib import Path

from commands.test_crowded_hosts import HOLD
from confinement.test_container_helpers import NEAR, apart
from confinement.test_helper_bounds import FLOOD, HOARDER, compiled
from confinement.test_network_guard import start_beside
from harness import Cluster, known_issue, promise
from harness.processes import child_of, listening_shim

__all__ = ["apart"]
LIMIT_MIB, HELD_MIB = 128, 100


@known_issue(
    harm="security",
    text="Each `slirp4netns` takes memory and a core beyond its container's limits.",
)
def test_a_helpers_memory_counts_against_its_session(apart: Cluster) -> None:
    start_beside(apart, FLOOD)
    mount = apart.container(compiled(HOARDER), f"--network=out,{NEAR}", f"--memory={LIMIT_MIB}m")
    words = ["exec", mount.lease, "--", "sh", "-c", HOLD.format(HELD_MIB)]
    holder = apart.start(*words, stdin=subprocess.PIPE)
    assert holder.stdout and holder.stdout.read(1)
    apart.exec(mount, "/program")
    status = Path(f"/proc/{child_of(listening_shim(mount), 'slirp4netns')}/status").read_text()
    mebibytes = int(status.partition("VmHWM:")[2].split()[0]) >> 10
    promise(holder.poll() is not None or HELD_MIB + mebibytes <= LIMIT_MIB, mebibytes)
