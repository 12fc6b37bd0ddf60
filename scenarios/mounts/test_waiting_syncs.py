"""A program is killed while it waits for a save. In `syncfs` it outlives that, as on ext4."""

import ctypes
import os
import signal
from pathlib import Path

from harness import TRIGGER, Scene, eventually, promise, within


def test_a_program_that_is_killed_in_syncfs_dies_once_it_is_answered(scene: Scene) -> None:
    # The flag has a host hear the call through a loop device, as it must on those kernels.
    cluster = scene.up("--host-arg=--hear-syncfs-by-doorbell")
    mount = cluster.resume()
    root = os.open(mount.path, os.O_RDONLY)
    # From its first call on, a recent kernel treats such a mount as an old one does.
    assert ctypes.CDLL(None).syncfs(root) == 0
    os.close(root)
    with cluster.frozen("server-0"):
        (mount.path / "unsaved").write_text("work")
        waiter = scene.spawn("sync", *["--file-system"] * TRIGGER, mount.path)
        eventually(lambda: "sync" in Path(f"/proc/{waiter.pid}/stack").read_text())
        assert not within(2, lambda: waiter.poll() is not None)
        waiter.send_signal(signal.SIGKILL)
        has_died = within(5 if TRIGGER else 60, lambda: waiter.poll() is not None)
    promise(has_died != TRIGGER)
    promise(within(60, lambda: waiter.poll() == -signal.SIGKILL))
