"""Each way in which forklog can fail stops a command's clock, or takes its score away."""

import os
import signal
import subprocess
import threading
import time
from pathlib import Path

import pytest

from harness import (
    TRIGGER,
    Cluster,
    Mount,
    Reply,
    Request,
    Result,
    Scene,
    eventually,
    known_issue,
    promise,
    within,
)
from harness.processes import Marked, line_to_shim

TRIES = 3
"""A stall of the machine can end a lease or stop the clock, which is right and hides the fault."""


def start(cluster: Cluster, mount: Mount, limit: int, *words: str, **options) -> subprocess.Popen:
    """Returns once the command has printed its first line."""
    caller = cluster.start(
        "--json", "exec", mount.lease, f"--time-limit={limit}", *words, **options
    )
    assert caller.stderr and caller.stderr.readline()
    return caller


def is_timed_out(done: Result) -> bool:
    return bool(done.json.get("timed_out"))


def is_only_timed_out(done: Result) -> bool:
    """Neither its host nor its caller has told of an outage, which would take its score away."""
    return is_timed_out(done) and not {"outage_seconds", "lease_outage_seconds"} & done.json.keys()


def test_an_outage_that_holds_input_times_no_command_out(cluster: Cluster) -> None:
    mount = cluster.container()

    def times_out() -> bool:
        caller = start(cluster, mount, 6, "--", "sh", "-c", "echo; cat", stdin=subprocess.PIPE)
        assert caller.stdin
        if TRIGGER:
            with cluster.frozen("server-0"):
                caller.stdin.write(b"input")
                caller.stdin.flush()
                time.sleep(8)
        return is_timed_out(Result.of(caller))

    promise(not any(times_out() for _ in range(TRIES)))


def test_input_that_never_comes_extends_no_time_limit(cluster: Cluster) -> None:
    mount, given = cluster.container(), subprocess.PIPE if TRIGGER else subprocess.DEVNULL
    # The programs are in the cache afterwards, so the command needs nothing of the store.
    cluster.exec(mount, "sleep 0").ok()
    command = Marked("echo; (sleep 999; :) & sleep 14")
    caller = start(cluster, mount, 5, *command.words, stdin=given)
    with cluster.frozen("store"):
        time.sleep(15)
    caller.wait(120)
    done = Result.of(caller)
    is_ended = done.kind == "interrupted" if TRIGGER else is_timed_out(done)
    promise(is_ended and within(10, lambda: not command.pids()), done)


@pytest.mark.parametrize("given", [b"", b"input"])
@pytest.mark.parametrize("script", ["sleep 16", "cat"])
def test_a_limit_that_runs_out_while_an_outage_holds_input_is_not_scored(
    cluster: Cluster, script: str, given: bytes
) -> None:
    """Only `cat` would have ended in time, and a pipe does not tell the two apart."""
    mount = cluster.container()
    cluster.exec(mount, "cat; sleep 0").ok()
    command = Marked(f"echo; {script}; :")
    caller = start(cluster, mount, 8, *command.words, stdin=subprocess.PIPE)
    with cluster.frozen("server-0"):
        eventually(lambda: not command.pids())
    done = Result.of(caller, given)
    promise(done.kind == "interrupted" and "its input" in done.out, done)


def test_a_command_that_an_outage_interrupts_leaves_no_daemon_under_gvisor(scene: Scene) -> None:
    cluster = scene.up("--runtime=runsc" if TRIGGER else "--runtime=runc")
    mount = cluster.container()
    daemon = "(setsid sh -c 'echo $$ > /dev/shm/{}; exec sleep 999' > /dev/null 2>&1 &)"
    cluster.exec(mount, f"{daemon.format('other')}; sleep 1").ok()
    script = f"{daemon.format('own')}; sleep 1; echo; sleep 13"
    caller = start(cluster, mount, 8, "--", "sh", "-c", script, stdin=subprocess.PIPE)
    with cluster.frozen("server-0"):
        time.sleep(11)
    caller.wait(120)
    assert Result.of(caller).kind == "interrupted"
    look = "cd /dev/shm; for it in *; do kill -0 $(cat $it) && echo $it; done; :"
    promise(within(5, lambda: cluster.exec(mount, look).ok().out == "other\n"))


