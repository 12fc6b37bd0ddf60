"""Under faults an overlay loses no synced write, and leaves nothing frozen or attached."""

import fcntl
import os
import re
import signal
import struct
import threading
import time
from pathlib import Path

import pytest

from harness import PATIENCE, Cluster, Mount, Request, Scene, eventually, promise, sh, within
from harness.processes import kill_and_await

from .leases import Disk, background, compiled, out, resume, start

SHUT_DOWN = 0x8004_587D
WRITER = "echo; read line; echo > file"
# Its page keeps every cut from doing without a freeze. It then writes bytes that it has never read.
COLD_WRITER = """
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

int main(void) {
    int own = open("own", O_RDWR | O_CREAT, 0644), cold = open("/cold", O_RDONLY);
    char byte, *bytes = mmap(0, 4096, PROT_READ, MAP_PRIVATE, cold, 4 << 20);
    mmap(0, 4096, PROT_WRITE, MAP_SHARED, own, 0);
    int log = creat("log", 0644);
    return write(1, "\\n", 1) < 0 || read(0, &byte, 1) < 0 || write(log, bytes, 4096) < 0;
}
"""


def with_stuck_writer(cluster: Cluster, mount: Mount) -> Disk:
    out(cluster, mount, "echo saved > kept", "--sync")
    writer, disk = background(cluster, mount, WRITER), Disk.of(mount)
    disk.freeze()
    assert writer.stdin
    writer.stdin.close()
    eventually(lambda: has_stuck_process(disk))
    return disk


def has_stuck_process(disk: Disk) -> bool:
    statuses = Path(f"/proc/{disk.shim}/root/proc").glob("[0-9]*/stat")
    return any(re.search(r"\((sh|program)\) D", it.read_text()) for it in statuses)


def test_a_host_that_dies_in_a_cut_leaves_no_disk(cluster: Cluster) -> None:
    disk = with_stuck_writer(cluster, start(cluster))
    cluster.call("cluster", "kill", "host-0")
    eventually(disk.is_freed)


def test_the_next_host_frees_a_disk_whose_shim_died_too(cluster: Cluster) -> None:
    mount = start(cluster)
    disk = with_stuck_writer(cluster, mount)
    os.kill(disk.shim, signal.SIGKILL)
    kill_and_await(cluster.pid("host-0"))
    assert not disk.is_freed()
    cluster.call("cluster", "restart", "host-0")
    eventually(disk.is_freed)
    assert out(cluster, resume(cluster, mount.session, "--takeover"), "cat kept") == "saved\n"


def test_the_next_shim_has_what_a_killed_one_had_not_saved(cluster: Cluster) -> None:
    mount = start(cluster, "mkdir -p work; echo old > work/one; ln work/one work/two")
    out(cluster, mount, "echo new >> one; echo made > three")
    kill_and_await(Disk.of(mount).shim)
    # One command is told that the lease's processes have been lost.
    eventually(lambda: cluster.exec(mount, "true").code == 0)
    assert out(cluster, mount, "echo last >> two; cat one three") == "old\nnew\nlast\nmade\n"
    cluster.call("pause", mount.lease)
    saved = out(cluster, resume(cluster, mount.session), "cat one three; stat -c %h two")
    assert saved == "old\nnew\nlast\nmade\n2\n"


def test_writers_go_on_while_a_cut_waits_for_the_store(scene: Scene) -> None:
    flags = ["--runtime=runc", "--host-arg=--unsaved-memory-mib=1"]
    cluster, proxy = scene.up_behind_proxy(*flags)
    mount, has_pack, released = (
        start(cluster, "", "--cpus=0.5"),
        threading.Event(),
        threading.Event(),
    )
    scene.cleanup.callback(released.set)

    def hold(request: Request) -> None:
        if request.method == "PUT" and "/packs/" in request.path:
            has_pack.set()
            released.wait(PATIENCE * 2)

    proxy.rule = hold
    script = "echo; head -c 40000000 /dev/urandom > large; while :; do echo >> count; done"
    background(cluster, mount, script)
    count = Disk.of(mount).upper / "work/count"
    eventually(count.exists)
    saver = cluster.start("sync", mount.lease)
    assert has_pack.wait(PATIENCE)
    size = count.stat().st_size
    eventually(lambda: count.stat().st_size > size)
    assert saver.poll() is None
    released.set()
    assert saver.wait() == 0


