"""A repeated key has the effect of one call."""

from harness import TRIGGER, Cluster, promise


def test_a_key_outlasts_its_session(cluster: Cluster) -> None:
    words = ["create", cluster.base(), "--key=k"]
    first = cluster.call(*words)["session"]
    if TRIGGER:
        cluster.call("delete", first)
    repeat = cluster.run("--json", *words)
    promise(repeat.code or repeat.json["session"] == first, repeat)


def test_a_deleted_sessions_key_takes_no_other_request(cluster: Cluster) -> None:
    words = ["create", cluster.base(), "--key=k"]
    first = cluster.call(*words)["session"]
    if TRIGGER:
        cluster.call("delete", first)
    other = cluster.run("--json", *words, "--label=request=other")
    promise(other.kind == "key_reused", other)
