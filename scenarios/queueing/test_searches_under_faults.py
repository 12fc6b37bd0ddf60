"""Three teams search as teams.md says, in a cluster that is too small, while nodes fail."""

import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from harness import PATIENCE, Scene, eventually, promise, within

from .callers import Call, Team

WIDTH = 16
CAPACITY = 15
"""Three such hosts keep 11 places, so two of the six searches run at a time."""
LIMITS = {"red": 20, "green": 40, "blue": None}
SHARDS = {"red": 1, "green": None, "blue": None}
"""Across shards a limit holds only while no server stalls, so the tightest is kept to one."""


class Trainer:
    def __init__(self, team: Team, is_over: threading.Event) -> None:
        self.team, self.is_over, self.ended = team, is_over, 0

    def answer(self, call: Call) -> Call:
        while call.ask().kind == "unavailable":
            assert not self.is_over.wait(0.2), call
        return call

    def search(self) -> None:
        """Holds all of its leases until both verifiers have run."""
        team = self.team
        task = team.create(SHARDS[team.name])
        forks = self.answer(team.spawn(WIDTH, task, wait={}))
        # A fault may end every lease before the repeat of a call whose answer it lost.
        promise(forks.kind in ("ok", "fenced"), forks)
        for fork in forks.mounts[:2]:
            time.sleep(0.3)
            wait = {"for_running_trial": True}
            verifier = self.answer(team.spawn(1, f"{fork['session']}@saved", wait=wait))
            promise(verifier.kind in ("ok", "fenced"), verifier)
            for lease in verifier.leases:
                self.release(lease)
        for lease in forks.leases:
            self.release(lease)
        self.ended += 1

    def release(self, lease: str) -> None:
        def kind() -> str:
            return self.team.post("pause", lease=lease).get("error", {}).get("kind", "ok")

        eventually(lambda: kind() in ("ok", "fenced"))


def test_every_search_ends_in_a_small_cluster_whose_nodes_fail(scene: Scene) -> None:
    cluster = scene.up(f"--host-arg=--capacity={CAPACITY}", servers=3, hosts=3, shards=6)
    teams = [Team(cluster, name, limit) for name, limit in LIMITS.items()]
    for team in teams:
        team.url = cluster.address("server-0")
    is_enough, is_over = threading.Event(), threading.Event()
    trainers = [Trainer(team, is_over) for team in teams * 2]

    def train(trainer: Trainer) -> None:
        while not is_enough.is_set():
            trainer.search()

    def watch_until(is_done: Callable[[], object]) -> None:
        def look() -> object:
            for run in runs:
                if run.done():
                    run.result()
            for team in teams:
                if limit := LIMITS[team.name]:
                    quota = team.post("quota", namespace=team.name)
                    promise(quota.get("used", 0) <= limit, quota)
            return is_done()

        promise(within(2 * PATIENCE, look), [it.ended for it in trainers])

    pool = scene.cleanup.enter_context(ThreadPoolExecutor(len(trainers)))
    scene.cleanup.callback(is_over.set)
    scene.cleanup.callback(is_enough.set)
    runs = [pool.submit(train, it) for it in trainers]
    for action, node in [
        ("kill", "host-1"),
        ("restart", "host-1"),
        ("kill", "server-1"),
        ("restart", "server-1"),
        ("freeze", "host-2"),
        ("restart", "server-2"),
        ("thaw", "host-2"),
    ]:
        goal = sum(it.ended for it in trainers) + 2
        watch_until(lambda goal=goal: sum(it.ended for it in trainers) >= goal)
        cluster.call("cluster", action, node)
    is_enough.set()
    watch_until(lambda: all(it.done() for it in runs))
    promise(all(it.ended for it in trainers))
    watch_until(lambda: all(it.client.quota(it.name).used == 0 for it in teams))
    promise(not any(it["holder"] for it in cluster.call("list")["sessions"]))
