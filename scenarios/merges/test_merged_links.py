"""A merge gives a tree that a mount could have made."""

import os
from pathlib import Path

from harness import TRIGGER, Cluster, known_issue, promise

from .test_merge_limits import work

LINKS_MAX = 65_000


@known_issue(
    harm="other",
    text="A merge can give a file more than 65,000 hard links, and `export` then fails.",
)
def test_a_merge_keeps_the_limit_of_links(cluster: Cluster) -> None:
    Path("tree/many").mkdir(parents=True)
    Path("tree/file").touch()
    for name in range(LINKS_MAX - (2 if TRIGGER else 3)):
        os.link("tree/file", f"tree/many/{name}")
    target = cluster.create(cluster.call("import", "tree")["base"])
    (source,) = cluster.call("fork", target)["children"]
    for side in source, target:
        work(cluster, side, f"ln file {side}")
    if cluster.run("merge", source, "--into", target).code == 0:
        promise(int(links := work(cluster, target, "stat -c %h file")) <= LINKS_MAX, links)
