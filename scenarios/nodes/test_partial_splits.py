"""A host that some live server hears keeps its leases, however the servers are split."""

import re
import subprocess
import time
from urllib.parse import urlsplit

import pytest

from harness import PATIENCE, TRIGGER, Cluster, Scene, eventually, known_issue, promise, within

# A firewall tells the callers on one machine apart by their groups.
GROUPS = {"server-0": 61000, "server-1": 61001, "server-2": 61002, "host-0": 61003, "host-3": 61004}
KEPT = {"server-0", "server-1"}


def in_own_network(scene: Scene, servers: int = 3, hosts: int = 2) -> Cluster:
    script = "ip link set lo up; echo; exec sleep infinity"
    words = ["unshare", "--net", "sh", "-ec", script]
    keeper = scene.spawn(*words, is_service=True, stdout=subprocess.PIPE)
    assert keeper.stdout and keeper.stdout.readline()
    cluster = scene.cluster(inside=["nsenter", "--net", f"--target={keeper.pid}"])
    up = cluster.call("cluster", "up", f"--servers={servers}", f"--hosts={hosts}", "--shards=1")
    for node in (it["name"] for it in up["nodes"] if it["name"] in GROUPS):
        inside = [*cluster.inside, "setpriv", f"--regid={GROUPS[node]}", "--clear-groups"]
        as_group = scene.cluster(inside=inside)
        as_group.call("cluster", "restart", node)
    return cluster


def cut(cluster: Cluster, pairs: list[tuple[str, str]]) -> None:
    """Parts the nodes of each pair, and no others."""
    rules = ["flush ruleset", "add table ip cuts"]
    rules.append("add chain ip cuts out { type filter hook output priority 0; }")
    for caller, callee in [*pairs, *(pair[::-1] for pair in pairs)]:
        port = urlsplit(cluster.address(callee)).port
        rules.append(f"add rule ip cuts out meta skgid {GROUPS[caller]} tcp dport {port} drop")
    words = [*cluster.inside, "nft", "--file", "-"]
    subprocess.run(words, input="\n".join([*rules, ""]), text=True, check=True)


def roster(cluster: Cluster) -> tuple[set[str], str | None]:
    """The members, and which of them leads the only shard."""
    status = cluster.call(*cluster.through(cluster.address("server-0")), "cluster", "status")
    return {it["name"] for it in status["servers"]}, status["shards"][0]["leader"]


def split(cluster: Cluster) -> str:
    """Leaves host-0 only server-2, which is dropped and cut from the leader. Returns the leader."""
    leader = None

    def is_dropped() -> bool:
        nonlocal leader
        members, leader = roster(cluster)
        return members == KEPT and leader in KEPT

    eventually(lambda: len(roster(cluster)[0]) == 3)
    # Otherwise either of two servers that lose each other could be the one that is dropped.
    with cluster.frozen("server-2"):
        eventually(is_dropped)
        lost = {leader} if TRIGGER else KEPT
        cut(cluster, [("host-0", it) for it in KEPT] + [("server-2", it) for it in lost])
    return leader


@pytest.mark.heavy
def test_a_partial_split_ends_no_lease_of_a_host_that_is_heard(scene: Scene) -> None:
    cluster = in_own_network(scene)
    mount = cluster.resume()

    def is_taken() -> bool:
        time.sleep(0.5)
        flags = ["--json", "--timeout=3", *cluster.through(cluster.address(leader))]
        return cluster.run(*flags, "resume", mount.session, "--host=host-1").kind == "ok"

    # A busy machine can get another server dropped, and then the split must be made anew.
    for _ in range(5):
        leader = split(cluster)
        was_taken = within(40, is_taken)
        has_stood = roster(cluster) == (KEPT, leader)
        cut(cluster, [])
        if was_taken or has_stood:
            break
    assert was_taken or has_stood, "the servers never stayed as they were split"
    promise(not was_taken)


@pytest.mark.heavy
def test_a_killed_hosts_leases_lapse_soon_in_a_split(scene: Scene) -> None:
    cluster = in_own_network(scene)
    mount, server = cluster.resume(), cluster.through(cluster.address("server-0"))
    eventually(lambda: len(roster(cluster)[0]) == 3)
    with cluster.frozen("server-2"):
        eventually(lambda: roster(cluster)[0] == KEPT)
        cut(cluster, [("server-2", it) for it in KEPT if TRIGGER])
    time.sleep(5)
    cluster.call("cluster", "kill", "host-0")
    killed = time.monotonic()
    eventually(lambda: cluster.run("--json", *server, "sync", mount.lease).kind == "fenced")
    took = time.monotonic() - killed
    cut(cluster, [])
    promise(took < 12, took)


@pytest.mark.heavy
def test_a_dropped_server_comes_back_without_its_old_connections(scene: Scene) -> None:
    cluster = in_own_network(scene)
    # With no host, servers send each other nothing but pings.
    for host in ["host-0", "host-1"]:
        cluster.call("cluster", "kill", host)
    eventually(lambda: len(roster(cluster)[0]) == 3)
    ports = {str(urlsplit(cluster.address(it)).port) for it in KEPT}
    with cluster.frozen("server-2"):
        eventually(lambda: roster(cluster)[0] == KEPT)
        words = [*cluster.inside, "ss", "--no-header", "--tcp", "--numeric", "--processes"]
        sockets = subprocess.run(words, capture_output=True, text=True, check=True).stdout
        found = re.findall(rf":(\d+) +\S+:(\d+) .*pid={cluster.pid('server-2')},", sockets)
        its_own = [source for source, target in found if target in ports]
        assert len(its_own) >= len(KEPT), sockets
        # They stay silent, as they do after a long split until TCP next sends again.
        cut(cluster, [])
        for port in its_own if TRIGGER else []:
            rule = f"add rule ip cuts out tcp sport {port} drop"
            subprocess.run([*cluster.inside, "nft", rule], check=True)
    promise(within(PATIENCE, lambda: len(roster(cluster)[0]) == 3))


@known_issue(
    harm="other",
    text="If one of two servers loses its peer and a host, that host's saves can wait about 10 s.",
)
def test_a_server_that_loses_its_peer_and_a_host_delays_a_save_by_3_s(scene: Scene) -> None:
    cluster = in_own_network(scene, servers=2, hosts=4)
    eventually(lambda: len(roster(cluster)[0]) == 2)
    mount = cluster.resume(host="host-3")
    # This has the worse server win the race that one cut would start.
    cut(cluster, [("server-0", "server-1")])
    eventually(lambda: len(roster(cluster)[0]) == 1)
    (winner,) = roster(cluster)[0]
    cut(cluster, [("server-0", "server-1"), *[(winner, "host-3")] * TRIGGER])
    began = time.monotonic()
    has_saved = within(PATIENCE, lambda: cluster.run("sync", mount.lease, "--timeout=5").code == 0)
    took = time.monotonic() - began
    cut(cluster, [])
    assert has_saved
    promise(took < 3, took)


def test_a_term_ends_on_a_host_that_reaches_only_the_store(scene: Scene) -> None:
    cluster = in_own_network(scene, servers=1)
    mount = cluster.resume(None, "--ttl=10s")
    cut(cluster, [("server-0", "host-0")] * TRIGGER)
    resume = ["resume", mount.session, "--host=host-1", "--key=k", "--timeout=5"]
    is_free = within(25, lambda: cluster.run(*resume).code == 0)
    cut(cluster, [])
    promise(is_free)
