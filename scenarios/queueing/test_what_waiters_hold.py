"""What a trial, a waiting call or a failed one holds, and what it leaves to others."""

import os
import threading

from harness import PATIENCE, TRIGGER, Scene, eventually, promise, within

from .callers import TURN_SECONDS, WATCH_SECONDS, Team, kill_unnoticed, overview


def test_a_trial_that_goes_on_in_a_fork_still_counts(scene: Scene) -> None:
    red = Team(scene.up("--host-arg=--capacity=4"))
    first, *_ = (red.resume(wait={}).granted() for _ in range(3))
    red.spawn(1, first.mounts[0]["session"], wait={}).granted()
    red.pause(*first.leases)
    promise(red.resume(wait={}).ask_for(3).kind == "unavailable")


def test_a_failed_repeat_spares_a_lease_that_was_listed(scene: Scene) -> None:
    cluster = scene.up("--host-arg=--capacity=1", hosts=2)
    spawn, top = Team(cluster).spawn(2, wait={}), cluster.directory / "mounts/host-0"
    seen = []
    with cluster.frozen("host-1"):
        (first := threading.Thread(target=spawn.ask)).start()
        eventually(lambda: seen.extend(top.glob("l-*/files")) or seen)
        kill_unnoticed(cluster, "server-0")
        first.join()
        cluster.call("cluster", "restart", "server-0")
        lease = seen[0].parent.name
        was_live = cluster.run("sync", lease).code == 0
        spawn.ask_for(WATCH_SECONDS)
    # On a slow machine the first copy gives the lease back before its server dies.
    promise((lease in spawn.granted().leases) == was_live, spawn)


def test_children_that_were_given_back_keep_their_owner(scene: Scene) -> None:
    cluster = scene.up("--host-arg=--capacity=1", hosts=3)
    red = Team(cluster)
    red.pause(cluster.resume(parent := red.create(), "--owner=1000:1000", host="host-2").lease)
    kill_unnoticed(cluster, "host-1")
    spawn = red.spawn(2, parent, hosts=["host-0", "host-1"], wait={}).ask()
    cluster.resume(parent, "--owner=2000:2000", host="host-2")
    cluster.call("cluster", "restart", "host-1")
    promise([os.stat(it["path"]).st_uid for it in spawn.granted().mounts] == [1000, 1000])


def test_parents_on_a_dead_host_make_no_deadlock(scene: Scene) -> None:
    cluster = scene.up("--host-arg=--capacity=2", hosts=2)
    red = Team(cluster)
    parents = red.spawn(2, hosts=["host-0"]).listed().mounts
    forks = [red.client.fork(it["session"], 1).children[0] for it in parents]
    calls = [red.resume(it, "host-0", wait={}).in_queue().keep_asking() for it in forks]
    cluster.call("cluster", "kill", "host-0")
    promise(not within(55, lambda: any(it.kind != "unavailable" for it in calls)), calls)


def test_sessions_that_wait_for_their_drained_host_hold_no_other(scene: Scene) -> None:
    cluster = scene.up("--host-arg=--capacity=2", hosts=2)
    red, blue = Team(cluster), Team(cluster, "blue")
    mounts = red.spawn(2, hosts=["host-0"]).granted().mounts
    cluster.call("cluster", "drain", "host-0", "--pause")
    for mount in mounts:
        red.resume(mount["session"], "host-0", wait={}).in_queue().keep_asking()
    eventually(lambda: overview(cluster)["capacity"] == 2)
    promise(blue.resume().ask_for(30).kind == "ok")


def test_a_fork_that_cannot_fit_beside_its_parent_holds_no_host(scene: Scene) -> None:
    cluster = scene.up("--host-arg=--capacity=4", hosts=2)
    red, blue = Team(cluster), Team(cluster, "blue")
    (parent,) = red.resume(host="host-0").granted().mounts
    red.spawn(4, parent["session"], hosts=["host-0"], wait={}).in_queue().ask_for(0.5).keep_asking()
    promise(blue.resume(host="host-0").ask_in_time().kind == "ok")


def start_beside_a_large_one(scene: Scene, is_own_lease: bool) -> None:
    cluster = scene.up("--host-arg=--capacity=16")
    red, blue = Team(cluster), Team(cluster, "blue")
    (red if is_own_lease else blue).resume().granted()
    red.spawn(12, wait={}).ask_for(0.5).keep_asking()
    promise(blue.resume().ask_in_time().kind == "ok")


def test_a_start_that_waits_for_its_own_team_holds_back_no_other(scene: Scene) -> None:
    start_beside_a_large_one(scene, is_own_lease=True)


def test_a_start_that_waits_for_a_lasting_lease_shuts_no_cluster(scene: Scene) -> None:
    start_beside_a_large_one(scene, is_own_lease=not TRIGGER)


def test_a_new_server_refuses_a_spawn_that_can_never_fit(scene: Scene) -> None:
    cluster = scene.up("--host-arg=--capacity=4")
    spawn = Team(cluster).spawn(100, wait={})
    cluster.call("cluster", "restart", "server-0")
    promise(spawn.ask_in_time(4 + TURN_SECONDS).kind == "invalid", spawn)


def test_the_leases_of_a_restarted_host_take_no_places(scene: Scene) -> None:
    cluster = scene.up("--host-arg=--capacity=2")
    red = Team(cluster)
    (lease,) = red.resume().granted().leases
    if not TRIGGER:
        red.pause(lease)
    for action in ("kill", "restart"):
        for node in ("server-0", "host-0"):
            cluster.call("cluster", action, node)
    # A silent host's lease would count for ten minutes. `sim/sharing` has the exact times.
    promise(within(20 + PATIENCE, lambda: red.client.quota("red").used == 0))
    promise(overview(cluster)["used"] == 0)
