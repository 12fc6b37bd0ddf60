"""No request, image or reply takes a node down by its shape."""

import os
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from threading import Thread

import pytest

from harness import Cluster, Scene, eventually, promise


def is_running(cluster: Cluster, node: str) -> bool:
    return Path(f"/proc/{cluster.pid(node)}/cwd").exists()


@pytest.mark.parametrize(("count", "depth"), [(1, 200_000), (100, 4000)])
def test_long_paths_in_a_diff_kill_no_server(scene: Scene, count: int, depth: int) -> None:
    cluster = scene.up("--server-arg=--work-memory-mib=256")
    session = cluster.create()
    scene.cap_memory(768, cluster.pid("server-0"))
    paths = [{"path": f"{n}/" + "a/" * depth} for n in range(count)]
    answer = cluster.post("diff", json={"to": session, "patch": True, "paths": paths})
    assert answer.json()["error"]["kind"] == "invalid"
    assert is_running(cluster, "server-0")


class EndlessManifest(BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        self.send_response(200)
        self.end_headers()
        try:
            for _ in range(1024 if "/manifests/" in self.path else 0):
                self.wfile.write(b" " * (1 << 20))
        except ConnectionError:
            pass

    def log_message(self, *_: object) -> None:
        pass


def test_a_huge_manifest_kills_no_server(scene: Scene) -> None:
    registry = scene.cleanup.enter_context(ThreadingHTTPServer(("127.0.0.1", 0), EndlessManifest))
    Thread(target=registry.serve_forever, daemon=True).start()
    scene.cleanup.callback(registry.shutdown)
    address = f"127.0.0.1:{registry.server_port}"
    cluster = scene.up(f"--allow-registry=http://{address}")
    scene.cap_memory(512, cluster.pid("server-0"))
    pulled = cluster.run("--json", "--timeout=20", "pull", f"{address}/task:1")
    promise(pulled.kind == "invalid" and is_running(cluster, "server-0"), pulled)


def run_in_image(cluster: Cluster, image: str, plain: str) -> int:
    mount = cluster.resume(cluster.create(plain))
    code = cluster.exec(mount, "true", f"--image={image}", "--timeout=60").code
    cluster.run("pause", mount.lease, "--timeout=20")
    return code


def test_evicting_a_deep_image_kills_no_host(cluster: Cluster) -> None:
    plain, deep = cluster.base(), cluster.resume(cluster.create(cluster.image()))
    directory = os.open(deep.path, os.O_RDONLY)
    for _ in range(20_000):
        os.mkdir("d", dir_fd=directory)
        directory, outer = os.open("d", os.O_RDONLY, dir_fd=directory), directory
        os.close(outer)
    os.close(directory)
    cluster.call("pause", deep.lease)
    cluster.call("commit", deep.session, "--name=deep")
    assert run_in_image(cluster, "deep", plain) == 0

    codes = [run_in_image(cluster, cluster.image(f"touch {n}"), plain) for n in range(7)]
    promise(codes == [0] * 7 and is_running(cluster, "host-0"), codes)

    def mounts() -> int:
        held = Path(f"/proc/{cluster.pid('host-0')}/fd").iterdir()
        return sum(os.path.realpath(it) == "/dev/fuse" for it in held)

    eventually(lambda: mounts() == 0)
