"""Closing a Python client ends only those of its leases that have a `ttl`."""

from harness import Cluster, eventually, promise


def test_a_closed_clients_mount_stays_unless_it_has_a_ttl(cluster: Cluster) -> None:
    kept, expiring = cluster.create(), cluster.create()
    with cluster.client() as client:
        lease = client.resume(kept, host="host-0").lease
        client.resume(expiring, host="host-0", ttl=2)
    eventually(lambda: not cluster.call("show", expiring)["holder"])
    promise(cluster.run("--json", "sync", lease).kind == "ok")
