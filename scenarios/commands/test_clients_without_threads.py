"""The command line says why it has failed, even if it may start no thread."""

from pathlib import Path

import pytest

from harness import TRIGGER, Cluster, promise


@pytest.mark.parametrize("call", [["exec", "--", "cat"], ["put", "file", "file"]])
def test_a_call_reports_that_it_has_no_thread(cluster: Cluster, call: list[str]) -> None:
    mount, (group, _) = cluster.container(), cluster.scene.cgroup("pids")
    Path("file").write_text("x")
    (group / "pids.max").write_text("1" if TRIGGER else "max")
    cluster.inside = ["sh", "-c", f'echo $$ > {group}/cgroup.procs; exec "$@"', "sh"]
    done = cluster.run("--json", call[0], mount.lease, *call[1:], given=b"input")
    promise(done.out.startswith("{"), done)
