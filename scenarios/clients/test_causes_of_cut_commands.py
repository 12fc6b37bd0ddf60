"""The refusal of a move names what the caller can change."""

from concurrent.futures import ThreadPoolExecutor

from clients.test_moves import mount, pair, say
from harness import PATIENCE, TRIGGER, Cluster, eventually, known_issue, promise

__all__ = ["pair"]


@known_issue(
    harm="other",
    text="A command that a drain cuts short is blamed on live processes that are its own.",
)
def test_a_command_that_a_drain_cuts_short_is_named_as_the_cause(pair: Cluster) -> None:
    with pair.client() as client, ThreadPoolExecutor() as pool:
        workspace = mount(pair, client)
        say(workspace, "true", sync=not TRIGGER)
        running = pool.submit(workspace.exec, "tail", "-f", "/etc/passwd")
        eventually(lambda: "tail" in str(workspace.processes()))
        pair.call("cluster", "drain", "host-0", "--deadline=0s")
        said = str(running.exception(PATIENCE))
    assert "cannot move" in said
    promise("'tail'" not in said, said)