@pytest.mark.parametrize("then", ["exec /program", "echo; read line; echo >> /cold"])
def test_writers_go_on_while_another_waits_for_the_store(scene: Scene, then: str) -> None:
    cluster, proxy = scene.up_behind_proxy("--runtime=runc")
    mount = start(cluster, f"head -c 9000000 /dev/urandom > cold; {compiled(COLD_WRITER)}")
    stuck, released = background(cluster, mount, then), threading.Event()
    scene.cleanup.callback(released.set)
    background(cluster, mount, "echo; while :; do echo >> count; done")
    disk, is_held = Disk.of(mount), threading.Event()
    count = disk.upper / "work/count"

    def hold(request: Request) -> None:
        if request.method == "GET" and "/packs/" in request.path:
            is_held.set()
            released.wait(PATIENCE * 2)

    # No background save follows this one for seconds.
    cluster.call("sync", mount.lease)
    proxy.rule = hold
    assert stuck.stdin
    stuck.stdin.close()
    eventually(lambda: is_held.is_set() and has_stuck_process(disk))
    saver = cluster.start("sync", mount.lease)
    # A freeze that is going to begin has done so by then. A later one could only pass unseen.
    time.sleep(1)
    size = count.stat().st_size
    promise(within(PATIENCE / 4, lambda: count.stat().st_size > size + 1))
    assert stuck.poll() is None
    released.set()
    assert (saver.wait(), stuck.wait()) == (0, 0)


def test_a_writer_past_the_quota_is_refused_and_the_lease_goes_on(scene: Scene) -> None:
    cluster = scene.up(
        "--runtime=runc", "--host-arg=--quota-mib=16", "--host-arg=--quota-inodes=2000"
    )
    mount = start(cluster)
    for script in ["cat /dev/zero > large", "mkdir many; cd many; seq 3000 | xargs touch"]:
        result = cluster.exec(mount, script)
        assert result.code != 0 and "No space left" in result.err
        cluster.call("sync", mount.lease)
        out(cluster, mount, "rm -rf large many")
    out(cluster, mount, "echo text > file")
    cluster.call("pause", mount.lease)
    assert out(cluster, resume(cluster, mount.session), "ls; cat file") == "file\ntext\n"


def test_a_write_that_the_hosts_disk_has_lost_ends_the_lease(scene: Scene) -> None:
    cluster = scene.up("--runtime=runc")
    disks = cluster.directory / "nodes/host-0/disk"
    sh(f"mount -t tmpfs -o size=24m disks {disks}", scene.directory)
    mount = start(cluster)
    out(cluster, mount, "echo saved > kept; head -c 4000000 /dev/zero > room", "--sync")
    # The command ignores its error, and the host has room again by the time that it is heard from.
    filler, upper = disks / "filler", Disk.of(mount).upper
    with cluster.frozen("host-0"):
        sh(f"cat /dev/zero > {filler} || :", scene.directory)
        script = "head -c 2000000 /dev/urandom > lost; ! sync lost"
        sh(script, upper / "work")
        filler.unlink()
    promise(cluster.run("--json", "exec", mount.lease, "--", "echo").kind == "fenced")
    later = resume(cluster, mount.session, "--takeover")
    promise(out(cluster, later, "ls; cat kept") == "kept\nroom\nsaved\n")


