"""Small task images for a fleet that has many hosts to a machine, and what a child runs in them."""

import hashlib
import io
import json
import random
import re
import shutil
import subprocess
import tarfile
from pathlib import Path

FILES = 300
NEEDLE_EVERY = 7
APPLETS = ("sh", "cat", "head", "md5sum", "mv", "wc")

PARENT_EDIT = "echo {name} >> src/0/0.txt"
STATUS, STATUS_OUTPUT = "git status --porcelain", " M src/0/0.txt\n"
SEARCH, SEARCH_OUTPUT = (
    "git grep -l needle | wc -l",
    f"{len(range(0, FILES, NEEDLE_EVERY))}\n",
)
EDIT = "cat > src/{name}.txt"
CHECK = "md5sum < src/{name}.txt"
# It prints the number of the last turn, so a turn that was confirmed and then lost shows.
TURN = "cat /turn && head -c {size} /dev/urandom > /data && echo {number} > /new && mv /new /turn"


def make_root(root: Path, seed: int) -> None:
    """Fills `root` with this machine's git and static BusyBox, and a generated repository."""
    for name in ("bin", "dev", "etc", "proc", "sys", "tmp", "repo"):
        (root / name).mkdir(parents=True)
    for name in ("hostname", "hosts", "resolv.conf"):
        (root / "etc" / name).touch()
    (root / "turn").write_text("0\n")
    shutil.copy("/bin/busybox", root / "bin")
    for applet in APPLETS:
        (root / "bin" / applet).symlink_to("busybox")
    shutil.copy("/usr/bin/git", root / "bin")
    for library in re.findall(
        r"/\S+", subprocess.check_output(["ldd", "/usr/bin/git"], text=True)
    ):
        copy = root / library.lstrip("/")
        copy.parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(library, copy)
    draw = random.Random(seed)
    for number in range(FILES):
        file = root / f"repo/src/{number % 20}/{number}.txt"
        file.parent.mkdir(parents=True, exist_ok=True)
        text = draw.randbytes(int(draw.lognormvariate(7.4, 0.8))).hex("\n", 32)
        file.write_text(text + ("\n" if number % NEEDLE_EVERY else "\nneedle\n"))
    git = [
        "/usr/bin/git",
        "-C",
        root / "repo",
        "-c",
        "user.name=task",
        "-c",
        "user.email=task",
    ]
    for words in (
        ["init", "-q"],
        ["add", "."],
        ["commit", "-qm", "Start"],
        ["gc", "-q"],
    ):
        subprocess.run([*git, *words], check=True)


def make_image(root: Path, layout: Path) -> None:
    """Writes `root` as an OCI layout of one layer."""
    blobs = layout / "blobs/sha256"
    blobs.mkdir(parents=True)

    def blob(kind: str, data: bytes) -> dict[str, object]:
        digest = hashlib.sha256(data).hexdigest()
        (blobs / digest).write_bytes(data)
        media_type = f"application/vnd.oci.image.{kind}"
        return {
            "mediaType": media_type,
            "digest": f"sha256:{digest}",
            "size": len(data),
        }

    tar = io.BytesIO()
    with tarfile.open(fileobj=tar, mode="w") as archive:
        archive.add(root, ".")
    layer = blob("layer.v1.tar", tar.getvalue())
    config = {
        "architecture": "amd64",
        "os": "linux",
        "config": {"WorkingDir": "/repo", "Env": ["PATH=/bin"]},
        "rootfs": {"type": "layers", "diff_ids": [layer["digest"]]},
    }
    described = blob("config.v1+json", json.dumps(config).encode())
    manifest = json.dumps({"schemaVersion": 2, "config": described, "layers": [layer]})
    index = {
        "schemaVersion": 2,
        "manifests": [blob("manifest.v1+json", manifest.encode())],
    }
    (layout / "index.json").write_text(json.dumps(index))
    (layout / "oci-layout").write_text('{"imageLayoutVersion": "1.0.0"}')


if __name__ == "__main__":
    import sys

    for seed in range(int(sys.argv[2])):
        task = Path(sys.argv[1]) / str(seed)
        make_root(task / "root", seed)
        make_image(task / "root", task / "oci")
