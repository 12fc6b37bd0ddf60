"""A sound store's latency is not charged to a framework's limits, and puts none off for ever."""

from datetime import datetime
from pathlib import Path
from types import SimpleNamespace

import pytest

from adapters.test_harbor_zeroes import TASK, TOOLS
from forklog._clock import Clock
from harness import TRIGGER, Cluster, Scene, promise, sh
from harness.labs import INSPECT, harbor_trial, in_lab, reward_of, verifier

pytestmark = pytest.mark.usefixtures("ahead_of_others")

SAVE = "echo >> /tmp/f; sync /tmp/f"
# Each takes at least 60 ms, and twice that behind another commit.
SAVES = f"for n in $(seq 200); do {SAVE}; done"
ENDLESS = f"while :; do {SAVE}; done"


def with_latency(scene: Scene) -> Cluster:
    cluster = scene.up("--runtime=runc")
    cluster.image(TOOLS, "--name=task")
    cluster.call("cluster", "faults", "--latency-ms=60")
    return cluster


def test_inspects_limits_leave_out_the_stores_ordinary_latency(scene: Scene) -> None:
    program = f"""
        answer = []
        async def work(state):
            answer.append((await sandbox().exec(["sh", "-c", {SAVES!r}], timeout=10)).success)
        log = evaluate("task", work, time_limit=10, working_limit=10)
        answer.append(log.samples[0].limit and log.samples[0].limit.type)"""
    promise((answer := in_lab(with_latency(scene), INSPECT, program)) == [True, None], answer)


def test_mini_swe_agents_limit_leaves_out_the_stores_ordinary_latency(scene: Scene) -> None:
    program = f"""
        from forklog.mini_swe_agent import ForklogEnvironment
        environment = ForklogEnvironment(image="task", network="none", timeout=10)
        answer = environment.execute({{"command": {SAVES!r}}})"""
    promise((answer := in_lab(with_latency(scene), program))["returncode"] == 0, answer)


def test_a_harbor_agent_that_saves_for_ever_keeps_its_zero(scene: Scene) -> None:
    sh(f"mkdir task; cd task; {verifier('false')}", Path())
    trial = harbor_trial(with_latency(scene), f"{TASK}[agent]\ntimeout_sec = 2\n", ENDLESS)
    began, ended = (
        datetime.fromisoformat(trial["agent_execution"][it]) for it in ("started_at", "finished_at")
    )
    promise((ended - began).total_seconds() < 30, ended - began)
    promise(trial["reward_valid"] and reward_of(trial) == 0, trial["exception_info"])


def test_each_of_inspects_limits_ends_an_endless_loop_of_saves(scene: Scene) -> None:
    program = f"""
        import contextlib, time
        from inspect_ai.util import LimitExceededError, time_limit, working_limit
        answer, limits = {{}}, {{"time": time_limit, "working": working_limit}}
        async def work(state):
            began, limit = time.monotonic(), limits.get(state.input)
            try:
                with (limit or contextlib.nullcontext)(2):
                    await sandbox().exec(["sh", "-c", {ENDLESS!r}], timeout=None if limit else 2)
            except (LimitExceededError, TimeoutError):
                answer[state.input] = time.monotonic() - began
        log = evaluate("task", work, [Sample(it) for it in (*limits, "command")])
        assert not any(it.error for it in log.samples)"""
    answer = in_lab(with_latency(scene), INSPECT, program)
    promise(len(answer) == 3 and max(answer.values()) < 30, answer)


@pytest.mark.parametrize("fsync", ["", "wait"], ids=["sealed", "open"])
def test_saves_in_the_background_buy_a_sleeper_no_time(scene: Scene, fsync: str) -> None:
    cluster, beside = with_latency(scene), ENDLESS if TRIGGER else ":"
    cluster.environment |= {"FORKLOG_FSYNC": fsync} if fsync else {}
    program = f"""
        from forklog.mini_swe_agent import ForklogEnvironment
        environment = ForklogEnvironment(image="task", network="none", timeout=6)
        answer = environment.execute({{"command": "({beside}) & sleep 10; kill $!"}})"""
    promise((answer := in_lab(cluster, program))["returncode"] == -1, answer)


def test_a_wait_for_room_puts_a_limit_off_and_nothing_else_does(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    now = 0
    monkeypatch.setattr("forklog._clock.time", SimpleNamespace(monotonic=lambda: now))
    clock = Clock()
    with clock.stopped(), clock.stopped():
        now += 500
    now += 30
    promise(clock.read() == 30)
