"""What E2B's SDK sees when a host or a front is lost, and when a host is drained."""

import time
from concurrent.futures import ThreadPoolExecutor

import httpx
import pytest

from e2b import (
    CommandExitException,
    Sandbox,
    SandboxException,
    SandboxNotRunningException,
    SandboxUnreachableException,
    TimeoutException,
)
from harness import PATIENCE, TRIGGER, Mount, Scene, eventually, promise
from harness.fronts import Front, assert_unscored, output, session_of
from harness.processes import child_of, kill_and_await, listening_shim


@pytest.mark.usefixtures("ahead_of_others")
def test_a_lost_host_passes_for_no_failure_and_no_timeout(front_of_two_hosts: Front) -> None:
    front = front_of_two_hosts
    box = front.create()
    output(box, "echo unsaved > note")
    patient = box.commands.run("sleep 1000", background=True, timeout=0)
    host = front.host(box)
    # The SDK's own timer runs out before the cluster has found the host dead.
    hasty = box.commands.run("sleep 1000", background=True, timeout=7)
    front.cluster.call("cluster", "kill", host)

    assert_unscored(hasty.wait)
    assert_unscored(patient.wait)
    front.cluster.call("cluster", "restart", host)
    later = [lambda: output(box, "true"), lambda: box.files.exists("note"), box.get_info]
    for call in [*later, lambda: box.files.read("note"), box.connect, box.fork, box.pause]:
        assert_unscored(call)
    assert [box.is_running(), box.kill()] == [False, True]


@pytest.mark.usefixtures("ahead_of_others")
def test_an_outage_passes_for_no_timeout_and_no_failure(front: Front) -> None:
    box = front.create()
    late = box.commands.run("sleep 1000", background=True, timeout=9)
    impatient = box.commands.run("read line; exit 1", background=True, stdin=True, timeout=0)
    with front.cluster.frozen("host-0"):
        time.sleep(3)
    impatient.send_stdin("\n")
    assert_unscored(impatient.wait)
    assert_unscored(late.wait)
    # The front cannot know that those two ends were read.
    assert_unscored(lambda: output(box, "exit 1"))
    with pytest.raises(CommandExitException):
        output(box, "exit 1")


@pytest.mark.usefixtures("ahead_of_others")
def test_a_frozen_host_passes_for_no_short_timeout(front: Front) -> None:
    box = front.create()
    output(box, "true")
    with front.cluster.frozen("host-0"), pytest.raises(SandboxException) as raised:
        box.commands.run("true", timeout=0.5 if TRIGGER else 7)
    promise(not isinstance(raised.value, TimeoutException), raised.value)


@pytest.mark.usefixtures("ahead_of_others")
def test_a_short_timeout_on_a_sound_host_is_a_timeout(front: Front) -> None:
    box = front.create()
    output(box, "true")
    with pytest.raises(TimeoutException):
        box.commands.run("sleep 1000", timeout=0.9)


def test_a_stall_between_commands_is_told_to_one_call_which_does_nothing(front: Front) -> None:
    box = front.create()
    output(box, "true")
    calls = [lambda: box.commands.run("touch ran", background=True), lambda: box.files.read("ran")]
    for call in calls:
        with front.cluster.frozen("host-0"):
            time.sleep(3)
        assert_unscored(call)
        assert not box.files.exists("ran")


@pytest.mark.usefixtures("ahead_of_others")
@pytest.mark.parametrize("step", ["fork", "snapshot", "pause", "drain", "eviction"])
def test_a_stall_is_not_forgotten_with_its_lease(front_of_two_hosts: Front, step: str) -> None:
    front = front_of_two_hosts
    box = front.create()
    output(box, "true")
    host = front.host(box)
    with front.cluster.frozen(host):
        time.sleep(3)
    if step == "pause":
        box.pause()
        box = front.another().connect(box)
    elif step == "drain":
        front.cluster.call("cluster", "drain", host)
        eventually(lambda: front.host(box) not in (host, None))
    elif step == "eviction":
        front.cluster.call("cluster", "drain", host, "--pause")
    call = {"fork": box.fork, "snapshot": box.create_snapshot}.get(step, lambda: output(box, ":"))
    assert_unscored(call)
    call()
    box.pause()
    (child,) = front.another().connect(box).fork(timeout=3600)
    output(child, "true")
    if step == "fork":
        with front.cluster.frozen(front.host(child)):
            time.sleep(3)
        assert_unscored(lambda: output(child, "true"))


