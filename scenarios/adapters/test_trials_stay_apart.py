"""What goes wrong in one trial of Harbor or sample of Inspect is that one's own, and is cleared."""

import threading
from pathlib import Path

import pytest

from harness import TRIGGER, Cluster, Request, Scene, promise, sh
from harness.labs import (
    INSPECT,
    harbor_job,
    harbor_trial,
    in_lab,
    reward_of,
    verifier,
    with_programs,
)

TOOLS = with_programs("bash", "tar")
TASK = '[environment]\ndocker_image = "task"\nnetwork_mode = "no-network"\n'


@pytest.mark.parametrize(
    "damage",
    [
        "rm -rf /logs/*",
        "rm -rf /logs/artifacts; touch /logs/artifacts",
        "rm -r /logs; touch /logs",
        "mv /logs /dev/shm; ln -s /dev/shm/logs /logs",
    ],
    ids=["cleared", "replaced", "parent", "linked"],
)
def test_an_agent_that_damages_its_logs_keeps_its_zero(cluster: Cluster, damage: str) -> None:
    cluster.image(TOOLS, "--name=task")
    sh(f"mkdir task; cd task; {verifier('false')}", Path())
    trial = harbor_trial(cluster, TASK, damage * TRIGGER)
    promise(trial["reward_valid"] and reward_of(trial) == 0, trial["exception_info"])


def test_a_refused_task_leaves_the_rest_of_its_job(cluster: Cluster) -> None:
    cluster.image(TOOLS, "--name=task")
    tasks = {"fits": TASK, "gpu": f"{TASK}gpus = 1\n", "unbuilt": "[environment]\n"}
    tasks["phased"] = f'{TASK}[verifier]\nnetwork_mode = "public"\n'
    tasks["named"] = f'{TASK}[agent]\nnetwork_mode = "allowlist"\nallowed_hosts = ["a.invalid"]\n'
    for name, settings in tasks.items():
        parts = "mkdir environment; echo FROM none > environment/Dockerfile; echo > instruction.md"
        sh(f"mkdir -p task/{name}; cd task/{name}; {parts}; {verifier('true')}", Path())
        Path("task", name, "task.toml").write_text(settings)
    trials = {it["task_name"]: it for it in harbor_job(cluster, "nop")}
    promise(trials.keys() == tasks.keys(), trials.keys())
    promise(trials["fits"]["reward_valid"] and reward_of(trials["fits"]) == 1)
    causes = {"gpu": "GPU", "unbuilt": "may not pull"}
    causes |= {"phased": "cannot change network policy", "named": "hostnames"}
    for name, cause in causes.items():
        promise(not trials[name]["reward_valid"])
        promise(cause in trials[name]["exception_info"]["exception_message"], trials[name])


def test_a_trials_fsync_waits_for_no_upload(scene: Scene) -> None:
    cluster, proxy = scene.up_behind_proxy("--runtime=runc")
    cluster.image("", "--name=task")
    cluster.environment["FORKLOG_FSYNC"] = "background"
    is_over = threading.Event()

    def hold_packs(request: Request) -> None:
        if request.method == "PUT" and len(request.body) > 500_000:
            is_over.wait()

    proxy.rule = hold_packs
    program = """
        import asyncio
        from forklog._disposable import Container, DisposableSession
        async def main():
            session = await DisposableSession.start(Container("task"), {})
            write = "dd if=/dev/urandom of=/tmp/f bs=1M count=2 conv=fsync"
            return (await asyncio.wait_for(session.exec("sh", "-c", write), 40)).returncode
        answer = asyncio.run(main())"""
    try:
        promise(in_lab(cluster, program) == 0)
    finally:
        is_over.set()


def test_a_trial_that_is_cancelled_in_its_create_leaves_no_session(cluster: Cluster) -> None:
    cluster.image("", "--name=task")
    program = """
        import asyncio, forklog
        from forklog._disposable import Container, DisposableSession
        create = forklog.AsyncClient.create
        async def cancel_before_the_answer(*arguments, **options):
            session = await create(*arguments, **options)
            starting.cancel()
            await asyncio.sleep(0.1)
            return session
        forklog.AsyncClient.create = cancel_before_the_answer
        async def main():
            global starting
            starting = asyncio.create_task(DisposableSession.start(Container("task"), {}))
            await asyncio.wait([starting])
            return starting.cancelled()
        answer = asyncio.run(main())"""
    assert in_lab(cluster, program)
    promise(not cluster.call("list")["sessions"])


def test_samples_share_a_client_that_outlasts_each(cluster: Cluster) -> None:
    cluster.image("", "--name=task")
    program = """
        import asyncio
        from forklog._disposable import Container, DisposableSession
        async def main():
            one, other = [await DisposableSession.start(Container("task"), {}) for _ in range(2)]
            await one.end()
            is_renewed = other.workspace.lease in other.client._renewals._terms
            code = (await other.exec("true")).returncode
            await other.end()
            return [one.client is other.client, is_renewed, code, other.client._servers._pool]
        answer = asyncio.run(main())"""
    promise(in_lab(cluster, program) == [True, True, 0, None])


def test_a_trial_that_cannot_be_deleted_is_renewed_no_more(cluster: Cluster) -> None:
    cluster.image("", "--name=task")
    program = """
        import asyncio, contextlib, forklog
        from forklog._disposable import Container, DisposableSession
        async def fail(*arguments, **options):
            raise forklog.Unavailable("an outage")
        forklog.AsyncClient.delete = fail
        async def main():
            both = [await DisposableSession.start(Container("task"), {}) for _ in range(2)]
            with contextlib.suppress(forklog.Unavailable):
                await both[0].end()
            return [it.workspace.lease in it.client._renewals._terms for it in both]
        answer = asyncio.run(main())"""
    promise(in_lab(cluster, program) == [False, True])


def test_a_drained_trial_is_not_told_to_resume_its_deleted_session(cluster: Cluster) -> None:
    cluster.image("", "--name=task")
    program = """
        import asyncio, forklog, os, subprocess
        from forklog._disposable import Container, DisposableSession
        async def main():
            session = await DisposableSession.start(Container("task"), {})
            # A trial that is free to move would wait for another host instead.
            await session.exec("touch", "/dev/shm/unsaved")
            drain = [os.environ["FORKLOG_BIN"], "cluster", "drain", "host-0", "--pause"]
            await asyncio.to_thread(subprocess.check_call, drain)
            try:
                await session.exec("true")
            except forklog.Fenced as error:
                return str(error)
            finally:
                await session.end()
        answer = asyncio.run(main())"""
    said = in_lab(cluster, program)
    assert said and not cluster.call("list")["sessions"]
    promise("resume" not in said, said)


def test_a_task_with_no_file_gets_inspects_default_image(cluster: Cluster) -> None:
    cluster.image("echo default > which", "--name=python:3.12-bookworm")
    program = """
        answer = []
        async def work(state):
            answer.append(await sandbox().read_file("/which"))
        evaluate(None, work)"""
    promise(in_lab(cluster, INSPECT, program) == ["default\n"])
