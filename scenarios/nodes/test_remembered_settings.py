"""Settings in a file, or from an earlier `cluster up`, yield only to what replaces them."""

from pathlib import Path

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
