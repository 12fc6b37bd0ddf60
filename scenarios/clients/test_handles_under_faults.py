"""A handle loses no input and no kill, and calls that are stuck hold up no command or renewal."""

import asyncio
import contextlib
import os
import pty
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor

import pytest

import forklog
from clients.test_trainer_recovery import raised
from harness import (
    TRIGGER,
    Cluster,
    Reply,
    Request,
    Scene,
    eventually,
    promise,
    within,
)
from harness.processes import Marked


@contextlib.contextmanager
def proxied(
    scene: Scene, cluster: Cluster, rule: Callable[[Request], Reply | None]
) -> Iterator[forklog.Client]:
    balancer = scene.proxy(cluster.url)
    balancer.rule = rule
    with forklog.Client(balancer.url, token=cluster.admin_token, timeout=3) as client:
        yield client


def test_a_write_in_an_outage_is_kept(scene: Scene, cluster: Cluster) -> None:
    lease, is_down = cluster.container().lease, threading.Event()
    with proxied(scene, cluster, lambda _: Reply(503) if is_down.is_set() else None) as client:
        process = client.start(lease, "cat")
        is_down.set()
        assert raised(forklog.Unavailable, lambda: process.write(b"kept"))
        is_down.clear()
        process.write(b"", close=True)
        promise(process.wait().stdout == b"kept")


def test_handles_that_write_at_once_lose_no_input(scene: Scene, cluster: Cluster) -> None:
    lease, together = cluster.container().lease, threading.Barrier(2)

    def gather_writes(request: Request) -> None:
        if request.path == "/v1/exec/write" and b'"close": false' in request.body:
            together.wait()

    with proxied(scene, cluster, gather_writes) as client, ThreadPoolExecutor() as pool:
        handles = [client.start(lease, "sort", key="shared") for _ in range(2)]
        list(pool.map(lambda it, line: it.write(line), handles, [b"a\n", b"longer\n"]))
        handles[0].write(b"", close=True)
        promise((output := handles[0].wait().stdout) == b"a\nlonger\n", output)


def test_a_terminal_that_attaches_again_loses_no_keystroke(cluster: Cluster) -> None:
    mount = cluster.container()
    script = "touch /typed; while read -r line; do echo $line >> /typed; done"
    typed = mount.path / "typed"
    for count, line in enumerate([b"one\n", b"the second line\n"], 1):
        keys, terminal = pty.openpty()
        words = "exec", mount.lease, "--tty", "--key=k", "--", "sh", "-c", script
        process = cluster.start(*words, stdin=terminal, stdout=terminal)
        os.write(keys, line)
        eventually(lambda: typed.exists() and typed.read_text().count("\n") == count)  # noqa: B023
        process.kill()
        process.wait()
        os.close(keys)
        os.close(terminal)
    promise(typed.read_text() == "one\nthe second line\n", typed.read_text())


def test_a_kill_that_is_not_confirmed_is_told_and_repeated(scene: Scene, cluster: Cluster) -> None:
    lease, is_down, command = cluster.container().lease, threading.Event(), Marked("sleep 999; :")
    with proxied(scene, cluster, lambda _: Reply(503) if is_down.is_set() else None) as client:

        def leave_in_an_outage() -> None:
            with client.start(lease, *command.words[1:]):
                eventually(command.pids)
                is_down.set()

        promise(raised(forklog.Unavailable, leave_in_an_outage))
        is_down.clear()
        promise(within(60, lambda: not command.pids()))


def test_kills_that_are_stuck_hold_up_no_renewal(
    scene: Scene, cluster: Cluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("forklog._servers.URGENT_CALLS_AT_ONCE", 1)
    lease, is_stuck, is_over = cluster.container().lease, threading.Event(), threading.Event()
    has_renewed = threading.Event()

    def hold_kills(request: Request) -> None:
        if request.path == "/v1/renew":
            has_renewed.set()
        if request.path == "/v1/exec/kill":
            is_stuck.set()
            is_over.wait()

    with proxied(scene, cluster, hold_kills) as client, ThreadPoolExecutor() as pool:
        pool.submit(client.start(lease, "cat").kill)
        is_stuck.wait()
        raised(forklog.Unavailable, lambda: client.renew(lease))
        was_sent = has_renewed.wait(10)
        is_over.set()
    promise(was_sent)


def test_calls_that_take_every_turn_hold_up_no_command(
    cluster: Cluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    lease = cluster.container().lease
    monkeypatch.setattr("forklog._servers.CALLS_AT_ONCE", 0)

    async def has_ended() -> bool:
        async with forklog.AsyncClient(cluster=cluster.directory) as client:
            running = asyncio.create_task(client.exec(lease, "true"))
            await asyncio.wait([running], timeout=20)
            return not running.cancel() and running.result().returncode == 0

    promise(asyncio.run(has_ended()))


def test_a_spawn_can_be_repeated_after_every_child_has_paused(cluster: Cluster) -> None:
    parent = cluster.create()
    with cluster.client() as client:
        for child in list(client.spawn(parent, 2, key="step"))[: 1 + TRIGGER]:
            child.pause()
        promise(not raised(forklog.Fenced, lambda: client.spawn(parent, 2, key="step")))
        promise([it.ended for it in client.spawn(parent, 2, key="step")] == [True, TRIGGER])
    words = "fork", parent, "--resume", "--key=script"
    cluster.call("pause", cluster.call(*words)["children"][0]["lease"])
    promise(cluster.run("--json", *words).kind == "fenced")
