"""A trainer carries on after its own interruption, or that of a mount."""

import asyncio
import signal
import subprocess
import sys
import time
from collections.abc import Callable

import pytest

import forklog
from harness import (
    TRIGGER,
    Cluster,
    Reply,
    Request,
    Result,
    Scene,
    eventually,
    promise,
    within,
)
from harness.processes import Marked


def raised(kind: type[Exception], call: Callable[[], object]) -> Exception | None:
    try:
        call()
    except kind as error:
        return error
    return None


def test_a_second_roll_back_needs_no_lost_session(cluster: Cluster) -> None:
    with cluster.client() as client:
        forks = client.spawn(cluster.create(), 1)
        forks[0].write_file("step", "done")
        checkpoint, lost = forks[0].sync(), forks[0].session
        client.resume(lost, takeover=True).pause()
        forks.roll_back(0, checkpoint)
        if TRIGGER:
            client.delete(lost)
        client.resume(forks[0].session, takeover=True).pause()
        error = raised(forklog.NotFound, lambda: forks.roll_back(0, checkpoint))
    promise(not error, error)


def test_a_spawn_can_be_repeated_after_a_child_has_paused(cluster: Cluster) -> None:
    parent = cluster.create()
    with cluster.client() as client:
        forks = client.spawn(parent, 3, key="step")
        if TRIGGER:
            forks[0].pause()
        error = raised(forklog.Fenced, lambda: client.spawn(parent, 3, key="step"))
        promise(not error, error)
        again = client.spawn(parent, 3, key="step")
    assert [it.lease for it in again] == [it.lease for it in forks]
    assert [it.ended for it in again] == [TRIGGER, False, False]
    assert [(it.path / "file").exists() for it in again] == [not TRIGGER, True, True]


def test_take_over_works_from_another_machine(scene: Scene, cluster: Cluster) -> None:
    program = f"import forklog; forklog.Client().spawn({cluster.create()!r}, 1).take_over(0)"
    elsewhere = ["unshare", "--uts", "sh", "-c", 'hostname trainer && exec "$@"', "sh"] * TRIGGER
    words = [*elsewhere, sys.executable, "-c", program]
    done = Result.of(scene.spawn(*words, env=cluster.environment, stderr=subprocess.PIPE))
    assert done.code == 0 or ("take_over" in done.err and "NotFound" in done.err), done
    promise(done.code == 0, done)


def test_ctrl_c_kills_the_blocking_clients_command(scene: Scene, cluster: Cluster) -> None:
    session = cluster.create(cluster.image())
    # The exit wins its race with the client's thread, since that thread is given no turn.
    program = f"""import forklog, os, signal, sys, time
signal.signal(signal.SIGINT, signal.default_int_handler)
workspace = forklog.Client().resume({session!r}, key="k")
sys.setswitchinterval(10)
try:
    workspace.exec(*sys.argv[2:])
finally:
    {"pass" if TRIGGER else "time.sleep(5)"}"""

    def runs_on() -> bool:
        command = Marked("sleep 999; :")
        words = [sys.executable, "-c", program, *command.words]
        trainer = scene.spawn(*words, env=cluster.environment, stderr=subprocess.DEVNULL)
        eventually(command.pids)
        time.sleep(0.2)
        trainer.send_signal(signal.SIGINT)
        assert trainer.wait() == -signal.SIGINT
        return not within(5, lambda: not command.pids())

    promise(not any(runs_on() for _ in range(25 if TRIGGER else 1)))


@pytest.mark.heavy
def test_a_rate_limit_spares_renewals(cluster: Cluster) -> None:
    parent, token = cluster.create(), cluster.token("--scope=client", *["--rate=20"] * TRIGGER)

    async def write_for_a_minute() -> None:
        options = {"cluster": cluster.directory, "token": token, "timeout": 120}
        async with forklog.AsyncClient(**options) as client:
            forks, end = await client.spawn(parent, 16, ttl=8), time.monotonic() + 60

            async def write(fork: forklog.AsyncWorkspace) -> None:
                while time.monotonic() < end:
                    await fork.write_file("step", "x")
                    await asyncio.sleep(0.02)

            await asyncio.gather(*map(write, forks))

    error = raised(forklog.Fenced, lambda: asyncio.run(write_for_a_minute()))
    promise(not error, error)


@pytest.mark.parametrize("way", ["roll_back", "take_over"])
def test_a_recovered_child_keeps_its_owner(cluster: Cluster, way: str) -> None:
    parent = cluster.resume(None, "--owner=1000:1000").session
    with cluster.client() as client:
        forks = client.spawn(parent, 1, **{} if TRIGGER else {"owner": (1000, 1000)})
        assert (forks[0].path / "file").stat().st_uid == 1000
        forks[0].write_file("step", "done")
        if way == "roll_back":
            forks.roll_back(0, forks[0].sync())
        else:
            forks.take_over(0, host="any")
        owner = (forks[0].path / "file").stat().st_uid
    promise(owner == 1000, owner)


def test_a_diff_has_the_steps_before_a_roll_back(cluster: Cluster) -> None:
    with cluster.client() as client:
        forks = client.spawn(cluster.create(), 1)
        for step in ("one", "two"):
            forks[0].write_file(step, "done")
            checkpoint = forks[0].sync()
        if TRIGGER:
            client.trim(checkpoint.session, before=checkpoint.position)
        client.resume(forks[0].session, takeover=True).pause()
        forks.roll_back(0, checkpoint)
        forks[0].write_file("three", "done")
        forks[0].sync()
        paths = sorted(str(change.path) for change in client.diff(forks[0].session))
    promise(paths == ["one", "three", "two"], paths)


@pytest.mark.parametrize("has_steps", [False, True])
def test_a_repeated_roll_back_leaves_nothing_mounted(
    scene: Scene, cluster: Cluster, has_steps: bool
) -> None:
    balancer, session = scene.proxy(cluster.url), cluster.create()

    def lose_the_answer(request: Request) -> Reply:
        reply = request.forward()
        if request.path in ("/v1/roll-back", "/v1/spawn") and reply.status == 200:
            reply.status, reply.body = 502, b""
            lost.append(request.path)
        return reply

    lost: list[str] = []
    with forklog.Client(balancer.url, token=cluster.admin_token, timeout=10) as client:
        with client.spawn(session, 1) as children:
            if has_steps:
                children[0].write_file("step", "1")
            checkpoint, passing = children[0].sync(), balancer.rule
            balancer.rule = lose_the_answer
            while not lost:
                with pytest.raises(forklog.Unavailable):
                    children.roll_back(0, checkpoint)
            balancer.rule = passing
            children.roll_back(0, checkpoint)
        assert [it.holder for it in client.sessions()] == [None] * 3
