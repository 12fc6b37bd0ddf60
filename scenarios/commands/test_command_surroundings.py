"""What a command finds around it does not depend on its siblings or on its host."""

import subprocess
from pathlib import Path

import pytest

from confinement.test_container_helpers import apart  # noqa: F401
from harness import TRIGGER, Cluster, Scene, promise, sh


@pytest.mark.parametrize("probe", ["flock -n 3", "! read -t 0 <&4"], ids=["lock", "fifo"])
@pytest.mark.parametrize("view", ["plain bind", "sandbox", "private"])
def test_siblings_share_locks_and_fifos_as_any_read_only_binds_do(
    scene: Scene, cluster: Cluster, probe: str, view: str
) -> None:
    place = scene.directory / "place"
    sh("mkdir place; touch place/lock; mkfifo place/fifo", Path())
    flags = [f"--private={place}"] if view == "private" else []
    opening = f"exec 3< {place}/lock 4<> {place}/fifo || exit 9"

    def start(script: str) -> subprocess.Popen:
        if view == "plain bind":
            script = f"mount -o bind,ro {place} {place} && {opening}; {script}"
            return scene.spawn("unshare", "--mount", "bash", "-c", script, stdout=subprocess.PIPE)
        words = ["--", "bash", "-c", f"{opening}; {script}"]
        return cluster.start("enter", cluster.resume().path, *flags, *words)

    holder = start("flock 3; echo message >&4; echo; sleep 999")
    assert holder.stdout and holder.stdout.readline()
    code = start(probe).wait()
    promise(code == (0 if view == "private" else 1), code)


def test_a_container_survives_an_emptied_cache(cluster: Cluster) -> None:
    mount, flag = cluster.resume(), f"--image={cluster.image('echo sound > etc/data')}"
    cluster.exec(mount, "true", flag).ok()
    copies = cluster.directory / "nodes/host-0/disk"
    assert copies.is_dir()
    if TRIGGER:
        sh("rm -rf ./*; true", copies)
    done = cluster.exec(mount, "cat /etc/data", flag)
    promise(done.out == "sound\n", done)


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
    cluster.call("cluster", "up", "--host-arg=--runtime=runc", *[few] * (not TRIGGER))
    script = "cat /sys/fs/cgroup/pids.max /sys/fs/cgroup/pids/pids.max; :"
    for session in sessions:
        (child,) = cluster.call("fork", session)["children"]
        done = cluster.exec(cluster.resume(child), script).ok()
        promise(done.out == "64\n", done)


@pytest.mark.parametrize("limit", ["--memory=64m", "--cpus=1", "--network=192.0.2.7"])
def test_enter_and_run_refuse_a_limit_that_they_cannot_keep(apart: Cluster, limit: str) -> None:  # noqa: F811
    (session,) = apart.call("fork", apart.create(None, limit))["children"]
    results = [apart.run("run", session, "--", "touch", "ran")]
    mount = apart.resume(session)
    results += [apart.enter(mount, "touch ran", *it) for it in ([], ["--in-place"])]
    promise(all(it.code == 2 and "forklog exec" in it.err for it in results), results)
    promise(not (mount.path / "ran").exists())


def test_enter_gives_no_network_to_a_session_that_has_none(apart: Cluster) -> None:  # noqa: F811
    offline, usual = (apart.resume(apart.create(None, *it)) for it in (["--network=none"], []))
    for flag in ("--share-net", "--in-place"):
        promise(apart.enter(offline, "true", flag).code == 2, flag)
    routes = "ip route show default"
    assert apart.enter(usual, routes).ok().out
    promise(not apart.enter(offline, routes).ok().out)


def test_a_failed_put_leaves_the_old_file(scene: Scene) -> None:
    cluster = scene.up("--host-arg=--quota-mib=8")
    mount, new = cluster.resume(), b"x" * ((20 if TRIGGER else 1) << 20)
    Path("new").write_bytes(new)
    done = cluster.run("put", mount.lease, "new", "file")
    assert bool(done.code) == TRIGGER, done
    left = (mount.path / "file").read_bytes()
    promise(left == (b"first\n" if done.code else new), len(left))
    assert [it.name for it in mount.path.iterdir()] == ["file"]
