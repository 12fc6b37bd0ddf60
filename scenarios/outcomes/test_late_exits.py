"""A command that exits past its limit, while its host is in doubt, leaves no process behind."""

import json
import os
import socket
import socketserver
import threading

import pytest

from harness import Mount, Scene, promise, within
from outcomes.test_command_clocks import is_timed_out


def keep_in_doubt(scene: Scene, mount: Mount) -> None:
    """Stands between commands' clocks and their host, and adds a silence that stays in doubt.

    A real one lasts for under a second, which no command can be sure to exit in.
    """
    registry = os.open(mount.path.parents[1] / ".sandboxes", os.O_PATH)
    scene.cleanup.callback(os.close, registry)
    usual, moved = (f"/proc/self/fd/{registry}/{it}" for it in ("outages", "moved"))
    os.rename(usual, moved)

    class Relay(socketserver.StreamRequestHandler):
        def handle(self) -> None:
            with socket.socket(socket.AF_UNIX) as host:
                host.connect(moved)
                host.sendall(self.rfile.read())
                host.shutdown(socket.SHUT_WR)
                reading = json.load(host.makefile())
            reading["stalls"]["in_doubt"]["secs"] = 999
            self.wfile.write(json.dumps(reading).encode())

    relay = scene.cleanup.enter_context(socketserver.ThreadingUnixStreamServer(usual, Relay))
    threading.Thread(target=relay.serve_forever, args=[0.05], daemon=True).start()
    scene.cleanup.callback(os.rename, moved, usual)
    scene.cleanup.callback(relay.shutdown)


@pytest.mark.parametrize("runtime", ["runc", "runsc"])
def test_a_command_that_ends_past_its_limit_leaves_no_daemon(scene: Scene, runtime: str) -> None:
    cluster = scene.up(f"--runtime={runtime}")
    mount = cluster.container()
    daemon = (
        "(setsid sh -c 'echo $$ > /dev/shm/{0}; exec sleep 999' > /dev/null 2>&1 &)"
        "; until [ -s /dev/shm/{0} ]; do sleep 0.1; done"
    )
    cluster.exec(mount, daemon.format("other")).ok()
    keep_in_doubt(scene, mount)
    done = cluster.exec(
        mount, f"{daemon.format('own')}; sleep 4; echo late", "--json", "--time-limit=2"
    )
    assert done.err == "late\n", done
    promise(is_timed_out(done), done)
    look = "cd /dev/shm; for it in *; do kill -0 $(cat $it) && echo $it; done; :"
    promise(within(5, lambda: cluster.exec(mount, look).ok().out == "other\n"))
