"""A service can be process 1, and no command gains anything by what the init needs for that."""

import pytest

from harness import Cluster, Mount, Scene, eventually, promise
from harness.processes import Marked

WALLS = """grep -E '^(Cap|Seccomp:)' /proc/self/status; cat /proc/keys /proc/timer_list
echo other > /proc/sys/kernel/domainname; unshare -m true; unshare -p true; unshare -U true
mount -t proc -o nosuid,nodev,noexec proc /tmp; mount --bind /etc /tmp; ls /proc/self/fd"""
STARTUP = {"services": {"first": {"command": ["sh", "-c", "trap 'exit 3' USR1; sleep 999 & wait"]}}}


def services(cluster: Cluster, mount: Mount) -> dict:
    call = {"lease": mount.lease, "startup": STARTUP, "first": "first"}
    found = cluster.post("services", json=call).raise_for_status().json()
    return found["services"][0] if found["services"] else {}


@pytest.mark.parametrize("runtime", ["runc", "crun"])
def test_commands_join_the_first_service(scene: Scene, runtime: str) -> None:
    cluster = scene.up(f"--runtime={runtime}")
    mount = cluster.resume(cluster.create(cluster.image(), "--user=ann"))
    before = cluster.exec(mount, WALLS, "--user=0", "--no-services")
    assert "CapBnd:\t00000000a80425fb" in before.out and len(before.err.splitlines()) == 6, before
    eventually(lambda: services(cluster, mount))
    assert cluster.exec(mount, WALLS, "--user=0") == before

    cluster.exec(mount, "kill 1; kill -9 1; kill -STOP 1; echo logged > /proc/1/fd/1").ok()
    eventually(lambda: "logged" in services(cluster, mount)["output"])
    daemon = Marked("(setsid sh -c 'sleep 999; :' $0 &); sleep 999; :")
    assert cluster.run("exec", mount.lease, "--time-limit=2", *daemon.words).code == 124
    promise(not daemon.pids())

    promise(cluster.exec(mount, "kill -USR1 1; sleep 999").code == 137)
    eventually(lambda: services(cluster, mount)["exit"] == 3)
    assert cluster.exec(mount, WALLS, "--user=0") == before
