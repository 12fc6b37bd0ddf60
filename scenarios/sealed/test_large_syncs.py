"""A healthy store that is slow only slows a sealed command."""

import socket

import pytest

from harness import Scene, promise

from .slow_saves import NEAR, SAVE, SlowSaves


@pytest.mark.parametrize(
    ("file_system", "sync", "ending", "kinds"),
    [
        ("fuse", "timeout 1 sync large", "", {"ok"}),
        ("overlay", "sync large", "", {"ok", "interrupted"}),
        ("overlay", "sync large", "; true", {"ok"}),
    ],
    ids=["killed", "overlay", "unharmed"],
)
def test_a_large_sync_fails_no_later_request(
    own_network: None, scene: Scene, file_system: str, sync: str, ending: str, kinds: set[str]
) -> None:
    cluster = scene.up("--runtime=runc", "--container-network")
    limits = ["--sealed", f"--file-system={file_system}", f"--network={NEAR}/32"]
    mount = cluster.resume(cluster.create(cluster.image(), *limits))
    request = f"nc -w 2 {NEAR} 9000 -e true"
    script = f"dd if=/dev/urandom of=large bs=1M count=48; {sync}; {request}{ending}"
    with socket.create_server((NEAR, 9000)):
        cluster.exec(mount, request).ok()
        with cluster.faults("--mb-per-second=4"):
            done = cluster.exec(mount, script, "--json")
        promise(done.kind in kinds and (done.code == 0 or done.kind != "ok"), done)
        # That save takes no later command's score.
        promise(cluster.exec(mount, f"{request}; exit 3").code == 3)


def test_a_large_sync_takes_no_score_from_a_command_that_sends_nothing(
    own_network: None, scene: Scene
) -> None:
    cluster = scene.up("--runtime=runc", "--container-network")
    limits = ["--sealed", "--file-system=overlay", f"--network={NEAR}/32"]
    mount = cluster.resume(cluster.create(cluster.image(), *limits))
    with cluster.faults("--mb-per-second=4"):
        done = cluster.exec(mount, "dd if=/dev/urandom of=large bs=1M count=16 conv=fsync; exit 3")
    promise(done.code == 3, done)


def test_a_long_save_of_few_bytes_fails_no_request_with_a_score(
    own_network: None, scene: Scene
) -> None:
    saves = SlowSaves.start(scene, "--sealed", "--file-system=overlay", f"--network={NEAR}/32")
    saves.delay, script = 3, f"{SAVE}; nc -w 1 {NEAR} 9000 -e true"
    with socket.create_server((NEAR, 9000)):
        done = saves.cluster.exec(saves.mount, script, "--json")
    promise(done.code == 0 or done.kind == "interrupted", done)