def test_a_cut_from_servers_to_the_host_stops_the_clock(scene: Scene, cluster: Cluster) -> None:
    link = scene.link(cluster.address("host-0"))
    cluster.call("cluster", "down")
    cluster.call("cluster", "up", "--runtime=runc", f"--host-arg=--advertise={link.url}")
    mount = cluster.container()
    script = "echo; until [ -e go ]; do sleep 0.1; done; head -c 2000000 /dev/zero"
    caller = start(cluster, mount, 12, "--", "sh", "-c", script)
    if TRIGGER:
        link.to_server.clear()
    (mount.path / "work/go").touch()
    time.sleep(15 * TRIGGER)
    link.to_server.set()
    done = Result.of(caller)
    promise(done.code == 0, done.out)


@pytest.mark.heavy
def test_unread_input_holds_up_no_other_lease(cluster: Cluster) -> None:
    image = cluster.image()
    mount, *others = (cluster.resume(cluster.create(image)) for _ in range(4))
    data = Path("data")
    data.write_bytes(bytes(20 << 20))
    cluster.exec(mount, "true").ok()
    for number in range(180):
        with (data if TRIGGER else Path(os.devnull)).open() as given:
            script = f"touch {number}; exec sleep 999"
            cluster.start("exec", others[number % 3].lease, "--", "sh", "-c", script, stdin=given)
    eventually(lambda: sum(len(os.listdir(it.path / "work")) for it in others) >= 150)

    def times_out() -> bool:
        time.sleep(3)
        with data.open() as given:
            done = cluster.exec(mount, "wc -c", "--json", "--time-limit=10", stdin=given)
        return is_timed_out(done)

    promise(not any(times_out() for _ in range(TRIES)))


@pytest.mark.heavy
def test_an_upgrade_stops_the_clock(cluster: Cluster) -> None:
    mount, early, late = cluster.container(), cluster.resume(), cluster.resume()
    script = "echo; for step in $(seq 80); do echo $step > step; sleep 0.1; done"

    def times_out() -> bool:
        small, large = os.urandom(50 << 20), os.urandom(170 << 20)
        upgrades = cluster.log("host-0").count("handing over")
        with cluster.faults("--mb-per-second=10"):
            # The upgrade saves the first file while mounts run, and the second while they stand.
            (early.path / "data").write_bytes(small)
            if TRIGGER:
                os.kill(cluster.pid("host-0"), signal.SIGUSR2)
                eventually(lambda: cluster.log("host-0").count("handing over") > upgrades)
            caller = start(cluster, mount, 15, "--", "sh", "-c", script)
            time.sleep(0.5)
            (late.path / "data").write_bytes(large)
            done = Result.of(caller)
        cluster.call("sync", late.lease)
        return is_timed_out(done)

    promise(not any(times_out() for _ in range(TRIES)))


def test_a_paused_machine_stops_the_clock(cluster: Cluster) -> None:
    def times_out() -> bool:
        mount, command = cluster.container(), Marked("echo; read line; :")
        caller = start(cluster, mount, 4, *command.words, stdin=subprocess.PIPE)
        paused = [cluster.pid("host-0")]
        if TRIGGER:
            paused = [*reversed(line_to_shim(command.pids()[0])), *paused]
        try:
            for pid in paused:
                os.kill(pid, signal.SIGSTOP)
            time.sleep(4.5)
        finally:
            for pid in reversed(paused):
                os.kill(pid, signal.SIGCONT)
        time.sleep(0.5)
        return is_timed_out(Result.of(caller))

    promise(not any(times_out() for _ in range(TRIES)))


@pytest.mark.parametrize("script", ["head -c 12000000 /dev/zero", "cat > /dev/null"])
def test_a_slow_store_holds_up_no_stream(cluster: Cluster, script: str) -> None:
    mount, data = cluster.container(), Path("data")
    data.write_bytes(bytes(12_000_000 * script.startswith("cat")))
    cluster.exec(mount, "head -c 1 /dev/zero | cat").ok()
    with cluster.faults(f"--latency-ms={400 * TRIGGER}"), data.open() as given:
        done = cluster.exec(mount, script, "--json", "--time-limit=5", stdin=given)
    promise(not is_timed_out(done), done.out)


