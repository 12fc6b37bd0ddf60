"""Settings in a file, or from an earlier `cluster up`, yield only to what replaces them."""

from pathlib import Path

import pytest

from harness import TRIGGER, Cluster, Scene, promise


def test_a_drain_flag_beats_the_configuration_file(cluster: Cluster) -> None:
    mount = cluster.resume()
    Path("drain.toml").write_text("[cluster.drain]\npause = true\n" * TRIGGER)
    cluster.run("cluster", "drain", "host-0", "--undo", "--config=drain.toml")
    after = cluster.run("--json", "sync", mount.lease)
    assert after.kind in ("ok", "fenced"), after
    promise(after.kind == "ok", after)


def test_cluster_up_keeps_its_saved_keys(scene: Scene) -> None:
    store, cluster = scene.store(), scene.cluster()
    first = ["cluster", "up", "--servers=1", "--hosts=1", f"--store={store.url}/forklog"]
    cluster.run(*first, env=cluster.environment | store.keys).ok()
    cluster.call("cluster", "down")
    unrelated = {"AWS_PAGER": "cat"} if TRIGGER else {}
    again = cluster.run("cluster", "up", env=cluster.environment | unrelated)
    promise(again.code == 0, again)


def test_new_keys_replace_a_saved_session_token(scene: Scene) -> None:
    store, cluster, tokens = scene.store(), scene.cluster(), []
    proxy = scene.proxy(store.url)
    proxy.rule = lambda request: tokens.append(request.headers.get("x-amz-security-token"))
    up = ["cluster", "up", "--servers=1", "--hosts=1", f"--store={proxy.url}/forklog"]
    cluster.run(*up, env=cluster.environment | store.keys | {"AWS_SESSION_TOKEN": "old"})
    cluster.call("cluster", "down")
    assert "old" in tokens
    tokens.clear()
    cluster.run(*up, env=cluster.environment | store.keys).ok()
    promise(tokens[-1] is None)


@pytest.mark.parametrize("flag", ["--server-arg=--retention=30d", "--runtime=crun"])
def test_cluster_up_takes_no_setting_that_running_nodes_lack(cluster: Cluster, flag: str) -> None:
    promise(cluster.run("--json", "cluster", "up", flag).kind == "invalid")
    cluster.call("cluster", "up", "--runtime=runc")
    cluster.call("cluster", "down")
    cluster.call("cluster", "up", flag)


def test_a_runtime_or_a_registry_replaces_only_itself(scene: Scene) -> None:
    def flags_of(node: str) -> set[str]:
        return set(Path(f"/proc/{cluster.pid(node)}/cmdline").read_text().split("\0"))

    Path("secrets").mkdir()
    hide, retention = f"--hide={scene.directory}/secrets", "--retention=30d"
    first = ["--host-arg=--runtime", "--host-arg=crun", "--allow-registry=a.example"]
    cluster = scene.up(*first, f"--host-arg={hide}", f"--server-arg={retention}")
    cluster.call("cluster", "down")
    assert not cluster.run("cluster", "up", "--runtime=runc", "--allow-registry=b.example").err
    host, server = flags_of("host-0"), flags_of("server-0")
    promise({hide, "--runtime=runc"} <= host and "crun" not in host, host)
    promise({retention, "--allow-registry=b.example"} <= server and first[2] not in server, server)

    cluster.call("cluster", "down")
    replaced = cluster.run("cluster", "up", "--host-arg=--capacity=7").ok()
    promise("no longer get --hide" in replaced.err, replaced)
