"""A forwarded stream delivers what was sent, and ends cleanly only if the service closed it."""

import contextlib
import re
import signal
import socket
import subprocess
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness import TRIGGER, Cluster, Mount, Scene, eventually, promise, within
from harness.processes import child_of, kill_and_await, listening_shim
from sessions.test_forward import connect, echoing, is_reset

Forward = Callable[[Mount, int], str]
ANSWER_BYTES = 20_000
# It closes with its input unread, which resets the connection.
HASTY = f"""#include <netinet/in.h>
#include <unistd.h>
int main(void) {{
    static char answer[{ANSWER_BYTES}];
    struct sockaddr_in at = {{AF_INET, htons(80)}};
    int own = socket(AF_INET, SOCK_STREAM, 0);
    if (bind(own, (void *)&at, sizeof at) || listen(own, 9)) return 1;
    for (int caller; (caller = accept(own, 0, 0)) >= 0; close(caller))
        if (read(caller, answer, 1) == 1) send(caller, answer, sizeof answer, MSG_NOSIGNAL);
}}"""


def listening(cluster: Cluster, *services: str, setup: str = "") -> Mount:
    flags = [f"--service=s{number}={script}" for number, script in enumerate(services)]
    mount = cluster.container(setup, *flags)
    wait = f"until [ $(netstat -ltn | grep -c LISTEN) = {len(services)} ]; do sleep 0.1; done"
    cluster.exec(mount, wait).ok()
    return mount


def by_command(cluster: Cluster, mount: Mount, port: int, *flags: str) -> str:
    output = cluster.start("forward", mount.lease, port, *flags).stdout
    assert output
    return output.readline().decode().strip()


@pytest.fixture(params=["command", "python"])
def forward(request: pytest.FixtureRequest, cluster: Cluster) -> Iterator[Forward]:
    if request.param == "command":
        yield lambda mount, port: by_command(cluster, mount, port)
    else:
        with cluster.client() as client:
            yield lambda mount, port: client.forward(mount.lease, port).address


@pytest.mark.parametrize("victim", ["shim", "init"])
def test_a_killed_container_resets_its_connections(cluster: Cluster, victim: str) -> None:
    mount = listening(cluster, "nc -ll -p 80 -e cat")
    connection, shim = echoing(by_command(cluster, mount, 80)), listening_shim(mount)
    if TRIGGER:
        kill_and_await(shim if victim == "shim" else child_of(shim, "/dev/init"))
    else:
        connection.shutdown(socket.SHUT_WR)
    promise(is_reset(connection) == TRIGGER)


def test_an_answer_that_comes_before_the_end_of_its_request_arrives(
    cluster: Cluster, forward: Forward
) -> None:
    source = Path("hasty.c").absolute()
    source.write_text(HASTY)
    address = forward(listening(cluster, "/hasty", setup=f"cc -static -o hasty {source}"), 80)
    for _ in range(20):
        answer = b""
        with socket.socket() as connection:
            # Most of the answer then waits in the last hop's socket.
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 2048)
            connection.connect(("127.0.0.1", int(address.rpartition(":")[2])))
            with contextlib.suppress(ConnectionError):
                connection.sendall(bytes(8 << 20 if TRIGGER else 1))
            with contextlib.suppress(ConnectionError):
                while more := connection.recv(ANSWER_BYTES):
                    answer += more
        promise(len(answer) == ANSWER_BYTES, len(answer))


def test_closed_connections_to_a_hung_service_give_up_their_places(
    cluster: Cluster, forward: Forward
) -> None:
    mount = listening(cluster, "nc -ll -p 80 -e sh -c 'head -c 1; exec sleep 999'")
    address = forward(mount, 80)
    for _ in range(64 if TRIGGER else 8):
        with echoing(address) as connection:
            # The kernel would otherwise answer for the closed socket for a minute.
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_LINGER2, 1)
    try:
        echoing(address).close()
    except OSError as failure:
        promise(False, failure)


def test_a_service_on_the_containers_host_name_is_reached(cluster: Cluster) -> None:
    own = "$(hostname -i)" if TRIGGER else "127.0.0.1"
    mount = listening(cluster, f"httpd -f -p {own}:80")
    with connect(by_command(cluster, mount, 80)) as connection:
        connection.sendall(b"GET / HTTP/1.0\r\n\r\n")
        promise(not is_reset(connection))


def test_a_stalled_connection_takes_little_of_its_servers_sockets(cluster: Cluster) -> None:
    mount = listening(cluster, "nc -ll -p 80 -e sh -c 'head -c 1; exec sleep 999'")
    with echoing(by_command(cluster, mount, 80)) as connection:
        connection.settimeout(5)
        with contextlib.suppress(TimeoutError):
            while TRIGGER:
                connection.send(bytes(1 << 20))
        listing = subprocess.check_output(["ss", "-tnpmOH"], text=True).splitlines()
    own = [line for line in listing if f"pid={cluster.pid('server-0')}," in line]
    assert own
    held = sum(int(it) for line in own for it in re.findall(r"[(,][rw](\d+)", line))
    promise(held <= 512 << 10, held)


