"""A session in which git only looks saves nothing."""

from harness import TRIGGER, Cluster, promise


def test_a_status_at_the_leases_own_path_saves_nothing(cluster: Cluster) -> None:
    project = """git init -q; mkdir src; echo 1 > src/file; touch -d @1000 src/file
        git add .; git -c user.name=a -c user.email=a commit -qm a"""
    mount = cluster.resume(cluster.create(cluster.base(project, "--refresh-git-index")))
    cluster.enter(mount, "git status", *["--in-place"] * TRIGGER).ok()
    promise(cluster.call("sync", mount.lease)["position"] == 0)
