"""A sound store's latency is not charged to a framework's limits, and puts none off for ever."""

from datetime import datetime
from pathlib import Path
from types import SimpleNamespace

import pytest

from adapters.test_harbor_zeroes import TASK, TOOLS
from forklog._clock import Clock
from harness import TRIGGER, Cluster, Scene, known_issue, promise, sh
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


def test_latency_puts_a_limit_off_by_nine_times_its_length_at_most() -> None:
    clock = Clock()
    with clock.stopped():
        left_of = clock.start_timer()
        clock.latency += 50
        promise([round(left_of(it)) for it in (2, 10)] == [20, 60])


def test_a_slow_store_uses_up_the_same_grace_and_a_queue_does_not(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    now = 0
    monkeypatch.setattr("forklog._clock.time", SimpleNamespace(monotonic=lambda: now))
    clock = Clock()
    left_of = clock.start_timer()
    with clock.stopped():
        now += 500
    now += 30
    clock.excuse(10, 20)
    promise([left_of(it) for it in (1, 3, 10)] == [-19, 0, 10])


def test_a_store_that_takes_longer_than_the_price_extends_no_grace(scene: Scene) -> None:
    cluster = with_latency(scene)
    cluster.call("cluster", "faults", "--latency-ms=150")
    with cluster.client() as client, pytest.raises(TimeoutError) as end:
        client.resume(client.create("task")).exec("sh", "-c", ENDLESS, time_limit=1, grace=20)
    promise(end.value.waited_seconds - end.value.outage_seconds < 20.01, end.value.waited_seconds)


@known_issue(
    harm="wrong answer",
    text="Under the adapters, a command that only sleeps or waits for its model gets up to ten"
    " times its limit on a healthy store, if a program beside it keeps saving.",
    is_race=True,
)
def test_saves_in_the_background_buy_a_sleeper_no_time(scene: Scene) -> None:
    """On a starved machine the loop counts as busy, and so buys nothing."""
    beside = ENDLESS if TRIGGER else ":"
    program = f"""
        from forklog.mini_swe_agent import ForklogEnvironment
        environment = ForklogEnvironment(image="task", network="none", timeout=6)
        answer = environment.execute({{"command": "({beside}) & sleep 10; kill $!"}})"""
    promise((answer := in_lab(with_latency(scene), program))["returncode"] == -1, answer)


def test_grace_buys_no_time_for_a_computation_beside_saves(scene: Scene) -> None:
    with with_latency(scene).client() as client:
        workspace = client.resume(client.create("task"))
        try:
            workspace.exec("sh", "-c", f"({ENDLESS}) & while :; do :; done", time_limit=5, grace=99)
        except TimeoutError as end:
            promise(end.waited_seconds - end.outage_seconds < 2, end.waited_seconds)
        else:
            promise(False, "it was not timed out")
