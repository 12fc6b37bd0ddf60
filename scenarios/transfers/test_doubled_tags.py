"""No name can hide a spelling of another."""

from harness import TRIGGER, Cluster, promise, sh


def test_a_doubled_tag_takes_no_spelling_of_another_name(cluster: Cluster) -> None:
    cluster.base("echo first > file", "--name=task")
    sh("mkdir other; echo second > other/file", cluster.scene.directory)
    name = "task:latest:latest" if TRIGGER else "task:latest"
    assert cluster.run("--json", "import", "other", f"--name={name}").json
    promise(cluster.cli("cat", cluster.create("task:latest"), "file") == "first")
