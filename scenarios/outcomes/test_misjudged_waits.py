"""A wait is a stall if, and only if, a part of forklog has failed."""

import time

from harness import TRIGGER, Cluster, Request, Result, Scene, known_issue, promise

SMALL_SAVE = "dd if=/dev/urandom of=data bs=1 count=1 conv=fsync status=none"
UNSCORED_SECONDS = 2
"""The adapters give no score from this much of an outage on."""


@known_issue(
    harm="wrong answer", text="A store that is sound, but takes over 5 s to answer, is a stall."
)
def test_very_slow_commits_are_no_stall(scene: Scene) -> None:
    cluster, proxy = scene.up_behind_proxy("--runtime=runc")
    mount = cluster.container()
    cluster.exec(mount, SMALL_SAVE).ok()

    def delay_slots(request: Request) -> None:
        if request.method == "PUT" and "/slots/" in request.path:
            time.sleep(6 * TRIGGER)

    proxy.rule = delay_slots
    done = cluster.exec(mount, SMALL_SAVE, "--json", "--time-limit=20")
    proxy.rule = lambda _: None
    promise(done.code == 0 and done.json.get("lease_outage_seconds", 0) < UNSCORED_SECONDS, done)


@known_issue(
    harm="wrong answer",
    text="A store that leaves large requests hanging is scored even when TCP has acknowledged a"
    " whole upload.",
)
def test_an_upload_that_is_taken_and_not_answered_is_a_stall(scene: Scene) -> None:
    cluster, proxy = scene.up_behind_proxy("--runtime=runc")
    mount = cluster.container()
    cluster.exec(mount, SMALL_SAVE).ok()

    def hang(request: Request) -> None:
        if len(request.body) > 100 << 10 or not TRIGGER:
            time.sleep(max(0, ends - time.monotonic()))

    ends = time.monotonic() + 10
    proxy.rule = hang
    done = cluster.exec(mount, SMALL_SAVE.replace("bs=1", "bs=1M"), "--json", "--time-limit=4")
    promise(done.code == 0 or done.json.get("outage_seconds", 0) >= UNSCORED_SECONDS, done)


@known_issue(
    harm="wrong answer",
    text="A server that gets no core is a stall, so a program on the same machine can void its own"
    " score.",
)
def test_a_server_that_waits_for_a_core_is_no_stall(scene: Scene, cluster: Cluster) -> None:
    mount = cluster.container()
    cluster.exec(mount, SMALL_SAVE).ok()
    group, is_v1 = scene.cgroup("cpu", cluster.pid("server-0"))

    def allow(microseconds: int) -> None:
        if is_v1:
            (group / "cpu.cfs_period_us").write_text("1000000")
            (group / "cpu.cfs_quota_us").write_text(str(microseconds))
        else:
            (group / "cpu.max").write_text(f"{microseconds} 1000000")

    script = f"echo; until [ -e /dev/shm/end ]; do {SMALL_SAVE}; done"
    caller = cluster.start("--json", "exec", mount.lease, "--", "sh", "-c", script)
    assert caller.stderr and caller.stderr.readline()
    allow(1000 if TRIGGER else 8_000_000)
    time.sleep(10)
    allow(8_000_000)
    cluster.exec(mount, "touch /dev/shm/end").ok()
    done = Result.of(caller)
    promise(done.json.get("lease_outage_seconds", 0) < UNSCORED_SECONDS, done)


@known_issue(
    harm="wrong answer",
    text="If a call meets two restarts within 10 s, the poll between them counts as an outage.",
)
def test_the_poll_between_two_failures_is_no_outage(scene: Scene, cluster: Cluster) -> None:
    balancer, mount, polls = scene.proxy(cluster.url), cluster.container(), []

    def fail_two_polls(request: Request) -> None:
        if request.path != "/v1/exec/read" or len(polls) == 2:
            return
        polls.append(request)
        if len(polls) == 2:
            time.sleep(5)
            (mount.path / "work/go").touch()
        if TRIGGER or len(polls) == 2:
            raise ConnectionError

    balancer.rule = fail_two_polls
    script = "echo; until [ -e go ]; do sleep 0.1; done"
    with cluster.client(balancer.url, token=cluster.admin_token) as client:
        done = client.exec(mount.lease, "sh", "-c", script, on_output=lambda *_: None)
    assert len(polls) == 2
    promise(done.outage_seconds < 4, done.outage_seconds)
