"""Large transfers travel as streams, which resume through any server, and end with their lease."""

import asyncio
import base64
import hashlib
import json
import os
import subprocess
import tarfile
from pathlib import Path

import pytest

import forklog
from harness import Cluster, Mount, Scene, eventually, promise, sh
from harness.streams import Cutter, Refused, Stream, rest_of_get

PIECE = 512 << 10
# It is more than all the buffers between a caller and a host hold.
LARGE = 12 << 20
TREE = r"""mkdir -p tree/closed/empty; cd tree
    head -c 2M /dev/urandom > large; ln large closed/same
    ln -s ../large closed/link; echo text > "$(printf 'n%.0s' {1..200})"; echo odd > $'odd\xff\n'
    truncate -s 1M holes; echo end >> holes; chmod 750 large; chmod 500 closed
    touch -h -d @77.25 * closed/*"""
DESCRIBE = r"""find . -mindepth 1 -printf '%p %y %m %T@ %l\n' | sort
    find . -type f -printf '%p %n ' -exec sh -c 'cksum < "$0"' {} ';' | sort"""


def begin_put(cluster: Cluster, mount: Mount, key: str = "key") -> Stream:
    call = {"lease": mount.lease, "key": key, "files": [{"path": "new"}], "streamed": True}
    cluster.post("put", json=call).raise_for_status()
    return Stream(cluster, "put/stream", mount.lease, key)


