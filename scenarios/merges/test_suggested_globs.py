"""The glob that a merge's note suggests brings what stayed behind."""

import shlex

from harness import Cluster, Result, promise, sh
from merges.units import below, files_of, mounted, sql, table

REPOSITORY = "git init -q; git add .; git -c user.name=a -c user.email=a commit -qm a"


def sides(cluster: Cluster, first: str, theirs: str, ours: str) -> list[str]:
    parent = cluster.create(cluster.image("rm -r bin"))
    with mounted(cluster, parent) as top:
        sh(first, top)
    children = cluster.call("fork", parent, "-n2")["children"]
    for session, script in zip(children, (theirs, ours), strict=True):
        with mounted(cluster, session) as top:
            sh(script, top)
    return children


def follow_the_note(cluster: Cluster, source: str, target: str) -> Result:
    words = ["merge", source, "--into", target, "--preset=code"]
    note = cluster.call(*words)["notes"][0]
    done = cluster.run(*words, *shlex.split(note.split("again with ")[1].split(" (or")[0]))
    assert done.code in (0, 4), done
    return done


def test_the_glob_names_a_file_that_is_in_the_way(cluster: Cluster) -> None:
    first, edit = "mkdir -p root/.cache/p; touch root/.cache/p/a", "echo new > root/.cache/p/a"
    source, target = sides(cluster, first, edit, "rm -r root/.cache; touch root/.cache")
    done = follow_the_note(cluster, source, target)
    promise(files_of(cluster, target).get("root/.cache/p/a") == b"new\n", done)


def test_the_glob_names_no_tracked_file(cluster: Cluster) -> None:
    first = f"cd work; echo out > .gitignore; mkdir tool; touch tool/a; {REPOSITORY}"
    ours = "cd work; git rm -qr tool; touch tool out; git add ."
    source, target = sides(cluster, first, "touch work/tool/out", ours)
    follow_the_note(cluster, source, target)
    promise("work/tool" in files_of(cluster, target))


def test_the_glob_spares_the_targets_work_in_a_repository(cluster: Cluster) -> None:
    first = f"mkdir -p tmp/s/r; cd tmp/s/r; touch ../a c; {REPOSITORY}"
    edits = ["cd tmp/s; echo source > a", "cd tmp/s; echo target | tee a own r/c"]
    source, target = sides(cluster, first, *edits)
    follow_the_note(cluster, source, target).ok()
    files = below(files_of(cluster, target), "tmp/s")
    found = [files.get(f"tmp/s/{name}") for name in ("a", "own", "r/c")]
    promise(found == [b"source\n", None, b"target\n"], found)


def test_the_glob_brings_a_file_that_the_target_moved_over_a_database(cluster: Cluster) -> None:
    ours = "mv tmp/db work/db"
    source, target = sides(cluster, "mkdir -p tmp; touch tmp/db work/db", "echo a > tmp/db", ours)
    with mounted(cluster, target) as top:
        sql(top / "work/db", table("own"), is_killed=True)
    done = follow_the_note(cluster, source, target)
    promise(done.code == 0 and files_of(cluster, target)["tmp/db"] == b"a\n", done)
