"""Containers that fill their host run short before it does, and nobody is scored for that."""

import os
import re
import subprocess
from pathlib import Path

import pytest

from harness import PATIENCE, TRIGGER, Cluster, Mount, Result, Scene, eventually, promise, within
from harness.processes import child_of, listening_shim

# It prints once it has its memory, which it keeps until its input ends.
HOLD = "exec 3<&0; dd if=/dev/zero bs={}M count=1 | (head -c 1; read line <&3; cat > /dev/null)"
# It goes on after a refusal, which ends only the inner shell.
FORKS = "(for _ in $(seq {}); do sleep 999 & done) > /dev/null 2>&1"


def confine_host(scene: Scene, cluster: Cluster, controller: str) -> Path:
    """Restarts the host below a new cgroup, which holds its containers too."""
    group, _ = scene.cgroup(controller)
    (group / "host").mkdir()
    cluster.call("cluster", "kill", "host-0")
    cluster.inside = ["sh", "-c", 'echo $$ > "$0/cgroup.procs" && exec "$@"', f"{group}/host"]
    cluster.call("cluster", "restart", "host-0")
    cluster.inside = []
    return group


def memory_file(group: Path, version_1: str, version_2: str) -> Path:
    return next(it for it in (group / version_1, group / version_2) if it.exists())


def commons_of(mount: Mount) -> str:
    table = Path(f"/proc/{child_of(listening_shim(mount), '/dev/init')}/cgroup").read_text()
    found = re.findall(r"forklog\.\w+", table)
    promise(found, table)
    return found[0]


@pytest.mark.parametrize("runtime", ["runc", "crun"])
def test_a_neighbours_processes_fail_no_command_and_spare_the_host(
    scene: Scene, runtime: str
) -> None:
    cluster = scene.up(f"--runtime={runtime}")
    group = confine_host(scene, cluster, "pids")
    (group / "pids.max").write_text("1000")
    hog, neighbour = cluster.container(), cluster.container()
    cluster.exec(hog, FORKS.format(1000 if TRIGGER else 10))
    done = cluster.exec(neighbour, FORKS.format(100), "--json")
    promise(done.kind == ("interrupted" if TRIGGER else "ok"), done)
    (commons,) = group.rglob("forklog.*")
    promise((commons / "pids.max").read_text() == "750\n")
    cluster.call("pause", hog.lease)
    eventually(lambda: int((commons / "pids.current").read_text()) < 300)
    promise(cluster.exec(neighbour, FORKS.format(100)).code == 0)


@pytest.mark.parametrize("runtime", ["runc", "crun"])
def test_containers_leave_their_host_its_memory(scene: Scene, runtime: str) -> None:
    cluster = scene.up(f"--runtime={runtime}")
    group = confine_host(scene, cluster, "memory")
    memory_file(group, "memory.limit_in_bytes", "memory.max").write_text(str(1200 << 20))
    hog, quiet = cluster.container(), cluster.container()
    waiting = cluster.start("exec", quiet.lease, "--", "cat", stdin=subprocess.PIPE)
    done = cluster.exec(hog, HOLD.format(950 if TRIGGER else 100), "--json")
    promise(done.kind == ("interrupted" if TRIGGER else "ok"), done)
    promise(Result.of(waiting).code == 0)


@pytest.mark.parametrize("runtime", ["runc", "crun"])
def test_a_container_that_was_once_full_is_not_scored_for_its_neighbours(
    scene: Scene, runtime: str
) -> None:
    cluster = scene.up(f"--runtime={runtime}", "--host-arg=--container-processes=200")
    (confine_host(scene, cluster, "pids") / "pids.max").write_text("600")
    victim, *hogs = (cluster.container() for _ in range(4))
    for _ in range(2):
        own = cluster.exec(victim, FORKS.format(250), "--json")
        promise(own.kind == "ok" and own.code != 0, own)
        cluster.exec(victim, "kill -9 -1", "--json")
        eventually(lambda: cluster.exec(victim, "pidof sleep").code == 1)
    for hog in hogs:
        cluster.exec(hog, FORKS.format(140)).ok()
    done = cluster.exec(victim, FORKS.format(60), "--json")
    promise(done.kind == "interrupted", done)


def test_a_refusal_to_a_starting_service_is_not_scored(scene: Scene, cluster: Cluster) -> None:
    (confine_host(scene, cluster, "pids") / "pids.max").write_text("600")
    cluster.exec(cluster.container(), FORKS.format(350)).ok()
    service = f"--service=server={FORKS.format(200)}; kill -9 -1; exec sleep 999"
    done = cluster.exec(cluster.resume(cluster.create(cluster.image(), service)), "false", "--json")
    promise(done.kind == "interrupted", done)