@pytest.mark.usefixtures("ahead_of_others")
@pytest.mark.parametrize(("node", "seconds"), [("host-0", 8), ("store", 20)])
def test_a_files_transfer_does_not_outwait_an_outage(front: Front, node: str, seconds: int) -> None:
    """Neither the lease nor the front's own patience runs out within the SDK's timeout."""
    box = front.create()
    box.files.write("note", "kept")
    with front.cluster.frozen(node), ThreadPoolExecutor() as pool:
        reading = pool.submit(box.files.read, "note", request_timeout=seconds)
        assert_unscored(lambda: box.files.write("other", "new", request_timeout=seconds))
        assert_unscored(reading.result)


def test_a_download_that_a_lost_host_breaks_off_passes_for_no_timeout(front: Front) -> None:
    """The SDK asks for the sandbox's health, and takes a sandbox that has ended for a timeout."""
    other, box = front.another(), front.create()
    output(box, "mkfifo pipe")
    box.commands.run("exec >pipe; yes | head -c 2000000; touch read; sleep 1000", True, timeout=0)
    with ThreadPoolExecutor() as pool:
        reading = pool.submit(box.files.read, "pipe")
        eventually(lambda: box.files.exists("read"))
        through_other = other.connect(box)
        front.cluster.call("cluster", "kill", "host-0")
        failure = reading.exception(PATIENCE)
    promise(isinstance(failure, httpx.TransportError), repr(failure))
    promise(not isinstance(failure, httpx.TimeoutException), repr(failure))
    assert_unscored(through_other.is_running)


def test_a_front_that_is_stopped_tells_its_callers(front: Front) -> None:
    only = front.another()
    running = only.create().commands.run("sleep 1000", background=True, timeout=0)
    assert only.process
    only.process.terminate()
    assert only.process.wait(PATIENCE) == 0
    assert_unscored(running.wait)


def test_a_front_that_is_killed_is_told_from_a_timeout_by_its_class(front: Front) -> None:
    running = front.create().commands.run("sleep 1000", background=True, timeout=0)
    front.cluster.call("cluster", "kill", "e2b")
    with pytest.raises(SandboxUnreachableException):
        running.wait()


def test_connecting_repeats_no_output_that_a_lost_front_had_passed_on(front: Front) -> None:
    other, box = front.another(), front.create()
    script = "read a; echo one; touch said; read b; echo two"
    first = box.commands.run(script, background=True, stdin=True, timeout=0)
    same = other.connect(box)
    # To the host, this front may have passed the line on, and died before it could say so.
    with front.cluster.frozen("e2b"):
        same.commands.send_stdin(first.pid, "\n")
        eventually(lambda: same.files.exists("said"))
        followed = same.commands.connect(first.pid, timeout=0)
        followed.send_stdin("\n")
        promise(followed.wait().stdout == "two\n")


def test_a_resume_that_no_host_could_mount_loses_no_sandbox(front: Front) -> None:
    box = front.create()
    box.files.write("note", "kept")
    box.pause()
    epoch = front.session(box)["epoch"]
    front.cluster.call("cluster", "kill", "host-0")
    assert front.cluster.run("resume", session_of(box), "--host=any", "--timeout=2").code != 0
    front.cluster.call("cluster", "restart", "host-0")
    eventually(lambda: front.host(box) is None)
    assert front.session(box)["epoch"] > epoch
    assert box.connect().files.read("note") == "kept"


def kill_its_container(front: Front, box: Sandbox) -> None:
    session = front.session(box)
    lease = session["holder"]["lease"]
    mount = Mount(
        session["session"], lease, front.cluster.directory / f"mounts/host-0/{lease}/files"
    )
    kill_and_await(child_of(listening_shim(mount), "/dev/init"))


def test_a_killed_container_is_told_to_the_next_command_too(front: Front) -> None:
    """The front has read the first one's end, and its caller may never."""
    box = front.create()
    unread = box.commands.run("sleep 1000", background=True, timeout=0)
    kill_its_container(front, box)
    assert_unscored(unread.wait)
    assert_unscored(lambda: output(box, "true"))


def test_no_fork_snapshot_or_pause_hides_a_killed_container(front: Front) -> None:
    box = front.create()
    output(box, "sleep 1000 >/dev/null 2>&1 &")
    kill_its_container(front, box)
    for call in (box.fork, box.create_snapshot, box.pause):
        assert_unscored(call)
    assert box.pause(mode="filesystem")


def test_the_owners_own_kill_is_told_as_the_sandboxs_end(front: Front) -> None:
    box = front.create()
    running = box.commands.run("sleep 1000", background=True, timeout=0)
    box.kill()
    for call in (running.wait, lambda: output(box, "true"), lambda: box.files.read("note")):
        with pytest.raises(SandboxNotRunningException):
            call()


