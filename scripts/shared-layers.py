#!/usr/bin/env python3
"""Imports images that share their lower layers, and compares the store with their distinct bytes.

usage: shared-layers.py COUNT LOWER_DIR...

Each LOWER_DIR becomes a layer of every image, and each image has a layer of its own with 200 files.
It uses the `forklog` on the PATH and its cluster, which should be empty.
"""

import gzip
import hashlib
import io
import json
import random
import statistics
import subprocess
import sys
import tarfile
import tempfile
import time
from pathlib import Path
from typing import Any

Layer = tuple[dict[str, Any], str]


def forklog(*words: str) -> Any:
    return json.loads(subprocess.check_output(["forklog", "--json", *words]))


def stored_bytes() -> int:
    forklog("gc")
    return int(forklog("cluster", "stats")["store"]["bytes_stored"])


def put(layout: Path, kind: str, data: bytes) -> dict[str, Any]:
    digest = hashlib.sha256(data).hexdigest()
    (layout / "blobs/sha256" / digest).write_bytes(data)
    media_type = f"application/vnd.oci.image.{kind}"
    return {"mediaType": media_type, "digest": f"sha256:{digest}", "size": len(data)}


def put_layer(layout: Path, archive: bytes) -> Layer:
    blob = put(layout, "layer.v1.tar+gzip", gzip.compress(archive, compresslevel=6))
    return blob, f"sha256:{hashlib.sha256(archive).hexdigest()}"


def own_files(seed: int) -> bytes:
    generator, buffer = random.Random(seed), io.BytesIO()
    with tarfile.open(fileobj=buffer, mode="w") as archive:
        for number in range(200):
            data = generator.randbytes(generator.randrange(500, 9500))
            member = tarfile.TarInfo(f"app/src/{number % 10}/{number}")
            member.size = len(data)
            archive.addfile(member, io.BytesIO(data))
    return buffer.getvalue()


def tag_image(layout: Path, layers: list[Layer]) -> None:
    rootfs = {"type": "layers", "diff_ids": [diff_id for _, diff_id in layers]}
    config = json.dumps({"architecture": "amd64", "os": "linux", "rootfs": rootfs})
    manifest = {
        "schemaVersion": 2,
        "config": put(layout, "config.v1+json", config.encode()),
        "layers": [blob for blob, _ in layers],
    }
    manifests = [put(layout, "manifest.v1+json", json.dumps(manifest).encode())]
    (layout / "index.json").write_text(json.dumps({"schemaVersion": 2, "manifests": manifests}))


def main(count: int, lower_dirs: list[str], layout: Path) -> None:
    (layout / "blobs/sha256").mkdir(parents=True)
    archives = (subprocess.check_output(["tar", "-C", top, "-c", "."]) for top in lower_dirs)
    lower = [put_layer(layout, archive) for archive in archives]
    distinct = sum(blob["size"] for blob, _ in lower)
    bases, seconds, before = [], [], stored_bytes()
    for number in range(count):
        own = put_layer(layout, own_files(number))
        distinct += own[0]["size"]
        tag_image(layout, [*lower, own])
        started = time.monotonic()
        bases.append(forklog("import", "--oci", str(layout))["base"])
        seconds.append(time.monotonic() - started)
    stored = stored_bytes() - before
    print(f"{count} images: {distinct} bytes of distinct gzip layers, {stored} bytes stored")
    median = statistics.median(seconds[1:])
    print(f"first import {seconds[0]:.2f} s, median of the rest {median:.2f} s")
    for base in bases[:-1]:
        forklog("delete", base)
    print(f"with only the last image left, {stored_bytes() - before} bytes stored")
    forklog("check")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        main(int(sys.argv[1]), sys.argv[2:], Path(scratch))
