"""An `fsync` that has nothing to save does not wait for the store."""

import os
import threading
from concurrent.futures import ThreadPoolExecutor, wait

from harness import PATIENCE, TRIGGER, Request, Scene, known_issue, promise


@known_issue(harm="other", text="An `fsync` with nothing to save still costs a trip to the store.")
def test_an_empty_fsync_needs_no_answer_from_the_store(scene: Scene) -> None:
    cluster, proxy = scene.up_behind_proxy()
    mount, may_answer = cluster.resume(), threading.Event()

    def hold(_: Request) -> None:
        may_answer.wait(PATIENCE * TRIGGER)

    with (mount.path / "new").open("w") as file, ThreadPoolExecutor() as pool:
        os.fsync(file)
        proxy.rule = hold
        has_returned = wait([pool.submit(os.fsync, file)], 5).done
        may_answer.set()
    promise(has_returned)
