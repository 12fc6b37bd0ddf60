"""`out_of_memory` says that a command was killed for memory, and never guesses who used it up."""

import pytest

from harness import Scene, promise


@pytest.mark.parametrize(
    ("runtime", "expected"), [("runc", (0, None, False)), ("runsc", (137, 9, True))]
)
def test_a_daemons_memory_marks_only_a_command_that_is_killed_for_it(
    scene: Scene, runtime: str, expected: tuple[int, int | None, bool]
) -> None:
    cluster = scene.up(f"--runtime={runtime}")
    mount = cluster.container("", "--memory=256m")
    hog = "dd if=/dev/zero of=/dev/null bs=600M count=1"
    daemon = f"(until [ -e go ]; do sleep 0.1; done; {hog} || touch done) > /dev/null 2>&1 &"
    cluster.exec(mount, daemon).ok()
    said = cluster.exec(mount, "touch go; until [ -e done ]; do sleep 0.1; done", "--json").json
    seen = said.get("exit"), said.get("signal"), said.get("out_of_memory", False)
    promise(seen == expected, said)
