"""`cluster up` outlasts a silence of its store for as long as its timeout says."""

import threading

import pytest

from harness import TRIGGER, Request, Scene, promise

# It is longer than `init` or a server waits by itself.
SILENCE_SECONDS = 36


@pytest.mark.parametrize("first", ["/cluster/roster", "alive"], ids=["init", "server"])
def test_a_cluster_comes_up_through_a_silence_of_its_store(scene: Scene, first: str) -> None:
    store, cluster = scene.store(), scene.cluster()
    proxy, has_begun, is_over = scene.proxy(store.url), threading.Event(), threading.Event()
    scene.cleanup.callback(is_over.set)

    def fall_silent(request: Request) -> None:
        if first in request.path and not has_begun.is_set():
            has_begun.set()
            threading.Timer(SILENCE_SECONDS * TRIGGER, is_over.set).start()
        if has_begun.is_set():
            is_over.wait()

    proxy.rule = fall_silent
    cluster.environment |= store.keys
    up = cluster.run("cluster", "up", "--servers=1", "--hosts=1", f"--store={proxy.url}/forklog")
    assert has_begun.is_set(), up
    promise(up.code == 0, up)
