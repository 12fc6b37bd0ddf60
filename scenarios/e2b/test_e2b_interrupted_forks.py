"""A fork through E2B applies once, whatever it meets."""

import threading
from concurrent.futures import ThreadPoolExecutor

from e2b import Sandbox, SandboxException, ServiceBusyException
from harness import PATIENCE, TRIGGER, Scene, promise
from harness.fronts import Front, output


def test_a_fork_that_the_sdk_repeats_applies_once(front: Front) -> None:
    cluster, forks = front.cluster, []
    link = cluster.scene.link(cluster.url)
    other = front.another(*cluster.through(link.url), "--timeout=3")
    facade = cluster.scene.proxy(other.url)

    def hold_the_answer(data: bytes) -> None:
        if TRIGGER and b'"count":3' in data and len(forks) == 1:
            link.to_client.clear()

    def end_the_outage_at_a_repeat(request: object) -> None:
        forks.append(request)
        link.to_client.set()

    box = front.create()
    link.watch, facade.rule = hold_the_answer, end_the_outage_at_a_repeat
    try:
        Sandbox.fork(
            box.sandbox_id, count=3, timeout=600, **other.options | {"api_url": facade.url}
        )
    except ServiceBusyException:
        assert TRIGGER
    link.to_client.set()
    running = Sandbox.list(**front.options).next_items()
    promise(len(running) <= 4, len(running))


def test_a_snapshot_that_meets_a_move_succeeds(scene: Scene) -> None:
    """Each sandbox is in such a call for most of the time, and one failure is enough."""
    cluster = scene.up("--runtime=runc", "--e2b", "--profile=s3", hosts=2)
    front, is_over = Front.of(cluster), threading.Event()

    def take_snapshots(box: Sandbox) -> None:
        while not is_over.is_set():
            try:
                box.create_snapshot()
            except SandboxException as error:
                promise("Do not score it" in str(error), error)

    cluster.call("cluster", "drain", "host-1")
    with ThreadPoolExecutor(16) as pool:
        boxes = list(pool.map(lambda _: front.create(), range(16)))
        list(pool.map(lambda it: output(it, "true"), boxes))
        for old, new in [("host-0", "host-1"), ("host-1", "host-0")] * 2:
            is_over.clear()
            cluster.call("cluster", "drain", new, "--undo")
            takers = [pool.submit(take_snapshots, it) for it in boxes]
            try:
                if TRIGGER:
                    cluster.run("cluster", "drain", old, "--deadline=20s", "--wait")
            finally:
                is_over.set()
            for taker in takers:
                taker.result(PATIENCE)
