"""A team's leases are counted rightly, whatever has just failed."""

import os
import signal
import time

from buckets import Bucket
from harness import TRIGGER, Scene, eventually, promise, within

from .callers import TURN_SECONDS, WATCH_SECONDS, Team, host_row, in_time, kill_unnoticed, leaders


def test_quota_counts_a_spawn_that_has_returned(scene: Scene) -> None:
    cluster = scene.up(servers=2)
    red = Team(cluster, limit=100)
    judged = 0
    # News takes 0.1 s to reach the other server, so nearly every round would do by itself.
    for count in range(1, 41 if TRIGGER else 3):
        red.url = cluster.address("server-1" if leaders(cluster) == ["server-0"] else "server-0")
        red.spawn(1).granted()
        time.sleep(0 if TRIGGER else 3)
        with cluster.client(red.url, token=red.token) as client:
            asked, used = time.monotonic(), client.quota("red").used
        # The last report stands for a server that takes 0.7 s to answer.
        promise(used >= count or time.monotonic() - asked > 0.7, used)
        judged += time.monotonic() - asked <= 0.7
    promise(judged, "no answer came in time")


def test_a_closed_shard_stops_no_team_on_the_others(scene: Scene) -> None:
    bucket = Bucket(scene)
    cluster = bucket.up("c", shards=2)
    red, blue = Team(cluster, limit=100), Team(cluster, "blue")
    limited, unlimited = (it.resume(it.create(shard=0)) for it in (red, blue))
    cluster.call("cluster", "kill", "server-0")
    if TRIGGER:
        bucket.delete("c/log/1/head")
    cluster.start("cluster", "restart", "server-0")
    unlimited.granted()
    promise(limited.ask_in_time().kind == "ok", limited)


def test_a_restarted_server_counts_the_leases_of_a_silent_host(scene: Scene) -> None:
    cluster = scene.up(servers=2, hosts=2, shards=2)
    red = Team(cluster, limit=2)
    for shard in (0, 1):
        red.resume(red.create(shard), "host-0").granted()
    eventually(lambda: red.client.quota("red").used == 2)
    with cluster.frozen("host-0"):
        eventually(lambda: host_row(cluster, "host-0")["state"] == "down")
        if TRIGGER:
            cluster.call("cluster", "restart", "server-1")
        eventually(lambda: set(leaders(cluster)) == {"server-0", "server-1"})
        promise(not within(15, lambda: red.client.quota("red").used < 2))


def test_a_host_that_returns_to_new_servers_takes_no_team_past_its_limit(scene: Scene) -> None:
    cluster = scene.up(hosts=2)
    red = Team(cluster, limit=1)
    old, new = red.resume(host="host-0").granted(), red.resume(host="host-1", wait={})
    with cluster.frozen("host-0"):
        if TRIGGER:
            cluster.call("cluster", "restart", "server-0")
        new.ask_for(15)
    live = [it for it in old.leases + new.leases if cluster.run("sync", it).code == 0]
    promise(len(live) <= 1, live)


def test_a_call_that_tried_a_dead_host_keeps_to_the_limit(scene: Scene) -> None:
    cluster = scene.up()
    red = Team(cluster, limit=2)
    red.pause(*red.resume().granted().leases)
    first, second = red.spawn(2, wait={}), red.spawn(2, wait={})
    eventually(lambda: red.client.quota("red").used == 0)
    if TRIGGER:
        kill_unnoticed(cluster, "host-0")
        assert first.ask_for(0.5).kind == "unavailable"
        cluster.call("cluster", "restart", "host-0")
    second.ask_for(20)
    promise(in_time(TURN_SECONDS, lambda: second.ask().leases + first.ask().leases))
    within(WATCH_SECONDS, lambda: len(second.ask().leases + first.ask().leases) > 2)
    leases = second.leases + first.leases
    promise(len(leases) == 2, leases)


def test_waiting_calls_keep_to_the_limit_in_a_failover(scene: Scene) -> None:
    cluster = scene.up(servers=2, hosts=2)
    red = Team(cluster, limit=3)
    red.spawn(2, hosts=["host-0"]).granted()
    calls = [red.resume(host="host-1", wait={"for_running_trial": True}) for _ in range(3)]
    (leader,) = leaders(cluster)
    red.url = cluster.address("server-1" if leader == "server-0" else "server-0")
    # No heartbeat may tell the new leader of the old leases before it has judged the calls.
    with cluster.frozen("host-0"):
        if TRIGGER:
            os.kill(cluster.pid(str(leader)), signal.SIGKILL)
        for call in calls:
            call.keep_asking()
        eventually(lambda: any(it.leases for it in calls))
        promise(not within(WATCH_SECONDS, lambda: sum(len(it.leases) for it in calls) > 1), calls)


def test_a_resume_straight_after_a_pause_keeps_to_the_limit(scene: Scene) -> None:
    cluster = scene.up()
    red = Team(cluster)
    # The place is freed 25 ms late, so nearly every round would do by itself.
    for _ in range(30 if TRIGGER else 2):
        session = red.create()
        cluster.call("quota", "red", "--leases=100")
        (lease,) = red.resume(session).granted().leases
        cluster.call("quota", "red", "--leases=0")
        red.pause(lease)
        if not TRIGGER:
            eventually(lambda: red.client.quota("red").used == 0)
        again = red.resume(session).ask()
        promise(again.kind != "ok", again)
