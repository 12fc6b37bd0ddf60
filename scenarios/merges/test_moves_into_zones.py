"""No move is undone, so one that would leave a file of both sides under neither name conflicts."""

import pytest

from harness import TRIGGER, Cluster, known_issue, promise
from merges.test_merge_limits import work
from merges.test_merged_units import CODE, GIT, merge, paths
from merges.test_suggested_globs import sides
from merges.units import below, files_of

NAMES = ["data/a", "notes", "log"]


def merged(cluster: Cluster, top: str, theirs: str, ours: str, *flags: str) -> dict[str, bytes]:
    """The files in `top`, where both scripts run, or the conflicts. Both sides write to `$out`."""
    start = f"out=$PWD/tmp/out; mkdir -p $out ./{top}; cd ./{top}"
    first = f"mkdir data; echo old | tee {' '.join(NAMES)}"
    first += "; git init -q; git add notes" * (top == "repository/")
    scripts = [first, f"{theirs}; echo a > $out/clash", f"{ours}; echo b > $out/clash"]
    source, target = sides(cluster, *(f"{start}; {it}" for it in scripts))
    if conflicts := paths(merge(cluster, source, target, CODE, *flags), "conflicts"):
        return {path.removeprefix(top): b"conflict" for path in conflicts}
    files = files_of(cluster, target)
    return {name: files[top + name].strip() for name in NAMES if top + name in files}


@pytest.mark.parametrize("top", ["", "repository/", "srv/"])
def test_a_move_into_a_zone_that_stays_is_the_callers_to_settle(cluster: Cluster, top: str) -> None:
    def found(flag: str = "") -> dict[str, bytes]:
        globs = [f"{flag}=/{top}{name}" for name in ("data", "notes") if flag]
        return merged(cluster, top, "mv data notes log $out; echo new > log", ":", *globs)

    promise(found() == {"data/a": b"conflict", "notes": b"conflict"})
    promise(found("--take-source") == {"log": b"new"})
    promise(found("--keep-target") == {"data/a": b"old", "notes": b"old", "log": b"new"})


def test_a_move_within_a_zone_goes_with_the_zone(cluster: Cluster) -> None:
    found = merged(cluster, "tmp/", "mv data notes log $out; echo new > log", ":")
    promise(found == dict.fromkeys(NAMES, b"old"), found)


@pytest.mark.parametrize(
    ("theirs", "ours", "flags"),
    [
        ("mv notes $out", "sed -i s/absent/x/ notes", []),
        ("mv notes $out; ln -s ../tmp/out/notes .", ":", []),
        ("mv notes $out; mkdir notes", ":", []),
        (":", "mv notes $out", ["--take-source=/tmp/out"]),
        ("sed -i s/absent/x/ notes", "mv notes $out", ["--take-source=/tmp/out"]),
    ],
)
def test_a_move_is_known_whoever_made_it_and_whatever_took_its_name(
    cluster: Cluster, theirs: str, ours: str, flags: list[str]
) -> None:
    found = merged(cluster, "srv/", theirs, ours, *flags)
    promise(found == {"notes": b"conflict"}, found)


def test_the_conflict_names_the_new_place_and_a_glob_for_that_brings_it(cluster: Cluster) -> None:
    first, theirs = "mkdir -p d tmp/out; touch d/a", "mv d/a tmp/out"
    source, target = sides(cluster, first, theirs, "touch tmp/own")
    expected = {"path": "d/a", "kind": "rename/edit", "renamed_in_source": [{"path": "tmp/out/a"}]}
    promise(merge(cluster, source, target, CODE)["conflicts"] == [expected])
    promise(merge(cluster, source, target, CODE, "--take-source=/tmp/out")["applied"])
    files = files_of(cluster, target)
    promise({"tmp/out/a", "tmp/own"} <= files.keys() and "d/a" not in files)


def test_an_old_name_that_the_caller_took_goes_and_the_new_one_can_follow(cluster: Cluster) -> None:
    first, theirs = "mkdir -p d tmp/out; touch d/a", "mv d/a tmp/out; echo a > tmp/out/clash"
    source, target = sides(cluster, first, theirs, "echo b > tmp/out/clash")
    words = ["merge", source, "--into", target, CODE]
    assert cluster.call(*words, "--take-source=/d")["left_behind"] == [{"path": "tmp/out"}]
    assert "d/a" not in files_of(cluster, target)
    cluster.call(*words, "--take-source=/tmp/out")
    promise("tmp/out/a" in files_of(cluster, target))


