"""What one token of a namespace does gives another no files but those that it asked for."""

import hashlib
import struct
import subprocess
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import pytest

from buckets import Bucket
from harness import PATIENCE, TRIGGER, Cluster, Result, Scene, eventually, promise
from harness.loads import tar_of
from harness.paced_registry import PacedRegistry
from images import write_image


def two_tokens(cluster: Cluster) -> tuple[str, str]:
    """The control gives each a namespace of its own."""
    own = cluster.token("--namespace=team", "--expires=1h")
    other = cluster.token(f"--namespace={'team' if TRIGGER else 'others'}", "--expires=2h")
    return own, other


def run_as(cluster: Cluster, token: str, *words: object) -> Result:
    given = {"FORKLOG_URL": cluster.url, "FORKLOG_TOKEN": token}
    return cluster.run("--json", *words, env=cluster.scene.environment | given)


def layer(text: str) -> Path:
    Path(f"{text}.tar").write_bytes(tar_of({"file": text.encode()}))
    return Path(f"{text}.tar")


def test_no_other_token_moves_an_images_name(scene: Scene) -> None:
    registry = scene.cleanup.enter_context(PacedRegistry(scene.directory / "registry"))
    cluster = scene.up(f"--allow-registry=http://{registry.address}")
    (own, other), name = two_tokens(cluster), registry.add("task", layer("right"))
    run_as(cluster, own, "pull", name).ok()
    wrong = write_image(Path("wrong"), [layer("wrong")], {})
    run_as(cluster, other, "import", "--oci", wrong, f"--name={name}", f"--from={name}")
    session = run_as(cluster, own, "create", name).ok().json["session"]
    promise(cluster.cli("cat", session, "file") == "right")


def test_an_images_name_is_kept_through_a_delete(scene: Scene) -> None:
    registry = scene.cleanup.enter_context(PacedRegistry(scene.directory / "registry"))
    cluster = scene.up(f"--allow-registry=http://{registry.address}")
    own, other = two_tokens(cluster)
    name, wrong = registry.add("task", layer("right")), registry.add("other", layer("wrong"))
    if TRIGGER:
        # Having pulled it first gives no right to a name that another has pulled since.
        run_as(cluster, other, "pull", name).ok()
    run_as(cluster, own, "pull", name).ok()
    run_as(cluster, own, "delete", name).ok()
    run_as(cluster, other, "pull", wrong).ok()
    session = run_as(cluster, other, "create", wrong).ok().json["session"]
    Path("empty").mkdir()
    for words in (("import", "empty"), ("commit", session), ("pull", wrong)):
        taken = run_as(cluster, other, *words, f"--name={name}")
        promise((taken.kind == "denied") == TRIGGER, taken)
    run_as(cluster, other, "pull", name).ok()


def test_no_other_token_finishes_an_import(cluster: Cluster) -> None:
    own, other = two_tokens(cluster)
    url, has_begun, may_end = (
        f"{cluster.url}/v1/import?key=job-1",
        threading.Event(),
        threading.Event(),
    )

    def slowly() -> Iterator[bytes]:
        archive = layer("right").read_bytes()
        yield archive[:512]
        has_begun.set()
        may_end.wait(PATIENCE)
        yield archive[512:]

    with ThreadPoolExecutor() as callers:
        first = callers.submit(cluster.request, "POST", url, own, content=slowly())
        eventually(has_begun.is_set)
        cluster.request("POST", url, other, content=layer("wrong").read_bytes()).raise_for_status()
        may_end.set()
        answer = first.result().json()
    if TRIGGER:
        promise("error" in answer and answer["error"]["kind"] == "key_reused", answer)
    else:
        promise(cluster.cli("cat", answer["base"], "file") == "right")


def test_no_other_token_takes_a_directorys_key_first(cluster: Cluster) -> None:
    (own, other), file = two_tokens(cluster), Path("tree/file")
    file.parent.mkdir()
    file.write_text("wrong")
    first = run_as(cluster, other, "import", "tree", "--key=job-1").ok().json
    assert run_as(cluster, other, "import", "tree", "--key=job-1").ok().json == first
    file.write_text("right")
    repeat = run_as(cluster, own, "import", "tree", "--key=job-1")
    promise(repeat.kind == ("key_reused" if TRIGGER else "ok"), repeat)


