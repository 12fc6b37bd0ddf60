"""What holds under runc must hold under gVisor. The controls use runc."""

import time

import pytest

from harness import TRIGGER, Cluster, Scene, known_issue, promise
from harness.labs import with_programs


@pytest.fixture
def cluster(scene: Scene) -> Cluster:
    return scene.up("--runtime=runsc" if TRIGGER else "--runtime=runc")


@known_issue(harm="loss", text="Under gVisor, a FIFO that a command makes is in no save or fork.")
def test_a_fifo_is_saved(cluster: Cluster) -> None:
    mount = cluster.container()
    made = cluster.exec(mount, "touch file; mkfifo pipe")
    cluster.call("sync", mount.lease)
    names = cluster.cli("ls", mount.session, "work").split()
    assert "work/file" in names
    promise(made.code or "work/pipe" in names, names)


def test_a_time_limit_kills_a_daemon(cluster: Cluster) -> None:
    mount = cluster.container()
    daemon = "(setsid sh -c 'echo $$ > pid; exec sleep 999' > /dev/null 2>&1 &); sleep 999"
    assert cluster.exec(mount, daemon, "--time-limit=8").code == 124
    time.sleep(3)
    state = cluster.exec(mount, "test -s pid && (kill -0 $(cat pid) && echo alive; :)").ok()
    promise(not state.out, state)


@known_issue(
    harm="wrong answer",
    text="Under gVisor, one command that uses up the memory kills all the others of its lease,"
    " which are marked `out_of_memory` too.",
)
def test_a_memory_hog_dies_alone(cluster: Cluster) -> None:
    mount = cluster.container("", "--memory=256m")
    waiting = "echo; until [ -e done ]; do sleep 0.1; done"
    bystander = cluster.start("exec", mount.lease, "--", "sh", "-c", waiting)
    assert bystander.stdout and bystander.stdout.readline()
    assert cluster.exec(mount, "dd if=/dev/zero of=/dev/null bs=600M count=1").code
    cluster.exec(mount, "touch done").ok()
    promise(bystander.wait() == 0, bystander.returncode)


@known_issue(harm="other", text="Under gVisor, set-id programs such as `sudo` gain no privilege.")
def test_a_set_id_program_gains_its_owner(cluster: Cluster) -> None:
    # Busybox gives its privilege up, so this takes the machine's `id`.
    mount = cluster.container(with_programs("id") + "chmod 4755 bin/id")
    user = cluster.exec(mount, "/bin/id -u", "--user=ann").ok().out
    promise(user == "0\n", user)


@known_issue(
    harm="other",
    text="Under gVisor, `/sys/fs/cgroup` is missing, so programs cannot find their limits.",
)
def test_a_container_can_read_its_memory_limit(cluster: Cluster) -> None:
    mount = cluster.container("", "--memory=256m")
    files = "/sys/fs/cgroup/memory.max /sys/fs/cgroup/memory/memory.limit_in_bytes"
    read = cluster.exec(mount, f"cat {files}; :").ok()
    promise(read.out == f"{256 << 20}\n", read)
