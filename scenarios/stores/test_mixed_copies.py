"""A copy of a bucket whose shards are from different moments."""

from pathlib import Path

import pytest

from buckets import Bucket
from harness import TRIGGER, Scene, promise, sh


@pytest.mark.parametrize("older", [0, 1])
def test_check_finds_a_mirror_that_its_base_does_not_know(scene: Scene, older: int) -> None:
    bucket = Bucket(scene)
    cluster = bucket.up("live", shards=2)
    sh("mkdir tree; echo old > tree/file", Path())
    cluster.call("import", "tree", "--name=task")

    def use() -> None:
        while True:
            cluster.call("delete", session := cluster.create("task"))
            if session.startswith("s-1-"):
                return

    def stop_and_copy(prefix: str) -> None:
        cluster.call("cluster", "down")
        bucket.copy("live", prefix)
        cluster.call("cluster", "up")

    if older == 1:
        use()
    stop_and_copy("early")
    if older == 1:
        cluster.call("import", "tree", "--name=task", "--from=task")
    else:
        use()
    promise(cluster.run("check").code == 0)
    stop_and_copy("late")
    # The marks are those of the early copy, as if they had been copied first.
    for key in bucket.keys("late/") if TRIGGER else []:
        if key.startswith((f"late/log/{older}/", "late/cluster/")):
            bucket.delete(key)
    for part in [f"log/{older}", "cluster"] if TRIGGER else []:
        bucket.copy(f"early/{part}", f"late/{part}")
    checked = bucket.up("late", "--adopt", shards=2).run("check")
    promise(("does not know of that" in checked.out + checked.err) == TRIGGER, checked)
