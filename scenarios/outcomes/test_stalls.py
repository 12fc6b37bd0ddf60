"""A limit runs by the wall clock, less stalls, and no program can cause a stall."""

import asyncio
import os
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import pytest

import forklog
from forklog._stalls import ON_DELAY, Delay, Stalls
from harness import TRIGGER, Cluster, Reply, Request, Result, Scene, eventually, promise
from outcomes.test_command_clocks import is_timed_out, start

SAVE = "dd if=/dev/urandom of=data bs=200k count=1 conv=fsync 2> /dev/null"
AWAITS_GO = "until [ -e go ]; do sleep 0.1; done"


def test_a_stall_of_a_daemon_stops_a_sleepers_clock_and_says_so(cluster: Cluster) -> None:
    mount = cluster.container()
    cluster.exec(mount, f"sleep 0; {SAVE}; (while {SAVE}; do :; done) > /dev/null 2>&1 &").ok()
    caller = start(cluster, mount, 6, "--", "sh", "-c", "echo; sleep 8; touch slept")
    with cluster.frozen("store"):
        eventually((mount.path / "work/slept").exists)
    done = Result.of(caller)
    promise(done.code == 0 and done.json["waited_seconds"] > 2, done)


def test_a_stall_between_commands_is_told_to_the_next(cluster: Cluster) -> None:
    mount = cluster.container()
    daemon = f"{AWAITS_GO}; timeout 4 {SAVE}; touch gave-up"
    first = cluster.exec(mount, f"timeout 9 {SAVE}; ({daemon}) > /dev/null 2>&1 &", "--json").ok()
    with cluster.frozen("store"):
        (mount.path / "work/go").touch()
        eventually((mount.path / "work/gave-up").exists)
    cluster.call("sync", mount.lease)
    # The count belongs to the lease, and so outlasts the host's program.
    cluster.call("cluster", "restart", "host-0", "--keep-mounts")
    after = cluster.exec(mount, ":", "--json").ok().json
    grown = after.get("lease_outage_seconds", 0) - first.json.get("lease_outage_seconds", 0)
    promise(grown >= 2 and after["waited_seconds"] == 0, after)


def test_an_outage_that_nothing_waits_for_is_no_stall(cluster: Cluster) -> None:
    mount, neighbour = cluster.container(), cluster.container()
    cluster.exec(mount, "sleep 0; touch first; sync first").ok()
    cluster.exec(neighbour, f"(while {SAVE}; do :; done) > /dev/null 2>&1 &").ok()
    caller = start(cluster, mount, 999, "--", "sh", "-c", "echo; sleep 5; : > /work/slept")
    with cluster.frozen("store"):
        eventually((mount.path / "work/slept").exists)
    promise((done := Result.of(caller)).json["waited_seconds"] == 0, done)


@pytest.mark.parametrize(
    "script",
    [
        f"while {SAVE}; do :; done",
        "while sync -f .; do echo >> data; done",
        f"for it in $(seq 16); do (mkdir $it; cd $it; while {SAVE}; do :; done) & done; wait",
        "while dd if=/dev/urandom of=data bs=1M count=3 conv=fsync; do :; done 2> /dev/null",
    ],
    ids=["fsync", "syncfs", "side by side", "a full link"],
)
def test_no_wait_of_a_programs_own_making_is_a_stall(cluster: Cluster, script: str) -> None:
    mount = cluster.container()
    with cluster.faults("--latency-ms=200", "--mb-per-second=2"):
        done = cluster.exec(mount, script, "--json", "--time-limit=10")
    promise(is_timed_out(done) and done.json["save_seconds"] > 0, done)
    promise("lease_outage_seconds" not in done.json, done)


def test_waits_of_under_a_second_count_whatever_their_cause(scene: Scene) -> None:
    cluster, proxy = scene.up_behind_proxy("--runtime=runc")
    mount, refused = cluster.container(), set[str]()

    def refuse_once(request: Request) -> Reply | None:
        if request.method != "PUT" or "/packs/" not in request.path or request.path in refused:
            return None
        refused.add(request.path)
        return Reply(500)

    proxy.rule = refuse_once
    done = cluster.exec(mount, f"while {SAVE}; do :; done", "--json", "--time-limit=5")
    assert refused
    promise(is_timed_out(done) and done.json["waited_seconds"] == 0, done)


def test_a_command_that_exits_late_in_a_silence_that_was_no_stall_is_timed_out(
    scene: Scene,
) -> None:
    """Its daemon always has a save in doubt, which keeps the kill off for up to one request."""
    cluster, proxy = scene.up_behind_proxy("--runtime=runc")
    mount = cluster.container()
    cluster.exec(mount, f"sleep 0; (while {SAVE}; do :; done) > /dev/null 2>&1 &").ok()
    proxy.rule = lambda it: time.sleep(0.7) if "/packs/" in it.path else None
    with ThreadPoolExecutor() as pool:
        limits = [f"--time-limit={3 + tenths / 10}" for tenths in range(6)]
        ends = pool.map(lambda it: cluster.exec(mount, "sleep 3.65", "--json", it), limits)
        promise(all(is_timed_out(it) or it.json["waited_seconds"] for it in ends))


