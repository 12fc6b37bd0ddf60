"""Writes files as a directory or as a container image, and sums up a directory's."""

import hashlib
import io
import json
import platform
import tarfile
from collections.abc import Sequence
from pathlib import Path

from .record import Answer

Files = dict[str, bytes]
Layer = dict[str, bytes | None]
"""`None` deletes a file of a lower layer."""

_OCI = "application/vnd.oci.image"
_ARCHITECTURE = {"x86_64": "amd64", "aarch64": "arm64"}[platform.machine()]


def flattened(layers: list[Layer]) -> Files:
    newest = {name: data for layer in layers for name, data in layer.items()}
    return {name: data for name, data in newest.items() if data is not None}


def write_files(directory: Path, files: Files) -> None:
    for name, data in files.items():
        (directory / name).write_bytes(data)
        (directory / name).chmod(0o755)


def read_files(directory: Path) -> Files:
    return {path.name: path.read_bytes() for path in directory.iterdir()}


def sums(files: Files) -> dict[str, list[str]]:
    return {name: [hashlib.sha256(data).hexdigest()[:16]] for name, data in files.items()}


def _tar(layer: Layer) -> bytes:
    """The same layer always gives the same bytes, so that images share it."""
    archive = io.BytesIO()
    with tarfile.open(fileobj=archive, mode="w") as tar:
        for name, data in layer.items():
            member = tarfile.TarInfo(f".wh.{name}" if data is None else name)
            member.size, member.mode = len(data or b""), 0o755
            tar.addfile(member, io.BytesIO(data or b""))
    return archive.getvalue()


def write_image(
    directory: Path, layers: Sequence[Layer | bytes], settings: Answer | None = None
) -> None:
    """Makes an OCI layout. A layer that is given as bytes is a tar archive."""
    blobs = directory / "blobs" / "sha256"
    blobs.mkdir(parents=True)

    def blob(kind: str, data: bytes) -> Answer:
        digest = hashlib.sha256(data).hexdigest()
        (blobs / digest).write_bytes(data)
        return {"mediaType": f"{_OCI}.{kind}", "digest": f"sha256:{digest}", "size": len(data)}

    stored = [blob("layer.v1.tar", it if isinstance(it, bytes) else _tar(it)) for it in layers]
    rootfs = {"type": "layers", "diff_ids": [layer["digest"] for layer in stored]}
    about = {"architecture": _ARCHITECTURE, "os": "linux", "rootfs": rootfs}
    config = json.dumps(about | ({"config": settings} if settings else {})).encode()
    manifest = {"schemaVersion": 2, "config": blob("config.v1+json", config), "layers": stored}
    manifests = [blob("manifest.v1+json", json.dumps(manifest).encode())]
    (directory / "index.json").write_text(json.dumps({"schemaVersion": 2, "manifests": manifests}))
    (directory / "oci-layout").write_text(json.dumps({"imageLayoutVersion": "1.0.0"}))
