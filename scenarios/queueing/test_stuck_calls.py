"""Calls that wait for room which they could have, or which will never come."""

from harness import TRIGGER, Scene, eventually, promise

from .callers import LONG_WAIT, TURN_SECONDS, Call, Team, host_row, in_time


def is_broken(forks: list[Call]) -> bool:
    """Whether one of the forks is refused, as it must be for the others to go on."""
    patience = LONG_WAIT + TURN_SECONDS
    return in_time(patience, lambda: "invalid" in [it.ask().kind for it in forks])


def test_a_deadlock_beside_a_dead_host_is_broken(scene: Scene) -> None:
    cluster = scene.up("--host-arg=--capacity=2", hosts=3)
    red = Team(cluster)
    trials = [red.resume(host="host-0", wait={}).listed().mounts[0] for _ in range(2)]
    cluster.call("cluster", "kill", "host-1")
    eventually(lambda: host_row(cluster, "host-1")["state"] == "down")
    hosts = ["host-0", "host-1"] if TRIGGER else ["host-0"]
    forks = [red.spawn(1, it["session"], hosts=hosts, wait={}).in_queue() for it in trials]
    promise(is_broken(forks), forks)


def test_a_deadlock_on_overlapping_hosts_is_broken(scene: Scene) -> None:
    red, both = Team(scene.up("--host-arg=--capacity=2", hosts=3)), ["host-0", "host-1"]
    trials = [red.resume(host=host, wait={}).listed().mounts[0] for host in both * 2]
    wanted = [[host] if TRIGGER else both for host in both] + [both, both]
    forks = [
        red.spawn(1, trial["session"], hosts=hosts, wait={}).in_queue()
        for trial, hosts in zip(trials, wanted, strict=True)
    ]
    promise(is_broken(forks), forks)


def test_a_deadlock_across_a_limit_and_a_host_is_broken(scene: Scene) -> None:
    red = Team(scene.up("--host-arg=--capacity=2", hosts=4), limit=4)
    wide, bound = (red.resume(host="host-0").listed().mounts[0]["session"] for _ in range(2))
    first = red.spawn(3, wide, wait={}).in_queue()
    count, hosts = (1, ["host-0"]) if TRIGGER else (3, [])
    forks = [first, red.spawn(count, bound, hosts=hosts, wait={}).in_queue()]
    promise(is_broken(forks), forks)


def test_a_spawn_that_cannot_fit_shuts_no_other_team_out(scene: Scene) -> None:
    cluster = scene.up("--host-arg=--capacity=8", hosts=2)
    red, blue = Team(cluster), Team(cluster, "blue")
    red.resume().listed()
    red.spawn(16 if TRIGGER else 15, wait={}).in_queue().ask_for(3).keep_asking()
    start = blue.resume(wait={})
    promise(start.ask_in_time(LONG_WAIT + TURN_SECONDS).kind == "ok", start)


def test_a_waiting_start_bars_no_kept_place(scene: Scene) -> None:
    cluster = scene.up("--host-arg=--capacity=8", hosts=2)
    red, blue = Team(cluster), Team(cluster, "blue")
    trials = [red.resume(host="host-0", wait={}).listed().mounts[0]["session"] for _ in range(6)]
    for trial in trials[:2]:
        red.spawn(4, trial, hosts=["host-1"], wait={}).listed()
    if TRIGGER:
        start = blue.resume(host="host-0", wait={}).in_queue()
        assert start.ask_for(3).queued, start
        start.keep_asking()
    fork = red.spawn(1, trials[2], wait={})
    promise(fork.ask_in_time().kind == "ok", fork)


def test_a_wide_trial_may_repeat_its_headroom(scene: Scene) -> None:
    red, wait = Team(scene.up("--host-arg=--capacity=16", hosts=2)), {"headroom": 17}
    trial = red.spawn(16, wait=wait).listed()
    verifier = red.spawn(1, trial.mounts[0]["session"], wait=wait if TRIGGER else {})
    promise(verifier.ask_in_time().kind == "ok", verifier)
