"""A command is charged for none of forklog's waits, and gains no time from another's."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import TRIGGER, Request, Result, Scene, eventually, known_issue, promise


@pytest.mark.parametrize("first", ["echo", ":"])
def test_a_frozen_server_times_out_no_command_that_it_holds_up(scene: Scene, first: str) -> None:
    cluster = scene.up("--runtime=runc", servers=2)
    leader = cluster.call("cluster", "status")["shards"][0]["leader"]
    [other] = {"server-0", "server-1"} - {leader}
    url, wait = (
        cluster.address(other),
        f"{first}; touch /began-$$; until [ -e /go ]; do sleep 0.1; done",
    )
    with cluster.client(url, token=cluster.admin_token) as client, ThreadPoolExecutor() as pool:
        workspace = client.resume(client.create(cluster.image()))
        ends = []
        for script in f"{wait}; head -c 3000000 /dev/zero", f"{wait}; sleep 999":
            words = ["exec", workspace.lease, *cluster.through(url), "--time-limit=10", "--"]
            caller = cluster.start(*words, "sh", "-c", script)
            waited = pool.submit(workspace.exec, "sh", "-c", script, time_limit=10)
            ends.append((pool.submit(Result.of, caller), waited))
        eventually(lambda: len(list(workspace.path.glob("began-*"))) == 4)
        with cluster.frozen(other):
            (workspace.path / "go").touch()
            time.sleep(12 * TRIGGER)
        seen = [(done.result().code, type(waited.exception()).__name__) for done, waited in ends]
    promise(seen == [(125, "Interrupted") if TRIGGER else (0, "NoneType"), (124, "TimedOut")], seen)


@pytest.mark.heavy
@pytest.mark.parametrize(
    "save", ["echo $n | dd of=step conv=fsync", "sync ."], ids=["data", "none"]
)
def test_a_slow_log_store_times_no_busy_command_out(scene: Scene, save: str) -> None:
    store = scene.store()
    proxy = scene.proxy(store.url)
    flags = [
        f"--store={store.url}/forklog/main",
        f"--server-arg=--log-store={proxy.url}/forklog/log",
    ]
    cluster = scene.up("--runtime=runc", *flags, env=store.keys)
    mount = cluster.container()

    def delay(_: Request) -> None:
        time.sleep(0.6 * TRIGGER)

    proxy.rule = delay
    saves = f"for n in $(seq 50); do {save}; done"
    done = cluster.exec(mount, f"(while :; do :; done) & {saves}; kill $!", "--time-limit=10")
    promise(done.code != 124, done)


@pytest.mark.heavy
@known_issue(
    harm="wrong answer",
    text="A command that only sleeps can outlast its time limit and be scored, while another"
    " process of its lease waits for slow saves.",
)
@pytest.mark.usefixtures("in_memory", "ahead_of_others")
def test_a_daemons_saves_extend_no_time_limit(scene: Scene) -> None:
    cluster = scene.up("--runtime=runc")
    session = cluster.create(cluster.image())
    with cluster.faults("--latency-ms=300"):
        # A host that has never seen the store quicker counts no outage.
        cluster.call("cluster", "restart", "host-0")
        mount = cluster.resume(session)
        save = "dd if=/dev/urandom of=data bs=100k count=1 conv=fsync" if TRIGGER else "sleep 1"
        cluster.exec(mount, f"(while {save}; do :; done) > /dev/null 2>&1 & sleep 1").ok()
        done = cluster.exec(mount, "sleep 8", "--time-limit=6")
    promise(done.code == 124, done)


@pytest.mark.heavy
@pytest.mark.usefixtures("in_memory", "ahead_of_others")
def test_a_command_that_sleeps_until_a_daemon_has_saved_is_not_timed_out(scene: Scene) -> None:
    """Until its limit, a host sees the same of it as of the sleeper above."""
    cluster = scene.up("--runtime=runc")
    session = cluster.create(cluster.image())
    with cluster.faults(f"--latency-ms={300 * TRIGGER}"):
        cluster.call("cluster", "restart", "host-0")
        mount = cluster.resume(session)
        saves = "for n in $(seq 20); do dd if=/dev/urandom of=data bs=100k count=1 conv=fsync; done"
        cluster.exec(mount, f"({saves}; touch saved) > /dev/null 2>&1 & sleep 1").ok()
        script = "sleep 2; [ -e saved ] || sleep 6"
        done = cluster.exec(mount, script, "--time-limit=6")
    promise(done.code == 0, done)


@pytest.mark.heavy
@known_issue(
    harm="wrong answer",
    text="While a command keeps a thread busy, its waits in `fsync` count against every limit,"
    " unless the store is failing, or is 250 ms slower than usual and has little to take.",
)
@pytest.mark.usefixtures("in_memory", "ahead_of_others")
def test_a_slightly_slow_store_times_no_busy_command_out(scene: Scene) -> None:
    cluster = scene.up("--runtime=runc")
    mount = cluster.container()
    saves = "for n in $(seq 50); do echo $n | dd of=step conv=fsync; done"
    with cluster.faults(f"--latency-ms={120 * TRIGGER}"):
        done = cluster.exec(mount, f"(while :; do :; done) & {saves}; kill $!", "--time-limit=3")
    promise(done.code != 124, done)
