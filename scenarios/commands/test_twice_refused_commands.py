"""A refusal of a process is a container's own only while that container is full."""

import subprocess

from commands.test_crowded_hosts import FORKS, confine_host
from harness import TRIGGER, Result, Scene, known_issue, promise


@known_issue(
    harm="wrong answer",
    text="With cgroups of version 1, or before Linux 6.11, a container is blamed for a full host's"
    " refusal if it has reached its own limit on processes in the same command, or in over 256"
    " earlier ones.",
)
def test_a_command_that_was_once_full_is_not_scored_for_its_neighbours(scene: Scene) -> None:
    cluster = scene.up("--runtime=runc", "--host-arg=--container-processes=200")
    (confine_host(scene, cluster, "pids") / "pids.max").write_text("600")
    victim, *hogs = (cluster.container() for _ in range(4))
    first = f"{FORKS.format(250 if TRIGGER else 20)}; kill -9 -1; sleep 1"
    script = f"{first}; while pidof sleep; do :; done > /dev/null; echo; read line; "
    words = ["--json", "exec", victim.lease, "--", "sh", "-c", script + FORKS.format(60)]
    caller = cluster.start(*words, stdin=subprocess.PIPE)
    assert caller.stderr and caller.stderr.readline() == b"\n"
    for hog in hogs:
        cluster.exec(hog, FORKS.format(140))
    done = Result.of(caller, b"\n")
    promise(done.code == 0 or done.kind == "interrupted", done)
