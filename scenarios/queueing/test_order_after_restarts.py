"""A server's death costs no caller its turn."""

from harness import TRIGGER, Scene, eventually, promise

from .callers import Team, leaders


def test_a_restart_keeps_the_queues_order(scene: Scene) -> None:
    cluster = scene.up("--host-arg=--capacity=1")
    red = Team(cluster)
    (lease,) = red.resume().listed().leases
    older, younger = (red.resume(wait={}).in_queue() for _ in range(2))
    if TRIGGER:
        cluster.call("cluster", "kill", "server-0")
        cluster.call("cluster", "restart", "server-0")
        eventually(lambda: leaders(cluster) == ["server-0"])
    red.pause(lease)
    # The older caller is backing off from its failed calls meanwhile.
    promise(younger.ask_for(3).kind != "ok", (older, younger))
