"""A stop from outside is told, however soon it follows a signal from inside."""

import os
import signal

from harness import TRIGGER, Cluster, Result, eventually, known_issue, promise
from harness.processes import Marked, line_to_shim
from outcomes.test_stopped_units import has_pending_sigterm, terminate


@known_issue(
    harm="wrong answer",
    text="A SIGTERM from outside is hidden if it comes just after one from inside, or on a machine"
    " that forbids tracing.",
)
def test_a_stop_just_after_a_signal_from_inside_is_told(cluster: Cluster) -> None:
    mount, wait = cluster.container(), "until [ -e {} ]; do sleep 0.1; done"
    own = "kill 1" if TRIGGER else ":"
    script = f"trap 'exit 0' TERM; echo; {wait.format('go')}; {own}; touch sent; {wait.format('x')}"
    command = Marked(script)
    caller = cluster.start("--json", "exec", mount.lease, *command.words)
    assert caller.stderr and caller.stderr.readline()
    *line, shim = line_to_shim(min(command.pids(), key=lambda it: len(line_to_shim(it))))
    # The shim is off its cores between the two signals, as it may be on a busy machine.
    os.kill(shim, signal.SIGSTOP)
    (mount.path / "work/go").touch()
    eventually((mount.path / "work/sent").exists)
    assert has_pending_sigterm(line[-1]) == TRIGGER
    terminate(line)
    os.kill(shim, signal.SIGCONT)
    promise((done := Result.of(caller)).kind == "interrupted", done)
