"""What must stay whole comes wholly from one side, and the answer says what was done."""

import shlex
from typing import Any

import pytest

from harness import Cluster, promise
from merges.test_merge_limits import work
from merges.units import below, files_of, mounted, rows, sql, table

GIT = "git -c user.name=a -c user.email=a"
CODE = "--preset=code"
STORE = "mkdir -p {0}; cd {0}; seq 9 > index; touch a b c"


def forks(cluster: Cluster, parent: str, theirs: str = "", ours: str = "") -> list[str]:
    children = cluster.call("fork", parent, "-n2")["children"]
    for child, script in zip(children, [theirs, ours], strict=True):
        if script:
            work(cluster, child, script)
    return children


def merge(cluster: Cluster, source: str, target: str, *flags: str) -> dict[str, Any]:
    done = cluster.run("--json", "merge", source, "--into", target, *flags)
    assert done.code in (0, 4), done
    return done.json


def paths(answer: dict[str, Any], field: str) -> list[str]:
    return [it["path"] for it in answer.get(field, [])]


def suggested(answer: dict[str, Any]) -> list[str]:
    return shlex.split(answer["notes"][0].split("again with ")[1].split(" (or")[0])


def test_an_undone_rename_takes_the_databases_log_along(cluster: Cluster) -> None:
    with mounted(cluster, parent := cluster.create()) as top:
        sql(top / "app.db", table("app"))
        sql(top / "staging.db", table("staging") + table("more"))
    source, target = forks(cluster, parent, "mv staging.db app.db", "chmod 600 staging.db")
    with mounted(cluster, source) as top:
        sql(top / "app.db", table("theirs"), is_killed=True)
    before = files_of(cluster, target)
    promise("app.db" in paths(merge(cluster, source, target, "--keep-target=st*"), "conflicts"))
    promise(merge(cluster, source, target, "--keep-target=*")["applied"])
    promise(files_of(cluster, target) == before)


def test_a_database_comes_with_a_log_that_the_source_did_not_change(cluster: Cluster) -> None:
    with mounted(cluster, parent := cluster.create()) as top:
        sql(top / "app.db", table("app"), is_killed=True)
    source, target = forks(cluster, parent, "chmod 600 app.db")
    with mounted(cluster, target) as top:
        sql(top / "app.db", "select * from app")
    promise(merge(cluster, source, target, "--take-source=*")["applied"])
    theirs, result = (rows(files_of(cluster, it), "app.db") for it in (source, target))
    promise(result == theirs, result)


@pytest.mark.parametrize("name", ["trade-journal", ".git/tool/db", ".git/logs/db"])
def test_a_database_is_known_by_any_name(cluster: Cluster, name: str) -> None:
    parent = cluster.create(cluster.base("git init -q; mkdir .git/tool .git/logs"))
    with mounted(cluster, parent) as top:
        sql(top / name, table("first"))
    source, target = forks(cluster, parent)
    for session, side in [(source, "theirs"), (target, "ours")]:
        with mounted(cluster, session) as top:
            sql(top / name, table(side), is_killed=session == target)
    promise(name in paths(merge(cluster, source, target), "conflicts"))


def test_a_glob_for_a_database_holds_for_commits_in_its_log(cluster: Cluster) -> None:
    with mounted(cluster, parent := cluster.create()) as top:
        sql(top / "app.db", table("first"))
    source, target = forks(cluster, parent)
    for session, side in [(source, "theirs"), (target, "ours")]:
        with mounted(cluster, session) as top:
            sql(top / "app.db", table(side), is_killed=True)
    promise(merge(cluster, source, target, "--take-source=app.db")["applied"])
    promise(files_of(cluster, target) == files_of(cluster, source))
    promise("app.db-wal" in paths(merge(cluster, source, parent, "--exclude=*.db"), "conflicts"))


