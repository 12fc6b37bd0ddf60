"""No reply from the store, and no lack of checks in it, ends a node or loses data."""

import hashlib
import os

from harness import TRIGGER, Reply, Request, Scene, eventually, promise, within
from harness.loads import is_alive


def test_a_deletes_error_may_name_no_key(scene: Scene) -> None:
    cluster, proxy = scene.up_behind_proxy()
    mount, keys = cluster.resume(), []
    (mount.path / "data").write_bytes(os.urandom(1 << 20))
    cluster.call("pause", mount.lease)

    def fail_once(request: Request) -> Reply | None:
        is_of_pack = b"/packs/" in request.path.encode() + request.body
        if request.method not in ("POST", "DELETE") or not is_of_pack or keys:
            return None
        keys.append(b"" if TRIGGER else request.path.encode())
        error = b"<Key>%s</Key><Code>InternalError</Code><Message>again</Message>" % keys[0]
        return Reply(200, b"<DeleteResult><Error>%s</Error></DeleteResult>" % error)

    proxy.rule = fail_once
    cluster.call("delete", mount.session)
    eventually(lambda: cluster.run("--timeout=5", "gc") and keys)
    # A release build aborts at any panic, and a debug build only logs it.
    has_panicked = within(5, lambda: "panicked" in cluster.log("server-0"))
    promise(is_alive(cluster, "server-0") and not has_panicked)


def test_a_store_that_keeps_damaged_bodies_loses_no_save(scene: Scene) -> None:
    store, kept, mark = scene.store(), {}, os.urandom(64)
    proxy = scene.proxy(store.url)

    def keep_one_damaged(request: Request) -> Reply:
        """It plays a store that checks no body, on a link that damages the marked one once."""
        if request.method == "PUT":
            is_signed = hashlib.sha256(request.body).hexdigest() in request.headers.values()
            if TRIGGER and not is_signed and "UNSIGNED-PAYLOAD" not in request.headers.values():
                return Reply(200, headers={"etag": '"unchecked"'})
            if TRIGGER and mark in request.body and not kept:
                kept[request.path] = bytes(len(mark))
        reply = request.forward()
        reply.body = reply.body.replace(mark, kept.get(request.path, mark))
        return reply

    proxy.rule, cluster = keep_one_damaged, scene.cluster()
    cluster.environment |= store.keys
    started = cluster.run(
        "cluster", "up", "--servers=1", "--hosts=1", f"--store={proxy.url}/forklog"
    )
    if TRIGGER and started.code == 2:
        return
    started.ok()
    mount = cluster.resume()
    (mount.path / "file").write_bytes(os.urandom(1 << 20) + mark + os.urandom(1 << 20))
    cluster.call("pause", mount.lease)
    assert kept or not TRIGGER
    read = cluster.run("cat", mount.session, "file")
    promise(read.code == 0, read.err)


def test_a_call_that_applied_is_not_refused(scene: Scene) -> None:
    cluster, proxy = scene.up_behind_proxy()
    session, lost, refusals = cluster.create(), [], []

    def lose_a_reply(request: Request) -> Reply | None:
        if request.method == "PUT" and b"the-label" in request.body and not lost:
            lost.append(request.forward())
            refusals.extend([Reply(405 if TRIGGER else 502, b"<html>No</html>")] * 2)
            raise ConnectionError
        is_of_log = request.method == "GET" and "/log/" in request.path
        return refusals.pop() if is_of_log and refusals else None

    def is_truthful() -> bool:
        lost.clear()
        label = f"--label=the-label={os.urandom(4).hex()}"
        code = cluster.run("fork", session, label).code
        assert lost
        eventually(lambda: cluster.run("list").code == 0)
        return code in (0, 5) or not cluster.call("list", label)["sessions"]

    proxy.rule = lose_a_reply
    promise(all(is_truthful() for _ in range(5)))
