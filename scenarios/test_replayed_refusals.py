"""Requests that something on their way sends again, after they were refused."""

from harness import TRIGGER, Cluster, promise


def test_a_replayed_first_copy_is_refused_again(cluster: Cluster) -> None:
    attempt = {"series": 7, "number": 0 if TRIGGER else 1, "oldest_awaited": 0}
    request = {"base": "later", "key": "key", "attempt": attempt}
    assert cluster.post("create", json=request).status_code == 404
    cluster.base("touch file", "--name=later")
    promise(cluster.post("create", json=request).status_code == 404)
