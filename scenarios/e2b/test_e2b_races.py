"""Owners race drains through two fronts, while others are killed, and check what they were told."""

import itertools
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from e2b import Sandbox, SandboxNotFoundException, SandboxState
from harness import PATIENCE, Scene
from harness.fronts import Front

OWNERS = 16
SHORT_SECONDS = 4


@pytest.mark.usefixtures("ahead_of_others")
def test_a_confirmed_pause_or_timeout_holds_through_drains(scene: Scene) -> None:
    cluster = scene.up("--runtime=runc", "--e2b", "--profile=s3", hosts=2)
    first = Front.of(cluster)
    fronts, is_over = [first, first.another()], threading.Event()

    def own(seed: int) -> int:
        choices, box, checks = random.Random(seed), None, 0
        for turn in itertools.count():
            if is_over.is_set():
                return checks
            one, other = choices.sample(fronts, 2)
            box = box or one.create()
            box.files.write("turn", str(turn))
            Sandbox.set_timeout(box.sandbox_id, SHORT_SECONDS, **one.options)
            end = time.time() + SHORT_SECONDS
            time.sleep(choices.uniform(0, 2))
            pauses = choices.random() < 0.7
            try:
                if pauses:
                    assert Sandbox.pause(box.sandbox_id, **other.options)
                else:
                    with ThreadPoolExecutor() as pool:
                        joining = pool.submit(one.connect, box, timeout=SHORT_SECONDS)
                        Sandbox.set_timeout(box.sandbox_id, 3600, **other.options)
                    joining.result()
            except SandboxNotFoundException:
                # On a busy machine the short timeout can pass first, which breaks no promise.
                box = None
                continue
            time.sleep(max(0, end + 1 - time.time()))
            state = Sandbox.get_info(box.sandbox_id, **one.options).state
            assert state == (SandboxState.PAUSED if pauses else SandboxState.RUNNING)
            box = one.connect(box, timeout=3600)
            assert box.files.read("turn") == str(turn)
            checks += 1
        raise AssertionError

    with ThreadPoolExecutor(OWNERS) as pool:
        owners = [pool.submit(own, it) for it in range(OWNERS)]
        try:
            for old, new in [("host-0", "host-1"), ("host-1", "host-0")] * 3:
                # It serves nobody, and dies among its moves.
                doomed = first.another()
                cluster.call("cluster", "drain", new, "--undo")
                cluster.call("cluster", "drain", old, "--deadline=600s")
                time.sleep(2.6)
                assert doomed.process
                doomed.process.kill()
                time.sleep(1)
        finally:
            is_over.set()
        assert sum(it.result(PATIENCE) for it in owners) >= OWNERS
