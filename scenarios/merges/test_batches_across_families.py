"""A batch from another family ends, and keeps no more than as many single merges would."""

from buckets import Bucket
from harness import Scene, promise
from merges.test_merge_limits import work
from merges.test_merged_units import forks


def test_a_batch_keeps_nothing_of_a_source_that_was_left_out(scene: Scene) -> None:
    cluster = Bucket(scene).up("c", shards=2)
    base = cluster.base()
    parent, target = cluster.create(base), cluster.create(base)
    noise = "head -c {} /dev/urandom > {}".format
    sources = forks(cluster, parent, noise("100K", "small"), noise("8M", "file"))
    work(cluster, target, "echo ours > file")
    assert cluster.run("merge", *sources, "--into", target).code == 4
    cluster.call("delete", parent, *sources)
    promise((stored := cluster.call("gc")["bytes_stored"]) < 1 << 20, stored)
    promise(work(cluster, target, "cat small | wc -c") == "102400\n")
    cluster.call("check")


def test_siblings_of_another_family_merge_in_one_try(scene: Scene) -> None:
    cluster = scene.up(shards=2)
    base = cluster.base()
    parent, target = cluster.create(base), cluster.create(base)
    sources = cluster.call("fork", parent, "-n", 64)["children"]
    for source in sources:
        work(cluster, source, f"touch {source}")
    # The command line would hide a failed try by making another.
    with cluster.faults("--latency-ms=20"):
        answer = cluster.post("merge-many", json={"from": sources, "into": target, "key": "k"})
    promise(answer.is_success and answer.json()["applied"], answer.text)
    promise(set(sources) <= set(work(cluster, target, "ls").split()))
