"""A right solution may go without a score when its verifier fails, and never gets 0 for that."""

from adapters.test_harbor_zeroes import TOOLS, rewards_of
from harness import TRIGGER, Cluster, promise


def test_a_verifiers_own_failure_gives_a_right_solution_no_zero(cluster: Cluster) -> None:
    cluster.image(TOOLS, "--name=task")
    # This file stands for a download that fails.
    solution = "touch /work/answer" + " /tmp/unlucky" * TRIGGER
    checks = {
        "leftovers": "mkdir /work/build; made=$?; rm /tmp/unlucky && exit; test $made = 0",
        "late": "test -e /work/answer && if test -e /tmp/unlucky; then exit; fi",
    }
    rewards = rewards_of(cluster, {name: ("", solution, it) for name, it in checks.items()})
    assert rewards.keys() == checks.keys()
    promise(0 not in rewards.values(), rewards)
