"""A store that takes only a few requests a second."""

from harness import TRIGGER, Scene, eventually, known_issue, promise, within


@known_issue(
    harm="other",
    text="On a store that takes only 10 or 20 requests a second, a server's own probes can use them"
    " all up. A dead host's lease then does not lapse.",
)
def test_a_dead_hosts_lease_lapses_on_a_throttled_store(scene: Scene) -> None:
    cluster = scene.up(hosts=2)
    mount = cluster.resume()
    sync = ["--json", "--timeout=5", "sync", mount.lease]
    if TRIGGER:
        # The probes begin with the log's first failure, which a limit of 10 brings only by chance.
        cluster.call("cluster", "faults", "--requests-per-second=1")
        fork = ["--json", "--timeout=2", "fork", mount.session]
        eventually(lambda: cluster.run(*fork).kind == "unavailable")
    with cluster.faults(*["--requests-per-second=10"] * TRIGGER):
        cluster.call("cluster", "kill", "host-0")
        is_fenced = within(30, lambda: cluster.run(*sync).kind == "fenced")
    promise(is_fenced)
