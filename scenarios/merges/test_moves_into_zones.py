"""No move is undone, so one that would leave a file of both sides under neither name conflicts."""

import pytest

from harness import Cluster, promise
from merges.test_merge_limits import work
from merges.test_merged_units import CLONE, CODE, GIT, forks, merge, paths
from merges.test_suggested_globs import sides
from merges.units import below, exported, files_of, mounted, rows, sql, table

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

    # A directory in which git tracks nothing may be one store, so the new log goes with the moves.
    beside = {"log": b"conflict"} if top == "srv/" else {}
    promise(found() == {"data/a": b"conflict", "notes": b"conflict"} | beside)
    promise(found("--take-source") == {"log": b"new"})
    kept = {"data/a": b"old", "notes": b"old", "log": b"new"}
    promise(found("--keep-target") == (beside or kept))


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


PRUNE = "cd work; git reset -q HEAD~; git reflog expire --expire=now --all; git prune"


@pytest.mark.parametrize("place", ["var/cache", "srv"])
@pytest.mark.parametrize("pruner", ["source", "target"])
def test_a_pruned_object_behind_a_symlink_stays_for_the_other_sides_ref(
    cluster: Cluster, place: str, pruner: str
) -> None:
    first = f"mkdir -p var/cache; git init -q work; {COMMIT} first; {COMMIT} second; {LINK}"
    scripts, flag = [PRUNE, "git -C work tag kept"], "--keep-target"
    if pruner == "target":
        scripts, flag = scripts[::-1], "--take-source"
    source, target = sides(cluster, first.replace("var/cache", place), *scripts)
    conflicts = paths(merge(cluster, source, target, CODE), "conflicts")
    promise(conflicts and all(it.startswith(f"{place}/objects/") for it in conflicts), conflicts)
    promise(merge(cluster, source, target, CODE, f"{flag}=/{place}/objects")["applied"])
    kept = work(cluster, target, "git -C work log -1 --format=%s kept 2>&1 || true")
    promise(kept == "second\n", kept)


def test_a_prune_behind_a_symlink_merges_beside_a_side_that_left_git_alone(
    cluster: Cluster,
) -> None:
    first = f"mkdir -p var/cache; git init -q work; {COMMIT} first; {COMMIT} second; {LINK}"
    source, target = sides(cluster, first, PRUNE, "touch work/own")
    promise(merge(cluster, source, target, CODE)["applied"])
    theirs, result = (below(files_of(cluster, it), "var/cache") for it in (source, target))
    promise(result == theirs)


OLD_STORE = "mkdir -p tmp d; echo old | tee d/index > d/segment"
NEW_STORE = "mv d tmp; mkdir d; echo new | tee d/index > d/next"


def test_a_moved_store_that_is_kept_is_not_mixed_with_its_successor(cluster: Cluster) -> None:
    source, target = sides(cluster, OLD_STORE, NEW_STORE, "touch tmp/own")
    before = below(files_of(cluster, target), "d")
    conflicts = paths(merge(cluster, source, target, CODE, "--keep-target=segment"), "conflicts")
    promise(conflicts == ["d/index", "d/next"], conflicts)
    promise(merge(cluster, source, target, CODE, "--keep-target=/d")["applied"])
    promise(below(files_of(cluster, target), "d") == before)


@pytest.mark.parametrize("flag", ["--take-source=/tmp/d", "--take-source=/d"])
def test_a_moved_stores_successor_can_come_whole(cluster: Cluster, flag: str) -> None:
    source, target = sides(cluster, OLD_STORE, NEW_STORE, "touch tmp/own")
    promise(merge(cluster, source, target, CODE, flag)["applied"])
    promise(below(files_of(cluster, target), "d") == below(files_of(cluster, source), "d"))


def test_a_store_that_the_target_moved_comes_back_without_its_successor(cluster: Cluster) -> None:
    source, target = sides(cluster, OLD_STORE, "touch tmp/own", NEW_STORE)
    flags = ["--take-source=/tmp", "--take-source=/d"]
    promise(merge(cluster, source, target, CODE, *flags)["applied"])
    promise(files_of(cluster, target) == files_of(cluster, source))


@pytest.mark.parametrize(
    ("flag", "expected"),
    [
        ("--keep-target=/app.db", "app.db"),
        ("--keep-target=/app.db-wal", "app.db"),
        ("--take-source=/tmp/app.db", "tmp/app.db"),
    ],
)
def test_a_database_that_moved_into_a_zone_keeps_its_log_at_either_name(
    cluster: Cluster, flag: str, expected: str
) -> None:
    with mounted(cluster, parent := cluster.create(cluster.image("rm -r bin"))) as top:
        sql(top / "app.db", table("closed"))
        sql(top / "app.db", table("logged"), is_killed=True)
    source, target = forks(cluster, parent, "mv app.db* tmp", "touch tmp/own")
    whole = rows(files_of(cluster, target), "app.db")
    conflicts = paths(merge(cluster, source, target, CODE), "conflicts")
    promise({"app.db", "app.db-wal"} <= set(conflicts), conflicts)
    promise(merge(cluster, source, target, CODE, flag)["applied"])
    files = files_of(cluster, target)
    promise([it for it in files if it.endswith("-wal")] == [f"{expected}-wal"], list(files))
    promise(rows(files, expected) == whole and "logged" in str(whole))


def test_a_removed_directory_that_is_asked_for_goes_with_its_repository(cluster: Cluster) -> None:
    parent = cluster.create(cluster.image(f"rm -r bin; mkdir tmp/d; touch tmp/d/a; ({CLONE})"))
    source, target = forks(cluster, parent, "rm -r tmp/d", "echo t | tee tmp/d/a > tmp/d/r/b")
    promise(paths(merge(cluster, source, target, CODE), "conflicts") == ["tmp/d/r/b"])
    for _ in range(2):
        promise(merge(cluster, source, target, CODE, "--take-source=/tmp/d")["applied"])
        promise(not (exported(cluster, target) / "tmp/d").exists())
