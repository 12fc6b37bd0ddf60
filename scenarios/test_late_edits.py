"""A reload ends no mount, whenever the host's settings were edited."""

import shutil
import signal
from pathlib import Path

from buckets import Bucket, Node
from harness import BINARY, TRIGGER, Scene, eventually, known_issue, promise


@known_issue(
    harm="loss",
    text="Settings that change in the instant between a reload's last look and its start can end a "
    "host's mounts.",
)
def test_an_edit_just_before_a_reloads_start_ends_no_mount(scene: Scene) -> None:
    bucket, program = Bucket(scene), Path("forklog").absolute()
    cluster, config = bucket.up("c"), Path("host.toml").absolute()
    config.write_text(f'[host]\nstore = "{bucket.url("c")}"\n')
    shutil.copy(BINARY, program)
    host = Node.host(cluster, "extra", f"--config={config}", program=program)
    eventually(host.is_ready)
    mount = cluster.resume(host="extra")
    program.unlink()
    # This puts the operator's edit between the old program's end and the new one's start.
    edit = f"echo '{'capacty' if TRIGGER else 'capacity'} = 7' >> {config}"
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
    synced = cluster.run("sync", mount.lease)
    host.stop()
    promise(synced.code == 0, Path("extra.log").read_text())
