"""A container's limits mean the same under gVisor as under runc."""

from harness import TRIGGER, Scene, known_issue, promise

RUNTIME = "--runtime=runsc" if TRIGGER else "--runtime=runc"


@known_issue(
    harm="other",
    text="Under gVisor, its own 55 MiB count against a container's limit on memory.",
)
def test_a_program_can_use_its_containers_memory(scene: Scene) -> None:
    cluster = scene.up(RUNTIME)
    mount = cluster.resume(cluster.create(cluster.image(), "--memory=256m"))
    cluster.exec(mount, "true").ok()
    done = cluster.exec(mount, "dd if=/dev/zero of=/dev/null bs=244M count=1", "--json")
    promise(done.code == 0, done)