def test_another_front_takes_over_everything_from_one_that_is_killed(front: Front) -> None:
    other = front.another()
    box, doomed = front.create(envs={"A": "a"}), front.create()
    script = "read line; echo $line $A; exit 3"
    waiting = box.commands.run(script, background=True, stdin=True, timeout=0)
    # It writes far more than its host keeps, once no front is reading.
    script = "until [ -e go ]; do sleep 0.1; done; seq 1000000; touch done"
    box.commands.run(script, background=True, timeout=0)
    watch = box.files.watch_dir("/tmp")
    doomed.set_timeout(5)
    front.cluster.call("cluster", "kill", "e2b")

    same = other.connect(box)
    same.files.write("go", "")
    followed = same.commands.connect(waiting.pid, timeout=0)
    followed.send_stdin("typed\n")
    with pytest.raises(SandboxException, match="code 3") as ended:
        followed.wait()
    assert ended.value.stdout == "typed a\n"
    eventually(lambda: front.cluster.run("--json", "show", session_of(doomed)).kind == "not_found")

    front.cluster.call("cluster", "restart", "e2b")
    output(box, "mkdir /tmp/new")
    assert [it.name for it in watch.get_new_events()] == ["new"]
    eventually(lambda: watch.get_new_events() == [] and box.files.exists("done"))

    # The first front now has a lease in its cache that has ended.
    same.pause(mode="filesystem")
    same.connect()
    assert output(box, "echo once >> turns; cat turns") == "once\n"


def test_a_drain_moves_a_sandbox_only_if_it_could_not_tell(scene: Scene) -> None:
    cluster = scene.up("--runtime=runc", "--e2b", hosts=2)
    front = Front.of(cluster)
    cluster.call("cluster", "drain", "host-1")
    idle, working, serving = (front.create() for _ in range(3))
    cluster.call("cluster", "drain", "host-1", "--undo")
    idle.files.write("note", "idle")
    output(serving, "sleep 1000 >/dev/null 2>&1 & until pidof sleep; do :; done; echo kept > note")

    def work() -> int:
        turns = 0
        while turns == 0 or front.host(working) != "host-1":
            output(working, f"echo {turns} >> turns")
            turns += 1
        return turns

    with ThreadPoolExecutor() as pool:
        playing = pool.submit(work)
        cluster.call("cluster", "drain", "host-0")
        turns = playing.result(PATIENCE)
    assert working.files.read("turns").split() == [str(it) for it in range(turns)]
    eventually(lambda: front.host(idle) == "host-1")
    assert idle.files.read("note") == "idle"

    output(serving, "pidof sleep")
    assert front.host(serving) == "host-0"
    cluster.call("cluster", "drain", "host-0", "--deadline=1s", "--wait")
    assert_unscored(lambda: output(serving, "true"))
    with pytest.raises(SandboxException, match=r'without its processes \["sleep"\]'):
        serving.connect()
    assert serving.connect(on_resume="reboot").files.read("note") == "kept\n"


def test_a_drain_pauses_no_sandbox_that_has_nowhere_to_go(scene: Scene) -> None:
    cluster = scene.up("--runtime=runc", "--e2b", "--host-arg=--capacity=3", hosts=2)
    front = Front.of(cluster)
    cluster.call("cluster", "drain", "host-1")
    boxes = [front.create() for _ in range(2)]
    cluster.call("cluster", "drain", "host-1", "--undo")
    parent = cluster.create("base")
    cluster.call("fork", parent, "-n", 2, "--resume", "--host=host-1")
    cluster.call("cluster", "drain", "host-0", "--deadline=600s")
    eventually(lambda: "host-1" in map(front.host, boxes))
    assert [output(it, "echo ran") for it in boxes] == ["ran\n"] * 2
    assert sorted(map(front.host, boxes)) == ["host-0", "host-1"]


def test_a_full_cluster_queues_a_sandbox_and_does_not_charge_it_for_that(scene: Scene) -> None:
    cluster = scene.up("--runtime=runc", "--e2b", "--host-arg=--capacity=1")
    front = Front.of(cluster)
    first = front.create()

    def waiting() -> list[dict]:
        return [it for it in cluster.call("list")["sessions"] if it["epoch"] == 0]

    with ThreadPoolExecutor() as pool:
        queued = pool.submit(front.create, timeout=60)
        eventually(waiting)
        first_end = waiting()[0]["labels"]["e2b.end"]
        eventually(lambda: waiting()[0]["labels"]["e2b.end"] != first_end or queued.done())
        first.kill()
        info = queued.result(PATIENCE).get_info()
    assert (info.end_at - info.started_at).total_seconds() > 60.3