def test_gvisor_does_not_hang_in_its_start_on_a_full_host(scene: Scene) -> None:
    cluster = scene.up("--runtime=runsc")
    group, image = confine_host(scene, cluster, "pids"), cluster.image()
    cluster.exec(cluster.resume(cluster.create(image)), "true").ok()
    (commons,) = group.rglob("forklog.*")
    most, kinds = commons / "pids.max", []
    # Each start gets further before it is refused a thread.
    for room in range(2, 40, 6):
        most.write_text(str(int((commons / "pids.current").read_text()) + room))
        mount = cluster.resume(cluster.create(image))
        caller = cluster.start("--json", "exec", mount.lease, "--", "true")
        promise(within(PATIENCE, lambda caller=caller: caller.poll() is not None), room)
        kinds.append(Result.of(caller).kind)
        most.write_text("max")
        promise(within(PATIENCE, lambda mount=mount: cluster.exec(mount, "true").code == 0), room)
        cluster.call("pause", mount.lease)
    promise("interrupted" in kinds and set(kinds) <= {"ok", "interrupted"}, kinds)


def test_no_command_fails_with_a_score_while_its_host_is_out_of_memory(
    scene: Scene, cluster: Cluster
) -> None:
    group = confine_host(scene, cluster, "memory")
    memory_file(group, "memory.limit_in_bytes", "memory.max").write_text(str(1200 << 20))
    hog, quiet = cluster.container(), cluster.container()
    words = ["--json", "exec", quiet.lease, "--", "sh", "-c", "echo; cat; exit 3"]
    failing = cluster.start(*words, stdin=subprocess.PIPE)
    assert failing.stderr and failing.stderr.readline()
    assert cluster.exec(hog, HOLD.format(950), "--json").kind == "interrupted"
    promise(Result.of(failing).kind == "interrupted")
    promise(cluster.exec(quiet, "exit 3").code == 3)


def test_no_shortage_of_memory_hides_behind_an_exit_of_0_or_between_commands(
    scene: Scene, cluster: Cluster
) -> None:
    group = confine_host(scene, cluster, "memory")
    memory_file(group, "memory.limit_in_bytes", "memory.max").write_text(str(800 << 20))
    hog, wrapper, worker = (cluster.container() for _ in range(3))
    cluster.exec(worker, "sleep 999 > /dev/null 2>&1 &").ok()
    words = ["--json", "exec", wrapper.lease, "--", "sh", "-c", "echo; cat"]
    wrapping = cluster.start(*words, stdin=subprocess.PIPE)
    assert wrapping.stderr and wrapping.stderr.readline()
    hogs = "for _ in 1 2 3 4 5; do dd if=/dev/zero of=/dev/null bs=650M count=1; sleep 2; done"
    assert cluster.exec(hog, hogs, "--json").kind == "interrupted"
    promise(Result.of(wrapping).kind == "interrupted")
    promise([cluster.exec(worker, "exit 3").code for _ in range(2)] == [125, 3])


def test_a_lowered_cap_on_memory_fails_no_new_container(scene: Scene, cluster: Cluster) -> None:
    group = confine_host(scene, cluster, "memory")
    cap = memory_file(group, "memory.limit_in_bytes", "memory.max")
    cap.write_text(str(2000 << 20))
    words = ["exec", cluster.container().lease, "--", "sh", "-c", HOLD.format(700)]
    holder = cluster.start(*words, stdin=subprocess.PIPE)
    assert holder.stdout and holder.stdout.read(1)
    cap.write_text(str(900 << 20))
    promise(cluster.exec(cluster.container(), "true").code == 0)
    holder.communicate()
    cluster.container()
    (commons,) = group.rglob("forklog.*")
    promise((commons / cap.name).read_text() == f"{675 << 20}\n")


@pytest.mark.parametrize("runtime", ["runc", "crun"])
def test_containers_weigh_a_thread_each_below_their_host(scene: Scene, runtime: str) -> None:
    cluster = scene.up(f"--runtime={runtime}")
    group = confine_host(scene, cluster, "cpu")
    for _ in range(2):
        cluster.container()
    (commons,) = group.rglob("forklog.*")
    if (commons / "cpu.shares").exists():
        promise((commons / "cpu.shares").read_text() == "2048\n")
    else:
        promise((commons / "cpu.weight").read_text() == (group / "host/cpu.weight").read_text())


def test_a_hosts_code_stays_in_memory(cluster: Cluster) -> None:
    regions = Path(f"/proc/{cluster.pid('host-0')}/smaps").read_text()
    flags = re.findall(r"^\S+ r-xp [^\n]*/.*?^VmFlags:([^\n]*)", regions, re.M | re.S)
    promise(flags and all("lo" in it.split() for it in flags), flags)


@pytest.mark.parametrize("runtime", ["runc", "crun"])
@pytest.mark.parametrize("ending", [["down"], ["kill", "host-0"]])
def test_the_containers_cgroup_goes_with_its_host(
    scene: Scene, runtime: str, ending: list[str]
) -> None:
    cluster = scene.up(f"--runtime={runtime}")
    name = commons_of(cluster.container())
    cluster.call("cluster", *ending)
    eventually(lambda: not any(top.endswith(name) for top, _, _ in os.walk("/sys/fs/cgroup")))
