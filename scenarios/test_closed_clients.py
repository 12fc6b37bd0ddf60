"""A Python client that is closed leaves no session held."""

from harness import TRIGGER, Cluster, known_issue, promise, within


@known_issue(
    harm="other",
    text="A closed Python client's mounts stay held unless they have a `ttl` or a `with` block.",
)
def test_a_closed_clients_mounts_are_paused(cluster: Cluster) -> None:
    session = cluster.create()
    with cluster.client() as client:
        client.resume(session, host="host-0", ttl=None if TRIGGER else 5)
    promise(within(10 if TRIGGER else 60, lambda: not cluster.call("show", session)["holder"]))
