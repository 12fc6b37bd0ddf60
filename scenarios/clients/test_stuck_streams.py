"""A stream that nobody reads does not keep `exec` going."""

import os
import select
import subprocess

from harness import TRIGGER, Cluster, eventually, promise, within


def test_sigterm_ends_exec_whose_errors_share_a_full_pipe(cluster: Cluster) -> None:
    mount, (taker, taken) = cluster.container(), os.pipe()
    with open(taker, "rb"), open(taken, "wb"):
        errors = taken if TRIGGER else subprocess.PIPE
        caller = cluster.start("exec", mount.lease, "--", "yes", stdout=taken, stderr=errors)
        eventually(lambda: not select.select([], [taken], [], 0)[1])
        # A write that is short enough could still join the pipe's last page.
        filler = os.open(f"/proc/self/fd/{taken}", os.O_WRONLY | os.O_NONBLOCK)
        with open(filler, "wb", buffering=0) as rest:
            while rest.write(b"y"):
                pass
        caller.terminate()
        promise(within(40, lambda: caller.poll() == 125))
