"""Seeded work with SQLite, git and scratch directories on both sides, merged under every policy."""

import os
import shlex
import shutil
from dataclasses import dataclass
from pathlib import Path
from random import Random
from typing import Any

import pytest

from harness import Cluster, promise, sh
from merges.units import Files, below, exported, files_in, mounted, rows, sql, table

SEEDS = int(os.environ.get("MERGE_SEEDS", "6"))
PAIRS_PER_SEED = 3

DATABASES = ["work/app.db", "work/o [d]*.db", "work/d/trade-journal", "tmp/db", "tmp/store/db"]
STORES = ["tmp/store", "root/.cache/pip"]
# Two sides meet often only if they work on few things.
SUBJECTS = [
    DATABASES[:2],
    DATABASES[1:3],
    ["tmp/db", "work/app.db"],
    [STORES[0], DATABASES[4]],
    STORES,
]
GIT = "git -c user.name=a -c user.email=a"
CODE = "--preset=code"
GLOBS = [
    [],
    ["--keep-target=*"],
    ["--take-source=*"],
    ["--take-source=/work/**/*-wal", "--keep-target=/tmp"],
    ["--take-source=app.db", "--take-source=/tmp/store", "--lines"],
    ["--keep-target=*.db", "--keep-target=index"],
    ["--exclude=*.db", "--take-source=*"],
]


def prepare(top: Path, random: Random) -> None:
    for store in STORES:
        sh(f"mkdir -p {store}; cd {store}; seq 9 > index; touch $(seq -f blob-%g 9)", top)
    (top / "work/d").mkdir()
    for name in DATABASES:
        sql(top / name, table(f"first_{DATABASES.index(name)}"), is_killed=random.random() < 0.5)
    ignored = random.choice(["", "*-wal\n*-shm\n", "*.db*\n"])
    (top / "work/.gitignore").write_text(f"*.o\n{ignored}")
    sh(f"git init -qb main; git add .; {GIT} commit -qm first", top / "work")


def change_database(top: Path, name: str, other: str, mark: str, random: Random) -> None:
    path = top / name
    step = random.choice(["write", "write", "write", "read", "chmod", "move", "remove"])
    if step == "write" or not path.exists():
        path.parent.mkdir(parents=True, exist_ok=True)
        sql(path, table(mark), is_killed=random.random() < 0.5)
    elif step == "read":
        sql(path, "select * from sqlite_master", is_killed=random.random() < 0.3)
    elif step == "chmod":
        path.chmod(0o600)
    elif step == "move" and other != name and other in DATABASES:
        (top / other).parent.mkdir(parents=True, exist_ok=True)
        for closed in [path, top / other]:
            sql(closed, "select * from sqlite_master")
        path.rename(top / other)
        sql(top / other, table(mark), is_killed=True)
    elif path.parent.name == "d":
        shutil.rmtree(path.parent)
    else:
        for ending in ["", "-wal", "-shm"]:
            Path(f"{path}{ending}").unlink(missing_ok=True)


def change_store(top: Path, store: str, mark: str, random: Random) -> None:
    line = random.randint(1, 9)
    steps = [
        f"touch index; sed -i /^{line}$/d index; rm -f blob-{line}",
        f"echo {mark} | tee -a index > blob-{mark}",
        f"echo {mark} > blob-{mark}",
        "rm -r $PWD",
        f"mv $PWD ../{mark}",
    ]
    sh(f"mkdir -p {store}; cd {store}; {random.choice(steps)}", top)


def work_on(top: Path, side: str, subjects: list[str], random: Random) -> None:
    for step in range(random.randint(1, 3)):
        subject, mark = random.choice(subjects), f"{side}_{step}"
        if subject in STORES:
            change_store(top, subject, mark, random)
        else:
            change_database(top, subject, random.choice(subjects), mark, random)
    if random.random() < 0.5:
        (top / "work/built.o").write_text(side)
    for branch in random.sample(["main", "storage", "storage-wal"], random.randint(0, 3)):
        sh(f"git checkout -qB {branch}; {GIT} commit -qam {side} --allow-empty", top / "work")


