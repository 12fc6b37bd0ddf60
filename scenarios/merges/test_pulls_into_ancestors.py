"""What a child's merge leaves behind costs its parent nothing in a later pull."""

import pytest

from harness import Cluster, promise
from merges.test_merge_limits import work
from merges.test_merged_units import CODE, forks, merge, paths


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
