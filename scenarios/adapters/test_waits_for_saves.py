"""A save that only `carry_on` asks for costs a trial none of its time, and no wait is endless."""

from pathlib import Path

import pytest

from adapters.test_harbor_scores import TASK, add_task, agent
from adapters.test_search_in_trials import HELPERS, SERVICE
from harness import Cluster, promise
from harness.labs import INSPECT, harbor_trial, in_lab, reward_of

# The answer to the next call that saves comes later than the whole of the trial's limit.
SLOW_SAVE = """
import asyncio
def slow_down(workspace):
    servers = workspace._client._servers
    ask = servers._ask
    async def late(url, name, body):
        answer = await ask(url, name, body)
        if name == "sync" or "position" in (answer.get("outcome") or {}):
            servers._ask = ask
            await asyncio.sleep(12)
        return answer
    servers._ask = late
"""


def test_harbors_limit_stands_during_a_save(cluster: Cluster) -> None:
    add_task(cluster, "test -e /tmp/done")
    cluster.environment["FORKLOG_CARRY_ON"] = "1"
    Path("slow.py").write_text(SLOW_SAVE)
    body = """
        __import__("slow").slow_down(environment.workspace)
        await environment.exec("touch /tmp/begun")
        await environment.exec("touch /tmp/done")"""
    trial = harbor_trial(cluster, f"{TASK}[agent]\ntimeout_sec = 10\n", "", agent(body))
    promise(reward_of(trial) == 1 and not trial["exception_info"], trial["exception_info"])


@pytest.mark.parametrize("limit", ["time_limit", "working_limit"])
def test_inspects_limits_stand_during_a_save(cluster: Cluster, limit: str) -> None:
    cluster.image("", "--name=task")
    cluster.environment["FORKLOG_CARRY_ON"] = "1"
    Path("compose.yaml").write_text(SERVICE)
    program = f"""
        async def work(state):
            slow_down(own().workspace)
            await sh(own(), "touch begun")
            await asyncio.sleep(2)
            answer.append(await sh(own(), "echo done"))
            await asyncio.sleep(999)
        (sample,) = evaluate("compose.yaml", work, {limit}=10).samples
        answer.append(sample.limit.type)"""
    answer = in_lab(cluster, INSPECT, HELPERS, SLOW_SAVE, program)
    promise(answer == ["done", limit.removesuffix("_limit")], answer)


def test_a_cancelled_command_that_no_signal_ends_disturbs_its_trial(cluster: Cluster) -> None:
    cluster.image("", "--name=task")
    Path("compose.yaml").write_text(SERVICE)
    program = """
        async def work(state):
            client = own()._session.client
            call, forklog._disposable.WRAPPER_WAIT, client._servers.timeout = client._call, 0, 5
            async def deaf(name, body, **options):
                return None if name == "exec/control" else await call(name, body, **options)
            client._call = deaf
            await asyncio.wait_for(sh(own(), "sleep 999"), 1)
        run(work)"""
    (error,) = in_lab(cluster, INSPECT, HELPERS, program)
    promise("does not end" in str(error), error)
