"""A container that is killed from outside is not scored, whatever its commands had done before."""

import os
import signal

import pytest

from harness import TRIGGER, Result, Scene, eventually, promise
from harness.processes import Marked, line_to_shim

EXCESSES = {
    "memory": "dd if=/dev/zero of=/dev/null bs=1G count=1",
    "processes": "sh -c 'while :; do sleep 2 & done'; sleep 3",
}


@pytest.mark.parametrize("excess", EXCESSES)
def test_a_command_that_met_a_limit_is_not_blamed_for_a_later_kill(
    scene: Scene, excess: str
) -> None:
    cluster = scene.up("--runtime=runc", "--host-arg=--container-processes=64")
    mount = cluster.container("", "--memory=64m")
    first = EXCESSES[excess] if TRIGGER else ":"
    command = Marked(f"{first}; : > /survived; while :; do sleep 1; done")
    caller = cluster.start("--json", "exec", mount.lease, *command.words)
    eventually((mount.path / "survived").exists)
    os.kill(line_to_shim(min(command.pids()))[-2], signal.SIGKILL)
    done = Result.of(caller)
    promise(done.kind == "interrupted", done)
