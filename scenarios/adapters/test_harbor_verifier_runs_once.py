"""The adapter makes no reward. To break a trial never beats failing it, nor passes for a fault."""

from pathlib import Path

import pytest

from adapters.test_harbor_scores import agent
from adapters.test_harbor_zeroes import SEPARATE, TASK, TOOLS, rewards_of, to_train_on
from harness import Cluster, Scene, promise, sh
from harness.labs import harbor_job, harbor_trial, verifier


def write_steps(name: str, settings: str, solutions: tuple[str, str], script: str = "") -> None:
    """The first step passes and the second fails. `settings` and `script` are for the second."""
    for step, solution, check in zip(["one", "two"], solutions, ["true", "false"], strict=True):
        place = Path("task", name, "steps", step)
        (place / "solution").mkdir(parents=True)
        (place / "solution/solve.sh").write_text(f"#!/bin/bash\n{solution}\n:\n")
        sh(f"echo {step} > instruction.md; {verifier(check)}", place)
    sh(f"mkdir ../../environment; {script}", place)
    steps = '[[steps]]\nname = "one"\n[[steps]]\nname = "two"\n'
    Path("task", name, "task.toml").write_text(TASK + steps + settings)


@pytest.mark.usefixtures("ahead_of_others")
def test_no_second_run_passes_a_wrong_solution(cluster: Cluster) -> None:
    cluster.image(TOOLS, "--name=task")
    tasks = {
        "leftovers": ("", "touch /work/faulty", "rm /work/faulty && exit; :"),
        "resumed": (
            "[verifier]\ntimeout_sec = 8\n",
            "touch /work/slow",
            "rm /work/slow && sleep 999; :",
        ),
    }
    rewards = rewards_of(cluster, tasks)
    promise(rewards == dict.fromkeys(tasks), rewards)
    promise(to_train_on(cluster) == dict.fromkeys(tasks, 0))


def test_an_agent_gains_nothing_by_breaking_a_later_step(cluster: Cluster) -> None:
    cluster.image(TOOLS, "--name=task")
    write_steps("sound", "", ("", ""))
    write_steps("verifier", "", ("", "rm /bin/rm"))
    setup = "mkdir workdir; echo 'test ! -e /work/harm' > workdir/setup.sh"
    write_steps("setup", "", ("touch /work/harm", ""), setup)
    write_steps("user", '[steps.agent]\nuser = "ann"\n', ("sed -i /ann/d /etc/passwd", ""), setup)
    health = '[steps.healthcheck]\ncommand = "test ! -e /work/harm"\nretries = 1\n'
    write_steps("health", health, ("touch /work/harm", ""))
    harbor_job(cluster, "oracle")
    rewards = to_train_on(cluster)
    promise(rewards == {"sound": 0.5, "verifier": 0, "setup": 0, "user": 0, "health": 0}, rewards)


@pytest.mark.usefixtures("ahead_of_others")
def test_a_refused_verifier_is_recorded_over_the_agents_timeout(cluster: Cluster) -> None:
    cluster.image(TOOLS, "--name=task")
    cluster.image(TOOLS + verifier("false"), "--name=verifier")
    separate = SEPARATE.replace("[verifier", "[steps.verifier")
    write_steps("gpu", f"{separate}gpus = 1\n", ("", ""))
    write_steps(
        "services",
        separate,
        ("", ""),
        "echo 'services: {db: {image: a}}' > tests/docker-compose.yaml",
    )
    trials = harbor_job(cluster, agent('if "two" in instruction: raise TimeoutError'))
    errors = [it["exception_info"] and it["exception_info"]["exception_type"] for it in trials]
    promise(errors == ["SandboxBuildFailedError"] * 2, errors)
    promise(to_train_on(cluster) == {"gpu": None, "services": None})


@pytest.mark.parametrize("has_steps", [False, True])
@pytest.mark.usefixtures("ahead_of_others")
def test_a_hosts_death_after_the_agents_timeout_is_retried(scene: Scene, has_steps: bool) -> None:
    cluster = scene.up("--runtime=runc", hosts=2)
    cluster.image(TOOLS, "--name=task")
    place = "task/steps/one" if has_steps else "task"
    sh(f"mkdir -p {place}; cd {place}; echo > instruction.md; {verifier('true')}", Path())
    body = """
        if not os.path.exists("killed"):
            open("killed", "w").close()
            download = environment.download_dir
            async def download_after_a_death(**options):
                environment.download_dir = download
                forklog("cluster", "kill", environment.workspace.host)
                await download(**options)
            environment.download_dir = download_after_a_death
        raise TimeoutError"""
    settings = TASK + '[[steps]]\nname = "one"\n' * has_steps
    retries = "--max-retries=1", "--retry-include=RuntimeRequestError"
    trial = harbor_trial(cluster, settings, "", agent(body), *retries)
    promise(to_train_on(cluster) == {"task": 1}, trial["exception_info"])


def test_an_agent_that_ends_its_entrypoint_gets_the_lowest_reward(cluster: Cluster) -> None:
    service = "until [ -e /tmp/end ]; do usleep 100000; done; touch /tmp/ended"
    cluster.image(TOOLS, "--name=task", Entrypoint=["sh", "-c", f'"$@" & {service}', "sh"])
    solution = "touch /tmp/end; until [ -e /tmp/ended ]; do sleep 0.1; done; sleep 8"
    promise(rewards_of(cluster, {"ended": ("", solution, "true")}) == {"ended": None})
    promise(to_train_on(cluster) == {"ended": 0})


@pytest.mark.usefixtures("ahead_of_others")
def test_a_trial_ends_although_every_new_process_is_stopped(cluster: Cluster) -> None:
    cluster.image(f"{TOOLS}touch in-a-container", "--name=task")
    hurry = "import forklog._chores as it; it.TIME_LIMIT, it.LATER_TIME_LIMIT = 5, 0.3"
    Path("sitecustomize.py").write_text(hurry)
    loop = "[ -e /in-a-container ] && sleep 1 && while :; do kill -STOP -1; done"
    limits = "[agent]\ntimeout_sec = 5\n[verifier]\ntimeout_sec = 3\n"
    task = (
        f'{limits}[[steps]]\nname = "one"\n',
        f"({loop}) &> /dev/null & sleep 99",
        "sleep 1; false",
    )
    rewards_of(cluster, {"stopped": task})
    promise(to_train_on(cluster) == {"stopped": 0})
