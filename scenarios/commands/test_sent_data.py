"""What a command has sent over the network arrives, although its lease ends."""

import subprocess
import sys
from collections.abc import Callable

from confinement.test_container_helpers import NEAR, apart  # noqa: F401
from harness import TRIGGER, Cluster, Scene, promise
from harness.labs import with_programs

SIZE = 20_000_000
# It reads 4 MB a second, and says how much came before a clean end.
COLLECTOR = f"""import socket, time
server, total = socket.create_server(("{NEAR}", 9000)), 0
print(flush=True)
peer = server.accept()[0]
while data := peer.recv(1 << 16):
    total += len(data)
    time.sleep(len(data) / 4e6)
print(total)"""


def is_cut_silently(scene: Scene, cluster: Cluster, run: Callable[[str], object]) -> bool:
    words = [*cluster.inside, sys.executable, "-c", COLLECTOR]
    collector = scene.spawn(*words, stdout=subprocess.PIPE)
    assert collector.stdout and collector.stdout.readline()
    run(f"head -c {SIZE} /dev/zero > /dev/tcp/{NEAR}/9000; sleep {0 if TRIGGER else 15}")
    said = collector.communicate(timeout=120)[0]
    return bool(said) and int(said) < SIZE


def test_a_pause_delivers_what_a_container_sent(scene: Scene, apart: Cluster) -> None:  # noqa: F811
    base = apart.image(with_programs("bash"))

    def run(send: str) -> None:
        mount = apart.resume(apart.create(base, f"--network=out,{NEAR}"))
        apart.run("exec", mount.lease, "--", "bash", "-ec", send).ok()
        apart.call("pause", mount.lease)

    promise(not any(is_cut_silently(scene, apart, run) for _ in range(3 if TRIGGER else 1)))


def test_run_delivers_what_its_command_sent(scene: Scene, apart: Cluster) -> None:  # noqa: F811
    def run(send: str) -> None:
        apart.run(
            "run", apart.create(None, f"--network=out,{NEAR}"), "--", "bash", "-ec", send
        ).ok()

    promise(not any(is_cut_silently(scene, apart, run) for _ in range(5 if TRIGGER else 1)))
