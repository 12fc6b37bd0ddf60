"""A move undoes nothing that was confirmed, and applies nothing a second time."""

import asyncio
import json
import os
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import pytest

import forklog
from clients.test_moves import mount, pair, say
from harness import PATIENCE, Cluster, Reply, Request, Scene, eventually, promise

__all__ = ["pair"]


def lose_host(cluster: Cluster, client: forklog.Client, workspace: forklog.Workspace) -> None:
    lease = workspace.lease
    cluster.call("cluster", "kill", "host-0")
    cluster.call("cluster", "restart", "host-0")
    eventually(lambda: not client.show_lease(lease).live)


@pytest.mark.parametrize("fault", ["kill", "drain"])
@pytest.mark.parametrize("carry_on", [False, True])
def test_a_move_keeps_what_another_caller_has_synced(
    pair: Cluster, fault: str, *, carry_on: bool
) -> None:
    """The loop is blocked during the fault, so the call is the first to meet it."""

    async def play() -> None:
        async with forklog.AsyncClient(cluster=pair.directory, timeout=PATIENCE) as client:
            session = await client.create(pair.image())
            workspace = await client.resume(session, host="host-0", carry_on=carry_on)
            await workspace.exec("touch", "own", sync=True)
            pair.call("exec", workspace.lease, "--sync", "--", "touch", "other")
            if fault == "kill":
                pair.call("cluster", "kill", "host-0")
                pair.call("cluster", "restart", "host-0")
            else:
                pair.call("cluster", "drain", "host-0", "--pause")
            with suppress(forklog.Fenced):
                await (workspace.exec("true") if carry_on else workspace.write_file("next", ""))
                await workspace.pause()
            names = [it.path async for it in client.ls(f"{session}@saved", "work")]
            promise(names == ["work/other", "work/own"], names)

    asyncio.run(play())


def test_a_repeated_key_does_not_set_the_checkpoint_back(pair: Cluster) -> None:
    with pair.client() as client:
        workspace = mount(pair, client, carry_on=True)
        say(workspace, "echo one >> log", key="first")
        say(workspace, "echo two >> log")
        say(workspace, "echo one >> log", key="first")
        lose_host(pair, client, workspace)
        promise(say(workspace, "cat log") == "one\ntwo" and workspace.moves)


def test_a_repeated_key_hides_no_later_process(pair: Cluster) -> None:
    with pair.client() as client:
        workspace = mount(pair, client)
        say(workspace, "true", key="first", sync=True)
        say(workspace, "tail -f /etc/passwd > /dev/null 2>&1 & until pidof tail; do :; done")
        pair.call("cluster", "drain", "host-0", "--deadline=1h")
        eventually(lambda: workspace.exec("true", sync=True).draining)
        say(workspace, "true", key="first", sync=True)
        promise(say(workspace, "pidof tail") and not workspace.moves, workspace.moves)


def test_a_repeat_that_meets_the_move_does_not_run_again(pair: Cluster) -> None:
    async def play() -> None:
        async with forklog.AsyncClient(cluster=pair.directory, timeout=PATIENCE) as client:
            workspace = await client.resume(await client.create(pair.image()), host="host-0")
            words = "sh", "-c", "echo ran >> log"
            await workspace.exec(*words, key="once", sync=True)
            pair.call("cluster", "drain", "host-0", "--pause")
            with pytest.raises(forklog.Fenced, match="'once'"):
                await workspace.exec(*words, key="once", sync=True)
            promise((await workspace.exec("cat", "log")).stdout == b"ran\n")

    asyncio.run(play())


def test_no_key_applies_again_after_a_move(pair: Cluster) -> None:
    with pair.client() as client, mount(pair, client) as workspace:
        say(workspace, "true")
        workspace.write_file("/work/note", "old", key="put")
        workspace.write_file("/work/note", "new")
        started = workspace.start("sh", "-c", "echo ran >> log")
        started.wait()
        pair.call("cluster", "drain", "host-0", "--deadline=1h", "--wait")
        eventually(lambda: workspace.moves)
        with pytest.raises(forklog.Fenced):
            workspace.write_file("/work/note", "old", key="put")
        with pytest.raises(forklog.Fenced):
            workspace.start("sh", "-c", "echo ran >> log", key=started.key)
        promise(say(workspace, "cat log note") == "ran\nnew")


def test_a_command_that_its_block_has_killed_holds_no_workspace(pair: Cluster) -> None:
    with pair.client() as client, mount(pair, client) as workspace:
        say(workspace, "true")
        with workspace.start("sleep", "999"):
            pass
        pair.call("cluster", "drain", "host-0", "--deadline=1h")
        eventually(lambda: workspace.moves)


def test_a_get_into_a_pipe_does_not_start_again(pair: Cluster) -> None:
    size = 64 << 20
    os.mkfifo("pipe")
    with pair.client() as client, ThreadPoolExecutor() as pool:
        workspace = mount(pair, client)
        say(workspace, f"truncate -s {size} large", sync=True)
        getting = pool.submit(workspace.get, "/work/large", "pipe")
        with Path("pipe").open("rb") as pipe:
            count = len(pipe.read(1 << 20))
            pair.call("cluster", "drain", "host-0", "--deadline=0s", "--wait")
            count += len(pipe.read())
        promise(isinstance(getting.exception(PATIENCE), forklog.Fenced) and count < size, count)
        promise(say(workspace, "stat -c %s large") == str(size))


