"""One trial's forks must not upset what the queue does for the others."""

from harness import TRIGGER, Scene, promise, within

from .callers import WATCH_SECONDS, Call, Team


def test_a_trial_that_goes_on_in_a_fork_still_counts_on_its_host(scene: Scene) -> None:
    red = Team(scene.up("--host-arg=--capacity=4", hosts=2))
    task = red.create()

    def spawn(host: str, parent: Call | None = None) -> Call:
        return red.spawn(1, parent.mounts[0]["session"] if parent else task, hosts=[host], wait={})

    other = spawn("host-1").granted()
    first, *_ = (spawn("host-0").granted() for _ in range(3))
    if TRIGGER:
        spawn("host-1", other).granted()
    spawn("host-0", first).granted()
    red.pause(*first.leases)
    promise(spawn("host-0").ask_in_time(WATCH_SECONDS).kind == "unavailable")


def test_small_forks_keep_no_deadlock_alive(scene: Scene) -> None:
    cluster = scene.up("--host-arg=--capacity=6", servers=3)
    red, blue = Team(cluster), Team(cluster, "blue")
    parents, (own,) = red.spawn(3).granted().mounts, blue.resume().granted().mounts
    forks = [red.spawn(4, it["session"], wait={}).in_queue().keep_asking() for it in parents]

    def is_broken() -> bool:
        if TRIGGER:
            blue.pause(*blue.spawn(1, own["session"], wait={}).granted().leases)
        return within(3, lambda: any(it.kind == "invalid" for it in forks))

    promise(within(45, is_broken), forks)
