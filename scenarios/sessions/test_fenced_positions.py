"""Every copy of a call that finds its lease lost gives the same answer."""

from harness import Cluster, promise


def test_a_repeated_get_names_the_last_saved_position(cluster: Cluster) -> None:
    mount = cluster.resume()
    (mount.path / "file").write_text("second")
    saved = cluster.call("sync", mount.lease)["position"]
    cluster.call("cluster", "kill", "host-0")
    for _ in range(2):
        error = cluster.run("--json", "get", mount.lease, "file", "copy").json["error"]
        promise((error["kind"], error.get("position")) == ("fenced", saved), error)
