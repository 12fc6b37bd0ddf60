"""Trials that wait for each other's places in ways that the queue does not take for a deadlock."""

from harness import TRIGGER, Scene, eventually, known_issue, promise

from .callers import TURN_SECONDS, Team, host_row, in_time
from .test_stuck_calls import DEADLOCK_SECONDS, is_broken


@known_issue(
    harm="crash or hang",
    text="In a full cluster, trials that take their `headroom` one fork at a time can split the"
    " kept places between them. All then wait for ever, and none is refused.",
)
def test_trials_that_fork_twice_end_or_are_refused(scene: Scene) -> None:
    red, size = Team(scene.up("--host-arg=--capacity=8")), 1 if TRIGGER else 2
    roots = [red.resume(wait={"headroom": 2}).listed().mounts[0]["session"] for _ in range(6)]
    trials = [[red.spawn(size, root, wait={})] for root in roots]

    def has_one_ended() -> bool:
        for forks in trials:
            last = forks[-1].ask()
            if last.kind == "invalid" or sum(len(it.leases) for it in forks) == 2:
                return True
            if last.mounts:
                forks.append(red.spawn(1, last.mounts[0]["session"], wait={}))
        return False

    promise(in_time(DEADLOCK_SECONDS + TURN_SECONDS, has_one_ended), trials)


@known_issue(
    harm="crash or hang",
    text="If lost hosts leave no room for the verifiers that trials queue with"
    " `for_running_trial`, as Harbor's adapter does, all wait for ever, and none is refused.",
)
def test_a_deadlock_of_verifiers_is_broken(scene: Scene) -> None:
    cluster = scene.up("--host-arg=--capacity=2", hosts=3)
    red = Team(cluster)
    trials = [red.resume(host="host-0", wait={}).listed().mounts[0] for _ in range(2)]
    for host in "host-1", "host-2":
        cluster.call("cluster", "kill", host)
    eventually(lambda: {host_row(cluster, f"host-{n}")["state"] for n in (1, 2)} == {"down"})
    if TRIGGER:
        calls = [red.resume(wait={"for_running_trial": True}) for _ in trials]
    else:
        calls = [red.spawn(1, it["session"], wait={}) for it in trials]
    promise(is_broken([it.in_queue() for it in calls]), calls)
