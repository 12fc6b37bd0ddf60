"""Inspect's own checks of a sandbox provider. `test_labs.py` runs these as the trainer."""

import inspect_ai
import pytest
from inspect_ai.dataset import Sample
from inspect_ai.model import ModelOutput
from inspect_ai.scorer import includes
from inspect_ai.solver import solver
from inspect_ai.util import sandbox
from inspect_ai.util._sandbox.self_check import *  # noqa: F403

from forklog.inspect_ai import ForklogSandbox

pytestmark = pytest.mark.anyio


@pytest.fixture(scope="module")
def anyio_backend():
    return "asyncio"


@pytest.fixture(scope="module")
async def sandbox_env():
    environments = await ForklogSandbox.sample_init("checks", "task:1", {})
    yield environments["default"]
    await ForklogSandbox.sample_cleanup("checks", "task:1", environments, False)


async def test_each_sample_of_an_eval_has_its_own_files():
    @solver
    def read_back():
        async def solve(state, generate):
            done = await sandbox().exec(["sh", "-c", "cat given >> answer; cat answer"])
            state.output = ModelOutput.from_content("script", repr(done.stdout))
            return state

        return solve

    samples = [Sample("?", target=repr(f"0\nn{n}"), files={"given": f"n{n}"}) for n in range(4)]
    task = inspect_ai.Task(
        samples, solver=read_back(), scorer=includes(), sandbox=("forklog", "task:1")
    )
    (log,) = await inspect_ai.eval_async(task, model="none/none")
    assert [sample.scores["includes"].value for sample in log.samples] == ["C"] * 4
