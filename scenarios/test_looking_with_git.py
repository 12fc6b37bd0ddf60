"""A session in which git only looks saves nothing."""

from harness import TRIGGER, Cluster, known_issue, promise


@known_issue(
    harm="other",
    text="Outside the fixed path, as under `--in-place`, a session's first `git status` writes the"
    " index, so one that only looks saves something.",
)
def test_a_status_at_the_leases_own_path_saves_nothing(cluster: Cluster) -> None:
    project = """git init -q; mkdir src; echo 1 > src/file; touch -d @1000 src/file
        git add .; git -c user.name=a -c user.email=a commit -qm a"""
    mount = cluster.resume(cluster.create(cluster.base(project, "--refresh-git-index")))
    cluster.enter(mount, "git status", *["--in-place"] * TRIGGER).ok()
    promise(cluster.call("sync", mount.lease)["position"] == 0)
