"""A healthy store that is slow only slows a sealed command."""

import socket

import pytest

from harness import TRIGGER, Scene, known_issue, promise

from .slow_saves import NEAR


@known_issue(
    harm="wrong answer",
    text="On an overlay, or after a sync call that was killed, a large save holds a sealed"
    " container's network for as long as it takes. A request that times out meanwhile is scored.",
)
@pytest.mark.parametrize(("file_system", "sync"), [("overlay", "sync"), ("fuse", "timeout 1 sync")])
def test_a_large_sync_fails_no_later_request(
    own_network: None, scene: Scene, file_system: str, sync: str
) -> None:
    cluster = scene.up("--runtime=runc", "--container-network")
    if not TRIGGER:
        file_system, sync = "fuse", "sync"
    limits = ["--sealed", f"--file-system={file_system}", f"--network={NEAR}/32"]
    mount = cluster.resume(cluster.create(cluster.image(), *limits))
    request = f"nc -w 2 {NEAR} 9000 -e true"
    script = f"dd if=/dev/urandom of=large bs=1M count=48; {sync} large; {request}"
    with socket.create_server((NEAR, 9000)):
        cluster.exec(mount, request).ok()
        with cluster.faults("--mb-per-second=4"):
            done = cluster.exec(mount, script, "--json")
    promise(done.code == 0 or done.kind != "ok", done)
