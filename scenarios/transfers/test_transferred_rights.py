"""`get` gives nobody rights that they lacked, and needs none but the right to write."""

import os
import struct
from pathlib import Path

from harness import Cluster, promise

ACL = "system.posix_acl_access"


def test_get_keeps_its_destinations_acl(cluster: Cluster) -> None:
    # The owner, the user 1000, the group, the mask and others.
    entries = [(1, 6, -1), (2, 6, 1000), (4, 0, -1), (16, 6, -1), (32, 0, -1)]
    acl = struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in entries)
    Path("old").touch()
    os.setxattr("old", ACL, acl)
    cluster.call("get", cluster.resume().lease, "file", "old")
    assert Path("old").read_text() == "first\n"
    promise(ACL in os.listxattr("old") and os.getxattr("old", ACL) == acl)


def test_get_writes_a_file_that_is_a_mount_point(cluster: Cluster) -> None:
    lease = cluster.resume().lease
    Path("real").write_text("a longer text")
    Path("bound").touch()
    # The mount is in a namespace that ends with the call.
    bind = 'mount --bind real bound && exec "$@"'
    cluster.inside = ["unshare", "--mount", "--propagation=private", "sh", "-c", bind, "sh"]
    done = cluster.run("get", lease, "file", "bound")
    cluster.inside = []
    promise(done.code == 0 and Path("real").read_text() == "first\n", done)
