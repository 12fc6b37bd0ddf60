"""A command changes only the cluster that its flags name."""

from pathlib import Path

from harness import TRIGGER, Scene, known_issue, promise, sh


@known_issue(
    harm="loss",
    text="Until a copy of a local cluster's directory is brought up, commands that name the copy"
    " act on the original. A `delete` there deletes the original's session.",
)
def test_a_command_for_a_copy_leaves_the_original_alone(scene: Scene) -> None:
    cluster, copy = scene.up(), scene.cluster("copy")
    session = cluster.create()
    cluster.call("cluster", "down")
    sh("cp -a cluster copy", Path())
    cluster.call("cluster", "up")
    if not TRIGGER:
        copy.call("cluster", "up")
    copy.run("--timeout=10", "delete", session)
    promise(cluster.run("show", session).code == 0)


@known_issue(
    harm="loss",
    text="`cluster down --purge` and the other local verbs ignore `--url`, and act on this"
    " machine's cluster. `token --retire-keys` likewise prefers `FORKLOG_AUTHORITY` to"
    " `--cluster`.",
)
def test_a_purge_that_names_another_cluster_spares_the_local_one(scene: Scene) -> None:
    own, other = scene.up(), scene.up(name="other")
    flags = other.through(other.url) if TRIGGER else [f"--cluster={other.directory}"]
    own.run(*flags, "cluster", "down", "--purge")
    promise((own.directory / "nodes").exists())