@pytest.mark.parametrize("is_freed", [False, True])
def test_no_program_is_blamed_for_a_direct_write_to_a_full_host(
    scene: Scene, is_freed: bool
) -> None:
    """The host's disk is an ext4, which still counts some room as free when it is full."""
    cluster = scene.up("--runtime=runc")
    disks = cluster.directory / "nodes/host-0/disk"
    # Without this variable it would look at every mount of the machine, and wait for frozen ones.
    sh("EXT2FS_PRETEND_RO_MOUNT=1 mkfs.ext4 -qFF ext4 128m", scene.directory)
    sh(f"mount -o loop ext4 {disks}", scene.directory)
    mount, other = start(cluster), start(cluster)
    script = "echo; read line; dd if=/dev/zero of=new bs=1M count=4 oflag=direct 2>&-; read line"
    writer = background(cluster, mount, script)
    assert writer.stdin
    sh(f"fallocate -l 1g {disks}/filler || cat /dev/zero >> {disks}/filler || :", scene.directory)
    disk = Disk.of(mount)
    before = disk.written_sectors()
    writer.stdin.write(b"\n")
    writer.stdin.flush()
    eventually(lambda: disk.is_freed() or disk.written_sectors() > before)
    if is_freed:
        # A starved host might take no sample of its own in so short a time.
        cluster.exec(other, "true")
        (disks / "filler").unlink()
    _, told = writer.communicate()
    promise(writer.returncode == 125, told)


def test_no_program_is_blamed_for_a_direct_write_that_a_roomy_host_has_failed(scene: Scene) -> None:
    """The host's disk is thinly provisioned, so it still shows room once its pool is used up."""
    cluster = scene.up("--runtime=runc")
    disks = cluster.directory / "nodes/host-0/disk"
    sh("mkdir pool; mount -t tmpfs -o size=64m pool pool", scene.directory)
    sh("EXT2FS_PRETEND_RO_MOUNT=1 mkfs.ext4 -qFF -O ^has_journal pool/ext4 2g", scene.directory)
    sh(f"mount -o loop,noinit_itable pool/ext4 {disks}", scene.directory)
    mount, bystander = start(cluster), start(cluster)
    write = "dd if=/dev/zero of=new bs=1M count=4 oflag=direct"
    out(cluster, mount, f"{write}; echo saved > kept", "--sync")
    sh("cat /dev/zero > pool/filler || :", scene.directory)
    ended = cluster.run("--json", "exec", mount.lease, "--", "sh", "-c", f"{write} seek=4")
    promise(ended.kind == "fenced", ended)
    (scene.directory / "pool/filler").unlink()
    assert out(cluster, bystander, "echo fine") == "fine\n"
    assert out(cluster, resume(cluster, mount.session, "--takeover"), "cat kept") == "saved\n"


def test_no_program_is_blamed_for_a_read_that_the_hosts_disk_has_failed(scene: Scene) -> None:
    cluster = scene.up("--runtime=runc")
    disks = cluster.directory / "nodes/host-0/disk"
    sh("EXT2FS_PRETEND_RO_MOUNT=1 mkfs.ext4 -qFF -O ^has_journal ext4 2g", scene.directory)
    sh(f"mount -o loop,noinit_itable ext4 {disks}", scene.directory)
    mount = start(cluster)
    out(cluster, mount, "dd if=/dev/urandom of=file bs=1M count=4 oflag=direct", "--sync")
    top = os.open(disks, os.O_DIRECTORY)
    fcntl.ioctl(top, SHUT_DOWN, struct.pack("I", 0))
    os.close(top)
    words = ["dd", "if=file", "of=/dev/null", "bs=1M", "iflag=direct"]
    ended = cluster.run("--json", "exec", mount.lease, "--", *words)
    promise(ended.kind == "fenced", ended)


def test_an_upgrade_in_place_is_refused_until_the_host_is_drained(cluster: Cluster) -> None:
    mount, other = start(cluster), cluster.container()
    refused = cluster.run("cluster", "restart", "host-0", "--keep-mounts")
    assert refused.code != 0 and "drain" in refused.err
    out(cluster, mount, "echo text > file")
    cluster.call("pause", mount.lease)
    cluster.call("cluster", "restart", "host-0", "--keep-mounts")
    out(cluster, other, "true")
    assert out(cluster, resume(cluster, mount.session), "cat file") == "text\n"
