"""A deletion of many sessions says truly what it changed."""

import threading

import pytest

import forklog
from harness import TRIGGER, Cluster, Scene, promise


def url_that_resumes(session: str, scene: Scene, cluster: Cluster) -> str:
    """It holds back every copy of the session's deletion until the session is mounted."""
    link, turn, mounts = scene.link(cluster.url), threading.Lock(), []

    def resume_before_its_deletion(data: bytes) -> None:
        # Only a deletion is numbered.
        if TRIGGER and session.encode() in data and b'"attempt"' in data:
            with turn:
                if not mounts:
                    mounts.append(cluster.resume(session))

    link.watch = resume_before_its_deletion
    return link.url


@pytest.mark.parametrize("by", ["label", "ids", "python"])
def test_a_refused_deletion_deleted_nothing(scene: Scene, cluster: Cluster, by: str) -> None:
    def labelled() -> list[str]:
        return [it["session"] for it in cluster.call("list", "--label=run=1")["sessions"]]

    cluster.call("fork", cluster.create(), "-n", 4, "--label=run=1")
    children = labelled()
    url = url_that_resumes(children[-1], scene, cluster)

    def delete() -> str:
        if by != "python":
            named = children if by == "ids" else ["--label=run=1"]
            return cluster.run(*cluster.through(url), "--json", "delete", *named).kind
        client = cluster.client(url, token=cluster.admin_token)
        with client, pytest.raises(forklog.ForklogError) as raised:
            client.delete_labelled({"run": "1"})
        return raised.value.kind

    if TRIGGER:
        promise(delete() == "unavailable")
    else:
        cluster.resume(children[-1])
    promise(delete() == "held")
    promise(labelled() == (children[-1:] if TRIGGER else children))


@pytest.mark.parametrize("by", ["command line", "python"])
def test_a_session_that_loses_the_label_is_spared(scene: Scene, cluster: Cluster, by: str) -> None:
    *others, best = cluster.call("fork", cluster.create(), "-n", 4, "--label=run=1")["children"]
    mount, link = cluster.resume(best), scene.link(cluster.url)

    def relabel_before_its_deletion(data: bytes) -> None:
        if best.encode() in data and b'"attempt"' in data:
            cluster.call("label", best, "run=kept")

    link.watch = relabel_before_its_deletion
    if not TRIGGER:
        cluster.call("label", best, "run=kept")
    if by == "python":
        with cluster.client(link.url, token=cluster.admin_token) as client:
            deleted = client.delete_labelled({"run": "1"}, force=True)
    else:
        words = ["delete", "--label=run=1", "--force"]
        deleted = cluster.call(*cluster.through(link.url), *words)["deleted"]
    promise(deleted == others, deleted)
    promise(cluster.run("--json", "sync", mount.lease).kind == "ok")
