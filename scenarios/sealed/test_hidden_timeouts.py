"""A healthy store that is slow fails no request of a sealed command."""

import socket

from harness import TRIGGER, Scene, known_issue, promise

from .slow_saves import NEAR


@known_issue(
    harm="wrong answer",
    text="On an overlay, a large save still holds a sealed container's network. A command that then"
    " fails has no score, so a program can void its own, and one that hides a failed request and"
    " exits with 0 is scored.",
)
def test_an_overlays_large_save_fails_no_request(own_network: None, scene: Scene) -> None:
    cluster = scene.up("--runtime=runc", "--container-network")
    limits = ["--sealed", f"--file-system={'overlay' if TRIGGER else 'fuse'}"]
    mount = cluster.resume(cluster.create(cluster.image(), *limits, f"--network={NEAR}/32"))
    request = f"nc -w 2 {NEAR} 9000 -e true"
    script = f"dd if=/dev/urandom of=large bs=1M count=48; sync large; {request}; echo $?"
    with socket.create_server((NEAR, 9000)):
        cluster.exec(mount, request).ok()
        with cluster.faults("--mb-per-second=4"):
            done = cluster.exec(mount, script)
    promise(done.out == "0\n", done)
