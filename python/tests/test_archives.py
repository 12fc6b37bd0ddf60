"""Import and export over HTTP, compared with the command line and with GNU tar."""

import io
import os
import random
import tarfile
import uuid

import pytest
from rig import kind_of, sh

import forklog

AWKWARD = r"""
    mkdir -p empty shut "deep/$(printf 'd%.0s' {1..200})"
    head -c 5000000 /dev/urandom > deep/large
    echo long > "deep/$(printf 'd%.0s' {1..200})/$(printf 'n%.0s' {1..255})"
    echo odd > $'line\nbreak \xff'
    touch nothing; chmod 0400 nothing; chmod 0500 shut; chmod 0775 file
    touch -d '1960-01-01 00:00:00.25' old
    ln file deep/hard; ln -s /etc/absent absolute; ln -s $'../\xfe\n' deep/relative; mkfifo pipe
    truncate -s 9M holes; echo middle | dd of=holes bs=1M seek=3 conv=notrunc status=none
    setfattr -n user.note -v 0x000aff file; setfattr -n user.a=b%3D -v 1 file
"""

LISTING = """find . -printf '%p %y %m %n %l %T@\\0' | sort -z
    find . -type f -print0 | sort -z | xargs -0 cksum; getfattr -d -e hex file"""


def test_a_directory_comes_back_exactly(cluster, client, tree, tmp_path):
    sh(AWKWARD, tree)
    by_python, by_command = client.import_dir(tree), cluster.cli("import", tree)
    assert list(client.diff(by_python, since=by_command)) == []
    cluster.cli("export", by_python, tmp_path / "command")
    client.export(by_command, tmp_path / "python")
    with client.resume(client.create(by_python)) as workspace:
        for copy in tmp_path / "command", tmp_path / "python", workspace.path:
            assert sh(LISTING, copy) == sh(LISTING, tree)


def test_gnu_tar_is_understood_and_understands(cluster, tree, tmp_path):
    sh(AWKWARD + "touch -d 2001-01-01 old", tree)
    archive = sh("tar --format=posix --sparse --xattrs -c .", tree)
    base = cluster.post("import", params={"key": uuid.uuid4().hex}, content=archive).json()["base"]
    exported = cluster.post("export", json={"at": base, "path": ""})
    assert exported.headers["forklog-at"] == base
    (tmp_path / "out.tar").write_bytes(exported.content)
    sh("mkdir out; tar --xattrs -C out -xpf out.tar 2>/dev/null", tmp_path)
    assert sh(LISTING, tmp_path / "out") == sh(LISTING, tree)

    plain = sh("tar --format=gnu -c .", tree)
    query = {"key": uuid.uuid4().hex}
    again = cluster.post("import", params=query, content=plain).json()["base"]
    # That format has no xattrs, which only this file has.
    assert cluster.cli("diff", base, again) == "M deep/hard\nM file"


def test_an_export_gives_a_workspace_no_power_here(client, session, tmp_path):
    with client.resume(session) as workspace:
        sh(
            "mkdir sub; cd sub; truncate -s 1T huge; touch setuid; chmod 4755 setuid",
            workspace.path,
        )
    assert client.export(session, tmp_path / "all", path="sub", privileged=True) == 0
    assert (tmp_path / "all/setuid").stat().st_mode & 0o7777 == 0o4755
    assert client.export(session, tmp_path / "out", path="sub") == 1
    huge, setuid = (tmp_path / "out/huge").stat(), (tmp_path / "out/setuid").stat()
    assert (huge.st_size, huge.st_blocks, setuid.st_mode & 0o7777) == (1 << 40, 0, 0o755)
    with pytest.raises(forklog.Invalid, match="not an empty directory"):
        client.export(session, tmp_path / "out")
    with pytest.raises(forklog.Invalid, match="bytes"):
        client.read(session, "sub/huge")


def test_an_import_that_fails_partway_makes_no_base(client, tree, monkeypatch):
    def failing(top):
        yield next(pack(top))
        raise forklog.Invalid("the disk failed")

    (tree / "large").write_bytes(random.randbytes(3 << 20))
    pack, name = forklog._archives.pack, uuid.uuid4().hex
    monkeypatch.setattr(forklog._archives, "pack", failing)
    with pytest.raises(forklog.Invalid, match="the disk failed"):
        client.import_dir(tree, name=name)
    with pytest.raises(forklog.NotFound):
        client.show_base(name)


def test_an_import_shares_data_and_happens_once(own_cluster, tree):
    (tree / "large").write_bytes(os.urandom(16 << 20))
    with own_cluster.client() as client:
        first = client.import_dir(tree, name="repo", key="k")
        # Both are answered long before the archive has been sent.
        assert client.import_dir(tree, name="repo", key="k") == first
        with pytest.raises(forklog.Invalid, match="already has the name"):
            client.import_dir(tree, name="repo")
        with pytest.raises(forklog.NotFound):
            client.import_dir(tree / "absent")
        second = client.import_dir(tree, name="repo", from_base="repo")
        assert client.show_base("repo").base == second != first
        assert client.gc().bytes_stored < 17 << 20


