"""What happens to a parent does not reach the export of its fork."""

import threading
from pathlib import Path

from buckets import Bucket
from harness import Cluster, Scene, promise
from stores.test_check_lists import packs_of, written

# What HTTP/2 sends between two requests is shorter.
CONTROL_BYTES_MAX = 30


def test_an_export_outlasts_its_sessions_parent(scene: Scene, cluster: Cluster) -> None:
    write = "for it in $(seq -f %0100g {} 2000); do echo {} > $it; done".format
    parent = written(cluster, written(cluster, cluster.create(), write("", 1)), write("1 20", 2))
    (child,) = cluster.call("fork", parent)["children"]
    at = f"{child}@{cluster.call('show', child)['position']}"
    link, has_opened, once = scene.link(cluster.url), threading.Event(), threading.Lock()

    def collect_before_the_first_read(data: bytes) -> None:
        if has_opened.is_set() and len(data) > CONTROL_BYTES_MAX and once.acquire(blocking=False):
            cluster.call("delete", parent)
            cluster.call("gc")
        if at.encode() in data:
            has_opened.set()

    link.watch = collect_before_the_first_read
    done = cluster.run(*cluster.through(link.url), "export", at, "out")
    assert once.locked(), done
    promise(done.code == 0, done)
    texts = sorted(it.read_text() for it in Path("out").glob("0*"))
    promise(texts == ["1\n"] * 1900 + ["2\n"] * 100)


def test_an_export_that_cannot_read_its_data_leaves_no_files(scene: Scene) -> None:
    bucket = Bucket(scene)
    cluster = bucket.up("c")
    script = "mkdir dir; head -c 12M /dev/urandom > large; ln large dir/link"
    session = written(cluster, cluster.create(), script)
    bucket.delete(max(packs_of(bucket, session), key=lambda it: len(bucket.get(it))))
    done = cluster.run("export", session, "exported")
    assert done.code != 0, done
    promise(list(Path("exported").iterdir()) == [])
