"""The images that the adapters build have git's index refreshed, unless that is switched off."""

from pathlib import Path

import pytest

from harness import Cluster, promise, sh
from harness.labs import harbor_trial, reward_of, verifier, with_programs

REPOSITORY = """git init -q repo; cd repo; for n in $(seq 20); do echo $n > f$n; done
touch -d '1 hour ago' f*; git add .; git -c user.name=t -c user.email=t@localhost commit -qm t"""


@pytest.mark.parametrize("setting", ["", "0"])
def test_no_entry_is_stale_in_a_built_task(cluster: Cluster, setting: str) -> None:
    cluster.image(with_programs("bash", "tar", "git"), "--name=task")
    check = verifier("git -C /app diff-files --quiet")
    sh(f"mkdir -p task/environment; cd task; {check}cd environment; {REPOSITORY}", Path())
    Path("task/environment/Dockerfile").write_text("FROM task\nCOPY repo /app\n")
    cluster.environment["FORKLOG_REFRESH_GIT_INDEX"] = setting
    trial = harbor_trial(cluster, '[environment]\nnetwork_mode = "no-network"', "")
    promise(reward_of(trial) == (setting != "0"), trial["exception_info"])
