from collections.abc import Iterator
from pathlib import Path

import pytest
from images import busybox_layer, write_image
from rig import BINARY, Cluster, running

import forklog


@pytest.fixture(scope="session")
def cluster() -> Iterator[Cluster]:
    """Shared, so a test that harms a node takes `own_cluster`."""
    with running("--hosts", "3", "--server-arg=--log=debug", "--host-arg=--log=debug") as started:
        yield started


@pytest.fixture
def own_cluster() -> Iterator[Cluster]:
    with running() as started:
        yield started


@pytest.fixture
def own_cluster_with_runtime() -> Iterator[Cluster]:
    with running("--runtime", "runc") as started:
        yield started


@pytest.fixture(scope="session")
def busybox(tmp_path_factory: pytest.TempPathFactory) -> Path:
    directory = tmp_path_factory.mktemp("busybox")
    config = {"Env": ["PATH=/bin", "FROM=image"], "WorkingDir": "/work"}
    return write_image(directory / "layout", [busybox_layer(directory)], config)


@pytest.fixture
def client(cluster: Cluster) -> Iterator[forklog.Client]:
    with cluster.client(token=cluster.token("--scope", "client")) as connected:
        yield connected


@pytest.fixture
def tree(tmp_path: Path) -> Path:
    directory = tmp_path / "tree"
    directory.mkdir()
    (directory / "file").write_text("first\n")
    return directory


@pytest.fixture
def session(client: forklog.Client, tree: Path) -> str:
    return client.create(client.import_dir(tree))


@pytest.fixture(autouse=True)
def no_ambient_cluster(monkeypatch: pytest.MonkeyPatch) -> None:
    for name in ["URL", "TOKEN", "TOKEN_FILE", "CA", "CLUSTER"]:
        monkeypatch.delenv(f"FORKLOG_{name}", raising=False)
    monkeypatch.setenv("FORKLOG_BIN", BINARY)
