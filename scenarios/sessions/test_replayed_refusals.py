"""Requests that something on their way sends again, after they were refused."""

import httpx
import pytest

import forklog
from harness import TRIGGER, Cluster, Reply, Request, Scene, promise


def test_a_replayed_first_copy_is_refused_again(cluster: Cluster) -> None:
    attempt = {"series": 7, "number": 0 if TRIGGER else 1, "oldest_awaited": 0}
    request = {"base": "later", "key": "key", "attempt": attempt}
    assert cluster.post("create", json=request).status_code == 404
    cluster.base("touch file", "--name=later")
    promise(cluster.post("create", json=request).status_code == 404)


@pytest.mark.parametrize("caller", ["python", "http"])
def test_a_refused_repeat_stops_the_call_that_was_given_up(scene: Scene, caller: str) -> None:
    cluster, held = scene.up(), []
    proxy = scene.proxy(cluster.url)

    def hold(request: Request) -> Reply:
        held.append(request)
        raise ConnectionError

    proxy.rule = hold
    if caller == "python":
        client = cluster.client(proxy.url, token=cluster.admin_token, timeout=2)
        with client, pytest.raises(forklog.Unavailable):
            client.create("later", key="key")
    else:
        call, url = {"base": "later", "key": "key"}, f"{proxy.url}/v1/create"
        with pytest.raises(httpx.TransportError):
            cluster.request("POST", url, cluster.admin_token, json=call)
    assert cluster.run("--json", "create", "later", "--key=key").kind == "not_found"
    late = next(it for it in held if it.path == "/v1/create")
    if not TRIGGER:
        late.forward()
    cluster.base("touch file", "--name=later")
    if TRIGGER:
        assert late.forward().status in (200, 404)
    promise(not cluster.call("list")["sessions"])