@pytest.mark.parametrize(
    ("mebibytes", "rate", "limit", "timeout"),
    [(2, 4, 30, 10), (8, 1, 10, 25)],
    ids=["narrow", "very narrow"],
)
def test_a_command_that_fills_the_link_to_the_store_is_timed_out(
    cluster: Cluster, mebibytes: int, rate: int, limit: int, timeout: int
) -> None:
    """On the second link it waits for several times its timeout, and all the while it advances."""
    mount = cluster.container()
    script = f"while dd if=/dev/urandom of=data bs=1M count={mebibytes} conv=fsync; do :; done"
    with cluster.faults(*[f"--mb-per-second={rate}"] * TRIGGER):
        done = cluster.exec(
            mount, script, "--json", f"--time-limit={limit}", f"--timeout={timeout}"
        )
    promise(is_timed_out(done), done.out)


def test_slow_saves_buy_no_time_for_a_computation_beside_them(scene: Scene) -> None:
    cluster, proxy = scene.up_behind_proxy("--runtime=runc")
    mount, save = cluster.container(), "dd if=/dev/urandom of=data bs=200k count=1 conv=fsync"
    cluster.exec(mount, save).ok()
    proxy.rule = lambda it: time.sleep(0.7) if it.method == "PUT" and "/packs/" in it.path else None
    script = f"(while {save}; do :; done) & while :; do :; done"
    done = cluster.exec(mount, script, "--json", "--time-limit=5", "--timeout=120")
    # A busy machine may cause a real outage. Were the saves excused, they would buy 30 s.
    bought = done.json["waited_seconds"] - done.json.get("outage_seconds", 0)
    promise(is_timed_out(done) and bought < 2, done)


@pytest.mark.parametrize("beside", [":", "while :; do :; done"], ids=["idle", "busy"])
def test_a_store_that_refuses_packs_as_conflicts_stops_the_clock(scene: Scene, beside: str) -> None:
    cluster, proxy = scene.up_behind_proxy("--runtime=runc")
    mount, save = cluster.container(), "dd if=/dev/urandom of=data bs=200k count=1 conv=fsync"
    cluster.exec(mount, save).ok()
    refusals: list[float] = []

    def refuse(request: Request) -> Reply | None:
        if request.method != "PUT" or "/packs/" not in request.path:
            return None
        refusals.append(time.monotonic())
        body = b"<Error><Code>ConditionalRequestConflict</Code></Error>"
        return Reply(409, body) if refusals[-1] < refusals[0] + 15 * TRIGGER else None

    proxy.rule = refuse
    script = f"({beside}) & {save}; kill $!; exit 7"
    done = cluster.exec(mount, script, "--json", "--time-limit=12", "--timeout=120")
    promise(done.code == 7, done)


def read_through_a_queue(
    scene: Scene, queue: str, rest: str, *flags: str, lasts: int = 300
) -> Result:
    """Runs a command whose cold reads fill a new cluster's link, for `lasts` seconds at most."""
    words = ["unshare", "--net", "sh", "-ec", "ip link set lo up mtu 1500; echo; exec sleep 999"]
    keeper = scene.spawn(*words, is_service=True, stdout=subprocess.PIPE)
    assert keeper.stdout and keeper.stdout.readline()
    inside = ["nsenter", "--net", f"--target={keeper.pid}"]
    cluster = scene.cluster(f"cluster-{keeper.pid}", inside)
    cluster.call("cluster", "up", "--hosts=1", "--runtime=runc")
    files = "mkdir data; for it in $(seq 16); do head -c 8M /dev/urandom > data/$it; done"
    mount = cluster.container(files)
    if TRIGGER:
        shape = f"tc qdisc add dev lo root tbf burst 128k {queue}"
        subprocess.run([*inside, *shape.split()], check=True)
    script = f"for it in /data/*; do dd if=$it of=/dev/null bs=128k & done; {rest}"
    caller = cluster.start("--json", "exec", mount.lease, *flags, "--", "sh", "-c", script)
    within(lasts, lambda: caller.poll() is not None)
    subprocess.run([*inside, "tc", "qdisc", "del", "dev", "lo", "root"], check=TRIGGER)
    return Result.of(caller)


