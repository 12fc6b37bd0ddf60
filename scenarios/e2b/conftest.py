"""This directory has no `__init__.py`, with which it would hide the SDK's package."""

import os

import pytest

from harness import Scene
from harness.fronts import Front


@pytest.fixture(autouse=True)
def only_loopback(monkeypatch: pytest.MonkeyPatch) -> None:
    """No setting of the machine's may send the SDK anywhere else."""
    for name in [it for it in os.environ if it.upper().endswith("_PROXY") or "E2B_" in it]:
        monkeypatch.delenv(name)
    monkeypatch.setenv("E2B_DOMAIN", "localhost")


@pytest.fixture
def front(scene: Scene) -> Front:
    return Front.of(scene.up("--runtime=runc", "--e2b"))


@pytest.fixture
def front_of_two_hosts(scene: Scene) -> Front:
    return Front.of(scene.up("--runtime=runc", "--e2b", hosts=2))
