"""What `put` writes gets its name only when it is whole."""

import ctypes
import os
import struct
from pathlib import Path

from harness import TRIGGER, Cluster, promise, sh

IN_MODIFY, IN_ATTRIB, IN_MOVED_TO, IN_CREATE, IN_DELETE = 0x2, 0x4, 0x80, 0x100, 0x200
EVENT = struct.Struct("iIII")


def changes_during_put(cluster: Cluster, lease: str, directory: Path) -> dict[str, list[int]]:
    """A save can fall between any two of these changes, so listing them forces every such race."""
    libc, changes = ctypes.CDLL(None), {}
    with open(libc.inotify_init1(os.O_NONBLOCK | os.O_CLOEXEC), "rb", buffering=0) as watch:
        kinds = IN_MODIFY | IN_ATTRIB | IN_MOVED_TO | IN_CREATE | IN_DELETE
        assert libc.inotify_add_watch(watch.fileno(), bytes(directory), kinds) >= 0
        cluster.call("put", lease, "source", ".")
        events = watch.read(1 << 16)
    while events:
        _, kind, _, size = EVENT.unpack_from(events)
        name, events = events[EVENT.size : EVENT.size + size], events[EVENT.size + size :]
        changes.setdefault(name.rstrip(b"\0").decode(), []).append(kind)
    return changes


def test_each_name_changes_in_one_step(cluster: Cluster) -> None:
    mount = cluster.resume(cluster.create(cluster.base("echo first | tee file > link")))
    sh("mkdir source; cd source; echo second | tee file > new; ln -s new link", Path())
    changes = changes_during_put(cluster, mount.lease, mount.path)
    steps = {"file": [IN_MOVED_TO], "new": [IN_MOVED_TO], "link": [IN_MOVED_TO]}
    promise(all(changes[name] == steps[name] for name in (steps if TRIGGER else ["file"])), changes)
    promise((mount.path / "new").read_text() == "second\n")


def test_a_link_gets_the_owner_of_the_file_that_it_replaces(cluster: Cluster) -> None:
    mount = cluster.container()
    cluster.exec(mount, "mkdir /d; touch /d/name; chown 1000:1000 /d/name").ok()
    sh(f"mkdir source; {'ln -s other' if TRIGGER else 'touch'} source/name", Path())
    cluster.call("put", mount.lease, "source", "/d")
    promise(cluster.exec(mount, "stat -c %u:%g /d/name").out == "1000:1000\n")