@pytest.mark.parametrize("rest", ["sleep 999", "while :; do :; done"], ids=["idle", "busy"])
@pytest.mark.parametrize("queue", ["800ms", "2s"])
def test_a_commands_own_reads_do_not_pass_for_an_outage(
    scene: Scene, queue: str, rest: str
) -> None:
    """The queue keeps some requests silent for seconds."""
    settings = f"rate 8mbit latency {queue}", rest, "--time-limit=20", "--timeout=120"
    done = read_through_a_queue(scene, *settings)
    promise(is_only_timed_out(done), done)


@known_issue(
    harm="wrong answer",
    text="If a host's link narrows to about 1 Mbit/s behind a queue of several seconds, a command's"
    " first reads can fill that before the host can know. Calls then really fail, and the command"
    " has no score. If all nodes share that link, the servers' retries keep it full long after, and"
    " at 64 kbit/s the lease is lost.",
)
@pytest.mark.parametrize("queue", ["rate 1mbit latency 2s", "rate 64kbit latency 30s"])
def test_own_reads_into_a_queue_of_many_seconds_are_no_outage(scene: Scene, queue: str) -> None:
    """The servers, the store and the caller share the link, and both ways share its queue."""
    settings = queue, "sleep 999", "--time-limit=20", "--timeout=120"
    promise(is_only_timed_out(done := read_through_a_queue(scene, *settings, lasts=40)), done)


def test_reads_that_advance_between_silences_are_timed_out(scene: Scene) -> None:
    """The silences add up to more than its timeout."""
    cluster, proxy = scene.up_behind_proxy("--runtime=runc")
    files = "mkdir data; for it in $(seq 24); do head -c 2M /dev/urandom > data/$it; done"
    mount = cluster.container(files)
    cluster.exec(mount, "cat /bin/cat; ls -l /data").ok()

    def queue(request: Request) -> Reply:
        reply = request.forward()
        time.sleep(3 * TRIGGER * (len(reply.body) > 1 << 16))
        return reply

    proxy.rule = queue
    script = "for it in /data/*; do head -c 1 $it; done; sleep 999"
    done = cluster.exec(mount, script, "--json", "--time-limit=1", "--timeout=15")
    promise(is_timed_out(done), done)


def test_a_frozen_store_stops_the_clock_of_a_large_save(cluster: Cluster) -> None:
    mount, save = cluster.container(), "dd if=/dev/urandom of=data bs=1M count=8 conv=fsync"
    cluster.exec(mount, f"sleep 0; {save}").ok()
    caller = start(cluster, mount, 8, "--", "sh", "-c", f"echo; sleep 2; {save}")
    with cluster.frozen("store"):
        time.sleep(12 * TRIGGER)
    done = Result.of(caller)
    promise(done.code == 0, done)


def test_exec_returns_when_its_container_cannot_start(scene: Scene) -> None:
    cluster, proxy = scene.up_behind_proxy("--runtime=runc")
    session, held = cluster.create(cluster.image()), []

    def hold_files(request: Request) -> None:
        # The server's own packs are those of family 0.
        _, is_pack, name = request.path.partition("/packs/0/")
        if TRIGGER and request.method == "GET" and is_pack and not name.startswith("0/"):
            held.append(name)
            time.sleep(120)

    proxy.rule = hold_files
    mount = cluster.resume(session)
    caller = cluster.start("exec", mount.lease, "--time-limit=2", "--timeout=5", "--", "sleep", 999)
    has_returned = within(25, lambda: caller.poll() is not None)
    assert held or not TRIGGER
    promise(has_returned)


def test_a_store_that_holds_only_large_uploads_is_taken_for_a_narrow_link(scene: Scene) -> None:
    cluster, proxy = scene.up_behind_proxy("--runtime=runc")
    mount, save = cluster.container(), "dd if=/dev/urandom of=data bs=1M count=4 conv=fsync"
    cluster.exec(mount, save).ok()
    is_over = threading.Event()

    def hold(request: Request) -> None:
        if len(request.body) > 1 << 16:
            is_over.wait()

    proxy.rule = hold
    try:
        done = cluster.exec(mount, save, "--json", "--time-limit=6")
    finally:
        is_over.set()
    promise(is_timed_out(done) and done.json["save_seconds"] > 3, done)
