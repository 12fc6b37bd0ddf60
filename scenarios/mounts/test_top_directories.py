"""A mount's top directory is its owner's from the start."""

import subprocess
import sys

from harness import TRIGGER, Cluster, promise


def test_an_owners_first_call_can_change_the_top_directory(cluster: Cluster) -> None:
    steps = ["import os, sys", "os.setuid(1000)", *["os.stat(sys.argv[1])"] * (not TRIGGER)]
    words = [sys.executable, "-c", "; ".join([*steps, "os.chmod(sys.argv[1], 0o750)"])]

    def succeeds() -> bool:
        top = cluster.resume(None, "--owner=1000:1000").path
        said = subprocess.run([*words, top], capture_output=True, text=True)
        assert said.returncode == 0 or "Operation not permitted" in said.stderr, said
        return said.returncode == 0

    # Any program on the machine that looks at the mount hides the fault.
    promise(all(succeeds() for _ in range(10)))
