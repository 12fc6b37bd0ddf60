"""Store keys that are allowed only some prefixes."""

from harness import TRIGGER, Reply, Scene, known_issue, promise, within


@known_issue(
    harm="crash or hang",
    text="Nodes start although their keys may not write under `cluster/alive/`. With such a server"
    " a dead host's leases never lapse, and such a host can lose its leases in a split.",
)
def test_a_server_that_cannot_tell_a_dead_host_does_not_start(scene: Scene) -> None:
    cluster, store = scene.up_behind_proxy()
    mount = cluster.resume()
    store.rule = lambda it: Reply(403) if TRIGGER and "cluster/alive/" in it.path else None
    if cluster.run("cluster", "restart", "server-0").code != 0:
        assert "cluster/alive/" in cluster.log("server-0")
        return
    cluster.call("cluster", "kill", "host-0")
    sync = ["--json", "sync", mount.lease, "--timeout=3"]
    promise(within(15, lambda: cluster.run(*sync).kind == "fenced"))
