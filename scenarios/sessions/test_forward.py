"""`forward` carries TCP to a container's port, for as long as the lease and the token last."""

import asyncio
import contextlib
import hashlib
import os
import signal
import socket
from concurrent.futures import ThreadPoolExecutor

import aiohttp
import httpx
import pytest

import forklog
from harness import Cluster, Scene, promise
from harness.cluster import Result
from rig import PATIENCE

WEB, SUM, ECHO, FLOOD, UNUSED = 80, 81, 82, 83, 84
SERVICES = {
    "web": f"echo hello > /tmp/page; exec httpd -f -p 127.0.0.1:{WEB} -h /tmp",
    # This one answers only once its caller has half-closed.
    "sum": f"exec nc -ll -p {SUM} -e sha256sum",
    "echo": f"exec nc -ll -p {ECHO} -e cat",
    "flood": f"exec nc -ll -p {FLOOD} -e yes",
}


def serving(cluster: Cluster, *limits: str) -> str:
    """The lease of a container in which all the services are listening."""
    flags = [f"--service={name}={script}" for name, script in SERVICES.items()]
    mount = cluster.resume(cluster.create(cluster.image(), *flags, *limits))
    cluster.exec(mount, "until [ $(netstat -ltn | grep -c LISTEN) = 4 ]; do sleep 0.1; done").ok()
    return mount.lease


def connect(address: str) -> socket.socket:
    host, _, port = address.rpartition(":")
    return socket.create_connection((host, int(port)), timeout=PATIENCE)


def echoing(address: str) -> socket.socket:
    connection = connect(address)
    connection.sendall(b"?")
    assert connection.recv(1) == b"?"
    return connection


def is_summed(address: str, size: int) -> bool:
    data = os.urandom(size)
    with connect(address) as connection:
        connection.sendall(data)
        connection.shutdown(socket.SHUT_WR)
        return connection.makefile().read().split()[0] == hashlib.sha256(data).hexdigest()


def is_reset(connection: socket.socket) -> bool:
    with connection, contextlib.suppress(ConnectionResetError):
        while connection.recv(1 << 20):
            pass
        return False
    return True


def test_both_clients_carry_every_byte_and_end_with_the_lease(cluster: Cluster) -> None:
    lease, ports = serving(cluster), (WEB, SUM, ECHO, FLOOD)
    commands = [cluster.start("forward", lease, port) for port in ports]
    printed = [it.stdout.readline().decode().strip() for it in commands]
    with cluster.client() as client, ThreadPoolExecutor() as pool:
        forwards, left_open = [client.forward(lease, port) for port in ports], []
        for web, summer, echo, flood in printed, [it.address for it in forwards]:
            # Nobody reads the flood, which must hold up no other connection.
            left_open += [echoing(echo), connect(flood)]
            promise(left_open[-1].recv(1) == b"y")
            promise(
                httpx.get(f"http://{web}/page", timeout=PATIENCE, trust_env=False).text == "hello\n"
            )
            promise(all(pool.map(is_summed, [summer] * 3, [0, 1, 3 << 20])))

        client.pause(lease)
        promise([is_reset(it) for it in left_open] == [True] * 4)
        promise([Result.of(it).code for it in commands] == [3] * 4)
        for forward in forwards:
            with pytest.raises(forklog.Fenced):
                forward.wait()
    promise(cluster.run("--json", "forward", lease, WEB).kind == "fenced")


def test_a_first_connection_starts_the_services_and_mistakes_are_refused(cluster: Cluster) -> None:
    image = cluster.image()
    mount = cluster.resume(cluster.create(image, f"--service=echo=sleep 2; {SERVICES['echo']}"))
    command = cluster.start("forward", mount.lease, ECHO)
    connection = echoing(command.stdout.readline().decode().strip())
    command.send_signal(signal.SIGTERM)
    promise(is_reset(connection) and Result.of(command).code == 0)

    bare = cluster.resume(cluster.create(image))
    for words in (
        (bare.lease, 0),
        (bare.lease, WEB, "--listen=0.0.0.0:0"),
        (cluster.resume().lease, WEB),
    ):
        promise(cluster.run("--json", "forward", *words).kind == "invalid", words)
    with cluster.client() as client:
        with pytest.raises(forklog.Invalid):
            client.forward(bare.lease, WEB, listen=("0.0.0.0", 0))
        with client.forward(bare.lease, UNUSED) as forward:
            with pytest.raises(ConnectionResetError):
                connect(forward.address).recv(1)
            promise(isinstance(forward.last_error, forklog.NotFound), forward.last_error)


def test_any_server_takes_a_websocket_with_the_callers_rights(scene: Scene) -> None:
    cluster = scene.up("--runtime=runc", servers=2)
    lease, stranger = serving(cluster), cluster.create()
    own = cluster.token(f"--family={cluster.call('show', lease)['session']}")

    async def check() -> None:
        async with aiohttp.ClientSession() as http:

            async def opened(server: int, token: str) -> aiohttp.ClientWebSocketResponse:
                url = f"{cluster.address(f'server-{server}')}/v1/forward?lease={lease}&port={ECHO}"
                stream = await http.ws_connect(url, headers={"authorization": f"Bearer {token}"})
                await stream.send_bytes(b"?")
                assert await stream.receive_bytes() == b"?"
                return stream

            for scope in f"--family={stranger}", "--scope=read-only", "--namespace=other":
                with pytest.raises(aiohttp.WSServerHandshakeError) as refusal:
                    await opened(0, cluster.token(scope))
                promise(refusal.value.status in (403, 404), scope)
            misused = await opened(0, own)
            await misused.send_str("text")
            promise((await misused.receive_json())["error"]["kind"] == "invalid")

            streams = [await opened(server, own) for server in (0, 1)]
            # This host cannot hear of the lease's end, so only the servers can close the streams.
            with cluster.frozen("host-0"):
                for stream in streams:
                    promise(
                        (await stream.receive_json())["error"]["kind"] in ("fenced", "unavailable")
                    )

    asyncio.run(check())
