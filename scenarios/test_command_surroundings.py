"""What a command finds around it does not depend on its siblings or on its host."""

import shutil
import subprocess
from pathlib import Path

import pytest

from harness import TRIGGER, Cluster, Scene, known_issue, promise, sh


@known_issue(
    harm="security",
    text="Sandboxes of `enter` and `run` share the locks and FIFOs in the machine's read-only"
    " files, so siblings can block and message each other.",
)
@pytest.mark.parametrize("probe", ["flock -n 3", "! read -t 1 line <&4"], ids=["lock", "fifo"])
def test_siblings_share_no_lock_or_fifo(scene: Scene, cluster: Cluster, probe: str) -> None:
    place = scene.directory / "place"
    sh("mkdir place; touch place/lock; mkfifo place/fifo", Path())
    flags = [] if TRIGGER else [f"--private={place}"]
    opening = f"exec 3< {place}/lock 4<> {place}/fifo || exit 9"

    def start(script: str) -> subprocess.Popen:
        words = ["--", "bash", "-c", f"{opening}; {script}"]
        return cluster.start("enter", cluster.resume().path, *flags, *words)

    holder = start("flock 3; echo message >&4; echo; sleep 999")
    assert holder.stdout and holder.stdout.readline()
    code = start(probe).wait()
    assert code in (0, 1)
    promise(code == 0)


def test_a_container_survives_an_emptied_cache(cluster: Cluster) -> None:
    mount, flag = cluster.resume(), f"--image={cluster.image('echo sound > etc/data')}"
    cluster.exec(mount, "true", flag).ok()
    copies = cluster.directory / "nodes/host-0/disk/images"
    assert copies.is_dir()
    if TRIGGER:
        shutil.rmtree(copies)
    done = cluster.exec(mount, "cat /etc/data", flag)
    promise(done.code == 125 or done.out == "sound\n", done)


def test_a_damaged_file_of_an_image_is_not_the_commands_doing(cluster: Cluster) -> None:
    mount, flag = cluster.resume(), f"--image={cluster.image('echo sound > etc/data')}"
    assert cluster.exec(mount, "echo own >> /etc/passwd; exit 3", flag).code == 3
    (data,) = (cluster.directory / "nodes/host-0/disk/images").glob("*/root/etc/data")
    # This changes its stamp, and nothing that a command can use.
    data.chmod(data.stat().st_mode)
    assert cluster.exec(mount, "exit 3").code == 3
    if TRIGGER:
        data.write_text("wrong\n")
    done = cluster.exec(mount, "grep -q sound /etc/data", "--json")
    promise(done.kind == ("interrupted" if TRIGGER else "ok"), done)
    cluster.call("pause", mount.lease)
    cluster.exec(cluster.resume(mount.session), "grep -q sound /etc/data", flag).ok()


def test_a_session_has_one_limit_on_processes(cluster: Cluster) -> None:
    mount = cluster.container()
    script = "for each in $(seq 100); do sleep 999 > /dev/null 2>&1 & done"
    cluster.exec(mount, script).ok()
    cluster.call("cluster", "down")
    fewer = ["--host-arg=--container-processes=64"] * TRIGGER
    cluster.call("cluster", "up", "--runtime=runc", *fewer)
    done = cluster.exec(cluster.resume(mount.session), script)
    promise(done.code == 0, done)


def test_a_fork_keeps_its_familys_small_limit_on_processes(scene: Scene) -> None:
    few = "--host-arg=--container-processes=64"
    cluster = scene.up("--runtime=runc", few, servers=3, shards=6)
    image = cluster.image()
    # Some of their leaders have heard of the hosts only through another server.
    sessions = [cluster.create(image) for _ in range(6)]
    cluster.call("cluster", "down")
    cluster.call("cluster", "up", "--runtime=runc", *[few] * (not TRIGGER))
    script = "cat /sys/fs/cgroup/pids.max /sys/fs/cgroup/pids/pids.max; :"
    for session in sessions:
        (child,) = cluster.call("fork", session)["children"]
        done = cluster.exec(cluster.resume(child), script).ok()
        promise(done.out == "64\n", done)


@known_issue(harm="other", text="`enter` and `run` ignore a session's limits, such as `--memory`.")
def test_enter_keeps_to_the_sessions_memory(cluster: Cluster) -> None:
    mount = cluster.container("", "--memory=64m")
    run = cluster.enter if TRIGGER else cluster.exec
    done = run(mount, "dd if=/dev/zero of=/dev/null bs=200M count=1")
    promise(done.code != 0, done)


def test_a_failed_put_leaves_the_old_file(scene: Scene) -> None:
    cluster = scene.up("--host-arg=--quota-mib=8")
    mount, new = cluster.resume(), b"x" * ((20 if TRIGGER else 1) << 20)
    Path("new").write_bytes(new)
    done = cluster.run("put", mount.lease, "new", "file")
    assert bool(done.code) == TRIGGER, done
    left = (mount.path / "file").read_bytes()
    promise(left == (b"first\n" if done.code else new), len(left))
    assert [it.name for it in mount.path.iterdir()] == ["file"]
