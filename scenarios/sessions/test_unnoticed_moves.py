"""The host's side of a move that a task must not notice, with real containers and no client."""

import secrets
from typing import Any

import pytest

from harness import TRIGGER, Cluster, Mount, Scene, eventually, promise


@pytest.fixture
def pair(scene: Scene) -> Cluster:
    return scene.up("--runtime=runc", hosts=2)


def move(cluster: Cluster, mount: Mount, **known: object) -> dict[str, Any]:
    call = {"lease": mount.lease, "to": mount.lease, "same_session": True, "key": "move"}
    attempt = {"series": secrets.randbits(52), "number": 0, "oldest_awaited": 0, "caller": 1}
    return cluster.post("roll-back", json=call | {"unnoticed": known, "attempt": attempt}).json()


def obstacle(cluster: Cluster, mount: Mount, **known: object) -> str:
    error = move(cluster, mount, **known).get("error", {})
    is_obstacle = (error.get("kind"), error.get("code")) == ("held", "obstacle")
    return error["message"].partition("cannot move: ")[2] if is_obstacle else str(error)


def test_a_host_refuses_until_nothing_is_left_behind(pair: Cluster) -> None:
    mount = pair.container()
    pair.exec(mount, "sleep 999 >/dev/null 2>&1 & echo $! > pid; echo 1 > /dev/shm/x").ok()
    pair.call("cluster", "drain", "host-0", "--deadline=1h")
    eventually(lambda: obstacle(pair, mount) == "it has live processes: 'sleep'")
    pair.exec(mount, "kill -9 $(cat pid)").ok()
    eventually(lambda: "outside its workspace, to /dev/shm" in obstacle(pair, mount))
    pair.exec(mount, "rm /dev/shm/x").ok()

    command = {"lease": mount.lease, "key": "late"}
    script = "until [ -e go ]; do sleep 0.1; done; echo told"
    start = command | {"command": ["sh", "-c", script], "background": True}
    assert pair.post("exec", json=start).json()["started"]
    pair.exec(mount, "touch go").ok()
    eventually(lambda: obstacle(pair, mount) == "a command's outcome has yet to be read")
    read = pair.post("exec/read", json=command | {"stdout_offset": 0, "stderr_offset": 0}).json()
    promise(read["outcome"]["exit"] == 0, read)

    heir = move(pair, mount)
    promise((heir.get("host"), heir["moved"]["cause"]) == ("host-1", "drained"), heir)
    promise(pair.cli("exec", heir["lease"], "--", "ls").split() == ["go", "pid"])


def test_a_strangers_command_is_remembered_through_an_upgrade(pair: Cluster) -> None:
    mount = pair.container()
    checkpoint = pair.call("sync", mount.lease)["position"]
    pair.call("cluster", "restart", "host-0", "--keep-mounts")
    own = {"series": 1, "number": 0, "oldest_awaited": 0, "caller": 1}
    put = {"lease": mount.lease, "key": "p", "files": [{"path": "own"}], "attempt": own}
    assert pair.post("put", json=put).is_success
    pair.call("sync", mount.lease)
    nothing = {"processes": [], "services": [], "files": [], "interrupted": None, "commands": 1}
    known = {"carry_on": True, "left_behind": nothing, "checkpoint": checkpoint}
    reason = obstacle(pair, mount, under_way="interrupted", **known)
    promise(reason == "another caller has written to it since its checkpoint", reason)


def test_a_stall_outlives_its_lease(pair: Cluster) -> None:
    mount = pair.container()
    with pair.frozen("host-0"):
        # A call that the host keeps waiting measures out the freeze.
        assert pair.run("--timeout=3", "sync", mount.lease).code != 0
    stalled = pair.call("exec", mount.lease, "--", "true")["lease_outage_seconds"]
    pair.call("pause", mount.lease)
    kept = pair.call("show", mount.session)["past_outage_seconds"]
    promise(kept >= stalled - 0.01 and stalled > 0, (kept, stalled))


def test_no_move_undoes_a_write_through_the_leases_path(pair: Cluster) -> None:
    mount = pair.resume()
    own = {"series": 1, "number": 0, "oldest_awaited": 0, "caller": 1}
    put = {"lease": mount.lease, "key": "p", "files": [{"path": "own"}], "attempt": own}
    assert pair.post("put", json=put).is_success
    checkpoint = pair.call("sync", mount.lease)["position"]
    (mount.path / "theirs").touch()
    saved = pair.call("sync", mount.lease)["position"]
    pair.call("cluster", "kill", "host-0")
    pair.call("cluster", "restart", "host-0")
    assert pair.run("--json", "sync", mount.lease).kind == "fenced"
    nothing = {"processes": [], "services": [], "files": [], "interrupted": None, "commands": 0}
    known = {"left_behind": nothing, "checkpoint": checkpoint if TRIGGER else saved}
    move(pair, mount, under_way="put", **known)
    promise(pair.run("cat", f"{mount.session}@saved", "theirs").code == 0)
