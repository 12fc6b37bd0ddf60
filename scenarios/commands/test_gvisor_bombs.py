"""A program that uses up its processes is scored, whatever its runtime."""

from commands.test_gvisor_starts import confine_gvisors_host
from harness import TRIGGER, Scene, known_issue, promise


@known_issue(harm="wrong answer", text="Under gVisor, a fork bomb voids its own score.")
def test_a_fork_bomb_is_scored_under_gvisor(scene: Scene) -> None:
    runtime = "runsc" if TRIGGER else "runc"
    cluster = scene.up(f"--runtime={runtime}", "--host-arg=--container-processes=200")
    confine_gvisors_host(scene, cluster, 600)
    bomb = "f() { f | f & }; f 2> /dev/null; while :; do :; done"
    done = cluster.exec(cluster.container(), bomb, "--json", "--time-limit=8")
    promise(done.kind == "ok", done)
