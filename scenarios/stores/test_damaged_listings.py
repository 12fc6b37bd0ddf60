"""A listing has no checksum, so one that is damaged on its way must delete nothing."""

import os
import re
from dataclasses import replace

import pytest

from buckets import Bucket
from harness import TRIGGER, Reply, Request, Scene, promise


@pytest.mark.parametrize("victim", ["fence", "pack"])
def test_a_damaged_listing_deletes_nothing(scene: Scene, victim: str) -> None:
    bucket, damaged = Bucket(scene), []
    proxy = scene.proxy(bucket.store.url)
    cluster = scene.up(f"--store={proxy.url}/forklog/c", env=bucket.store.keys)
    mount, data = cluster.resume(), os.urandom(1 << 20)
    (mount.path / "file").write_bytes(data)
    cluster.call("pause", mount.lease)
    # The log takes a pack for its own only if the upload's number is no later than its term.
    for _ in range(3):
        cluster.call("cluster", "restart", "server-0")
    cluster.call("gc")
    kept = [key for key in bucket.keys("c/packs/") if "/0/0/" not in key]
    kept.append("c/log/0/slots/0000000000000001")
    pack = kept[0].rsplit("/", 1)[1].encode()

    def damage(request: Request) -> Reply | None:
        if "list-type" not in request.path:
            return None
        reply = request.forward()
        if victim == "fence":
            body = reply.body.replace(b"<Size>46</Size>", b"<Size>47</Size>")
        else:
            body = re.sub(rb"(?<=packs/0/0/)p-[-0-9a-f]+", pack, reply.body, count=1)
        damaged.append(body != reply.body)
        return replace(reply, body=body) if TRIGGER else reply

    proxy.rule = damage
    for _ in range(2):
        cluster.create()
        cluster.call("gc")
    proxy.rule = lambda _: None
    assert any(damaged)
    promise(set(kept) <= set(bucket.keys("c/")))
