"""Store keys that are allowed only some prefixes."""

from urllib.parse import unquote

import pytest

from harness import Reply, Request, Scene, eventually, promise
from harness.proxies import Proxy

PREFIX = "cluster/alive/"


def refuse(store: Proxy, *methods: str) -> None:
    def rule(request: Request) -> Reply | None:
        is_refused = request.method in methods and PREFIX in unquote(request.path)
        return Reply(403) if is_refused else None

    store.rule = rule


@pytest.mark.parametrize("method", ["PUT", "GET", "DELETE"])
def test_a_server_that_cannot_tell_a_dead_host_does_not_start(scene: Scene, method: str) -> None:
    cluster, store = scene.up_behind_proxy()
    refuse(store, method)
    doctor = cluster.run("doctor", f"--store={store.url}/forklog")
    promise(doctor.code != 0 and PREFIX in doctor.out + doctor.err, doctor)
    started = cluster.run("--json", "cluster", "restart", "server-0")
    promise(started.kind == "denied" and PREFIX in started.out, started)


def test_a_host_that_cannot_show_that_it_lives_gets_no_lease(scene: Scene) -> None:
    cluster, store = scene.up_behind_proxy()
    session = cluster.create()
    refuse(store, "PUT")
    promise(cluster.run("--timeout=3", "cluster", "restart", "host-0").code != 0)
    eventually(lambda: PREFIX in cluster.log("host-0"))
    promise(cluster.run("--timeout=1", "resume", cluster.create()).code != 0)
    refuse(store)
    eventually(lambda: cluster.run("resume", session, "--key=k").code == 0)
