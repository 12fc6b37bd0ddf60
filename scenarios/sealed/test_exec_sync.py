"""`exec --sync` gives a command's outcome together with a position that has its writes."""

import os
import signal

import pytest

import forklog
from harness import Cluster, Result, Scene, eventually, promise

from .slow_saves import WRITE, SlowSaves


@pytest.mark.parametrize("kind", ["--sealed", "--no-sealed"])
def test_its_outcome_survives_the_host(scene: Scene, kind: str) -> None:
    saves = SlowSaves.start(scene, kind)
    saves.delay, host = 2, saves.cluster.pid("host-0")
    done = saves.cluster.exec(saves.mount, f"{WRITE}; exit 7", "--sync")
    os.kill(host, signal.SIGKILL)
    assert done.code == 7 and f"saved {saves.mount.session}@" in done.err, done
    promise(saves.survives_takeover())


@pytest.mark.parametrize("kind", ["--sealed", "--no-sealed"])
def test_a_save_that_fails_gives_no_exit_code(scene: Scene, kind: str) -> None:
    saves = SlowSaves.start(scene, kind)
    words = ["--json", "exec", saves.mount.lease, "--sync", "--", "sh", "-c", WRITE]
    command = saves.cluster.start(*words)
    eventually(saves.has_pack.is_set)
    saves.cluster.call("resume", saves.mount.session, "--host=host-1", "--takeover")
    result = Result.of(command)
    promise(result.kind == "fenced" and "exit" not in result.json, result)


@pytest.mark.parametrize("runtime", ["runc", "runsc"])
def test_a_key_keeps_its_position_and_its_count(scene: Scene, runtime: str) -> None:
    cluster = scene.up(f"--runtime={runtime}")
    lease = cluster.call("resume", cluster.create(cluster.image(), "--sealed"))["lease"]

    def turn(key: str, script: str) -> tuple[int, int]:
        outcome = cluster.call("exec", lease, "--sync", f"--key={key}", "--", "sh", "-c", script)
        return outcome["position"], outcome["processes"]

    first = turn("first", "echo 1 > file")
    assert first[1] == 0 and turn("idle", "true") == first
    assert turn("daemon", "echo 2 > file; sleep 999 > /dev/null 2>&1 &") == (first[0] + 1, 1)
    promise(turn("first", "echo 1 > file") == first)


def test_python_gives_a_checkpoint_at_the_time_limit_too(cluster: Cluster) -> None:
    with cluster.client() as client:
        workspace = client.resume(client.create(cluster.image(), sealed=True))
        assert workspace.exec("true").checkpoint is None
        done = workspace.exec("sh", "-c", "echo 1 > file", sync=True)
        with pytest.raises(forklog.TimedOut) as late:
            workspace.exec("sh", "-c", "echo 2 > file; sleep 999", sync=True, time_limit=5)
        seen = [client.read(it.checkpoint, "work/file") for it in (done, late.value)]
        promise((seen, done.processes) == ([b"1\n", b"2\n"], 0), seen)
