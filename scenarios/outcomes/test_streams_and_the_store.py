"""A running command's bytes do not wait for the store, and its outcome does."""

import threading
from base64 import b64decode, b64encode
from concurrent.futures import Future, ThreadPoolExecutor

from harness import PATIENCE, Request, Scene, promise, within


def test_only_the_outcome_waits_for_the_store(scene: Scene) -> None:
    cluster, proxy = scene.up_behind_proxy("--runtime=runc")
    command = {"lease": cluster.container().lease, "key": "echo"}
    is_open, calls = threading.Event(), scene.cleanup.enter_context(ThreadPoolExecutor())

    def send(name: str, **fields: object) -> Future:
        return calls.submit(cluster.post, name, json=command | fields, timeout=2 * PATIENCE)

    def hold(_: Request) -> None:
        is_open.wait()

    assert send("exec", command=["cat"], stdin_open=True).result().json()["started"]
    proxy.rule = hold
    try:
        written = send("exec/write", offset=0, data_base64=b64encode(b"text").decode())
        read = send("exec/read", stdout_offset=0, stderr_offset=0)
        promise(within(PATIENCE, lambda: written.done() and read.done()))
        promise(written.result().is_success and read.result().is_success, read.result().text)
        promise(b64decode(read.result().json()["stdout"]["data_base64"]) == b"text")
        send("exec/write", offset=4, data_base64="", close=True).result().raise_for_status()
        ended = send("exec/read", stdout_offset=4, stderr_offset=0)
        promise(not within(2, lambda: ended.done() and ended.result().is_success))
    finally:
        is_open.set()
    last = send("exec/read", stdout_offset=4, stderr_offset=0).result()
    assert last.json()["outcome"]["exit"] == 0
