"""A repeated key has the effect of one call."""

from pathlib import Path

import pytest

from harness import TRIGGER, Cluster, Scene, known_issue, promise, sh, within

DAYS_AHEAD = """
#define _GNU_SOURCE
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    int status = syscall(SYS_clock_gettime, clock, time);
    if (clock == CLOCK_REALTIME) time->tv_sec += DAYS * 24 * 3600;
    return status;
}
"""


def test_a_key_outlasts_its_session(cluster: Cluster) -> None:
    words = ["create", cluster.base(), "--key=k"]
    first = cluster.call(*words)["session"]
    if TRIGGER:
        cluster.call("delete", first)
    repeat = cluster.run("--json", *words)
    promise(repeat.code or repeat.json["session"] == first, repeat)


def test_a_deleted_sessions_key_takes_no_other_request(cluster: Cluster) -> None:
    words = ["create", cluster.base(), "--key=k"]
    first = cluster.call(*words)["session"]
    if TRIGGER:
        cluster.call("delete", first)
    other = cluster.run("--json", *words, "--label=request=other")
    promise(other.kind == "key_reused", other)


@pytest.mark.parametrize("call", [["resume"], ["fork", "--resume"]], ids=["resume", "spawn"])
def test_an_owner_that_is_refused_for_an_image_leaves_the_key_free(
    cluster: Cluster, call: list[str]
) -> None:
    words = ["--json", *call, cluster.create(cluster.image()), "--key=k"]
    if TRIGGER:
        assert cluster.run(*words, "--owner=7:7").kind == "invalid"
    sessions = cluster.call("list")["sessions"]
    corrected = cluster.run(*words)
    promise(len(sessions) == 1 and corrected.kind == "ok", (sessions, corrected))


@known_issue(
    harm="wrong answer",
    text="A `create` that is sent again over a day after its session was deleted applies again.",
)
def test_a_key_outlasts_its_session_by_two_days(scene: Scene) -> None:
    Path("later.c").write_text(DAYS_AHEAD)
    sh(f"cc -shared -fPIC -DDAYS={2 * TRIGGER} -o later.so later.c", Path())
    # Each shard drops its old keys once in 120 of these delays, at a time of its own.
    cluster = scene.up("--server-arg=--gc-delay=1s", shards=8)
    base = cluster.base()

    def create_all() -> list[str]:
        return [cluster.create(base, f"--key={key}") for key in range(16)]

    first = create_all()
    cluster.call("delete", *first)
    cluster.call("cluster", "down")
    cluster.environment["LD_PRELOAD"] = str(Path("later.so").resolve())
    cluster.call("cluster", "up")
    promise(not within(300 if TRIGGER else 60, lambda: create_all() != first))
