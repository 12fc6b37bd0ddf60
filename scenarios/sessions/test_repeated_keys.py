"""A repeated key has the effect of one call."""

import pytest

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


@pytest.mark.parametrize("call", [["resume"], ["fork", "--resume"]], ids=["resume", "spawn"])
def test_an_owner_that_is_refused_for_an_image_leaves_the_key_free(
    cluster: Cluster, call: list[str]
) -> None:
    words = ["--json", *call, cluster.create(cluster.image()), "--key=k"]
    if TRIGGER:
        assert cluster.run(*words, "--owner=7:7").kind == "invalid"
    sessions = cluster.call("list")["sessions"]
    corrected = cluster.run(*words)
    promise(len(sessions) == 1 and corrected.kind == "ok", (sessions, corrected))
