"""The source has put a file in place of a directory, and that stays behind."""

import pytest

from harness import Cluster, promise
from merges.test_merged_units import CODE, merge, paths
from merges.test_suggested_globs import sides
from merges.units import files_of


def stays_whole(cluster: Cluster, top: str, *flags: str) -> bool:
    first, theirs = f"mkdir -p {top}/d; touch {top}/d/a", f"rm -r {top}; touch {top}"
    source, target = sides(cluster, first, theirs, f"chmod 710 {top}")
    answer = cluster.call("merge", source, "--into", target, "--preset=code", *flags)
    assert answer["left_behind"] == [{"path": top}]
    return f"{top}/d/a" in files_of(cluster, target)


def test_a_scratch_directory_that_stays_keeps_its_files(cluster: Cluster) -> None:
    promise(stays_whole(cluster, "root/.cache"))


def test_nothing_is_taken_from_what_is_listed_as_left_behind(cluster: Cluster) -> None:
    promise(stays_whole(cluster, "tmp/u", "--take-source=d/"))


@pytest.mark.parametrize("ours", ["chmod 710 root/.cache", "touch root/.cache/own"])
def test_a_scratch_directory_that_stays_keeps_its_repository(cluster: Cluster, ours: str) -> None:
    """The repository's removal could merge only without the directory, so the merge is refused."""
    first = "git init -q root/.cache/d; touch root/.cache/d/a"
    source, target = sides(cluster, first, "rm -r root/.cache; touch root/.cache", ours)
    before = files_of(cluster, target)
    promise(paths(merge(cluster, source, target, CODE), "conflicts") == ["root/.cache"])
    promise(files_of(cluster, target) == before)
