"""How pytest was started changes nothing for a scenario."""

import subprocess
import sys

from rig import PATIENCE, REPOSITORY

PYTEST = [sys.executable, "-m", "pytest", "-p", "no:cacheprovider"]


def run(*words: str) -> subprocess.CompletedProcess[str]:
    return subprocess.run(words, cwd=REPOSITORY, capture_output=True, text=True, timeout=PATIENCE)


def test_the_scenarios_share_no_run_with_other_tests() -> None:
    ran = run(*PYTEST, "--collect-only", __file__, "python/tests")
    assert ran.returncode == 4 and "apart from other tests" in ran.stderr, ran


def test_a_shell_can_trap_each_signal() -> None:
    script = 'for it in HUP INT QUIT; do trap "echo $it" $it; kill -$it $$; done'
    assert run("sh", "-c", script).stdout.split() == ["HUP", "INT", "QUIT"]


def test_a_run_in_the_background_leaves_its_commands_their_signals() -> None:
    test = f"{__file__}::{test_a_shell_can_trap_each_signal.__name__}"
    ran = run("env", "--ignore-signal=HUP,INT,QUIT", *PYTEST, test)
    assert ran.returncode == 0, ran
