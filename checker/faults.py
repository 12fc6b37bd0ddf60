"""Breaks a cluster on this machine, and notes which faults really struck.

Each host, the servers and the store have a lane of their own, so their faults overlap.
"""

import math
import os
import signal
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, nullcontext
from pathlib import Path
from random import Random

from .client import PATIENCE_SECONDS, Client, Refused
from .network import Network
from .record import Broken, Called, Drained, Fault, Overloaded, Signalled

LONG_FREEZE_SECONDS = 90
_RESTART_PAUSE_SECONDS = 0.5
_DRAIN_SECONDS = 1
_NARROW = {
    "narrow link": ("--mb-per-second", [1, 4]),
    "few requests": ("--requests-per-second", [10, 30]),
    "few connections": ("--connections", [2, 6]),
}
"""Each is well below what the workers ask for."""
SLOWING = {f"store: {kind}" for kind in _NARROW}
"""The faults in which requests wait in line."""
_LOGGED_ON = {"SIGTERM": b"saving and releasing every mount", "SIGUSR2": b"handing over"}
"""A host logs these before it waits for anything, so another lane's fault cannot delay them."""


class Faults:
    def __init__(
        self,
        client: Client,
        cluster: Path,
        seed: int,
        hosts: list[str],
        servers: list[str],
        lasting: list[str],
        network: Network | None = None,
    ) -> None:
        """The nodes in `lasting` may be frozen, but keep their process."""
        self._client = client
        self._record = client.recorder.add
        self.cluster = cluster
        self._seed = seed
        self._hosts = hosts
        self.servers = servers
        self._lasting = lasting
        self._network = network
        self._deadline = math.inf

    def inject(self, seconds: float, overload: bool) -> None:
        """Returns after `seconds`, with every node running and the store behaving."""
        self._deadline = time.monotonic() + seconds
        with ThreadPoolExecutor(len(self._hosts) + 2) as pool:
            lanes = [pool.submit(self._lane, host, 14, self.break_host) for host in self._hosts]
            lanes.append(pool.submit(self._lane, "servers", 6, self._break_servers))
            if overload:
                lanes.append(pool.submit(self._overload, seconds))
            else:
                lanes.append(pool.submit(self._lane, "store", 4, self._break_store))
        for lane in lanes:
            lane.result()

    def _left(self) -> float:
        return max(0.0, self._deadline - time.monotonic())

    def _lane(self, name: str, gap: float, strike: Callable[[Random, str], None]) -> None:
        """Strikes again and again, up to `gap` seconds after the last fault was undone."""
        random = Random(f"{self._seed} {name}")
        while True:
            time.sleep(min(random.uniform(0, gap), self._left()))
            if not self._left():
                return
            strike(random, name)

    def break_host(self, random: Random, host: str) -> None:
        kind = random.choice(["kill", "wipe", "term", "freeze", "freeze", "upgrade", "drain"])
        if kind == "drain":
            self._drain(host)
            return
        if kind == "upgrade":
            self.upgrade(host)
            return
        seconds = random.choice([0.5, 2, 10]) if kind == "freeze" else random.uniform(0, 1)
        # Only one host sleeps long, so that others are there to take its sessions.
        is_long = random.random() < 0.25 and kind == "freeze" and host == self._hosts[0]
        if is_long and self._left() > LONG_FREEZE_SECONDS:
            kind, seconds = "long freeze", LONG_FREEZE_SECONDS
        self._stop("host", kind, [host], seconds)

    def _drain(self, host: str) -> None:
        began = time.monotonic()
        struck = self._client.insist("cluster", "drain", host, "--pause").exit == 0
        if struck:
            drained = time.monotonic()
            time.sleep(_DRAIN_SECONDS)
            self._record(Drained(host, drained))
        self._client.ok("cluster", "drain", host, "--undo")
        self._record(Fault("host: drain", [host], time.monotonic() - began, struck, began))

    def upgrade(self, host: str) -> str | None:
        """Returns why the first try failed, if it did."""
        if host in self._lasting:
            return None
        began, threads = time.monotonic(), self._threads(host)
        # Only the first try is judged: a second signal would hide that the first was missed.
        with self._expecting(host, "SIGUSR2"):
            first = self._try_restart(host, "--keep-mounts")
        if first.exit != 0:
            time.sleep(_RESTART_PAUSE_SECONDS)
            self.restart(host, "--keep-mounts", since=began)
        struck = bool(threads) and not threads & self._threads(host)
        self._record(Fault("host: upgrade", [host], time.monotonic() - began, struck, began))
        return str(first.answer) if first.exit else None

    @contextmanager
    def cut_off(self, server: str, host: str) -> Iterator[None]:
        """Until the block ends, these two reach each other and nothing else."""
        assert self._network
        began, nodes = time.monotonic(), self._client.ok("cluster", "status")
        addresses = {it["name"]: it["address"] for it in (*nodes["nodes"], *nodes["hosts"])}
        self._network.cut([server, host], addresses)
        try:
            yield
        finally:
            struck = self._network.heal() > 0
            # The host is still out of reach until its connections have recovered.
            deadline = time.monotonic() + PATIENCE_SECONDS
            while not self._is_live(host) and time.monotonic() < deadline:
                time.sleep(0.1)
            seconds = time.monotonic() - began
            self._record(Fault("host: cut off", [host, server], seconds, struck, began))

    def _is_live(self, host: str) -> bool:
        listed = self._client.ok("cluster", "status")["hosts"]
        return any(it["live"] for it in listed if it["name"] == host)

    @contextmanager
    def _expecting(self, host: str, name: str) -> Iterator[None]:
        """Records whether the host logged that it heard the signal, which the block sends."""
        with (self.cluster / "nodes" / host / "log").open("rb") as log:
            log.seek(0, os.SEEK_END)
            yield
            self._record(Signalled(host, name, _LOGGED_ON[name] in log.read()))

    def _threads(self, node: str) -> set[str]:
        """All but the first, whose id a new program in the same process inherits."""
        pids = self.running([node]).values()
        return {task for pid in pids for task in os.listdir(f"/proc/{pid}/task")} - set(
            map(str, pids)
        )

    def _break_servers(self, random: Random, _: str) -> None:
        kind = random.choice(["kill", "wipe", "term", "freeze", "freeze"])
        if random.random() < 0.15:
            self._stop("all servers", kind, self.servers, random.uniform(0, 3))
            return
        seconds = random.choice([0.5, 3, 6]) if kind == "freeze" else random.uniform(0, 2)
        if random.random() < 0.04 and kind == "freeze" and self._left() > LONG_FREEZE_SECONDS:
            kind, seconds = "long freeze", LONG_FREEZE_SECONDS
        self._stop("server", kind, [random.choice(self.servers)], seconds)

    def _break_store(self, random: Random, _: str) -> None:
        flags = {
            "errors": ["--error-rate", str(random.choice([0.03, 0.1, 0.25]))],
            "latency": ["--latency-ms", str(random.choice([20, 100, 400]))],
            "corrupt replies": ["--corrupt-rate", str(random.choice([0.03, 0.2]))],
            "outage": ["--outage"],
        }
        flags |= {kind: [flag, str(random.choice(to))] for kind, (flag, to) in _NARROW.items()}
        [kind] = random.choices([*flags, "kill", "freeze"], [8, 3, 4, 1, 1, 1, 1, 1, 1])
        seconds = random.uniform(0.5, 3)
        if kind in flags:
            self._misbehave(kind, flags[kind], 2 * seconds if kind in _NARROW else seconds)
        else:
            self._stop("store", kind, ["store"], seconds)

    def _overload(self, seconds: float) -> None:
        """Makes the store too slow in each way in turn, through the middle half of the run."""
        time.sleep(seconds / 4)
        began, random = time.monotonic(), Random(f"{self._seed} store")
        for kind, (flag, to) in random.sample(list(_NARROW.items()), len(_NARROW)):
            self._misbehave(kind, [flag, str(random.choice(to))], seconds / 2 / len(_NARROW))
        self._record(Overloaded(began))

    def _misbehave(self, kind: str, flags: list[str], seconds: float) -> None:
        with self.misbehaving(kind, flags):
            time.sleep(seconds)

    @contextmanager
    def misbehaving(self, kind: str, flags: list[str]) -> Iterator[None]:
        began, before = time.monotonic(), self._store_count(kind)
        self._client.ok("cluster", "faults", *flags)
        try:
            yield
        finally:
            self._client.ok("cluster", "faults")
            struck = self._store_count(kind) > before
            self._record(
                Fault(f"store: {kind}", ["store"], time.monotonic() - began, struck, began)
            )

    def _store_count(self, kind: str) -> int:
        """A counter of the store's own that rises when a fault of this kind meets a request."""
        stats = self._client.ok("cluster", "stats")["store"]
        meets_all = kind == "latency" or kind in _NARROW
        return int(stats["requests"] if meets_all else sum(stats["faults"].values()))

    def _stop(self, role: str, kind: str, nodes: list[str], seconds: float) -> None:
        if nodes := [n for n in nodes if kind.endswith("freeze") or n not in self._lasting]:
            with self.stopped(role, kind, nodes):
                time.sleep(min(seconds, self._left()))

    @contextmanager
    def stopped(self, role: str, kind: str, nodes: list[str]) -> Iterator[None]:
        """Keeps nodes frozen or dead until the block ends."""
        freezing = kind.endswith("freeze")
        began, pids = time.monotonic(), self.running(nodes)
        is_judged = role == "host" and kind == "term" and bool(pids)
        with self._expecting(nodes[0], "SIGTERM") if is_judged else nullcontext():
            for node, pid in pids.items():
                if kind == "term":
                    os.kill(pid, signal.SIGTERM)
                else:
                    self._client.ok("cluster", "freeze" if freezing else "kill", node)
            states = "T" if freezing else "ZX"
            struck = bool(pids) and all(_reaches(pid, states) for pid in pids.values())
        try:
            yield
        finally:
            for node in nodes:
                if freezing and node in pids:
                    self._client.ok("cluster", "thaw", node)
                else:
                    self.restart(node, *(["--wipe"] if kind == "wipe" else []))
            self._record(Fault(f"{role}: {kind}", nodes, time.monotonic() - began, struck, began))

    def running(self, nodes: list[str]) -> dict[str, int]:
        """The process of each node, all of which should be running."""
        listed = self._client.ok("cluster", "status")["nodes"]
        pids = {node["name"]: node["pid"] for node in listed if node["name"] in nodes}
        for node in (node for node, pid in pids.items() if pid is None):
            self._record(Broken(f"{node} stopped by itself"))
        return {node: pid for node, pid in pids.items() if pid is not None}

    def restart(self, node: str, *flags: str, since: float | None = None) -> None:
        """Tries again and again, since a node may not start while another lane's fault lasts."""
        deadline = (since or time.monotonic()) + 2 * PATIENCE_SECONDS
        while (call := self._try_restart(node, *flags)).exit != 0:
            if time.monotonic() > deadline:
                raise Refused(f"{node} does not start: {call.answer}")
            time.sleep(_RESTART_PAUSE_SECONDS)

    def _try_restart(self, node: str, *flags: str) -> Called:
        group = self._network.groups.get(node) if self._network else None
        return self._client.attempt("cluster", "restart", node, *flags, timeout=30, group=group)


def _reaches(pid: int, states: str) -> bool:
    """Whether the kernel soon shows the process in one of `states`, where X is gone."""
    deadline = time.monotonic() + 10
    while time.monotonic() < deadline:
        try:
            state = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0]
        except OSError:
            state = "X"
        if state in states:
            return True
        time.sleep(0.02)
    return False
