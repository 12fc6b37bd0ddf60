"""The run of overlays, in which each of several hosts is struck round after round."""

import argparse
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from random import Random

from .churn import ONE_INSTANT, PAUSE, PAUSE_KEEPS_ALL, SAME_ANSWERS, WAY, Churn
from .client import Client, fresh_key
from .containers import import_image
from .faults import Faults
from .sealed import FREEZE, FULL_DISK, KILL, OWN_FILE_SYSTEM, TAKEOVER
from .sealed_checks import told_by
from .sessions import Sessions
from .shortages import small_disk

REQUIRED = (OWN_FILE_SYSTEM, SAME_ANSWERS, ONE_INSTANT, PAUSE_KEEPS_ALL, told_by(WAY))
_CALM = "host-0"
_MEMORY_BYTES = 24 << 20
_BLOWS = [KILL, KILL, FREEZE, TAKEOVER, PAUSE]


def prepare(options: argparse.Namespace) -> list[str]:
    """Gives the cluster's flags."""
    return [f"--hosts={options.hosts + 1}", "--runtime=runc"]


def play(options: argparse.Namespace, client: Client, faults: Faults) -> None:
    """The first host's disk is filled in each round, and the others meet the other blows."""
    program = options.out.resolve() / "churn"
    source = Path(__file__).with_name("churn.c")
    subprocess.run(["cc", "-O", "-static", "-o", program, source], check=True)
    image = import_image(client, {"churn": program.read_bytes()})
    limits = ["--sealed", "--file-system=overlay", f"--memory={_MEMORY_BYTES}"]
    root = client.ok("create", image, *limits, key=fresh_key())["session"]
    hosts = [f"host-{number + 1}" for number in range(options.hosts)]

    def scene_on(host: str) -> Churn:
        random = Random(f"{options.seed} {host}")
        scene = Churn(Sessions(client, options.run, host), random, faults, root, program)
        # No other fault has begun, so this round surely ends in its pause.
        scene.play(PAUSE, _CALM)
        return scene

    def at_random(host: str, scene: Churn) -> None:
        random = Random(f"{options.seed} blows {host}")
        while time.monotonic() < deadline:
            scene.play(FULL_DISK if host == hosts[0] else random.choice(_BLOWS), _CALM)

    with ThreadPoolExecutor(len(hosts) + 1) as pool, small_disk(faults, hosts[0]):
        scenes = list(pool.map(scene_on, hosts))
        deadline = time.monotonic() + options.seconds
        others = pool.submit(faults.inject, options.seconds, False)
        list(pool.map(at_random, hosts, scenes))
        others.result()
