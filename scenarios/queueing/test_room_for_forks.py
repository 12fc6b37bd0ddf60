"""Trials that follow teams.md all come to an end, and shut nobody out.

A cluster of four places keeps one for running trials, and a smaller one keeps none.
"""

from harness import TRIGGER, Scene, promise

from .callers import TURN_SECONDS, WATCH_SECONDS, Team, in_time


def test_one_teams_headroom_holds_back_no_other_team(scene: Scene) -> None:
    cluster = scene.up("--host-arg=--capacity=8")
    red, blue = Team(cluster), Team(cluster, "blue")
    blue.resume().granted()
    red.resume(wait={"headroom": 8 if TRIGGER else 0}).ask_for(0.5).keep_asking()
    calls = [blue.resume(), blue.resume(wait={})]
    promise(in_time(TURN_SECONDS, lambda: {it.ask().kind for it in calls} == {"ok"}), calls)


def test_trials_of_several_leases_leave_room_for_a_verifier(scene: Scene) -> None:
    red = Team(scene.up("--host-arg=--capacity=4"))
    red.spawn(2, wait={}).granted()
    red.spawn(2 if TRIGGER else 1, wait={}).ask_for(2).keep_asking()
    verifier = red.resume(wait={"for_running_trial": True})
    promise(verifier.ask_in_time().kind == "ok", verifier)


def test_a_deadlock_of_forks_that_are_resumed_apart_is_broken(scene: Scene) -> None:
    cluster = scene.up("--host-arg=--capacity=2")
    red, forks = Team(cluster), []
    for parent in (red.create(), red.create()):
        red.resume(parent, wait={}).granted()
        (child,) = cluster.call("fork", parent)["children"]
        forks.append(red.resume(child, wait={}) if TRIGGER else red.spawn(1, parent, wait={}))
    # A deadlock must last for 30 s before the youngest fork fails.
    in_time(30 + TURN_SECONDS, lambda: "invalid" in [it.ask().kind for it in forks])
    promise(sorted(it.kind for it in forks) == ["invalid", "unavailable"], forks)


def test_a_waiting_start_leaves_the_kept_places_to_running_trials(scene: Scene) -> None:
    red = Team(scene.up("--host-arg=--capacity=4"))
    search = red.spawn(3, wait={}).granted()
    if TRIGGER:
        red.spawn(3, wait={}).in_queue().ask_for(0.5).keep_asking()
    verifier = red.spawn(1, search.mounts[0]["session"], wait={})
    promise(verifier.ask_in_time().kind == "ok", verifier)


def test_trials_that_fork_one_task_get_their_headroom(scene: Scene) -> None:
    red = Team(scene.up("--host-arg=--capacity=4"))
    task = red.create() if TRIGGER else None
    first, second, third = (red.spawn(1, task, wait={"headroom": 2}) for _ in range(3))
    first.granted()
    second.granted()
    promise(third.ask_for(3).queued, third)
    third.keep_asking()
    forks = red.spawn(2, first.mounts[0]["session"], wait={})
    promise(forks.ask_in_time().kind == "ok", forks)


def test_a_running_trial_can_build_its_verifiers_image(scene: Scene) -> None:
    cluster = scene.up("--runtime=runc", "--host-arg=--capacity=4")
    cluster.image("", "--name=busybox")
    cluster.call("fork", cluster.create(), f"-n{3 if TRIGGER else 2}", "--resume", "--wait")
    (context := scene.directory / "context").mkdir()
    (context / "Dockerfile").write_text("FROM busybox\nRUN true")
    with cluster.client() as client:
        client.build(context, name="built", on_event=lambda it: promise("no room" not in it.text))


def test_trials_that_need_one_host_leave_room_there_for_their_forks(scene: Scene) -> None:
    red = Team(scene.up("--host-arg=--capacity=4", hosts=2 if TRIGGER else 1))
    first, *_ = (red.resume(host="host-0", wait={}).granted() for _ in range(3))
    red.resume(host="host-0", wait={}).ask_for(WATCH_SECONDS)
    fork = red.spawn(1, first.mounts[0]["session"], hosts=["host-0"], wait={})
    promise(fork.ask_in_time().kind == "ok", fork)


def test_trials_keep_their_headroom_although_their_mounted_task_has_another(scene: Scene) -> None:
    red = Team(scene.up("--host-arg=--capacity=8"))
    (task,) = red.resume(wait={"headroom": 1 if TRIGGER else 0}).granted().mounts
    *fitting, last = (red.spawn(1, task["session"], wait={"headroom": 4}) for _ in range(4))
    for trial in fitting:
        trial.granted()
    promise(last.ask_for(3).queued, last)
