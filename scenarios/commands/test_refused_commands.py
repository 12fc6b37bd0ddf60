"""A refusal of `put` or `exec` is final, and leaves the key free."""

import base64
import time
from pathlib import Path
from typing import Any

import pytest

from harness import TRIGGER, Cluster, Mount, Scene, eventually, promise, sh


def ask(cluster: Cluster, name: str, body: dict[str, Any], series: int, number: int) -> str:
    """Sends one numbered copy, and gives the kind of its error or `ok`."""
    attempt = {"series": series, "number": number, "oldest_awaited": number}
    reply = cluster.post(name, json=body | {"attempt": attempt})
    return "ok" if reply.status_code == 200 else reply.json()["error"]["kind"]


def put_of(mount: Mount, text: str) -> dict[str, Any]:
    file = {"path": "file", "data_base64": base64.b64encode(text.encode()).decode()}
    return {"lease": mount.lease, "key": "key", "files": [file]}


def test_copies_that_a_slow_link_held_back_do_not_apply(scene: Scene) -> None:
    cluster = scene.up("--runtime=runc")
    mount, link = cluster.container("mkdir -p file/in-the-way"), scene.link(cluster.url)
    for name in ("old", "new"):
        (scene.directory / name).write_text(name)
    if TRIGGER:
        link.to_server.clear()
    slow = ["--json", *cluster.through(link.url, cluster.url)]
    assert cluster.run(*slow, "put", mount.lease, "old", "/file").kind == "invalid"
    touch = ["exec", mount.lease, "--user=bob", "--", "touch", "/tmp/ran"]
    assert cluster.run(*slow, *touch).kind == "invalid"
    cluster.exec(mount, "rm -r /file; echo bob:x:7:7::/:/bin/sh >> /etc/passwd").ok()
    cluster.call("put", mount.lease, "new", "/file")
    link.to_server.set()
    time.sleep(3)
    seen = (mount.path / "file").read_text(), (mount.path / "tmp/ran").exists()
    promise(seen == ("new", False), seen)


def test_a_late_copy_of_a_put_is_refused_and_a_new_try_is_not(cluster: Cluster) -> None:
    mount = cluster.resume(cluster.create(cluster.base("mkdir -p file/in-the-way")))
    assert ask(cluster, "put", put_of(mount, "text"), series=1, number=1) == "invalid"
    (mount.path / "file/in-the-way").rmdir()
    late = ask(cluster, "put", put_of(mount, "text"), series=1, number=0)
    promise(late == "invalid" and (mount.path / "file").is_dir(), late)
    assert ask(cluster, "put", put_of(mount, "text"), series=2, number=0) == "ok"
    assert (mount.path / "file").read_text() == "text"


@pytest.mark.parametrize("name", ["put", "exec"])
def test_a_refusal_stops_an_earlier_call_with_its_key(cluster: Cluster, name: str) -> None:
    mount = cluster.container("mkdir -p file/in-the-way")
    command = {"lease": mount.lease, "key": "key", "command": ["true"], "cwd": "/later"}
    call = put_of(mount, "text") if name == "put" else command

    def error_of(series: int, last_refusal: int) -> Any:
        attempt = {"series": series, "number": 0, "oldest_awaited": 0, "last_refusal": last_refusal}
        return cluster.post(name, json=call | {"attempt": attempt}).json().get("error")

    cluster.exec(mount, "true").ok()
    eventually(lambda: error_of(1, 0))
    refusal = error_of(1, 0)
    assert refusal["kind"] != "unavailable" and "last_refusal" not in refusal
    cluster.exec(mount, "rm -r /file; mkdir /later").ok()
    late = error_of(2, 0)
    promise(late is not None and late["kind"] == refusal["kind"], late)
    assert error_of(2, late["last_refusal"]) is None


