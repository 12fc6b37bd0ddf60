"""A program can keep its host from getting a core, so that is no stall."""

import contextlib
import os
import time
from pathlib import Path

import pytest

from harness import TRIGGER, Cluster, Result, Scene, promise
from outcomes.test_command_clocks import is_only_timed_out, start
from outcomes.test_stalls import SAVE

pytestmark = pytest.mark.usefixtures("ahead_of_others")
# A lease would lapse after 8 s.
STARVED_SECONDS = 3


def schedule(host: int, name: str, policy: int, cores: set[int]) -> None:
    """Applies to those of its threads whose names start so."""
    for thread in Path(f"/proc/{host}/task").iterdir():
        with contextlib.suppress(ProcessLookupError, FileNotFoundError):
            if (thread / "comm").read_text().startswith(name):
                os.sched_setaffinity(int(thread.name), cores)
                os.sched_setscheduler(int(thread.name), policy, os.sched_param(0))


@pytest.mark.parametrize("threads", ["", "tokio"], ids=["all threads", "its runtime"])
def test_a_starved_host_counts_no_stall(scene: Scene, cluster: Cluster, threads: str) -> None:
    mount, host, cores = cluster.container(), cluster.pid("host-0"), os.sched_getaffinity(0)
    core = sorted(cores)[host % len(cores)]
    spin = "nice", "-n", "-20", "taskset", "-c", core, "sh", "-c", "while :; do :; done"
    script = f"{SAVE}; echo; until [ -e go ]; do {SAVE}; done"
    # A request is then on its way at nearly every moment, and its answer lies unread.
    with cluster.faults("--latency-ms=100"):
        caller = start(cluster, mount, 600, "--", "sh", "-c", script)
        spinners = [scene.spawn(*spin) for _ in range(4 * TRIGGER)]
        schedule(host, threads, os.SCHED_IDLE, {core})
        time.sleep(STARVED_SECONDS)
        for spinner in spinners:
            spinner.kill()
        schedule(host, threads, os.SCHED_OTHER, cores)
        (mount.path / "work/go").touch()
        done = Result.of(caller)
    promise(done.code == 0 and "lease_outage_seconds" not in done.json, done)


def test_a_program_that_thrashes_at_its_limits_causes_no_stall(cluster: Cluster) -> None:
    """Its files do not fit its memory, and it keeps its cores, its mount and its server busy."""
    files = "for it in 1 2 3 4; do head -c 32M /dev/urandom > cold$it; done"
    mount = cluster.container(files, "--memory=48m", "--cpus=1")
    reads = "while :; do cat /cold$it > /dev/null; done"
    script = f"for it in 1 2 3 4; do ({reads}) & (while :; do {SAVE}; done) & done; wait"
    done = cluster.exec(mount, script, "--json", "--time-limit=8")
    promise(is_only_timed_out(done), done)
