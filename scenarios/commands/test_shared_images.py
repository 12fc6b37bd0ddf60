"""An `--image` is a lazy mount, and the leases that name the same one do not hold each other up."""

import hashlib
import json
import os
import re
import subprocess
from collections.abc import Callable
from pathlib import Path
from threading import Event

from harness import (
    TRIGGER,
    Cluster,
    Reply,
    Request,
    Result,
    Scene,
    eventually,
    promise,
)
from harness.processes import Marked


def image_with_data(scene: Scene, cluster: Cluster) -> tuple[str, bytes, str]:
    """Gives the image, some bytes from the middle of its `/data`, and that file's sum."""
    data = os.urandom(24 << 20)
    Path("data").write_bytes(data)
    image = cluster.image(f"cp {scene.directory}/data data")
    return image, data[12 << 20 :][:32], hashlib.md5(data).hexdigest()


def holding(
    scene: Scene, mark: bytes, *, refuses: bool = False
) -> tuple[Callable[[Request], Reply], Event, Event]:
    """A rule that holds back or refuses the reads of packs that have `mark`, and its two events."""
    is_held, may_go = Event(), Event()
    scene.cleanup.callback(may_go.set)

    def hold(request: Request) -> Reply:
        reply = request.forward()
        if request.method == "GET" and "packs/" in request.path and mark in reply.body:
            is_held.set()
            if refuses and not may_go.is_set():
                return Reply(503)
            may_go.wait()
        return reply

    return hold, is_held, may_go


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


def refusing(scene: Scene, mark: bytes) -> tuple[Callable[[Request], Reply], Event, Event]:
    """As `holding`, but from the first such read on it refuses all of the host's."""
    hold, is_held, may_go = holding(scene, mark, refuses=True)

    def refuse_the_host(request: Request) -> Reply:
        is_hosts = "packs/" in request.path or request.headers.get("range") == "bytes=0-0"
        is_refused = request.method == "GET" and is_held.is_set() and not may_go.is_set()
        return Reply(503) if is_hosts and is_refused else hold(request)

    return refuse_the_host, is_held, may_go


def test_a_stall_in_an_image_stops_the_clock_and_outlasts_an_upgrade(scene: Scene) -> None:
    cluster, proxy = scene.up_behind_proxy("--runtime=runc")
    image, mark, digest = image_with_data(scene, cluster)
    proxy.rule, is_held, may_go = refusing(scene, mark)
    reader, sibling, flag = cluster.resume(), cluster.resume(), f"--image={image}"
    cluster.exec(sibling, "echo own > /etc/passwd; rm /data", flag).ok()
    words = ("--json", "--time-limit=15", "--", "sh", "-c", "cat /data > /copy")
    reading = cluster.start("exec", reader.lease, flag, *words)
    eventually(is_held.is_set)
    cluster.call("cluster", "restart", "host-0", "--keep-mounts")
    # The sibling is served meanwhile, and outlasts the reader's limit.
    assert cluster.exec(sibling, "sleep 16; cat /etc/passwd").ok().out == "own\n"
    may_go.set()
    promise(reading.wait() == 0, outcome := reading.communicate())
    # The stall lasted for all of the sibling's sleep.
    promise(json.loads(outcome[0])["waited_seconds"] >= 15, outcome)
    done = cluster.exec(reader, "md5sum /copy; grep -c ann /etc/passwd")
    promise(done.out == f"{digest}  /copy\n1\n", done)
    promise(cluster.exec(cluster.resume(), "md5sum /data", flag).out.startswith(digest))


def test_a_siblings_wait_in_an_image_extends_no_time_limit(scene: Scene) -> None:
    cluster, proxy = scene.up_behind_proxy("--runtime=runc")
    image, mark, _ = image_with_data(scene, cluster)
    reader, sleeper, flag = cluster.resume(), cluster.resume(), f"--image={image}"
    cluster.exec(sleeper, "true", flag).ok()
    proxy.rule, is_held, may_go = refusing(scene, mark)
    reading = cluster.start(
        "exec", reader.lease, flag, "--json", "--", "sh", "-c", "cat /data > /copy"
    )
    eventually(is_held.is_set)
    done = cluster.exec(sleeper, "sleep 12", "--json", "--time-limit=8")
    may_go.set()
    # The reader was stalled for all of the sleeper's run.
    assert (read := Result.of(reading)).json["waited_seconds"] >= 7, read
    promise(done.code == 124 and "lease_outage_seconds" not in done.json, done)


def test_a_siblings_lookup_in_an_image_keeps_no_process_alive(scene: Scene) -> None:
    cluster, proxy = scene.up_behind_proxy("--runtime=runc")
    # Long targets spread the inodes over more blocks than a container's start fetches.
    Path("links").mkdir()
    for number in range(8000):
        Path(f"links/{number}").symlink_to(os.urandom(2000).hex())
    flag = f"--image={cluster.image(f'mv {scene.directory}/links .')}"
    mounts, probes = [cluster.resume(), cluster.resume()], []
    for mount in mounts:
        probe = Marked("echo; read line; test -L /links/4000; read line")
        caller = cluster.start("exec", mount.lease, flag, *probe.words, stdin=subprocess.PIPE)
        assert caller.stdout and caller.stdout.readline()
        probes.append((caller, Path(f"/proc/{probe.pids()[0]}")))
    proxy.rule, _, _ = holding(scene, b"")
    places = "request_wait|d_alloc_par"
    for caller, process in probes * TRIGGER:
        assert caller.stdin
        os.write(caller.stdin.fileno(), b"\n")
        eventually(lambda: re.search(places, (process / "stack").read_text()))  # noqa: B023
    cluster.call("pause", mounts[1].lease)
    promise(not probe.pids())
