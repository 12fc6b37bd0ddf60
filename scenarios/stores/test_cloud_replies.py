"""Replies that the services of the clouds document, played by proxies on loopback."""

import dataclasses
import hashlib
import os
import time
from pathlib import Path

from harness import TRIGGER, Cluster, Proxy, Reply, Request, Scene, known_issue, promise, sh
from harness.paced_registry import PacedRegistry

RETRY_AFTER_SECONDS = 3


def refusal(status: int, code: str, headers: dict[str, str] | None = None) -> Reply:
    body = f"<Error><Code>{code}</Code><Message>refused</Message></Error>"
    return Reply(status, body.encode(), headers or {})


def is_pack_write(request: Request) -> bool:
    return request.method == "PUT" and "/packs/" in request.path


def behind_proxy(scene: Scene) -> tuple[Cluster, Proxy, str]:
    """A cluster, the proxy through which it may pull, and the reference of an image there."""
    registry = scene.cleanup.enter_context(PacedRegistry(scene.directory / "registry"))
    sh("touch file; tar cf layer file", Path())
    registry.add("task", Path("layer"))
    proxy = scene.proxy(f"http://{registry.address}")
    return scene.up(f"--allow-registry={proxy.url}"), proxy, f"{proxy.address}/task"


def test_a_wrong_region_is_invalid(scene: Scene) -> None:
    store, cluster = scene.store(), scene.cluster()
    proxy = scene.proxy(store.url)
    code = "IllegalLocationConstraintException" if TRIGGER else "AuthorizationHeaderMalformed"
    proxy.rule = lambda _: refusal(400, code)
    cluster.environment |= store.keys
    done = cluster.run("--json", "--timeout=5", "init", f"--store={proxy.url}/forklog")
    promise(done.kind == "invalid", done)


@known_issue(
    harm="other",
    text="A bucket of S3 Express is not recognised behind `AWS_ENDPOINT_URL` or an `https://` URL,"
    " so no session is opened for it.",
)
def test_an_express_bucket_is_recognised_at_a_given_endpoint(scene: Scene) -> None:
    store, cluster, paths = scene.store(), scene.cluster(), list[str]()
    proxy = scene.proxy(store.url)

    def deny(request: Request) -> Reply:
        paths.append(request.path)
        return refusal(403, "AccessDenied")

    proxy.rule = deny
    cluster.environment |= store.keys
    bucket = "log--use1-az4--x-s3" if TRIGGER else "log"
    cluster.run("--timeout=5", "init", f"--store={proxy.url}/{bucket}")
    assert paths
    promise(any("?session" in it for it in paths) == TRIGGER, paths)


def test_a_node_waits_as_long_as_the_store_asks(scene: Scene) -> None:
    cluster, proxy = scene.up_behind_proxy()
    mount, times = cluster.resume(), list[float]()
    seconds = RETRY_AFTER_SECONDS if TRIGGER else 0

    def slow_down_once(request: Request) -> Reply | None:
        if not is_pack_write(request):
            return None
        times.append(time.monotonic())
        return refusal(503, "SlowDown", {"retry-after": str(seconds)}) if len(times) == 1 else None

    proxy.rule = slow_down_once
    (mount.path / "file").write_bytes(os.urandom(1 << 20))
    cluster.call("sync", mount.lease)
    promise(times[1] - times[0] >= seconds, times)


def test_a_long_retry_after_fails_no_save(scene: Scene) -> None:
    cluster, proxy = scene.up_behind_proxy()
    mount, refusals = cluster.resume(), [refusal(503, "SlowDown", {"retry-after": "3600"})]
    proxy.rule = lambda it: refusals.pop() if refusals and is_pack_write(it) else None
    (mount.path / "file").write_bytes(os.urandom(1 << 20))
    done = cluster.run("--timeout=25", "sync", mount.lease)
    assert not refusals
    promise(done.code == 0, done)


def test_a_pull_waits_as_long_as_the_registry_asks(scene: Scene) -> None:
    cluster, proxy, reference = behind_proxy(scene)
    seconds, times = RETRY_AFTER_SECONDS if TRIGGER else 0, list[float]()

    def slow_down_once(request: Request) -> Reply | None:
        if "/manifests/" not in request.path:
            return None
        times.append(time.monotonic())
        return Reply(429, headers={"retry-after": str(seconds)}) if len(times) == 1 else None

    proxy.rule = slow_down_once
    cluster.call("pull", reference)
    promise(times[1] - times[0] >= seconds, times)


def test_a_repeated_pull_gets_no_manifest(scene: Scene) -> None:
    cluster, proxy, reference = behind_proxy(scene)
    cluster.call("pull", reference)
    methods = list[str]()

    def answer(request: Request) -> Reply | None:
        if "/manifests/" not in request.path:
            return None
        methods.append(request.method)
        reply = dataclasses.replace(request, method="GET").forward()
        reply.headers["docker-content-digest"] = f"sha256:{hashlib.sha256(reply.body).hexdigest()}"
        return reply if request.method == "GET" else Reply(reply.status, headers=reply.headers)

    proxy.rule = answer
    if TRIGGER:
        cluster.call("pull", reference)
    promise("GET" not in methods, methods)
