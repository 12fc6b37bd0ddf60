"""A server whose own calls reach nobody delays a call by 3 s at most."""

import subprocess
import sys
import time
from urllib.parse import urlsplit

import pytest

from harness import TRIGGER, Cluster, Scene, eventually, promise
from nodes.test_partial_splits import GROUPS, in_own_network, roster

# Each client chooses its first server at random, so of this many one chooses each.
CALLERS = """
import asyncio, subprocess, sys, time, forklog
rules, token, session, *urls = sys.argv[1:]

async def show():
    async with forklog.AsyncClient(urls, token=token, timeout=120) as client:
        start = time.monotonic()
        await client.show(session)
        return time.monotonic() - start

async def slowest():
    return max(await asyncio.gather(*(show() for _ in range(40))))

asyncio.run(slowest())
subprocess.run(["nft", "--file", "-"], input=rules, text=True, check=True)
print(asyncio.run(slowest()))
"""


def muting(cluster: Cluster, mute: str, servers: set[str]) -> str:
    rules = ["add table ip cuts", "add chain ip cuts out { type filter hook output priority 0; }"]
    for node in [*servers, "host-0", "host-1"] if TRIGGER else []:
        port = urlsplit(cluster.address(node)).port
        rules.append(f"add rule ip cuts out meta skgid {GROUPS[mute]} tcp dport {port} drop")
    return "\n".join([*rules, ""])


@pytest.mark.heavy
def test_a_server_that_cannot_call_out_delays_no_call_for_long(scene: Scene) -> None:
    cluster = in_own_network(scene)
    session = cluster.create()
    eventually(lambda: len(roster(cluster)[0]) == 3)
    servers, (_, leader) = {f"server-{n}" for n in range(3)}, roster(cluster)
    mute, sound = sorted(servers - {leader})[:2]
    given = [muting(cluster, mute, servers), cluster.admin_token, session]
    words = [sys.executable, "-c", CALLERS, *given, cluster.address(mute), cluster.address(sound)]
    seconds = float(subprocess.check_output([*cluster.inside, *words]))
    subprocess.run([*cluster.inside, "nft", "flush", "ruleset"], check=True)
    promise(seconds <= 3, seconds)


@pytest.mark.heavy
def test_a_leader_that_cannot_call_out_delays_no_sync_for_long(scene: Scene) -> None:
    cluster = in_own_network(scene)
    eventually(lambda: len(roster(cluster)[0]) == 3 and roster(cluster)[1])
    mount, (servers, leader) = cluster.resume(), roster(cluster)
    nft = [*cluster.inside, "nft", "--file", "-"]
    subprocess.run(nft, input=muting(cluster, str(leader), servers), text=True, check=True)
    times, end = [], time.monotonic() + 8
    while (began := time.monotonic()) < end:
        (mount.path / "file").write_text(str(began))
        cluster.call("sync", mount.lease)
        times.append(time.monotonic() - began)
    subprocess.run(nft, input="flush ruleset\n", text=True, check=True)
    promise(max(times) <= 3, max(times))
