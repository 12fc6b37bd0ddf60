"""A front's own absence costs no sandbox its files."""

import os
import signal
import time

import pytest

from e2b import Sandbox
from harness import Scene, eventually
from harness.fronts import Front, output, session_of


def exists(front: Front, box: Sandbox) -> bool:
    return front.cluster.run("show", session_of(box)).code == 0


@pytest.mark.usefixtures("ahead_of_others")
@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP])
def test_an_owner_gets_its_turn_once_the_front_is_back(front: Front, fault: int) -> None:
    box, witness = front.create(), front.create()
    box.files.write("work", "kept")
    process = front.cluster.pid("e2b")
    os.kill(process, fault)
    # Both timeouts have passed meanwhile, and only the witness's respite is short.
    for it, seconds in ((box, 3600), (witness, 8)):
        end = f'{{"at":{int(time.time() * 1000)},"seconds":{seconds}}}'
        front.cluster.call("label", session_of(it), f"e2b.end={end}")
    if fault == signal.SIGKILL:
        front.cluster.call("cluster", "restart", "e2b")
    else:
        # A shorter pause is no standstill.
        time.sleep(2)
        os.kill(process, signal.SIGCONT)
    eventually(lambda: not exists(front, witness))
    box.set_timeout(3600)
    assert box.files.read("work") == "kept"


def test_a_drain_loses_no_sandbox_whose_outcome_a_killed_front_left_unread(scene: Scene) -> None:
    front = Front.of(scene.up("--runtime=runc", "--e2b", hosts=2))
    other, box = front.another(), front.create()
    script = "until [ -e go ]; do sleep 0.1; done; echo kept > work"
    other.connect(box).commands.run(script, background=True, timeout=0)
    assert other.process
    other.process.kill()
    other.process.wait()
    output(box, "touch go")
    eventually(lambda: not box.commands.list())
    host = front.host(box)
    front.cluster.call("cluster", "drain", host, "--pause")
    assert output(box, "cat work") == "kept\n"
    assert front.host(box) != host
