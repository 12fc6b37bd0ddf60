"""Deletes whose bodies are damaged on their way to the store."""

import os

from buckets import Bucket
from harness import TRIGGER, Reply, Request, Scene, known_issue, promise


@known_issue(
    harm="loss",
    text="MinIO and SeaweedFS check no bulk delete against its checksum. So one that is damaged"
    " outside TLS, as in a proxy, can name a pack that is in use, and removes it.",
)
def test_a_damaged_delete_removes_no_live_pack(scene: Scene) -> None:
    bucket = Bucket(scene)
    proxy = scene.proxy(bucket.store.url)
    cluster = scene.up(f"--store={proxy.url}/forklog/c", env=bucket.store.keys)

    def saved_packs(session: str) -> set[str]:
        before, mount = set(bucket.keys("c/packs/")), cluster.resume(session)
        (mount.path / "file").write_bytes(os.urandom(2 << 20))
        cluster.call("pause", mount.lease)
        return set(bucket.keys("c/packs/")) - before

    kept, deleted = cluster.call("fork", cluster.create(), "-n2")["children"]
    live, dead = min(saved_packs(kept)), min(saved_packs(deleted))

    def take_a_damaged_name(request: Request) -> Reply | None:
        """It plays a store that checks no such body, on a link that damages one name in it."""
        if TRIGGER and request.method == "POST" and dead.encode() in request.body:
            bucket.delete(live)
        return None

    proxy.rule = take_a_damaged_name
    cluster.call("delete", deleted)
    cluster.call("gc")
    assert dead not in bucket.keys("c/packs/")
    promise(live in bucket.keys("c/packs/"))