@pytest.mark.parametrize("node", ["store", "leader", "follower"])
def test_a_call_that_is_held_without_failing_hears_of_the_stall(scene: Scene, node: str) -> None:
    """The host has nothing to wait for, and the freeze is too brief for the client to give up."""
    cluster = scene.up("--runtime=runc", servers=2)
    leader = cluster.call("cluster", "status")["shards"][0]["leader"]
    [follower] = {"server-0", "server-1"} - {leader}
    pid = cluster.pid({"leader": leader, "follower": follower}.get(node, node))
    with cluster.client(cluster.address(follower), token=cluster.admin_token) as client:
        workspace = client.resume(client.create(cluster.image()))
        workspace.exec("true")
        if TRIGGER:
            os.kill(pid, signal.SIGSTOP)
        threading.Timer(2.7, os.kill, [pid, signal.SIGCONT]).start()
        promise(workspace.exec("true").outage_seconds >= 1)


@pytest.mark.parametrize(
    "first", [":", "head -c 300000 /dev/zero; sleep 0.5"], ids=["whole", "split"]
)
def test_a_brief_freeze_of_a_callers_server_times_out_no_command_that_it_holds_up(
    scene: Scene, first: str
) -> None:
    cluster = scene.up("--runtime=runc", servers=2)
    leader = cluster.call("cluster", "status")["shards"][0]["leader"]
    [follower] = {"server-0", "server-1"} - {leader}
    url = cluster.address(follower)
    # Its output fills the host's buffer, and then it has no time to spare.
    script = f"touch began-$$; {AWAITS_GO}; {first}; head -c 3000000 /dev/zero; sleep 999"
    with cluster.client(url, token=cluster.admin_token) as client, ThreadPoolExecutor() as pool:
        workspace = client.resume(client.create(cluster.image()))
        workspace.exec("true")
        words = ["exec", workspace.lease, *cluster.through(url), "--time-limit=10", "--"]
        done = pool.submit(Result.of, cluster.start(*words, "sh", "-c", script))
        waited = pool.submit(workspace.exec, "sh", "-c", script, time_limit=10)
        eventually(lambda: len(list(workspace.path.glob("work/began-*"))) == 2)
        with cluster.frozen(follower):
            (workspace.path / "work/go").touch()
            time.sleep(2.2 * TRIGGER)
        seen = done.result().code, type(waited.exception()).__name__
    promise(seen == (125, "Interrupted"), seen)


def test_a_client_reports_for_how_long_its_calls_were_failing(cluster: Cluster) -> None:
    mount, script = cluster.container(), f"touch began-$$; {AWAITS_GO}"
    with cluster.client() as client, ThreadPoolExecutor() as pool:
        caller = cluster.start("--json", "exec", mount.lease, "--", "sh", "-c", script)
        waited = pool.submit(client.exec, mount.lease, "sh", "-c", script)
        eventually(lambda: len(list(mount.path.glob("work/began-*"))) == 2)
        cluster.call("cluster", "kill", "server-0")
        time.sleep(3)
        cluster.call("cluster", "restart", "server-0")
        (mount.path / "work/go").touch()
        seen = Result.of(caller).json["outage_seconds"], waited.result().outage_seconds
    promise(min(seen) >= 2, seen)


def test_a_call_that_is_cancelled_in_a_stall_hears_of_it_with_the_next_answer(
    cluster: Cluster,
) -> None:
    mount, delays = cluster.container(), list[float]()

    async def cancel_a_call() -> None:
        async with forklog.AsyncClient(cluster.url, token=cluster.admin_token) as client:
            await client.show(mount.session)
            token = ON_DELAY.set(lambda seconds, it: delays.append(seconds * (it is Delay.HELD)))
            with cluster.frozen("store"), pytest.raises(TimeoutError):
                await asyncio.wait_for(client.read_file(mount.lease, "etc/passwd"), 3)
            ON_DELAY.reset(token)
            await client.show(mount.session)

    asyncio.run(cancel_a_call())
    promise(sum(delays) >= 1, delays)


def test_delays_add_up_only_in_stretches_of_a_second(monkeypatch: pytest.MonkeyPatch) -> None:
    stalls, now = Stalls(), 0.0
    monkeypatch.setattr("forklog._stalls.time", SimpleNamespace(monotonic=lambda: now))
    # Each is when a delay ended, how long it was, and the total that follows.
    steps = [(10, 0.75, 0), (20, 0.5, 0), (20.5, 0.5, 1), (21, 1, 1.5), (30, 2, 3.5)]
    for now, seconds, total in steps:
        stalls.add(seconds)
        promise(stalls.seconds == total, now)
