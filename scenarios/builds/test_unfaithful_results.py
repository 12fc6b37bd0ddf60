"""Builds that succeed with other files than they were given."""

import io
import os
import struct
import tarfile

from buckets import Bucket
from harness import TRIGGER, Cluster, Scene, known_issue, promise

from .test_like_buildkit import GNU_TAR
from .tools import build, context


@known_issue(
    harm="wrong answer",
    text="`ADD` drops an archive's xattrs, such as access lists, except capabilities and `user.*`.",
)
def test_add_keeps_an_archives_access_list(cluster: Cluster) -> None:
    cluster.image(GNU_TAR, "--name=gnu")
    name = "system.posix_acl_access" if TRIGGER else "user.note"
    # The owner, user 7, the group, the mask and the others may all read.
    entries = (struct.pack("<HHI", tag, 4, 7) for tag in (1, 2, 4, 16, 32))
    value = struct.pack("<I", 2) + b"".join(entries)
    directory = context("FROM gnu\nADD file.tar /")
    with tarfile.open(directory / "file.tar", "w") as archive:
        member = tarfile.TarInfo("file")
        member.size, member.mode = 1, 0o444
        member.pax_headers = {f"SCHILY.xattr.{name}": value.decode()}
        archive.addfile(member, io.BytesIO(b"x"))
    build(cluster, directory).ok()
    file = cluster.resume(cluster.create("built")).path / "file"
    kept = os.listxattr(file)
    # This shows that the value is valid, and that a workspace can hold it.
    os.setxattr(file, name, value)
    assert name in os.listxattr(file)
    promise(name in kept, kept)


@known_issue(
    harm="wrong answer",
    text="A build uses a cached step whose pack has changed in the store, and succeeds with a file"
    " that cannot be read. `--no-cache` mends it.",
)
def test_a_cached_step_whose_pack_has_changed_is_taken_again(scene: Scene) -> None:
    bucket, data = Bucket(scene), os.urandom(12 << 20)
    cluster, directory = bucket.up("c"), context("FROM scratch\nCOPY data /\nWORKDIR /app")
    (directory / "data").write_bytes(data)
    build(cluster, directory).ok()
    cluster.call("gc")
    (key,) = (key for key in bucket.keys("c/packs/") if data[:16] in bucket.get(key))
    if TRIGGER:
        bucket.put(key, bucket.get(key).replace(data[:16], bytes(16)))
    cluster.call("cluster", "restart", "server-0")
    build(cluster, directory).ok()
    read = cluster.run("cat", "built", "data")
    build(cluster, directory, "--no-cache").ok()
    with cluster.client() as client:
        assert client.read("built", "data") == data
    promise(read.code == 0, read.err)
