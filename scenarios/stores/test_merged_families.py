"""One `gc` frees what deleted families kept of each other."""

from harness import Cluster, promise
from stores.test_check_lists import written


def test_one_gc_frees_two_families_that_merged_each_other_often(cluster: Cluster) -> None:
    base = cluster.base()
    source, target = cluster.create(base), cluster.create(base)
    for turn in range(36):
        cluster.call("merge", written(cluster, source, f"seq 9999 > {turn}"), "--into", target)
        source, target = target, source
    for name in (source, target, base):
        cluster.call("delete", name)
    promise((stored := cluster.call("gc")["bytes_stored"]) == 0, stored)
