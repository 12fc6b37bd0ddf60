"""A host that stalls for under 8 s still counts as alive."""

import subprocess
import time
from urllib.parse import urlsplit

from harness import TRIGGER, Cluster, Scene, eventually, known_issue, promise
from nodes.test_partial_splits import cut, in_own_network


@known_issue(
    harm="loss",
    text="If a firewall rejects a leader's calls to a host, a stall of 5 s, not 8, can cost that"
    " host its leases.",
    is_race=True,
)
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


@known_issue(
    harm="wrong answer",
    text="If a stalled host shows as lapsed and then wakes, `delete --label` can delete the other"
    " sessions before it finds one mounted. It says how many.",
)
def test_a_delete_by_label_deletes_none_beside_a_host_that_wakes(
    scene: Scene, cluster: Cluster
) -> None:
    mounted, other = (cluster.create(None, "--label=a=b") for _ in range(2))
    lease, link = cluster.resume(mounted).lease, scene.link(cluster.url)

    def wake_before_a_delete(sent: bytes) -> None:
        if mounted.encode() in sent:
            cluster.call("cluster", "thaw", "host-0")
            eventually(lambda: cluster.call("show", mounted)["holder"]["live"])

    if TRIGGER:
        cluster.call("cluster", "freeze", "host-0")
        eventually(lambda: not cluster.call("show", mounted)["holder"]["live"])
    link.watch = wake_before_a_delete
    assert cluster.run(*cluster.through(link.url), "delete", "--label=a=b").code != 0
    cluster.call("sync", lease)
    promise(cluster.run("show", other).code == 0)
