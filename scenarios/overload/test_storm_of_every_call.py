"""Every public call comes in a storm, and each node stays within what docs/operations.md allows it.

A node has small settings and a cgroup of that size, so the kernel kills one that takes more.
"""

import base64
import json
import os
from pathlib import Path

import pytest

from harness import Cluster, Scene, eventually
from harness.loads import Storm, has_killed, tar_of
from harness.paced_registry import PacedRegistry

COPIES = 2000
PADDED_COPIES = 200
JSON_BYTES_MAX = 1 << 20
PIECE_BYTES = 512 << 10
# A storm that is not worked off by then has filled every queue, and its callers hang up.
STORM_SECONDS = 2
FILES = """head -c 8M /dev/urandom > large; mkdir many; cd many
    for each in $(seq 1000); do seq $each 300 > $(printf %0200d $each); done"""


def largest_calls(cluster: Cluster, registry: PacedRegistry) -> dict[str, dict | bytes]:
    """Each has the largest request or reply that it can, and succeeds however often it is sent."""
    labels = {f"{n:02}": "x" * 62 for n in range(16)}
    base, empty, container = cluster.base(FILES), cluster.base(), cluster.container()
    session, spare, ending = cluster.create(base), cluster.create(), cluster.resume()
    flags = [f"--label={name}={value}" for name, value in labels.items()]
    child = cluster.call("fork", session, "-n", 999, *flags)["children"][0]
    mount = cluster.resume(child, "--ttl=1h")
    for path in (mount.path / "many").iterdir():
        path.write_text("changed\n" * 100)
    cluster.call("sync", mount.lease)
    Path("layer").write_bytes(archive := tar_of({"data": os.urandom(256 << 10)}))
    piece = base64.b64encode(bytes(PIECE_BYTES)).decode()
    replaced = cluster.resume()
    lease, key = {"lease": mount.lease}, "k" * 1000
    command = {"lease": container.lease, "key": key}
    script = f"head -c {PIECE_BYTES} /dev/zero | tee /dev/stderr; cat > /dev/null"
    dockerfile = "FROM scratch\n" + f"ARG A={'a' * 500}\n" * 999
    return {
        "list": {"limit": 1000},
        "list-bases": {"limit": 1000},
        "graph": {"session": session, "limit": 1000},
        "log": {"session": child, "limit": 1000},
        "show": {"session": child},
        "show-base": {"base": base},
        "show-lease": lease,
        "hosts": {},
        "notices": {"hosts": [f"{n:064}" for n in range(10_000)]},
        "unsaved": {"session": child},
        "ls": {"at": base, "path": "many", "limit": 1000},
        "cat": {"at": base, "path": "large"},
        "diff": {"to": child, "patch": True, "limit": 1000},
        "export": {"at": base, "path": ""},
        "check": {},
        "du": {"by": "family"},
        "gc": {},
        "import?key=k": archive,
        "pull": {"reference": registry.add("task", Path("layer"))},
        "build/plan": {"dockerfile": dockerfile},
        "build": {"dockerfile": dockerfile, "name": "built", "key": key},
        "build-cache": {"limit": 1000},
        "exec": {**command, "command": ["sh", "-c", script], "stdin_open": True},
        "exec/read": {**command, "stdout_offset": 0, "stderr_offset": 0},
        "exec/write": {**command, "offset": 0, "data_base64": piece},
        "exec/control": {**command, "id": "i", "signal": 18},
        "exec/kill": command,
        "exec/list": {"lease": container.lease},
        "services": {"lease": container.lease},
        "processes": {"lease": container.lease},
        "forward": {"lease": container.lease, "port": 80},
        "put": {**lease, "key": key, "files": [{"path": "new", "data_base64": piece}]},
        "get": {**lease, "path": "large", "offset": PIECE_BYTES},
        "get?archive": {**lease, "path": "", "archive": True},
        "renew": lease,
        "renew-many": {"leases": [mount.lease] * 1000},
        "sync": lease,
        "merge": {"from": child, "into": session, "key": key, "dry_run": True},
        "merge-many": {"from": [child] * 64, "into": session, "key": f"m{key}", "dry_run": True},
        "commit": {"from": child, "name": "n" * 512, "key": key},
        "create": {"base": base, "labels": labels, "key": f"c{key}"},
        "fork": {"from": session, "count": 10_000, "key": f"f{key}"},
        # One machine cannot mount as many as a call may ask for.
        "spawn": {"from": session, "count": 20, "labels": labels, "key": f"s{key}"},
        "resume": {"session": cluster.create(), "host": "host-0", "key": key},
        "roll-back": {"lease": replaced.lease, "to": f"{replaced.session}@0", "key": f"r{key}"},
        "pause": {"lease": ending.lease},
        "trim": {"session": ending.session, "before": 0},
        "delete": {"session": spare},
        "delete-base": {"base": empty},
        "cluster/status": {},
        "cluster/overview": {},
        "top": {},
        "label": {"session": ending.session, "labels": {"reward": "1"}, "key": f"l{key}"},
        "leave-queue": {"session": session, "key": key},
        "quota": {"namespace": "red"},
        "set-quota": {"namespace": "red", "weight": 2},
        "cluster/add-shards": {"total": 8},
        "cluster/drain": {"host": "host-0", "draining": False},
    }


@pytest.mark.heavy
def test_nodes_survive_a_storm_of_every_call(scene: Scene) -> None:
    registry = scene.cleanup.enter_context(PacedRegistry(scene.directory / "registry"))
    flags = ["--server-arg=--cache-memory-mib=64", "--server-arg=--work-memory-mib=256"]
    flags += [f"--host-arg=--{it}-memory-mib=128" for it in ("cache", "chunk", "unsaved")]
    flags += ["--runtime=runc", f"--allow-registry=http://{registry.address}"]
    cluster = scene.up(*flags, shards=8)
    limits = {"server-0": 64 + 256 + 1024, "host-0": 3 * 128 * 3 // 2}
    groups = {node: scene.cap_memory(mib, cluster.pid(node)) for node, mib in limits.items()}
    calls = largest_calls(cluster, registry)
    paths = cluster.get("/openapi.json").json()["paths"]
    public = [path for path, methods in paths.items() if "post" in methods]
    assert {f"/v1/{name.partition('?')[0]}" for name in calls} == set(public)

    def storm(name: str, body: bytes, count: int) -> None:
        def succeeds() -> bool:
            reply = cluster.post(name, content=body)
            assert reply.status_code in (200, 503), (name, reply.text)
            return reply.is_success

        eventually(succeeds)
        with Storm(cluster, name, body, count) as callers:
            callers.release()
            callers.wait(STORM_SECONDS)
        assert not [(name, node) for node, group in groups.items() if has_killed(group)]

    for name, call in calls.items():
        if isinstance(call, bytes):
            storm(name, call, COPIES)
        else:
            storm(name, body := json.dumps(call).encode(), COPIES)
            if name != "export":
                storm(name, body.ljust(JSON_BYTES_MAX), PADDED_COPIES)
    cluster.resume()
    assert not any(map(has_killed, groups.values()))
