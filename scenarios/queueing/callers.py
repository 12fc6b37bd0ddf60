"""Callers over HTTP, so that a test decides when each waiting call asks again."""

import os
import random
import signal
import threading
import time
import uuid
from collections.abc import Callable
from typing import Any, Self

import httpx

from harness import PATIENCE, Cluster, eventually, within

TURN_SECONDS = 8
"""A call that fits is let in well within this, less the stalls that `in_time` measures."""
STALL_SECONDS = 0.5
WATCH_SECONDS = 8
"""How long a test watches for what must not happen."""
LONG_WAIT = 30
"""After this a call is refused if it is in a deadlock, and passed if lasting leases keep it out."""
LATENESS_MAX = 5
"""A caller that is this late is rightly passed over."""


def in_time(seconds: float, is_so: Callable[[], object]) -> bool:
    """As `within`, but a look that the machine has stalled counts for only `STALL_SECONDS`."""
    while seconds > 0:
        began = time.monotonic()
        if is_so():
            return True
        time.sleep(0.05)
        seconds -= min(time.monotonic() - began, STALL_SECONDS)
    return bool(is_so())


class Team:
    def __init__(self, cluster: Cluster, name: str = "red", limit: int | None = None) -> None:
        self.cluster, self.name, self.url = cluster, name, cluster.url
        self.token = cluster.token("--namespace", name)
        self.client = cluster.scene.cleanup.enter_context(cluster.client(token=self.token))
        (tree := cluster.scene.directory / name).mkdir()
        self.base = self.client.import_dir(tree)
        if limit is not None:
            cluster.call("quota", name, f"--leases={limit}")

    def post(self, name: str, **body: object) -> dict[str, Any]:
        return self.cluster.request("POST", f"{self.url}/v1/{name}", self.token, json=body).json()

    def create(self, shard: int | None = None) -> str:
        sessions = (self.client.create(self.base) for _ in range(1000))
        return next(it for it in sessions if shard is None or it.startswith(f"s-{shard}-"))

    def resume(self, session: str | None = None, host: str = "any", **more: object) -> "Call":
        return Call(self, "resume", {"session": session or self.create(), "host": host, **more})

    def spawn(self, count: int, parent: str | None = None, **more: object) -> "Call":
        return Call(self, "spawn", {"from": parent or self.create(), "count": count, **more})

    def pause(self, lease: str) -> None:
        eventually(lambda: "error" not in self.post("pause", lease=lease))


class Call:
    """A resume or a spawn. Nothing is sent until it asks."""

    def __init__(self, team: Team, name: str, body: dict[str, Any]) -> None:
        self._team, self._name, self._body = team, name, {"key": uuid.uuid4().hex, **body}
        self._series, self._number = random.getrandbits(48), 0
        self.answer: dict[str, Any] = {"error": {"kind": "unavailable"}}
        self._asked: float | None = None
        self._was_late = False

    def __repr__(self) -> str:
        return f"{self._name}: {self.answer}"

    @property
    def kind(self) -> str:
        return self.answer.get("error", {}).get("kind", "ok")

    @property
    def queued(self) -> dict[str, int] | None:
        return self.answer.get("error", {}).get("queued")

    @property
    def mounts(self) -> list[dict[str, Any]]:
        return self.answer.get("children", [self.answer]) if self.kind == "ok" else []

    @property
    def leases(self) -> list[str]:
        return [it["lease"] for it in self.mounts]

    @property
    def age(self) -> float:
        """The seconds since the last copy was sent that has had its answer."""
        return 0 if self._asked is None else time.monotonic() - self._asked

    @property
    def was_late(self) -> bool:
        """Whether the machine has stalled so long that the server may have passed it over."""
        return self.age > LATENESS_MAX or self._was_late

    def ask(self) -> Self:
        """Sends one more numbered copy, unless the call has had its final answer."""
        if self.kind != "unavailable":
            return self
        attempt = {"series": self._series, "number": self._number, "oldest_awaited": self._number}
        self._number += 1
        asked = time.monotonic()
        try:
            self.answer = self._team.post(self._name, **self._body, attempt=attempt)
        except httpx.TransportError as error:
            self.answer = {"error": {"kind": "unavailable", "message": repr(error)}}
        self._was_late, self._asked = self.was_late, asked
        if queued := self.queued:
            self._body["wait"] = self._body["wait"] | {"since_ms": queued["since_ms"]}
        return self

    def ask_for(self, seconds: float) -> Self:
        within(seconds, lambda: self.ask().kind != "unavailable")
        return self

    def ask_in_time(self, seconds: float = TURN_SECONDS) -> Self:
        in_time(seconds, lambda: self.ask().kind != "unavailable")
        return self

    def granted(self) -> Self:
        assert self.ask_for(PATIENCE).kind == "ok", self
        return self

    def listed(self) -> Self:
        """Also waits for a heartbeat. Until then a server can miss a mount that was slow."""

        def leases() -> set[str]:
            hosts = self._team.cluster.post("hosts", json={}).json()["hosts"]
            return {lease for host in hosts for lease in host["leases"]}

        self.granted()
        eventually(lambda: leases() >= set(self.leases))
        return self

    def in_queue(self) -> Self:
        eventually(lambda: self.ask().queued or self.kind != "unavailable")
        assert self.queued, self
        return self

    def keep_asking(self) -> Self:
        """Asks from a thread, until the final answer or the test's end."""
        is_over = threading.Event()

        def poll() -> None:
            while self.ask().kind == "unavailable" and not is_over.wait(0.1):
                pass

        thread = threading.Thread(target=poll, daemon=True)
        thread.start()
        self._team.cluster.scene.cleanup.callback(thread.join)
        self._team.cluster.scene.cleanup.callback(is_over.set)
        return self


def overview(cluster: Cluster) -> dict[str, Any]:
    return cluster.post("cluster/overview", json={}).raise_for_status().json()


def host_row(cluster: Cluster, host: str) -> dict[str, Any]:
    return next(it for it in overview(cluster)["hosts"]["listed"] if it["name"] == host)


def leaders(cluster: Cluster) -> list[str | None]:
    return [it["leader"] for it in cluster.post("cluster/status", json={}).json()["shards"]]


def kill_unnoticed(cluster: Cluster, host: str) -> None:
    """Returns at once, so the next call arrives while the servers still count on the host."""
    os.kill(cluster.pid(host), signal.SIGKILL)
