"""A command is charged for none of forklog's waits, and gains no time from another's."""

import time

import pytest

from harness import TRIGGER, Request, Result, Scene, known_issue, promise


@known_issue(
    harm="wrong answer",
    text="A command that prints over 512 KiB can be `timed_out` while its caller waits for a frozen"
    " server that does not lead its shard.",
)
def test_a_frozen_server_times_no_command_out(scene: Scene) -> None:
    cluster = scene.up("--runtime=runc", servers=2)
    mount, leader = cluster.container(), cluster.call("cluster", "status")["shards"][0]["leader"]
    [other] = {"server-0", "server-1"} - {leader}
    flags = [*cluster.through(cluster.address(other)), "--time-limit=6"]
    script = "echo; until [ -e /go ]; do sleep 0.1; done; head -c 3000000 /dev/zero"
    caller = cluster.start("exec", mount.lease, *flags, "--", "sh", "-c", script)
    assert caller.stdout and caller.stdout.readline()
    with cluster.frozen(other):
        (mount.path / "go").touch()
        time.sleep(7 * TRIGGER)
    promise(Result.of(caller).code != 124)


@pytest.mark.heavy
@known_issue(
    harm="wrong answer",
    text="A slow `--log-store` counts as no outage, so it can time out a busy command that calls"
    " `fsync`.",
)
def test_a_slow_log_store_times_no_busy_command_out(scene: Scene) -> None:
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
    saves = "for n in $(seq 50); do echo $n | dd of=step conv=fsync; done"
    done = cluster.exec(mount, f"(while :; do :; done) & {saves}; kill $!", "--time-limit=10")
    promise(done.code != 124, done)


@pytest.mark.heavy
@known_issue(
    harm="wrong answer",
    text="A command that only sleeps can outlast its time limit and be scored, while another"
    " process of its lease waits for slow saves.",
)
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
