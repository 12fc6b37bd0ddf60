"""What a leader says of an unnoticed move once the lease has ended."""

import subprocess

import pytest

from harness import Cluster, Mount, eventually, promise
from harness.processes import child_of, kill_and_await, listening_shim
from sessions.test_unnoticed_moves import move, obstacle, pair

__all__ = ["pair"]


def known(cluster: Cluster, mount: Mount) -> dict[str, object]:
    """What a caller knows after a command that has saved."""
    with cluster.client() as client:
        done = client.exec(mount.lease, "true", sync=True)
    return {"left_behind": done.left_behind.model_dump(), "checkpoint": done.checkpoint.position}


def drain(cluster: Cluster) -> None:
    cluster.call("cluster", "drain", "host-0", "--deadline=0s", "--wait")


def begin_command(cluster: Cluster, mount: Mount) -> None:
    caller = cluster.start(
        "exec", mount.lease, "--", "sh", "-c", "echo; cat", stdin=subprocess.PIPE
    )
    assert caller.stdout and caller.stdout.readline()


@pytest.mark.parametrize("has_begun", [False, True])
def test_a_command_is_sent_again_only_if_it_never_began(pair: Cluster, has_begun: bool) -> None:
    mount = pair.container()
    before = known(pair, mount)
    if has_begun:
        pair.exec(mount, "true").ok()
    drain(pair)
    if has_begun:
        promise("cut short" in (said := obstacle(pair, mount, under_way="command", **before)), said)
    else:
        promise(move(pair, mount, under_way="command", **before)["moved"]["repeats"] is False)


def test_a_command_that_is_cut_short_names_what_held_its_session(pair: Cluster) -> None:
    mount = pair.container()
    pair.exec(mount, "tail -f /etc/passwd > /dev/null 2>&1 & until pidof tail; do :; done").ok()
    begin_command(pair, mount)
    drain(pair)
    promise("'tail'" in (said := obstacle(pair, mount, under_way="command")), said)


def test_a_move_hides_no_failure_of_the_machine(pair: Cluster) -> None:
    mount = pair.container()
    before = known(pair, mount)
    kill_and_await(child_of(listening_shim(mount), "/dev/init"))
    eventually(lambda: pair.call("services", mount.lease, "--defer").get("interrupted"))
    drain(pair)
    promise("container was killed" in (said := obstacle(pair, mount, **before)), said)


@pytest.mark.parametrize(
    ("cause", "kind"), [("expired", "fenced"), ("taken_over", "held"), ("deleted", "not_found")]
)
def test_a_lease_that_was_ended_on_purpose_stays_ended(
    pair: Cluster, cause: str, kind: str
) -> None:
    mount = pair.resume(None, *["--ttl=1s"] * (cause == "expired"))
    if cause == "taken_over":
        pair.call("pause", pair.resume(mount.session, "--takeover", host="host-1").lease)
    elif cause == "deleted":
        pair.call("delete", mount.session, "--force")
    eventually(lambda: pair.run("sync", mount.lease).code == 3)
    nothing = {"processes": [], "services": [], "files": [], "interrupted": None, "commands": 0}
    error = move(pair, mount, carry_on=True, left_behind=nothing, checkpoint=0).get("error", {})
    promise(error.get("kind") == kind and error.get("code") != "obstacle", error)
