"""The command line says why it has failed, even if it may start no thread."""

from pathlib import Path

import pytest

from harness import TRIGGER, Cluster, known_issue, promise


@known_issue(
    harm="crash or hang",
    text="`exec` with piped input aborts with no JSON if its caller's limit on"
    " processes leaves it no thread.",
)
@pytest.mark.parametrize("call", [["exec", "--", "cat"]])
def test_a_call_reports_that_it_has_no_thread(cluster: Cluster, call: list[str]) -> None:
    mount, (group, _) = cluster.container(), cluster.scene.cgroup("pids")
    Path("file").write_text("x")
    (group / "pids.max").write_text("1" if TRIGGER else "max")
    cluster.inside = ["sh", "-c", f'echo $$ > {group}/cgroup.procs; exec "$@"', "sh"]
    done = cluster.run("--json", call[0], mount.lease, *call[1:], given=b"input")
    promise(done.out.startswith("{"), done)
