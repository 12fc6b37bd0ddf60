"""A terminal's output ends with its last process, under gVisor too."""

from harness import TRIGGER, Scene, known_issue, promise


@known_issue(
    harm="wrong answer",
    text="Under gVisor, every command with a terminal takes 2 s longer and has `output_open`.",
)
def test_a_terminal_that_nothing_holds_is_not_open(scene: Scene) -> None:
    cluster = scene.up(f"--runtime={'runsc' if TRIGGER else 'runc'}")
    done = cluster.exec(cluster.container(), "echo all", "--json", "--tty").ok()
    promise(not done.json.get("output_open"), done)
