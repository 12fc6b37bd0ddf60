"""An `--image` is one lazy mount that a host's leases share."""

import hashlib
import os
from pathlib import Path
from threading import Event

from harness import Cluster, Reply, Request, Scene, eventually, promise


def image_with_data(scene: Scene, cluster: Cluster) -> tuple[str, bytes, str]:
    """Gives the image, some bytes from the middle of its `/data`, and that file's sum."""
    data = os.urandom(24 << 20)
    Path("data").write_bytes(data)
    image = cluster.image(f"cp {scene.directory}/data data")
    return image, data[12 << 20 :][:32], hashlib.md5(data).hexdigest()


def test_an_image_is_kept_from_collection_until_its_users_are_deleted(scene: Scene) -> None:
    cluster, proxy = scene.up_behind_proxy("--runtime=runc")
    image, mark, digest = image_with_data(scene, cluster)
    fetches: list[Request] = []

    def watch(request: Request) -> Reply:
        reply = request.forward()
        if request.method == "GET" and mark in reply.body:
            fetches.append(request)
        return reply

    proxy.rule = watch
    mount = cluster.resume()
    cluster.exec(mount, "true", f"--image={image}").ok()
    promise(not fetches, "a file that nobody read was fetched")
    cluster.call("delete", image)
    cluster.call("gc")
    done = cluster.exec(mount, "md5sum /data", f"--image={image}")
    promise(done.out.startswith(digest), done)
    cluster.call("check")

    cluster.call("pause", mount.lease)
    cluster.call("delete", mount.session)
    eventually(lambda: cluster.call("gc") and mark not in fetches[0].forward().body)


def test_a_wait_in_an_image_is_excused_and_outlasts_an_upgrade(scene: Scene) -> None:
    cluster, proxy = scene.up_behind_proxy("--runtime=runc")
    image, mark, digest = image_with_data(scene, cluster)
    is_held, may_go = Event(), Event()
    scene.cleanup.callback(may_go.set)

    def hold(request: Request) -> Reply:
        reply = request.forward()
        if request.method == "GET" and mark in reply.body:
            is_held.set()
            may_go.wait()
        return reply

    proxy.rule = hold
    reader, sibling, flag = cluster.resume(), cluster.resume(), f"--image={image}"
    cluster.exec(sibling, "echo own > /etc/passwd; rm /data", flag).ok()
    script = "cat /data > /copy"
    reading = cluster.start("exec", reader.lease, flag, "--time-limit=15", "--", "sh", "-c", script)
    eventually(is_held.is_set)
    cluster.call("cluster", "restart", "host-0", "--keep-mounts")
    # The sibling is served meanwhile, and outlasts the reader's limit.
    assert cluster.exec(sibling, "sleep 16; cat /etc/passwd").ok().out == "own\n"
    may_go.set()
    promise(reading.wait() == 0, reading.communicate())
    done = cluster.exec(reader, "md5sum /copy; grep -c ann /etc/passwd")
    promise(done.out == f"{digest}  /copy\n1\n", done)
    promise(cluster.exec(cluster.resume(), "md5sum /data", flag).out.startswith(digest))
