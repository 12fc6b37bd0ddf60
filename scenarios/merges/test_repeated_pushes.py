"""Pushes into a root that has left part of an earlier merge behind."""

from harness import TRIGGER, Cluster, promise

from .test_merge_limits import work
from .test_merged_units import CODE, forks, merge
from .test_suggested_globs import sides
from .units import files_of


def test_a_second_push_vouches_for_no_removal(cluster: Cluster) -> None:
    parent, root = sides(cluster, "mkdir -p tmp", "echo 1 > results", "echo 2 > tmp/log")
    child, _ = forks(cluster, parent, "mv results tmp; touch edit")
    assert merge(cluster, child, root, CODE)["applied"]
    for push in range(2 if TRIGGER else 1):
        work(cluster, parent, f"touch more-{push}")
        assert merge(cluster, parent, root, CODE)["applied"]
    answer = merge(cluster, root, parent, CODE)
    promise({"results", "tmp/results"} & files_of(cluster, parent).keys(), answer)


def test_a_second_winner_merges_after_a_large_removal(cluster: Cluster) -> None:
    many = f"mkdir data; cd data; seq -f %0200g {2200 if TRIGGER else 9} | xargs touch"
    parent, root = sides(cluster, "mkdir -p tmp", many, "echo 2 > tmp/log")
    first, second = forks(cluster, parent, "rm -r data; touch one tmp/one", "touch two")
    assert merge(cluster, first, root, CODE)["applied"]
    done = cluster.run("merge", second, "--into", root, CODE)
    promise(done.code == 0, done)
