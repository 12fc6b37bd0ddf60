"""A lease that has ended says why, in `show` and in the error of a later call."""

from typing import Any

import pytest

import forklog
from harness import Cluster, Scene, eventually, promise


def resume(cluster: Cluster, *flags: str) -> Any:
    return cluster.call("resume", cluster.create(), "--host=host-1", *flags)


def check_cause(cluster: Cluster, mount: Any, cause: str) -> None:
    with cluster.client() as client, pytest.raises(forklog.Fenced) as refusal:
        client.sync(mount["lease"])
    promise(refusal.value.cause == cause, refusal.value)
    shown = cluster.call("show", mount["lease"])
    promise(shown["ended"] == {"cause": cause} and not shown["live"], shown)


def test_a_lease_that_a_caller_ended_says_how(scene: Scene) -> None:
    cluster = scene.up(hosts=2)
    paused, taken, deleted = (resume(cluster) for _ in range(3))
    shown = cluster.call("show", paused["lease"])
    assert (shown["host"], shown["ended"]) == ("host-1", None)

    expired = resume(cluster, "--ttl=1s")
    cluster.call("pause", paused["lease"])
    cluster.call("resume", taken["session"], "--host=host-0", "--takeover")
    cluster.call("delete", deleted["session"], "--force")
    eventually(lambda: cluster.call("show", expired["lease"])["ended"])
    check_cause(cluster, paused, "paused")
    check_cause(cluster, taken, "taken_over")
    check_cause(cluster, deleted, "deleted")
    check_cause(cluster, expired, "expired")


def test_a_base_that_is_named_like_a_lease_is_shown(cluster: Cluster) -> None:
    base = cluster.base("touch file", "--name=l-0-50-1-1")
    promise(cluster.run("--json", "show", "l-0-50-1-1").json.get("base") == base)


@pytest.mark.parametrize(
    ("words", "cause"), [("drain host-1 --pause", "drained"), ("kill host-1", "host_lost")]
)
def test_a_lease_that_went_with_its_host_names_it(scene: Scene, words: str, cause: str) -> None:
    cluster = scene.up(hosts=2)
    mount = resume(cluster)
    cluster.call("cluster", *words.split())
    check_cause(cluster, mount, cause)
    promise("host-1" in cluster.run("sync", mount["lease"]).err)
