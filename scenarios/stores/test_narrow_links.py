"""A save over a link to the store that needs longer than a timeout for one pack."""

import os
import socket

from harness import TRIGGER, Scene, promise


def test_a_sync_waits_for_a_pack_whose_bytes_are_moving(scene: Scene) -> None:
    store = scene.store()
    proxy = scene.proxy(store.url)
    # With loopback's large segments, the sender's buffer would take the whole pack at once.
    proxy.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)
    proxy.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16 << 10)
    cluster = scene.up(f"--store={proxy.url}/forklog", env=store.keys)
    mount = cluster.resume()
    proxy.bytes_per_second = 1e5 if TRIGGER else 1e8
    (mount.path / "file").write_bytes(os.urandom(3 << 20))
    # The pack takes 31 s, and for the last 14 of them it is in buffers and shows no progress.
    done = cluster.run("--timeout=24", "sync", mount.lease)
    promise(done.code == 0, done)
