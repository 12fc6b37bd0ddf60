"""A file of both sides keeps a name, although the place that one moved it to is not merged."""

import pytest

from harness import TRIGGER, Cluster, known_issue, promise
from merges.test_suggested_globs import sides
from merges.units import files_of


def merged(cluster: Cluster, top: str, theirs: str, ours: str, *flags: str) -> dict[str, bytes]:
    """The files in `top`, where both scripts run, or the conflicts. The sides clash in `$out`."""
    start = f"out=$PWD/tmp/out; mkdir -p $out ./{top}; cd ./{top}"
    first = "mkdir data; echo old | tee data/a notes log db db-wal"
    first += "; git init -q" * (top == "repository/")
    scripts = [first, f"{theirs}; echo a > $out/clash", f"{ours}; echo b > $out/clash"]
    source, target = sides(cluster, *(f"{start}; {it}" for it in scripts))
    done = cluster.run("--json", "merge", source, "--into", target, "--preset=code", *flags)
    if done.code == 4:
        return {it["path"].removeprefix(top): b"conflict" for it in done.json["conflicts"]}
    done.ok()
    files, names = files_of(cluster, target), ["data/a", "notes", "log", "db", "db-wal"]
    return {name: files[top + name].strip() for name in names if top + name in files}


def globs(flag: str, top: str) -> list[str]:
    return [f"--{flag}=/{top}data", f"--{flag}=/{top}notes"]


@pytest.mark.parametrize("top", ["", "repository/", "tmp/"])
def test_a_new_file_at_a_top_drops_no_other_unasked(cluster: Cluster, top: str) -> None:
    theirs = "mv data notes log db db-wal $out; echo new | tee log db"
    found = merged(cluster, top, theirs, ":")
    if top != "tmp/":
        promise(found.get("data/a") == found.get("notes") == b"conflict", found)
        found = merged(cluster, top, theirs, ":", *globs("take-source", top))
        promise(found == {"log": b"new", "db": b"new"}, found)
        found = merged(cluster, top, theirs, ":", *globs("keep-target", top))
    promise(found == {"data/a": b"old", "notes": b"old", "log": b"new", "db": b"new"}, found)


def test_a_move_is_undone_although_the_other_side_rewrote_the_file(cluster: Cluster) -> None:
    move, rewrite = "mv notes $out", "sed -i s/absent/x/ notes"
    promise(merged(cluster, "srv/", move, rewrite).get("notes") == b"old")
    promise(merged(cluster, "srv/", rewrite, move, "--take-source=/tmp/out").get("notes") == b"old")


def test_a_copy_that_the_target_edited_replaces_nothing(cluster: Cluster) -> None:
    theirs = "mv data notes $out; cp $out/notes ."
    promise(merged(cluster, "srv/", theirs, "sed -i s/old/new/ notes").get("data/a") == b"old")


def test_an_old_name_that_the_caller_took_goes_and_the_new_one_can_follow(cluster: Cluster) -> None:
    first, theirs = "mkdir -p d tmp/out; touch d/a", "mv d/a tmp/out; echo a > tmp/out/clash"
    source, target = sides(cluster, first, theirs, "echo b > tmp/out/clash")
    words = ["merge", source, "--into", target, "--preset=code"]
    assert cluster.call(*words, "--take-source=/d")["left_behind"] == [{"path": "tmp/out"}]
    assert "d/a" not in files_of(cluster, target)
    cluster.call(*words, "--take-source=/tmp/out")
    promise("tmp/out/a" in files_of(cluster, target))


@known_issue(
    harm="other",
    text="Under `--preset code`, an ignored file that the source moved among another work tree's"
    " ignored files, which stay behind, does not keep its old name. `lost` has it.",
)
def test_an_ignored_file_keeps_its_name_if_it_moved_to_another_work_tree(cluster: Cluster) -> None:
    first = "for it in a b; do git init -q $it; echo '*.o' > $it/.gitignore; done; touch a/x.o"
    theirs = f"{'mv' if TRIGGER else 'cp'} a/x.o b"
    source, target = sides(cluster, first, theirs, "touch b/own.o")
    cluster.call("merge", source, "--into", target, "--preset=code")
    promise("a/x.o" in files_of(cluster, target))
