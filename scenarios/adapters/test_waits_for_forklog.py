"""Neither a sealed trial's `fsync` nor its wait for room is charged to a framework's limits."""

import json
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from adapters.test_harbor_scores import agent
from adapters.test_harbor_zeroes import SEPARATE, TASK, TOOLS, rewards_of
from harness import TRIGGER, Cluster, Request, Scene, eventually, promise, sh
from harness.labs import INSPECT, harbor_trial, in_lab, reward_of, verifier

pytestmark = pytest.mark.usefixtures("ahead_of_others")

SAVE = "dd if=/dev/urandom of=/tmp/f bs=200k count=1 conv=fsync 2> /dev/null"
# If each upload takes 0.7 s, these take over 28 s in an open session.
SAVES = f"for n in $(seq 40); do {SAVE}; done"
LIMIT = 20


def with_slow_uploads(scene: Scene, seconds: float) -> Cluster:
    cluster, proxy = scene.up_behind_proxy("--runtime=runc")
    cluster.image(TOOLS, "--name=task")

    def delay(request: Request) -> None:
        if request.method == "PUT" and len(request.body) > 150_000:
            time.sleep(seconds)

    proxy.rule = delay
    return cluster


def test_a_trials_fsync_is_a_save(scene: Scene) -> None:
    cluster = with_slow_uploads(scene, 1.5)
    program = f"""
        import forklog
        from forklog.mini_swe_agent import ForklogEnvironment
        environment = ForklogEnvironment(image="task", network="none")
        assert environment.execute({{"command": {SAVE!r}}})["returncode"] == 0
        saved = environment._session.workspace.session + "@saved"
        answer = [it.size for it in forklog.Client().ls(saved, "tmp")]"""
    promise(in_lab(cluster, program) == [200 << 10])


def test_harbors_limits_leave_out_the_waits_in_fsync(scene: Scene) -> None:
    cluster, done = with_slow_uploads(scene, 0.7), "touch /tmp/done"
    agents, verifiers = (f"[{it}]\ntimeout_sec = {LIMIT}\n" for it in ("agent", "verifier"))
    spin = f"(while :; do {SAVE}; done) & timeout {LIMIT + 8} sh -c 'while :; do :; done'"
    tasks = {
        "agent": (agents, f"{SAVES}; {done}", "test -e /tmp/done"),
        "verifier": (verifiers, "", SAVES),
        "busy": (verifiers, "", f"{spin}; true"),
    }
    rewards = rewards_of(cluster, tasks)
    promise(rewards == {"agent": 1, "verifier": 1, "busy": None}, rewards)


def test_an_open_trial_pays_for_each_fsync_and_says_so(scene: Scene) -> None:
    task = f"[agent]\ntimeout_sec = {LIMIT}\n", f"{SAVES}; touch /tmp/done", "test -e /tmp/done"
    rewards = rewards_of(with_slow_uploads(scene, 0.7), {"agent": task}, "--ek=fsync=wait")
    promise(rewards == {"agent": 0}, rewards)
    promise("for saves, as in fsync" in next(Path("jobs").glob("*/agent*/trial.log")).read_text())


def test_a_daemon_that_saves_buys_its_agent_no_time_to_think(scene: Scene) -> None:
    cluster = with_slow_uploads(scene, 0.7)
    sh(f"mkdir task; cd task; {verifier('true')}", Path())
    body = f"""
        await environment.exec("(while :; do {SAVE}; done) > /dev/null 2>&1 &")
        await asyncio.sleep(20)"""
    trial = harbor_trial(cluster, f"{TASK}[agent]\ntimeout_sec = 6\n", "", agent(body))
    promise((trial["exception_info"] or {}).get("exception_type") == "AgentTimeoutError", trial)


def test_inspects_limits_leave_out_the_waits_in_fsync(scene: Scene) -> None:
    cluster = with_slow_uploads(scene, 0.7)
    program = f"""
        answer = []
        async def work(state):
            answer.append((await sandbox().exec(["sh", "-c", {SAVES!r}])).success)
            await sandbox().exec(["sleep", "999"])
        log = evaluate("task", work, time_limit={LIMIT}, working_limit={LIMIT + 5})
        answer.append(log.samples[0].limit.type)"""
    promise((answer := in_lab(cluster, INSPECT, program)) == [True, "time"], answer)


