"""Harbor's mean counts a disturbed trial as 0, so a job that ends with one must say so."""

import re
import shlex
from pathlib import Path

import pytest

from adapters.test_harbor_scores import TASK, add_task, agent
from adapters.test_harbor_zeroes import to_train_on
from harness import Cluster, promise
from harness.labs import PYTHON, _run
from rig import REPOSITORY

WARNING = "WARNING: forklog disturbed 1 of this job's trials"
DISTURB_ONCE = """
        if not os.path.exists("disturbed"):
            open("disturbed", "w").close()
            forklog("pause", environment.workspace.lease)
        await environment.exec("true")"""


def harbor(cluster: Cluster, *words: str) -> str:
    return _run(cluster, PYTHON.with_name("harbor"), *words).ok().err


def run_job(cluster: Cluster, *more: str) -> str:
    add_task(cluster, "true")
    Path("task/task.toml").write_text(TASK)
    Path("task/instruction.md").write_text("Solve.")
    flags = "--path=task", "--env=forklog.harbor:ForklogEnvironment", "--quiet", "--yes"
    return harbor(cluster, "run", f"--agent={agent(DISTURB_ONCE)}", *flags, *more)


def test_a_job_names_its_disturbed_trials_and_the_command_that_repeats_them(
    cluster: Cluster,
) -> None:
    said = run_job(cluster)
    promise(WARNING in said and "task__" in said, said)
    (command,) = re.findall(r"^  harbor (job resume .*)$", said, re.MULTILINE)
    promise("WARNING" not in harbor(cluster, *shlex.split(command)))
    promise(to_train_on(cluster) == {"task": 1})


def test_a_trial_that_its_job_has_repeated_gives_no_warning(cluster: Cluster) -> None:
    said = run_job(cluster, "--max-retries=3", "--retry-include=RuntimeRequestError")
    promise("WARNING" not in said and Path("disturbed").exists(), said)
    promise(to_train_on(cluster) == {"task": 1})


@pytest.mark.parametrize(
    "page", ["README.md", "docs/adapters.md", "python/examples/tree_search.py"]
)
def test_each_example_repeats_disturbed_trials(page: str) -> None:
    text = (REPOSITORY / page).read_text().replace("\\\n", "")
    commands = re.findall(r"harbor run --path.*", text)
    assert commands
    promise(all(re.search(r"--max-retries \d+ --retry-include RuntimeR", it) for it in commands))