def archive_of(*members):
    with tarfile.open(fileobj=(buffer := io.BytesIO()), mode="w") as archive:
        for name, fields in members:
            info = tarfile.TarInfo(name)
            for field, value in fields.items():
                setattr(info, field, value)
            archive.addfile(info, io.BytesIO(b"x" * info.size))
    return buffer.getvalue()


LINK_OUT = {"type": tarfile.SYMTYPE, "linkname": "/"}
BAD_ARCHIVES = {
    "cut short": archive_of(("a", {"size": 5000}))[:3000],
    "not an uncompressed tar": b"\x1f\x8b" * 1000,
    "`..`": archive_of(("a/../../b", {})),
    "too long": archive_of(("n" * 256, {})),
    "not empty": archive_of(("a/b", {}), ("./a", {})),
    "not a directory": archive_of(("a", LINK_OUT), ("a/b", {})),
    "no earlier file": archive_of(("a", {"type": tarfile.LNKTYPE, "linkname": "b"})),
    "not supported": archive_of(("a", {"type": tarfile.CHRTYPE})),
    "after the end-of-archive block": archive_of(("a", {})) + archive_of(("b", {})),
    "header is over": archive_of(("a", {"pax_headers": {"comment": "x" * (1 << 20)}})),
}


@pytest.mark.parametrize("words", BAD_ARCHIVES)
def test_a_bad_archive_is_refused(cluster, words):
    query = {"key": uuid.uuid4().hex, "name": "never"}
    error = cluster.post("import", params=query, content=BAD_ARCHIVES[words]).json()["error"]
    assert (error["kind"], words in error["message"]) == ("invalid", True), error
    assert kind_of(cluster.post("show-base", json={"base": "never"})) == "not_found"


def test_a_damaged_archive_is_refused_or_makes_a_sound_base(own_cluster, tree):
    sh("truncate -s 1M holes; echo end >> holes; ln file hard; setfattr -n user.a -v b file", tree)
    intact = sh("tar --format=posix --sparse --xattrs -b 1 -c .", tree)
    # Header blocks have checksums, so the damage goes to the numbers and texts that have none.
    blocks = range(0, len(intact), 512)
    unsummed = [at for at in blocks if intact[at + 257 : at + 262] != b"ustar"]
    places = [at + i for at in unsummed for i in range(512) if intact[at + i]]
    chance, kinds = random.Random(1), set()
    for attempt in range(200):
        damaged = bytearray(intact)
        damaged[chance.choice(places)] = chance.choice(b"0199-\n=/\xff\0")
        reply = own_cluster.post("import", params={"key": attempt}, content=bytes(damaged))
        kinds.add(kind_of(reply))
    assert kinds == {"ok", "invalid"}
    assert own_cluster.post("check", json={}).json()["problems"] == []


def test_a_patch_keeps_bytes_that_are_not_utf_8(client, session):
    with client.resume(session) as workspace:
        (workspace.path / "latin").write_bytes(b"caf\xe9\n")
        (workspace.path / "utf").write_bytes("café\n".encode())
    changes = {change.path: change for change in client.diff(session, patch=True)}
    assert changes["latin"].patch_bytes.endswith(b"\n+caf\xe9\n")
    assert changes["latin"].patch.endswith("\n+caf\udce9\n")
    assert changes["utf"].patch_bytes.endswith("\n+café\n".encode())


def test_an_import_can_refresh_gits_index(client, tree):
    sh("touch -d 2020-01-01 file; git init -q; git add file", tree)
    for refresh, stale in (False, b"file\n"), (True, b""):
        session = client.create(client.import_dir(tree, refresh_git_index=refresh))
        with client.resume(session) as workspace:
            assert workspace.run("git", "diff-files", "--name-only").stdout == stale


def test_an_export_touches_nothing_that_a_hard_linked_symlink_leads_to(client, session, tmp_path):
    own = tmp_path / "own"
    own.write_text("the trainer's")
    own.chmod(0o640)
    with client.resume(session) as workspace:
        sh(f"ln -s {own} a; ln -P a b; ln -s {tmp_path} c; ln -P c d", workspace.path)
    client.export(session, tmp_path / "out")
    assert (own.stat().st_mode & 0o777, own.stat().st_nlink) == (0o640, 1)
    for names, target in ("ab", own), ("cd", tmp_path):
        first, second = (tmp_path / "out" / name for name in names)
        assert second.readlink() == target
        assert os.path.samestat(first.lstat(), second.lstat())
