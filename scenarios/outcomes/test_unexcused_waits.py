"""A sealed command waits for no save, and no command gains time from another's."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import forklog
from harness import TRIGGER, Cluster, Request, Result, Scene, eventually, promise


def in_sealed_session(cluster: Cluster) -> forklog.Workspace:
    client = cluster.scene.cleanup.enter_context(cluster.client())
    workspace = client.resume(client.create(cluster.image(), sealed=True))
    workspace.exec("sh", "-c", "sleep 0; seq 1 | dd of=step conv=fsync; sync .")
    return workspace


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
    workspace = in_sealed_session(cluster)

    def delay(_: Request) -> None:
        time.sleep(0.6 * TRIGGER)

    proxy.rule = delay
    saves = f"for n in $(seq 50); do {save}; done"
    done = workspace.exec("sh", "-c", f"(while :; do :; done) & {saves}; kill $!", time_limit=10)
    promise(done.returncode == 0, done)


def test_a_daemons_saves_extend_no_time_limit(cluster: Cluster) -> None:
    mount = cluster.container()
    with cluster.faults("--latency-ms=300"):
        save = "dd if=/dev/urandom of=data bs=100k count=1 conv=fsync" if TRIGGER else "sleep 1"
        cluster.exec(mount, f"(while {save}; do :; done) > /dev/null 2>&1 & sleep 1").ok()
        done = cluster.exec(mount, "sleep 8", "--time-limit=6")
    promise(done.code == 124, done)


def test_a_command_that_sleeps_until_a_daemon_has_saved_is_not_timed_out(cluster: Cluster) -> None:
    workspace = in_sealed_session(cluster)
    with cluster.faults(f"--latency-ms={300 * TRIGGER}"):
        saves = "for n in $(seq 20); do dd if=/dev/urandom of=data bs=100k count=1 conv=fsync; done"
        daemon = f"({saves}; touch saved) > /dev/null 2>&1 &"
        script = f"{daemon} until [ -e saved ]; do sleep 0.1; done"
        promise(workspace.exec("sh", "-c", script, time_limit=6).returncode == 0)


@pytest.mark.parametrize("beside", ["sleep 999", "while :; do :; done"], ids=["idle", "busy"])
@pytest.mark.parametrize("latency", [120, 400])
def test_a_slow_store_times_no_sealed_command_out(
    cluster: Cluster, latency: int, beside: str
) -> None:
    workspace = in_sealed_session(cluster)
    saves = "for n in $(seq 50); do echo $n | dd of=step conv=fsync 2> /dev/null; done"
    with cluster.faults(f"--latency-ms={latency * TRIGGER}"):
        done = workspace.exec("sh", "-c", f"({beside}) & {saves}; kill $!", time_limit=3)
    promise(done.returncode == 0, done)
