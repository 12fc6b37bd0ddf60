"""A step's result may depend on its runtime."""

from harness import Scene

from .tools import build, cached, context


def test_a_step_is_cached_for_one_runtime(scene: Scene) -> None:
    cluster = scene.up("--runtime=runc")
    cluster.image("", "--name=busybox")
    directory = context("FROM busybox\nRUN true")
    assert cached(build(cluster, directory)) == [True, False]
    assert cached(build(cluster, directory, "--runtime=runc")) == [True, True]
    cluster.call("cluster", "down")
    cluster.call("cluster", "up", "--runtime=runsc")
    assert cached(build(cluster, directory)) == [True, False]
