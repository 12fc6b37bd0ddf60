"""A terminal's output ends with its last process, under gVisor too."""

from harness import TRIGGER, Scene, promise


def test_a_terminal_that_nothing_holds_is_not_open(scene: Scene) -> None:
    cluster = scene.up(f"--runtime={'runsc' if TRIGGER else 'runc'}")
    done = cluster.exec(cluster.container(), "echo all", "--json", "--tty").ok()
    promise(not done.json.get("output_open"), done)
