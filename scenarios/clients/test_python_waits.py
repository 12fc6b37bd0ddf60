"""The Python client waits for no dead server, and not for what it has already."""

import asyncio
import socket
import threading
import time
from contextlib import ExitStack
from pathlib import Path

import forklog
from harness import TRIGGER, Cluster, Request, Scene, promise, within


def test_exec_outlasts_a_silent_server_behind_a_balancer(scene: Scene, cluster: Cluster) -> None:
    mount, balancer, held = cluster.container(), scene.proxy(cluster.url), []

    def silence_one_connection(request: Request) -> None:
        if TRIGGER and request.path.startswith("/v1/exec") and not held:
            held.append(request)
            time.sleep(120)

    async def returns() -> bool:
        async with forklog.AsyncClient(balancer.url, token=cluster.admin_token) as client:
            call = asyncio.create_task(client.exec(mount.lease, "true", time_limit=5))
            done, _ = await asyncio.wait([call], timeout=40)
            call.cancel()
            await asyncio.gather(call, return_exceptions=True)
            return bool(done)

    balancer.rule = silence_one_connection
    has_returned = asyncio.run(returns())
    assert held or not TRIGGER
    promise(has_returned)


def test_a_read_with_no_wait_gives_what_has_arrived(cluster: Cluster) -> None:
    session, output = cluster.create(cluster.image()), bytearray()
    with cluster.client() as client:
        workspace = client.resume(session)
        process = workspace.start("sh", "-c", "until [ -e go ]; do sleep 0.1; done; echo hi")
        workspace.write_file("/work/go", "")

        def has_ended() -> bool:
            output.extend(process.read(timeout=0 if TRIGGER else 0.01).stdout)
            return process.ended

        with process:
            promise(within(10 if TRIGGER else 60, has_ended) and output == b"hi\n", output)


def test_renewals_pass_over_dead_servers(cluster: Cluster) -> None:
    session = cluster.create()
    with ExitStack() as stack:
        # A port that is bound but not listened on refuses, and nobody else can take it.
        ports = [stack.enter_context(socket.socket()) for _ in range(12 * TRIGGER)]
        for port in ports:
            port.bind(("127.0.0.1", 0))
        urls = [cluster.url, *(f"http://127.0.0.1:{it.getsockname()[1]}" for it in ports)]
        # Each client's renewals start at a server of its own choice.
        options = {"token": cluster.admin_token, "timeout": 120}
        clients = [stack.enter_context(forklog.Client(urls, **options)) for _ in range(24)]
        children = [client.spawn(session, 1, ttl=8)[0].session for client in clients]

        def has_lost_one() -> bool:
            return not all(cluster.call("show", child)["holder"] for child in children)

        promise(not within(25, has_lost_one))


def test_long_calls_outlast_a_silent_server_behind_a_balancer(
    scene: Scene, cluster: Cluster
) -> None:
    base, balancer, held = cluster.base(), scene.proxy(cluster.url), set()
    Path("tree").mkdir()
    names, is_over = ["pull", "import", "export", "gc", "du", "check"], threading.Event()
    scene.cleanup.callback(is_over.set)

    def silence_the_first_of_each(request: Request) -> None:
        name = request.path.partition("?")[0].removeprefix("/v1/")
        if name in names and name not in held:
            held.add(name)
            is_over.wait()

    async def still_waiting() -> list[str]:
        timeout = 3
        options = {"token": cluster.admin_token, "timeout": timeout}
        async with forklog.AsyncClient(balancer.url, **options) as client:
            # The server allows no registry, so it refuses this pull as soon as it hears of it.
            calls = [client.pull("127.0.0.1:1/task"), client.import_dir("tree")]
            calls += [client.export(base, "out"), client.gc(), client.du(), client.check()]
            tasks = [asyncio.create_task(call) for call in calls]
            await asyncio.wait(tasks, timeout=120)
            waiting = [name for name, task in zip(names, tasks, strict=True) if task.cancel()]
            await asyncio.gather(*tasks, return_exceptions=True)
            return waiting

    balancer.rule = silence_the_first_of_each
    waiting = asyncio.run(still_waiting())
    assert held == set(names)
    assert not waiting
    assert Path("out/file").exists()
