"""Only `kill`, or a running sandbox's own confirmed deadline, deletes its files."""

import json
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from e2b import Sandbox, SandboxException, SandboxState, Template
from harness import PATIENCE, Link, Scene, eventually, sh
from harness.fronts import Front, assert_unscored, output, session_of

PAUSES = {"on_timeout": "pause", "auto_resume": True}
AN_HOUR_AHEAD = """#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    int failure = syscall(SYS_clock_gettime, clock, time);
    if (clock == CLOCK_REALTIME) time->tv_sec += 3600;
    return failure;
}"""


def exists(front: Front, box: Sandbox) -> bool:
    return front.cluster.run("show", session_of(box)).code == 0


def let_its_deadline_pass(front: Front, box: Sandbox) -> None:
    """Returns once a sweeper has ended another sandbox, whose deadline came later."""
    witness = front.cluster.create("base", "--sealed")
    front.cluster.call("label", session_of(box), 'e2b.end={"at":1,"seconds":1}')
    labels = front.session(box)["labels"] | {"e2b.pause": "null"}
    labels["e2b.info"] = '{"template":"base","started":1}'
    labels["e2b.end"] = json.dumps({"at": int(time.time() + 9) * 1000, "seconds": 9})
    front.cluster.call("label", witness, *(f"{name}={it}" for name, it in labels.items()))
    eventually(lambda: front.cluster.run("show", witness).code != 0)


def watched(front: Front, mark: bytes, holds: bool) -> tuple[Front, Link, threading.Event]:
    """Another front, and an event for its first call to the cluster that has `mark`."""
    link, has_sent = front.cluster.scene.link(front.cluster.url), threading.Event()

    def watch(data: bytes) -> None:
        if mark in data and not has_sent.is_set():
            if holds:
                link.to_server.clear()
            has_sent.set()

    other = front.another(*front.cluster.through(link.url))
    link.watch = watch
    return other, link, has_sent


@pytest.mark.usefixtures("ahead_of_others")
def test_a_pause_withdraws_a_move_that_waits_in_the_queue(scene: Scene) -> None:
    front = Front.of(scene.up("--runtime=runc", "--e2b", "--host-arg=--capacity=1", hosts=2))
    box, filler = front.create(), front.create()
    box.files.write("note", "kept")
    other, _, is_queued = watched(front, b'"since_ms":1', holds=False)
    same = other.connect(box)
    front.cluster.call("cluster", "drain", front.host(box), "--pause")
    assert_unscored(lambda: same.commands.run("true", timeout=4))
    with ThreadPoolExecutor() as pool:
        waiting = pool.submit(output, same, "true")
        assert is_queued.wait(PATIENCE)
        assert box.pause()
        filler.kill()
        assert "is paused" in str(waiting.exception(PATIENCE))
    let_its_deadline_pass(front, box)
    assert front.host(box) is None
    assert box.connect().files.read("note") == "kept"


def test_a_connect_undoes_no_timeout_that_was_confirmed_meanwhile(front: Front) -> None:
    box = front.create(timeout=600)
    other, link, has_read = watched(front, b'"remove":[]', holds=True)
    with ThreadPoolExecutor() as pool:
        connecting = pool.submit(other.connect, box, timeout=1200)
        assert has_read.wait(PATIENCE)
        box.set_timeout(36000)
        confirmed = box.get_info().end_at
        link.to_server.set()
        connecting.result(PATIENCE)
    assert box.get_info().end_at == confirmed


@pytest.mark.usefixtures("ahead_of_others")
def test_a_deadline_deletes_none_that_was_to_be_paused_or_shows_as_paused(
    front_of_two_hosts: Front,
) -> None:
    front = front_of_two_hosts
    front.cluster.call("cluster", "drain", "host-1")
    lost = front.create(lifecycle=PAUSES)
    output(lost, "echo kept > note; sync note")
    front.cluster.call("cluster", "kill", "host-0")
    front.cluster.call("cluster", "restart", "host-0")
    evicted = front.create()
    output(evicted, "echo kept > note; sleep 1000 >/dev/null 2>&1 & until pidof sleep; do :; done")
    front.cluster.call("cluster", "drain", "host-0", "--pause")
    front.cluster.call("cluster", "drain", "host-1", "--undo")
    assert evicted.get_info().state == SandboxState.PAUSED

    front.cluster.call("label", session_of(lost), 'e2b.end={"at":1,"seconds":1}')
    let_its_deadline_pass(front, evicted)
    assert front.cluster.cli("cat", f"{session_of(lost)}@saved", "home/user/note") == "kept"
    for box in (lost, evicted):
        assert_unscored(lambda box=box: output(box, "true"))
    assert evicted.connect(on_resume="reboot").files.read("note") == "kept\n"


@pytest.mark.usefixtures("ahead_of_others")
def test_an_outage_kills_no_sandbox_whose_owner_keeps_it_alive(front: Front) -> None:
    box = front.another().create(timeout=12)
    end = box.get_info().end_at.timestamp()
    with ThreadPoolExecutor() as pool:
        with front.cluster.frozen("store"):
            extending = pool.submit(front.connect, box, timeout=3600)
            eventually(lambda: time.time() > end + 1)
        assert extending.result(PATIENCE).get_info().end_at.timestamp() > end + 3000


@pytest.mark.usefixtures("ahead_of_others")
def test_a_waking_that_never_gets_ready_leaves_the_sandbox_paused(front: Front) -> None:
    start = "mkdir lock && touch /dev/shm/up; exec sleep 1000"
    template = Template().from_template("base").set_start_cmd(start, "test -e /dev/shm/up")
    Template.build(template, "once", **front.options)
    box = front.create("once")
    box.pause(mode="filesystem")
    with pytest.raises(Exception, match=r"(?i)time"):
        front.connect(box, request_timeout=3)
    eventually(lambda: front.host(box))
    let_its_deadline_pass(front, box)
    eventually(lambda: front.host(box) is None)
    assert box.get_info().state == SandboxState.PAUSED


def test_a_woken_sandbox_gets_the_timeout_that_it_was_made_with(front: Front) -> None:
    box = front.create(timeout=36000, lifecycle=PAUSES)
    first = box.get_info().end_at
    box.pause()
    output(box, "true")
    assert box.get_info().end_at >= first


def test_a_front_whose_clock_is_ahead_ends_no_sandbox_early(front: Front) -> None:
    Path("ahead.c").write_text(AN_HOUR_AHEAD)
    sh("gcc -shared -fPIC -o ahead.so ahead.c", Path())
    box, witness = front.create(timeout=1800), front.create()
    ahead = front.another(LD_PRELOAD=str(Path("ahead.so").resolve()))
    assert Sandbox.get_info(box.sandbox_id, **ahead.options).state == SandboxState.RUNNING
    witness.set_timeout(3)
    front.cluster.call("cluster", "kill", "e2b")
    eventually(lambda: not exists(front, witness))
    assert exists(front, box)


def test_a_timeout_of_nothing_has_passed_by_its_answer(front: Front) -> None:
    box = front.create()
    box.set_timeout(0)
    with pytest.raises(SandboxException, match="not found"):
        box.get_info()
