"""A caller hears of a failure that no host has seen."""

import os
import signal
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest

import forklog
from harness import Cluster, Result, Scene, eventually, promise


@pytest.mark.parametrize("fault", ["dead", "dead after a stall", "frozen"])
def test_a_callers_only_server_times_out_no_command(scene: Scene, fault: str) -> None:
    """The host sees nothing of a follower's death, and only the start of its leader's freeze."""
    cluster = scene.up("--runtime=runc", servers=2)
    leader = cluster.call("cluster", "status")["shards"][0]["leader"]
    verbs = ("freeze", "thaw") if fault == "frozen" else ("kill", "restart")
    [server] = [leader] if fault == "frozen" else {"server-0", "server-1"} - {leader}
    url, wait = cluster.address(server), "until [ -e /go ]; do sleep 0.1; done"
    script = f"echo; touch /began-$$; {wait}; head -c 4000000 /dev/zero"
    with cluster.client(url, token=cluster.admin_token) as client, ThreadPoolExecutor() as pool:
        workspace = client.resume(client.create(cluster.image()))
        words = ["exec", workspace.lease, *cluster.through(url), "--time-limit=6", "--"]
        workspace.exec("true")
        done = pool.submit(Result.of, cluster.start(*words, "sh", "-c", script))
        waited = pool.submit(workspace.exec, "sh", "-c", script, time_limit=6)
        eventually(lambda: len(list(workspace.path.glob("began-*"))) == 2)
        if "stall" in fault:
            with cluster.frozen("host-0"):
                time.sleep(2.6)
        cluster.call("cluster", verbs[0], server)
        (workspace.path / "go").touch()
        time.sleep(12)
        cluster.call("cluster", verbs[1], server)
        seen = done.result().code, type(waited.exception()).__name__
    promise(seen[0] in (0, 125) and seen[1] in ("NoneType", "Interrupted"), seen)


def test_a_stream_that_a_server_drops_in_an_upload_says_why(cluster: Cluster) -> None:
    def upload(port: int) -> None:
        with suppress(OSError), socket.create_connection(("127.0.0.1", port)) as connection:
            while True:
                connection.sendall(bytes(1 << 10))

    async def send_bytes(*_: object) -> None:
        """The loss shows in a write before it does in a read."""
        os.kill(cluster.pid("server-0"), signal.SIGKILL)
        raise ConnectionResetError

    with cluster.client() as client, pytest.MonkeyPatch.context() as patch:
        workspace = client.resume(client.create(cluster.image()))
        workspace.exec("sh", "-c", "nc -ll -p 80 -e sleep 999 > /dev/null 2>&1 &")
        eventually(lambda: b":80 " in workspace.exec("netstat", "-ltn").stdout)
        with workspace.forward(80) as forward:
            patch.setattr("aiohttp.ClientWebSocketResponse.send_bytes", send_bytes)
            upload(forward.port)
            promise(isinstance(forward.last_error, forklog.Unavailable), forward.last_error)
