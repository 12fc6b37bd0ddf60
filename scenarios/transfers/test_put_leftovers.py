"""What a `put` leaves in a session is what its caller sent, and nothing else."""

import os
import subprocess
from pathlib import Path

from harness import TRIGGER, Cluster, Result, promise, sh


def test_a_fork_during_a_put_has_no_half_file(cluster: Cluster) -> None:
    mount = cluster.resume()
    put = cluster.start("put", mount.lease, "/dev/stdin", "data", stdin=subprocess.PIPE)
    assert put.stdin
    # The buffers on the way hold less than this, so the host has begun to write.
    put.stdin.write(os.urandom(24 << 20))
    if not TRIGGER:
        Result.of(put).ok()
    (child,) = cluster.call("fork", mount.lease)["children"]
    names = cluster.cli("ls", child)
    promise(".forklog-put-" not in names, names)


def test_put_keeps_the_times_of_directories_that_are_listed_first(cluster: Cluster) -> None:
    mount, order = cluster.resume(), "a b a/file b/file" if TRIGGER else "a a/file b b/file"
    sh("mkdir a b; touch a/file b/file; touch -d @1000 a b", Path())
    sh(f"tar --no-recursion -cf files.tar {order}", Path())
    cluster.call("put", mount.lease, "--tar", "files.tar", "files")
    times = [(mount.path / "files" / name).stat().st_mtime for name in "ab"]
    promise(times == [1000, 1000], times)