def test_a_log_that_came_is_not_listed_as_left_behind(cluster: Cluster) -> None:
    with mounted(cluster, parent := cluster.create()) as top:
        sql(top / "app.db", table("first"))
    work(cluster, parent, r"git init -q; printf '*.db-*\n*.o\n' > .gitignore; git add .")
    source, target = forks(cluster, parent, "echo 1 > a.o", "echo 2 > a.o")
    with mounted(cluster, source) as top:
        sql(top / "app.db", table("closed"))
        sql(top / "app.db", table("logged"), is_killed=True)
    answer = merge(cluster, source, target, CODE, "--take-source=app.db")
    promise(paths(answer, "left_behind") == ["a.o"], answer)
    promise("app.db-wal" in files_of(cluster, target))


def test_two_branches_are_no_database(cluster: Cluster) -> None:
    commit = f"{GIT} commit -q --allow-empty -m"
    parent = cluster.create(cluster.base(f"git init -qb main; {commit} first"))
    theirs = f"for it in storage storage-wal; do git checkout -qb $it main; {commit} $it; done"
    source, target = forks(cluster, parent, theirs, "touch own")
    promise(merge(cluster, source, target, CODE, "--dry-run")["conflicts"] == [])
    merge(cluster, source, target, CODE, "--keep-target=*")
    promise(work(cluster, target, "git show-ref") == work(cluster, source, "git show-ref"))


@pytest.mark.parametrize(
    ("store", "theirs", "ours", "flags"),
    [
        ("tmp/store", "rm -r $PWD", "touch d", []),
        ("tmp/store", "touch d", "rm -r $PWD", []),
        ("root/.cache/pip", "cd ../..; rm -r .cache", "touch d", []),
        ("tmp/store", "sed -i 2d index; rm b", "echo b >> index; touch d", []),
        ("tmp/store", "sed -i 2d index; rm b", "echo b >> index", ["--lines"]),
        ("tmp/store", "echo 1 > index; rm b", "echo 2 > index-wal", ["--keep-target=*"]),
        ("tmp/store", "echo 1 > index", "rm -r $PWD; ln -s elsewhere $PWD", []),
    ],
)
def test_a_scratch_directory_stays_behind_whole_and_comes_whole(
    cluster: Cluster, store: str, theirs: str, ours: str, flags: list[str]
) -> None:
    parent = cluster.create(cluster.image(f"rm -r bin; ({STORE.format(store)})"))
    source, target = forks(cluster, parent, f"cd {store}; {theirs}", f"cd {store}; {ours}")
    before = below(files_of(cluster, target), store)
    answer = merge(cluster, source, target, CODE, *flags)
    promise(below(files_of(cluster, target), store) == before, answer)
    promise([store.startswith(it) for it in paths(answer, "left_behind")] == [True], answer)
    merge(cluster, source, target, CODE, *suggested(answer))
    promise(files_of(cluster, target) == files_of(cluster, source))


def test_in_an_image_the_preset_merges_lines_only_in_work_trees(cluster: Cluster) -> None:
    parent = cluster.create(cluster.image("seq 9 | tee work/code > etc/state; git init -q work"))
    source, target = forks(cluster, parent, *(f"sed -i {it}d work/code etc/state" for it in (1, 9)))
    promise(paths(merge(cluster, source, target, CODE), "conflicts") == ["etc/state"])
    promise(merge(cluster, source, target, CODE, "--lines")["applied"])


@pytest.mark.parametrize("path", ["workspace/run.log", "workspace", "l-0-1-1-1/files/run.log"])
def test_the_notes_glob_names_what_stayed_behind(cluster: Cluster, path: str) -> None:
    parent = cluster.create(cluster.base(f"printf '*.log\n/{path}\n' > .gitignore"))
    theirs = f"mkdir -p $(dirname {path}); echo theirs > {path}"
    source, target = forks(cluster, parent, theirs, "echo ours > run.log")
    flag = suggested(merge(cluster, source, target, CODE))
    cluster.run("merge", source, "--into", target, CODE, *flag)
    promise({path, "run.log"} <= files_of(cluster, target).keys(), flag)