@pytest.mark.parametrize("refuser", ["server", "shim", "supervisor"])
def test_a_late_copy_of_an_exec_is_refused_and_a_new_try_is_not(scene: Scene, refuser: str) -> None:
    cluster = scene.up("--runtime=runc")
    mount = cluster.resume()
    call = {"lease": mount.lease, "key": "key", "image": "root", "user": "bob", "cwd": "dir"}
    call |= {"command": ["sh", "-c", "echo >> /workspace/dir/runs"]}
    needs = {
        "server": lambda: cluster.image("", "--name=root"),
        "shim": lambda: cluster.exec(
            mount, "echo bob:x:0:0::/:/bin/sh >> /etc/passwd", "--image=root"
        ).ok(),
        "supervisor": (mount.path / "dir").mkdir,
    }
    steps = list(needs.values())
    first_missing = list(needs).index(refuser)
    for step in steps[:first_missing]:
        step()
    refusal = ask(cluster, "exec", call, series=1, number=1)
    assert refusal == ("not_found" if refuser == "server" else "invalid")
    for step in steps[first_missing:]:
        step()
    late = ask(cluster, "exec", call, series=1, number=0)
    promise(late == refusal and not (mount.path / "dir/runs").exists(), late)
    again = [ask(cluster, "exec", call, series=series, number=0) for series in (2, 3)]
    promise(again == ["ok", "ok"], again)
    eventually((mount.path / "dir/runs").exists)
    assert (mount.path / "dir/runs").read_text() == "\n"


def test_the_key_of_a_command_that_never_started_can_be_used_again(scene: Scene) -> None:
    cluster = scene.up("--runtime=runc")
    mount = cluster.container()
    flags = ["--key=key", "--cwd=/later", "--json"]
    if TRIGGER:
        assert cluster.exec(mount, "cat", *flags, given=b"input").kind == "invalid"
    (mount.path / "later").mkdir()
    again = cluster.exec(mount, "cat", *flags, given=b"input")
    promise((again.kind, again.err) == ("ok", "input"), again)


def test_a_server_that_is_silent_costs_a_command_one_wait(scene: Scene) -> None:
    cluster = scene.up("--runtime=runc")
    mount, link = cluster.container(), scene.link(cluster.url)
    if TRIGGER:
        link.to_server.clear()
    flags = ["--time-limit=30", *cluster.through(link.url, cluster.url)]
    printed = cluster.exec(mount, "head -c 10000000 /dev/zero", *flags)
    promise((printed.code, len(printed.out)) == (0, 10_000_000), printed.err)


def test_the_key_of_a_put_that_was_refused_part_way_never_passes_for_done(scene: Scene) -> None:
    cluster = scene.up()
    mount = cluster.resume()
    sh("mkdir tree; for name in a b c d; do head -c 500K /dev/urandom > tree/$name; done", Path())
    # This file is refused, after a call that has succeeded.
    sh("mkdir -p tree/b/in", mount.path)
    words = ["--json", "put", mount.lease, "tree", "tree"]
    assert cluster.run(*words, "--key=k").kind == "invalid"
    sh("rm -r tree", mount.path)
    promise(cluster.run(*words, "--key=k").kind == "key_reused")
    cluster.run(*words, "--key=other").ok()
    sh(f"diff -r tree {mount.path}/tree", Path())


def test_a_command_that_is_refused_is_never_said_to_have_started(scene: Scene) -> None:
    """Its caller would send input, which could arrive when another command has the key."""
    cluster = scene.up("--runtime=runc")
    body = {"lease": cluster.container().lease, "command": ["sh"], "stdin_open": True}
    for number in range(10):
        refused = body | {"key": str(number), "cwd": "/missing"}
        promise(ask(cluster, "exec", refused, number, 0) == "invalid")


def test_a_kill_stops_the_next_command_of_a_refused_key(scene: Scene) -> None:
    cluster = scene.up("--runtime=runc")
    mount = cluster.container()
    assert cluster.exec(mount, "true", "--key=k", "--cwd=/missing", "--json").kind == "invalid"
    cluster.post("exec/kill", json={"lease": mount.lease, "key": "k"}).raise_for_status()
    promise(cluster.exec(mount, "true", "--key=k", "--json").kind == "interrupted")


@pytest.mark.parametrize("key", ["c++", "task/c++", "task/7+"])
def test_a_key_that_merely_ends_with_a_plus_holds_no_file_back(scene: Scene, key: str) -> None:
    cluster = scene.up()
    mount = cluster.resume()
    assert ask(cluster, "put", put_of(mount, "new") | {"key": key}, 1, 0) == "ok"
    promise((mount.path / "file").read_text() == "new")