def test_a_needed_move_that_got_no_answer_is_taken_up_again(scene: Scene, pair: Cluster) -> None:
    balancer, is_mute = scene.proxy(pair.url), threading.Event()

    def mute_moves(request: Request) -> Reply | None:
        return Reply(503, b"") if request.path == "/v1/roll-back" and is_mute.is_set() else None

    balancer.rule = mute_moves
    with pair.client(balancer.url, token=pair.admin_token) as client:
        workspace = mount(pair, client, carry_on=True)
        say(workspace, "echo one >> log")
        is_mute.set()
        lose_host(pair, client, workspace)
        client._inner._servers.timeout = 2
        with pytest.raises(forklog.Unavailable) as failure:
            say(workspace, "echo two >> log", key="second")
        client._inner._servers.timeout = PATIENCE
        is_mute.clear()
        promise(failure.value.key == "second", failure.value.key)
        say(workspace, "echo two >> log", key="second")
        promise(say(workspace, "cat log") == "one\ntwo")


def test_a_paused_workspace_outlives_the_host_that_it_was_to_move_to(pair: Cluster) -> None:
    async def play() -> None:
        async with forklog.AsyncClient(cluster=pair.directory, timeout=PATIENCE) as client:
            session = await client.create(pair.image())
            workspace = await client.resume(session, host="host-0")
            pair.call("cluster", "drain", "host-0", "--deadline=1h")
            await workspace.exec("sh", "-c", "echo one > log", sync=True)
            pair.call("cluster", "drain", "host-0", "--pause")
            pair.call("cluster", "kill", "host-1")
            reading = asyncio.create_task(workspace.exec("cat", "log"))
            await asyncio.to_thread(eventually, lambda: pair.call("show", session)["epoch"] > 1)
            await asyncio.to_thread(pair.call, "cluster", "restart", "host-1")
            promise((await reading).stdout == b"one\n")

    asyncio.run(play())


def test_an_idle_workspace_hears_of_a_quick_restart(scene: Scene, pair: Cluster) -> None:
    balancer, answers = scene.proxy(pair.url), list[Reply]()

    def note_notices(request: Request) -> Reply | None:
        if request.path != "/v1/notices":
            return None
        answers.append(reply := request.forward())
        return reply

    balancer.rule = note_notices
    with pair.client(balancer.url, token=pair.admin_token) as client:
        workspace = mount(pair, client)
        say(workspace, "echo one > log", sync=True)
        eventually(lambda: answers)
        # It hears nothing of the time in which the host is away.
        balancer.rule = lambda it: answers[0] if it.path == "/v1/notices" else None
        lose_host(pair, client, workspace)
        balancer.rule = note_notices
        eventually(lambda: workspace.moves)
        promise(say(workspace, "cat log") == "one")


def test_an_idle_workspace_with_a_familys_token_hears_of_a_drain(pair: Cluster) -> None:
    session = pair.create(pair.image())
    with pair.client(token=pair.token(f"--family={session}")) as client:
        workspace = client.resume(session, host="host-0")
        say(workspace, "echo one > log")
        pair.call("cluster", "drain", "host-0", "--deadline=1h")
        eventually(lambda: workspace.moves)
        promise(say(workspace, "cat log") == "one")


def test_a_move_keeps_what_was_synced_under_a_lease_that_it_never_heard_of(
    scene: Scene, pair: Cluster
) -> None:
    balancer, heirs, may_answer = scene.proxy(pair.url), list[str](), threading.Event()

    def hide_heir(request: Request) -> Reply | None:
        if request.path != "/v1/roll-back" or may_answer.is_set():
            return None
        if not heirs and (reply := request.forward()).status == 200:
            heirs.append(json.loads(reply.body)["lease"])
        return Reply(503, b"")

    balancer.rule = hide_heir
    with pair.client(balancer.url, token=pair.admin_token) as client:
        workspace = mount(pair, client)
        say(workspace, "touch own")
        pair.call("cluster", "drain", "host-0", "--deadline=1h")
        eventually(lambda: heirs)
        pair.call("exec", heirs[0], "--sync", "--", "touch", "other")
        pair.call("cluster", "drain", "host-0", "--undo")
        pair.call("cluster", "drain", "host-1", "--pause")
        may_answer.set()
        promise(say(workspace, "echo *") == "other own")


@pytest.mark.parametrize("writer", ["twin", "path"])
def test_a_put_after_a_loss_undoes_no_write_that_the_leader_cannot_tell_apart(
    pair: Cluster, writer: str
) -> None:
    async def play() -> None:
        async with forklog.AsyncClient(cluster=pair.directory, timeout=PATIENCE) as client:
            session = await client.create(pair.image())
            workspace = await client.resume(session, host="host-0", key="once")
            await workspace.exec("touch", "own", sync=True)
            if writer == "twin":
                twin = await client.resume(session, host="host-0", key="once")
                await twin.write_file("/work/other", "")
            else:
                Path(workspace.resumed.path, "work/other").touch()
            pair.call("sync", workspace.lease)
            pair.call("cluster", "kill", "host-0")
            pair.call("cluster", "restart", "host-0")
            with pytest.raises(forklog.Fenced, match="cannot move: another"):
                await workspace.write_file("/work/next", "")
            names = [it.path async for it in client.ls(f"{session}@saved", "work")]
            promise(names == ["work/other", "work/own"], names)

    asyncio.run(play())
