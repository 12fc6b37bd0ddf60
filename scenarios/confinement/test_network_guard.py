"""The guard's refusals spare the network's helper, and rely on none of the helper's own."""

import subprocess
import sys

from confinement.test_container_helpers import FAR, NEAR, apart  # noqa: F401
from harness import TRIGGER, Cluster, Result, eventually, promise

# Its queue is full after one connection, so the others stay half open.
BUSY_SERVER = f"""import socket, time
server = socket.create_server(("{FAR}", 7001), backlog=0)
print(flush=True)
time.sleep(999)"""
LISTENER = """import socket
own = socket.socket(type=socket.SOCK_DGRAM)
own.bind(("", 9000))
print(flush=True)
print(own.recv(99).decode())"""
SENDER = f"""import socket
own = socket.socket(type=socket.SOCK_DGRAM)
if {TRIGGER}:
    own.setsockopt(socket.SOL_SOCKET, socket.SO_BINDTODEVICE, b"tap0")
    own.bind(("192.88.99.100", 0))
for address in ("127.0.0.1", "{NEAR}"):
    own.sendto(address.encode(), (address, 9000))"""
# Past 30 packets, the helper gives each one's memory back to the allocator.
OPENING = 40


def start_beside(cluster: Cluster, program: str) -> subprocess.Popen:
    words = [*cluster.inside, sys.executable, "-c", program]
    process = cluster.scene.spawn(*words, stdout=subprocess.PIPE)
    assert process.stdout and process.stdout.readline()
    return process


def test_a_refusal_beside_opening_connections_spares_the_helper(apart: Cluster) -> None:  # noqa: F811
    start_beside(apart, BUSY_SERVER)
    mount = apart.container("", f"--network=out,{FAR}")
    script = f"for _ in $(seq {2 * OPENING}); do (sleep 999 | nc {FAR} 7001) >&- 2>&- & done"
    apart.exec(mount, script).ok()
    opening = [*apart.inside, "ss", "--no-header", "--numeric", "--tcp", "state", "syn-sent"]
    eventually(lambda: len(subprocess.check_output(opening).splitlines()) >= OPENING)
    refused = apart.exec(mount, f"nc {NEAR if TRIGGER else FAR} 7003")
    promise((refused.code, apart.exec(mount, "pidof sleep").code) == (1, 0), refused)


def test_a_socket_that_is_bound_to_the_interface_reaches_no_loopback(apart: Cluster) -> None:  # noqa: F811
    mount = apart.resume(apart.create(None, f"--network=out,{NEAR}"))
    listener = start_beside(apart, LISTENER)
    apart.run("enter", mount.path, "--", "/usr/bin/python3", "-c", SENDER).ok()
    promise(Result.of(listener).out.strip() == NEAR)
