"""No merge makes a database of parts from both sides."""

import sys

from harness import Cluster, promise
from merges.test_merge_limits import work

TABLES = "select name from sqlite_master"


def query(cluster: Cluster, session: str, sql: str, *, is_killed: bool = False) -> str:
    """What a killed program has written lies only in the write-ahead log."""
    program = (
        "import os, sqlite3; db = sqlite3.connect('app.db');"
        f"print(*(row[0] for row in db.execute('{sql}')), flush=True);"
        + ("os._exit(0)" if is_killed else "db.close()")
    )
    return work(cluster, session, f'{sys.executable} -c "{program}"').strip()


def test_a_database_and_its_log_merge_as_one_file(cluster: Cluster) -> None:
    parent = cluster.create()
    query(cluster, parent, "pragma journal_mode = wal")
    logged, closed, reader = cluster.call("fork", parent, "-n", 3)["children"]
    query(cluster, logged, "create table logged(x)", is_killed=True)
    query(cluster, closed, "create table closed(x)")
    query(cluster, reader, TABLES, is_killed=True)

    def merged(source: str, target: str, *flags: str) -> str | list[str]:
        (copy,) = cluster.call("fork", target)["children"]
        answer = cluster.run("--json", "merge", source, "--into", copy, *flags).json
        return [it["path"] for it in answer["conflicts"]] or query(cluster, copy, TABLES)

    files, tables = ["app.db", "app.db-shm", "app.db-wal"], {logged: "logged", closed: "closed"}
    for source, target in [(logged, closed), (closed, logged)]:
        for flags, expected in [
            ([], files),
            (["--preset=code"], files),
            (["--take-source=app.db"], tables[source]),
            (["--keep-target=*-wal"], tables[target]),
            (["--take-source=app.db", "--keep-target=*-wal"], files),
        ]:
            seen = merged(source, target, *flags)
            promise(seen == expected, (tables[source], flags, seen))
    promise(merged(closed, logged, "--exclude=app.db-*") == ["app.db"])
    promise(merged(closed, logged, "--exclude=app.db*") == "logged")
    # A reader leaves an empty log, which belongs to no database.
    promise(merged(closed, reader) == merged(reader, closed) == "closed")


def test_the_preset_mixes_no_scratch_directory_that_both_changed(cluster: Cluster) -> None:
    target = cluster.create(cluster.image("mkdir -p tmp/data/tables; echo 0 > tmp/data/control"))
    (source,) = cluster.call("fork", target)["children"]
    for session, name in [(source, "source"), (target, "target")]:
        results = f"mkdir out; touch out/{name}"
        work(
            cluster, session, f"cd tmp; echo {name} | tee data/{{control,tables/{name}}}; {results}"
        )
    merged = cluster.call("merge", source, "--into", target, "--preset=code")
    seen = work(cluster, target, "cd tmp; cat data/control data/tables/*; ls out").split()
    promise(seen == ["target"] * 3, seen)
    promise(merged["left_behind"] == [{"path": "tmp/data"}, {"path": "tmp/out"}], merged)
