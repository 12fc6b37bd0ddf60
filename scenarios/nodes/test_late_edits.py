"""A reload ends no mount, whenever the host's settings were edited."""

import json
import shutil
import signal
from pathlib import Path

import pytest

from buckets import Bucket, Node
from harness import BINARY, PATIENCE, TRIGGER, Scene, eventually, promise, sh, within


@pytest.mark.parametrize("edited", ["configuration", "keys", "credentials", "certificate"])
def test_an_edit_just_before_a_reloads_start_ends_no_mount(scene: Scene, edited: str) -> None:
    bucket, program = Bucket(scene), Path("forklog").absolute()
    cluster, config = bucket.up("c"), Path("host.toml").absolute()
    keys = Path(shutil.copy(bucket.store.keys_file, "keys")).absolute()
    config.write_text(f'[host]\nstore = "{bucket.url("c")}"\nstore-credentials = "{keys}"\n')
    shutil.copy(BINARY, program)
    host = Node.host(cluster, "extra", f"--config={config}", program=program)
    eventually(host.is_ready)
    mount = cluster.resume(host="extra")
    program.unlink()
    # This puts the operator's edit between the old program's end and the new one's start.
    edits = {
        "configuration": f"echo 'capacty = 1' >> {config}",
        "keys": f"echo > {keys}",
        "credentials": f"rm {cluster.directory}/nodes/host-0/credentials/*",
        "certificate": f"touch {cluster.directory}/nodes/host-0/credentials/tls.pem",
    }
    edit = edits[edited] if TRIGGER else ":"
    script = f'case "$*" in *--check) ;; *) {edit};; esac; exec {BINARY} "$@"'
    program.write_text(f"#!/bin/sh\n{script}\n")
    program.chmod(0o755)
    host.process.send_signal(signal.SIGUSR2)
    eventually(
        lambda: (
            host.process.poll() is not None
            or Path("extra.log").read_text().count("starting a host") == 2
        )
    )
    if host.process.poll() is None:
        (mount.path / "after").write_text("saved")
    synced = cluster.run("sync", mount.lease)
    host.stop()
    promise(synced.code == 0, Path("extra.log").read_text())


@pytest.mark.parametrize("setting", ["check", "hide"])
def test_no_setting_passes_a_trial_and_then_stops_the_host(scene: Scene, setting: str) -> None:
    bucket, config = Bucket(scene), Path("host.toml").absolute()
    cluster = bucket.up("c")
    config.write_text("[host]\n")
    host = Node.host(cluster, "extra", f"--config={config}", f"--store={bucket.url('c')}")
    eventually(host.is_ready)
    mount = cluster.resume(host="extra")
    value = {"check": True, "hide": [f"/absent/{n:050}" for n in range(2000)]}[setting]
    config.write_text(f"[host]\n{setting} = {json.dumps(value)}\n")
    host.process.send_signal(signal.SIGUSR2)

    def is_decided() -> bool:
        log = Path("extra.log").read_text()
        return log.count("starting a host") == 2 or "could not hand over" in log

    eventually(lambda: host.process.poll() is not None or is_decided())
    synced = cluster.run("sync", mount.lease)
    host.stop()
    promise(synced.code == 0, Path("extra.log").read_text())


def test_a_program_that_is_replaced_in_the_last_instant_ends_no_mount(scene: Scene) -> None:
    bucket, program, log = Bucket(scene), Path("forklog").absolute(), Path("extra.log")
    cluster = bucket.up("c")
    program.symlink_to(BINARY)
    host = Node.host(cluster, "extra", f"--store={bucket.url('c')}", program=program)
    eventually(host.is_ready)
    mount, pid = cluster.resume(host="extra"), host.process.pid
    # Only the main thread is traced. It is held as it enters the call, until the tracer goes.
    hold = ["--trace=execve", f"--inject=execve:delay_enter={PATIENCE}s"]
    with Path("trace").open("w") as trace:
        tracer = scene.spawn("strace", f"--attach={pid}", *hold, stderr=trace)
    eventually(lambda: "attached" in Path("trace").read_text())
    host.process.send_signal(signal.SIGUSR2)
    eventually(lambda: "execve(" in Path("trace").read_text())
    sh(f"ln -sf {'/bin/false' if TRIGGER else BINARY} {program}", Path())
    tracer.kill()

    def starts(count: int) -> bool:
        def is_decided() -> bool:
            return host.process.poll() is not None or log.read_text().count("starting a") == count

        eventually(is_decided)
        return cluster.run("sync", mount.lease).code == 0

    promise(starts(2), log.read_text())
    promise(Path(f"/proc/{pid}/comm").read_text() == "forklog\n")
    # The next reload looks at the path again.
    host.process.send_signal(signal.SIGUSR2)
    promise(
        within(PATIENCE, lambda: "would not start" in log.read_text()) if TRIGGER else starts(3)
    )
    host.stop()


def test_a_zone_that_no_server_takes_is_refused(scene: Scene) -> None:
    bucket = Bucket(scene)
    cluster, flags = bucket.up("c"), [f"--store={bucket.url('c')}", f"--zone={'z' * 256}"]
    for check in (["--check"], []):
        promise(Node.host(cluster, "extra", *flags, *check).process.wait(PATIENCE) == 2)
        promise("at most 255 bytes" in Path("extra.log").read_text())
