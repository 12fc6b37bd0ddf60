"""A container that a full host cannot start has no score, and is no bug."""

from pathlib import Path

from harness import PATIENCE, TRIGGER, Cluster, Result, Scene, promise, within


def confine_gvisors_host(scene: Scene, cluster: Cluster, process_ids: int) -> Path:
    """Restarts the host, in the cluster's own namespace, below a cgroup that has so many ids."""
    inside, (group, _) = cluster.inside, scene.cgroup("pids")
    (group / "pids.max").write_text(str(process_ids))
    (group / "host").mkdir()
    cluster.call("cluster", "kill", "host-0")
    cluster.inside = ["sh", "-c", 'echo $$ > "$0/cgroup.procs" && exec "$@"', f"{group}/host"]
    cluster.inside += inside
    cluster.call("cluster", "restart", "host-0")
    cluster.inside = inside
    return group


def test_a_start_on_a_full_host_is_interrupted(scene: Scene) -> None:
    cluster = scene.up("--runtime=runsc")
    confine_gvisors_host(scene, cluster, 800)
    words = ["fork", cluster.create(cluster.image()), f"-n{30 if TRIGGER else 2}", "--resume"]
    leases = [it["lease"] for it in cluster.call(*words)["children"]]
    callers = [cluster.start("--json", "exec", it, "--", "true") for it in leases]
    has_ended = within(PATIENCE / 2, lambda: all(it.poll() is not None for it in callers))
    kinds = {Result.of(it).kind for it in callers if it.poll() is not None}
    cluster.call("cluster", "kill", "host-0")
    promise(has_ended and kinds <= {"ok", "interrupted"}, (has_ended, kinds))
