"""A copy of a call changes nothing, however late it comes."""

from pathlib import Path

import pytest

from harness import TRIGGER, Cluster, Scene, known_issue, promise, sh, within

# A server looks for old answers once in 120 times its `--gc-delay`.
JUMP = """#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    int failure = syscall(SYS_clock_gettime, clock, time);
    if (clock == CLOCK_REALTIME && !access(SCENE "/later", F_OK)) time->tv_sec += 8 * 24 * 3600;
    if (clock == CLOCK_MONOTONIC && !access(SCENE "/due", F_OK)) time->tv_sec += 121;
    return failure;
}"""


@pytest.fixture
def cluster(scene: Scene) -> Cluster:
    Path("jump.c").write_text(JUMP)
    sh(f"""cc -shared -fPIC -DSCENE='"{scene.directory}"' -o jump.so jump.c""", Path())
    preload = {"LD_PRELOAD": f"{scene.directory}/jump.so"}
    made = scene.up("--server-arg=--gc-delay=1s", env=preload)
    del made.environment["LD_PRELOAD"]
    return made


def let_a_week_pass() -> None:
    sh("touch later due" if TRIGGER else "touch due", Path())


late_copies = known_issue(
    harm="wrong answer",
    text="A numbered copy of a refused call applies if it comes over a day late, and a delete by"
    " name that is repeated after a week deletes the next base of that name.",
)


@late_copies
def test_a_very_late_copy_of_a_refused_call_is_refused(cluster: Cluster) -> None:
    attempt = {"series": 7, "number": 0, "oldest_awaited": 0}
    request = {"base": "later", "key": "key", "attempt": attempt}
    assert cluster.post("create", json=request).status_code == 404
    cluster.base("touch file", "--name=later")
    let_a_week_pass()
    promise(
        not within(30 if TRIGGER else 5, lambda: cluster.post("create", json=request).is_success)
    )


@late_copies
def test_a_very_late_repeat_of_a_delete_spares_the_next_base(cluster: Cluster) -> None:
    cluster.base("touch first", "--name=task")
    cluster.call("delete", "task", "--key=once")
    cluster.base("touch second", "--name=task")
    let_a_week_pass()

    def is_deleted_by_a_repeat() -> bool:
        cluster.run("delete", "task", "--key=once")
        return cluster.run("--json", "show", "task").kind == "not_found"

    promise(not within(30 if TRIGGER else 5, is_deleted_by_a_repeat))
