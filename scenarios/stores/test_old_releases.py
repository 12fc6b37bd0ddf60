"""What an earlier release stored or signed is as good as what this one does."""

import base64
import json
import shutil
from pathlib import Path

from buckets import Bucket
from harness import TRIGGER, Cluster, Scene, promise, sh
from rig import REPOSITORY


def test_the_first_releases_files_have_small_inode_numbers(scene: Scene) -> None:
    bucket = Bucket(scene)
    objects = REPOSITORY / "crates/cli/tests/stores/0.1.0-merges/objects"
    for path in (it for it in objects.rglob("*") if it.is_file()):
        bucket.put(f"old/{path.relative_to(objects)}", path.read_bytes())
    cluster = bucket.up("old", "--adopt", shards=2)
    (main,) = cluster.call("list", "--label=role=main")["sessions"]
    mount = cluster.resume(cluster.call("fork", f"{main['session']}@saved")["children"][0])
    promise((mount.path / "picky").stat().st_ino < 1 << 32)
    (mount.path / "new").touch()
    listing = "find . -printf '%i %n %T@ %C@ %p\\n' | sort"
    seen = sh(listing, mount.path)
    files = [[int(it) for it in line.split()[:2]] for line in seen.splitlines()]
    numbers = [number for number, _ in files]
    promise(all(it < 1 << 32 and numbers.count(it) <= links for it, links in files), seen)
    child = cluster.resume(cluster.call("fork", mount.session)["children"][0])
    promise(sh(listing, child.path) == seen)


def signed_again(cluster: Cluster, token: str, *left_out: str) -> str:
    """The token with the cluster's own signature, and without those claims."""

    def encode(data: bytes) -> str:
        return base64.urlsafe_b64encode(data).decode().rstrip("=")

    header, body, _ = token.split(".")
    claims = json.loads(base64.urlsafe_b64decode(f"{body}=="))
    for name in left_out:
        del claims[name]
    Path("signed").write_text(signed := f"{header}.{encode(json.dumps(claims).encode())}")
    # OpenSSL reads only version 1 of the key's format, which has the same secret and no public key.
    key = base64.b64decode((cluster.directory / "secrets/token.key").read_text().split("-----")[2])
    Path("key.der").write_bytes(bytes.fromhex("302e020100") + key[5:48])
    signature = sh("openssl pkeyutl -sign -rawin -keyform DER -inkey key.der -in signed", Path())
    return f"{signed}.{encode(signature)}"


def test_a_restore_gives_an_old_family_token_no_other_family(scene: Scene) -> None:
    cluster = scene.up()
    bucket = cluster.directory / "nodes/store/disk"
    cluster.call("cluster", "down")
    shutil.copytree(bucket, "backup")
    cluster.call("cluster", "up")
    first = cluster.create()
    token = signed_again(cluster, cluster.token(f"--family={first}"), *["issued_ms"] * TRIGGER)
    holding = {"env": cluster.environment | {"FORKLOG_TOKEN": token}}
    before = cluster.run("cat", first, "file", **holding)
    assert "older than family" in before.err if TRIGGER else before.out == "first\n", before
    cluster.call("cluster", "down")
    shutil.rmtree(bucket)
    Path("backup").rename(bucket)
    cluster.call("cluster", "up")
    second = cluster.create(cluster.base("echo secret > file"))
    promise(cluster.run("cat", second, "file", **holding).out != "secret\n")
