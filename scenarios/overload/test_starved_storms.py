"""A storm of forks on too few cores, which is where each of these was once seen."""

import os

import pytest

from harness import TRIGGER, Result, Scene, known_issue, promise


def starved_storm(scene: Scene) -> Result:
    cores = sorted(os.sched_getaffinity(0))[-2 if TRIGGER else 0 :]
    cluster = scene.cluster(inside=["taskset", "--cpu-list", ",".join(map(str, cores))])
    cluster.environment["TMPDIR"] = str(scene.directory)
    done = cluster.run("--json", "bench", "scale", "--scale=small", "--share=40")
    assert done.kind != "invalid", done
    return done


@pytest.mark.heavy
@known_issue(
    harm="loss",
    text="A fork once lacked a finished write in an overloaded `bench scale`. Four ways to that"
    " have been fixed since, and it has not repeated, but its cause is not known.",
    is_race=True,
)
def test_every_fork_of_a_starved_storm_has_its_write(scene: Scene) -> None:
    done = starved_storm(scene)
    promise("wrong answer" not in done.out, done)


@pytest.mark.heavy
@known_issue(
    harm="other",
    text="On overloaded machines a fork to 994 hosts has failed as `unavailable`, a storm's"
    " children have been fenced, and a read has met `EIO`. Each happened once, unexplained.",
    is_race=True,
)
def test_no_call_of_a_starved_storm_fails(scene: Scene) -> None:
    done = starved_storm(scene)
    promise(done.code == 0, done)
