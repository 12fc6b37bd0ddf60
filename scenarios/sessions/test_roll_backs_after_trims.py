"""A roll-back goes to any position that is still kept."""

from harness import TRIGGER, Cluster, known_issue, promise


@known_issue(
    harm="other",
    text="After a `trim`, `roll-back` refuses even the positions that are still kept.",
)
def test_a_trim_stops_no_roll_back_to_a_later_position(cluster: Cluster) -> None:
    mount = cluster.resume()
    for name in "ab":
        (mount.path / name).touch()
        position = cluster.call("sync", mount.lease)["position"]
    if TRIGGER:
        cluster.call("trim", mount.session, "--before=1")
    done = cluster.run("roll-back", mount.lease, f"--to={mount.session}@{position}")
    promise(done.code == 0, done)
