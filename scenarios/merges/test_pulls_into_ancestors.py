"""What a child's merge leaves behind costs its parent nothing in a later pull."""

import pytest

from harness import Cluster, promise
from merges.test_merge_limits import work
from merges.test_merged_units import CODE, GIT, forks, merge, paths
from merges.test_suggested_globs import sides


@pytest.mark.parametrize("flags", [[CODE], []], ids=["preset", "plain"])
def test_a_move_that_stayed_behind_conflicts_after_its_mover_is_collected(
    cluster: Cluster, flags: list[str]
) -> None:
    first = cluster.create(cluster.image("mkdir -p tmp"))
    parent, root = forks(cluster, first, "echo 1 > results", "echo 2 > tmp/log")
    [child] = cluster.call("fork", parent)["children"]
    work(cluster, child, "mv results tmp/")
    assert paths(merge(cluster, child, root, CODE), "left_behind") == ["tmp/results"]

    before = paths(merge(cluster, root, parent, "--dry-run", *flags), "conflicts")
    cluster.call("delete", child)
    cluster.call("gc")
    after = paths(merge(cluster, root, parent, *flags), "conflicts")
    promise(before == after == ["results"], (before, after))


def test_a_push_vouches_for_no_removal_after_its_target_is_collected(cluster: Cluster) -> None:
    first = cluster.create(cluster.image("mkdir -p tmp"))
    parent, root = forks(cluster, first, "echo 1 > results", "echo 2 > tmp/log")
    [child] = cluster.call("fork", parent)["children"]
    work(cluster, child, "mv results tmp/")
    assert all(merge(cluster, it, root, CODE)["applied"] for it in (child, parent))
    [heir] = cluster.call("fork", root)["children"]
    cluster.call("delete", child, root)
    cluster.call("gc")
    promise(paths(merge(cluster, heir, parent, CODE), "conflicts") == ["results"])


@pytest.mark.parametrize("pushes", [0, 2])
def test_a_pull_keeps_a_former_work_tree_that_stayed_behind(cluster: Cluster, pushes: int) -> None:
    clone = f"git init -q tmp/job; cd tmp/job; echo 1 > work; git add work; {GIT} commit -qm first"
    parent, root = sides(cluster, "mkdir -p tmp", clone, "echo 2 > tmp/log")
    child, _ = forks(cluster, parent, "rm -r tmp/job/.git")
    assert paths(merge(cluster, child, root, CODE), "left_behind") == ["tmp/job"]
    cluster.call("delete", child)
    cluster.call("gc")
    for _ in range(pushes):
        promise(paths(merge(cluster, parent, root, CODE), "left_behind") == ["tmp/job"])
    promise("tmp/job/work" in paths(merge(cluster, root, parent, CODE), "conflicts"))
