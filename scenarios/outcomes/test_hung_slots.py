"""A store that takes every write but the log's slots is stalled from the start of the wait."""

import threading
import time

from harness import TRIGGER, Request, Scene, promise


def test_a_hung_slot_is_a_stall_from_its_start(scene: Scene) -> None:
    cluster, proxy = scene.up_behind_proxy("--runtime=runc")
    mount, save = cluster.container(), "dd if=/dev/urandom of=data bs=1 count=1 conv=fsync"
    cluster.exec(mount, save).ok()
    first, ends = threading.Lock(), list[float]()

    def hold_slots(request: Request) -> None:
        # A request counts as failed after 5 s of silence, which is past the command's limit.
        if request.method == "PUT" and "/slots/" in request.path:
            with first:
                if not ends:
                    ends.append(time.monotonic() + 9 * TRIGGER)
            time.sleep(max(0, ends[0] - time.monotonic()))

    proxy.rule = hold_slots
    done = cluster.exec(mount, save, "--json", "--time-limit=3")
    promise(done.code == 0 and done.json.get("lease_outage_seconds", 0) >= 5 * TRIGGER, done)
