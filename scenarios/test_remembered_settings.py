"""Settings in a file, or from an earlier `cluster up`, yield only to what replaces them."""

from pathlib import Path

from harness import TRIGGER, Cluster, Scene, known_issue, promise


@known_issue(
    harm="other",
    text="With `pause = true` in the configuration file, `cluster drain --undo` and `--wait` pause"
    " every session of the host.",
)
def test_a_drain_flag_beats_the_configuration_file(cluster: Cluster) -> None:
    mount = cluster.resume()
    Path("drain.toml").write_text("[cluster.drain]\npause = true\n" * TRIGGER)
    cluster.run("cluster", "drain", "host-0", "--undo", "--config=drain.toml")
    after = cluster.run("--json", "sync", mount.lease)
    assert after.kind in ("ok", "fenced"), after
    promise(after.kind == "ok", after)


@known_issue(
    harm="other",
    text="`cluster up` with any `AWS_*` variable set, such as `AWS_PAGER`, erases the store keys"
    " that a local cluster had saved.",
)
def test_cluster_up_keeps_its_saved_keys(scene: Scene) -> None:
    store, cluster = scene.store(), scene.cluster()
    first = ["cluster", "up", "--servers=1", "--hosts=1", f"--store={store.url}/forklog"]
    cluster.run(*first, env=cluster.environment | store.keys).ok()
    cluster.call("cluster", "down")
    unrelated = {"AWS_PAGER": "cat"} if TRIGGER else {}
    again = cluster.run("cluster", "up", env=cluster.environment | unrelated)
    promise(again.code == 0, again)
