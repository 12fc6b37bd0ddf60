"""A file that is written anew, and longer, between the pieces of a `get`."""

import contextlib
import os
import subprocess
import sys
from collections.abc import Callable

import pytest

import forklog
from harness import TRIGGER, Cluster, Mount, Scene, eventually, promise
from harness.streams import rest_of_get

PIECE = 512 << 10


def is_given_across(cluster: Cluster, mount: Mount, change: Callable[[], object]) -> bool:
    """Whether a `get` of `report` succeeds if `change` comes after its first piece."""
    body = {"lease": mount.lease, "path": "report"}
    first = cluster.post("get", json=body).json()
    change()
    return rest_of_get(cluster, mount.lease, first["version"], PIECE)[1] == "ok"


def append(mount: Mount) -> None:
    with (mount.path / "report").open("ab") as report:
        report.write(b"more")


@pytest.mark.parametrize("same_end", [0, 17 << 20])
def test_a_longer_rewrite_is_no_append(cluster: Cluster, same_end: int) -> None:
    mount, start, end = cluster.resume(), os.urandom(PIECE), bytes(same_end)
    (mount.path / "report").write_bytes(start + b"old" + end)

    def change() -> None:
        if TRIGGER:
            (mount.path / "report").write_bytes(start + b"new" + end + b"more")
        else:
            append(mount)

    promise(is_given_across(cluster, mount, change) != TRIGGER)


EDIT = """
import mmap, os, sys
file, at = os.open(sys.argv[1], os.O_RDWR), int(sys.argv[2])
mapping = mmap.mmap(file, 0)
{}
print(flush=True)
input()
"""


@pytest.mark.parametrize(
    "edit", ["pass", "mapping[at] = 1", "os.pwrite(file, b'1', at)", "os.ftruncate(file, at)"]
)
def test_an_append_hides_no_edit(scene: Scene, cluster: Cluster, edit: str) -> None:
    mount = cluster.resume()
    (mount.path / "report").touch()
    os.truncate(mount.path / "report", PIECE + 1)

    def change() -> None:
        words = [sys.executable, "-c", EDIT.format(edit), mount.path / "report", PIECE]
        editor = scene.spawn(*words, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        assert editor.stdout and editor.stdout.readline()
        append(mount)

    promise(is_given_across(cluster, mount, change) == (edit == "pass"))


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


FLIPPER = """
import mmap, os, sys
mapping, second = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 0), int(sys.argv[2])
print(flush=True)
while True:
    mapping[0] = 1
    for _ in range(20):
        mapping[second] = 1
    mapping[second] = 0
    for _ in range(20):
        mapping[0] = 0
"""


def test_changes_that_are_undone_give_no_mixed_version(scene: Scene, cluster: Cluster) -> None:
    mount, second = cluster.resume(), PIECE // 2
    (mount.path / "report").write_bytes(bytes(second + 1))
    words = [sys.executable, "-c", FLIPPER, mount.path / "report", second]
    flipper = scene.spawn(*words, stdout=subprocess.PIPE)
    assert flipper.stdout and flipper.stdout.readline()
    with cluster.client() as client:
        for _ in range(300):
            with contextlib.suppress(forklog.Invalid):
                data = client.read_file(mount.lease, "report")
                promise((data[0], data[second]) != (0, 1))
    flipper.kill()
