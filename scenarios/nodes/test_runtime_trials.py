"""A host's trials of its runtime leave nothing behind."""

import shutil
import subprocess
from pathlib import Path

from harness import TRIGGER, Cluster, Scene, eventually, promise, within


def up_with_crun_inside(scene: Scene, script: str) -> Cluster:
    """The script runs in the bundle, in place of crun, which it knows as `$crun`."""
    wrapper = Path("wrapped").resolve()
    wrapper.write_text(f"#!/bin/sh\ncrun={shutil.which('crun')} top={wrapper.parent}\n{script}")
    wrapper.chmod(0o755)
    return scene.up(f"--runtime={wrapper}")


def test_a_host_that_is_killed_in_a_trial_leaves_no_container(scene: Scene) -> None:
    script = """$crun "$@"; status=$?
        for id; do :; done
        case $id in forklog-trial-*)
            [ -e $top/armed ] && { echo $id > $top/id; kill -9 $(cat $top/armed); }
        esac
        exit $status"""
    cluster = up_with_crun_inside(scene, script)
    mount = cluster.resume()
    Path("armed").write_text(str(cluster.pid("host-0")) * TRIGGER)
    # The first container has the host compile its filter, in a trial.
    cluster.start("exec", mount.lease, "--", "true")
    eventually(lambda: Path("id").exists() and Path("id").read_text())
    look = ["pgrep", "-f", Path("id").read_text().strip()]
    promise(within(5, lambda: subprocess.run(look, capture_output=True).returncode == 1))


def test_a_container_gets_the_filter_that_a_trial_has_compiled(scene: Scene) -> None:
    script = 'grep -qs seccomp_bpf_data config.json && touch $top/compiled; exec $crun "$@"'
    cluster = up_with_crun_inside(scene, script)
    mount = cluster.container()
    promise(Path("compiled").exists())
    promise(cluster.exec(mount, "unshare -U true").code != 0)
