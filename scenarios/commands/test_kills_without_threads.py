"""`enter` kills its command and gives an answer even if it can start no more threads."""

import subprocess

from harness import Cluster, Result, Scene, promise


def test_enter_kills_its_command_with_no_new_thread(scene: Scene, cluster: Cluster) -> None:
    mount, script = cluster.resume(), "echo; read line; kill -9 $PPID; sleep 999"
    words = ["--json", "enter", mount.path, "--time-limit=60", "--", "sh", "-c", script]
    caller = cluster.start(*words, stdin=subprocess.PIPE)
    assert caller.stderr and caller.stderr.readline()
    (scene.cgroup("pids", caller.pid)[0] / "pids.max").write_text("0")
    # A process that the command had left would keep the pipes open.
    done = Result.of(caller, b"\n")
    promise(done.kind in ("ok", "unavailable") and "panicked" not in done.err, done)
