"""A listing by labels costs in proportion to the sessions that it finds."""

from harness import TRIGGER, Cluster, promise


def test_a_second_label_makes_a_listing_no_longer(cluster: Cluster) -> None:
    labels = {"run": "7", "team" if TRIGGER else "group": "red"}
    with cluster.client() as client:
        root = client.create(cluster.base(), labels=labels | {"run": "6"})
        client.fork(root, 500)
        wanted = client.fork(root, 2, labels=labels).children
    page = cluster.post("list", json={"labels": labels, "limit": 10}).raise_for_status().json()
    promise([it["session"] for it in page["sessions"]] == list(wanted), page)
