"""A directory into which `put` writes shows only the names that its caller gave."""

import ctypes
import os
from pathlib import Path

from harness import TRIGGER, Cluster, known_issue, promise
from transfers.test_put_drafts import EVENT, IN_CREATE

IN_CLOSE_WRITE = 0x8


def names_in_events(cluster: Cluster, kind: int) -> set[str]:
    """What a watcher of a directory hears as a new file is written there."""
    mount, libc, names = cluster.resume(), ctypes.CDLL(None), set()
    Path("source").write_text("text")
    with open(libc.inotify_init1(os.O_NONBLOCK | os.O_CLOEXEC), "rb", buffering=0) as watch:
        assert libc.inotify_add_watch(watch.fileno(), bytes(mount.path), kind) >= 0
        if TRIGGER:
            cluster.call("put", mount.lease, "source", "new")
        else:
            (mount.path / "new").write_text("text")
        events = watch.read(1 << 16) or b""
    while events:
        end = EVENT.size + EVENT.unpack_from(events)[3]
        names.add(events[EVENT.size : end].rstrip(b"\0").decode())
        events = events[end:]
    return names


@known_issue(
    harm="other",
    text="What `put` writes has a `.forklog-put-` name for an instant, which a save can keep. On an"
    " overlay before Linux 6.10, every file has one while it is written.",
)
def test_no_save_can_meet_a_drafts_name(cluster: Cluster) -> None:
    promise((names := names_in_events(cluster, IN_CREATE)) <= {"new"}, names)


@known_issue(
    harm="other",
    text="A program that watches a directory for `close_write` hears of a file from `put` under a"
    " wrong name, such as `/`.",
)
def test_a_watcher_hears_no_close_under_a_wrong_name(cluster: Cluster) -> None:
    promise((names := names_in_events(cluster, IN_CLOSE_WRITE)) <= {"new"}, names)
