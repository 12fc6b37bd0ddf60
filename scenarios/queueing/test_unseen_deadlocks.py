"""Trials that wait for each other's places although no call's parent is in the way."""

from harness import TRIGGER, Scene, eventually, promise

from .callers import LONG_WAIT, TURN_SECONDS, Team, host_row, in_time
from .test_stuck_calls import is_broken


def test_trials_that_take_their_headroom_bit_by_bit_all_end(scene: Scene) -> None:
    red, size = Team(scene.up("--host-arg=--capacity=8")), 1 if TRIGGER else 2
    roots = [red.resume(wait={"headroom": 2}).listed().mounts[0] for _ in range(6)]
    trials = {it["lease"]: [red.spawn(size, it["session"], wait={})] for it in roots}

    def have_all_ended() -> bool:
        for root, forks in list(trials.items()):
            last, leases = forks[-1].ask(), [lease for it in forks for lease in it.leases]
            promise(last.kind != "invalid", last)
            if len(leases) == 2:
                del trials[root]
                for lease in *leases, root:
                    red.pause(lease)
            elif last.mounts:
                forks.append(red.spawn(1, last.mounts[0]["session"], wait={}))
        return not trials

    promise(in_time(LONG_WAIT + TURN_SECONDS, have_all_ended), trials)


def test_a_deadlock_of_verifiers_is_broken(scene: Scene) -> None:
    cluster = scene.up("--host-arg=--capacity=2", hosts=3)
    red = Team(cluster)
    trials = [red.resume(host="host-0", wait={}).listed().mounts[0] for _ in range(2)]
    for host in "host-1", "host-2":
        cluster.call("cluster", "kill", host)
    eventually(lambda: {host_row(cluster, f"host-{n}")["state"] for n in (1, 2)} == {"down"})
    if TRIGGER:
        waits = [{"for_running_trial": True, "holds": [it["lease"]]} for it in trials]
        calls = [red.resume(wait=it) for it in waits]
    else:
        calls = [red.spawn(1, it["session"], wait={}) for it in trials]
    promise(is_broken([it.in_queue() for it in calls]), calls)
