"""A front's own absence costs no sandbox its files."""

import time

import pytest

from e2b import Sandbox
from harness import Scene, eventually, within
from harness.fronts import Front, output, session_of


def exists(front: Front, box: Sandbox) -> bool:
    return front.cluster.run("show", session_of(box)).code == 0


@pytest.mark.usefixtures("ahead_of_others")
def test_an_owner_gets_its_turn_once_the_front_is_back(front: Front) -> None:
    box, witness = front.create(), front.create()
    box.files.write("work", "kept")
    front.cluster.call("cluster", "kill", "e2b")
    # Both timeouts have passed meanwhile, and only the witness's respite is short.
    for it, seconds in ((box, 3600), (witness, 8)):
        end = f'{{"at":{int(time.time() * 1000)},"seconds":{seconds}}}'
        front.cluster.call("label", session_of(it), f"e2b.end={end}")
    front.cluster.call("cluster", "restart", "e2b")
    eventually(lambda: not exists(front, witness))
    box.set_timeout(3600)
    assert box.files.read("work") == "kept"


@pytest.mark.usefixtures("ahead_of_others")
def test_a_long_standstill_buys_as_long_again(front: Front) -> None:
    box = front.create()
    box.set_timeout(8)
    with front.cluster.frozen("e2b"):
        time.sleep(20)
    # Without a respite it would be gone in half this time.
    time.sleep(5)
    box.set_timeout(3600)


def test_brief_standstills_keep_no_sandbox_for_ever(front: Front) -> None:
    box = front.create(timeout=10)

    def is_gone_after_another() -> bool:
        with front.cluster.frozen("e2b"):
            time.sleep(1.5)
        return within(6, lambda: not exists(front, box))

    eventually(is_gone_after_another)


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
