"""A sealed command's own long save delays the calls beside it, and fails none."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness import PATIENCE, Request, Result, Scene, promise

TIMEOUT = 16


def test_a_look_at_the_container_outlasts_its_timeout_while_the_save_advances(scene: Scene) -> None:
    cluster, proxy = scene.up_behind_proxy("--runtime=runc")
    session = cluster.create(cluster.image(), "--sealed", "--service=db=exec sleep 999")
    lease = cluster.cli("resume", session)
    cluster.cli("exec", lease, "--", "true")
    # One upload at a time takes about half a minute in all, which is twice the callers' timeout.
    turn, is_saving = threading.Lock(), threading.Event()

    def pace(request: Request) -> None:
        if request.method == "PUT" and "/packs/" in request.path:
            with turn:
                time.sleep(len(request.body) / (1 << 20))
            is_saving.set()

    proxy.rule = pace
    script = "dd if=/dev/urandom of=file bs=1M count=36 conv=fsync status=none"
    writer = cluster.start("exec", lease, "--", "sh", "-c", script)
    assert is_saving.wait(PATIENCE)
    callers = [cluster.start(f"--timeout={TIMEOUT}", it, lease) for it in ("services", "processes")]
    with (
        cluster.client(timeout=TIMEOUT) as client,
        ThreadPoolExecutor() as pool,
    ):
        processes = pool.submit(client.processes, lease)
        promise([it.name for it in client.services(lease, defer=True).services] == ["db"])
        promise("db" in [it.service for it in processes.result()])
    for result in map(Result.of, callers):
        promise(result.code == 0 and "db" in result.out, result)
    Result.of(writer).ok()
