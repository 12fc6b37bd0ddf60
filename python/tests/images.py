"""Container images for the tests, made without a registry."""

import hashlib
import json
import platform
from pathlib import Path

from rig import sh

OCI = "application/vnd.oci.image"


def write_image(layout: Path, layers: list[Path], config: dict, **platform_fields: str) -> Path:
    blobs = layout / "blobs/sha256"
    blobs.mkdir(parents=True)

    def blob(kind: str, data: bytes) -> dict:
        digest = hashlib.sha256(data).hexdigest()
        (blobs / digest).write_bytes(data)
        return {"mediaType": f"{OCI}.{kind}", "digest": f"sha256:{digest}", "size": len(data)}

    described = [blob("layer.v1.tar", layer.read_bytes()) for layer in layers]
    settings = {
        "os": "linux",
        "architecture": {"x86_64": "amd64", "aarch64": "arm64"}[platform.machine()],
        **platform_fields,
        "config": config,
        "rootfs": {"type": "layers", "diff_ids": [layer["digest"] for layer in described]},
    }
    manifest = {"schemaVersion": 2, "layers": described}
    manifest["config"] = blob("config.v1+json", json.dumps(settings).encode())
    listed = blob("manifest.v1+json", json.dumps(manifest).encode())
    listed["annotations"] = {"org.opencontainers.image.ref.name": "latest"}
    (layout / "index.json").write_text(json.dumps({"schemaVersion": 2, "manifests": [listed]}))
    (layout / "oci-layout").write_text('{"imageLayoutVersion": "1.0.0"}')
    return layout


def busybox_layer(directory: Path) -> Path:
    script = r"""umask 022; mkdir -p root/{bin,etc,tmp,work}; cd root; chmod 1777 tmp
        cp /bin/busybox bin
        for name in $(bin/busybox --list | grep -vx busybox); do ln -s busybox "bin/$name"; done
        printf 'root:x:0:0::/:/bin/sh\nann:x:1000:1000::/tmp:/bin/sh\n' > etc/passwd
        tar cf ../layer.tar ."""
    sh(script, directory)
    return directory / "layer.tar"
