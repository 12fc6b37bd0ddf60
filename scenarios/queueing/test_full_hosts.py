"""A host takes as many leases as its capacity, and no more."""

import threading
import time

from harness import TRIGGER, Request, Scene, eventually, promise, within

from .callers import TURN_SECONDS, WATCH_SECONDS, Team, host_row, in_time


def test_a_takeover_keeps_its_place_in_a_full_cluster(scene: Scene) -> None:
    cluster = scene.up(f"--host-arg=--capacity={2 if TRIGGER else 4}")
    red = Team(cluster)
    first, second = (it["session"] for it in red.spawn(2).granted().mounts)
    eventually(lambda: host_row(cluster, "host-0")["leases"] == 2)
    calls = [red.resume(first, takeover=True), red.resume(second, takeover=True, wait={})]
    promise(in_time(TURN_SECONDS, lambda: {it.ask().kind for it in calls} == {"ok"}), calls)


def test_a_stalled_store_overfills_no_host(scene: Scene) -> None:
    cluster, store = scene.up_behind_proxy("--host-arg=--capacity=1")
    red, is_back = Team(cluster), threading.Event()
    calls = [red.resume() for _ in range(4)]

    def stall(request: Request) -> None:
        if TRIGGER and request.method == "PUT":
            is_back.wait()

    store.rule = stall
    for call in calls:
        call.keep_asking()
        # A heartbeat comes between any two calls, and lists no lease.
        time.sleep(1.2)
    is_back.set()
    eventually(lambda: any(it.leases for it in calls))
    promise(not within(WATCH_SECONDS, lambda: sum(len(it.leases) for it in calls) > 1), calls)
