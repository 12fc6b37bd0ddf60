from collections.abc import Iterator

import pytest

pytest.register_assert_rewrite("harness")

from harness import Cluster, Scene  # noqa: E402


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
