"""Whoever hears of a sync, by any way out of a sealed container, can rely on it.

Each test kills the host as soon as it hears. The save takes far longer than the news would, so an
open gate loses the write.
"""

import base64
import os
import signal
import socket
import subprocess
from collections.abc import Callable
from contextlib import suppress

import pytest

from harness import PATIENCE, Cluster, Mount, Scene, eventually, promise
from harness.streams import Stream

from .slow_saves import NEAR, SAVE, WRITE, SlowSaves

Way = Callable[[Cluster, Mount], None]
STAY = "sleep 999"
SAVE_SECONDS = 2


def start(
    cluster: Cluster, mount: Mount, script: str, *flags: str, **options: object
) -> subprocess.Popen:
    return cluster.start("exec", mount.lease, *flags, "--", "sh", "-c", script, **options)


def stdout(cluster: Cluster, mount: Mount, save: str = SAVE, *flags: str) -> None:
    output = start(cluster, mount, f"{save}; echo told; {STAY}", *flags).stdout
    assert output and output.readline().strip() == b"told"


def stdout_after_syncfs(cluster: Cluster, mount: Mount) -> None:
    stdout(cluster, mount, f"{WRITE}; sync -f /work")


def stdout_after_another_process(cluster: Cluster, mount: Mount) -> None:
    start(cluster, mount, f"{SAVE}; touch /dev/shm/told; {STAY}")
    stdout(cluster, mount, "until test -e /dev/shm/told; do sleep 0.01; done")


def terminal(cluster: Cluster, mount: Mount) -> None:
    stdout(cluster, mount, SAVE, "--tty")


def stderr(cluster: Cluster, mount: Mount) -> None:
    output = start(cluster, mount, f"{SAVE}; echo told >&2; {STAY}").stderr
    assert output and output.readline() == b"told\n"


def exit_code(cluster: Cluster, mount: Mount) -> None:
    assert cluster.exec(mount, f"{SAVE}; exit 7").code == 7


def room_for_input(cluster: Cluster, mount: Mount) -> None:
    """The host holds less than this, so it takes the last piece only once the command reads."""
    call = {"lease": mount.lease, "key": "reader"}
    command = ["sh", "-c", f"head -c 1 > /dev/null; {SAVE}; cat > /dev/null"]
    cluster.post("exec", json=call | {"command": command, "stdin_open": True}).raise_for_status()
    offset, piece = 0, base64.b64encode(bytes(512 << 10)).decode()
    while offset < 3 << 20:
        written = cluster.post("exec/write", json=call | {"offset": offset, "data_base64": piece})
        offset = written.json()["offset"]


def get(cluster: Cluster, mount: Mount) -> None:
    start(cluster, mount, f"{SAVE}; touch /work/told; {STAY}")
    call = {"lease": mount.lease, "path": "/work/told"}
    eventually(lambda: cluster.post("get", json=call).is_success)


def refused_get(cluster: Cluster, mount: Mount) -> None:
    start(cluster, mount, f"{SAVE}; rm /bin/yes; {STAY}")
    call = {"lease": mount.lease, "path": "/bin/yes"}
    eventually(lambda: cluster.post("get", json=call).status_code == 404)


def streamed_output(cluster: Cluster, mount: Mount) -> None:
    """The command never stops printing, since a stream ends when it does."""
    script = f"yes '' & head -c 9000000 /dev/zero; {SAVE}; yes told"
    call = {"lease": mount.lease, "key": "printer", "command": ["sh", "-c", script]}
    cluster.post("exec", json=call).raise_for_status()
    offset, heard = 0, b""
    while b"t" not in heard:
        with Stream(cluster, "exec/output", mount.lease, "printer") as stream:
            stream.send(offset.to_bytes(8) + bytes(8))
            while (heard := stream.receive()) and b"t" not in heard:
                offset += len(heard) - 1
                stream.send(offset.to_bytes(8) + bytes(8))


def service_log(cluster: Cluster, mount: Mount) -> None:
    services = {"teller": {"command": ["sh", "-c", f"{SAVE}; echo told; {STAY}"]}}
    call = {"lease": mount.lease, "startup": {"services": services}}
    eventually(lambda: "told\\n" in cluster.post("services", json=call).raise_for_status().text)


