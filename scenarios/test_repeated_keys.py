"""A repeated key has the effect of one call."""

from harness import TRIGGER, Cluster, known_issue, promise


@known_issue(
    harm="wrong answer",
    text="A key lasts only as long as what it made, so a `create` that is repeated after its"
    " session was deleted makes another.",
)
def test_a_key_outlasts_its_session(cluster: Cluster) -> None:
    words = ["create", cluster.base(), "--key=k"]
    first = cluster.call(*words)["session"]
    if TRIGGER:
        cluster.call("delete", first)
    repeat = cluster.run("--json", *words)
    promise(repeat.code or repeat.json["session"] == first, repeat)
