"""A workspace gets the same answer whether or not its host's death has been noticed."""

import forklog
from clients.test_moves import mount, pair, say
from harness import TRIGGER, Cluster, eventually, known_issue, promise

__all__ = ["pair"]


@known_issue(
    harm="other",
    text="Without `carry_on`, a command that is sent to a dead host before anybody has noticed is"
    " `fenced`, even if all was in a checkpoint.",
)
def test_a_command_for_a_host_that_has_just_died_runs_on_another(pair: Cluster) -> None:
    with pair.client() as client:
        workspace = mount(pair, client)
        say(workspace, "echo one > log", sync=True)
        pair.call("cluster", "kill", "host-0")
        eventually(lambda: TRIGGER or workspace.moves)
        try:
            said = say(workspace, "cat log")
        except forklog.Fenced as refusal:
            said = str(refusal)
        promise(said == "one", said)
