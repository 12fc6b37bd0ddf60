"""A command that is given no input has `/dev/null`, since some programs treat a pipe otherwise."""

from pathlib import Path

import pytest

from harness import Cluster, Scene, eventually, promise

KIND = "if [ -c /proc/self/fd/0 ]; then echo device; else echo pipe; fi; cat"


@pytest.mark.parametrize("runtime", ["runc", "runsc"])
def test_only_a_given_input_is_a_pipe(scene: Scene, runtime: str) -> None:
    cluster = scene.up(f"--runtime={runtime}")
    mount = cluster.container()
    with cluster.client() as client:
        seen = [client.exec(mount.lease, "sh", "-c", KIND, **it) for it in ({}, {"stdin": b""})]
    promise([(it.returncode, it.stdout) for it in seen] == [(0, b"device\n"), (0, b"pipe\n")], seen)
    promise(cluster.exec(mount, KIND).out == "device\n")
    promise(cluster.exec(mount, KIND, given=b"").out == "pipe\n")


def test_no_command_chooses_the_input_of_the_next(cluster: Cluster) -> None:
    mount = cluster.container()
    cluster.exec(mount, "rm /dev/null; echo planted > /dev/null").ok()
    promise(cluster.exec(mount, KIND).out == "device\n")


def test_a_builds_step_and_a_service_have_no_pipe(cluster: Cluster) -> None:
    cluster.image("", "--name=start")
    Path("context").mkdir()
    Path("context/Dockerfile").write_text(f"FROM start\nRUN ({KIND}) > /step\n")
    base = cluster.call("build", "context", "--name=built")["base"]
    mount = cluster.resume(cluster.create(base, f"--service=it=({KIND}) > /new; mv /new /service"))
    eventually(lambda: cluster.exec(mount, "test -e /service").code == 0)
    promise(cluster.exec(mount, "cat /step /service").out == "device\ndevice\n")
