"""A write at a lease's path is in its session, or fails."""

import contextlib
from pathlib import Path

from harness import TRIGGER, Cluster, Mount, Scene, eventually, promise


def age(cluster: Cluster, leases: int) -> Mount:
    """Ends a lease, and leaves what so many later ones would, in a fraction of the time."""
    mount = cluster.resume()
    place = mount.path.parent
    cluster.call("pause", mount.lease)
    eventually(place.is_symlink)
    target = place.readlink()
    for number in range(leases):
        place.with_name(f"l-0-0-{1000 + number}-1").symlink_to(target)
    cluster.call("cluster", "restart", "host-0")
    return mount


def can_be_made(path: Path) -> bool:
    with contextlib.suppress(OSError):
        (path / "out").mkdir(parents=True)
    return path.exists()


def test_the_path_of_a_long_ended_lease_cannot_be_made_again(scene: Scene) -> None:
    promise(not can_be_made(age(scene.up(), 60_000 if TRIGGER else 0).path))


def test_a_lease_in_a_batch_works_as_any_other(cluster: Cluster) -> None:
    mounts = age(cluster, 50_000).path.parents[1]
    mount = cluster.resume()
    assert mount.path.parents[3] == mounts
    cluster.exec(mount, "echo exec > log", f"--image={cluster.image()}").ok()
    cluster.call("cluster", "restart", "host-0", "--keep-mounts")
    for name in (mount.lease, mount.path):
        cluster.run("enter", name, "--", "sh", "-c", "echo enter >> log").ok()
        cluster.call("sync", name)
    assert cluster.cli("cat", f"{mount.session}@saved", "log").split() == ["exec", *["enter"] * 2]

    abandoned = cluster.resume()
    assert cluster.enter(mount, f"test -e {abandoned.path}").code == 1
    cluster.call("pause", mount.path)
    eventually(mount.path.parents[2].is_symlink)
    cluster.call("cluster", "kill", "host-0")
    cluster.call("cluster", "restart", "host-0")
    assert abandoned.path.parents[2].is_symlink() and not any((mounts / ".batched").iterdir())
    promise(not can_be_made(mount.path) and not can_be_made(abandoned.path))