CLONE = f"git init -q tmp/d/r; cd tmp/d/r; touch b; git add .; {GIT} commit -qm a"
IGNORE = "echo '*.o' > tmp/d/.gitignore"


@pytest.mark.parametrize(
    ("start", "theirs", "ours", "flag", "expected"),
    [
        (IGNORE, "touch s s.o", "touch t t.o", "--take-source=*", "data d/a d/s d/s.o"),
        (IGNORE, "touch s s.o", "touch t t.o", "--lines", "data d/a d/t d/t.o"),
        (":", "echo s > a", "echo t > a; mv ../../data .", "--take-source=*", "data d/a"),
        (":", "mv ../../data .; touch s", "rm ../../data", "--keep-target=*", "d/a d/data d/s"),
        (CLONE, "rm -r $PWD", "touch t", "--lines", "data d/a d/t"),
        (CLONE, "echo s | tee a > r/s", "echo t | tee a > r/b", "--lines", "data d/a d/r/b d/r/s"),
        (CLONE, "rm -r $PWD", "echo t | tee a > r/b", "--keep-target=*", "data d/a d/r/b"),
        (":", "echo s > a; mv ../../data .", "echo t > a", "--keep-target=/data", "data d/a"),
        (":", "echo s | tee a > s", "echo t | tee a > t", "--take-source=a", "data d/a d/t"),
    ],
)
def test_a_scratch_directory_ends_alike_however_often_it_merges(
    cluster: Cluster, start: str, theirs: str, ours: str, flag: str, expected: str
) -> None:
    parent = cluster.create(
        cluster.image(f"rm -r bin etc; mkdir tmp/d; touch data tmp/d/a; ({start})")
    )
    source, target = forks(cluster, parent, f"cd tmp/d; {theirs}", f"cd tmp/d; {ours}")
    # A repository is never scratch, so the source's removal of one merges.
    internals = below(files_of(cluster, source), "tmp/d/r/.git")
    for _ in range(2):
        cluster.call("merge", source, "--into", target, CODE, flag)
        files = files_of(cluster, target)
        seen = [it.removeprefix("tmp/") for it in sorted(files) if ".git" not in it]
        promise(seen == expected.split() and below(files, "tmp/d/r/.git") == internals, seen)


def test_what_stayed_beside_a_file_that_was_asked_for_stays_again(cluster: Cluster) -> None:
    parent = cluster.create(cluster.image(f"rm -r bin; ({STORE.format('tmp/d')})"))
    source, target = forks(cluster, parent, "rm -r tmp/d", "touch tmp/d/new")
    for _ in range(2):
        cluster.call("merge", source, "--into", target, CODE, "--take-source=/tmp/d/a")
    promise("tmp/d/b" in files_of(cluster, target))


@pytest.mark.parametrize(
    ("start", "ours"),
    [(":", "rm -r tmp/d"), ("echo d > tmp/.gitignore", "rm -r tmp/d; touch tmp/d")],
)
def test_a_directory_that_is_asked_for_comes_with_all_that_the_target_removed(
    cluster: Cluster, start: str, ours: str
) -> None:
    parent = cluster.create(cluster.image(f"rm -r bin; ({STORE.format('tmp/d')}); ({start})"))
    source, target = forks(cluster, parent, "echo s > tmp/d/index", ours)
    promise(merge(cluster, source, target, CODE, "--take-source=/tmp/d")["applied"])
    promise(files_of(cluster, target) == files_of(cluster, source))


def test_a_file_in_place_of_a_repository_is_listed_as_left_behind(cluster: Cluster) -> None:
    parent = cluster.create(cluster.image(f"rm -r bin; ({CLONE})"))
    source, target = forks(cluster, parent, *(f"rm -r tmp/d; echo {it} > tmp/d" for it in "st"))
    before = files_of(cluster, source)
    promise(paths(merge(cluster, source, target, CODE), "left_behind") == ["tmp/d"])
    promise(merge(cluster, target, source, CODE)["applied"] and files_of(cluster, source) == before)
