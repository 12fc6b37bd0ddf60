"""A deletion of many sessions takes all of them or none."""

from harness import Cluster, Scene, known_issue, promise
from sessions.test_delete_by_label import url_that_resumes


@known_issue(
    harm="other",
    text="`delete --label` deletes only some of its sessions if one is resumed between its two"
    " phases.",
)
def test_a_resume_splits_no_deletion_by_label(scene: Scene, cluster: Cluster) -> None:
    children = cluster.call("fork", cluster.create(), "-n4", "--label=run=1")["children"]
    url = url_that_resumes(children[-1], scene, cluster)
    cluster.run(*cluster.through(url), "delete", "--label=run=1")
    left = cluster.call("list", "--label=run=1")["sessions"]
    promise(len(left) in (0, len(children)), left)
