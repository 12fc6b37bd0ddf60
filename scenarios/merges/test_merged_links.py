"""A merge gives a tree that a mount could have made."""

import os
from pathlib import Path

from harness import Cluster, promise

from .test_merge_limits import work

LINKS_MAX = 65_000


def test_a_merge_keeps_the_limit_of_links(cluster: Cluster) -> None:
    Path("tree/many").mkdir(parents=True)
    Path("tree/file").touch()
    for name in range(LINKS_MAX - 2):
        os.link("tree/file", f"tree/many/{name}")
    target = cluster.create(cluster.call("import", "tree")["base"])
    (source,) = cluster.call("fork", target)["children"]
    for side in source, target:
        work(cluster, side, f"ln file {side}")
    done = cluster.run("merge", source, "--into", target)
    promise(done.code != 0 and "65001 hard links" in done.err, done)
