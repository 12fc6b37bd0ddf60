"""forklog adds no fault to gVisor. Where that differs from Linux, plain `runsc` is the reference.

The controls use runc on both sides.
"""

import json
import time
from pathlib import Path
from subprocess import PIPE
from uuid import uuid4

import pytest

from harness import TRIGGER, Cluster, Result, Scene, promise, sh
from harness.labs import with_programs
from images import busybox_layer

RUNTIME = "runsc" if TRIGGER else "runc"
MEMORY = 256 << 20
HOG = "dd if=/dev/zero of=/dev/null bs=600M count=1"


@pytest.fixture
def cluster(scene: Scene) -> Cluster:
    return scene.up(f"--runtime={RUNTIME}")


def plain(cluster: Cluster, script: str, setup: str = ":", uid: int = 0) -> Result:
    """Runs `script` with no forklog, in `bundle/root` on the machine's own disk."""
    bundle = Path("bundle")
    bundle.mkdir()
    busybox_layer(bundle)
    sh(f"umask 022; {RUNTIME} spec; cd root; {setup}", bundle)
    config = json.loads((bundle / "config.json").read_text())
    config["root"] = {"path": "root", "readonly": False}
    config["linux"]["resources"] = {"memory": {"limit": MEMORY}}
    if TRIGGER:
        config["mounts"].append({"destination": "/sys/fs/cgroup", "type": "cgroup"})
    config["process"] |= {"cwd": "/work", "terminal": False, "args": ["sh", "-c", script]}
    config["process"] |= {"user": {"uid": uid, "gid": uid}, "noNewPrivileges": False}
    (bundle / "config.json").write_text(json.dumps(config))
    flags = ["--root=state", *["--network=none", "--overlay2=none"] * TRIGGER]
    words = [*cluster.inside, RUNTIME, *flags, "run", "--bundle=bundle", uuid4().hex]
    return Result.of(cluster.scene.spawn(*words, stdout=PIPE, stderr=PIPE))


def test_a_fifo_is_saved_or_refused(cluster: Cluster) -> None:
    mount = cluster.container()
    made = cluster.exec(mount, "mknod device c 1 3; touch file; mkfifo pipe", "--sync")
    names = cluster.cli("ls", mount.session, "work").split()
    assert "work/file" in names
    promise(("work/pipe" in names) == (made.code == 0), (made, names))


def test_the_limit_on_processes_counts_only_the_containers_own(scene: Scene) -> None:
    flags = [f"--runtime={RUNTIME}", "--host-arg=--container-processes=32"]
    cluster = scene.up(*flags, name="limited")
    mount = cluster.container()
    start = "(for _ in $(seq {}); do sleep 999 & done) > /dev/null"
    promise(cluster.exec(mount, start.format(20) + " 2>&1").code == 0)
    refused = cluster.exec(mount, start.format(20) + " 2> errors; read line < errors; echo $line")
    promise("can't fork" in refused.out, refused)


def test_a_time_limit_kills_a_daemon(cluster: Cluster) -> None:
    mount = cluster.container()
    daemon = "(setsid sh -c 'echo $$ > pid; exec sleep 999' > /dev/null 2>&1 &); sleep 999"
    assert cluster.exec(mount, daemon, "--time-limit=8").code == 124
    time.sleep(3)
    state = cluster.exec(mount, "test -s pid && (kill -0 $(cat pid) && echo alive; :)").ok()
    promise(not state.out, state)


def test_a_memory_hog_takes_others_with_it_as_under_the_runtime(cluster: Cluster) -> None:
    mount = cluster.container("", f"--memory={MEMORY}")
    waiting = "echo; until [ -e done ]; do sleep 0.1; done"
    bystander = cluster.start("--json", "exec", mount.lease, "--", "sh", "-c", waiting)
    assert bystander.stderr and bystander.stderr.readline()
    assert cluster.exec(mount, HOG).code
    cluster.exec(mount, "touch done").ok()
    outcome = Result.of(bystander).json
    said = plain(cluster, f"echo before; {HOG}; sleep 1; echo after").out.split()
    assert "before" in said
    expected = (0, False) if "after" in said else (137, True)
    promise((outcome.get("exit"), outcome.get("out_of_memory", False)) == expected, outcome)


def test_a_set_id_program_gains_what_the_runtime_gives(cluster: Cluster) -> None:
    # Busybox gives its privilege up, so this takes the machine's `id`.
    setup = with_programs("id") + "chmod 4755 bin/id"
    user = cluster.exec(cluster.container(setup), "/bin/id -u", "--user=ann").ok().out
    promise(user == plain(cluster, "/bin/id -u", setup, uid=1000).ok().out, user)


def test_a_container_finds_the_memory_limit_that_the_runtime_shows(cluster: Cluster) -> None:
    script = "cat /sys/fs/cgroup/memory.max /sys/fs/cgroup/memory/memory.limit_in_bytes; :"
    read = cluster.exec(cluster.container("", f"--memory={MEMORY}"), script).ok()
    promise(read.out == plain(cluster, script).ok().out, read)


def test_gvisor_spares_its_first_process_no_signal(cluster: Cluster) -> None:
    said = plain(cluster, "echo $$; kill $$; sleep 1; echo spared").out.split()
    assert said == (["1"] if TRIGGER else ["1", "spared"])


def test_gnu_stat_works_if_it_does_under_the_runtime(cluster: Cluster) -> None:
    setup, script = with_programs("stat"), "/bin/stat -c %F /tmp"
    done, expected = cluster.exec(cluster.container(setup), script), plain(cluster, script, setup)
    assert expected.out == "directory\n" or "cannot statx" in expected.err, expected
    promise(done == expected, (done, expected))
