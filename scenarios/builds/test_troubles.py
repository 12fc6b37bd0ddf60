"""A build outlasts what passes, and takes from the cache only what it would make now."""

import os
import socket
import time
from concurrent.futures import ThreadPoolExecutor

from buckets import Bucket
from harness import Cluster, Result, Scene, eventually

from .tools import GATE, build, cached, context, follow, request, stored, waiting_step


def test_a_build_says_what_is_unavailable_and_goes_on_when_it_is_back(cluster: Cluster) -> None:
    """The host is away for longer than a step's four tries of 30 s."""
    cluster.image("", "--name=busybox")
    cluster.call("cluster", "kill", "host-0")
    call = request("k", "FROM busybox\nRUN true", limits={"network": "none"})
    began, kinds = time.monotonic(), set()
    while time.monotonic() < began + 125:
        answer = cluster.post("build", json=call).json()
        call["after"] = answer.get("next", call.get("after"))
        kinds.add(answer.get("error", {}).get("kind"))
    assert kinds <= {None, "unavailable"}
    cluster.call("cluster", "restart", "host-0")
    assert "base" in follow(cluster, call)


def test_a_step_waits_in_the_queue(cluster: Cluster) -> None:
    cluster.call("quota", "team", "--leases=1")
    with cluster.client(token=cluster.token("--namespace", "team")) as client:
        client.import_image(cluster.layout(), name="busybox")
        lease = cluster.resume(client.create("busybox")).lease
        with ThreadPoolExecutor() as pool:
            directory, events = context("FROM busybox\nRUN true"), []
            built = pool.submit(client.build, directory, name="built", on_event=events.append)
            try:
                eventually(lambda: any(it.kind == "note" for it in events))
                assert events[-1].text.startswith("waiting")
            finally:
                cluster.call("pause", lease)
            assert not built.result().steps[1].cached


def test_one_teams_builds_leave_room_for_anothers(cluster: Cluster) -> None:
    cluster.image("", "--name=busybox")

    def start(number: int) -> int:
        return cluster.post("build", json=request(f"{number}", f"FROM busybox\n{GATE}")).status_code

    with ThreadPoolExecutor(32) as pool:
        assert sorted(pool.map(start, range(513))) == [200] * 512 + [503]
    with cluster.client(token=cluster.token("--namespace", "team"), timeout=20) as client:
        client.build(context("FROM scratch"), name="built")


def test_the_cache_tells_one_default_network_from_another(cluster: Cluster) -> None:
    cluster.image("", "--name=busybox")
    directory = context("FROM busybox\nRUN ip route > /routes")
    assert cached(build(cluster, directory)) == [True, False]
    assert cached(build(cluster, directory, "--network=none")) == [True, True]
    cluster.call("cluster", "down")
    cluster.call("cluster", "up", "--runtime=runc", "--container-network")
    assert cached(build(cluster, directory)) == [True, False]
    assert "default" in cluster.cli("cat", "built", "routes")


def test_a_cached_step_that_has_lost_a_pack_is_taken_again(scene: Scene) -> None:
    bucket, text = Bucket(scene), os.urandom(6 << 20)
    cluster, directory = bucket.up("c"), context("FROM scratch\nCOPY data /\nWORKDIR /app")
    (directory / "data").write_bytes(text + os.urandom(6 << 20))
    build(cluster, directory).ok()
    cluster.call("gc")
    (lost,) = (key for key in bucket.keys("c/packs/") if text[:16] in bucket.get(key))
    bucket.delete(lost)
    cluster.call("cluster", "restart", "server-0")
    assert not cached(build(cluster, directory))[1]
    assert all(cached(build(cluster, directory)))
    with cluster.client() as client:
        assert client.read("built", "data").startswith(text)


def test_freeing_the_cache_fails_no_add(cluster: Cluster) -> None:
    """The image's curl waits at the gate for the second file, after the first has been fetched."""
    wait = GATE.removeprefix("RUN ")
    curl = f"""printf '#!/bin/sh\\ncase $4 in *b) {wait};; esac; echo $4 > $3' > bin/curl"""
    cluster.image(f"{curl}; chmod +x bin/curl", "--name=busybox")
    directory = context("FROM busybox\nADD http://127.0.0.1/a http://127.0.0.1/b /in/")
    running = cluster.start("build", directory, "--name=built")
    with cluster.client() as client:
        waiting_step(client)
        assert cluster.call("build-cache", "--free")["deleted"]
        cluster.call("gc")

        def has_ended() -> bool:
            for holder in [it.holder for it in client.sessions() if it.holder]:
                cluster.run("exec", holder.lease, "--", "touch", "/go")
            return running.poll() is not None

        eventually(has_ended)
        Result.of(running).ok()
        assert client.read("built", "in/a") == b"http://127.0.0.1/a\n"


def test_a_callers_timeout_ends_its_wait_for_a_registry(scene: Scene) -> None:
    """The timeout is longer than the minute after which the build says that it pulls again."""
    deaf = scene.cleanup.enter_context(socket.socket())
    deaf.bind(("127.0.0.1", 0))
    address = f"127.0.0.1:{deaf.getsockname()[1]}"
    cluster = scene.up(f"--allow-registry=http://{address}")
    assert build(cluster, context(f"FROM {address}/a"), "--timeout=70").kind == "unavailable"


def test_freeing_the_cache_keeps_only_the_step_that_a_run_is_using(cluster: Cluster) -> None:
    cluster.image("", "--name=busybox")
    cluster.post("build", json=request("k", f"FROM busybox\nENV A=1\nENV B=2\n{GATE}"))
    with cluster.client() as client:
        waiting_step(client)
    build(cluster, context("FROM scratch\nENV C=3"), name="later").ok()
    assert "kept a step" in cluster.run("build-cache", "--free").ok().err
    assert stored(cluster)["steps"] == ["ENV B=2"]


def test_damage_to_a_base_with_the_same_file_stops_no_build(scene: Scene) -> None:
    bucket, directory = Bucket(scene), context("FROM scratch\nCOPY data /")
    (directory / "data").write_bytes(data := os.urandom(600_000))
    cluster = bucket.up("c")
    cluster.call("import", directory)
    (key,) = (key for key in bucket.keys("c/packs/") if data[:16] in bucket.get(key))
    bucket.put(key, bucket.get(key).replace(data[:16], bytes(16)))
    build(cluster, directory).ok()
    with cluster.client() as client:
        assert client.read(client.build(directory, name="built").base, "data") == data
