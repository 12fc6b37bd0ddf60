"""A host that stalls for under 8 s still counts as alive."""

import subprocess
import time
from urllib.parse import urlsplit

import pytest

import forklog
from harness import TRIGGER, Cluster, Scene, eventually, promise
from nodes.test_partial_splits import cut, in_own_network


def test_a_host_behind_a_rejecting_firewall_may_stall_for_8_s(scene: Scene) -> None:
    cluster = in_own_network(scene, servers=1, hosts=1)
    mount, port = cluster.resume(), urlsplit(cluster.address("host-0")).port
    cut(cluster, [])
    if TRIGGER:
        rule = f"add rule ip cuts out tcp dport {port} reject with tcp reset"
        subprocess.run([*cluster.inside, "nft", rule], check=True)
    began = time.monotonic()
    with cluster.frozen("host-0"):
        eventually(lambda: cluster.run("--json", "sync", mount.lease).kind == "fenced")
        took = time.monotonic() - began
    cut(cluster, [])
    promise(took >= 8, took)


def url_that_wakes_the_host(session: str, scene: Scene, cluster: Cluster) -> str:
    """Stalls host-0 until it shows as lapsed. It wakes before a call deletes the session."""
    link = scene.link(cluster.url)

    def wake_before_a_delete(sent: bytes) -> None:
        # Only a deletion is numbered.
        if session.encode() in sent and b'"attempt"' in sent:
            cluster.call("cluster", "thaw", "host-0")
            eventually(lambda: shows_live(session, cluster))

    if TRIGGER:
        cluster.call("cluster", "freeze", "host-0")
        eventually(lambda: not shows_live(session, cluster))
    link.watch = wake_before_a_delete
    return link.url


def shows_live(session: str, cluster: Cluster) -> bool:
    return bool(cluster.call("show", session)["holder"]["live"])


@pytest.mark.parametrize("by", ["label", "ids", "python"])
def test_a_delete_by_label_deletes_none_beside_a_host_that_wakes(
    scene: Scene, cluster: Cluster, by: str
) -> None:
    mounted, other = (cluster.create(None, "--label=a=b") for _ in range(2))
    lease = cluster.resume(mounted).lease
    url = url_that_wakes_the_host(mounted, scene, cluster)
    if by == "python":
        client = cluster.client(url, token=cluster.admin_token)
        with client, pytest.raises(forklog.ForklogError):
            client.delete_labelled({"a": "b"})
    else:
        named = [other, mounted] if by == "ids" else ["--label=a=b"]
        assert cluster.run(*cluster.through(url), "delete", *named).code != 0
    cluster.call("sync", lease)
    promise(cluster.run("show", other).code == 0)


def test_a_delete_by_label_goes_on_after_a_dead_hosts_session(cluster: Cluster) -> None:
    sessions = [cluster.create(None, "--label=a=b") for _ in range(3)]
    cluster.resume(sessions[1])
    cluster.call("cluster", "kill", "host-0")
    eventually(lambda: cluster.run("delete", "--label=a=b").code == 0)
    promise(not cluster.call("list", "--label=a=b")["sessions"])


def test_a_delete_by_label_spares_a_dead_hosts_session_beside_a_host_that_wakes(
    scene: Scene,
) -> None:
    cluster = scene.up(hosts=2)
    mounted, lost = (cluster.create(None, "--label=a=b") for _ in range(2))
    cluster.resume(mounted, host="host-0")
    cluster.resume(lost, host="host-1")
    cluster.call("cluster", "kill", "host-1")
    eventually(lambda: not shows_live(lost, cluster))
    url = url_that_wakes_the_host(mounted, scene, cluster)
    # A server that stalls here gives the dead host a new term, which hides the bug.
    assert cluster.run(*cluster.through(url), "delete", "--label=a=b").code != 0
    promise(cluster.run("show", lost).code == 0)