@pytest.mark.parametrize("kind", ["files", "image"])
def test_a_key_stands_for_the_files_of_one_archive(cluster: Cluster, kind: str) -> None:
    tokens = [cluster.token("--namespace=team") for _ in range(2)]
    url = f"{cluster.url}/v1/import?key=job-1&oci={'true' if kind == 'image' else 'false'}"
    for text in ("right", "wrong"):
        if kind == "image":
            write_image(Path(text), [layer(text)], {})
        else:
            Path(text).mkdir()
            Path(text, "file").write_text(text)

    def send(token: str, *flags: str) -> Any:
        archive = subprocess.run(["tar", *flags, "-c", "."], check=True, capture_output=True).stdout
        return cluster.request("POST", url, token, content=archive).json()

    first = send(tokens[0], "-Cright")
    assert cluster.cli("cat", first["base"], "file") == "right"
    assert send(tokens[1], "-Cright", "--format=posix", "--mtime=@5") == first
    other = send(tokens[0], "-Cwrong")
    promise("error" in other and other["error"]["kind"] == "key_reused", other)
    assert len(run_as(cluster, tokens[0], "list", "--bases").ok().json["bases"]) == 1


def varints(*numbers: int) -> bytes:
    def one(it: int) -> bytes:
        return bytes([it]) if it < 128 else bytes([it & 127 | 128]) + one(it >> 7)

    return b"".join(map(one, numbers))


def counted(data: bytes) -> bytes:
    return varints(len(data)) + data


def tree_that_lists(digest: bytes, text: bytes) -> bytes:
    """One node of docs/format.md, which says that the layer has `text` in `file`."""

    def inode(kind: int, links: int, size: int) -> bytes:
        return varints(2, kind, 0o755, 0, 0, links, size, size, *[0] * 9)

    member = counted(b"file") + varints(1) + counted(inode(0, 1, len(text))) + varints(0, 0, 1, 0)
    members = varints(0, 1) + member + counted(b"\0" + text)
    items = {
        b"\0\2layers": varints(1, 1) + 2 * digest + varints(len(members)),
        b"\0\5\0": b"\0" + members,
        b"\1\1\0": inode(1, 2, 0),
        # A file of up to 200 bytes gets no chunk.
        b"\1\1\2user.padding": bytes(200),
    }
    return b"\1\0" + b"".join(varints(len(k), len(v)) + k + v for k, v in items.items())


def test_no_other_token_plants_a_layer(scene: Scene) -> None:
    bucket = Bucket(scene)
    cluster, right = bucket.up("c"), layer("right")
    (own, other), key = two_tokens(cluster), counted(b"key")
    digest = hashlib.sha256(right.read_bytes()).digest()

    def call(name: str, body: bytes) -> bytes:
        answer = cluster.request("POST", f"{cluster.url}/v1/import/{name}", other, content=body)
        assert answer.is_success, answer.text
        return answer.content

    # Python has no BLAKE3, so a plain import makes the pack, whose index has the node's hash.
    archive = tar_of({"node": tree_that_lists(digest, b"wrong")})
    cluster.post("import", params={"key": "node"}, content=archive).raise_for_status()
    pack = bucket.get(next(it for it in bucket.keys("c/packs/0/1/") if it.endswith("-0")))
    *place, node_hash, count = struct.unpack("<III32sI", pack[-48:])
    assert count == 1

    upload = call("begin", counted(b"source") + varints(0, 0) + key)[1:-1]
    call("write", upload + varints(0) + counted(pack) + key)
    base = call("finish", upload + upload + varints(0, *place) + node_hash + key)
    call("index", base + key + varints(1) + digest)
    image = run_as(cluster, own, "import", "--oci", write_image(Path("right"), [right], {})).ok()
    text = cluster.cli("cat", image.json["base"], "file")
    promise(text == "right", text)

    # Every token trusts what a server has read, so that takes no list even from the same token.
    run_as(cluster, own, "delete", image.json["base"]).ok()
    archive = subprocess.run(["tar", "-Cright", "-c", "."], check=True, capture_output=True).stdout
    url = f"{cluster.url}/v1/import?key=read&oci=true"
    read = cluster.request("POST", url, other, content=archive).raise_for_status().json()
    promise(cluster.cli("cat", read["base"], "file") == "right")
