"""Another caller's work holds no workspace once a checkpoint has it."""

from concurrent.futures import ThreadPoolExecutor

from clients.test_moves import HALVES, mount, pair, say
from harness import PATIENCE, TRIGGER, Cluster, eventually, known_issue, promise

__all__ = ["pair"]


@known_issue(
    harm="other",
    text="Once another caller has run one command or `put` in a lease, or has written through its"
    " path, `carry_on` never undoes a saved record there, even if a later checkpoint has that work."
    " Such a move is refused.",
)
def test_a_visit_before_the_checkpoint_refuses_no_move(pair: Cluster) -> None:
    with pair.client() as client, ThreadPoolExecutor() as pool:
        workspace = mount(pair, client, carry_on=True)
        if TRIGGER:
            pair.call("exec", workspace.lease, "--", "touch", "theirs")
        say(workspace, "true")
        running = pool.submit(say, workspace, HALVES)
        eventually(lambda: pair.run("cat", f"{workspace.session}@saved", "work/log").out)
        pair.call("cluster", "kill", "host-0")
        pair.call("cluster", "restart", "host-0")
        failure = running.exception(PATIENCE)
    assert not failure or "another caller" in str(failure)
    promise(not failure, failure)