@pytest.mark.parametrize("place", ["b", "tmp"])
def test_an_ignored_file_that_the_source_only_moved_is_not_lost(
    cluster: Cluster, place: str
) -> None:
    first = "for it in a b; do git init -q $it; echo .env > $it/.gitignore; done; touch a/.env"
    ours = f"echo own > {place}/.env"
    source, target = sides(cluster, f"mkdir -p tmp; {first}", f"mv a/.env {place}", ours)
    promise(paths(merge(cluster, source, target, CODE), "conflicts") == ["a/.env"])
    promise(merge(cluster, source, target, CODE, "--keep-target=/a/.env")["applied"])
    promise("a/.env" in files_of(cluster, target))


def test_a_scratch_file_that_a_glob_removes_is_listed_as_lost(cluster: Cluster) -> None:
    source, target = sides(cluster, "mkdir -p tmp", "touch tmp/s.c", "touch tmp/t.c tmp/own")
    answer = merge(cluster, source, target, CODE, "--take-source=*.c")
    promise(paths(answer, "lost") == ["tmp/t.c"] and "loses tmp/t.c" in answer["notes"][0], answer)


COMMIT = f"{GIT} -C work commit -q --allow-empty -m"
LINK = "mv work/.git/objects var/cache; ln -s ../../var/cache/objects work/.git"
ALTERNATES = """mv work/.git/objects/?? var/cache/objects
    echo ../../../var/cache/objects > work/.git/objects/info/alternates"""


@pytest.mark.parametrize(
    ("before", "after"), [(LINK, ":"), (":", ALTERNATES)], ids=["symlink", "alternates"]
)
def test_refs_come_with_objects_that_lie_in_a_scratch_place(
    cluster: Cluster, before: str, after: str
) -> None:
    first = f"mkdir -p var/cache; git init -q work; {COMMIT} first; {before}"
    theirs = f"{COMMIT} second; mkdir -p var/cache/objects; {after}"
    source, target = sides(cluster, first, theirs, "touch var/cache/own")
    conflicts = paths(merge(cluster, source, target, CODE), "conflicts")
    promise(conflicts and all(it.startswith("var/cache/objects/") for it in conflicts), conflicts)
    promise(merge(cluster, source, target, CODE, "--take-source=/var/cache/objects")["applied"])
    newest = work(cluster, target, "git -C work fsck; git -C work log -1 --format=%s")
    promise(newest == "second\n", newest)


@known_issue(
    harm="wrong answer",
    text="Under `--preset code`, if a repository's `objects` is a symlink, an object that one side"
    " pruned is removed although a new ref of the other side needs it.",
)
def test_a_pruned_object_behind_a_symlink_stays_for_the_other_sides_ref(cluster: Cluster) -> None:
    first = f"mkdir -p var/cache; git init -q work; {COMMIT} first; {COMMIT} second"
    prune = "cd work; git reset -q HEAD~; git reflog expire --expire=now --all; git prune"
    source, target = sides(cluster, first + f"; {LINK}" * TRIGGER, prune, "git -C work tag kept")
    is_applied = merge(cluster, source, target, CODE)["applied"]
    kept = work(cluster, target, "git -C work log -1 --format=%s kept 2>&1 || true")
    promise(not is_applied or kept == "second\n", kept)


@known_issue(
    harm="wrong answer",
    text="If the source moved a directory into a zone that stays behind and filled it anew,"
    " settling that conflict with `--keep-target` puts the old files beside the new ones.",
)
def test_a_moved_store_that_is_kept_is_not_mixed_with_its_successor(cluster: Cluster) -> None:
    first = "mkdir -p tmp d; echo old | tee d/index > d/segment"
    theirs = "mv d tmp" + "; mkdir d; echo new > d/index" * TRIGGER
    source, target = sides(cluster, first, theirs, "touch tmp/own")
    merge(cluster, source, target, CODE, "--keep-target=/d")
    promise(len(set(below(files_of(cluster, target), "d").values())) == 1)


def test_an_untracked_stores_ignored_log_stays_behind_until_asked_for(cluster: Cluster) -> None:
    write = "echo {} | tee work/db/MANIFEST > work/db/3.log".format
    first = f"git init -q work; echo '*.log' > work/.gitignore; mkdir work/db; {write('old')}"
    source, target = sides(cluster, first, write("new"), "touch work/own.log")

    def store() -> list[bytes]:
        files = files_of(cluster, target)
        return [files[f"work/db/{name}"] for name in ("MANIFEST", "3.log")]

    answer = merge(cluster, source, target, CODE)
    promise(paths(answer, "left_behind") == ["work/db/3.log"], answer)
    promise("work/db/3.log" in answer["notes"][0], answer)
    promise(store() == [b"new\n", b"old\n"])
    promise(merge(cluster, source, target, CODE, "--take-source=/work/db")["applied"])
    promise(store() == [b"new\n", b"new\n"])
