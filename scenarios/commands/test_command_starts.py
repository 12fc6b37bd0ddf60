"""What a command has left in its image keeps no later one from starting, or from being told why."""

import os
import shutil
import subprocess

import pytest

from harness import BINARY, TRIGGER, Result, Scene, promise, within


def test_a_working_directory_that_leads_nowhere_harms_only_commands_in_it(scene: Scene) -> None:
    cluster = scene.up("--runtime=runc")
    mount = cluster.container()
    if TRIGGER:
        cluster.exec(mount, "rm -r /work; ln -s /gone/away /work", "--cwd=/").ok()
    cluster.call("pause", mount.lease)
    ran = cluster.exec(cluster.resume(mount.session), "true", "--cwd=/")
    promise(ran.code == 0, ran)


def test_a_directory_that_cannot_be_searched_has_no_program(scene: Scene) -> None:
    cluster = scene.up("--runtime=runc")
    mount = cluster.container("mkdir -m 700 closed; touch bin/text")
    flags = ["--user=ann", f"--env=PATH={'/closed/bin:' * TRIGGER}/sbin:/bin"]
    codes = [cluster.run("exec", mount.lease, *flags, "--", it).code for it in ("absent", "text")]
    promise(codes == [127, 126], codes)


@pytest.mark.parametrize("damage", ["mkfifo etc/group", "mkfifo etc/passwd", "mkdir etc/hosts"])
def test_a_file_that_a_runtime_cannot_use_is_named(scene: Scene, damage: str) -> None:
    cluster, path = scene.up("--runtime=runc"), damage.split()[1]
    mount = cluster.resume(cluster.create(cluster.image(f"rm -f {path}; {damage}")))
    caller = cluster.start("--json", "exec", mount.lease, "--time-limit=2", "--", "true")
    promise(within(60, lambda: caller.poll() is not None))
    done = Result.of(caller)
    promise(done.kind == "invalid" and path in done.out, done)


def test_gvisor_is_known_under_any_name(scene: Scene) -> None:
    program = scene.directory / "runsc-1"
    shutil.copy(shutil.which("runsc") or "runsc", program)
    cluster = scene.up(f"--runtime={program}", "--host-arg=--runtime-arg=--network=none")
    mount = cluster.container()
    cluster.exec(mount, "echo result > /tmp/file").ok()
    cluster.call("sync", mount.lease)
    saved = cluster.run("cat", mount.session, "tmp/file")
    promise(saved.out == "result\n", saved)


def test_a_shim_that_nobody_waits_for_does_not_panic() -> None:
    """A cancelled call leaves it half of its settings, and no reader."""
    reader, writer = os.pipe()
    if TRIGGER:
        os.close(reader)
    streams = {"input": b'{"lease":', "stdout": writer, "stderr": subprocess.PIPE}
    done = subprocess.run(["forklog-shim"], executable=BINARY, timeout=60, **streams)
    os.close(writer)
    promise((done.returncode, done.stderr) == (0, b""), done)
