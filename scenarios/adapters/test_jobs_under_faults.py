"""Harbor and Inspect share a full cluster whose hosts, servers and store fail in turn.

`FAULT_ROUNDS` makes it that many times as long.
"""

import os
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pytest

from adapters.test_harbor_zeroes import SEPARATE, TOOLS, rewards_of
from harness import TRIGGER, Cluster, Scene, eventually, promise
from harness.labs import INSPECT, in_lab, verifier
from rig import REPOSITORY

ROUNDS = int(os.environ.get("FAULT_ROUNDS", "1"))
ATTEMPTS = 3 * ROUNDS
WORK = "for n in 1 2 3 4; do seq 9999 >> /work/log; sync /work/log; sleep 0.4; done"
RIGHT, WRONG = (f"{WORK}; echo {it} > /work/answer" for it in (42, 41))
CHECK = "grep -x 42 /work/answer"

# Each has its settings, its solution, and its undisturbed reward and exceptions.
HARBORS = {
    "right": ("", RIGHT, "1.0 []"),
    "separate": (f'artifacts = ["/work/answer"]\n{SEPARATE}', RIGHT, "1.0 []"),
    "wrong": ("", WRONG, "0.0 []"),
    "endless": ("[agent]\ntimeout_sec = 2\n", "sleep 999", "0.0 ['AgentTimeoutError']"),
    "destructive": ("", f"{WRONG}; rm -r /logs /bin/bash", "0.0 ['RuntimeError']"),
}
JUDGE_HARBORS = """
    from pathlib import Path
    answer = []
    for result in Path("jobs").glob("*/*/result.json"):
        trial = TrialResult.model_validate_json(result.read_text())
        errors = [it.exception_type for it in trial.recorded_exceptions()]
        if (reward := reward_to_train_on(trial)) is not None:
            answer.append([trial.task_name, f"{float(reward)} {errors}"])
        else:
            is_marked = errors == ["RuntimeRequestError"]
            answer.append([trial.task_name, "disturbed" if is_marked else str(errors)])"""

INSPECTS = {
    "right": (RIGHT, "1"),
    "wrong": (WRONG, "0"),
    "killing": (f"{WRONG}; kill -9 -1", "0"),
    "removing": (f"{WRONG}; rm -r /work/answer", "FileNotFoundError"),
    "swelling": (f"{WRONG}; truncate -s 2M /work/answer", "OutputLimitExceededError"),
}
EVALUATE = f"""
    import os, re
    from inspect_ai.scorer import Score, mean, scorer
    os.environ["INSPECT_SANDBOX_MAX_READ_FILE_SIZE"] = "1000000"

    async def work(state):
        await sandbox().exec(["sh", "-c", state.input], timeout=60)

    @scorer(metrics=[mean()])
    def tests():
        async def score(state, target):
            return Score(value=int(await sandbox().read_file("/work/answer") == "42\\n"))
        return score

    def result(sample):
        if sample.error is None:
            return str(sample.scores["tests"].value)
        kind = re.findall(r"(?m)^([\\w.]+): ", sample.error.traceback.replace("hint: ", ""))[-1]
        is_ours = kind.startswith("forklog.errors.") and not kind.endswith(("Invalid", "TimedOut"))
        is_scored = any(it.value == it.value for it in (sample.scores or {{}}).values())
        return "disturbed" if is_ours and not is_scored else kind.rpartition(".")[2]

    samples = [Sample(script, id=name) for name, (script, _) in {INSPECTS}.items()]
    options = {{"epochs": {ATTEMPTS}, "fail_on_error": False, "max_samples": 4}}
    log = evaluate("task", work, samples, tests(), **options)
    answer = [[it.id, result(it)] for it in log.samples]"""


def fail_in_turn(cluster: Cluster, number: int) -> None:
    one, other = number % 2, (number + 1) % 2
    for verbs, node in [
        (("kill", "restart"), f"host-{one}"),
        (("freeze", "thaw"), "store"),
        (("kill", "restart"), f"server-{one}"),
        (("freeze", "thaw"), f"host-{other}"),
        (("freeze", "thaw"), f"server-{other}"),
    ]:
        for verb in verbs:
            cluster.call("cluster", verb, node)
            time.sleep(3 + number % 4)


@pytest.mark.heavy
@pytest.mark.timeout(600 * ROUNDS)
def test_each_trial_has_its_own_result_or_is_recorded_as_disturbed(
    scene: Scene, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("harness.cluster.PATIENCE", 200 * ROUNDS)
    cluster = scene.up("--runtime=runc", "--host-arg=--capacity=4", servers=2, hosts=2, shards=2)
    cluster.image(TOOLS, "--name=task")
    cluster.image(TOOLS + verifier(CHECK), "--name=verifier")
    tasks = {name: (settings, solution, CHECK) for name, (settings, solution, _) in HARBORS.items()}
    with cluster.client() as client, ThreadPoolExecutor() as pool:
        job = pool.submit(rewards_of, cluster, tasks, f"--n-attempts={ATTEMPTS}", "-n7")
        evaluation = pool.submit(in_lab, cluster, INSPECT, EVALUATE)
        eventually(lambda: job.done() or client.overview().waiting.longest_seconds)
        for number in range(ROUNDS * TRIGGER):
            fail_in_turn(cluster, number)
        job.result()
        samples = evaluation.result()
        rule = (REPOSITORY / "python/examples/harbor_rewards.py").read_text()
        trials = in_lab(cluster, rule, JUDGE_HARBORS)
    for results, expected in (trials, HARBORS), (samples, INSPECTS):
        print(seen := Counter(map(tuple, results)))
        promise(len(results) == ATTEMPTS * len(expected), seen)
        promise(all(it in (expected[name][-1], "disturbed") for name, it in results), seen)
    kinds = {it == "disturbed" for _, it in trials + samples}
    assert kinds == {TRIGGER, False}, "the faults must reach some trials, and spare some"
