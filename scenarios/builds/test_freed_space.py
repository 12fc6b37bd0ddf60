"""What a build has stored goes once nothing needs it."""

from harness import TRIGGER, Cluster, Scene, promise, within

from .tools import GATE, build, context, request, stored, waiting_step


def test_one_gc_frees_the_steps_of_a_long_build(scene: Scene) -> None:
    cluster, steps = scene.up(), "".join(f"ENV A={n}\n" for n in range(40 if TRIGGER else 4))
    files = "head -c 8000000 /dev/urandom > large; echo > small"
    build(cluster, context(f"FROM scratch\nCOPY large /a\nCOPY small /a\n{steps}", files)).ok()
    cluster.call("build-cache", "--free")
    promise((left := cluster.call("gc")["bytes_stored"]) < 4_000_000, left)


def test_one_gc_frees_a_chain_of_commands_across_shards(scene: Scene) -> None:
    cluster = scene.up("--runtime=runc", shards=4)
    cluster.image("", "--name=busybox")
    build(cluster, context("FROM busybox\n" + "RUN echo >> /file\n" * 10)).ok()
    cluster.call("build-cache", "--free")
    for base in ("built", "busybox"):
        cluster.call("delete", base)
    assert cluster.call("gc")["bytes_stored"] == 0


def test_a_build_that_nobody_knows_of_leaves_nothing(cluster: Cluster) -> None:
    cluster.image("", "--name=busybox")
    before, text = stored(cluster), f"FROM busybox\n{GATE}\nCOPY file /"
    cluster.post("build", json=request("k", text, context=cluster.base(), temporary_context=True))
    with cluster.client() as client:
        waiting_step(client)
    if TRIGGER:
        cluster.call("cluster", "kill", "server-0")
        cluster.call("cluster", "restart", "server-0")
    promise(within(80, lambda: stored(cluster) == before), stored(cluster))
