"""`forklog bench rollout` at its small scale. It fails by itself on a wrong answer."""

import json
import subprocess
import sys
from pathlib import Path
from typing import Any

from rig import BINARY, REPOSITORY


def rollouts_of(tasks: Path, *flags: str) -> list[dict[str, Any]]:
    subprocess.run([REPOSITORY / "scripts/rollout-tasks", tasks, "small"], check=True)
    command = [BINARY, "bench", "rollout", "--json", "--seed=7", f"--tasks={tasks}"]
    command += [f"--python={sys.executable}", *flags]
    return list(json.loads(subprocess.check_output(command))["rollouts"])


def test_every_episode_is_right_with_nodes_lost_on_the_way(tmp_path: Path) -> None:
    cases = ["warm", "lone", "host-killed", "host-frozen", "server-lost"]
    rollouts = rollouts_of(tmp_path, "--sessions=open", f"--case={','.join(cases)}")
    assert [it["case"] for it in rollouts] == ["cold", *cases]
    assert [it["forklog"]["episode"]["count"] for it in rollouts] == [16, 16, 1, 16, 16, 16]
    assert [it["heard"]["count"] > 0 for it in rollouts] == [False] * 3 + [True, True, False]