@dataclass
class State:
    files: Files
    commits: set[str]

    @classmethod
    def of(cls, cluster: Cluster, session: str, *, asks_git: bool = True) -> "State":
        top = exported(cluster, session)
        commits = sh("git rev-list --all", top / "work").decode().split() if asks_git else []
        shutil.rmtree(top / "work/.git")
        return cls(files_in(top), set(commits))


def faults(
    answer: dict[str, Any], result: Files, old: Files, theirs: Files, ours: Files
) -> list[str]:
    """What is wrong with the databases, and where the answer does not describe the files."""
    found = [
        f"{name} is neither side's database"
        for name in DATABASES
        if rows(result, name) not in (rows(theirs, name), rows(ours, name))
    ]
    rules = {it["path"]: it["rule"] for it in answer["decided"]}
    for name in {*result, *theirs, *ours}:
        is_brought = (
            theirs.get(name) != old.get(name) if name not in rules else rules[name] == "take-source"
        )
        if rules.get(name) != "lines" and result.get(name) != (theirs if is_brought else ours).get(
            name
        ):
            found.append(f"{name} is not as the rule {rules.get(name)} says")
    for path in (it["path"] for it in answer.get("left_behind", [])):
        if below(result, path) != below(ours, path):
            found.append(f"{path} did not stay behind")
    return found + [
        f"{it} is not lost" for it in answer.get("lost", []) if below(result, it["path"])
    ]


@pytest.mark.parametrize("seed", range(SEEDS))
def test_every_unit_ends_as_one_side_has_it(cluster: Cluster, seed: int) -> None:
    random, parent = Random(seed), cluster.create(cluster.image("rm -r bin"))
    with mounted(cluster, parent) as top:
        prepare(top, random)
    old, found, applied = State.of(cluster, parent), [], 0

    def merge(source: str, target: str, *flags: str) -> dict[str, Any]:
        done = cluster.run("--json", "merge", source, "--into", target, *flags)
        assert done.code in (0, 4), done
        return done.json

    for subjects in random.sample(SUBJECTS, PAIRS_PER_SEED):
        source, target = cluster.call("fork", parent, "-n2")["children"]
        for side, session in [("source", source), ("target", target)]:
            with mounted(cluster, session) as top:
                work_on(top, side, subjects, random)
        theirs, ours = State.of(cluster, source), State.of(cluster, target)
        strict = {it["path"]: b"" for it in merge(source, target, "--dry-run")["conflicts"]}
        globs = GLOBS[:3] + random.sample(GLOBS[3:], 2)
        policies = globs + [[CODE, *it] for it in globs]
        copies = cluster.call("fork", target, "-n", len(policies))["children"]
        for copy, flags in zip(copies, policies, strict=True):
            answer = merge(source, copy, *flags)
            if not answer["applied"]:
                if [it for it in flags if it != CODE] in GLOBS[1:3]:
                    found.append((subjects, flags, answer["conflicts"]))
                continue
            applied += 1
            result = State.of(cluster, copy, asks_git=CODE in flags)
            wrong = faults(answer, result.files, old.files, theirs.files, ours.files)
            if CODE in flags:
                wrong += [
                    f"{it} is lost" for it in (theirs.commits | ours.commits) - result.commits
                ]
                for store in (it for it in STORES if below(strict, it)):
                    if below(result.files, store) not in [
                        below(it.files, store) for it in (theirs, ours)
                    ]:
                        wrong.append(f"{store} is mixed")
            if flags == [CODE] and "left_behind" in answer:
                flag = shlex.split(answer["notes"][0].split("again with ")[1].split(" (or")[0])
                path = min(
                    (it["path"] for it in answer["left_behind"]), key=lambda it: it.count("/")
                )
                merge(source, copy, CODE, *flag)
                if below(State.of(cluster, copy).files, path) != below(theirs.files, path):
                    wrong.append(f"{flag} does not bring {path}")
            found += [(subjects, flags, it) for it in wrong]
    assert applied
    promise(not found, found)
