"""A full disk still gets a new shim, and a host that can make no disk says so beforehand."""

import shutil
import subprocess

import pytest

from harness import PATIENCE, Scene, promise, sh, within
from harness.processes import kill_and_await

from .leases import ON_OVERLAY, Disk, out, start

FILLERS = {
    "bytes": "cat /dev/zero >> fill/large; dd if=/dev/zero bs=1k >> fill/large",
    "inodes": "cd fill; seq 3000 | xargs touch",
}


@pytest.mark.parametrize("lack", FILLERS)
def test_a_full_disk_gets_new_shims(scene: Scene, lack: str) -> None:
    quotas = ["--host-arg=--quota-mib=16", "--host-arg=--quota-inodes=1024"]
    cluster = scene.up("--runtime=runc", *quotas)
    mount = start(cluster, "mkdir -p work/fill")
    for _ in range(3):
        assert "No space left" in cluster.exec(mount, FILLERS[lack]).err
        kill_and_await(Disk.of(mount).shim)
        # One command is told that the lease's processes have been lost.
        promise(within(20, lambda: cluster.exec(mount, "true", "--timeout=10").code == 0))
    out(cluster, mount, "rm fill/*; echo text > file", "--sync")


def test_a_host_that_can_make_no_disk_is_given_no_overlay(scene: Scene) -> None:
    program = shutil.which("mkfs.ext4", path="/usr/local/sbin:/usr/sbin:/sbin:/usr/bin:/bin")
    script = f"touch broken; mount --bind broken {program}; echo; exec sleep infinity"
    words = ["unshare", "--mount", "--propagation=private", "sh", "-ec", script]
    keeper = scene.spawn(*words, is_service=True, stdout=subprocess.PIPE)
    assert keeper.stdout and keeper.stdout.readline()
    cluster = scene.cluster(inside=["nsenter", "--mount", f"--target={keeper.pid}"])
    cluster.call("cluster", "up", "--servers=1", "--hosts=1", "--shards=1", "--runtime=runc")
    image = cluster.image()
    refused = cluster.run("--json", "resume", cluster.create(image, *ON_OVERLAY), "--host=host-0")
    promise(refused.kind == "invalid" and "overlay" in refused.out, refused)
    promise("offers no overlays" in cluster.log("host-0"))
    assert out(cluster, cluster.resume(cluster.create(image)), "echo fine") == "fine\n"


@pytest.mark.parametrize("holder", ["tmpfs", "ext4"])
def test_an_older_kernel_gets_overlays_only_where_no_write_ends_short(
    scene: Scene, holder: str
) -> None:
    cluster = scene.up("--runtime=runc")
    disks = cluster.directory / "nodes/host-0/disk"
    cluster.call("cluster", "kill", "host-0")
    if holder == "tmpfs":
        sh(f"mount -t tmpfs -o size=2g tmpfs {disks}", scene.directory)
    else:
        sh("EXT2FS_PRETEND_RO_MOUNT=1 mkfs.ext4 -qFF -O ^has_journal ext4 2g", scene.directory)
        sh(f"mount -o loop,noinit_itable ext4 {disks}", scene.directory)
    cluster.inside = ["setarch", "--uname-2.6"]
    cluster.call("cluster", "restart", "host-0")
    cluster.inside = []
    session = cluster.create(cluster.image(), *ON_OVERLAY)
    resumed = cluster.run("--json", "resume", session, "--host=host-0")
    promise(resumed.kind == ("ok" if holder == "ext4" else "invalid"), resumed)
    promise(("on ext4 or XFS" in cluster.log("host-0")) == (holder != "ext4"))


@pytest.mark.parametrize("quota", [300, 65536])
def test_a_deleted_file_gives_the_host_its_room_back(scene: Scene, quota: int) -> None:
    cluster = scene.up("--runtime=runc", f"--host-arg=--quota-mib={quota}")
    disks = cluster.directory / "nodes/host-0/disk"
    sh("EXT2FS_PRETEND_RO_MOUNT=1 mkfs.ext4 -qFF -O ^has_journal ext4 2g", scene.directory)
    sh(f"mount -o loop,noinit_itable ext4 {disks}", scene.directory)
    mount = start(cluster)
    kept = out(cluster, mount, "head -c 3000000 /dev/urandom | tee kept | md5sum; sync kept")
    before = shutil.disk_usage(disks).used
    out(cluster, mount, "dd if=/dev/zero of=scratch bs=1M count=150 conv=fsync; rm scratch")
    promise(within(PATIENCE, lambda: shutil.disk_usage(disks).used < before + (64 << 20)))
    promise(out(cluster, mount, "dd if=kept iflag=direct bs=1M | md5sum", "--sync") == kept)
