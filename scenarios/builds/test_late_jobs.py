"""A step's background job ends with the step's shell."""

import os
import signal

from harness import TRIGGER, Mount, Result, Scene, known_issue, promise, within
from harness.processes import listening_shim

from .tools import GATE, context, waiting_step

JOB = "(while kill -0 $$; do sleep 0.1; done; : > /late) &"


@known_issue(
    harm="wrong answer",
    text="Under gVisor, a build's step can keep what its background job does just after the step's"
    " exit.",
)
def test_a_step_keeps_nothing_that_follows_its_exit(scene: Scene) -> None:
    cluster = scene.up("--runtime=runsc" if TRIGGER else "--runtime=runc")
    cluster.image("", "--name=busybox")
    directory = context(f"FROM busybox\n{GATE.replace('RUN', f'RUN {JOB}')}")
    building = cluster.start("build", directory, "--name=built")
    with cluster.client() as client:
        lease = waiting_step(client).lease
    files = cluster.directory / "mounts/host-0" / lease / "files"
    shim = listening_shim(Mount("", lease, files))
    # The shim is off its cores as the step exits, as it may be on a busy machine.
    os.kill(shim, signal.SIGSTOP)
    assert scene.spawn(*cluster.inside, "touch", files / "go").wait() == 0
    within(10, lambda: scene.spawn(*cluster.inside, "test", "-e", files / "late").wait() == 0)
    os.kill(shim, signal.SIGCONT)
    Result.of(building).ok()
    promise(cluster.run("cat", "built", "late").code != 0)
