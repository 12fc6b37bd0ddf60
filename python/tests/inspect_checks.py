"""Inspect's own checks of a sandbox provider. `test_labs.py` runs these as the trainer."""

import contextlib

import inspect_ai
import pytest
from inspect_ai.dataset import Sample
from inspect_ai.model import ModelOutput
from inspect_ai.scorer import includes
from inspect_ai.solver import solver
from inspect_ai.util import sandbox
from inspect_ai.util._sandbox.self_check import *  # noqa: F403

from forklog import AsyncClient, Fenced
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


async def evaluate(config, work, metadata=None):
    """The one sample of an eval whose answer is what `work` returns, and should be `right`."""

    @solver
    def scripted():
        async def solve(state, generate):
            state.output = ModelOutput.from_content("script", await work())
            return state

        return solve

    sample = Sample("?", target="right", metadata=metadata)
    task = inspect_ai.Task(
        [sample], solver=scripted(), scorer=includes(), sandbox=("forklog", config)
    )
    (log,) = await inspect_ai.eval_async(task, model="none/none")
    return log


COMPOSE = """\ufeffversion: "3"
services:
  default:
    image: ${SAMPLE_METADATA_IMAGE}
    command: tail -f /dev/null
    init: true
    user: 0
    working_dir: /made/here
    env_file: more.env
    environment: {FROM: "${UNSET:-task}", NUMBER: 1, PRICE: $$5}
    network_mode: none
    cpus: 0.5
    deploy: {resources: {limits: {memory: 300M}}}
""".replace("\n", "\r\n")


async def test_a_compose_file_is_followed(tmp_path):
    (tmp_path / "compose.yaml").write_text(COMPOSE)
    (tmp_path / "more.env").write_text("\ufeffMORE=x\r\n\r\nNUMBER=2\r\n")

    async def work():
        await sandbox().write_file("own", "file ")
        script = "cat /made/here/own /tmp/started /tmp/up; echo $(id -u) $PWD $NUMBER $MORE $PRICE"
        done = await sandbox().exec(["sh", "-c", script])
        assert (done.stdout, done.stderr) == ("file task root\n0 /made/here 1 x $5\n", "")
        async with AsyncClient() as client:
            info = await client.show(sandbox().as_type(ForklogSandbox).workspace.session)
        assert (info.limits.cpus, info.limits.memory) == (0.5, 300 << 20)
        return "right"

    log = await evaluate(str(tmp_path / "compose.yaml"), work, {"image": "service"})
    assert (log.error, log.samples[0].scores["includes"].value) == (None, "C")


@pytest.mark.parametrize(
    ("service", "cause"),
    [
        ("image: empty", "cannot run"),
        ("image: foreign", "s390x"),
        ("image: crashing, command: sleep infinity", "exited with 1"),
        ("image: 'task:1', user: stranger", "cannot run"),
        ("image: 'task:1', platform: linux/s390x", "s390x"),
        ("image: 'task:1', privileged: true, volumes: [a]", "privileged, volumes"),
        ("image: 'task:1', tty: true, healthcheck: {test: exit 3, interval: 1s}", "not healthy"),
        ("build: .", "cannot build"),
        ("image: a}, other: {image: b", "one container"),
    ],
)
async def test_a_sample_that_cannot_have_its_sandbox_is_not_scored(tmp_path, service, cause):
    file = tmp_path / "compose.yaml"
    file.write_text(f"services: {{default: {{network_mode: none, {service}}}}}")
    log = await evaluate(str(file), None)
    assert cause in log.error.message
    assert not any(sample.scores for sample in log.samples or [])


async def test_an_internal_network_reaches_nothing_and_an_unknown_one_is_refused(tmp_path):
    async def work():
        async with AsyncClient() as client:
            info = await client.show(sandbox().as_type(ForklogSandbox).workspace.session)
        return "right" if info.limits.network == "none" else "wrong"

    file, start = tmp_path / "compose.yaml", "services: {default: {image: 'task:1', tty: true}}\n"
    file.write_text(start + "networks: {default: {internal: true}}")
    log = await evaluate(str(file), work)
    assert (log.error, log.samples[0].scores["includes"].value) == (None, "C")
    file.write_text(start + "networks: {default: {external: true}}")
    assert "default network its external" in (await evaluate(str(file), work)).error.message


async def test_a_sample_that_lost_its_lease_is_not_scored_though_its_solver_carries_on():
    async def work():
        async with AsyncClient() as client:
            session = sandbox().as_type(ForklogSandbox).workspace.session
            await client.resume(session, host="any", takeover=True)
        with contextlib.suppress(Fenced):
            await sandbox().exec(["true"])
        return "wrong"

    log = await evaluate("task:1", work)
    assert "Fenced" in log.error.traceback
    assert not any(sample.scores for sample in log.samples or [])
