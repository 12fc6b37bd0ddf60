"""A session's limit on processes means the same on every host that takes it."""

from commands.test_crowded_hosts import FORKS, confine_host
from harness import TRIGGER, Cluster, Scene, known_issue, promise


@known_issue(
    harm="wrong answer",
    text="A session can be placed on a host whose containers have fewer process ids than its own"
    " limit, as under systemd's default `TasksMax`. Its fork bomb then takes them all, and voids"
    " its score.",
)
def test_a_bomb_is_scored_on_a_host_that_is_smaller_than_its_limit(
    scene: Scene, cluster: Cluster
) -> None:
    image = cluster.image()
    earlier = cluster.create(image)
    (confine_host(scene, cluster, "pids") / "pids.max").write_text("600")
    cluster.call("cluster", "restart", "host-0", "--keep-mounts")
    resumed = cluster.run("--json", "resume", earlier if TRIGGER else cluster.create(image))
    # It would be as right to refuse that host.
    if resumed.kind != "invalid":
        script = f"{FORKS.format(1000)}; exit 3"
        done = cluster.run("--json", "exec", resumed.ok().json["lease"], "--", "sh", "-c", script)
        promise(done.code == 3, done)
