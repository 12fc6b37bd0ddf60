"""A local cluster that is down answers no call, wherever its directory has been."""

from pathlib import Path

from harness import TRIGGER, Scene, known_issue, promise, sh


@known_issue(
    harm="other",
    text="A local cluster's directory that is renamed while it is down keeps its old URL until"
    " `cluster up`. Its commands then reach a backup that runs at the old path.",
)
def test_a_renamed_cluster_reaches_no_successor(scene: Scene) -> None:
    cluster, aside = scene.up(), scene.cluster("aside")
    session = cluster.create()
    cluster.call("cluster", "down")
    sh("cp -a cluster backup; mv cluster aside; mv backup cluster", Path())
    cluster.call("cluster", "up")
    if not TRIGGER:
        aside.call("cluster", "up")
    aside.run("--timeout=2", "delete", session)
    promise(cluster.run("show", session).code == 0)
