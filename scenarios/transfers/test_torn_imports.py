"""An import gives files that were in its directory at one time."""

import mmap
import subprocess
from pathlib import Path

import pytest

from harness import BINARY, PATIENCE, TRIGGER, Cluster, Result, eventually, promise, sh


def test_an_import_notices_that_an_empty_file_was_filled(cluster: Cluster) -> None:
    top, trace = Path("tree").absolute(), Path("trace")
    sh("mkdir -p tree/a/b; touch trace tree/data; echo old > tree/a/b/done", Path())
    if not TRIGGER:
        (top / "data").write_text("old")
    # The scan has passed `data` when it lists the deepest directory.
    words = ["strace", "--follow-forks", f"--output={trace}", f"--trace-path={top}/a/b"]
    words += ["--trace=getdents64", f"--inject=getdents64:delay_enter={PATIENCE}s:when=1"]
    words += [BINARY, "--json", "import", top]
    tracer = cluster.scene.spawn(*words, env=cluster.environment, stdout=subprocess.PIPE)
    eventually(lambda: "getdents64(" in trace.read_text())
    sh("echo new > data; echo new > a/b/done", top)
    # The import goes on without it.
    tracer.kill()
    if (done := Result.of(tracer)).kind != "ok":
        assert "changed" in done.out, done
        return
    data, mark = (cluster.cli("cat", done.json["base"], it) for it in ("data", "a/b/done"))
    promise(data == "new" or mark == "old", (data, mark))


@pytest.mark.parametrize("earlier", ["store", "new file"])
def test_an_import_notices_what_came_before_a_store(cluster: Cluster, earlier: str) -> None:
    top, trace = Path("tree").absolute(), Path("trace")
    sh("mkdir tree; touch trace; printf old | tee tree/data > tree/done", Path())
    with (top / "data").open("r+b") as first, (top / "done").open("r+b") as second:
        maps = [mmap.mmap(it.fileno(), 0) for it in (first, second)]
    # A store to a page that is dirty already moves no time.
    for mapping in maps:
        mapping[:] = b"old"
    words = ["strace", "--follow-forks", f"--output={trace}", f"--trace-path={top}/done"]
    words += ["--trace=pread64", f"--inject=pread64:delay_enter={PATIENCE}s:when=1"]
    words += [BINARY, "--json", "import", top]
    tracer = cluster.scene.spawn(*words, env=cluster.environment, stdout=subprocess.PIPE)
    eventually(lambda: "pread64(" in trace.read_text())
    if earlier == "store":
        maps[0][:] = b"new"
    else:
        (top / "fresh").touch()
    maps[1][:] = b"new"
    tracer.kill()
    done = Result.of(tracer)
    promise("changed during the import" in done.out, done)
