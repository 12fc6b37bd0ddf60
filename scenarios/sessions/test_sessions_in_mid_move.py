"""A session that is moving is still in use."""

import os
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import PATIENCE, TRIGGER, Cluster, Mount, Reply, Request, Scene, promise

from .test_unnoticed_moves import move


def test_a_session_is_held_all_through_its_move(scene: Scene) -> None:
    """Several callers keep trying each session, and one that gets through is enough."""
    cluster = scene.up(hosts=2)
    base = cluster.base()
    mounts = [cluster.resume(cluster.create(base)) for _ in range(24)]
    cluster.call("cluster", "drain", "host-0", "--deadline=1h")

    def is_deleted_in_its_move(mount: Mount) -> bool:
        def keep_deleting() -> bool:
            while not cluster.post("delete", json={"session": mount.session}).is_success:
                if moving.done():
                    return False
            return True

        with ThreadPoolExecutor(7) as pool:
            moving = pool.submit(move if TRIGGER else lambda *_: None, cluster, mount)
            return any(it.result() for it in [pool.submit(keep_deleting) for _ in range(6)])

    with cluster.faults("--latency-ms=100"):
        for tried, mount in enumerate(mounts):
            promise(not is_deleted_in_its_move(mount), tried)


@pytest.fixture
def cut_short(scene: Scene) -> tuple[Cluster, Mount]:
    """A move whose leader and caller have died between its two commits."""
    cluster, store = scene.up_behind_proxy(hosts=2)
    mount, server, has_died = cluster.resume(), cluster.pid("server-0"), threading.Event()
    (mount.path / "work").write_text("kept")
    grants = list[bytes]()

    def crash_before_the_grant(request: Request) -> Reply | None:
        if "/log/" in request.path and b"host-1" in request.body and not grants:
            grants.append(request.body)
            os.kill(server, signal.SIGKILL)
            has_died.set()
        # A commit is sent to a spare slot too.
        return Reply(503) if request.body in grants else None

    store.rule = crash_before_the_grant
    caller = cluster.start(*move_words(mount))
    assert has_died.wait(PATIENCE)
    caller.kill()
    caller.wait()
    cluster.call("cluster", "restart", "server-0")
    assert cluster.call("show", mount.session)["holder"] is None
    return cluster, mount


def move_words(mount: Mount) -> list[str]:
    return ["roll-back", mount.lease, f"--to={mount.session}", "--same-session", "--host=host-1"]


def test_the_next_leader_holds_a_session_until_its_move_is_finished(
    cut_short: tuple[Cluster, Mount],
) -> None:
    cluster, mount = cut_short
    (fork,) = cluster.call("fork", mount.session)["children"]
    for words in (["delete"], ["resume"], ["merge", fork, "--into"]):
        promise(cluster.run("--json", *words, mount.session).kind == "held", words)
    heir = cluster.call(*move_words(mount))
    assert cluster.cli("cat", mount.session, "work") == "kept"
    cluster.call("pause", heir["lease"])
    cluster.call("delete", mount.session)


def test_a_refused_move_lets_its_session_go(cut_short: tuple[Cluster, Mount]) -> None:
    cluster, mount = cut_short
    call = {"lease": mount.lease, "to": mount.lease, "same_session": True, "key": "again"}
    answer = cluster.post("roll-back", json=call | {"only_if": {"labels": {"wanted": "yes"}}})
    assert answer.json()["error"]["code"] == "condition_failed"
    cluster.call("delete", mount.session)


@pytest.mark.parametrize("words", [["delete", "--force"], ["resume", "--takeover"]])
def test_force_takes_a_session_from_its_move(
    cut_short: tuple[Cluster, Mount], words: list[str]
) -> None:
    cluster, mount = cut_short
    cluster.call(*words, mount.session)
