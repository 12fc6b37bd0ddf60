"""Trials that follow teams.md all come to an end, and shut nobody out.

A cluster of four places keeps one for running trials, and a smaller one keeps none.
"""

from harness import TRIGGER, Scene, known_issue, promise, within

from .callers import TURN_SECONDS, Team


@known_issue(
    harm="crash or hang",
    text="One waiting call with a large `headroom` keeps every other team from starting trials,"
    " even in a cluster that is nearly empty.",
)
def test_one_teams_headroom_holds_back_no_other_team(scene: Scene) -> None:
    cluster = scene.up("--host-arg=--capacity=8")
    red, blue = Team(cluster), Team(cluster, "blue")
    blue.resume().granted()
    red.resume(wait={"headroom": 8 if TRIGGER else 0}).ask_for(0.5).keep_asking()
    calls = [blue.resume(), blue.resume(wait={})]
    promise(within(TURN_SECONDS, lambda: {it.ask().kind for it in calls} == {"ok"}), calls)


@known_issue(
    harm="crash or hang",
    text="Trials that start with several leases each can take the places that are kept for running"
    " trials, and then wait for their verifiers for ever.",
)
def test_trials_of_several_leases_leave_room_for_a_verifier(scene: Scene) -> None:
    red = Team(scene.up("--host-arg=--capacity=4"))
    red.spawn(2, wait={}).granted()
    red.spawn(2 if TRIGGER else 1, wait={}).ask_for(2).keep_asking()
    verifier = red.resume(wait={"for_running_trial": True})
    promise(verifier.ask_for(TURN_SECONDS).kind == "ok", verifier)


@known_issue(
    harm="crash or hang",
    text="Trials that fill the cluster, and then each `fork` and `resume --wait` the child, wait"
    " for ever. Only `fork --resume --wait` is found to be a deadlock.",
)
def test_a_deadlock_of_forks_that_are_resumed_apart_is_broken(scene: Scene) -> None:
    cluster = scene.up("--host-arg=--capacity=2")
    red, forks = Team(cluster), []
    for parent in (red.create(), red.create()):
        red.resume(parent, wait={}).granted()
        (child,) = cluster.call("fork", parent)["children"]
        forks.append(red.resume(child, wait={}) if TRIGGER else red.spawn(1, parent, wait={}))
    # A deadlock must last for 30 s before the youngest fork fails.
    within(30 + TURN_SECONDS, lambda: "invalid" in [it.ask().kind for it in forks])
    promise(sorted(it.kind for it in forks) == ["invalid", "unavailable"], forks)


@known_issue(
    harm="other",
    text="A waiting spawn that cannot fit until a running trial ends keeps that trial's forks from"
    " the free places for 30 s.",
)
def test_a_waiting_start_leaves_the_kept_places_to_running_trials(scene: Scene) -> None:
    red = Team(scene.up("--host-arg=--capacity=4"))
    search = red.spawn(3, wait={}).granted()
    if TRIGGER:
        red.spawn(3, wait={}).in_queue().ask_for(0.5).keep_asking()
    verifier = red.spawn(1, search.mounts[0]["session"], wait={})
    promise(verifier.ask_for(TURN_SECONDS).kind == "ok", verifier)


@known_issue(
    harm="other",
    text="Trials that start as forks of one prepared session count as one trial, so their"
    " `headroom` is ignored.",
)
def test_trials_that_fork_one_task_get_their_headroom(scene: Scene) -> None:
    red = Team(scene.up("--host-arg=--capacity=4"))
    task = red.create() if TRIGGER else None
    first, second, third = (red.spawn(1, task, wait={"headroom": 2}) for _ in range(3))
    first.granted()
    second.granted()
    promise(third.ask_for(3).queued, third)
    third.keep_asking()
    forks = red.spawn(2, first.mounts[0]["session"], wait={})
    promise(forks.ask_for(TURN_SECONDS).kind == "ok", forks)
