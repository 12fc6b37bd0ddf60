"""A file that is written anew, and longer, between the pieces of a `get`."""

import os

import pytest

from harness import TRIGGER, Cluster, known_issue, promise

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
