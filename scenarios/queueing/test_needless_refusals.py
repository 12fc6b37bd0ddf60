"""The queue refuses no call that it could have served."""

from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import forklog
from harness import PATIENCE, TRIGGER, Scene, known_issue, promise, within

from .callers import LONG_WAIT, Team

WAIT = forklog.Wait(timeout=LONG_WAIT + 2 * PATIENCE)


def is_granted_after(call: Callable[[], object], make_room: Callable[[], object]) -> bool:
    """Room is made only once the queue has had all its time to rule."""
    with ThreadPoolExecutor() as pool:
        waiting = pool.submit(call)
        within((LONG_WAIT + PATIENCE) * TRIGGER, waiting.done)
        make_room()
        failure = waiting.exception()
    assert failure is None or isinstance(failure, forklog.Invalid), failure
    return failure is None


@known_issue(
    harm="other",
    text="A queued fork is refused as deadlocked after 30 s if it needs the place of a mounted"
    " grandparent, although that would have ended.",
)
def test_a_fork_may_wait_for_its_grandparents_place(scene: Scene) -> None:
    red = Team(scene.up("--host-arg=--capacity=4"))
    root = red.client.resume(red.create(), host="any", wait=True)
    (child,) = red.client.spawn(root.lease, 1, wait=True)
    promise(is_granted_after(lambda: red.client.spawn(child.lease, 3, wait=WAIT), root.pause))


@known_issue(
    harm="other",
    text="A queued call in a `with` block is refused as deadlocked after 30 s, although another"
    " thread would have paused that block's workspaces. `Wait(holds=[])` avoids it.",
)
def test_a_call_may_wait_for_a_batch_that_other_threads_pause(scene: Scene) -> None:
    red = Team(scene.up("--host-arg=--capacity=4"))
    root = red.client.resume(red.create(), host="any", wait=True)
    batch = red.client.spawn(root.lease, 3, wait=True)

    def next_batch() -> None:
        with batch:
            red.client.spawn(root.lease, 3, wait=WAIT)

    promise(is_granted_after(next_batch, batch.pause))


@known_issue(
    harm="crash or hang",
    text="Trials that keep within their `headroom` can deadlock if only some of them need a certain"
    " host. One is then refused, or all wait if a stranger's idle lease is there too.",
)
def test_trials_finish_although_only_one_needs_a_host(scene: Scene) -> None:
    cluster = scene.up("--host-arg=--capacity=4", hosts=2)
    red, blue = Team(cluster), Team(cluster, "blue")
    spawn, hosts = red.client.spawn, ["host-0"] * TRIGGER
    # These keep the first leases of the trial that may go anywhere on the other trial's host.
    strangers = blue.client.spawn(blue.create(), 4, hosts=["host-1"])
    free = red.client.resume(red.create(), host="any", wait=forklog.Wait(headroom=6))
    frees_forks = [spawn(free.lease, 1, wait=WAIT)]
    strangers.pause()
    bound = red.client.resume(red.create(), host="host-0", wait=forklog.Wait(headroom=2))
    bounds_forks = [spawn(bound.lease, 1, hosts=["host-0"], wait=WAIT)]
    frees_forks.append(spawn(free.lease, 3, wait=WAIT))

    def finish(
        root: forklog.Workspace, kept: list[forklog.Workspaces], count: int, hosts: list[str]
    ) -> None:
        with root, ExitStack() as stack:
            for forks in kept:
                stack.enter_context(forks)
            spawn(root.lease, count, hosts=hosts, wait=WAIT).pause()

    with ThreadPoolExecutor() as pool:
        trials = [
            pool.submit(finish, bound, bounds_forks, 1, hosts),
            pool.submit(finish, free, frees_forks, 2, []),
        ]
    failures = [it.exception() for it in trials]
    promise(not any(failures), failures)
