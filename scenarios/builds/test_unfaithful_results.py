"""No build succeeds with other files than it was given."""

import io
import os
import struct
import tarfile

from buckets import Bucket
from harness import TRIGGER, Cluster, Scene, promise

from .test_like_buildkit import GNU_TAR
from .tools import build, context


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


def test_add_keeps_the_times_of_directories_with_any_tar(cluster: Cluster) -> None:
    cluster.image("", "--name=busybox")
    files = f"mkdir a; touch {'a/' * TRIGGER}b; touch -d @1500000000 a; tar cf a.tar a"
    build(cluster, context("FROM busybox\nADD a.tar /", files)).ok()
    promise((cluster.resume(cluster.create("built")).path / "a").stat().st_mtime == 1500000000)


def test_add_needs_no_program_for_a_plain_archive(cluster: Cluster) -> None:
    """The second archive meets the first one's symlinks, for which the destination is the root."""
    files = """mkdir -p 1/real 2/through 2/replaced; ln -s /real 1/through; ln -s real 1/replaced
        seq 2000000 > 2/through/file; ln 2/through/file 2/twin; truncate -s 1G 2/holes
        tar cf 1.tar -C 1 .; tar cSf 2.tar -C 2 through/file twin replaced holes
        head -c 5000 2.tar > short.tar"""
    directory = context("FROM scratch\nADD 1.tar 2.tar /in/", files)
    build(cluster, directory).ok()
    top = cluster.resume(cluster.create("built")).path / "in"
    assert (top / "real/file").read_bytes() == (directory / "2/twin").read_bytes()
    assert (top / "real/file").samefile(top / "twin")
    assert (top / "replaced").is_dir() and not (top / "replaced").is_symlink()
    assert (top / "holes").stat().st_size == 1 << 30
    (directory / "Dockerfile").write_text("FROM scratch\nADD short.tar /")
    assert "cut short" in build(cluster, directory).json["error"]["message"]


def test_a_command_that_meets_a_damaged_step_has_it_taken_again(scene: Scene) -> None:
    bucket, data = Bucket(scene), os.urandom(12 << 20)
    cluster, directory = bucket.up("c", "--runtime=runc"), context("FROM busybox\nCOPY data /")
    cluster.image("", "--name=busybox")
    (directory / "data").write_bytes(data)
    build(cluster, directory).ok()
    cluster.call("gc")
    (key,) = (key for key in bucket.keys("c/packs/") if data[:16] in bucket.get(key))
    bucket.put(key, bucket.get(key).replace(data[:16], bytes(16)))
    cluster.call("cluster", "restart", "server-0")
    with (directory / "Dockerfile").open("a") as file:
        file.write("\nRUN cat /data | wc -c > /size; rm /data")
    build(cluster, directory).ok()
    assert cluster.cli("cat", "built", "size") == str(len(data))


def test_add_refuses_a_damaged_archive_but_not_a_trailer(cluster: Cluster) -> None:
    cluster.image("", "--name=busybox")
    files = """head -c 300K /dev/urandom > file; tar czf long.gz file; cp long.gz changed.gz
        echo trailer >> long.gz; head -c 200K long.gz > short.gz; head -c 2K long.gz > tiny.gz
        echo damage | dd of=changed.gz seek=400 conv=notrunc status=none"""
    directory = context("FROM busybox\nARG IT\nADD $IT.gz /", files)
    for name in ("long", "changed", "short", "tiny"):
        kind = "ok" if name == "long" else "invalid"
        assert build(cluster, directory, f"--build-arg=IT={name}").kind == kind, name


def test_add_leaves_unlisted_directories_open_below_a_setgid_one(cluster: Cluster) -> None:
    cluster.image("", "--name=busybox")
    files = "mkdir -p s/a; chmod 2775 s; touch s/a/b; tar cf a.tar --no-recursion s s/a/b"
    build(cluster, context("FROM busybox\nADD a.tar /", files)).ok()
    assert (cluster.resume(cluster.create("built")).path / "s/a").stat().st_mode & 0o777 == 0o755


def test_an_archives_member_replaces_a_directory(cluster: Cluster) -> None:
    files = """mkdir -p lib/sub; seq 9000 > lib/sub/a; ln lib/sub/a twin; tar cf a.tar lib twin
        rm -r lib; ln -s twin lib; tar rf a.tar lib"""
    build(cluster, context("FROM scratch\nADD a.tar /in/", files)).ok()
    top = cluster.resume(cluster.create("built")).path / "in"
    assert (top / "lib").samefile(top / "twin")
    assert (top.stat().st_nlink, (top / "twin").stat().st_nlink) == (2, 1)
    cluster.call("export", "built", "tree")
