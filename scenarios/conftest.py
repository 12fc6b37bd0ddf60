import signal
from collections.abc import Iterator
from pathlib import Path

import pytest

pytest.register_assert_rewrite("harness")

from harness import Cluster, Scene, sh  # noqa: E402


def pytest_configure(config: pytest.Config) -> None:
    # Another suite's `cluster` would replace this one, and tests would then write into the clone.
    paths = (Path(it.partition("::")[0]).resolve() for it in config.args)
    if not all(it.is_relative_to(Path(__file__).resolve().parent) for it in paths):
        raise pytest.UsageError("run the scenarios apart from other tests")

    # A shell's `&` and `nohup` leave these ignored, and no child shell could then trap them.
    # A handler that does nothing shields this process as well, and is not inherited.
    for number in (signal.SIGHUP, signal.SIGINT, signal.SIGQUIT):
        if signal.getsignal(number) == signal.SIG_IGN:
            signal.signal(number, lambda *_: None)


@pytest.fixture
def scene(monkeypatch: pytest.MonkeyPatch) -> Iterator[Scene]:
    """The test runs in the scene's directory, so it can use relative paths."""
    for name in ["URL", "TOKEN", "TOKEN_FILE", "CA", "CLUSTER"]:
        monkeypatch.delenv(f"FORKLOG_{name}", raising=False)
    with Scene() as made:
        monkeypatch.chdir(made.directory)
        yield made


@pytest.fixture
def cluster(scene: Scene) -> Cluster:
    """One server and one host with runc. `scene.up` starts any other kind."""
    return scene.up("--runtime=runc")


@pytest.fixture
def in_memory(scene: Scene, monkeypatch: pytest.MonkeyPatch) -> None:
    """The stand-in syncs each object to a disk that other tests stall, which is a real outage."""
    sh(f"mount -t tmpfs -o size=8g,mode=755 scene {scene.directory}", scene.directory)
    monkeypatch.chdir(scene.directory)


@pytest.fixture
def ahead_of_others(scene: Scene) -> Iterator[None]:
    """The test and all that it starts get a core sooner, since a time limit counts that wait."""
    group, is_v1 = scene.cgroup("cpu")
    # In version 2 it would have to leave its limits on memory too, and containers would not follow.
    if is_v1:
        (group / "cpu.shares").write_text(str(20 * 1024))
        (group / "cgroup.procs").write_text("0")
    yield
    # The scene's end kills whatever is in the group.
    if is_v1:
        (group.parent / "cgroup.procs").write_text("0")
