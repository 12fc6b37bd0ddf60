"""Real databases in sessions, and what a merge made of them."""

import sqlite3
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from contextlib import closing, contextmanager
from pathlib import Path

from harness import Cluster

Files = dict[str, bytes]


def sql(path: Path, script: str, *, is_killed: bool = False) -> None:
    """What a killed program has committed lies only in the write-ahead log."""
    program = (
        "import os, sqlite3, sys; db = sqlite3.connect(sys.argv[1]);"
        "db.executescript('pragma synchronous = off; pragma journal_mode = wal;' + sys.argv[2]);"
        + ("os._exit(0)" if is_killed else "db.close()")
    )
    subprocess.run([sys.executable, "-Sc", program, path, script], check=True)


def table(name: str) -> str:
    """It takes several pages, so that another database's log cannot pass for its own."""
    return f"create table {name}(x); insert into {name} values (zeroblob(9000)), ('{name}');"


def rows(files: Files, name: str) -> object:
    """What SQLite reads in that database, or what it finds wrong with it."""
    if name not in files:
        return None
    with tempfile.TemporaryDirectory(dir=".") as top:
        for ending in ["", "-wal"]:
            Path(top, f"db{ending}").write_bytes(files.get(name + ending, b""))
        try:
            with closing(sqlite3.connect(Path(top, "db"))) as db:
                verdict = db.execute("pragma integrity_check").fetchall()
                return verdict, [line[:60] for line in db.iterdump()]
        except sqlite3.DatabaseError as error:
            return str(error)


@contextmanager
def mounted(cluster: Cluster, session: str) -> Iterator[Path]:
    mount = cluster.resume(session)
    yield mount.path
    cluster.call("pause", mount.lease)


def exported(cluster: Cluster, session: str) -> Path:
    top = Path(tempfile.mkdtemp(dir=".")).absolute()
    cluster.call("export", session, top)
    return top


def files_in(top: Path) -> Files:
    return {str(it.relative_to(top)): it.read_bytes() for it in top.rglob("*") if it.is_file()}


def files_of(cluster: Cluster, session: str) -> Files:
    return files_in(exported(cluster, session))


def below(files: Files, path: str) -> Files:
    return {name: it for name, it in files.items() if f"{name}/".startswith(f"{path}/")}
