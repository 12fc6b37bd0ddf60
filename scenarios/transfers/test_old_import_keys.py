"""The key of an import from before 0.6 has no digest, and still stands for its files.

`old-import-keys.tar.gz` has the objects of a store with one shard, in which the program of ba7afa9
made the two imports of `repeats`.
"""

import tarfile
from pathlib import Path

from buckets import Bucket
from harness import Cluster, Scene, promise, sh

TREE = """umask 022; rm -rf tree; mkdir -p tree/d; cd tree; echo old > small; seq 30000 > d/large
    truncate -s 1M sparse; echo end >> sparse; ln small twin; ln -s small link"""
CHANGES = [
    "echo new > small",
    "sed -i s/^29999/11111/ d/large",
    "echo x | dd of=sparse conv=notrunc",
    "rm twin; cp small twin",
    "ln -sf twin. link",
    "chmod 700 d",
    "touch d/more",
]


def repeats(cluster: Cluster, change: str) -> list[str]:
    sh(f"{TREE}; {change}", Path())
    # The path is part of the request, so it must be the same in every test's directory.
    local = cluster.run("--json", "import", "/proc/self/cwd/tree", "--key=local").json
    archive = sh("tar c -C tree .", Path())
    sent = cluster.post("import", params={"key": "sent"}, content=archive).json()
    return [it.get("base") or it["error"]["kind"] for it in (local, sent)]


def test_an_old_key_gives_its_base_only_for_the_same_files(scene: Scene) -> None:
    bucket = Bucket(scene)
    with tarfile.open(Path(__file__).with_name("old-import-keys.tar.gz")) as objects:
        for member in objects:
            if file := objects.extractfile(member):
                bucket.put(member.name, file.read())
    cluster = bucket.up("old", "--adopt")
    for change in CHANGES:
        promise(repeats(cluster, change) == ["key_reused"] * 2, change)
    promise(repeats(cluster, ":") == ["b-0-1", "b-0-2"])
