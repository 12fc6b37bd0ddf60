"""A store that refuses every try for a second is in an outage, whoever's requests those are."""

import time

import pytest

from commands.test_shared_images import holding, image_with_data
from harness import TRIGGER, Reply, Request, Result, Scene, eventually, promise


@pytest.mark.parametrize(
    ("failing", "size"), [("/packs/", "200k"), ("/slots/", "1")], ids=["host's", "server's"]
)
def test_errors_that_last_are_a_stall(scene: Scene, failing: str, size: str) -> None:
    cluster, proxy = scene.up_behind_proxy("--runtime=runc")
    mount, refusals = cluster.container(), list[float]()
    save = f"dd if=/dev/urandom of=data bs={size} count=1 conv=fsync"
    cluster.exec(mount, save).ok()

    def fail_at_first(request: Request) -> Reply | None:
        if request.method != "PUT" or failing not in request.path:
            return None
        refusals.append(time.monotonic())
        return Reply(500) if refusals[-1] < refusals[0] + 6 * TRIGGER else None

    proxy.rule = fail_at_first
    done = cluster.exec(mount, save, "--json", "--time-limit=4")
    # The adapters give no score from 2 s on.
    promise(done.code == 0 and done.json.get("outage_seconds", 0) >= 2 * TRIGGER, done)


@pytest.mark.parametrize("hosts", [1, 3])
def test_a_store_that_refuses_one_object_stalls_its_reader(scene: Scene, hosts: int) -> None:
    """The store answers the host's other reads all the while, and its peers' too."""
    cluster, proxy = scene.up_behind_proxy("--runtime=runc", hosts=hosts)
    image, mark, _ = image_with_data(scene, cluster)
    files = "mkdir data; for it in $(seq 32); do head -c 2M /dev/urandom > data/$it; done"
    reader, sibling = (cluster.resume(cluster.create(it)) for it in (image, cluster.image(files)))
    for mount in reader, sibling:
        cluster.exec(mount, "true").ok()
    proxy.rule, is_held, may_go = holding(scene, mark, refuses=True)
    words = "--json", "--time-limit=5", "--", "dd", "if=/data", "of=/dev/null", "bs=4k", "count=1"
    reading = cluster.start("exec", reader.lease, *words, f"skip={3 << 10}")
    eventually(is_held.is_set)
    cluster.exec(sibling, "for it in /data/*; do cat $it > /dev/null; sleep 0.25; done").ok()
    may_go.set()
    promise((done := Result.of(reading)).code == 0 and done.json["waited_seconds"] >= 6, done)