def show(cluster: Cluster, mount: Mount) -> None:
    def exits() -> list[int]:
        commands = cluster.post("show-lease", json={"lease": mount.lease}).json()["commands"]
        return [(it.get("outcome") or {}).get("exit") for it in commands or []]

    start(cluster, mount, f"{SAVE}; exit 7")
    eventually(lambda: 7 in exits())


def through_port(cluster: Cluster, mount: Mount, script: str) -> None:
    def hears(port: int) -> bool:
        with suppress(ConnectionError), socket.create_connection(("127.0.0.1", port)) as link:
            link.settimeout(PATIENCE)
            return link.recv(9) == b"told\n"
        return False

    start(cluster, mount, script)
    told = cluster.start("forward", mount.lease, 9000, stderr=subprocess.DEVNULL).stdout
    assert told
    port = int(told.readline().rsplit(b":", 1)[1])
    eventually(lambda: hears(port))


def forwarded_bytes(cluster: Cluster, mount: Mount) -> None:
    through_port(cluster, mount, f"nc -l -p 9000 -e sh -c '{SAVE}; echo told; {STAY}'")


def tcp(cluster: Cluster, mount: Mount) -> None:
    with socket.create_server((NEAR, 9000)) as server:
        server.settimeout(PATIENCE)
        start(cluster, mount, f"nc {NEAR} 9000 -e sh -c '{SAVE}; echo told; {STAY}'")
        with server.accept()[0] as link:
            link.settimeout(PATIENCE)
            assert link.recv(9) == b"told\n"


def udp(cluster: Cluster, mount: Mount) -> None:
    with socket.socket(type=socket.SOCK_DGRAM) as server:
        server.settimeout(PATIENCE)
        server.bind((NEAR, 53))
        start(cluster, mount, f"{SAVE}; nslookup told.test {NEAR}; {STAY}")
        assert b"told" in server.recv(512)


CALLS = [stdout, stdout_after_syncfs, exit_code, get, service_log]
MORE_CALLS = [stdout_after_another_process, terminal, stderr, room_for_input, refused_get, show]
MORE_CALLS += [streamed_output]
TRAFFIC = [forwarded_bytes, tcp, udp]
# No host can reach a port under gVisor, and its network needs a kernel that not every machine has.
CASES = [
    *(("runc", way) for way in CALLS + MORE_CALLS + TRAFFIC),
    *(("crun", way) for way in [stdout, *TRAFFIC]),
    *(("runsc", way) for way in CALLS),
]


def survives_being_heard(saves: SlowSaves, way: Way) -> bool:
    host = saves.cluster.pid("host-0")
    way(saves.cluster, saves.mount)
    os.kill(host, signal.SIGKILL)
    return saves.survives_takeover()


@pytest.mark.parametrize(("runtime", "way"), CASES)
def test_a_sync_that_was_heard_of_survives_the_host(
    own_network: None, scene: Scene, runtime: str, way: Way
) -> None:
    network = [f"--network={NEAR}/32"] if way in (tcp, udp) else ["--network=none"]
    saves = SlowSaves.start(scene, "--sealed", *network, runtime=runtime)
    saves.delay = SAVE_SECONDS
    promise(survives_being_heard(saves, way))


@pytest.mark.parametrize("way", [stdout, stdout_after_syncfs, exit_code, get, forwarded_bytes, udp])
def test_a_sync_on_an_overlay_that_was_heard_of_survives_the_host(
    own_network: None, scene: Scene, way: Way
) -> None:
    network = f"--network={NEAR}/32" if way is udp else "--network=none"
    saves = SlowSaves.start(scene, "--sealed", "--file-system=overlay", network)
    saves.delay = SAVE_SECONDS
    promise(survives_being_heard(saves, way))


@pytest.mark.parametrize("way", [exit_code, show, forwarded_bytes, udp])
def test_the_same_write_is_lost_with_no_gate(own_network: None, scene: Scene, way: Way) -> None:
    """A background `fsync` is a sealed one without the gate, so the test above can fail."""
    saves = SlowSaves.start(scene, f"--network={NEAR}/32", fsync="background")
    assert not survives_being_heard(saves, way)
