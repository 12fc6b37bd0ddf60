"""`delete --label` says truly what it changed."""

from harness import TRIGGER, Cluster, Scene, known_issue, promise


@known_issue(
    harm="wrong answer",
    text="If a session is resumed during `delete --label`, the command deletes others and then"
    " exits with 3, which says that nothing changed.",
)
def test_a_refused_delete_by_label_deleted_nothing(scene: Scene, cluster: Cluster) -> None:
    def labelled() -> list[str]:
        return [it["session"] for it in cluster.call("list", "--label=run=1")["sessions"]]

    cluster.call("fork", cluster.create(), "-n", 4, "--label=run=1")
    children, link, mounts = labelled(), scene.link(cluster.url), []

    def resume_before_its_deletion(data: bytes) -> None:
        if children[-1].encode() in data and not mounts:
            mounts.append(cluster.resume(children[-1]))

    link.watch = resume_before_its_deletion
    if not TRIGGER:
        mounts.append(cluster.resume(children[-1]))
    done = cluster.run(*cluster.through(link.url), "delete", "--label=run=1")
    assert mounts, done
    promise(done.code != 3 or labelled() == children, (done, labelled()))
