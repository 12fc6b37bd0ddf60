"""A caller that dies or gives up leaves nothing that it cannot know of."""

from builds.tools import context, stored
from harness import TRIGGER, Cluster, Scene, eventually, known_issue, promise, within


@known_issue(
    harm="other",
    text="A spawn whose caller gives up as its last copy succeeds leaves mounts.",
)
def test_a_spawn_whose_caller_has_given_up_leaves_no_mount(scene: Scene, cluster: Cluster) -> None:
    parent, link = cluster.create(), scene.link(cluster.url)
    link.watch = lambda data: TRIGGER and b'"count"' in data and link.to_client.clear()
    done = cluster.run(*cluster.through(link.url), "--timeout=2", "fork", parent, "--resume")

    def is_mounted() -> bool:
        return any(it["holder"] for it in cluster.call("list")["sessions"])

    promise(done.code == 0 or within(10, lambda: not is_mounted()), done)


@known_issue(
    harm="other",
    text="A build whose caller dies between the upload of its context and the build's start leaves"
    " that context as a base.",
)
def test_a_build_whose_caller_dies_early_leaves_no_context(scene: Scene, cluster: Cluster) -> None:
    link = scene.link(cluster.url)
    link.watch = lambda data: TRIGGER and b'"temporary_context"' in data and link.to_server.clear()
    directory = context("FROM scratch\nCOPY file /", "echo text > file")
    caller = cluster.start(*cluster.through(link.url), "build", directory, "--name=built")
    eventually(lambda: caller.poll() is not None or not link.to_server.is_set())
    caller.kill()
    promise(within(10, lambda: None not in stored(cluster)["bases"]), stored(cluster))
