"""An `on_output` is never left with the output of two tries."""

from concurrent.futures import ThreadPoolExecutor

import pytest

import forklog
from harness import PATIENCE, Scene, eventually


class Lines(list[bytes]):
    def __call__(self, stream: str, data: bytes) -> None:
        self.append(data)


class RewindingLines(Lines):
    def rewind(self) -> None:
        self.clear()


@pytest.mark.parametrize("kind", [Lines, RewindingLines])
def test_output_is_taken_back_before_a_repeat(scene: Scene, kind: type[Lines]) -> None:
    cluster, lines = scene.up("--runtime=runc", hosts=2), kind()
    script = "touch begun; echo begun; until [ -e go ]; do sleep 0.1; done"
    with ThreadPoolExecutor() as pool, cluster.client() as client:
        workspace = client.resume(cluster.create(cluster.image()), host="host-0", carry_on=True)
        running = pool.submit(workspace.exec, "sh", "-c", script, on_output=lines)
        eventually(lambda: lines)
        cluster.call("cluster", "drain", "host-0", "--pause")
        eventually(lambda: workspace.moves)
        workspace.exec("touch", "go")
        if kind is RewindingLines:
            assert running.result(PATIENCE).returncode == 0
        else:
            with pytest.raises(forklog.Fenced, match="on_output"):
                running.result(PATIENCE)
            assert workspace.exec("ls").stdout == b"go\n"
        assert lines == [b"begun\n"]


def test_a_workspace_that_has_refused_a_repeat_still_carries_on(scene: Scene) -> None:
    cluster, lines = scene.up("--runtime=runc", hosts=2), Lines()
    with ThreadPoolExecutor() as pool, cluster.client() as client:
        workspace = client.resume(cluster.create(cluster.image()), host="host-0", carry_on=True)
        workspace.exec("touch", "first")
        running = pool.submit(workspace.exec, "sh", "-c", "echo; sleep 999", on_output=lines)
        eventually(lambda: lines)
        for _ in range(2):
            host = workspace.host
            cluster.call("cluster", "kill", host)
            cluster.call("cluster", "restart", host)
            assert "on_output" in str(running.exception(PATIENCE))
        assert workspace.exec("ls").stdout == b"first\n"
        assert (len(workspace.moves), workspace.moves[0].repeated_commands) == (2, 0)
