"""Who is in the queue, and whose turn comes next."""

import signal
import time

from harness import TRIGGER, Result, Scene, eventually, promise

from .callers import LONG_WAIT, TURN_SECONDS, WATCH_SECONDS, Team, host_row, in_time, overview


def test_a_plain_resume_passes_nobody_who_waits_for_its_host(scene: Scene) -> None:
    red = Team(scene.up("--host-arg=--capacity=3", hosts=2))
    leases = red.spawn(3, hosts=["host-0"]).listed().leases
    waiting = red.spawn(2, hosts=["host-0"], wait={}).in_queue().keep_asking()
    red.pause(leases[0])
    if TRIGGER:
        plain = red.resume(host="host-0").ask_for(WATCH_SECONDS)
        promise(plain.kind == "unavailable" or waiting.was_late, plain)
        for lease in plain.leases:
            red.pause(lease)
    red.pause(leases[1])
    eventually(lambda: waiting.leases)


def test_calls_for_one_host_are_let_in_oldest_first(scene: Scene) -> None:
    cluster = scene.up("--host-arg=--capacity=2", hosts=3 if TRIGGER else 1)
    red = Team(cluster)
    leases = red.spawn(2, hosts=["host-0"]).listed().leases
    older, younger = (red.resume(host="host-0", wait={}).in_queue() for _ in range(2))
    red.pause(leases[0])
    eventually(lambda: host_row(cluster, "host-0")["leases"] == 1)
    younger.ask_for(0.5)
    # The older caller is now slow to ask again, but well within the 5 s that it may take.
    older.ask()
    promise(younger.ask_for(2).queued or older.was_late, younger)
    for lease in younger.leases:
        red.pause(lease)
    older.granted()


def test_places_stay_kept_for_a_large_spawn_while_leases_are_ending(scene: Scene) -> None:
    cluster = scene.up("--host-arg=--capacity=3")
    red, blue = Team(cluster), Team(cluster, "blue")
    trial, brief = blue.spawn(2).granted(), blue.resume().granted()
    began = time.monotonic()
    large = red.spawn(3, wait={}).in_queue().keep_asking()
    blue.pause(*brief.leases)
    for plain in blue.resume(), blue.spawn(1, trial.mounts[0]["session"]):
        plain.ask_for(WATCH_SECONDS / 2)
        # Once it has waited for long, the trial's leases are lasting, and others may pass it.
        is_excused = large.was_late or time.monotonic() - began > LONG_WAIT
        promise(plain.kind == "unavailable" or is_excused, plain)


def test_a_bad_spawn_is_refused_before_it_is_queued(scene: Scene) -> None:
    cluster = scene.up("--host-arg=--capacity=3")
    session = cluster.create()
    if TRIGGER:
        cluster.call("fork", session, "-n3", "--resume")
    spawn = ("--json", f"--timeout={TURN_SECONDS}", "fork", "--resume", "--wait")
    mistakes = [session, "--env=A=" + "x" * 20_000], [session, "--workdir=app"], [f"{session}@99"]
    callers = [cluster.start(*spawn, *words) for words in mistakes]

    def have_ended() -> bool:
        promise(not TRIGGER or overview(cluster)["waiting"]["calls"] == 0)
        return all(it.poll() is not None for it in callers)

    eventually(have_ended)
    kinds = [Result.of(it).kind for it in callers]
    promise(kinds == ["invalid", "invalid", "not_found"], kinds)


def test_an_interrupted_command_leaves_the_queue(scene: Scene) -> None:
    cluster = scene.up("--host-arg=--capacity=1")
    cluster.resume()
    for number in (signal.SIGINT, signal.SIGTERM):
        flags = [] if TRIGGER else ["--timeout=3"]
        caller = cluster.start(*flags, "resume", cluster.create(), "--host=any", "--wait")
        eventually(lambda: overview(cluster)["waiting"]["calls"] == 1)
        if TRIGGER:
            caller.send_signal(number)
        assert Result.of(caller).code != 0
        promise(in_time(1, lambda: overview(cluster)["waiting"]["calls"] == 0))
