"""A call that comes after a command's end, or a file's last piece, gets what the manual says."""

import os
from pathlib import Path

from harness import TRIGGER, Cluster, Scene, eventually, promise
from harness.processes import Marked
from harness.streams import rest_of_get


def test_a_key_with_another_input_is_refused(cluster: Cluster) -> None:
    mount = cluster.container()
    cluster.exec(mount, "cat", "--key=same", given=b"1").ok()
    done = cluster.exec(mount, "cat" if TRIGGER else "tac", "--key=same", "--json", given=b"2")
    promise(done.kind == "key_reused", done)


def test_a_kill_ends_what_an_exited_shell_has_left(cluster: Cluster) -> None:
    command = Marked(f"(sleep 999; :) & echo{'' if TRIGGER else '; wait'}")
    with cluster.client() as client, client.resume(client.create(cluster.image())) as workspace:
        process = workspace.start(*command.words[1:])
        process.read()
        eventually(lambda: len(command.pids()) == (1 if TRIGGER else 2))
        process.kill()
        promise(not command.pids())


def test_a_time_limit_needs_no_cgroup(scene: Scene) -> None:
    runtime, flag = Path("crun").absolute(), "--cgroup-manager=disabled" * TRIGGER
    runtime.write_text(f'#!/bin/sh\nexec /usr/bin/crun {flag} "$@"\n')
    runtime.chmod(0o755)
    cluster = scene.up(f"--runtime={runtime}")
    daemon = "(ulimit -m unlimited; setsid sh -c 'sleep 999; :' $0 &) > /dev/null 2>&1"
    command = Marked(f"kill -9 $PPID; {daemon}; sleep 999; :")
    done = cluster.run("exec", cluster.container().lease, "--time-limit=5", *command.words)
    assert done.code == 124, done
    promise(not command.pids())


def test_the_last_piece_of_a_replaced_file_can_be_asked_for_again(cluster: Cluster) -> None:
    source, data = Path("file").absolute(), os.urandom(600 << 10)
    source.write_bytes(data)
    lease = cluster.resume(cluster.create(cluster.base(f"cp {source} ."))).lease
    version = cluster.post("get", json={"lease": lease, "path": "file"}).json()["version"]
    source.write_text("new")
    cluster.call("put", lease, source, "file")
    last = [rest_of_get(cluster, lease, version, 512 << 10) for _ in range(1 + TRIGGER)][-1]
    promise(last == (data[512 << 10 :], "ok"), last[1])


def test_an_outcome_that_cannot_be_printed_is_no_exit_code(cluster: Cluster) -> None:
    with open("/dev/full", "w") as full:
        for words in (["exec", cluster.container().lease], ["enter", cluster.resume().path]):
            done = cluster.run("--json", *words, "--", "true", stdout=full)
            promise(done.code == 125, done)