def test_a_connection_through_a_frozen_server_is_reset(scene: Scene) -> None:
    cluster = scene.up("--runtime=runc", servers=2)
    mount = listening(cluster, "nc -ll -p 80 -e cat")
    leader = cluster.call("cluster", "status")["shards"][0]["leader"]
    [other] = {"server-0", "server-1"} - {leader}
    connections = {}
    with contextlib.ExitStack() as stack:
        for name in leader, other:
            url = cluster.address(name)
            client = stack.enter_context(cluster.client(url, token=cluster.admin_token))
            addresses = [by_command(cluster, mount, 80, *cluster.through(url))]
            addresses.append(client.forward(mount.lease, 80).address)
            connections[name] = [stack.enter_context(echoing(it)) for it in addresses]
        cluster.call("cluster", "freeze" if TRIGGER else "kill", other)
        error = (socket.SOL_SOCKET, socket.SO_ERROR)
        for connection in connections[other]:
            promise(within(60, lambda: connection.getsockopt(*error)))  # noqa: B023
        cluster.call("cluster", "thaw" if TRIGGER else "restart", other)
        # These have been idle for as long.
        for connection in connections[leader]:
            connection.sendall(b"!")
            promise(connection.recv(1) == b"!")


def test_a_caller_that_has_stood_still_loses_nothing(cluster: Cluster) -> None:
    trickle = "cat; for _ in $(seq 12); do head -c 1000000 /dev/zero; sleep 1; done"
    mount = listening(cluster, "nc -ll -p 80 -e cat", f"nc -ll -p 81 -e sh -c '{trickle}'")
    stopped = cluster.start("forward", mount.lease, 80)
    assert stopped.stdout
    address = stopped.stdout.readline().decode().strip()
    with echoing(address) as idle, connect(by_command(cluster, mount, 81)) as slow:
        slow.shutdown(socket.SHUT_WR)
        stopped.send_signal(signal.SIGSTOP)
        time.sleep(50 * TRIGGER)
        stopped.send_signal(signal.SIGCONT)
        promise(not is_reset(slow), "the end of the answer was dropped")
        idle.sendall(b"!")
        promise(idle.recv(1) == b"!")


def test_an_answer_waits_for_its_reader_after_its_service_has_gone(cluster: Cluster) -> None:
    # `TCP_LINGER2` has the container's kernel forget the closed socket after a second.
    brief = "setsockopt(own, IPPROTO_TCP, 8, &(int){1}, sizeof(int)) || bind("
    source = Path("brief.c").absolute()
    source.write_text(HASTY.replace("bind(", brief).replace(str(ANSWER_BYTES), "500000"))
    mount = listening(cluster, "/brief", setup=f"cc -static -o brief {source}")
    with connect(by_command(cluster, mount, 80)) as connection:
        connection.sendall(b"?")
        time.sleep(42 * TRIGGER)
        promise(not is_reset(connection))


def test_an_upload_waits_for_its_service_after_its_caller_has_gone(cluster: Cluster) -> None:
    late = "echo >> accepted; until [ -e go ]; do sleep 1; done; wc -c >> sizes"
    mount = listening(
        cluster, f"nc -ll -p 80 -e sh -c '{late}'", setup="touch work/sizes work/accepted"
    )
    # Some fit in the host's socket, some end in each hop, and some hold their caller up.
    sizes, results = range(200_000, 6_000_000, 200_000), mount.path / "work/sizes"

    def accepted(address: str) -> socket.socket:
        """The kernel resets some of a burst that overflows the short backlog of `nc`."""
        before = (marks := mount.path / "work/accepted").stat().st_size
        connection = connect(address)
        eventually(lambda: marks.stat().st_size > before)
        return connection

    def upload(connection: socket.socket, size: int) -> None:
        with connection:
            connection.settimeout(300)
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_LINGER2, 1)
            connection.sendall(bytes(size))

    with cluster.client() as client, ThreadPoolExecutor(2 * len(sizes)) as pool:
        addresses = [by_command(cluster, mount, 80), client.forward(mount.lease, 80).address]
        uploads = [pool.submit(upload, accepted(it), size) for it in addresses for size in sizes]
        time.sleep(55 * TRIGGER)
        (mount.path / "work/go").touch()
        within(60, lambda: len(results.read_text().split()) == len(uploads))
    found = sorted(map(int, results.read_text().split()))
    promise(found == sorted([*sizes] * 2), found)
