"""A leader whose store is slow, and sound, is not silent."""

import time

from harness import TRIGGER, Request, Scene, promise


def test_slow_commits_are_no_stall(scene: Scene) -> None:
    cluster, proxy = scene.up_behind_proxy("--runtime=runc")
    mount, save = cluster.container(), "dd if=/dev/urandom of=data bs=1 count=1 conv=fsync"
    cluster.exec(mount, save).ok()

    def delay_slots(request: Request) -> None:
        # After 5 s of silence a request would count as failed.
        if request.method == "PUT" and "/slots/" in request.path:
            time.sleep(3 * TRIGGER)

    proxy.rule = delay_slots
    done = cluster.exec(mount, save, "--json", "--time-limit=60").ok()
    # The adapters give no score from 2 s on.
    promise(done.json.get("lease_outage_seconds", 0) < 2, done)
