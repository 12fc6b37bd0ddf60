"""A runtime with a fault, to show that the comparison can fail: `planted.py RUNTIME ARGUMENT...`.

It halves the `/dev/shm` of each container that it is asked to make, and takes away `CAP_CHOWN`.
"""

import json
import os
import sys
from pathlib import Path


def _spoil(path: Path) -> None:
    config = json.loads(path.read_text())
    for mount in config["mounts"]:
        if mount["destination"] == "/dev/shm":
            mount["options"].append("size=32m")
    for kept in config["process"]["capabilities"].values():
        kept[:] = [name for name in kept if name != "CAP_CHOWN"]
    path.write_text(json.dumps(config))


if __name__ == "__main__":
    words = [part for word in sys.argv[2:] for part in word.split("=", 1)]
    if "create" in words or "run" in words:
        _spoil(
            Path(words[words.index("--bundle") + 1] if "--bundle" in words else ".", "config.json")
        )
    os.execv(sys.argv[1], sys.argv[1:])
