"""A lease remembers what its shim knew, and a service is on trial only for its own failure."""

from pathlib import Path

import pytest

from harness import TRIGGER, Cluster, Mount, eventually, promise
from harness.processes import child_of, kill_and_await, listening_shim


def replace_shim(cluster: Cluster, mount: Mount) -> None:
    if TRIGGER:
        kill_and_await(listening_shim(mount))
        assert cluster.exec(mount, ":", "--json").kind == "interrupted"


def await_exit_of_service(cluster: Cluster, mount: Mount) -> None:
    eventually(lambda: cluster.call("services", mount.lease)["services"][0].get("exit") is not None)


def test_the_repeat_of_an_ended_command_hides_no_loss(cluster: Cluster) -> None:
    mount = cluster.container()
    cluster.exec(mount, ":", "--key=old").ok()
    kill_and_await(listening_shim(mount))
    if TRIGGER:
        assert cluster.exec(mount, ":", "--key=old", "--json").kind == "interrupted"
    promise([cluster.exec(mount, ":", "--json").kind for _ in range(2)] == ["interrupted", "ok"])


def test_a_successor_has_the_image_of_a_deleted_base(cluster: Cluster) -> None:
    mount, image = cluster.resume(), cluster.image(Env=["PATH=/bin", "FROM=image"])
    cluster.exec(mount, ":", f"--image={image}").ok()
    cluster.call("delete", image)
    for flags in [], [f"--image={image}"]:
        replace_shim(cluster, mount)
        done = cluster.exec(mount, "echo $FROM", *flags)
        promise(done.out == "image\n", done)


def test_a_successor_starts_no_service_again(cluster: Cluster) -> None:
    service = '--service=db=echo "[$SECRET]" >> /starts; exec sleep 999'
    mount = cluster.resume(cluster.create(cluster.image(), service))
    cluster.call("services", mount.lease, "--env=SECRET=word")
    cluster.exec(mount, "until [ -s /starts ]; do sleep 0.1; done").ok()
    replace_shim(cluster, mount)
    listing = cluster.run("--json", "services", mount.lease)
    promise(listing.kind == ("interrupted" if TRIGGER else "ok"), listing)
    promise(cluster.exec(mount, "sleep 1; cat /starts").out == "[word]\n")


def test_a_killed_container_is_no_failed_service(cluster: Cluster) -> None:
    mount = cluster.resume(cluster.create(cluster.image(), "--service=db=exec sleep 999"))
    cluster.call("services", mount.lease)
    if not TRIGGER:
        cluster.exec(mount, ":").ok()
    kill_and_await(child_of(listening_shim(mount), "/dev/init"))
    await_exit_of_service(cluster, mount)
    kinds = [cluster.exec(mount, ":", "--json").kind for _ in range(2)]
    promise(kinds == ["interrupted", "ok"], kinds)


@pytest.mark.parametrize("way", ["exec", "put"])
def test_a_service_that_a_caller_has_broken_refuses_nothing(cluster: Cluster, way: str) -> None:
    mount = cluster.resume(cluster.create(cluster.image(), "--service=db=test ! -e /poison"))
    name = "/poison" if TRIGGER else "/other"
    if way == "exec":
        cluster.exec(mount, f"touch {name}", "--no-services").ok()
    else:
        Path("empty").touch()
        cluster.call("put", mount.lease, "empty", name)
    await_exit_of_service(cluster, mount)
    done = cluster.exec(mount, "exit 7")
    promise(done.code == 7, done)
