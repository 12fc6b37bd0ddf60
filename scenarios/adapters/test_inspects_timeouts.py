"""The program `timeout`, under which Inspect's commands run, changes none of their outcomes."""

import pytest

from harness import Cluster, promise
from harness.labs import INSPECT, in_lab, with_programs

PLACED = "mkdir -p usr/bin; cp -L bin/timeout usr/bin; touch work/script"
GNU = with_programs("timeout") + PLACED
# Like that of uutils, it takes GNU's flags and dies of SIGALRM.
OTHER = """mkdir -p usr/bin; cd usr/bin
printf '#!/bin/sh\\nshift 3; "$@"; exit' > timeout; chmod +x timeout; cd ../.."""


@pytest.mark.parametrize("script", [GNU, PLACED, OTHER], ids=["GNU", "busybox", "other"])
@pytest.mark.usefixtures("ahead_of_others")
def test_a_cancelled_command_ends_and_its_service_lives_on(cluster: Cluster, script: str) -> None:
    cluster.image(script, "--name=task")
    program = """
        import asyncio
        answer = []
        def sh(script):
            return sandbox().exec(["sh", "-c", script], timeout=999)
        async def work(state):
            serve = "sleep 999 > /dev/null 2>&1 & echo $! > service; echo $$ > own; wait"
            command = asyncio.create_task(sh(serve))
            await sh("until [ -s own ]; do sleep 0.1; done")
            command.cancel()
            await asyncio.wait([command])
            for name in "own", "service":
                answer.append((await sh(f"kill -0 $(cat {name})")).success)
        evaluate("task", work)"""
    promise((answer := in_lab(cluster, INSPECT, program)) == [False, True], answer)


def test_what_a_commands_own_timeout_cannot_run_is_its_outcome(cluster: Cluster) -> None:
    cluster.image(GNU, "--name=task")
    program = """
        answer = []
        async def work(state):
            for timeout in None, 999:
                words = ["/usr/bin/timeout", "999", "./script"]
                answer.append((await sandbox().exec(words, timeout=timeout)).returncode)
        evaluate("task", work)"""
    promise((answer := in_lab(cluster, INSPECT, program)) == [126, 126], answer)
