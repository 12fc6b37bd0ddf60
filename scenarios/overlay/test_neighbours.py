"""No shortage that passes, and no other host or lease, ends a healthy lease on an overlay."""

import fcntl
import os
import shutil
import struct
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from harness import Cluster, Scene, eventually, promise, sh, within

from .leases import ON_OVERLAY, Disk, background, out, resume, start
from .test_faults import SHUT_DOWN


@contextmanager
def without_threads(scene: Scene, cluster: Cluster) -> Iterator[Path]:
    """The host can start no thread. Its running containers are not affected."""
    group, _ = scene.cgroup("pids", cluster.pid("host-0"))
    (group / "pids.max").write_text("1")
    try:
        yield group
    finally:
        (group / "pids.max").write_text("max")


def refusals(group: Path) -> int:
    return int((group / "pids.events").read_text().split()[1])


def test_a_hosts_first_large_reply_needs_no_new_thread(scene: Scene, cluster: Cluster) -> None:
    mount = cluster.container("head -c 1000000 /dev/zero > large")
    out(cluster, mount, "cat /large > /dev/null")
    with without_threads(scene, cluster):
        result = cluster.exec(mount, "cat /large")
    promise(len(result.out) == 1_000_000, result.err)
    promise("panicked" not in cluster.log("host-0"))


def test_a_cut_waits_for_a_thread(scene: Scene, cluster: Cluster) -> None:
    mount = start(cluster)
    out(cluster, mount, "echo first > file", "--sync")
    out(cluster, mount, "echo second > file")
    with without_threads(scene, cluster) as group:
        saver = cluster.start("sync", mount.lease)
        eventually(lambda: refusals(group) >= 10 or saver.poll() is not None)
    promise(saver.wait() == 0)
    promise(cluster.cli("cat", f"{mount.session}@saved", "work/file") == "second")


def test_the_cache_gives_way_to_an_overlay(scene: Scene, cluster: Cluster) -> None:
    disks = cluster.directory / "nodes/host-0/disk"
    cluster.call("cluster", "kill", "host-0")
    sh(f"mount -t tmpfs -o size=64m disks {disks}", scene.directory)
    cluster.call("cluster", "restart", "host-0")
    mount = start(cluster, "head -c 80000000 /dev/urandom > large")
    eventually(lambda: out(cluster, mount, "wc -c < /large; cat /large > /dev/null"))
    eventually(lambda: shutil.disk_usage(disks).used > 40 << 20)
    for count in range(8):
        # The host is given time, since a writer can outrun any eviction from so small a disk.
        promise(within(10, lambda: shutil.disk_usage(disks).free > 10 << 20))
        out(cluster, mount, f"dd if=/dev/zero of={count} bs=1M count=4 conv=fsync")


def test_an_overlay_is_mounted_after_the_cache_has_been_deleted(cluster: Cluster) -> None:
    shutil.rmtree(cluster.directory / "nodes/host-0/disk")
    mount = start(cluster)
    out(cluster, mount, "echo text > file")
    cluster.call("pause", mount.lease)
    promise(out(cluster, resume(cluster, mount.session), "cat file") == "text\n")


def test_a_host_with_the_same_paths_leaves_live_disks_alone(scene: Scene, cluster: Cluster) -> None:
    mount = start(cluster)
    writer = background(cluster, mount, "echo; read line; echo text > file")
    # It stands for a container, in which those paths lead to other directories.
    script = f"mount -t tmpfs other {cluster.directory}; echo; exec sleep infinity"
    words = ["unshare", "--mount", "--propagation=private", "sh", "-ec", script]
    keeper = scene.spawn(*words, is_service=True, stdout=-1)
    assert keeper.stdout and keeper.stdout.readline()
    other = scene.cluster(inside=["nsenter", "--mount", f"--target={keeper.pid}"])
    (host,) = (
        it
        for it in other.call("cluster", "up", "--servers=1", "--hosts=1", "--shards=1")["nodes"]
        if it["name"] == "host-0"
    )
    threads = Path(f"/proc/{host['pid']}/task")
    eventually(lambda: not any(is_sweeper(it) for it in threads.iterdir()))
    other.call("cluster", "down")
    _, told = writer.communicate(b"\n")
    promise(writer.returncode == 0, told)
    cluster.call("pause", mount.lease)
    promise(cluster.cli("cat", mount.session, "work/file") == "text")


def is_sweeper(thread: Path) -> bool:
    try:
        return (thread / "comm").read_text() == "disk-sweeper\n"
    except OSError:
        return False


def test_no_program_is_blamed_for_a_disk_that_was_shut_down(cluster: Cluster) -> None:
    mount = start(cluster)
    writer = background(cluster, mount, "echo; read line; echo text > file")
    top = os.open(Disk.of(mount).upper, os.O_DIRECTORY)
    fcntl.ioctl(top, SHUT_DOWN, struct.pack("I", 2))
    os.close(top)
    _, told = writer.communicate(b"\n")
    promise(writer.returncode == 125, told)


def test_a_fork_that_moved_a_directory_leaves_no_stale_name(cluster: Cluster) -> None:
    image = cluster.image(
        "mkdir -p work/src work/far; echo old | tee work/src/a work/src/b; ln work/src/a work/far"
    )
    parent = resume(cluster, cluster.create(image, *ON_OVERLAY))
    out(cluster, parent, "cat src/*; mv src lib")
    child = resume(cluster, cluster.cli("fork", parent.lease))
    # The other name of the moved file is still the same file.
    assert out(cluster, child, "ls -lR . > /dev/null; echo new >> lib/a; cat far/a") == "old\nnew\n"
    disk = Disk.of(child)
    for mount in (child, parent):
        cluster.call("pause", mount.lease)
    eventually(disk.is_freed)
    stranger = resume(cluster, cluster.create(image, *ON_OVERLAY))
    result = cluster.exec(stranger, "ln src/b b; rm src/b; sed -i s/old/new/ b; cat b")
    promise(result.out == "new\n", result)
