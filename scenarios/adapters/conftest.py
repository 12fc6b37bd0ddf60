import functools

import pytest

from harness import Scene, sh


@pytest.fixture
def scene(scene: Scene) -> Scene:
    """Its cluster and its store are kept in memory.

    The stand-in syncs each object to a disk that other tests stall. That is a real outage, which
    rightly takes the score from a trial that was meant to be undisturbed.
    """
    for data in "store", "cluster":
        sh(f"mkdir {data}; mount -t tmpfs -o size=8g,mode=755 none {data}", scene.directory)
    return scene


@pytest.fixture
def ahead_of_others(scene: Scene, monkeypatch: pytest.MonkeyPatch) -> None:
    """What the scene starts gets a core before other tests do, since a limit counts that wait."""
    group, is_v1 = scene.cgroup("cpu")
    name, usual = ("cpu.shares", 1024) if is_v1 else ("cpu.weight", 100)
    if (group / name).exists():
        (group / name).write_text(str(20 * usual))
        joining = "sh", "-c", 'echo $$ > "$0" && exec "$@"', group / "cgroup.procs"
        monkeypatch.setattr(scene, "spawn", functools.partial(scene.spawn, *joining))