def test_the_save_for_a_rewards_download_is_not_the_verifiers_time(cluster: Cluster) -> None:
    cluster.image(TOOLS, "--name=task")
    sh(f"mkdir task; cd task; {verifier('dd if=/dev/urandom of=/tmp/f bs=1M count=30')}", Path())
    narrowing = agent('forklog("cluster", "faults", "--mb-per-second=2")')
    trial = harbor_trial(cluster, f"{TASK}[verifier]\ntimeout_sec = 12\n", "", narrowing)
    promise(reward_of(trial) == 1, trial["exception_info"])


def test_the_download_of_a_file_needs_no_save(scene: Scene) -> None:
    cluster = scene.up("--runtime=runc")
    cluster.image(TOOLS, "--name=task")
    sh(f"mkdir task; cd task; {verifier('test -e /tmp/done')}", Path())
    body = """
        await environment.exec("seq 200000 > /tmp/f; chmod 750 /tmp/f; touch -d @77 /tmp/f")
        environment.workspace.sync = None
        try:
            await environment.download_file("/tmp/f", "copy")
        finally:
            del environment.workspace.sync
        await environment.exec("touch /tmp/done")"""
    trial = harbor_trial(cluster, TASK, "", agent(body))
    promise(reward_of(trial) == 1, trial["exception_info"])
    promise(sh("seq 200000 | cmp - copy; stat -c '%a %Y' copy", Path()) == b"750 77\n")


def test_trials_queue_for_longer_than_their_starts_may_take(scene: Scene) -> None:
    cluster = scene.up("--runtime=runc", "--host-arg=--capacity=2")
    cluster.image(TOOLS, "--name=task")
    cluster.image(TOOLS + verifier("true"), "--name=verifier")
    tasks = dict.fromkeys("abc", (SEPARATE, "", "true"))
    with cluster.client() as client, ThreadPoolExecutor() as pool:
        with client.spawn(cluster.create(), 2):
            # A start may then take 15 s.
            job = pool.submit(
                rewards_of, cluster, tasks, "--environment-build-timeout-multiplier=0.025"
            )
            eventually(lambda: job.done() or client.overview().waiting.longest_seconds > 16)
        promise(job.result() == dict.fromkeys(tasks, 1), job.result())


def test_the_download_of_a_directory_is_not_charged_for_a_save(cluster: Cluster) -> None:
    cluster.image(TOOLS, "--name=task")
    sh(f"mkdir task; cd task; {verifier('test -e /tmp/done')}", Path())
    body = f"""
        sync = environment.workspace.sync
        async def slow_sync():
            environment.workspace.sync = sync
            await asyncio.sleep({999 * TRIGGER})
            return await sync()
        environment.workspace.sync = slow_sync
        try:
            await environment.download_dir("/work", "copy")
        finally:
            environment.workspace.sync = sync
        await environment.exec("touch /tmp/done")"""
    trial = harbor_trial(cluster, f"{TASK}[agent]\ntimeout_sec = 5\n", "", agent(body))
    assert trial["agent_execution"], trial
    promise(reward_of(trial) == 1, trial["exception_info"])


def test_a_tasks_own_limit_is_not_charged_for_fsync(scene: Scene) -> None:
    cluster = with_slow_uploads(scene, 0.7 * TRIGGER)
    task = "", "", f"timeout 8 sh -c '{SAVES}'"
    promise(rewards_of(cluster, {"own": task}) == {"own": 1})


def test_harbors_limits_leave_out_the_stores_ordinary_latency(scene: Scene) -> None:
    cluster = scene.up("--runtime=runc", "--profile=s3")
    cluster.image(TOOLS, "--name=task")
    save = "dd if=/dev/urandom of=/tmp/f bs=1 count=1 conv=fsync 2> /dev/null"
    task = "[verifier]\ntimeout_sec = 10\n", "", f"for n in $(seq 600); do {save}; done"
    flags = [] if TRIGGER else ["--ek=fsync=background"]
    rewards = rewards_of(cluster, {"commits": task}, *flags)
    trial = json.loads(next(Path("jobs").glob("*/*/result.json")).read_text())
    assert trial["verifier"], trial
    promise(rewards == {"commits": 1}, trial["exception_info"])
