"""The harness's own faults and clean-up work, so that other tests can rely on them."""

import signal
import subprocess
import sys
import time
from pathlib import Path

from harness import BINARY, Cluster, Reply, Request, Result, Scene, eventually

# A sandbox of one scene gets ids that another has used, and then that other ends.
REUSER = """import fcntl, subprocess, sys, termios
from pathlib import Path
from harness import Result, Scene, eventually
with Scene() as neighbour:
    cluster = neighbour.up()
    words = ["run", cluster.create(), "--", "sh", "-c", "echo; read line"]
    with Scene() as ending:
        used = [ending.spawn("true") for _ in range(300)]
        for process in used:
            process.wait()
        # Ids come round only long after the janitor has read of them.
        unread = lambda: fcntl.ioctl(ending._janitor.stdin, termios.FIONREAD, bytes(4))
        for _ in range(2):
            ending.spawn("true").wait()
            eventually(lambda: not any(unread()))
        Path("/proc/sys/kernel/ns_last_pid").write_text(str(used[0].pid))
        command = cluster.start(*words, stdin=subprocess.PIPE)
        assert command.stdout.readline()
    Result.of(command, b"\\n").ok()"""


def test_a_scene_ends_with_frozen_and_killed_nodes() -> None:
    with Scene() as scene:
        cluster = scene.up("--runtime=runc", hosts=2)
        cluster.container()
        cluster.resume(host="host-1")
        pids = [cluster.pid(node) for node in ("store", "server-0", "host-1")]
        pids.append(scene.spawn("sleep", "infinity").pid)
        leader = scene.spawn("sh", "-c", "sleep infinity >&- & echo $!", stdout=subprocess.PIPE)
        pids.append(int(Result.of(leader).out))
        cluster.call("cluster", "kill", "host-0")
        cluster.call("cluster", "freeze", "host-1")
        cluster.call("cluster", "freeze", "store")
    assert str(scene.directory) not in Path("/proc/self/mountinfo").read_text()
    eventually(lambda: not any(Path(f"/proc/{pid}/cwd").exists() for pid in pids))


def test_a_proxy_can_answer_for_the_store(scene: Scene) -> None:
    cluster, proxy = scene.up_behind_proxy()
    refused = []

    def refuse_one_write(request: Request) -> Reply | None:
        if request.method != "PUT" or refused:
            return None
        refused.append(request)
        return Reply(503)

    proxy.rule = refuse_one_write
    assert cluster.cli("cat", cluster.create(), "file") == "first"
    assert refused


def test_a_link_makes_calls_late(scene: Scene, cluster: Cluster) -> None:
    link = scene.link(cluster.url)
    link.delay, began = 1, time.monotonic()
    cluster.call(*cluster.through(link.url), "list")
    assert time.monotonic() - began >= 1


def test_a_cap_on_memory_kills(scene: Scene) -> None:
    group = scene.cap_memory(64)
    script = 'echo $$ > "$0/cgroup.procs" && exec "$1" -c "b\'x\' * (256 << 20)"'
    assert scene.spawn("sh", "-c", script, group, sys.executable).wait() == -signal.SIGKILL


def test_gvisor_never_gets_the_real_null_device(scene: Scene) -> None:
    cluster = scene.up("--runtime=runsc")
    cluster.container()
    assert not Path(f"/proc/{cluster.pid('host-0')}/root/dev/null").samefile("/dev/null")
    assert scene.spawn("sh", "-c", "! [ /dev/stdin -ef /dev/null ]").wait() == 0


def test_a_scene_ends_no_later_group_that_has_the_id_of_its_own(scene: Scene) -> None:
    # The next id is set only in a namespace of the test's own, whose shell reaps the orphans.
    apart = ["unshare", "--pid", "--kill-child", "--mount-proc", "bash", "-c", '"$@"; exit', "-"]
    environment = scene.environment | {"PYTHONPATH": ":".join(sys.path)}
    environment |= {"FORKLOG_BIN": str(BINARY)}
    done = scene.spawn(
        *apart, sys.executable, "-c", REUSER, env=environment, stderr=subprocess.PIPE
    )
    Result.of(done).ok()
