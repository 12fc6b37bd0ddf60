"""Teams share a cluster. The simulation checks their shares, and this the real clients."""

import asyncio

import pytest

import forklog
from harness import Cluster, Result, Scene, eventually, promise


def test_labels_change_once_and_are_found(cluster: Cluster) -> None:
    session = cluster.resume(cluster.create(None, "--label=run=1", "--label=old=x")).session
    (child,) = cluster.call("fork", session)["children"]
    first = ("label", session, "reward=0.5", "note=a=b-", "old-", "--key=first")
    assert cluster.call(*first)["labels"] == {"run": "1", "reward": "0.5", "note": "a=b-"}
    for bad in ["reward"], ["a=1", "a-"], [f"n{number}=1" for number in range(14)]:
        assert cluster.run("--json", "label", session, *bad).kind == "invalid"
    with cluster.client() as client:
        assert client.label(session, {"reward": "1", "note": None}) == {"run": "1", "reward": "1"}
        cluster.call(*first)
        wanted = ({"reward": "1"}, {"reward": "0.5"}, {"old": "x"})
        found = [[it.session for it in client.sessions(labels)] for labels in wanted]
        promise(found == [[session], [], [child]], found)


def test_teams_queue_within_their_limits_and_see_only_themselves(scene: Scene) -> None:
    cluster = scene.up("--host-arg=--capacity=3", servers=2, shards=2)
    tokens = {name: cluster.token("--namespace", name) for name in ("red", "blue")}
    red, blue = (
        scene.cleanup.enter_context(cluster.client(cluster.url, token=it)) for it in tokens.values()
    )
    as_red = cluster.environment | {"FORKLOG_TOKEN": tokens["red"]}
    quota = cluster.call("quota", "red", "--leases=2", "--weight=3")
    assert (quota["leases"], quota["weight"], quota["used"]) == (2, 3, 0)
    (tree := scene.directory / "tree").mkdir()
    (tree / "file").write_text("first")
    reds, blues = (it.create(it.import_dir(tree)) for it in (red, blue))
    mounts, other = red.spawn(reds, 2, wait=True), blue.resume(blues, host="any")

    with pytest.raises(forklog.Invalid, match="may have 2"):
        red.spawn(reds, 3)
    with pytest.raises(forklog.Invalid, match="have 3 places"):
        blue.spawn(blues, 3, wait=True)
    for client, session, code in (red, reds, "over_quota"), (blue, blues, "no_room"):
        with pytest.raises(forklog.Unavailable) as refusal:
            client.spawn(session, 1, wait=forklog.Wait(timeout=0))
        assert refusal.value.code == code

    async def cancel_a_waiting_call() -> None:
        async with forklog.AsyncClient(cluster.url, token=tokens["blue"]) as client:
            waiting = asyncio.create_task(client.spawn(blues, 1, wait=True))
            await asyncio.to_thread(eventually, lambda: blue.quota("blue").waiting.calls)
            waiting.cancel()
            await asyncio.wait([waiting])

    asyncio.run(cancel_a_waiting_call())
    eventually(lambda: blue.overview().waiting.calls == 0)
    waiter = cluster.start("--json", "resume", reds, "--host=any", "--wait", env=as_red)
    assert b"limit of 2 leases" in waiter.stderr.readline()
    cluster.call("cluster", "kill", "server-1")
    cluster.call("cluster", "restart", "server-1")
    cluster.call("cluster", "restart", "server-0")
    eventually(lambda: red.quota("red").waiting.calls == 1)
    mounts[0].pause()
    assert Result.of(waiter).ok().json["session"] == reds
    eventually(lambda: red.quota("red").used == 2)

    mounts[1].pause()
    blue.resume(blues, host="any", takeover=True)
    eventually(lambda: [it.lease for it in blue.overview().endings] == [other.lease])
    for refused in (
        {"namespace": "blue"},
        {"namespace": "none"},
        {"namespace": "red", "weight": 9},
    ):
        with pytest.raises(forklog.Denied):
            red.quota(**refused)
    seen = cluster.run("--json", "cluster", "status", env=as_red).ok().out
    promise("red" in seen and "blue" not in seen and blues[2:] not in seen, seen)
    assert [it.name for it in red.du("namespace").groups] == ["red"]
    stored = {it["name"]: it["bytes"] for it in cluster.call("du", "--by=namespace")["groups"]}
    assert stored.keys() == {"red", "blue"} and all(stored.values())
    logs = cluster.log("server-0") + cluster.log("server-1")
    assert any(other.lease in line and "taken_over" in line for line in logs.splitlines())
    assert cluster.call("quota", "red", "--leases=unlimited")["leases"] is None
