"""The source has put a file in place of a directory, and that stays behind."""

from harness import TRIGGER, Cluster, known_issue, promise
from merges.test_suggested_globs import sides
from merges.units import files_of


def stays_whole(cluster: Cluster, top: str, *flags: str, make: str = "mkdir -p") -> bool:
    first, theirs = f"{make} {top}/d; touch {top}/d/a", f"rm -r {top}; touch {top}"
    source, target = sides(cluster, first, theirs, f"chmod 710 {top}")
    answer = cluster.call("merge", source, "--into", target, "--preset=code", *flags)
    assert answer["left_behind"] == [{"path": top}]
    return f"{top}/d/a" in files_of(cluster, target)


def test_a_scratch_directory_that_stays_keeps_its_files(cluster: Cluster) -> None:
    promise(stays_whole(cluster, "root/.cache"))


@known_issue(
    harm="wrong answer",
    text="If the source put a file in place of a directory in `/tmp`, `left_behind` has all of that"
    " directory although `--take-source` has removed one inside it. `decided` is right.",
)
def test_nothing_is_taken_from_what_is_listed_as_left_behind(cluster: Cluster) -> None:
    promise(stays_whole(cluster, "tmp/u", *["--take-source=d/"] * TRIGGER))


@known_issue(
    harm="wrong answer",
    text="If the source put a file in place of a scratch directory such as `~/.cache`, and that"
    " stays behind, a repository right in the directory is removed all the same.",
)
def test_a_scratch_directory_that_stays_keeps_its_repository(cluster: Cluster) -> None:
    promise(stays_whole(cluster, "root/.cache", make="git init -q" if TRIGGER else "mkdir -p"))
