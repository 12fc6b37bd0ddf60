"""A move that runs a command again undoes that command's writes, and no other program's."""

import mmap
from concurrent.futures import ThreadPoolExecutor

import pytest

import forklog
from harness import PATIENCE, Scene, eventually

# Its writer is an orphan some levels down, which still counts as the command's own.
SCRIPT = """cd /; (sh -c 'sh -c "echo try >> tries; mkdir -p d; mv d e; sync tries"' &)
until [ -e e ]; do sleep 0.1; done; touch waits
until [ -e go ]; do sleep 0.1; done"""


@pytest.mark.parametrize("change", ["nothing", "a removal", "a store"])
def test_a_repeat_undoes_no_change_through_the_leases_path(scene: Scene, change: str) -> None:
    cluster = scene.up("--runtime=runc", hosts=2)
    session = cluster.create(cluster.image("echo old > theirs"))
    with ThreadPoolExecutor() as pool, cluster.client() as client:
        workspace = client.resume(session, host="host-0", carry_on=True)
        path = cluster.directory / "mounts/host-0" / workspace.lease / "files"
        with (path / "theirs").open("r+b" if change == "a store" else "rb") as file:
            access = mmap.ACCESS_WRITE if change == "a store" else mmap.ACCESS_READ
            mapped = mmap.mmap(file.fileno(), 0, access=access)
        workspace.exec("true")
        running = pool.submit(workspace.exec, "sh", "-c", SCRIPT)
        eventually(lambda: (path / "waits").exists())
        if change == "a store":
            mapped[:3] = b"new"
        elif change == "a removal":
            (path / "theirs").unlink()
        mapped.close()
        cluster.call("cluster", "drain", "host-0", "--pause")

        if change == "nothing":
            eventually(lambda: workspace.moves or running.done())
            assert workspace.moves, running.result()
            cluster.run("exec", workspace.lease, "--", "touch", "/go").ok()
            assert running.result(PATIENCE).returncode == 0
            assert [it.repeated_commands for it in workspace.moves] == [1]
            assert workspace.read_file("/tries") == b"try\n"
            return
        with pytest.raises(forklog.Fenced, match="another caller has written"):
            running.result(PATIENCE)
        kept = cluster.run("cat", f"{session}@saved", "theirs")
        assert kept.out == ("new\n" if change == "a store" else "")
