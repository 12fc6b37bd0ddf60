"""`forklog bench rollout` at its small scale. It fails by itself on a wrong answer."""

import json
import subprocess
import sys
from pathlib import Path

from rig import BINARY, REPOSITORY


def test_every_episode_is_right_with_nodes_lost_on_the_way(tmp_path: Path) -> None:
    subprocess.run([REPOSITORY / "scripts/rollout-tasks", tmp_path, "small"], check=True)
    cases = ["warm", "lone", "host-killed", "host-frozen", "server-lost"]
    command = [BINARY, "bench", "rollout", "--json", "--seed=7", f"--tasks={tmp_path}"]
    command += [f"--python={sys.executable}", f"--case={','.join(cases)}"]
    rollouts = json.loads(subprocess.check_output(command))["rollouts"]
    assert [it["case"] for it in rollouts] == ["cold", *cases]
    assert [it["forklog"]["episode"]["count"] for it in rollouts] == [16, 16, 1, 16, 16, 16]
    assert [it["heard"]["count"] > 0 for it in rollouts] == [False] * 3 + [True, True, False]
