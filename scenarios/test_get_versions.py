"""A file that is written anew, and longer, between the pieces of a `get`."""

import os
import sys

import pytest

import forklog
from harness import TRIGGER, Cluster, Scene, eventually, known_issue, promise

PIECE = 512 << 10
MIDDLE = known_issue(
    harm="wrong answer",
    text="If a file of over 16 MiB is written anew during a `get`, longer, and with the same bytes"
    " in its last 16 MiB and in what was fetched, `get` gives the new file cut to the old size.",
)


@pytest.mark.parametrize("same_end", [0, pytest.param(17 << 20, marks=MIDDLE)])
def test_a_longer_rewrite_is_no_append(cluster: Cluster, same_end: int) -> None:
    mount, start, end = cluster.resume(), os.urandom(PIECE), bytes(same_end)
    (mount.path / "report").write_bytes(start + b"old" + end)
    body = {"lease": mount.lease, "path": "report"}
    first = cluster.post("get", json=body).json()
    (mount.path / "report").write_bytes(start + (b"new" if TRIGGER else b"old") + end + b"more")
    body["version"] = first["version"]
    offsets = range(PIECE, first["size"], PIECE)
    is_given = all(cluster.post("get", json=body | {"offset": it}).is_success for it in offsets)
    promise(is_given != TRIGGER)


APPENDER = """
import os, sys, time
log = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT | os.O_APPEND)
while True:
    os.write(log, b"x" * 10)
    time.sleep(0.001)
"""


def test_a_log_can_be_read_in_the_middle_of_an_append(scene: Scene, cluster: Cluster) -> None:
    mount, refused = cluster.resume(), 0
    # A writer that gives way to everything is often stopped inside its call.
    appender = scene.spawn("nice", "-n19", sys.executable, "-c", APPENDER, mount.path / "log")
    eventually((mount.path / "log").exists)
    with cluster.client() as client:
        for _ in range(2000):
            try:
                assert set(client.read_file(mount.lease, "log")) <= set(b"x")
            except forklog.Invalid:
                refused += 1
    appender.kill()
    promise(refused == 0, refused)
