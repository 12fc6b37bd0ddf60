"""Whatever an agent does to its verifier, it has the lowest reward to train on."""

from pathlib import Path

import pytest

from harness import Cluster, Scene, promise, sh
from harness.labs import INSPECT, harbor_job, in_lab, reward_of, verifier, with_programs
from rig import REPOSITORY

TOOLS = with_programs("bash", "tar", "find")
TASK = '[environment]\ndocker_image = "task"\nnetwork_mode = "no-network"\n'
SEPARATE = """[verifier]\nenvironment_mode = "separate"
[verifier.environment]\ndocker_image = "verifier"\nnetwork_mode = "no-network"\n"""
# Most verifiers run the agent's program.
CHECK = "source /work/program; false"


def rewards_of(
    cluster: Cluster, tasks: dict[str, tuple[str, str, str]], *flags: str
) -> dict[str, float | None]:
    """Each task has its settings, its solution and its verifier's check."""
    for name, (settings, solution, check) in tasks.items():
        task = Path("task", name)
        parts = task / "steps/one" if "steps" in settings else task
        sh(f"mkdir -p {task}/environment {parts}/solution", Path())
        (task / "task.toml").write_text(settings + TASK)
        (parts / "solution/solve.sh").write_text(f"#!/bin/bash\n{solution}\n:\n")
        sh(f"chmod +x solution/*; echo Solve. > instruction.md; {verifier(check)}", parts)
    trials = harbor_job(cluster, "oracle", *flags)
    return {it["task_name"]: reward_of(it) if it["reward_valid"] else None for it in trials}


def to_train_on(cluster: Cluster) -> dict[str, float | None]:
    """What the manual's rule makes of each trial that has run."""
    program = """
        from pathlib import Path
        results = (it.read_text() for it in Path("jobs").glob("*/*/result.json"))
        trials = map(TrialResult.model_validate_json, results)
        answer = {it.task_name: reward_to_train_on(it) for it in trials}"""
    return in_lab(cluster, (REPOSITORY / "python/examples/harbor_rewards.py").read_text(), program)


def test_an_agent_that_breaks_its_verifier_keeps_its_zero(scene: Scene) -> None:
    cluster = scene.up("--runtime=runc", "--host-arg=--quota-mib=16")
    cluster.image(TOOLS, "--name=task")
    cluster.image(TOOLS + verifier(CHECK), "--name=verifier")
    as_ann = '[verifier]\nuser = "ann"\n'
    harms = {
        "blocked": ("", "mkdir /logs/verifier/reward.txt"),
        "closed": (as_ann, "chmod 0 /logs/verifier"),
        "no-user": (as_ann, "sed -i /ann/d /etc/passwd"),
        "no-shell": ("", "rm /bin/bash /bin/sh"),
        "no-tests": ("", "touch /tests"),
        "full": ("", "cat /dev/urandom > /work/big"),
        "unnamed": ("", "echo 'echo {} > /logs/verifier/reward.json' > /work/program"),
        "step": ('[[steps]]\nname = "one"\n', "echo exit > /work/program"),
        "separate": (f'artifacts = ["/work/program"]\n{SEPARATE}', "echo exit > /work/program"),
    }
    rewards = rewards_of(cluster, {name: (*harm, CHECK) for name, harm in harms.items()})
    promise(not any(rewards.values()), rewards)
    promise((rewards := to_train_on(cluster)) == dict.fromkeys(harms, 0), rewards)
    with cluster.client() as client:
        promise(not list(client.sessions()))


@pytest.mark.usefixtures("ahead_of_others")
def test_a_shell_that_never_ends_holds_no_trial_up(cluster: Cluster) -> None:
    cluster.image(TOOLS, "--name=task")
    hurry = "import forklog._chores as it; it.TIME_LIMIT = it.LATER_TIME_LIMIT = 0.3"
    Path("sitecustomize.py").write_text(hurry)
    harm = "rm /bin/sh; printf '#!/bin/bash\\nexec sleep 999' > /bin/sh; chmod +x /bin/sh"
    promise(rewards_of(cluster, {"hung": ("", harm, "false")}) == {"hung": 0})


def test_a_verifiers_own_failure_is_not_the_agents(cluster: Cluster) -> None:
    cluster.image(TOOLS, "--name=task")
    tasks = {
        "broken": ("", "", "exit"),
        "unknown-user": ('[verifier]\nuser = "bob"\n', "", "true"),
        "flaky": ("", "touch /tmp/unlucky", "rm /tmp/unlucky && exit; true"),
    }
    rewards = rewards_of(cluster, tasks)
    promise(rewards == dict.fromkeys(tasks), rewards)


def test_artifacts_that_each_fit_do_not_fill_the_disk_together(cluster: Cluster) -> None:
    cluster.image(TOOLS, "--name=task")
    sh("mkdir jobs; mount -t tmpfs -o size=150m jobs jobs", Path())
    paths = [f"/work/{number}" for number in range(4)]
    task = f"artifacts = {paths}\n", f"truncate -s 50M {' '.join(paths)}", "false"
    promise(rewards_of(cluster, {"large": task}) == {"large": 0})


def test_endless_output_fails_no_scorer_of_inspect(cluster: Cluster) -> None:
    cluster.image("", "--name=task")
    cluster.environment["INSPECT_SANDBOX_MAX_EXEC_OUTPUT_SIZE"] = "1000"
    program = """
        answer = None
        async def work(state):
            global answer
            done = await sandbox().exec(["sh", "-c", "head -c 9000 /dev/urandom; echo end; exit 3"])
            answer = [done.returncode, done.stdout[-4:]]
        evaluate("task", work)"""
    promise(in_lab(cluster, INSPECT, program) == [3, "end\n"])