@pytest.mark.parametrize("hangs", [False, True], ids=["cut", "silent"])
@pytest.mark.parametrize("way", ["put", "get", "archive", "input", "output"])
@pytest.mark.parametrize("caller", ["command", "python"])
def test_a_transfer_outlasts_its_stream(
    cluster: Cluster, caller: str, way: str, hangs: bool
) -> None:
    mount, data = cluster.container(), os.urandom(LARGE)
    Path("source").write_bytes(data)
    (mount.path / "tmp/source").write_bytes(data)
    with Cutter(cluster.url, LARGE // 4, hangs) as cutter:
        if caller == "command":
            by_command(cluster, mount, way, cluster.through(cutter.url))
        else:
            asyncio.run(by_python(cluster, mount, way, cutter.url))
    if way == "archive":
        sh("tar -xOf copy source > unpacked; mv unpacked copy", Path())
    copy = mount.path / "tmp/copy" if way in ("put", "input") else Path("copy")
    promise(copy.read_bytes() == data)
    # On a busy machine a command's stream may be given up before it has carried that much.
    assert cutter.streams if way in ("input", "output") else cutter.has_cut


def by_command(cluster: Cluster, mount: Mount, way: str, flags: list[str]) -> None:
    words = {
        "put": ["put", mount.lease, "source", "/tmp/copy"],
        "get": ["get", mount.lease, "/tmp/source", "copy"],
        "archive": ["get", "--tar", mount.lease, "/tmp", "copy"],
        "input": ["exec", mount.lease, "--", "sh", "-c", "cat > /tmp/copy"],
        "output": ["exec", mount.lease, "--", "cat", "/tmp/source"],
    }[way]
    with Path("source").open("rb") as source, Path("printed").open("wb") as printed:
        stdin = source if way == "input" else subprocess.DEVNULL
        cluster.run(*flags, *words, stdin=stdin, stdout=printed).ok()
    if way == "output":
        Path("printed").rename("copy")


async def by_python(cluster: Cluster, mount: Mount, way: str, url: str) -> None:
    async with forklog.AsyncClient(url, token=cluster.admin_token) as client:
        if way == "put":
            await client.put(mount.lease, "source", "/tmp/copy")
        elif way == "input":
            data = await asyncio.to_thread(Path("source").read_bytes)
            await client.exec(mount.lease, "sh", "-c", "cat > /tmp/copy", stdin=data)
        elif way == "output":
            done = await client.exec(mount.lease, "cat", "/tmp/source", output_limit=LARGE)
            await asyncio.to_thread(Path("copy").write_bytes, done.stdout)
        else:
            is_tar = way == "archive"
            await client.get(mount.lease, "/tmp" if is_tar else "/tmp/source", "copy", tar=is_tar)


@pytest.mark.parametrize("caller", ["command", "python"])
def test_a_repeat_carries_on_only_with_the_same_bytes(cluster: Cluster, caller: str) -> None:
    mount, data = cluster.resume(), os.urandom(3 * PIECE)

    def put(content: bytes) -> str:
        if caller == "command":
            words = ["--json", "put", mount.lease, "/dev/stdin", "new", "--key=key"]
            return cluster.run(*words, given=content).kind
        with cluster.client() as client:
            try:
                client.write_file(mount.lease, "new", content, key="key")
            except forklog.KeyReused:
                return "key_reused"
        return "ok"

    file = {"path": "new", "path_base64": "bmV3"} if caller == "python" else {"path": "new"}
    call = {"lease": mount.lease, "key": "key", "files": [file], "streamed": True}
    cluster.post("put", json=call).raise_for_status()
    with Stream(cluster, "put/stream", mount.lease, "key") as first:
        first.receive()
        for start in range(0, PIECE // 2, 1 << 16):
            first.send(data[start : start + (1 << 16)])
        assert int.from_bytes(first.receive()) == PIECE // 2
        promise(put(b"!" + data) == "key_reused" and not (mount.path / "new").exists())
        promise(first.rest()[1] == "unavailable")
    promise(put(data) == "ok" and (mount.path / "new").read_bytes() == data)
    (mount.path / "new").write_text("later")
    kinds = [put(it) for it in (data, data + b"!", data[:-1], data[:-1] + bytes([data[-1] ^ 1]))]
    promise(kinds == ["ok", "key_reused", "key_reused", "key_reused"], kinds)
    promise((mount.path / "new").read_text() == "later")


def test_a_stream_that_is_cut_off_gives_no_file_its_name(cluster: Cluster) -> None:
    mount = cluster.resume()
    with begin_put(cluster, mount) as stream:
        stream.receive()
        for _ in range(4):
            stream.send(bytes(1 << 16))
        stream.receive()
    with Stream(cluster, "put/stream", mount.lease, "key") as stream:
        so_far = json.loads(stream.receive())
    digest = base64.b64encode(hashlib.sha256(bytes(4 << 16)).digest()).decode()
    promise(so_far == {"bytes": 4 << 16, "sha256_base64": digest, "closed": False}, so_far)
    promise(not (mount.path / "new").exists())


@pytest.mark.parametrize("way", ["put", "get"])
def test_a_stream_does_not_end_well_after_a_takeover(scene: Scene, way: str) -> None:
    cluster = scene.up(hosts=2)
    mount = cluster.resume()
    (mount.path / "large").write_bytes(bytes(2 * PIECE))
    version = cluster.post("get", json={"lease": mount.lease, "path": "large"}).json()["version"]
    opened = Stream(cluster, "get/stream", mount.lease, version)
    with opened as getting, begin_put(cluster, mount) as putting:
        putting.receive()
        with cluster.frozen("host-0"):
            cluster.resume(mount.session, "--takeover", host="host-1")
            # The host finds this waiting when it wakes, before it has heard of the takeover.
            stream = putting if way == "put" else getting
            stream.send(b"" if way == "put" else PIECE.to_bytes(8))
        promise(stream.rest()[1] == "fenced")


def test_a_file_is_given_from_any_offset(cluster: Cluster) -> None:
    mount, data = cluster.resume(), os.urandom(3 * PIECE)
    (mount.path / "large").write_bytes(data)
    version = cluster.post("get", json={"lease": mount.lease, "path": "large"}).json()["version"]
    for offset in PIECE + 7, 0, len(data) - 1, len(data):
        promise(rest_of_get(cluster, mount.lease, version, offset) == (data[offset:], "ok"), offset)
    promise(rest_of_get(cluster, mount.lease, version, len(data) + 1) == (b"", "invalid"))


@pytest.mark.parametrize("format", ["gnu", "pax"])
def test_an_archive_goes_in_and_comes_out_as_tar_has_it(cluster: Cluster, format: str) -> None:
    mount = cluster.resume()
    sh(f"({TREE}); tar -C tree -cSf in.tar --format={format} .; mkdir plain out", Path())
    sh("tar -C plain -xpf in.tar", Path())
    cluster.call("put", "--tar", mount.lease, "in.tar", "top")
    promise(sh(DESCRIBE, mount.path / "top") == sh(DESCRIBE, Path("plain")))
    cluster.call("get", "--tar", mount.lease, "top", "out.tar")
    sh("tar -C out -xpf out.tar", Path())
    promise(sh(DESCRIBE, Path("out")) == sh(DESCRIBE, Path("plain")))


@pytest.mark.parametrize("flaw", ["cut short", "no archive", "climbs", "device", "through a link"])
def test_a_bad_archive_is_refused_and_leaves_no_part_of_a_file(cluster: Cluster, flaw: str) -> None:
    mount, member = cluster.resume(), tarfile.TarInfo("../new" if flaw == "climbs" else "link/new")
    link = tarfile.TarInfo("link")
    link.type, link.linkname = tarfile.SYMTYPE, str(Path.cwd()) if "link" in flaw else "."
    member.type = tarfile.CHRTYPE if flaw == "device" else tarfile.REGTYPE
    member.size = 0 if flaw == "device" else 2 * PIECE
    archive = link.tobuf() + member.tobuf() + bytes(member.size + 1024)
    Path("in.tar").write_bytes(
        {"cut short": archive[:-9999], "no archive": b"x"}.get(flaw, archive)
    )
    promise(cluster.run("--json", "put", "--tar", mount.lease, "in.tar", "top").kind == "invalid")
    left = [*mount.path.rglob("*new"), *mount.path.rglob(".forklog-*"), *Path().glob("new")]
    promise(not left, left)


@pytest.mark.parametrize("change", [":", "echo 2 1<> a; touch -d @1 a", "rm z", "touch zz"])
def test_an_archive_is_of_one_moment_or_fails(cluster: Cluster, change: str) -> None:
    mount = cluster.resume()
    sh(f"echo 1 > a; head -c {LARGE} /dev/zero > large; touch -d @1 a z", mount.path)
    call = {"lease": mount.lease, "path": "", "archive": True}
    version = cluster.post("get", json=call).json()["version"]
    with Stream(cluster, "get/stream", mount.lease, version) as stream:
        stream.send(bytes(8))
        stream.receive()
        sh(change, mount.path)
        promise(stream.rest()[1] == ("ok" if change == ":" else "invalid"))


def test_a_put_that_was_given_up_makes_room_for_another(cluster: Cluster) -> None:
    mount = cluster.resume()

    def begins(key: int) -> bool:
        call = {"lease": mount.lease, "key": str(key), "files": [{"path": "new"}], "streamed": True}
        return cluster.post("put", json=call).is_success

    assert all(map(begins, range(64)))
    eventually(lambda: begins(64))
    with Stream(cluster, "put/stream", mount.lease, "0") as stream, pytest.raises(Refused):
        stream.receive()
    promise(not (mount.path / "new").exists())
