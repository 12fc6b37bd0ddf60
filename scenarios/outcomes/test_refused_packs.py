"""The store refuses one pack, and takes all the others."""

import os
import time

from harness import TRIGGER, Reply, Request, Result, Scene, eventually, promise


def test_a_busy_writer_keeps_no_sync_waiting_for_a_refused_pack(scene: Scene) -> None:
    cluster, proxy = scene.up_behind_proxy()
    mount, sent = cluster.resume(), []

    def refuse_the_first(request: Request) -> Reply | None:
        if request.method != "PUT" or len(request.body) < 1 << 16:
            return None
        sent.append(request.path)
        return Reply(500) if request.path == sent[0] or not TRIGGER else None

    proxy.rule = refuse_the_first
    (mount.path / "first").write_bytes(os.urandom(1 << 20))
    # A host has three tries under way at most, so by the fourth it has heard a refusal.
    eventually(lambda: sent and sent.count(sent[0]) > 3)
    sync, before = cluster.start("--json", "--timeout=3", "sync", mount.lease), set(sent)
    with (mount.path / "later").open("wb", buffering=0) as file:
        while file.tell() < 8 << 20 or (sync.poll() is None and file.tell() < 64 << 20):
            file.write(os.urandom(1 << 20))
            time.sleep(0.15)
    # The stuck save itself may still add a pack.
    promise(len(set(sent) - before) <= 1, set(sent))
    promise(Result.of(sync).kind == "unavailable")
    proxy.rule = lambda _: None
    cluster.call("sync", mount.lease)
    with cluster.client() as client:
        saved = client.read(f"{mount.session}@saved", "later")
    promise(saved == (mount.path / "later").read_bytes())
