"""A host clears only its own dead mounts."""

from pathlib import Path

from buckets import Bucket, Node
from harness import BINARY, TRIGGER, Scene, eventually, promise


def test_a_starting_host_spares_a_host_below_its_directory(scene: Scene) -> None:
    bucket = Bucket(scene)
    cluster = bucket.up("prod")

    def start_host(name: str, mounts: str, port: int) -> None:
        url = f"{cluster.url.rsplit(':', 1)[0]}:{port}"
        flags = [f"--name={name}", f"--mount-dir={mounts}", f"--listen={url.split('//')[1]}"]
        flags += [f"--store={bucket.url('prod')}", f"--servers={cluster.url}"]
        flags += [f"--credentials={cluster.directory / 'nodes/host-0/credentials'}"]
        host = Node(scene.spawn(BINARY, "host", *flags, env=cluster.environment), url)
        eventually(host.is_ready)

    start_host("inner", "outer/inner" if TRIGGER else "inner", 17301)
    mount = cluster.resume(host="inner")
    start_host("outer", "outer", 17302)
    promise(cluster.run("--json", "sync", mount.lease).kind == "ok")
    promise(Path(mount.path, "file").exists())
