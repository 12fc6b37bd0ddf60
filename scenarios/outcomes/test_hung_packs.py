"""The store takes one pack and never answers, and takes all the others."""

import os
import threading
import time

from harness import PATIENCE, TRIGGER, Request, Scene, eventually, known_issue, promise


@known_issue(
    harm="other",
    text="Beside a busy writer, a pack that the store takes and never answers can hold a `sync` for"
    " 30 s, whatever its timeout.",
)
def test_a_busy_writer_keeps_no_sync_waiting_for_a_hung_pack(scene: Scene) -> None:
    cluster, proxy = scene.up_behind_proxy()
    mount, sent, is_over = cluster.resume(), list[str](), threading.Event()

    def hold_the_first(request: Request) -> None:
        if request.method == "PUT" and len(request.body) > 1 << 16:
            sent.append(request.path)
            is_over.wait(PATIENCE * (request.path == sent[0]))

    # A host has only one upload under way until it has seen the store take many.
    (mount.path / "earlier").write_bytes(os.urandom(128 << 20))
    cluster.call("sync", mount.lease)
    proxy.rule = hold_the_first
    (mount.path / "first").write_bytes(os.urandom(1 << 20))
    eventually(lambda: sent)
    sync, writes_left = None, 70
    with (mount.path / "later").open("wb", buffering=0) as file:
        while writes_left and (not sync or sync.poll() is None):
            file.write(os.urandom(TRIGGER << 20))
            time.sleep(0.12)
            writes_left -= bool(sync)
            if not sync and len(set(sent)) > TRIGGER:
                sync = cluster.start("--timeout=3", "sync", mount.lease)
    assert sync
    has_given_up = sync.poll() is not None
    proxy.rule = lambda _: None
    is_over.set()
    promise(has_given_up)
