import os
import signal
from collections.abc import Generator, Iterator
from pathlib import Path

import pytest

pytest.register_assert_rewrite("harness")

from harness import BINARY, Cluster, Scene, order, reports, sh, weights  # noqa: E402

# A cluster has about four processes, and each would weigh 1 without a cgroup.
USUAL_WEIGHT, HIGH_WEIGHT = 4, 80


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


def pytest_collection_modifyitems(config: pytest.Config, items: list[pytest.Item]) -> None:
    # The list of known issues keeps the order of the files.
    if not config.option.collectonly:
        order.put_slowest_first(items, int(os.environ.get("PYTEST_XDIST_WORKER_COUNT", 0)))


@pytest.hookimpl(wrapper=True, tryfirst=True)
def pytest_runtest_makereport(
    item: pytest.Function,
) -> Generator[None, pytest.TestReport, pytest.TestReport]:
    report = yield
    if report.failed:
        scene = (item.funcargs or {}).get("scene")
        reports.keep_failure(report, scene and scene.directory)
    return report


@pytest.fixture
def scene(request: pytest.FixtureRequest, monkeypatch: pytest.MonkeyPatch) -> Iterator[Scene]:
    """The test runs in the scene's directory, so it can use relative paths.

    It has a share of the cores to itself, however many threads its neighbours keep busy.
    """
    for name in ["URL", "TOKEN", "TOKEN_FILE", "CA", "CLUSTER"]:
        monkeypatch.delenv(f"FORKLOG_{name}", raising=False)
    monkeypatch.setenv("FORKLOG_BIN", BINARY)
    is_heavy = request.node.get_closest_marker("heavy") is not None
    is_ahead = is_heavy or "ahead_of_others" in request.fixturenames
    with Scene() as made:
        # The stand-in syncs each object, and a disk that other tests stall would be a real outage.
        # A heavy test may cap a host's memory, against which that host's files would then count.
        if not is_heavy or "in_memory" in request.fixturenames:
            sh(f"mount -t tmpfs -o size=8g,mode=755 scene {made.directory}", made.directory)
        monkeypatch.chdir(made.directory)
        group, _ = made.cgroup("cpu")
        weights.set_weight(group, HIGH_WEIGHT if is_ahead else USUAL_WEIGHT)
        with weights.inside(group):
            yield made


@pytest.fixture
def cluster(scene: Scene) -> Cluster:
    """One server and one host with runc. `scene.up` starts any other kind."""
    return scene.up("--runtime=runc")


@pytest.fixture
def in_memory(scene: Scene) -> None:
    """The scene's directory is on tmpfs even if the test is heavy."""


@pytest.fixture
def ahead_of_others(scene: Scene) -> None:
    """The test and all that it starts get a core sooner, since a time limit counts that wait."""
