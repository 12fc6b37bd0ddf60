"""The writable layer over an image counts against the limit of each of its lease's containers."""

from harness import TRIGGER, Cluster, eventually, known_issue, promise
from harness.processes import child_of, kill_and_await, listening_shim


@known_issue(
    harm="wrong answer",
    text="Once a container with an `--image` has died, what its writable layer holds no longer"
    " counts against its lease's memory. A program can so take nearly twice its limit, fill a"
    " small host alone, and void its own score.",
)
def test_a_layer_counts_against_the_next_container_too(cluster: Cluster) -> None:
    mount = cluster.resume(cluster.create(None, "--memory=256m"))
    image = f"--image={cluster.image()}"
    cluster.exec(mount, "dd if=/dev/zero of=/large bs=1M count=110", image).ok()
    if TRIGGER:
        kill_and_await(child_of(listening_shim(mount), "/dev/init"))
    eventually(lambda: cluster.exec(mount, "test -s /large", image).code == 0)
    done = cluster.exec(mount, "dd if=/dev/zero of=/dev/null bs=200M count=1", image, "--json")
    promise(done.json.get("out_of_memory"), done)
