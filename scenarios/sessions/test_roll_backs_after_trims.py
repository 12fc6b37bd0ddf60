"""A roll-back goes to any position that is still kept."""

from pathlib import Path

from harness import TRIGGER, Cluster, promise


def test_a_trim_stops_no_roll_back_to_a_later_position(cluster: Cluster) -> None:
    mount = cluster.resume()
    for name in "ab":
        (mount.path / name).touch()
        position = cluster.call("sync", mount.lease)["position"]
    if TRIGGER:
        cluster.call("trim", mount.session, "--before=1")
    done = cluster.run("roll-back", mount.lease, f"--to={mount.session}@{position}")
    promise(done.code == 0, done)


def test_no_heir_of_a_trimmed_session_has_a_diff_that_lacks_steps(cluster: Cluster) -> None:
    mount = cluster.resume()
    for name in "ab":
        (mount.path / name).touch()
        checkpoint = cluster.cli("sync", mount.lease)
    cluster.call("trim", mount.session, "--before=1")
    lease = mount.lease
    for name in "cd":
        heir = cluster.call("roll-back", lease, f"--to={checkpoint}")
        lease = heir["lease"]
        Path(heir["path"], name).touch()
        checkpoint = cluster.cli("sync", lease)
        promise(cluster.run("--json", "diff", heir["session"]).kind == "trimmed")
    cluster.call("pause", lease)
    cluster.call("gc")
    cluster.call("merge", heir["session"], f"--into={mount.session}")
    names = [it["path"] for it in cluster.call("ls", f"{mount.session}@saved")["files"]]
    promise(names == [*"abcd", "file"], names)
    cluster.call("check")
