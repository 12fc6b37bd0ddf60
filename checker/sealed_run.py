"""The run of sealed sessions, in which each of several hosts is struck round after round."""

import argparse
import os
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from queue import Empty, SimpleQueue
from random import Random

from . import counter
from .client import Client, fresh_key
from .containers import import_image
from .faults import Faults
from .history import History
from .network import Network
from .sealed import FREEZE, FULL_DISK, KILL, OWN_FILE_SYSTEM, SAME_INSIDE, TAKEOVER, Sealed
from .sealed_checks import SEALED_SUFFIX, gates, told_by
from .sessions import Sessions
from .shortages import FULL_QUOTA, QUOTA_MIB, SHORT_MEMORY, run_short, small_disk
from .ways_out import GATED, OUTSIDE, WAYS

REQUIRED = (
    *map(told_by, WAYS),
    SEALED_SUFFIX,
    SAME_INSIDE,
    OWN_FILE_SYSTEM,
    SHORT_MEMORY,
    FULL_QUOTA,
)
_CALM = "host-0"
_LATENCY = ["--latency-ms", "150"]
"""A save then takes far longer than the news of it would, so an open gate loses a step."""
_ROUNDS_MAX = 8


def prepare(options: argparse.Namespace) -> list[str]:
    """Moves to a network that has an address outside the containers. Gives the cluster's flags."""
    Network([])
    subprocess.run(["ip", "address", "add", f"{OUTSIDE}/32", "dev", "lo"], check=True)
    if options.plant_open_gate:
        # A release build has no code that reads this.
        os.environ["FORKLOG_PLANT_OPEN_GATE"] = "1"
    quota = f"--host-arg=--quota-mib={QUOTA_MIB}"
    return [f"--hosts={options.hosts + 1}", "--runtime=runc", "--container-network", quota]


def create_root(options: argparse.Namespace, client: Client) -> str:
    """A sealed session of the counter's image, for the scenes to fork."""
    limits = ["--sealed", f"--network={OUTSIDE}/32"]
    limits += [f"--file-system={options.file_system}"] if options.file_system else []
    image = import_image(client, counter.image())
    return str(client.ok("create", image, *limits, key=fresh_key())["session"])


def play(options: argparse.Namespace, client: Client, faults: Faults) -> None:
    """Kills a host once for each way, and then strikes at random for `--seconds`."""
    root = create_root(options, client)
    hosts = [f"host-{number + 1}" for number in range(options.hosts)]

    def scene_on(host: str) -> Sealed:
        random = Random(f"{options.seed} {host}")
        return Sealed(Sessions(client, options.run, host), random, faults, _CALM, root)

    ways = SimpleQueue[str]()
    for way in GATED if options.plant_open_gate else WAYS:
        ways.put(way)

    def each_way(scene: Sealed) -> None:
        for way in _taken(ways):
            # A round in which nothing was heard has tested nothing.
            for _ in range(_ROUNDS_MAX):
                is_lost = scene.play(way, KILL)
                if is_lost or (is_lost is not None and not options.plant_open_gate):
                    break

    def at_random(scene: Sealed) -> None:
        random = Random(f"{options.seed} {scenes.index(scene)}")
        while time.monotonic() < deadline:
            scene.play(random.choice(list(WAYS)), random.choice([KILL, KILL, FREEZE, TAKEOVER]))

    with ThreadPoolExecutor(len(hosts) + 1) as pool:
        scenes = list(pool.map(scene_on, hosts))
        with faults.misbehaving("latency", _LATENCY):
            list(pool.map(each_way, scenes))
        if not options.plant_open_gate:
            short = pool.submit(run_short, Sessions(client, options.run, _CALM).unmodelled(), root)
            with small_disk(faults, hosts[0]):
                for way in ("outcome", "exec sync", "output"):
                    scenes[0].play(way, FULL_DISK)
            short.result()
            deadline = time.monotonic() + options.seconds
            others = pool.submit(faults.inject, options.seconds, False)
            list(pool.map(at_random, scenes))
            others.result()


def _taken(ways: SimpleQueue[str]) -> Iterator[str]:
    with suppress(Empty):
        while True:
            yield ways.get_nowait()


def catches_open_gate(history: History) -> bool:
    """Prints on which ways the planted fault showed, and says whether that is all of them."""
    broken = {verdict.promise for verdict in gates(history) if not verdict.kept}
    missed = [way for way in GATED if told_by(way) not in broken]
    print(f"the open gate was caught on {len(GATED) - len(missed)} of {len(GATED)} ways out")
    print(f"FAILED, since it was missed on: {', '.join(missed)}" if missed else "passed")
    return not missed
